"""The first launch after a whole region has vanished."""

import math

import pytest

from spotmesh.store.election import DEFAULT_TTL_S
from tests.support.control_plane.world import build_config

STORE_FAILOVER_S = 1.5


def start_service(start_world, seed=0):
    """Each of the three regions has a router. That in r1 has all the demand."""
    world = start_world(
        build_config(9, 3, min_ready_replicas=3, min_regions=2), seed=seed, controller_count=3
    )
    idle_counts = dict.fromkeys(("open_stream_count", "attempt_count", "admitted_count"), 0)
    world.routers = {"router": {"region": "r1"}} | {
        f"router-{region}": {"region": region} | idle_counts for region in ("r0", "r2")
    }
    world.run_for(10 + world.rng.uniform(0, 10))
    return world


def report_controller_silence(world, router_name, controller_name, heard_at=math.inf):
    """The router hears the controller until heard_at."""

    def update_report():
        if router_name in world.routers:
            silences_s = {controller_name: max(0.0, world.now - heard_at)}
            world.routers[router_name]["controller_silences_s"] = silences_s
            world.schedule(0.05, update_report)

    update_report()


def silence_region(world, region, *, is_api_silent=True, is_router_silent=True):
    for machine in world.markets[region].machines:
        machine.is_silent = True
    world.markets[region].on_launch = lambda machine: setattr(machine, "is_silent", True)
    if is_router_silent:
        del world.routers[f"router-{region}"]
    for controller in world.controllers.values() if is_api_silent else ():
        controller.unreachable_peers.add(region)


def fail_store_leader(world):
    """Like etcd's, the new leader renews every lease."""
    for lease_id in world.store._leases:
        world.store._leases[lease_id] = (DEFAULT_TTL_S, world.now + STORE_FAILOVER_S + DEFAULT_TTL_S + 0.65)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("is_leader_lost", [False, True])
@pytest.mark.parametrize(("is_api_silent", "is_router_silent"), [(True, True), (True, False), (False, True)])
def test_first_launch_follows_within_five_seconds_and_goes_elsewhere(
    start_world, seed, is_leader_lost, is_api_silent, is_router_silent
):
    world = start_service(start_world, seed)
    machines, slot_ids = world.list_machines(), {record.slot_id for record in world.read_records()}
    silence_region(world, "r0", is_api_silent=is_api_silent, is_router_silent=is_router_silent)
    if is_leader_lost:
        for name in world.routers:
            report_controller_silence(world, name, world.leader.name, world.now)
        world.leader.crash()
        fail_store_leader(world)
    world.run_until(
        lambda: any(
            item.identity.offering.region != "r0" for item in world.list_machines() if item not in machines
        ),
        4.5,
    )
    world.run_for(5)
    regions = [record.offering.region for record in world.read_records() if record.slot_id not in slot_ids]
    # A region whose API answers gets one launch, which tests its network.
    assert regions.count("r0") <= (not is_api_silent)
    assert len(regions) - regions.count("r0") == 3


def test_short_silence_of_only_a_regions_agents_buys_nothing(start_world):
    world = start_service(start_world)
    machines = world.list_machines()
    silence_region(world, "r0", is_api_silent=False, is_router_silent=False)
    world.run_for(2.9)
    for machine in machines:
        machine.is_silent = False
    world.run_for(20)
    assert world.list_machines() == machines


@pytest.mark.parametrize("is_region_lost", [False, True])
def test_leader_keeps_its_lease_unless_a_region_is_lost_and_no_router_hears_it(start_world, is_region_lost):
    world = start_service(start_world)
    leader = world.leader
    report_controller_silence(world, "router", leader.name, world.now)
    if is_region_lost:
        report_controller_silence(world, "router-r2", leader.name)
        silence_region(world, "r0")
    world.run_for(20)
    assert [item for item in world.controllers.values() if item.candidate.counters.term_count] == [leader]


def test_two_sides_of_a_split_do_not_take_turns(start_world):
    """Each controller is told that no router hears any other one."""
    world = start_service(start_world)
    split_at = world.now
    silence_region(world, "r0")
    for _ in range(200):
        for report in world.routers.values():
            report["controller_silences_s"] = dict.fromkeys(world.controllers, world.now - split_at)
        world.run_for(0.1)
    assert sum(item.candidate.counters.term_count for item in world.controllers.values()) == 2
