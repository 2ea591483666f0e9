"""A bad history for each rule of promise 1 over chains of exchanges."""

import pytest

from spotmesh.sim.check import check_run
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.history import Flag, Outcome, get_exchanges_file
from tests.support.recorded_run import assert_violated

MARKER = {"has_marker_bytes": True}
FAILURE = {"outcome": Outcome.RECONNECT_FAILED, "flag_bits": 0, "received_tokens": 10, "request_key": 1}


@pytest.fixture(autouse=True)
def kill_first_router(run):
    run.add_fault("kill", 100.5, 130, role="router", names=["router-east"])


def test_chain_that_reads_part_of_its_marker_twice_is_one_good_response(run):
    run.add_chain(MARKER, MARKER, max_gap_s=0.4)
    report = run.check()
    assert report.passed
    assert (report.reconnected_attempts, report.reconnected_without_fault) == (1, 0)
    assert (report.bad_requests, report.reconnect_gap_s.max) == (0, 0.4)


def test_marker_bytes_in_two_chains_are_two_completions(run):
    run.add_chain(MARKER, {"status": 0}, **FAILURE | {"flag_bits": Flag.MARKED_COMPLETE})
    run.add_attempt(request_key=1, send_s=1.4, router_index=1)
    assert_violated(run.check(), "one_completion", "two complete responses")


def test_marker_bytes_must_name_one_cursor(run):
    run.add_chain(MARKER, MARKER | {"cursor_key": 2})
    assert_violated(run.check(), "one_completion", "two cursors")


def test_answer_may_move_before_its_marker(run):
    run.add_chain({}, MARKER | {"cursor_key": 2})
    run.add_chain({}, MARKER | {"cursor_key": 3})
    assert run.check().passed


def test_events_of_a_chain_must_be_one_whole_answer(run):
    run.add_chain({}, MARKER, flag_bits=Flag.MARKED_COMPLETE | Flag.WRONG_TEXT)
    assert_violated(run.check(), "one_completion", "wrong text")


def test_chain_without_the_marker_must_end_with_an_error(run):
    run.add_attempt(request_key=1, router_index=1)
    run.add_chain({}, {}, **FAILURE | {"outcome": Outcome.CLEAN_END})
    assert_violated(run.check(), "explicit_error", "ended cleanly")


def test_transport_may_give_up_only_after_a_fault(run):
    run.add_chain({"router_index": 1}, {"router_index": 2, "status": 0}, **FAILURE)
    report = run.check()
    assert_violated(report, "explicit_error", "gave up")
    assert report.reconnected_without_fault == 1


DUPLICATE = {"request_key": 1, "router_index": 2, "flag_bits": Flag.MARKED_COMPLETE | Flag.DUPLICATE}


def test_chain_that_loses_its_id_to_a_duplicate_may_fail_without_a_fault(run):
    run.add_chain({"router_index": 1}, {"router_index": 2, "status": 409}, **FAILURE)
    run.add_attempt(**DUPLICATE)
    report = run.check()
    assert (report.passed, report.failed_streams) == (True, {"duplicate_completed": 1})


@pytest.mark.parametrize(
    ("statuses", "duplicate"),
    [
        ([409], DUPLICATE | {"request_key": 2}),
        ([409], DUPLICATE | {"flag_bits": Flag.DUPLICATE, "outcome": Outcome.HANG_UP}),
        ([409], DUPLICATE | {"send_s": 1.4}),
        ([410], DUPLICATE),
        ([409, 0], DUPLICATE),
    ],
    ids=["other ID", "no marker", "sent later", "no conflict", "conflict is not last"],
)
def test_duplicate_excuses_only_a_conflict_with_its_completion(run, statuses, duplicate):
    run.add_chain({"router_index": 1}, *({"router_index": 2, "status": each} for each in statuses), **FAILURE)
    run.add_attempt(**duplicate)
    assert any("gave up" in violation.clause for violation in run.check().violations)


def test_running_routers_may_cut_a_chain_while_the_ledger_has_a_fault(run):
    run.add_fault("pause", 95, 130, role="ledger", names=["ledger-1"])
    run.add_chain({"router_index": 1}, {"router_index": 2}, **FAILURE)
    report = run.check()
    assert (report.passed, report.failed_streams) == (True, {"reconnect_failed": 1})


@pytest.mark.parametrize(
    ("status", "outcome"),
    [(410, Outcome.RECONNECT_FAILED), (409, Outcome.RECONNECT_FAILED), (200, Outcome.ERROR_EVENT)],
)
def test_timely_reconnect_must_complete_even_if_a_retry_does(run, status, outcome):
    run.add_chain({}, {"status": status}, **FAILURE | {"outcome": outcome})
    run.add_attempt(request_key=1, send_s=1.4, router_index=1)
    assert_violated(run.check(), "one_completion", "did not complete")


@pytest.mark.parametrize("excuse", ["late", "replica", "ledger", "duplicate", "second router"])
def test_failed_reconnect_is_excused_by(run, excuse):
    last = {"late": {"send_s": 11.0, "end_s": 11.1}, "second router": {"status": 200}}.get(excuse, {})
    run.add_chain({}, {"status": 409} | last, **FAILURE)
    if excuse == "replica":
        run.add_engine_event("west-0", 100.01, EngineEvent.START, request_key=1)
        run.terminate_machine("west-0", 100.5)
    elif excuse == "ledger":
        run.add_fault("kill", 95, 99, role="ledger", names=["ledger-1"])
    elif excuse == "duplicate":
        run.add_attempt(request_key=1, router_index=2, flag_bits=Flag.MARKED_COMPLETE | Flag.DUPLICATE)
    elif excuse == "second router":
        run.add_fault("pause", 101, 120, role="router", names=["router-west"])
    report = run.check()
    assert report.passed
    causes = {"replica": "committed_before_double_loss", "duplicate": "duplicate_completed"}
    assert report.failed_streams == {causes.get(excuse, "reconnect_failed"): 1}


def test_later_fault_of_a_router_that_the_chain_has_left_exempts_nothing(run):
    run.add_fault("throttle", 101, 130, role="router", names=["router-west"])
    run.add_chain({"router_index": 1}, {"router_index": 2} | MARKER, router_index=1, max_gap_s=2.0)
    assert_violated(run.check(), "smooth_streams", "token gap")


def test_run_without_its_exchanges_is_not_valid(run):
    run.add_chain({}, MARKER)
    run.write()
    get_exchanges_file(run.directory.get_history_file(0)).unlink()
    (reason,) = check_run([run.directory.path], draws_timeline=False).invalid_reasons
    assert "has 0 of 2 exchanges" in reason
