"""A zone, a revision or a permission that keeps failing is backed off, named in status, and avoided."""

import math
from collections import Counter
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from spotmesh.providers.base import IncompleteListingError, RequestDeniedError, UnknownOutcomeError
from tests.support.control_plane.world import build_config


def break_boot(world, market, machine, fault):
    if fault == "hang":
        machine.speed = 0.0
        return
    machine.ready_at = math.inf
    if fault == "engine_error":
        machine.engine_error = "exit code 1"
    elif fault in ("exit", "cloud_error"):
        machine.failure = "Client.InvalidKMSKey.InvalidState" if fault == "cloud_error" else None
        world.schedule(4, market.end_machine, machine, "failed")


def break_region(world, region, fault):
    market = world.markets[region]
    market.on_launch = lambda machine: break_boot(world, market, machine, fault)


def count_serving_machines(world):
    return sum(machine.speed > 0 for machine in world.list_ready_machines())


def get_warnings(world):
    return " | ".join(world.leader.get_status().warnings)


def build_config_with_cheap_region(policy):
    config = build_config(2, 2, policy=policy, min_ready_replicas=2, max_replicas=12)
    cheap_region = replace(config.regions["r0"], cloud="cloud1", spot_price=1, on_demand_price=3)
    return replace(config, regions=config.regions | {"r0": cheap_region})


@pytest.mark.parametrize("policy", ["on-demand", "risk"])
@pytest.mark.parametrize("fault", ["never_ready", "engine_error", "exit", "cloud_error", "hang"])
def test_fleet_leaves_a_cheap_region_whose_machines_fail_to_boot(start_world, policy, fault):
    world = start_world(build_config_with_cheap_region(policy), is_converged=False)
    break_region(world, "r0", fault)
    world.run_until(lambda: count_serving_machines(world) >= 2, 90)
    assert "fail to become ready in r0/a" in get_warnings(world)
    first_count = len(world.markets["r0"].machines)
    for _ in range(300):
        world.run_for(1)
        assert count_serving_machines(world) >= 2
    assert len(world.markets["r0"].machines) - first_count <= 5


def test_repaired_zone_is_used_again(start_world):
    world = start_world(build_config(6, policy="even-spread"), is_converged=False)
    break_region(world, "r0", "engine_error")
    world.run_for(100)
    world.markets["r0"].on_launch = lambda machine: None
    for region in ("r1", "r2"):
        world.markets[region].reclaim_machine(world.markets[region].machines[0], 5)
    world.demand_replicas = 12
    world.run_until(lambda: "fail" not in get_warnings(world), 400)


def test_failures_everywhere_back_off_also_under_a_new_leader(start_world):
    world = start_world(build_config(2, policy="risk", min_ready_replicas=2), is_converged=False)
    for region in world.markets:
        break_region(world, region, "cloud_error")
    world.run_for(600)
    machine_count = len(world.list_machines())
    world.leader.crash(restart_after_s=5)
    world.run_for(600)
    assert len(world.list_machines()) - machine_count <= 3
    assert "InvalidKMSKey" in get_warnings(world)
    for market in world.markets.values():
        market.on_launch = lambda machine: None
    world.run_until(lambda: world.leader.get_status().health == "healthy", 350)


def test_engines_that_all_fail_once_and_restart_cause_no_third_fleet(start_world):
    world = start_world(build_config(6, load_time_s=300), is_converged=False)
    for market in world.markets.values():
        market.on_launch = lambda machine: world.schedule(10, setattr, machine, "engine_error", "exit code 1")
    world.run_until(lambda: len(world.list_ready_machines()) >= 6, 330)
    assert len(world.list_machines()) <= 12


def test_one_failed_boot_does_not_delay_the_only_zone(start_world):
    world = start_world(build_config(1, 1, load_time_s=100), is_converged=False)
    world.run_until(world.list_machines, 10)
    world.list_machines()[0].engine_error = "exit code 1"
    world.list_machines()[0].ready_at = math.inf
    world.run_until(lambda: len(world.list_machines()) > 1, 3)


def test_failing_revision_suspends_the_rollout_and_the_old_one_replaces_losses(start_world):
    world = start_world(build_config(8, min_ready_replicas=8))
    for market in world.markets.values():
        market.on_launch = lambda machine, market=market: (
            machine.identity.revision == "2" and break_boot(world, market, machine, "engine_error")
        )
    world.change_settings(revision="2")
    world.run_for(60)
    assert "the rollout is suspended and revision 1 is launched instead" in get_warnings(world)
    for machine in world.list_ready_machines()[:4]:
        world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_until(lambda: len(world.list_ready_machines()) >= 8, 20)
    world.run_for(500)
    assert Counter(machine.identity.revision for machine in world.list_machines())["2"] <= 10
    for market in world.markets.values():
        market.on_launch = lambda machine: None
    world.run_until(lambda: {record.revision for record in world.read_records()} == {"2"}, 500)


@pytest.mark.parametrize("error_type", [RequestDeniedError, UnknownOutcomeError])
def test_region_whose_launches_keep_failing_fills_no_slots(start_world, error_type):
    world = start_world(build_config_with_cheap_region("on-demand"), is_converged=False)
    world.markets["r0"].launch_error = error_type("UnauthorizedOperation")
    world.run_until(lambda: len(world.list_ready_machines()) >= 2, 60)
    world.run_for(300)
    assert "launches fail in r0: UnauthorizedOperation" in get_warnings(world)
    assert len(world.read_records()) <= 6


def test_denied_replay_closes_a_slot_only_if_it_has_no_machine(start_world):
    world = start_world(build_config(2, 2), is_converged=False)
    world.markets["r0"].launch_error = UnknownOutcomeError("timeout")
    world.markets["r1"].list_delay_s = 15
    world.markets["r1"].on_launch = lambda machine: setattr(machine, "is_silent", True)
    world.timeout_rates["launch"] = 1.0
    world.run_until(world.list_machines, 10)
    for market in world.markets.values():
        market.launch_error = RequestDeniedError("PendingVerification")
    world.timeout_rates.clear()
    world.change_settings(mode="paused")
    world.run_until(world.is_consistent, 42)
    assert "adopt" not in {decision.action for decision in world.leader.get_status().decisions}
    world.change_settings(mode="teardown")
    world.run_until(lambda: not world.read_records(), 30)


@pytest.mark.parametrize("is_own_slot", [False, True])
def test_replica_that_reports_the_machine_id_of_another_cannot_have_it_terminated(start_world, is_own_slot):
    world = start_world(build_config(2, 2))
    reporter, other = world.list_ready_machines()[:2]
    slot_id = reporter.identity.slot_id if is_own_slot else "f" * 32
    identity = msgspec.structs.replace(other.identity, slot_id=slot_id)
    report = msgspec.structs.replace(reporter.build_report(world.now), identity=identity, state="draining")
    connection = Mock()
    for _ in range(30):
        world.leader.observer.record_agent_report(connection, report)
        world.run_for(1)
    assert other.is_running and world.is_consistent()


@pytest.mark.parametrize("region", ["r0", "unknown"])
def test_invented_replica_is_not_counted(start_world, region):
    world = start_world(build_config(2, 2))
    world.run_for(35)
    report = world.list_ready_machines()[0].build_report(world.now)
    offering = msgspec.structs.replace(report.identity.offering, region=region)
    identity = msgspec.structs.replace(report.identity, slot_id="f" * 32, machine_id="m", offering=offering)
    for controller in world.controllers.values():
        controller.observer.record_agent_report(Mock(), msgspec.structs.replace(report, identity=identity))
        assert controller.get_status().ready_replicas == 2


def test_machine_that_an_incomplete_listing_omits_is_adopted_from_its_report(start_world):
    def fail_listing(_):
        raise IncompleteListingError("cannot list a", [])

    world = start_world(build_config(2, 2))
    world.markets["r0"].filter_listing = fail_listing
    world.run_for(12)
    world.store.restore({})
    world.run_until(world.is_converged, 15)
    assert len(world.list_machines()) == 2
