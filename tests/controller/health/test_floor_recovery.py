"""While a market sells, the floor returns within one load time plus 60 s."""

import pytest
from msgspec.structs import replace

from spotmesh.config.router import RouterConfig
from tests.support.control_plane.world import build_config
from tests.support.policy import POLICY_NAMES


def build_single_cloud_config(replica_count, region_count, **options):
    config = build_config(replica_count, region_count, **options)
    return replace(config, regions={name: replace(item, cloud="c") for name, item in config.regions.items()})


def set_capacity(world, region, count):
    world.markets[region].capacity = {"spot": count, "on-demand": count}


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize(("floor", "final_demand"), [(2, 1), (2, 20), (8, 20)])
def test_full_fleet_regains_a_missing_region(start_world, policy, floor, final_demand):
    config = build_config(8, 2, policy=policy, min_ready_replicas=floor, min_regions=2, max_replicas=8)
    world = start_world(config, is_converged=False)
    set_capacity(world, "r1", 0)
    world.demand_replicas = 20
    world.run_for(300)
    assert len(world.list_machines()) <= 12
    world.demand_replicas = final_demand
    set_capacity(world, "r1", 100)
    world.run_until(world.holds_floor, 70)
    if final_demand == 1:
        world.run_until(lambda: len(world.list_running_machines()) <= 5, 200)


def test_zone_that_keeps_reclaiming_is_used_when_no_other_sells(start_world):
    world = start_world(build_config(2, 1, policy="risk", min_ready_replicas=2))
    market = world.markets["r0"]
    market.capacity["on-demand"] = 0
    for _ in range(5):
        for machine in market.machines:
            market.reclaim_machine(machine, 0)
        world.run_for(1)
        world.run_until(world.holds_floor, 70)
        world.run_for(15)


@pytest.mark.parametrize("is_reached_by_routers", [False, True])
def test_silent_replicas_give_up_their_slots_at_max_replicas_unless_they_serve(
    start_world, is_reached_by_routers
):
    world = start_world(build_single_cloud_config(12, 2, min_ready_replicas=12, max_replicas=12))
    silent_machines = list(world.markets["r0"].machines)
    for machine in silent_machines:
        machine.is_silent = True
    world.routers["router"] = {} if is_reached_by_routers else {"ready_replica_count": 6}
    world.run_for(70)
    assert world.holds_floor() != is_reached_by_routers
    assert {machine.is_running for machine in silent_machines} == {is_reached_by_routers}


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize(("region_count", "is_cut_off"), [(4, True), (3, False)])
def test_floor_does_not_wait_for_launches_in_a_silent_region(start_world, policy, region_count, is_cut_off):
    config = build_single_cloud_config(
        3, region_count, policy=policy, min_ready_replicas=3, min_regions=3, load_time_s=100
    )
    regions = {name: replace(item, zones=["a", "b"]) for name, item in config.regions.items()}
    regions["r0"] = replace(regions["r0"], spot_price=5, on_demand_price=20)
    world = start_world(replace(config, regions=regions))
    market = world.markets["r0"]
    market.on_launch = lambda machine: setattr(machine, "is_silent", is_cut_off)
    for machine in market.machines:
        machine.is_silent = True
    world.run_until(world.holds_floor, 115)


def test_silence_long_after_an_earlier_one_starts_a_successor_at_once(start_world):
    world = start_world(build_config(load_time_s=100))
    machine = world.list_machines()[0]
    for is_silent, duration_s in [(True, 8), (False, 45)]:
        machine.is_silent = is_silent
        world.run_for(duration_s)
    machine.is_silent, machine_count = True, len(world.list_machines())
    world.run_until(lambda: len(world.list_machines()) > machine_count, 8)


@pytest.mark.xfail(reason="known-27", strict=True, raises=AssertionError)
def test_full_fleet_regains_its_floor_while_replicas_and_a_router_are_silent(start_world):
    world = start_world(build_single_cloud_config(4, 2, min_ready_replicas=4, max_replicas=4))
    world.routers.clear()
    for machine in world.markets["r0"].machines:
        machine.is_silent = True
    world.run_until(world.holds_floor, 70)


@pytest.mark.parametrize("router_region", ["r0", "r1"])
def test_silent_router_protects_silent_replicas_only_if_its_region_is_silent(start_world, router_region):
    routers = {"silent": RouterConfig(region=router_region, address="", admin_address="")}
    config = build_single_cloud_config(4, 2, min_ready_replicas=4, max_replicas=4, routers=routers)
    world = start_world(config)
    silent_machines = list(world.markets["r0"].machines)
    for machine in silent_machines:
        machine.is_silent = True
    world.routers["router"] = {"ready_replica_count": 2}
    world.run_for(70)
    assert {machine.is_running for machine in silent_machines} == {router_region == "r0"}
    assert world.holds_floor() == (router_region == "r1")
