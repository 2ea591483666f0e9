"""Faults that no failure domain explains, and the one budget of all removals for poor health."""

import pytest

from spotmesh.config.router import RouterConfig
from spotmesh.providers.base import QuotaExceededError
from tests.support.control_plane.world import build_config


def set_fault(machines, fault, is_faulty=True):
    for machine in machines:
        machine.is_silent = is_faulty and fault == "silence"
        machine.speed = 0.0 if is_faulty and fault == "hang" else 1.0


def list_half_of_each_region(world):
    return [machine for market in world.markets.values() for machine in market.machines[::2]]


@pytest.mark.parametrize("fault", ["silence", "hang"])
def test_brief_fault_of_some_replicas_in_every_region_buys_nothing(start_world, fault):
    """As on hosts that are short of CPU time, where the replicas fail within a few seconds of each other."""
    world = start_world(build_config(24, load_time_s=60))
    world.run_for(45)
    machines = list_half_of_each_region(world)
    for index, machine in enumerate(machines):
        world.schedule(index * 7 % 12 / 4, set_fault, [machine], fault)
    world.run_for(14)
    set_fault(machines, fault, is_faulty=False)
    world.run_for(30)
    assert len(world.list_machines()) == 24


@pytest.mark.parametrize(("fault", "timeout_s"), [("silence", 22), ("hang", 22), ("exit", 3)])
def test_lasting_fault_of_some_replicas_in_every_region_gets_successors(start_world, fault, timeout_s):
    world = start_world(build_config(24))
    machines = list_half_of_each_region(world)
    set_fault(machines, fault)
    for machine in machines if fault == "exit" else ():
        world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_until(lambda: len(world.list_machines()) == 36, timeout_s)


def test_faults_of_different_kinds_share_one_budget(start_world):
    world = start_world(build_config(12, 1, silent_replica_timeout_s=90))
    world.run_for(15)
    machines = world.list_machines()[:6]
    set_fault(machines[:2], "hang")
    set_fault(machines[2:4], "silence")
    for machine in machines[4:]:
        machine.router_link_count = 0
    world.run_for(115)
    assert sum(not machine.is_running for machine in machines) == 2
    world.run_until(lambda: not any(machine.is_running for machine in machines), 130)


def test_full_fleet_tries_one_new_machine_against_hangs_that_it_shares(start_world):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=3))
    world.run_for(45)
    for second in range(500):
        set_fault(world.list_ready_machines(), "hang", is_faulty=second % 18 < 8)
        world.run_for(1)
    assert len(world.list_machines()) == 4


def test_quota_that_a_removal_does_not_free_costs_one_unreachable_replica(start_world):
    world = start_world(build_config(4, 1, min_ready_replicas=4))
    for machine in world.list_machines():
        machine.router_link_count = 0
    world.routers["router"] = {"unready_reason": "no ready replica is reachable"}
    world.markets["r0"].launch_error = QuotaExceededError("other services use the quota")
    world.change_settings(revision="2")
    world.run_for(600)
    assert len(world.list_running_machines()) == 3


def test_stopped_router_buys_few_successors_for_the_replicas_that_only_it_dials(start_world):
    routers = {"stopped": RouterConfig(region="r0", address="", admin_address="")}
    world = start_world(build_config(50, 1, routers=routers, silent_replica_timeout_s=60))
    for machine in world.list_machines()[:10]:
        machine.router_link_count = 0
    world.run_for(200)
    assert world.list_running_machines() == world.list_machines()
    assert len(world.list_machines()) == 54


@pytest.mark.parametrize(("revision", "duration_s"), [("1", 420), ("2", 200)])
def test_full_fleet_replaces_an_engine_with_a_long_hang_every_minute(start_world, revision, duration_s):
    world = start_world(build_config(4, 1, min_ready_replicas=3, max_replicas=4))
    world.run_for(45)
    machine = world.list_machines()[0]
    for second in range(duration_s):
        set_fault([machine], "hang", is_faulty=second % 60 < 8)
        world.run_for(1)
        if second == 70:
            world.change_settings(revision=revision)
    assert not machine.is_running
    assert [item.identity.revision for item in world.list_serving_machines()] == [revision] * 4
