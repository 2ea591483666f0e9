"""Each clause of the promises that clients see: a history that breaks it, and the nearest that does not."""

import pytest

from spotmesh.sim.check.report import RouterFigures
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.history import Flag, Outcome
from tests.support.recorded_run import assert_violated

LATE_START = {"request_key": 7, "first_content_s": 2.5, "end_s": 3.5}


def test_run_without_faults_passes(run):
    report = run.check()
    assert report.passed
    assert len(report.promises) == 9


def test_two_completions_of_one_id_break_one_completion(run):
    run.add_attempt(request_key=7)
    run.add_attempt(
        request_key=7,
        send_s=5,
        first_content_s=5.3,
        end_s=6.3,
        flag_bits=Flag.MARKED_COMPLETE | Flag.DUPLICATE,
    )
    report = run.check()
    assert_violated(report, "one_completion", "two complete")
    assert report.bad_by_cause == {"wrong": 1}


def test_part_of_a_marker_counts_as_a_completion(run):
    run.add_cut_stream(Outcome.ERROR_EVENT, request_key=7, flag_bits=Flag.MARKED_COMPLETE)
    run.add_attempt(request_key=7, send_s=2, first_content_s=2.3, end_s=3.3)
    assert_violated(run.check(), "one_completion", "two complete")


def test_unscored_request_is_still_held_to_one_completion(run):
    run.add_attempt(request_key=7, hang_up_tokens=30)
    run.add_attempt(request_key=7, hang_up_tokens=30)
    assert_violated(run.check(), "one_completion", "two complete")


def test_wrong_text_breaks_one_completion(run):
    run.add_attempt(flag_bits=Flag.MARKED_COMPLETE | Flag.WRONG_TEXT)
    assert_violated(run.check(), "one_completion", "wrong text")


@pytest.mark.parametrize(("flag", "clause"), [(Flag.WRONG_USAGE, "usage"), (Flag.WRONG_LABELS, "labels")])
def test_wrong_usage_or_labels_break_one_completion(run, flag, clause):
    run.add_attempt(flag_bits=Flag.MARKED_COMPLETE | flag)
    assert_violated(run.check(), "one_completion", clause)


def test_wrong_text_before_an_error_event_breaks_one_completion(run):
    run.add_cut_stream(Outcome.ERROR_EVENT, flag_bits=Flag.WRONG_TEXT)
    assert_violated(run.check(), "one_completion", "no prefix")


def test_connection_that_a_running_router_closes_without_a_response_breaks_explicit_error(run):
    run.add_refusal(status=0, outcome=Outcome.BROKEN, flag_bits=0)
    assert_violated(run.check(), "explicit_error", "without a response")


@pytest.mark.parametrize(
    ("name", "peer", "is_excused"),
    [
        ("router-east", None, True),
        ("router-east", "replica", True),
        ("router-east", "ledger", False),
        ("router-west", None, False),
    ],
)
def test_router_that_is_cut_off_may_close_a_connection_without_a_response(run, name, peer, is_excused):
    run.add_fault("partition", 90, 110, role="router", names=[name], peer=peer)
    run.add_refusal(status=0, outcome=Outcome.BROKEN, flag_bits=0)
    assert run.check().promises["explicit_error"] == is_excused


@pytest.mark.parametrize(("pause_end_s", "is_exempt"), [(100.02, True), (99.98, False)])
def test_attempt_sent_just_after_a_pause_is_timed(run, pause_end_s, is_exempt):
    run.add_fault("pause", 90, pause_end_s, role="router", names=["router-east"])
    run.add_refusal(end_s=1.05)
    assert run.check().promises["fast_refusal"] == is_exempt


def test_pause_of_a_worker_does_not_excuse_a_stream_that_a_sibling_began(run):
    run.add_fault("pause", 90, 120, role="router", names=["router-east"])
    run.add_cut_stream(Outcome.BROKEN)
    assert_violated(run.check(), "explicit_error", "router was running")


def test_error_event_then_completed_retry_passes(run):
    run.add_cut_stream(Outcome.ERROR_EVENT, request_key=7)
    run.add_attempt(request_key=7, send_s=2, first_content_s=2.3, end_s=3.3)
    assert run.check().passed


@pytest.mark.parametrize("outcome", [Outcome.CLEAN_END, Outcome.MALFORMED])
def test_silent_truncation_breaks_explicit_error_even_if_the_router_died(run, outcome):
    run.add_fault("kill", 101, 110, role="router", names=["router-east"])
    run.add_cut_stream(outcome)
    assert_violated(run.check(), "explicit_error", "ended cleanly")


@pytest.mark.parametrize("outcome", [Outcome.BROKEN, Outcome.TIMEOUT])
@pytest.mark.parametrize(
    ("fault_type", "start_s", "target", "is_excused"),
    [
        ("kill", 101, "router-east", True),
        ("pause", 101, "router-east", True),
        ("partition", 101, "router-east", False),
        ("kill", 101, "router-west", False),
        ("kill", 102, "router-east", False),
        ("kill", 90, "router-east", False),
    ],
)
def test_broken_stream_needs_its_own_router_to_be_down(run, outcome, fault_type, start_s, target, is_excused):
    run.add_fault(fault_type, start_s, start_s + 5, role="router", names=[target])
    run.add_cut_stream(outcome)
    if is_excused:
        assert run.check().passed
    else:
        assert_violated(run.check(), "explicit_error", "router was running")


def test_dead_replica_does_not_excuse_a_broken_stream(run):
    run.add_engine_event("east-0", 100.01, EngineEvent.START, 7)
    run.terminate_machine("east-0", 101)
    run.add_cut_stream(Outcome.BROKEN, request_key=7)
    assert_violated(run.check(), "explicit_error", "router was running")


def test_hang_up_needs_no_error(run):
    run.add_cut_stream(Outcome.HANG_UP, hang_up_tokens=10)
    assert run.check().passed


@pytest.mark.parametrize("status", [429, 503])
def test_refusal_without_retry_after_breaks_fast_refusal_even_under_a_fault(run, status):
    run.add_fault("pause", 99, 101, role="router", names=["router-east"])
    run.add_refusal(status=status, flag_bits=0)
    assert_violated(run.check(), "fast_refusal", "no Retry-After")


def test_error_event_before_content_is_a_refusal_without_retry_after(run):
    run.add_refusal(status=200, outcome=Outcome.ERROR_EVENT, flag_bits=0)
    assert_violated(run.check(), "fast_refusal", "no Retry-After")


def test_slow_refusal_breaks_fast_refusal(run):
    run.add_refusal(end_s=0.21)
    assert_violated(run.check(), "fast_refusal", "over 200 ms")


def test_refusal_is_timed_from_its_own_send_less_the_round_trip(run):
    run.add_refusal(request_key=7, end_s=0.19)
    run.add_refusal(request_key=7, send_s=1.0, end_s=1.27, round_trip_s=0.08)
    assert run.check().passed


def test_conflict_is_not_a_refusal(run):
    run.add_refusal(status=409, flag_bits=0, end_s=3.0)
    assert run.check().passed


@pytest.mark.parametrize(
    "fault",
    [
        {"fault_type": "pause", "role": "router", "names": ["router-east"]},
        {"fault_type": "partition", "targets": ["east"]},
        {"fault_type": "region_outage", "targets": ["east"]},
    ],
)
def test_fault_of_own_router_exempts_a_slow_refusal_but_it_stays_bad(run, fault):
    run.add_fault(start_s=99, end_s=103, **fault)
    run.add_refusal(end_s=3.0)
    report = run.check()
    assert report.passed
    assert report.bad_by_cause == {"refused": 1}


def test_ledger_fault_does_not_exempt_a_slow_refusal(run):
    run.add_fault("pause", 99, 103, role="ledger", names=["router-east"])
    run.add_refusal(end_s=3.0)
    assert_violated(run.check(), "fast_refusal", "over 200 ms")


def test_long_wait_for_first_content_breaks_fast_refusal(run):
    run.add_attempt(**LATE_START)
    assert_violated(run.check(), "fast_refusal", "waited past")


def test_timeout_without_any_reply_breaks_fast_refusal(run):
    run.add_refusal(status=0, outcome=Outcome.TIMEOUT, flag_bits=0, end_s=10.0)
    assert_violated(run.check(), "fast_refusal", "waited past")


def test_cached_tokens_do_not_explain_a_wait(run):
    run.add_attempt(**LATE_START, prompt_tokens=2000, cached_tokens=1900)
    assert_violated(run.check(), "fast_refusal", "waited past")


def test_own_prefill_is_not_waiting(run):
    run.add_attempt(**LATE_START, prompt_tokens=2000)
    report = run.check()
    assert report.passed
    assert report.bad_by_cause == {"late_first_token": 1}


@pytest.mark.parametrize(
    ("machine_id", "started_s", "fault_s", "is_exempt"),
    [
        ("east-0", 100.01, 100.1, True),
        ("east-1", 100.01, 100.1, False),
        ("east-0", 100.01, 104.0, False),
        ("east-0", 100.01, 90.0, False),
        ("east-0", 95.0, 100.1, False),
    ],
    ids=["own replica", "other replica", "later fault", "earlier fault", "earlier attempt"],
)
def test_only_a_fault_of_own_replica_exempts_a_wait(run, machine_id, started_s, fault_s, is_exempt):
    run.add_engine_event(machine_id, started_s, EngineEvent.START, 7)
    run.add_fault("slow_replicas", fault_s, fault_s + 5, role="replica", names=["east-0"], speed=0.2)
    run.add_attempt(**LATE_START)
    assert run.check().promises["fast_refusal"] == is_exempt


@pytest.mark.parametrize("fault_type", ["kill", "pause", "reclaim"])
def test_resume_during_a_fault_of_another_replica_does_not_exempt_a_wait(run, fault_type):
    if fault_type == "reclaim":
        run.terminate_machine("west-0", 101)
    else:
        run.add_fault(fault_type, 99, 120, role="replica", names=["west-0"])
    run.add_engine_event("east-0", 108.7, EngineEvent.RESUME, 7)
    run.add_attempt(request_key=7, first_content_s=9.0, end_s=10.0)
    assert_violated(run.check(), "fast_refusal", "waited past")


@pytest.mark.parametrize(
    ("machine_id", "request_key", "is_exempt"),
    [("west-0", 7, True), ("west-1", 7, False), ("west-0", 8, False)],
)
def test_request_that_the_network_carried_to_a_paused_replica_is_exempt(
    run, machine_id, request_key, is_exempt
):
    run.add_fault("pause", 99, 120, role="replica", names=["west-0"])
    run.add_unanswered_request(machine_id, 100.01, request_key)
    run.add_attempt(**LATE_START)
    assert run.check().promises["fast_refusal"] == is_exempt


def test_throttle_exempts_timing_at_its_own_router_but_not_a_timeout(run):
    run.add_fault("throttle", 99, 120, role="router", names=["router-east"])
    run.add_refusal(end_s=1.0)
    run.add_refusal(end_s=1.0, router_index=1)
    run.add_cut_stream(Outcome.TIMEOUT, end_s=11.0)
    counts = {violation.promise: violation.count for violation in run.check().violations}
    assert counts == {"fast_refusal": 1, "explicit_error": 1}


def test_flex_request_is_held_to_the_promises(run):
    run.add_refusal(end_s=0.3, flag_bits=Flag.HAS_RETRY_AFTER | Flag.FLEX)
    assert_violated(run.check(), "fast_refusal", "over 200 ms")


@pytest.mark.parametrize(("long_gap_count", "is_held"), [(2, True), (3, False)])
def test_smooth_streams_allows_one_percent(run, long_gap_count, is_held):
    for index in range(199):
        run.add_attempt(max_gap_s=0.251 if index < long_gap_count else 0.249)
    if is_held:
        assert run.check().passed
    else:
        assert_violated(run.check(), "smooth_streams", "1.50% of the streams")


def test_refusals_and_long_gaps_are_reported_for_each_router(run):
    for gap_s in (0.3, 0.1, 0.1, 0.1):
        run.add_attempt(router_index=1, max_gap_s=gap_s)
    run.add_refusal(router_index=1)
    assert run.check().routers == {
        "router-east": RouterFigures(attempts=1, refusals=0, long_gap_share=0.0),
        "router-west": RouterFigures(attempts=5, refusals=1, long_gap_share=0.25),
        "router-north": RouterFigures(attempts=0, refusals=0, long_gap_share=None),
    }


def test_slow_reader_is_scored_without_gaps_or_end_deadline(run):
    run.add_attempt(max_gap_s=5.0, end_s=6.3, flag_bits=Flag.MARKED_COMPLETE | Flag.SLOW_READER)
    report = run.check()
    assert report.passed
    assert report.bad_requests == 0


def test_resumed_streams_are_left_out_of_smooth_streams_and_timed_by_cause(run):
    run.add_machine("east-2", -10, -5)
    run.terminate_machine("east-0", 100.5)
    run.add_fault("slow_replicas", 100.5, 130, role="replica", names=["west-0"], speed=0.0)
    run.terminate_machine("north-0", 110, notice_s=100)
    run.add_engine_event("north-0", 100.6, EngineEvent.CANCEL, 3)
    for request_key, machine_id, gap_s in (1, "east-0", 0.5), (2, "west-0", 2.0), (3, "north-0", 0.3):
        run.add_engine_event(machine_id, 100.01, EngineEvent.START, request_key)
        run.add_engine_event("east-1", 100.7, EngineEvent.RESUME, request_key)
        run.add_attempt(request_key=request_key, max_gap_s=gap_s, end_s=1.3 + gap_s)
    report = run.check()
    assert report.passed
    assert report.fault_affected_attempts == 3
    gaps_s = {kind: gaps.max for kind, gaps in report.resume_gap_s.items()}
    assert gaps_s == {"killed": 0.5, "hung": 2.0, "handover": 0.3, "slow": None}
    delays_s = {kind: delays.max for kind, delays in report.resume_delay_s.items()}
    assert delays_s == {"killed": 0.2, "hung": 0.2, "handover": 0.1, "slow": None}


def test_stream_that_was_handed_over_is_not_timed_as_killed(run):
    run.terminate_machine("east-0", 101, notice_s=90)
    run.add_engine_event("east-0", 100.01, EngineEvent.START, 7)
    run.add_engine_event("east-0", 100.5, EngineEvent.CANCEL, 7)
    run.add_engine_event("east-1", 100.6, EngineEvent.RESUME, 7)
    run.add_attempt(request_key=7)
    assert [kind for kind, gaps in run.check().resume_gap_s.items() if gaps.count] == ["handover"]


def test_notice_alone_does_not_affect_a_stream(run):
    run.terminate_machine("east-0", 120, notice_s=90)
    run.add_engine_event("east-0", 100.01, EngineEvent.START, 7)
    run.add_attempt(request_key=7, max_gap_s=1.0, end_s=2.3)
    assert_violated(run.check(), "smooth_streams", "token gap")


def test_failed_connection_is_bad_but_breaks_no_promise(run):
    run.add_refusal(status=0, outcome=Outcome.CONNECT_FAILED, flag_bits=0)
    report = run.check()
    assert report.passed
    assert report.bad_by_cause == {"unreachable": 1}


@pytest.mark.parametrize(("target", "is_excused"), [("east", True), ("west", False)])
def test_region_outage_explains_only_the_timeouts_of_its_own_routers(run, target, is_excused):
    run.add_fault("region_outage", 101, 150, targets=[target])
    run.add_cut_stream(Outcome.TIMEOUT, end_s=11.0)
    assert run.check().promises["explicit_error"] == is_excused


@pytest.mark.parametrize(("machine_id", "is_exempt"), [("west-0", True), ("north-0", False)])
def test_request_that_was_sent_to_a_lost_replica_is_exempt_from_the_timing(run, machine_id, is_exempt):
    run.terminate_machine("west-0", 96.99)
    run.add_fault("region_outage", 97, 150, targets=["west"])
    run.add_unanswered_request(machine_id, 100.01, request_key=1)
    run.add_attempt(request_key=1, first_content_s=3.0, end_s=4.0)
    assert run.check().promises["fast_refusal"] == is_exempt
