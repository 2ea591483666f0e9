from collections import Counter

import pytest
from msgspec.structs import replace

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy.base import Demand, MarketEvent, Replica, Snapshot
from spotmesh.policy.topology import Topology
from spotmesh.sim.offline.simulator import create_scenario_policy
from spotmesh.sim.scenario import derive_fleet_config
from spotmesh.sim.scenario.schema import ZoneSpec
from tests.support.policy import (
    build_reclaim,
    build_region,
    build_regions,
    build_scenario,
    build_stockout,
    generate_on_off_values,
    run_policy,
    write_trace,
)


def count_on_demand_launches(result):
    return result.report.counts.get("on-demand_launches", 0)


@pytest.fixture(scope="module")
def unstable_scenario(tmp_path_factory):
    """Every `a` zone drops about once an hour, and every `b` zone about once a day."""
    directory = tmp_path_factory.mktemp("traces")
    regions = {}
    for name, region in build_regions().items():
        zones = {
            zone: ZoneSpec(
                spot_capacity=40,
                trace=write_trace(
                    directory / f"{name}{zone}.json", generate_on_off_values(name + zone, up_samples)
                ),
            )
            for zone, up_samples in (("a", 10), ("b", 300))
        }
        regions[name] = replace(region, zones=zones)
    return build_scenario(100, regions=regions, load_time_s=360, duration_s=12 * 3600)


@pytest.fixture(scope="module")
def unstable_run(unstable_scenario):
    return run_policy(unstable_scenario)


def test_replicas_move_to_the_zones_that_reclaim_least(unstable_run):
    counts = unstable_run[1].count_final_replicas(lambda offering: offering.zone)
    assert counts["b"] > 2 * counts["a"]


def test_costs_less_than_spothedge_with_no_more_unserved_demand(unstable_scenario, unstable_run):
    report = unstable_run[0].report
    baseline = run_policy(unstable_scenario, "spothedge", extra_replicas=28)[0].report
    assert report.relative_cost < baseline.relative_cost
    assert report.unserved_per_million <= baseline.unserved_per_million


def test_next_leader_continues_from_the_exported_state(unstable_scenario, unstable_run):
    snapshot, plan = unstable_run[1].passes[-1]
    snapshot = replace(snapshot, now=snapshot.now + 5, events=[], demand=None)
    successor, untrained = (create_scenario_policy(unstable_scenario, PolicyConfig()) for _ in range(2))
    successor.restore_state(unstable_run[1].policy.export_state())
    assert successor.plan(snapshot).target_replicas == pytest.approx(plan.target_replicas, abs=1)
    assert untrained.plan(snapshot).target_replicas != pytest.approx(plan.target_replicas, abs=1)


def test_state_from_a_configuration_with_other_zones_is_accepted(unstable_run):
    regions = {"new": build_region("aws", "east", {"z": ZoneSpec(spot_capacity=9)})}
    policy = create_scenario_policy(build_scenario(regions=regions), PolicyConfig())
    policy.restore_state(unstable_run[1].policy.export_state())
    snapshot = replace(unstable_run[1].passes[-1][0], replicas=[], events=[])
    assert {launch.offering.region for launch in policy.plan(snapshot).launches} == {"new"}


def test_higher_availability_target_buys_more_headroom():
    scenario = build_scenario(200, duration_s=10, load_time_s=360)
    sizes = [
        run_policy(scenario, availability_target=t)[0].ready_replicas[0] for t in (0.99, 0.9999, 0.99999)
    ]
    assert 200 < sizes[0] < sizes[1] < sizes[2]


def test_wave_is_replaced_on_spot_before_its_last_notice():
    events = [build_reclaim(100, ["gcp-east/a"], over_s=90)]
    result, policy = run_policy(build_scenario(200, load_time_s=360, events=events))
    early_count = sum(launch.count for now, launch in policy.list_launches(100) if now <= 130)
    assert early_count >= result.report.counts["preemptions"] > 15
    assert count_on_demand_launches(result) == 0
    assert result.report.unserved_per_million == 0


def test_simultaneous_losses_are_not_extrapolated_to_the_survivors():
    events = [build_reclaim(20.5, ["gcp-east/a"], fraction=0.2, over_s=0.1, for_s=0, notice_s=0)]
    result, policy = run_policy(
        build_scenario(120, events=events, load_time_s=10, duration_s=35), extra_replicas=12
    )
    assert (
        sum(launch.count for _, launch in policy.list_launches()) == result.report.counts["preemptions"] == 3
    )


def test_stockout_falls_back_within_10_s_and_returns_to_spot():
    """kubernetes/autoscaler issue 4438: an empty pool was retried for hours, and fallback was permanent."""
    events = [build_stockout(50, ["all"], 400), build_reclaim(60, ["gcp"], for_s=390)]
    result, policy = run_policy(build_scenario(60, events=events))
    fallback_times = [
        now for now, item in policy.list_launches() if item.offering.capacity_type == "on-demand"
    ]
    assert 60 <= fallback_times[0] <= 70
    refusals = Counter(
        event.offering
        for snapshot, _ in policy.passes
        for event in snapshot.events
        if event.kind == "refused"
    )
    assert max(refusals.values()) <= 3 * 400 / 60
    assert result.ready_on_demand_replicas[440] > 10
    assert result.ready_on_demand_replicas[-1] == 0
    assert (result.ready_replicas > result.needed_replicas)[200:].all()


def test_fallback_spreads_over_regions_with_little_on_demand_capacity():
    regions = build_regions(spot_capacity=0, on_demand_capacity=4)
    regions["aws-east"] = replace(regions["aws-east"], on_demand_price=20)
    result, policy = run_policy(build_scenario(17.5, regions=regions, duration_s=400))
    assert result.report.unserved_per_million == 0
    assert result.ready_replicas[-1] <= 20
    assert policy.count_final_replicas(lambda offering: offering.region)["aws-east"] == 4


def test_spot_that_is_reclaimed_again_and_again_gives_way_to_on_demand():
    events = [build_reclaim(at_s, ["all"], for_s=0, notice_s=5) for at_s in range(45, 900, 45)]
    regions = {name: region for name, region in build_regions().items() if name == "aws-east"}
    scenario = build_scenario(0.5, floor=2, regions=regions, events=events, load_time_s=10, duration_s=3600)
    result, _ = run_policy(scenario)
    assert result.report.counts["preemptions"] <= 24
    assert result.ready_on_demand_replicas[900] == 2
    assert result.ready_on_demand_replicas[-1] == 0


def test_rollout_finishes_on_demand_when_spot_refuses():
    def mark_first_fleet(snapshot):
        for replica in snapshot.replicas:
            replica.needs_replacement = replica.created_at < 100 <= snapshot.now
        return snapshot

    scenario = build_scenario(40, events=[build_stockout(50, ["all"], 1e6)], duration_s=1500)
    result, policy = run_policy(scenario, alter_snapshot=mark_first_fleet)
    assert not any(replica.needs_replacement for replica in policy.passes[-1][0].replicas)
    assert result.report.unserved_per_million == 0


def test_min_headroom_share_is_held_on_spot_and_buys_no_on_demand():
    events = [build_stockout(300, ["all"], 1e6), build_reclaim(310, ["gcp-east"])]
    scenario = build_scenario(100, events=events, duration_s=900)
    result, _ = run_policy(scenario, min_headroom_share=0.8)
    assert result.ready_replicas[290] == pytest.approx(180, abs=5)
    assert count_on_demand_launches(result) == 0


def test_cheaper_zones_get_more_replicas_but_not_all():
    regions = {
        name: replace(region, spot_price=8 if region.cloud == "gcp" else 11)
        for name, region in build_regions(spot_capacity=200).items()
    }
    _, policy = run_policy(build_scenario(200, regions=regions, load_time_s=360, duration_s=20))
    counts = policy.count_final_replicas(lambda offering: offering.region.split("-")[0])
    assert counts["gcp"] > 1.1 * counts["aws"] > 0


def test_spot_that_costs_more_than_on_demand_is_not_used():
    result, _ = run_policy(build_scenario(10, regions=build_regions(spot_price=35), duration_s=60))
    assert result.report.counts.get("spot_launches", 0) == 0
    assert result.report.unserved_per_million == 0


def test_replicas_follow_demand_that_distant_regions_cannot_serve_in_time():
    origins = {"east": [(100, 0.9), (400, 0.1)], "west": [(100, 0.1), (400, 0.9)]}
    scenario = build_scenario(60, origins=origins, round_trip_ms={"east": {"west": 900}}, duration_s=1200)
    result, policy = run_policy(scenario)
    assert policy.count_final_replicas(lambda offering: offering.region.split("-")[1])["west"] >= 54
    assert result.ready_replicas[-1] < 60 * 1.6
    assert result.report.unserved_per_million == 0


def test_ramp_from_time_zero_is_served_and_the_fleet_shrinks_afterwards():
    demand = [(0, 180), (900, 240), (1080, 240), (1500, 170)]
    result, _ = run_policy(build_scenario(demand, load_time_s=360, duration_s=2000))
    assert result.report.unserved_per_million == 0
    assert result.ready_replicas[-1] < result.ready_replicas[1000] - 60


@pytest.mark.parametrize("load_time_s", [3, 360])
@pytest.mark.parametrize("demand", [1.5, 3, 8, 19])
def test_tiny_fleet_is_steady_under_noisy_demand(demand, load_time_s):
    scenario = build_scenario(demand, load_time_s=load_time_s, duration_s=1000, rate_noise=0.05)
    result, _ = run_policy(scenario)
    assert result.report.unserved_per_million == 0
    assert result.ready_replicas.max() <= 1.3 * demand + 3
    assert result.report.counts.get("retirements", 0) <= 4
    assert count_on_demand_launches(result) == 0


def test_single_zone_replaces_a_lost_replica_on_spot():
    regions = {"only": build_region("aws", "east", {"a": ZoneSpec(spot_capacity=20)})}
    events = [build_reclaim(40, ["all"], fraction=0.1, for_s=0, notice_s=0)]
    result, _ = run_policy(build_scenario(3.5, regions=regions, events=events, load_time_s=5, duration_s=200))
    assert result.ready_replicas[-1] == result.ready_replicas[0] <= 7
    assert count_on_demand_launches(result) == 0


@pytest.mark.parametrize("state", ["loading", "ready"])
def test_only_replica_of_a_zone_is_not_retired_and_launched_again(state):
    regions = build_regions()
    regions["aws-east"] = replace(regions["aws-east"], spot_price=14)
    scenario = build_scenario(60, regions=regions)
    offerings = Topology(derive_fleet_config(scenario)).offerings[:12]
    canaries = [Replica(f"canary-{index}", offerings[index], state, 999) for index in range(2)]
    others = [Replica(str(index), offerings[2 + index % 10], state, 990) for index in range(80)]
    policy = create_scenario_policy(scenario, PolicyConfig(extra_replicas=6))
    plan = policy.plan(Snapshot(1000, canaries + others, Demand(60 * 400, 0, {}), [], set(), 0))
    retired_ids = {retirement.slot_id for retirement in plan.retirements}
    assert retired_ids and retired_ids.isdisjoint(replica.slot_id for replica in canaries)


@pytest.mark.parametrize("spot_price", [14, 15, 16, 18, 19, 25])
def test_no_zone_is_emptied_and_then_launched_in_again_at_any_price(spot_price):
    regions = build_regions()
    regions["aws-east"] = replace(regions["aws-east"], spot_price=spot_price)
    scenario = build_scenario(60, regions=regions)
    offerings = Topology(derive_fleet_config(scenario)).offerings[:12]
    replicas = [Replica(f"canary-{index}", offerings[index], "ready", 999) for index in range(2)]
    replicas += [Replica(str(index), offerings[2 + index % 10], "ready", 990) for index in range(80)]
    policy, emptied_offerings = create_scenario_policy(scenario, PolicyConfig(extra_replicas=6)), set()
    for now in range(1000, 1300, 5):
        plan = policy.plan(Snapshot(now, replicas, Demand(60 * 400, 0, {}), [], set(), 100))
        retired_ids = {retirement.slot_id for retirement in plan.retirements}
        replicas = [replica for replica in replicas if replica.slot_id not in retired_ids]
        emptied_offerings |= set(offerings) - {replica.offering for replica in replicas}
        launched_offerings = [launch.offering for launch in plan.launches for _ in range(launch.count)]
        assert emptied_offerings.isdisjoint(launched_offerings)
        replicas += [
            Replica(f"{now}-{index}", offering, "ready", now)
            for index, offering in enumerate(launched_offerings)
        ]
    assert len(replicas) < 82


@pytest.mark.xfail(reason="known-34", strict=True, raises=AssertionError)
def test_shortage_in_a_steep_ramp_ends_within_a_load_time_and_a_minute():
    result, _ = run_policy(build_scenario([(0, 10), (100, 10), (400, 50)], load_time_s=360))
    assert (result.ready_replicas < result.needed_replicas).sum() <= 360 + 60


def test_no_replica_is_retired_while_the_demand_rises_steeply_towards_initial_replicas():
    scenario = build_scenario([(0, 40), (300, 200)], load_time_s=360, regions=build_regions(80))
    scenario = replace(scenario, service=replace(scenario.service, initial_replicas=200))
    _, policy = run_policy(scenario)
    retirement_times = [snapshot.now for snapshot, plan in policy.passes if plan.retirements]
    assert 300 < min(retirement_times) < 600


def test_surplus_of_successful_probes_is_cancelled_only_after_its_minimum_bill():
    scenario = build_scenario(60, load_time_s=360)
    offerings = Topology(derive_fleet_config(scenario)).offerings[:12]
    replicas = [Replica(str(index), offerings[index % 12], "ready", 0) for index in range(58)]
    replicas += [Replica(f"new-{index}", offerings[index], "loading", 1000) for index in range(12)]
    events = [MarketEvent(1000, offering, "launched") for offering in offerings]
    policy, demand = create_scenario_policy(scenario, PolicyConfig(extra_replicas=4)), Demand(60 * 400, 0, {})
    plans = {
        now: policy.plan(Snapshot(now, replicas, demand, events if now == 1000 else [], set(), 0))
        for now in range(1000, 1070, 10)
    }
    assert [now for now, plan in plans.items() if plan.retirements] == [1060]


def test_surplus_load_goes_before_a_ready_replica_with_a_warm_cache():
    scenario = build_scenario(60, load_time_s=360)
    offerings = Topology(derive_fleet_config(scenario)).offerings[:12]
    replicas = [Replica(str(index), offerings[index % 12], "ready", 0) for index in range(65)]
    replicas += [Replica(f"new-{index}", offerings[index], "loading", 900) for index in range(5)]
    policy = create_scenario_policy(scenario, PolicyConfig(extra_replicas=4))
    plan = policy.plan(Snapshot(1000, replicas, Demand(60 * 400, 0, {}, 0.8), [], set(), 0))
    assert {item.slot_id for item in plan.retirements} == {f"new-{index}" for index in range(5)}


@pytest.mark.parametrize(("cold_share", "expected_count"), [(0.0, 10), (0.05, 0)])
def test_cold_caches_keep_the_replicas_that_exist_and_launch_none(cold_share, expected_count):
    """Prefill needs 55 replicas with warm caches, and 80 until then."""
    scenario = build_scenario(60, load_time_s=360)
    offerings = Topology(derive_fleet_config(scenario)).offerings[:12]
    replicas = [Replica(str(index), offerings[index % 12], "ready", 0) for index in range(75)]
    policy = create_scenario_policy(scenario, PolicyConfig(extra_replicas=4))
    demand = Demand(60 * 400, 367e6, {}, cached_token_share=0.9, cold_token_share=cold_share)
    plan = policy.plan(Snapshot(1000, replicas, demand, [], set(), 100))
    assert (len(plan.retirements), plan.launches) == (expected_count, [])
