import pytest

from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.history import Flag, Kind, Outcome
from tests.support.recorded_run import create_scenario


@pytest.mark.parametrize(
    ("notice_s", "death_s", "expected_count"),
    [(None, 112, 0), (None, 114, 1), (112, 116, 0), (114, 118, 1), (114, 121, 0), (105, 115, 0)],
)
def test_late_call_is_unavoidable_if_it_can_neither_end_nor_start_again(
    run, notice_s, death_s, expected_count
):
    """The call lasts from 110.2 to 120.2 s, and the deadline is at 123.5 s."""
    run.add_attempt(request_key=1, kind=Kind.TOOLS, output_tokens=600, end_s=30.0)
    run.add_engine_event("west-0", 110.2, EngineEvent.CALL, request_key=1)
    run.terminate_machine("west-0", death_s, notice_s=notice_s)
    assert run.check().unavoidable_late_calls == expected_count


def test_failed_streams_count_only_attempts_that_had_content(run):
    run.add_fault("kill", 101, 105, role="router", names=["router-east"])
    run.add_cut_stream(Outcome.ERROR_EVENT, request_key=1)
    run.add_attempt(request_key=1, send_s=1.4, router_index=1)
    run.add_cut_stream(Outcome.ERROR_EVENT, flag_bits=Flag.FLEX)
    run.add_cut_stream(Outcome.BROKEN)
    run.add_cut_stream(Outcome.HANG_UP, hang_up_tokens=10)
    run.add_refusal()
    assert run.check().failed_streams == {"error_event": 1, "flex": 1, "cut": 1}


def test_lost_router_costs_seconds_of_its_own_arrivals(run):
    # Each of several hosts records the fault.
    for delay_s in 0, 0.01:
        run.add_fault("kill", 200 + delay_s, 230, role="router", names=["router-west"])
    for index in range(39):
        run.add_attempt(due_s=181.0 + index / 3, router_index=1)
    for due_s in 199.5, 200.5, 210.0:
        run.add_cut_stream(Outcome.BROKEN, due_s=due_s, router_index=1)
    run.add_refusal(due_s=210.0, router_index=0)
    (router,) = run.check().lost_routers
    assert (router.name, router.bad_requests, router.arrivals_s) == ("router-west", 3, 1.5)


def test_settled_requests_are_those_between_the_reaction_to_an_event_and_the_next(run):
    events = [{"type": "stockout", "targets": ["east"], "at_s": at_s, "for_s": 1} for at_s in (200, 300)]
    run.scenario = create_scenario(events=events)
    for due_s in 190.0, 196.0, 209.0, 211.0, 296.0, 311.0:
        run.add_refusal(due_s=due_s)
    assert run.check().settled_bad_requests == 3
