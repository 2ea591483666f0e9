"""Bad histories of clients that are limited to Europe, where the region `north` is."""

from spotmesh.sim.check import check_run
from spotmesh.sim.records.engine_log import EngineEvent, EngineLogWriter
from spotmesh.sim.records.history import Flag, Outcome
from tests.support.recorded_run import assert_violated

EUROPE, EAST_ROUTER, NORTH_ROUTER = 1, 0, 2
RESIDENT = {"origin_index": EUROPE, "flag_bits": Flag.MARKED_COMPLETE | Flag.RESIDENT}


def add_prompt(run, machine_id):
    run.add_engine_event(machine_id, 100, EngineEvent.RESIDENT_PROMPT, 7, EUROPE)


def test_prompt_inside_and_a_refusal_outside_pass(run):
    add_prompt(run, "north-0")
    run.add_attempt(request_key=7, router_index=NORTH_ROUTER, **RESIDENT)
    flags = Flag.RESIDENT | Flag.DUPLICATE
    run.add_refusal(
        request_key=7, status=421, outcome=Outcome.HTTP_ERROR, origin_index=EUROPE, flag_bits=flags
    )
    report = run.check()
    assert (report.passed, report.resident_prompts) == (True, 1)


def test_prompt_at_an_engine_outside_fails(run):
    add_prompt(run, "east-1")
    assert_violated(run.check(), "residency", "an engine outside")


def test_prompt_at_an_overflow_endpoint_outside_fails(run):
    log = EngineLogWriter(run.directory.overflow_directory / "overflow-1.1.bin")
    log.write(EngineEvent.RESIDENT_PROMPT, 7, EUROPE)
    log.close()
    assert_violated(run.check(), "residency", "an engine outside")


def test_answer_from_a_router_outside_fails(run):
    add_prompt(run, "north-0")
    run.add_attempt(router_index=EAST_ROUTER, **RESIDENT)
    assert_violated(run.check(), "residency", "a router outside")


def test_reconnect_at_a_router_outside_fails(run):
    add_prompt(run, "north-0")
    run.add_chain(
        {"router_index": NORTH_ROUTER}, {"router_index": EAST_ROUTER}, router_index=NORTH_ROUTER, **RESIDENT
    )
    assert not run.check().promises["residency"]


def test_run_whose_engines_logged_no_such_prompt_is_invalid(run):
    run.add_attempt(router_index=NORTH_ROUTER, **RESIDENT)
    run.write()
    assert not check_run([run.directory.path], draws_timeline=False).valid
