"""Machine types, prices, reservations, schedules, the budget and overflow, in the offline simulator."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy.hazard import HazardModel
from spotmesh.policy.topology import Topology
from spotmesh.sim.offline.bound import compute_clairvoyant_cost
from spotmesh.sim.offline.simulator import create_scenario_policy
from spotmesh.sim.scenario import derive_fleet_config
from spotmesh.sim.scenario.schema import (
    MachineTypeSpec,
    OverflowSpec,
    PoolSpec,
    PriceSpec,
    ScheduleSpec,
    ZoneSpec,
)
from tests.support.policy import (
    POLICY_NAMES,
    build_reclaim,
    build_region,
    build_regions,
    build_scenario,
    build_stockout,
    generate_on_off_values,
    run_policy,
    write_trace,
)

SIZES = {"small": MachineTypeSpec(capacity=0.5), "large": MachineTypeSpec(capacity=2)}


def build_mixed_scenario(demand, prices=None, **settings):
    zone = ZoneSpec(spot_capacity=40, machine_types=dict.fromkeys(SIZES, PoolSpec(spot_capacity=40)))
    price_specs = {name: PriceSpec(spot_price=price) for name, price in (prices or {}).items()}
    regions = {
        name: replace(region, zones=dict.fromkeys("ab", zone), machine_types=price_specs)
        for name, region in build_regions().items()
    }
    return replace(build_scenario(demand, regions=regions, **settings), machine_types=SIZES)


def change_service(scenario, **changes):
    return replace(scenario, service=replace(scenario.service, **changes))


def get_capacities(result, key):
    capacities = {}
    for supply in result.report.supplies:
        capacities[key(supply)] = capacities.get(key(supply), 0) + supply.mean_ready_capacity
    return capacities


def get_hourly_cost(snapshot):
    return sum(10 if item.offering.capacity_type == "spot" else 30 for item in snapshot.replicas)


@pytest.mark.parametrize("name", POLICY_NAMES)
def test_mixed_fleet_follows_the_demand_in_units_of_capacity(name):
    scenario = build_mixed_scenario([(0, 100), (1500, 100), (1600, 50.5)], duration_s=3000, rate_noise=0)
    result, policy = run_policy(scenario, name)
    assert result.report.unserved_per_million < 1000
    assert 50 <= result.ready_replicas[-1] <= 65
    assert not policy.list_launches(after_s=2600)


@pytest.mark.parametrize(("machine_type", "price"), [("small", 3), ("large", 12)])
def test_type_with_the_lowest_price_per_capacity_supplies_most(machine_type, price):
    result, _ = run_policy(build_mixed_scenario(100, {machine_type: price}))
    capacities = get_capacities(result, lambda supply: supply.machine_type)
    assert capacities[machine_type] > 0.7 * sum(capacities.values())
    assert result.report.unserved_per_million == 0


def test_cheap_small_machines_leave_slots_for_the_demand():
    scenario = build_mixed_scenario([(0, 30), (6000, 120)], {"small": 3}, max_replicas=100, duration_s=6000)
    result, _ = run_policy(scenario)
    assert result.report.unserved_per_million == 0


def test_small_spot_machines_do_not_take_the_slots_that_on_demand_needs_for_the_demand():
    zone = ZoneSpec(spot_capacity=0, machine_types={"small": PoolSpec(spot_capacity=100)})
    regions = {"east": build_region("aws", "east", {"a": zone})}
    result, _ = run_policy(replace(build_scenario(30, regions=regions, max_replicas=40), machine_types=SIZES))
    assert result.report.unserved_per_million == 0


def test_full_fleet_of_small_machines_is_exchanged_when_larger_ones_return():
    def hide_larger_types(snapshot):
        offerings = {
            item for item in Topology(derive_fleet_config(scenario)).offerings if item.machine_type != "small"
        }
        return replace(snapshot, unavailable_offerings=offerings) if snapshot.now < 100 else snapshot

    scenario = build_mixed_scenario(30, max_replicas=40, duration_s=1500)
    result, policy = run_policy(scenario, alter_snapshot=hide_larger_types)
    assert (result.ready_replicas[0], result.ready_replicas.min()) == (20, 19)
    assert result.ready_replicas[900:].min() >= 30
    assert not policy.list_launches(after_s=1000)


def test_floor_counts_machines_and_real_regions_and_buys_the_cheapest_machines():
    result, policy = run_policy(build_mixed_scenario(1, {"large": 12}, floor=6, min_regions=4))
    assert result.report.below_floor_s == 0
    assert len(policy.count_final_replicas(lambda offering: offering.region)) >= 4
    assert policy.count_final_replicas(lambda offering: offering.machine_type).keys() == {"small"}


def test_policy_learns_which_types_are_reclaimed_together(tmp_path):
    traces = [write_trace(tmp_path / f"{seed}.json", generate_on_off_values(seed, 12)) for seed in range(2)]
    pools = {
        "small": PoolSpec(spot_capacity=40, trace=traces[0]),
        "large": PoolSpec(spot_capacity=40, trace=traces[1]),
    }
    zone = ZoneSpec(spot_capacity=40, trace=traces[0], machine_types=pools)
    scenario = build_scenario(
        30, regions={"east": build_region("aws", "east", {"a": zone})}, duration_s=86400, load_time_s=360
    )
    scenario = replace(scenario, machine_types=SIZES)
    successor = create_scenario_policy(scenario, PolicyConfig())
    successor.restore_state(run_policy(scenario)[1].policy.export_state())
    topology = Topology(derive_fleet_config(scenario))
    hazard = HazardModel(topology, successor._get_state().hazard)
    correlations = {
        topology.offerings[key].machine_type: item for key, item in hazard.get_type_correlations(0).items()
    }
    assert correlations["small"] > 0.7
    assert correlations["large"] < 0.25


def test_replicas_leave_a_region_whose_price_rises_and_the_bill_follows():
    regions = build_regions()
    regions["aws-east"] = replace(regions["aws-east"], spot_price_changes=[(300, 25)])
    result, policy = run_policy(build_scenario(60, regions=regions, duration_s=3600))
    assert "aws-east" not in policy.count_final_replicas(lambda offering: offering.region)
    assert result.report.unserved_per_million == 0
    assert (
        result.report.relative_cost > run_policy(build_scenario(60, duration_s=3600))[0].report.relative_cost
    )


def test_fleet_moves_to_on_demand_while_spot_costs_more():
    regions = build_regions(spot_price_changes=[(100, 60), (9000, 10)])
    result, _ = run_policy(build_scenario(20, regions=regions, duration_s=12000))
    assert result.ready_on_demand_replicas[8900] >= 20
    assert result.ready_on_demand_replicas[-1] == 0
    assert result.report.unserved_per_million == 0


@pytest.mark.parametrize(
    "overrides",
    [
        {"spot_price": 0.3, "on_demand_price": 0.5, "on_demand_capacity": 3},
        {"spot_price": 5, "on_demand_price": 0.01, "on_demand_capacity": 3},
        {"spot_price": 0.3, "on_demand_price": 0.9, "on_demand_capacity": 3},
        {"spot_price": 0.9, "on_demand_price": 3, "reserved_capacity": 3},
    ],
)
def test_three_cheap_machines_do_not_turn_the_rest_into_on_demand(overrides):
    regions = {
        "east": build_region(
            "aws", "east", {"a": ZoneSpec(spot_capacity=16)}, spot_price=1, on_demand_price=3
        ),
        "reserved": build_region("aws", "east", {"a": ZoneSpec(spot_capacity=0)}, **overrides),
    }
    _, policy = run_policy(build_scenario(8, regions=regions, max_replicas=12))
    counts = policy.count_final_replicas(lambda offering: (offering.region, offering.capacity_type))
    assert counts.keys() == {("reserved", "on-demand"), ("east", "spot")}
    assert counts["reserved", "on-demand"] == 3
    assert not policy.list_launches(after_s=600)


@pytest.mark.parametrize("name", POLICY_NAMES)
def test_reservation_is_full_and_is_billed_even_when_unused(name):
    regions = build_regions()
    regions["gcp-west"] = replace(regions["gcp-west"], reserved_capacity=30)
    for demand, min_capacity in (60, 30), (10, 10):
        result, _ = run_policy(build_scenario(demand, regions=regions), name)
        (supply,) = (item for item in result.report.supplies if item.source == "reserved")
        assert min_capacity <= supply.mean_ready_capacity <= min(30, 1.4 * demand)
        assert supply.relative_cost == pytest.approx(30 / demand / 3, rel=0.03)
        assert result.ready_replicas[-1] < 1.4 * demand


@pytest.mark.parametrize("has_stockout", [False, True])
def test_schedule_has_the_replicas_ready_for_a_step_and_releases_them(has_stockout):
    events = [build_stockout(0, ["all"], 3000)] if has_stockout else []
    demand = [(0, 40), (1000, 40), (1000, 100), (1500, 100), (1500, 40)]
    scenario = build_scenario(demand, duration_s=3000, events=events, rate_noise=0)
    assert run_policy(scenario)[0].report.unserved_per_million > 10_000
    result, _ = run_policy(
        change_service(scenario, schedule=[ScheduleSpec(at_s=1000, for_s=500, replicas=100)])
    )
    assert result.report.unserved_per_million == 0
    assert result.ready_replicas[800] < 55
    assert result.ready_replicas[-1] < 55


@pytest.mark.parametrize("name", POLICY_NAMES)
def test_budget_limits_the_fleet_without_churn(name):
    result, policy = run_policy(change_service(build_scenario(60, floor=4), max_hourly_cost=455), name)
    assert 425 < get_hourly_cost(policy.passes[-1][0]) <= 455
    assert max(get_hourly_cost(snapshot) for snapshot, _ in policy.passes) <= 455
    assert policy.passes[-1][1].unaffordable_replicas > 0
    assert result.report.below_floor_s == 0
    assert not policy.list_launches()


@pytest.mark.parametrize("name", POLICY_NAMES)
def test_budget_never_takes_the_floor(name):
    scenario = build_scenario(
        60, floor=10, min_regions=3, events=[build_reclaim(100, ["gcp"], for_s=50, notice_s=0)]
    )
    result, policy = run_policy(change_service(scenario, max_hourly_cost=1), name)
    assert result.report.below_floor_s == 0
    assert not policy.list_launches(after_s=600)


def test_budget_spent_on_fallback_returns_to_spot_within_its_allowance():
    events = [build_reclaim(100, ["all"], for_s=600)]
    result, policy = run_policy(
        change_service(build_scenario(60, events=events, duration_s=6000), max_hourly_cost=900)
    )
    assert result.ready_on_demand_replicas[600] == 30
    assert result.ready_replicas[600:].min() >= 30
    assert (result.ready_on_demand_replicas[-1], result.ready_replicas[-1] >= 60) == (0, True)
    assert max(get_hourly_cost(snapshot) for snapshot, _ in policy.passes if snapshot.now > 200) <= 1000
    assert policy.passes[-1][1].unaffordable_replicas == 0


def test_rollout_completes_while_the_budget_binds():
    def mark_first_fleet(snapshot):
        for replica in snapshot.replicas:
            replica.needs_replacement = replica.created_at < 100 <= snapshot.now
        return snapshot

    scenario = change_service(build_scenario(60, duration_s=1500), max_hourly_cost=400)
    result, policy = run_policy(scenario, alter_snapshot=mark_first_fleet)
    assert not any(replica.needs_replacement for replica in policy.passes[-1][0].replicas)
    assert (result.ready_replicas.min(), result.ready_replicas[-1]) == (40, 40)


def test_headroom_shrinks_by_the_overflow_only_while_it_is_available():
    scenario = build_scenario(100, duration_s=2400, load_time_s=360)
    full_result, _ = run_policy(scenario)

    def remove_overflow(snapshot):
        return replace(snapshot, overflow=None) if snapshot.now > 1200 else snapshot

    overflow = OverflowSpec(max_streams=10 * 400, price_ratio=2)
    result, _ = run_policy(replace(scenario, overflow=overflow), alter_snapshot=remove_overflow)
    assert 100 < result.ready_replicas[1100] <= full_result.ready_replicas[1100] - 5
    assert result.ready_replicas[-1] == pytest.approx(full_result.ready_replicas[-1], abs=2)


def test_overflow_is_billed_by_use_up_to_its_limit():
    regions = build_regions(spot_capacity=5, on_demand_capacity=0)
    overflow = OverflowSpec(max_streams=10 * 400, price_ratio=2)
    scenario = replace(build_scenario(80, regions=regions, rate_noise=0), overflow=overflow)
    report = run_policy(scenario)[0].report
    assert report.overflow_per_million == pytest.approx(1e6 * 10 / 80, rel=0.01)
    assert report.unserved_per_million == pytest.approx(1e6 * 10 / 80, rel=0.05)
    assert report.relative_cost == pytest.approx((60 / 3 + 10 * 2) / 80, rel=0.01)
    assert compute_clairvoyant_cost(scenario) == pytest.approx(report.relative_cost, rel=0.01)


def test_clairvoyant_bound_buys_the_cheapest_capacity_at_each_price():
    scenario = build_mixed_scenario(60, {"large": 12}, rate_noise=0)
    regions = {key: replace(item, spot_price_changes=[(450, 3)]) for key, item in scenario.regions.items()}
    assert compute_clairvoyant_cost(replace(scenario, regions=regions)) == pytest.approx((6 + 3) / 2 / 30)


def simulate_random_mix(seed):
    """Return the steady demand, the result and the policy."""
    generator = random.Random(seed)
    capacities = {name: generator.choice([0.125, 0.3, 0.5, 2, 8]) for name in ("x", "y")}
    regions = {}
    for name, region in build_regions().items():
        names = [item for item in capacities if generator.random() < 0.7]
        pools = {item: PoolSpec(spot_capacity=generator.choice([2, 40])) for item in names}
        regions[name] = replace(
            region,
            zones={"a": ZoneSpec(spot_capacity=generator.choice([0, 3, 40]), machine_types=pools)},
            spot_price=generator.uniform(6, 20),
            reserved_capacity=generator.choice([0, 0, 0, 3]),
            machine_types={
                key: PriceSpec(spot_price=capacities[key] * generator.uniform(5, 20)) for key in names
            },
        )
    demand = generator.choice([3.4, 12.5, 60.5])
    limits = {
        "floor": generator.choice([0, 6]),
        "max_replicas": generator.choice([int(2 * demand) + 16, 1000]),
    }
    scenario = build_scenario(demand, regions=regions, duration_s=6000, rate_noise=0, **limits)
    machine_types = {name: MachineTypeSpec(capacity=capacity) for name, capacity in capacities.items()}
    return demand, *run_policy(replace(scenario, machine_types=machine_types))


def test_move_whose_successors_sell_out_halfway_does_not_repeat_every_load_time():
    _, _, policy = simulate_random_mix(325)
    assert sum(len(plan.retirements) for snapshot, plan in policy.passes if snapshot.now > 4000) <= 2


@pytest.mark.parametrize("seed", range(12))
def test_random_mix_of_sizes_prices_and_limits_serves_a_steady_demand_without_churn(seed):
    demand, result, _ = simulate_random_mix(seed)
    assert (result.report.unserved_per_million, result.report.below_floor_s) == (0, 0)
    assert np.maximum(np.diff(result.ready_replicas[3000:]), 0).sum() <= max(0.15 * demand, 8)


@pytest.mark.parametrize(("max_hourly_cost", "expected_units"), [(500, 0), (900, 5), (2000, 10)])
def test_overflow_gets_what_the_machines_leave_of_the_budget(max_hourly_cost, expected_units):
    """60 spot machines cost 600, and a unit of overflow costs 60."""
    scenario = build_scenario(80, regions=build_regions(spot_capacity=5, on_demand_capacity=0), rate_noise=0)
    scenario = replace(scenario, overflow=OverflowSpec(max_streams=10 * 400, price_ratio=2))
    report = run_policy(change_service(scenario, max_hourly_cost=max_hourly_cost))[0].report
    assert report.overflow_per_million == pytest.approx(1e6 * expected_units / 80, abs=2000)
    assert report.relative_cost * 80 * 30 <= 1.001 * max_hourly_cost
