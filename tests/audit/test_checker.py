"""Each check of the audit notices a record that breaks its promise."""

from dataclasses import replace

import pytest

from tests.audit.checker import TIMING_CHECKS, find_violations
from tests.audit.feature_checker import ALL_LOGIC_CHECKS
from tests.audit.record import Attempt, CommandResult, Fault, Record, Request, StatusSample
from tests.audit.report import judge_record

CHECKS = ALL_LOGIC_CHECKS + TIMING_CHECKS
REQUEST = Request("a", "prompt", 3)
HEADERS = {"x-request-id": "a", "retry-after": "1", "retry-after-ms": "1000"}
COMPLETE = Attempt(
    REQUEST,
    "router-1",
    sent_at=100,
    ended_at=100.1,
    ending="clean",
    status=200,
    headers=HEADERS,
    texts=REQUEST.compute_expected_texts(),
    role="assistant",
    first_content_at=100.05,
    marker_parts=["finish_reason", "usage", "done"],
)
TRUNCATED = replace(COMPLETE, texts={"content": COMPLETE.texts["content"][:5]}, marker_parts=[])
REFUSED = replace(TRUNCATED, status=429, error_code="over_capacity", texts={}, role="", first_content_at=None)
TOOL_REQUEST = replace(REQUEST, kind="tools")
CUT_CALL = replace(
    COMPLETE,
    request=TOOL_REQUEST,
    texts=TOOL_REQUEST.compute_expected_texts(),
    marker_parts=["call"],
    ending="broken",
    error_code="commit_timeout",
)
TIMED_OUT = replace(TRUNCATED, ending="timeout")
UNCONNECTED = replace(REFUSED, status=None, error_code=None, ending="connect_failed")
PARTITION = Fault("network", 90, 110, cut_routers=["router-1"])
HANG = Fault("hang", 10, 200, regions=["us"])
LAUNCH = {"event": "launch", "time": 0, "machine_id": "m-1", "slot_id": "s-1", "region": "us"}
SECOND_LAUNCH = LAUNCH | {"machine_id": "m-2", "slot_id": "s-2"}
STATUS = {"health": "healthy", "reasons": [], "replicas": {}, "regions": {"us": {"replicas": {"ready": 1}}}}
SERVICE = {"ttft_target_s": 1.5, "min_ready_replicas": 1, "min_regions": 1}
RECORD = Record(
    SERVICE,
    {"load_time_s": 5, "rated_streams": 1, "tokens_per_s": 5, "prefill_tokens_per_s": 1000},
    start_time=0,
    attempts=[REFUSED, COMPLETE],
    samples=[StatusSample(100, 101, STATUS)],
    market_events=[LAUNCH],
)
KEY_REQUEST = replace(REQUEST, key_name="acme")
BILLED = replace(COMPLETE, request=KEY_REQUEST, completion_ids=["c-1"], has_transport=True)
CANCELLED = replace(TRUNCATED, request=KEY_REQUEST, completion_ids=["c-1"], ending="hang_up")
LIMITED = replace(REFUSED, request=KEY_REQUEST, error_code="rate_limit_exceeded", sent_at=102, ended_at=102.1)
ADMITTED_LATER = replace(BILLED, sent_at=102, first_content_at=102.05, ended_at=102.1)
USAGE = {"id": "c-1", "key_name": "acme", "outcome": "completed", "prompt_tokens": 2, "completion_tokens": 3}
BILL_ROW = USAGE | {"requests": 1}
LIMITED_ROW = {"key_name": "acme", "outcome": "limited", "requests": 1}
FEATURES = {
    "attempts": [BILLED, LIMITED],
    "limits_by_key_name": {"acme": {"tokens_per_minute": 4}},
    "usage_records": [USAGE],
    "bill_rows": [BILL_ROW, LIMITED_ROW],
    "commands": [CommandResult("apply", 0, "")],
    "feature_counts": {"answers of the canary": 1},
}
BAD_FEATURES = [
    ("transport_completion", {"attempts": [replace(TRUNCATED, has_transport=True, ending="broken")]}),
    ("commands", {"commands": [CommandResult("apply", 1, "")]}),
    ("feature_coverage", {"feature_counts": {"answers of the canary": 0}}),
    ("usage_records", {"usage_records": []}),
    ("usage_records", {"usage_records": [USAGE | {"outcome": "cancelled"}]}),
    ("usage_records", {"usage_records": [USAGE | {"key_name": "other"}]}),
    ("usage_records", {"usage_records": [USAGE, USAGE | {"prompt_tokens": 3}]}),
    ("usage_records", {"attempts": [CANCELLED], "usage_records": []}),
    ("usage_records", {"attempts": [CANCELLED], "usage_records": [USAGE | {"completion_tokens": 0}]}),
    ("usage_records", {"attempts": [CANCELLED], "usage_records": [USAGE | {"completion_tokens": 4}]}),
    ("bill", {"bill_rows": [LIMITED_ROW]}),
    ("bill", {"bill_rows": [BILL_ROW]}),
    ("bill", {"bill_rows": [BILL_ROW | {"requests": 2}, LIMITED_ROW]}),
    ("bill", {"bill_rows": [BILL_ROW | {"completion_tokens": 4}, LIMITED_ROW]}),
    ("limit_enforced", {"attempts": [BILLED, ADMITTED_LATER]}),
    (
        "limit_enforced",
        {
            "attempts": [BILLED, BILLED, ADMITTED_LATER],
            "limits_by_key_name": {"acme": {"requests_per_minute": 1}},
        },
    ),
    ("no_false_limit", {"limits_by_key_name": {"acme": {}}}),
    ("no_false_limit", {"limits_by_key_name": {"acme": {"tokens_per_minute": 20}}}),
    ("no_false_limit", {"attempts": [COMPLETE, LIMITED]}),
    (
        "no_false_limit",
        {"attempts": [BILLED, LIMITED, LIMITED], "limits_by_key_name": {"acme": {"requests_per_minute": 2}}},
    ),
]
BAD_RECORDS = [
    *((check_name, FEATURES | changes) for check_name, changes in BAD_FEATURES),
    ("one_completion", {"attempts": [COMPLETE, COMPLETE]}),
    ("no_internal_error", {"logged_errors": ["Traceback (most recent call last):"]}),
    (
        "no_internal_error",
        {"exits": ["router-1 worker"] * 2, "planned_exits": ["router-1 worker", "router-1"]},
    ),
    (
        "resumption",
        {
            "attempts": [replace(TRUNCATED, ending="broken", error_code="replica_failed")],
            "faults": [replace(PARTITION, cut_routers=["router-2"])],
        },
    ),
    (
        "fast_refusal",
        {"attempts": [replace(REFUSED, ended_at=100.5)], "faults": [replace(PARTITION, cut_from="store")]},
    ),
    (
        "no_queueing",
        {
            "attempts": [replace(COMPLETE, first_content_at=102, ended_at=104)],
            "faults": [replace(PARTITION, started_at=103)],
        },
    ),
    ("exact_text", {"attempts": [replace(COMPLETE, texts=TRUNCATED.texts)]}),
    ("exact_text", {"attempts": [replace(COMPLETE, request=replace(REQUEST, kind="reasoning"))]}),
    ("exact_text", {"attempts": [replace(TRUNCATED, texts={"content": COMPLETE.texts["content"][5:]})]}),
    ("exact_metadata", {"attempts": [replace(COMPLETE, token_counts=[2, 4])]}),
    ("exact_metadata", {"attempts": [replace(COMPLETE, token_counts=[3, 3])]}),
    ("exact_metadata", {"attempts": [replace(COMPLETE, role="assistantassistant")]}),
    ("exact_metadata", {"attempts": [replace(COMPLETE, finish_reason="stop")]}),
    ("exact_metadata", {"attempts": [replace(COMPLETE, completion_ids=["a", "b"])]}),
    ("one_completion", {"attempts": [CUT_CALL, COMPLETE]}),
    ("explicit_error", {"attempts": [CUT_CALL]}),
    ("explicit_error", {"attempts": [TIMED_OUT], "faults": [Fault("throttle", 99, 101, "router-1")]}),
    ("explicit_error", {"attempts": [TIMED_OUT], "faults": [Fault("worker", 90, 110, "router-1")]}),
    ("explicit_error", {"attempts": [TRUNCATED]}),
    ("explicit_error", {"attempts": [replace(TRUNCATED, ending="broken")], "faults": [PARTITION]}),
    ("explicit_error", {"attempts": [UNCONNECTED], "faults": [replace(PARTITION, cut_from="ledger")]}),
    ("explicit_error", {"attempts": [UNCONNECTED], "faults": [replace(PARTITION, cut_routers=["router-2"])]}),
    ("explicit_error", {"attempts": [replace(TRUNCATED, error_code="router_stopped")]}),
    ("explicit_error", {"attempts": [TIMED_OUT]}),
    (
        "explicit_error",
        {"attempts": [replace(TRUNCATED, ending="broken")], "faults": [Fault("router", 99, 101, "router-2")]},
    ),
    ("headers", {"attempts": [replace(REFUSED, headers={"x-request-id": "a"})]}),
    ("no_false_conflict", {"attempts": [replace(REFUSED, status=409, error_code="request_completed")]}),
    (
        "no_false_conflict",
        {
            "attempts": [
                replace(REFUSED, status=503, error_code="ledger_unavailable"),
                replace(REFUSED, status=409, error_code="request_completed"),
            ]
        },
    ),
    ("degraded_status", {"market_events": [LAUNCH | {"time": 98}]}),
    (
        "no_untracked",
        {
            "market_events": [LAUNCH, SECOND_LAUNCH, SECOND_LAUNCH | {"event": "terminate", "time": 90}],
            "samples": [StatusSample(time, time + 1, STATUS) for time in (10, 80, 100)],
        },
    ),
    ("no_refusal_while_idle", {"attempts": [REFUSED], "faults": [Fault("replica", 50, 60)]}),
    ("recovery", {"final_attempts": [REFUSED]}),
    ("no_double_launch", {"market_events": [LAUNCH, LAUNCH | {"machine_id": "m-2"}]}),
    ("no_untracked", {"market_events": [LAUNCH, LAUNCH | {"machine_id": "m-2", "slot_id": "s-2"}]}),
    ("degraded_status", {"service": SERVICE | {"min_regions": 2}}),
    ("degraded_status", {"faults": [HANG]}),
    ("degraded_status", {"faults": [Fault("boot", -1, 5, regions=["us"])]}),
    ("floor_restored", {"faults": [HANG]}),
    ("no_refusal_while_idle", {"attempts": [REFUSED]}),
    ("fair_shedding", {"attempts": [REFUSED, replace(COMPLETE, request=replace(REQUEST, tenant="heavy"))]}),
    ("resumption", {"attempts": [replace(TRUNCATED, ending="broken", error_code="replica_failed")]}),
    (
        "resumption",
        {
            "attempts": [
                replace(TRUNCATED, ending="broken", error_code="replica_failed"),
                replace(COMPLETE, request=replace(REQUEST, tenant="heavy")),
            ]
        },
    ),
    ("no_delayed_refusal", {"attempts": [replace(REFUSED, ended_at=108)]}),
    ("fast_refusal", {"attempts": [replace(REFUSED, ended_at=100.3)]}),
    ("fast_refusal", {"attempts": [replace(REFUSED, status=200, ending="broken", ended_at=104)]}),
    ("no_queueing", {"attempts": [replace(COMPLETE, first_content_at=102)]}),
    ("smooth_streams", {"attempts": [replace(COMPLETE, longest_gap_s=0.3)]}),
]


def test_good_record_has_no_violation():
    assert find_violations(RECORD, CHECKS) == {}
    assert find_violations(replace(RECORD, **FEATURES), CHECKS) == {}


@pytest.mark.parametrize(("check_name", "changes"), BAD_RECORDS)
def test_bad_record_is_noticed(check_name, changes):
    assert check_name in find_violations(replace(RECORD, **changes), CHECKS)


@pytest.mark.parametrize(("load_per_core", "expected_verdict"), [(0.5, "FAILED"), (2.0, "INVALID")])
def test_late_refusal_never_passes(load_per_core, expected_verdict):
    record = replace(RECORD, peak_load_per_core=load_per_core)
    assert judge_record(record) == "passed"
    assert judge_record(replace(record, attempts=[replace(REFUSED, ended_at=100.3)])) == expected_verdict


@pytest.mark.parametrize(
    ("fault", "is_exempt"),
    [
        (Fault("replica", 90, 110, machine_ids=["m-1"]), True),
        (Fault("replica", 99, 110, machine_ids=["m-2"]), True),
        (Fault("network", 90, 110, cut_routers=["router-1"]), True),
        (Fault("replica", 90, 110, machine_ids=["m-2"]), False),
        (Fault("replica", 100.5, 110, machine_ids=["m-2"]), False),
        (Fault("network", 90, 110, machine_ids=["m-2"], cut_routers=["router-2"]), False),
        (Fault("network", 99, 110), False),
        (replace(HANG, regions=["no machines"]), False),
    ],
)
def test_only_a_fault_of_its_own_router_or_replica_exempts_an_attempt(fault, is_exempt):
    record = replace(RECORD, attempts=[replace(REFUSED, ended_at=101, machine_ids=["m-1"])], faults=[fault])
    assert ("fast_refusal" not in find_violations(record, CHECKS)) == is_exempt


@pytest.mark.parametrize(("cached_token_count", "is_late"), [(0, False), (1000, True)])
def test_only_the_uncached_prefill_is_excused(cached_token_count, is_late):
    attempt = replace(
        COMPLETE,
        request=replace(REQUEST, prompt="x" * 4000),
        first_content_at=102,
        cached_token_count=cached_token_count,
    )
    assert ("no_queueing" in find_violations(replace(RECORD, attempts=[attempt]), CHECKS)) == is_late


def test_router_that_is_cut_off_from_the_replicas_may_refuse_connections():
    record = replace(RECORD, attempts=[UNCONNECTED], faults=[PARTITION])
    assert "explicit_error" not in find_violations(record, ALL_LOGIC_CHECKS)
