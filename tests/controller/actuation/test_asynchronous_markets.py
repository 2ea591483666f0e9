"""Clouds that refuse late, drop deleted machines from listings, bill stopped ones and have no token."""

from functools import partial

import pytest
from msgspec.structs import replace

from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import IncompleteListingError, LaunchRequest, UnknownOutcomeError
from tests.support.control_plane.asynchronous_market import AsynchronousMarket
from tests.support.control_plane.world import build_config

LOAD_TIME_S = 200


@pytest.fixture
def start_cloud(start_world):
    def start(config, *, is_converged=True, **market_options):
        create_market = partial(AsynchronousMarket, **market_options)
        return start_world(config, is_converged=is_converged, create_market=create_market)

    return start


def list_actions(world):
    return [decision.action for decision in world.leader.get_status().decisions]


@pytest.mark.parametrize("demand_replicas", [6, 8, 9, 9.5, 10, 11])
@pytest.mark.parametrize(("refusal_delay_s", "stops_machines"), [(3, False), (100, False), (100, True)])
@pytest.mark.parametrize("policy", ["risk", "spothedge"])
def test_late_stockouts_fall_back_to_on_demand(
    start_cloud, policy, refusal_delay_s, stops_machines, demand_replicas
):
    config = build_config(9, 3, load_time_s=LOAD_TIME_S, min_ready_replicas=9, policy=policy)
    world = start_cloud(
        config, is_converged=False, refusal_delay_s=refusal_delay_s, stops_machines=stops_machines
    )
    world.demand_replicas = demand_replicas
    for market in world.markets.values():
        market.capacity["spot"] = 0
    world.run_until(lambda: len(world.list_ready_machines()) >= 9, LOAD_TIME_S + refusal_delay_s + 60)
    assert "refused" in list_actions(world) and "failed" not in list_actions(world)
    assert not world.leader.get_status().warnings
    world.change_settings(mode="teardown")
    world.run_until(lambda: not world.read_records(), 40)
    assert not world.list_existing_machines()


def test_slots_do_not_alternate_between_exhausted_offerings(start_cloud):
    config = build_config(24, 3, load_time_s=360, min_ready_replicas=8, policy="risk")
    regions = {name: replace(region, zones=["a", "b", "c"]) for name, region in config.regions.items()}
    world = start_cloud(replace(config, regions=regions), is_converged=False, refusal_delay_s=100)
    for name, market in world.markets.items():
        market.capacity = {"spot": 0, "on-demand": 100 if name == "r2" else 0}
    world.run_until(lambda: len(world.list_ready_machines()) >= 24, 360 + 3 * 100 + 60)


def test_exhausted_offering_is_used_again_once_it_sells(start_cloud):
    world = start_cloud(build_config(6, 1, policy="even-spread"), is_converged=False)
    world.markets["r0"].capacity["spot"] = 0
    world.run_for(120)
    assert len(world.list_machines()) <= 6 * 4
    world.markets["r0"].capacity["spot"] = 100
    world.run_until(lambda: len(world.list_ready_machines()) == 6, 60 + 30)


def test_new_leader_counts_a_refusal_of_the_former_leaders_launch(start_cloud):
    config = build_config(1, 1, load_time_s=LOAD_TIME_S)
    world = start_cloud(config, is_converged=False, refusal_delay_s=60)
    world.markets["r0"].capacity["on-demand"] = 0
    world.run_for(10)
    world.restart_controllers()
    world.run_for(60)
    assert "refused" in list_actions(world) and "failed" not in list_actions(world)
    assert not world.read_records()


def test_provisioning_that_outlasts_the_load_time_is_a_refusal_with_a_warning(start_cloud):
    world = start_cloud(build_config(1, 1, load_time_s=60), is_converged=False, provisioning_s=1000)
    world.run_for(75)
    assert world.leader.get_status().warnings == [
        "launches fail in r0: no machine was provisioned within 60 s; see replica.load_time_s"
    ]
    assert not world.list_existing_machines()


@pytest.mark.parametrize("stops_machines", [False, True])
def test_record_of_a_reclaimed_machine_closes_within_seconds(start_cloud, stops_machines):
    world = start_cloud(build_config(), stops_machines=stops_machines)
    market = world.markets["r0"]
    machine = market.machines[0]
    market.reclaim_machine(machine, 0)
    world.run_until(lambda: machine.identity.slot_id not in [x.slot_id for x in world.read_records()], 10)
    assert machine not in market.list_existing_machines()


def test_healthy_fleet_needs_no_lookups(start_cloud):
    world = start_cloud(build_config())
    counts = [market.lookup_count for market in world.markets.values()]
    world.run_for(120)
    assert [market.lookup_count for market in world.markets.values()] == counts


def test_stopped_machine_without_a_record_is_terminated(start_cloud):
    world = start_cloud(build_config(), stops_machines=True)
    market, world.checker.requires_record_before_launch = world.markets["r0"], False
    market.capacity["spot"], market.refusal_delay_s = 0, 0
    market.launch_machine(LaunchRequest("orphan", Offering("r0", "a", "spot"), "1"))
    world.run_for(20)
    assert world.is_consistent() and "adopt" not in list_actions(world)


def test_paused_leader_does_not_repeat_its_launch_after_the_machine_was_deleted(start_cloud):
    world = start_cloud(build_config(1, 1), is_converged=False)
    market, world.timeout_rates["launch"] = world.markets["r0"], 1.0
    market.list_delay_s, market.provisioning_s = 10, 8

    def pause_before_replay(controller, kind, phase):
        if (kind, phase) == ("launch", "before") and market.machines:
            world.on_checkpoint = lambda *_: None
            world.timeout_rates.clear()
            controller.pause(100)

    world.on_checkpoint = pause_before_replay
    world.run_for(50)
    assert not all(controller.is_running for controller in world.controllers.values())
    market.reclaim_machine(market.machines[0], 0)
    world.run_for(100)
    world.checker.check_no_double_launch()
    assert world.is_converged()


def test_lost_launch_is_replaced_in_its_own_offering_while_listings_stay_incomplete(start_cloud, monkeypatch):
    def list_some_machines(market):
        raise IncompleteListingError("one host is down", list_machines(market))

    list_machines = AsynchronousMarket.list_machines
    monkeypatch.setattr(AsynchronousMarket, "list_machines", list_some_machines)
    world = start_cloud(build_config(1, 1), is_converged=False, launch_error=UnknownOutcomeError("lost"))
    world.run_until(world.read_records, 30)
    world.run_for(1)
    [lost_record], world.markets["r0"].launch_error = world.read_records(), None
    world.run_until(world.list_ready_machines, 90)
    assert lost_record not in world.read_records()


def test_uncertain_launch_stays_open_for_the_providers_listing_delay_and_is_replaced_meanwhile(start_world):
    world = start_world(build_config(2, 2, load_time_s=LOAD_TIME_S), is_converged=False)
    market = world.markets["r0"]
    market.max_listing_delay_s, market.launch_error = 300, UnknownOutcomeError("injected")
    world.restart_controllers()
    world.run_until(lambda: len(world.markets["r1"].machines) == 2, 60)
    slot_ids = {record.slot_id for record in world.read_records() if record.offering.region == "r0"}
    world.run_for(240)
    assert slot_ids and slot_ids <= {record.slot_id for record in world.read_records()}
    world.run_until(lambda: slot_ids.isdisjoint(record.slot_id for record in world.read_records()), 60)
