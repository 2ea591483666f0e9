"""The cap, the floor, the budget, reservations, canaries and cordons together, in simulated time."""

from collections import Counter

import pytest
from msgspec.structs import replace

from spotmesh.config.machines import MachineTypeConfig, RegionalTypeConfig, RegionConfig, ReservationConfig
from spotmesh.controller.admin.metrics import collect_metrics
from tests.support.control_plane.operations import (
    STALL_WARNING,
    CheckedService,
    run_random_operations,
    scale_replica,
)
from tests.support.control_plane.world import build_config

REPLICA = build_config().replica


def build_region(cloud, price=10, reserved_count=0, **fields):
    """Without a price, it has only static hosts."""
    reservations = [ReservationConfig("reservation", "a", reserved_count, 2)] * bool(reserved_count)
    prices = price, price and 3 * price
    return replace(
        RegionConfig(cloud, "earth", ["a"], *prices, 30, "fake", reservations=reservations), **fields
    )


def number_regions(*regions):
    return {f"r{index}": region for index, region in enumerate(regions)}


@pytest.fixture
def run_commands(start_world):
    """Return a function that checks a run with the given commands, and returns its world."""

    def run(demand_replicas, regions, commands, policy="risk", **fields):
        config = build_config(demand_replicas, regions=number_regions(*regions), policy=policy, **fields)
        service = CheckedService(start_world(config, is_converged=False, controller_count=1))
        service.run_for(90)
        for command in commands:
            service.run_command(*command)
            service.run_for(40)
        service.run_until_settled()
        service.check_settled_fleet()
        return service.world

    return run


def count_by_revision(world):
    return Counter(machine.identity.revision for machine in world.list_running_machines())


def count_by_region(world):
    return Counter(machine.identity.offering.region for machine in world.list_running_machines())


@pytest.mark.parametrize("seed", range(120))
def test_random_operations_finish_and_the_fleet_settles(seed):
    run_random_operations(seed)


@pytest.mark.parametrize("max_hourly_cost", [None, 60])
def test_removed_small_type_serves_until_its_successors_are_ready(run_commands, max_hourly_cost):
    region = build_region("aws")
    small_region = replace(region, machine_types={"small": RegionalTypeConfig(1, 4)})
    commands = [("apply", {"machine_types": {}, "regions": number_regions(region)})]
    machine_types = {"small": MachineTypeConfig(scale_replica(REPLICA, 0.25))}
    fields = {"machine_types": machine_types, "max_replicas": 40, "max_hourly_cost": max_hourly_cost}
    world = run_commands(3, [small_region], commands, min_ready_replicas=1, **fields)
    small_machines = [item for item in world.list_machines() if item.identity.offering.machine_type]
    first_ready_at = min(item.ready_at for item in world.list_running_machines())
    assert sum(item.terminated_at > first_ready_at for item in small_machines) >= 2.5 / 0.25


def test_raised_figures_of_a_type_retire_no_needed_replica(run_commands):
    region = build_region("aws", None, machine_types={"big": RegionalTypeConfig(10, 30)})
    commands = [("apply", {"machine_types": {"big": MachineTypeConfig(scale_replica(REPLICA, 3))}})]
    world = run_commands(
        6, [region], commands, "on-demand", machine_types={"big": MachineTypeConfig(REPLICA)}
    )
    status = world.leader.get_status()
    assert (status.traffic.capacity_streams, status.cost.supplies[0].ready_capacity) == (600, 6)
    assert world.list_running_machines() == world.list_machines()


def test_rollout_frees_a_static_host_that_the_reserve_needs(run_commands):
    regions, commands = [build_region("aws"), build_region("own", None, 2)], [("settings", {"revision": "2"})]
    world = run_commands(1, regions, commands, min_ready_replicas=2, max_replicas=20)
    assert count_by_revision(world) == {"2": 4}


def test_rollout_at_a_floor_that_fills_every_slot_names_the_cause(run_commands):
    commands = [("settings", {"revision": "2"})]
    world = run_commands(1, [build_region("aws")], commands, min_ready_replicas=2, max_replicas=2)
    assert any(
        STALL_WARNING in item and "max_replicas" in item for item in world.leader.get_status().warnings
    )


@pytest.mark.parametrize("last_commands", [[], [("settings", {"revision": "1"})]])
def test_canary_gives_its_slots_to_a_raised_floor(run_commands, last_commands):
    commands = [("settings", {"revision": "2", "traffic_share": 0.05}), ("apply", {"min_ready_replicas": 5})]
    world = run_commands(
        1, [build_region("aws")], commands + last_commands, min_ready_replicas=3, max_replicas=6
    )
    assert count_by_revision(world) == ({"1": 5} if last_commands else {"1": 5, "2": 1})


def test_withdrawn_replicas_do_not_count_as_ready(start_world):
    world = start_world(build_config(3))
    world.change_settings(revision="2", traffic_share=0.05)
    world.run_for(30)
    world.change_settings(mode="paused", revision="1")
    world.run_for(1)
    assert (len(world.list_ready_machines()), world.leader.get_status().ready_replicas) == (5, 3)


def test_reservation_leaves_the_slots_of_the_reserve(run_commands):
    regions = [build_region("aws", reserved_count=4), build_region("gcp")]
    world = run_commands(4, regions, [], min_ready_replicas=3, max_replicas=6)
    assert (count_by_region(world), len(world.list_machines())) == ({"r0": 3, "r1": 3}, 6)


def test_budget_at_the_price_of_the_reserve_is_met_on_demand(run_commands):
    regions = [build_region("aws"), build_region("gcp"), build_region("azure", 13)]
    commands = [("apply", {"max_hourly_cost": 198})]
    world = run_commands(8, regions, commands, "on-demand", min_ready_replicas=4)
    assert count_by_region(world) == {"r0": 2, "r1": 2, "r2": 2}


def test_lowered_cap_takes_the_reserve_and_keeps_the_floor(run_commands):
    regions, commands = [build_region("aws"), build_region("gcp")], [("apply", {"max_replicas": 4})]
    world = run_commands(1, regions, commands, min_ready_replicas=3, max_replicas=8)
    assert count_by_region(world).total() == 4


def test_cordon_moves_a_canary_that_max_replicas_limits(run_commands):
    commands = [("settings", {"revision": "2", "traffic_share": 0.5}), ("settings", {"cordon_region": "r1"})]
    world = run_commands(1, 2 * [build_region("aws")], commands, min_ready_replicas=3, max_replicas=6)
    assert (count_by_region(world), count_by_revision(world)) == ({"r0": 5}, {"1": 3, "2": 2})


def test_cordon_finishes_while_the_budget_withholds_replicas(run_commands):
    regions, commands = (
        [build_region("aws", 13), build_region("gcp")],
        [("settings", {"cordon_region": "r1"})],
    )
    world = run_commands(5, regions, commands, min_ready_replicas=2, max_hourly_cost=47)
    assert count_by_region(world) == {"r0": 3}


@pytest.mark.parametrize(("floor", "expected_counts"), [(1, {"1": 1, "2": 2}), (4, {"1": 4, "2": 1})])
def test_canary_uses_the_static_hosts_that_the_floor_leaves(run_commands, floor, expected_counts):
    commands = [
        ("settings", {"revision": "2", "traffic_share": 0.1}),
        ("apply", {"min_ready_replicas": floor}),
    ]
    world = run_commands(
        1, [build_region("own", None, 5)], commands, "on-demand", min_ready_replicas=1, max_replicas=20
    )
    assert count_by_revision(world) == expected_counts


def test_static_hosts_are_not_counted_as_on_demand_machines(start_world):
    world = start_world(build_config(2, regions=number_regions(build_region("own", None, 2))))
    metrics = collect_metrics(world.leader.get_status(), None, world.leader.candidate.counters, True)
    samples = next(item.samples for item in metrics if item.name == "spotmesh_controller_machines")
    counts = {sample.labels["capacity_type"]: sample.value for sample in samples}
    assert counts == {"spot": 0, "on-demand": 0, "reserved": 2}


def test_full_fleet_returns_a_geographys_share_after_its_stockout(start_world):
    regions = number_regions(build_region("aws"), build_region("aws", geography="europe"))
    config = build_config(12, regions=regions, policy="risk", min_ready_replicas=2, max_replicas=8)
    service = CheckedService(world := start_world(config, is_converged=False, controller_count=1))
    world.routers["router"] = {"resident_stream_counts": {"europe": 600}}
    service.run_for(150)
    service.run_command("stockout", {"region": "r1", "capacity_types": ["spot", "on-demand"]})
    service.run_until_settled()
    assert count_by_region(world)["r1"] >= 4


def test_launches_that_fill_a_reservation_count_while_they_are_unanswered(start_world):
    world = start_world(
        build_config(4, regions=number_regions(build_region("aws", reserved_count=4))), is_converged=False
    )
    world.markets["r0"].calls_per_s, world.markets["r0"].call_burst = 1, 1
    world.run_for(60)
    assert [item.identity.offering.reservation_id for item in world.list_machines()] == ["reservation"] * 4


def test_cordon_in_a_full_fleet_takes_no_more_than_one_slot_from_the_canary(run_commands):
    commands = [("settings", {"revision": "2", "traffic_share": 0.5}), ("settings", {"cordon_region": "r1"})]
    world = run_commands(1, 2 * [build_region("aws")], commands, min_ready_replicas=12, max_replicas=17)
    machines = [item for item in world.markets["r0"].machines if item.identity.revision == "2"]
    assert sum(not item.is_running for item in machines) <= 1


def test_canary_keeps_serving_while_the_stable_revision_is_lost_in_a_stockout(start_world):
    world = start_world(build_config(2, 1, min_ready_replicas=2, max_replicas=6), controller_count=1)
    world.change_settings(revision="2", traffic_share=0.05)
    world.run_for(40)
    market, world.demand_replicas = world.markets["r0"], 8
    market.capacity["on-demand"] = 0
    for machine in market.machines[:2]:
        market.end_machine(machine, "reclaimed")
    world.run_for(200)
    assert count_by_revision(world) == {"2": 2}
    market.capacity["on-demand"] = 1000
    for _ in range(150):
        world.run_for(1)
        assert len(world.list_ready_machines()) >= 2
    assert count_by_revision(world) == {"1": 6}


def test_canary_gives_up_a_host_if_the_spare_one_is_down(start_world):
    regions = number_regions(build_region("own", None, 5))
    world = start_world(
        build_config(1, regions=regions, min_ready_replicas=2, max_replicas=5), controller_count=1
    )
    world.markets["r0"].capacity["on-demand"] = 4
    world.change_settings(revision="2", traffic_share=0.1)
    world.run_for(60)
    world.apply_config(min_ready_replicas=3)
    world.run_for(70)
    assert count_by_revision(world) == {"1": 3, "2": 1}
    world.run_for(200)
    assert len(world.list_machines()) == 5
