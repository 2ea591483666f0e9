"""A bad history for each exemption: a fault that did not touch the request excuses nothing."""

import pytest
from msgspec.structs import replace

from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.history import Flag, Outcome
from tests.check.test_chain_promises import FAILURE
from tests.support.recorded_run import assert_violated

LATE_START = {"request_key": 7, "first_content_s": 2.0, "end_s": 3.0}


def add_failed_reconnect(run, status=409):
    """From router-east, which is killed, to router-west."""
    run.add_fault("kill", 100.5, 130, role="router", names=["router-east"])
    run.add_chain({}, {"status": status}, **FAILURE)


@pytest.mark.parametrize(
    ("fields", "is_exempt"),
    [
        ({"targets": ["east"]}, True),
        ({"targets": ["east/a"]}, False),
        ({"targets": ["east"], "peer": "store"}, False),
        *[
            ({"role": "router", "names": ["router-east"], "peer": peer}, is_exempt)
            for is_exempt, peers in ((True, [None, "replica", "ledger"]), (False, ["controller", "store"]))
            for peer in peers
        ],
    ],
)
def test_only_a_partition_on_the_path_of_requests_excuses_a_late_refusal(run, fields, is_exempt):
    run.add_fault("partition", 90, 110, **fields)
    run.add_refusal(end_s=0.5)
    report = run.check()
    assert report.promises["fast_refusal"] == is_exempt
    assert report.excused_attempts == ({"late refusal: a fault of its router": 1} if is_exempt else {})


def test_partition_of_one_zone_does_not_excuse_a_connection_without_a_response(run):
    run.add_fault("partition", 90, 110, targets=["east/a"])
    run.add_refusal(status=0, outcome=Outcome.BROKEN, flag_bits=0)
    assert not run.check().promises["explicit_error"]


@pytest.mark.parametrize(("peer", "is_exempt"), [(None, True), ("router", True), ("controller", False)])
def test_replica_that_keeps_its_routers_owes_its_timing(run, peer, is_exempt):
    run.add_engine_event("east-0", 100.01, EngineEvent.START, 7)
    run.add_fault("partition", 99, 105, role="replica", names=["east-0"], peer=peer)
    run.add_attempt(**LATE_START)
    assert run.check().promises["fast_refusal"] == is_exempt


@pytest.mark.parametrize("role", ["router", "replica"])
@pytest.mark.parametrize(("fault_s", "is_exempt"), [(101.5, True), (102.5, False)])
def test_fault_after_the_first_token_does_not_excuse_the_wait_for_it(run, role, fault_s, is_exempt):
    run.add_engine_event("east-0", 100.01, EngineEvent.START, 7)
    run.add_fault("pause", fault_s, 104, role=role, names=["router-east", "east-0"])
    run.add_attempt(**LATE_START)
    assert run.check().promises["fast_refusal"] == is_exempt


@pytest.mark.parametrize(
    ("fault_type", "fields", "exemption"),
    [
        ("partition", {"role": "controller", "names": ["controller-1"], "peer": "store"}, None),
        ("partition", {"role": "replica", "names": ["north-0"]}, None),
        ("partition", {"role": "router", "names": ["router-north"]}, None),
        ("partition", {"role": "ledger", "names": ["ledger-1"], "peer": "controller"}, None),
        ("partition", {"targets": ["north"]}, None),
        ("region_outage", {"targets": ["north"]}, None),
        ("partition", {"role": "router", "names": ["router-west"]}, "a partition of one of its routers"),
        ("partition", {"role": "ledger", "names": ["ledger-1"], "peer": "router"}, "a fault of the ledger"),
        ("region_outage", {"targets": ["east"]}, "a fault of the ledger"),
    ],
)
def test_failed_reconnect_is_excused_only_by_a_fault_on_its_path(run, fault_type, fields, exemption):
    run.metadata = replace(run.metadata, control_regions={"ledger": {"ledger-1": "east"}})
    run.add_fault(fault_type, 90, 95, **fields)
    add_failed_reconnect(run)
    report = run.check()
    assert report.promises["one_completion"] == bool(exemption)
    assert (f"failed reconnect: {exemption}" in report.excused_attempts) == bool(exemption)


@pytest.mark.parametrize(
    ("status", "end_s", "is_excused"),
    [(409, 1.3, True), (409, 0.4, False), (410, 1.3, False)],
    ids=["may have committed", "left before the answer's end", "no conflict"],
)
def test_duplicate_without_a_marker_excuses_only_a_conflict_that_it_can_have_caused(
    run, status, end_s, is_excused
):
    add_failed_reconnect(run, status)
    fields = {"request_key": 1, "router_index": 2, "flag_bits": Flag.DUPLICATE, "end_s": end_s}
    run.add_cut_stream(Outcome.HANG_UP, **fields)
    if is_excused:
        assert run.check().passed
    else:
        assert_violated(run.check(), "one_completion", "did not complete")


def test_attempt_that_breaks_no_rule_is_not_counted_as_excused(run):
    run.add_fault("throttle", 99, 120, role="router", names=["router-east"])
    run.add_attempt()
    run.add_attempt(max_gap_s=1.0)
    assert run.check().excused_attempts == {"long gap: a fault of its router": 1}
