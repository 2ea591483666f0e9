"""Each check of the audit notices a record that breaks its promise."""

from dataclasses import replace

import pytest

from tests.audit.checker import LOGIC_CHECKS, TIMING_CHECKS, find_violations
from tests.audit.record import Attempt, Fault, Record, Request, StatusSample

CHECKS = LOGIC_CHECKS + TIMING_CHECKS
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
    text=REQUEST.compute_expected_text(),
    first_content_at=100.05,
    marker_parts=["finish_reason", "usage", "done"],
)
TRUNCATED = replace(COMPLETE, text=COMPLETE.text[:5], marker_parts=[])
REFUSED = replace(TRUNCATED, status=429, error_code="over_capacity", text="", first_content_at=None)
LAUNCH = {"event": "launch", "time": 0, "machine_id": "m-1", "slot_id": "s-1", "region": "us"}
STATUS = {"health": "healthy", "reasons": [], "replicas": {}, "regions": {"us": {"replicas": {"ready": 1}}}}
SERVICE = {"ttft_target_s": 1.5, "min_ready_replicas": 1, "min_regions": 1}
RECORD = Record(
    SERVICE,
    load_time_s=5,
    start_time=0,
    attempts=[REFUSED, COMPLETE],
    samples=[StatusSample(100, 101, STATUS)],
    market_events=[LAUNCH],
)
BAD_RECORDS = [
    ("one_completion", {"attempts": [COMPLETE, COMPLETE]}),
    ("exact_text", {"attempts": [replace(COMPLETE, text=TRUNCATED.text)]}),
    ("exact_text", {"attempts": [replace(COMPLETE, completion_tokens=4)]}),
    ("explicit_error", {"attempts": [TRUNCATED]}),
    ("explicit_error", {"attempts": [replace(TRUNCATED, error_code="router_stopped")]}),
    ("explicit_error", {"attempts": [replace(TRUNCATED, ending="timeout")]}),
    (
        "explicit_error",
        {"attempts": [replace(TRUNCATED, ending="broken")], "faults": [Fault("router", 99, 101, "router-2")]},
    ),
    ("headers", {"attempts": [replace(REFUSED, headers={"x-request-id": "a"})]}),
    ("no_false_conflict", {"attempts": [replace(REFUSED, status=409, error_code="request_completed")]}),
    ("recovery", {"final_attempts": [REFUSED]}),
    ("no_double_launch", {"market_events": [LAUNCH, LAUNCH | {"machine_id": "m-2"}]}),
    ("no_untracked", {"market_events": [LAUNCH, LAUNCH | {"machine_id": "m-2", "slot_id": "s-2"}]}),
    ("degraded_status", {"service": SERVICE | {"min_regions": 2}}),
    ("fair_shedding", {"attempts": [REFUSED, replace(COMPLETE, request=replace(REQUEST, tenant="heavy"))]}),
    ("resumption", {"attempts": [replace(TRUNCATED, ending="broken", error_code="replica_failed")]}),
    ("no_delayed_refusal", {"attempts": [replace(REFUSED, ended_at=108)]}),
    ("fast_refusal", {"attempts": [replace(REFUSED, ended_at=100.3)]}),
    ("no_queueing", {"attempts": [replace(COMPLETE, first_content_at=102)]}),
    ("smooth_streams", {"attempts": [replace(COMPLETE, longest_gap_s=0.3)]}),
]


def test_good_record_has_no_violation():
    assert find_violations(RECORD, CHECKS) == {}


@pytest.mark.parametrize(("check_name", "changes"), BAD_RECORDS)
def test_bad_record_is_noticed(check_name, changes):
    assert check_name in find_violations(replace(RECORD, **changes), CHECKS)
