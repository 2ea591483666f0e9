"""A rollout ends or is suspended without losing the floor, also at max_replicas."""

import math
from collections import Counter

import pytest
from msgspec.structs import replace

from spotmesh.controller.status.operation_progress import find_suspension
from tests.support.control_plane.world import build_config
from tests.support.policy import POLICY_NAMES


def build_single_cloud_config(replica_count, region_count, **options):
    config = build_config(replica_count, region_count, **options)
    return replace(config, regions={name: replace(item, cloud="c") for name, item in config.regions.items()})


def set_capacity(world, region, count):
    world.markets[region].capacity = {"spot": count, "on-demand": count}


def list_revisions(world):
    return {machine.identity.revision for machine in world.list_running_machines()}


def get_warnings(world):
    return " | ".join(world.leader.get_status().warnings)


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize("is_cordon", [False, True])
def test_empty_region_blocks_neither_a_rollout_nor_scale_in(start_world, policy, is_cordon):
    config = build_config(12, policy=policy, min_ready_replicas=2, min_regions=2)
    world = start_world(config, is_converged=is_cordon)
    if is_cordon:
        world.change_settings(cordon_region="r2")
    else:
        set_capacity(world, "r2", 0)
    world.run_for(100)
    world.demand_replicas = 1
    world.run_until(lambda: len(world.list_running_machines()) <= 5, 200)
    world.change_settings(revision="2")
    world.run_until(lambda: not world.holds_floor() or list_revisions(world) == {"2"}, 200)
    assert world.holds_floor()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("policy", ["risk", "spothedge", "on-demand"])
def test_rollout_at_max_replicas_replaces_the_only_replica_of_a_region(start_world, policy, seed):
    config = build_single_cloud_config(
        4, 3, policy=policy, min_ready_replicas=3, min_regions=3, max_replicas=4
    )
    world = start_world(config, seed=seed)
    world.change_settings(revision="2")
    world.run_until(lambda: not world.holds_floor() or list_revisions(world) == {"2"}, 400)
    assert world.holds_floor()


def break_revision(world, regions, **faults):
    def break_machine(machine):
        if machine.identity.revision == "2":
            vars(machine).update(faults)

    for region in regions:
        world.markets[region].on_launch = break_machine
    world.change_settings(revision="2")


@pytest.mark.parametrize(("uptime_s", "min_old_count"), [(2, 8), (8, 8), (20, 6), (60, 6)])
def test_revision_that_crashes_after_its_load_suspends_the_rollout(start_world, uptime_s, min_old_count):
    world = start_world(build_config(8, load_time_s=60, min_ready_replicas=3))
    break_revision(world, world.markets, max_uptime_s=uptime_s)
    for _ in range(900):
        world.run_for(1)
        old_count = sum(machine.identity.revision == "1" for machine in world.list_serving_machines())
        assert old_count >= min_old_count
    assert old_count == 8
    assert len(world.list_running_machines()) <= 12
    assert "the rollout is suspended" in get_warnings(world)
    status = world.leader.get_status()
    assert find_suspension(status, status.revision)
    assert not find_suspension(status, "another")


@pytest.mark.parametrize("has_failover", [False, True])
def test_suspended_rollout_launches_the_old_revision_after_its_last_replica_is_lost(
    start_world, has_failover
):
    world = start_world(build_config(2, 1, min_ready_replicas=2))
    break_revision(world, world.markets, ready_at=math.inf, engine_error="exit code 1")
    world.run_until(lambda: "suspended" in get_warnings(world), 60)
    world.run_for(3)
    if has_failover:
        world.leader.crash()
    for machine in world.list_ready_machines():
        world.markets["r0"].reclaim_machine(machine, 0)
    world.run_for(1)
    world.run_until(world.holds_floor, 70)


def test_old_revision_restores_a_region_in_which_the_new_one_does_not_boot(start_world):
    world = start_world(build_single_cloud_config(4, 2, min_ready_replicas=2, min_regions=2))
    break_revision(world, ["r1"], ready_at=math.inf, engine_error="exit code 1")
    world.run_for(200)
    for machine in world.markets["r1"].machines:
        world.markets["r1"].reclaim_machine(machine, 0)
    world.run_for(1)
    world.run_until(world.holds_floor, 70)


def test_rollout_does_not_wait_for_loads_of_a_revision_that_never_served(start_world):
    world = start_world(build_config(8, 1, load_time_s=100, min_ready_replicas=8), is_converged=False)
    world.run_for(10)
    for machine in world.list_machines():
        machine.ready_at = math.inf
    world.change_settings(revision="2")
    world.run_until(world.holds_floor, 110)


def test_rollout_ends_when_both_the_demand_and_the_floors_reserve_fill_max_replicas(start_world):
    world = start_world(build_config(6, min_ready_replicas=4, min_regions=2, max_replicas=6))
    world.change_settings(revision="2")
    world.run_until(lambda: not world.holds_floor() or list_revisions(world) == {"2"}, 400)
    assert world.holds_floor()


def test_rollout_launches_one_machine_at_a_time_in_a_region_that_is_cut_off(start_world):
    world = start_world(build_single_cloud_config(3, 3, min_ready_replicas=3, min_regions=3, max_replicas=24))
    market = world.markets["r0"]
    market.on_launch = lambda machine: setattr(machine, "is_silent", True)
    market.machines[0].is_silent = True
    world.change_settings(revision="2")
    world.run_for(100)
    assert len(market.machines) <= 5


def test_revision_from_before_a_teardown_is_not_launched_again(start_world):
    world = start_world(build_config(4, 1, min_ready_replicas=4))
    world.run_for(15)
    world.change_settings(mode="teardown")
    world.run_until(lambda: not world.read_records(), 60)
    break_revision(world, world.markets, engine_error="exit code 1")
    world.change_settings(mode="running")
    world.run_until(world.holds_floor, 70)
    assert list_revisions(world) == {"2"}


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_rollout_at_max_replicas_waits_for_a_sold_out_region_without_churn(start_world, policy):
    config = build_single_cloud_config(
        4, 3, policy=policy, min_ready_replicas=3, min_regions=3, max_replicas=4
    )
    world = start_world(config)
    region = min(world.markets, key=lambda name: len(world.markets[name].machines))
    set_capacity(world, region, 0)
    world.change_settings(revision="2")
    world.run_for(150)
    machine_count = len(world.list_machines())
    world.run_for(150)
    assert len(world.list_machines()) == machine_count
    set_capacity(world, region, 100)
    world.run_until(lambda: list_revisions(world) == {"2"} and len(world.list_ready_machines()) == 4, 300)


@pytest.mark.parametrize("policy", ["risk", "spothedge"])
@pytest.mark.parametrize("on_demand_capacity", [0, 100])
def test_rollout_at_max_replicas_ends_when_the_floors_reserve_needs_a_region_without_spot(
    start_world, policy, on_demand_capacity
):
    world = start_world(build_config(5, 4, policy=policy, min_ready_replicas=3, max_replicas=5))
    region = min(world.markets, key=lambda name: len(world.markets[name].machines))
    world.markets[region].capacity = {"spot": 0, "on-demand": on_demand_capacity}
    world.change_settings(revision="2")

    def is_complete():
        counts = Counter(machine.identity.offering.region for machine in world.list_serving_machines())
        assert counts.total() - (max(counts.values()) if on_demand_capacity else 0) >= 3
        return list_revisions(world) == {"2"}

    world.run_until(is_complete, 300)
    assert len(world.list_machines()) <= 5 + 9


def test_rollout_at_max_replicas_uses_the_floors_slack(start_world):
    world = start_world(build_config(40, 1, load_time_s=2, min_ready_replicas=40, max_replicas=41))
    world.change_settings(revision="2")
    world.run_until(lambda: not world.holds_floor() or len(world.list_machines()) > 43, 90)
    assert world.holds_floor()


def test_rollout_at_max_replicas_takes_the_slot_of_a_silent_machine(start_world):
    world = start_world(build_single_cloud_config(4, 4, max_replicas=4))
    world.markets["r0"].machines[0].is_silent = True
    world.routers["router"] = {"ready_replica_count": 0}
    world.change_settings(revision="2")
    world.run_until(lambda: list_revisions(world) == {"2"}, 200)


@pytest.mark.parametrize("policy", ["risk", "spothedge", "on-demand"])
@pytest.mark.parametrize(("floor", "max_replicas"), [(9, 36), (9, 10), (2, 36)])
def test_old_revision_restores_the_fleet_while_the_new_one_boots_in_one_small_region(
    start_world, policy, floor, max_replicas
):
    config = build_single_cloud_config(
        9, 3, policy=policy, min_ready_replicas=floor, max_replicas=max_replicas
    )
    world = start_world(config)
    set_capacity(world, "r0", 0)
    world.markets["r0"].capacity["on-demand" if policy == "on-demand" else "spot"] = (
        len(world.markets["r0"].machines) + 1
    )
    break_revision(world, ["r1", "r2"], ready_at=math.inf, engine_error="exit code 1")
    world.run_for(200)
    assert "2" in {machine.identity.revision for machine in world.list_serving_machines()}
    for machine in [item for item in world.list_serving_machines() if item.identity.revision == "1"][1:]:
        world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_for(1)
    world.run_until(lambda: len(world.list_serving_machines()) >= 9, 70)
    for market in world.markets.values():
        market.on_launch = lambda machine: None
    world.run_until(lambda: list_revisions(world) == {"2"} or len(world.list_serving_machines()) < 9, 900)
    assert list_revisions(world) == {"2"}


@pytest.mark.parametrize("policy", ["risk", "spothedge", "on-demand"])
def test_revision_that_boots_in_one_cloud_keeps_the_reserve_for_its_loss(start_world, policy):
    def has_reserve():
        return sum(item.identity.offering.region != "r0" for item in world.list_serving_machines()) >= 4

    world = start_world(build_config(1, policy=policy, min_ready_replicas=4, max_replicas=40))
    break_revision(world, ["r1", "r2"], ready_at=math.inf, engine_error="exit code 1")
    for _ in range(200):
        world.run_for(1)
        assert has_reserve()
    world.markets["r1"].reclaim_machine(world.markets["r1"].machines[0], 0)
    world.run_for(1)
    world.run_until(has_reserve, 70)


def build_two_cloud_config(**options):
    """r0 and r1 share a cloud."""
    config = build_config(1, min_ready_replicas=4, max_replicas=40, **options)
    regions = config.regions | {"r1": config.regions["r0"]}
    return replace(config, regions={name: replace(item, zones=["a", "b"]) for name, item in regions.items()})


@pytest.mark.parametrize("policy", ["risk", "on-demand"])
@pytest.mark.parametrize("lacks_demand", [False, True])
def test_two_failed_boots_suspend_a_rollout_only_briefly_during_a_stockout(start_world, policy, lacks_demand):
    def break_machine(machine):
        if sum(item.identity.revision == "2" for item in world.list_machines()) in (3, 4):
            machine.ready_at, machine.engine_error = math.inf, "exit code 1"

    world = start_world(build_two_cloud_config(policy=policy), is_converged=False)
    set_capacity(world, "r2", 0)
    for region in ("r0", "r1"):
        world.markets[region].on_launch = break_machine
        set_capacity(world, region, 2)
    world.run_for(60)
    world.change_settings(revision="2")
    world.run_until(lambda: sum(item.ready_at == math.inf for item in world.list_machines()) == 2, 100)
    if lacks_demand:
        world.demand_replicas = 12
    world.run_for(100)
    world.demand_replicas = 1
    world.run_until(lambda: list_revisions(world) == {"2"}, 300)


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize("seed", range(2))
def test_replicas_of_a_sold_out_cloud_block_no_rollout_or_cordon_in_another(start_world, policy, seed):
    def list_machines(*regions):
        return [item for item in world.list_running_machines() if item.identity.offering.region in regions]

    world = start_world(build_two_cloud_config(policy=policy), seed=seed)
    for machine in list_machines("r0", "r1"):
        world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_for(40)
    set_capacity(world, "r2", 0)
    world.change_settings(revision="2")
    world.run_until(lambda: {item.identity.revision for item in list_machines("r0", "r1")} == {"2"}, 200)
    world.change_settings(cordon_region="r0")
    world.run_until(lambda: not list_machines("r0"), 100)
    assert len(list_machines("r1")) >= 4 and len(list_machines("r2")) == 4
    set_capacity(world, "r2", 100)
    world.run_until(lambda: list_revisions(world) == {"2"}, 200)
