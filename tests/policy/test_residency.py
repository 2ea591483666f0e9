"""70% of the demand is limited to the geography `west`, whose machines cost more."""

import pytest
from msgspec.structs import replace

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy.base import Demand, Replica, Snapshot
from spotmesh.protocol.slots import Offering
from spotmesh.sim.offline.simulator import create_scenario_policy
from tests.support.policy import (
    POLICY_NAMES,
    build_reclaim,
    build_regions,
    build_scenario,
    build_stockout,
    run_policy,
)


def build_resident_scenario(**options):
    regions = {
        name: replace(region, spot_price=14 if region.geography == "west" else 10)
        for name, region in build_regions().items()
    }
    scenario = build_scenario(regions=regions, origins={"east": 0.2, "west": 0.8}, **options)
    return replace(scenario, traffic=replace(scenario.traffic, residency={"west": 0.875}))


def count_west(policy):
    return policy.count_final_replicas(lambda offering: offering.region.endswith("west")).get(True, 0)


@pytest.mark.parametrize("name", POLICY_NAMES)
def test_every_policy_keeps_the_demand_inside(name):
    _, policy = run_policy(build_resident_scenario(), name)
    assert count_west(policy) >= 0.7 * 60


def test_headroom_inside_covers_a_wave_and_is_returned_with_the_demand():
    scenario = build_resident_scenario(events=[build_reclaim(400, ["gcp-west"], 0.4, over_s=30, for_s=600)])
    assert run_policy(scenario)[0].report.unserved_per_million == 0

    def end_limit(snapshot):
        return replace(snapshot, demand=snapshot.demand and replace(snapshot.demand, resident_shares={}))

    result, policy = run_policy(replace(scenario, duration_s=1800), alter_snapshot=end_limit)
    assert result.report.unserved_per_million > 10_000 and count_west(policy) < 0.7 * 60


def test_on_demand_is_bought_inside_although_spot_sells_outside():
    west = ["aws-west", "gcp-west", "azure-west"]
    events = [build_stockout(100, west, 1e6), build_reclaim(200, west[:2])]
    _, policy = run_policy(build_resident_scenario(events=events))
    assert count_west(policy) >= 0.7 * 60
    regions = {
        item.offering.region for _, item in policy.list_launches() if item.offering.capacity_type != "spot"
    }
    assert regions and regions <= set(west)


def test_new_leader_knows_the_shares_before_it_measures_them():
    scenario = build_resident_scenario(duration_s=300)
    _, previous = run_policy(scenario)
    policy = create_scenario_policy(
        replace(scenario, traffic=replace(scenario.traffic, residency={})), PolicyConfig()
    )
    policy.restore_state(previous.policy.export_state())
    launches = policy.plan(Snapshot(301, [], None, [], set(), 1000)).launches
    assert sum(item.count for item in launches if item.offering.region.endswith("west")) >= 0.7 * 60


def test_limit_without_traffic_keeps_two_replicas_inside():
    regions = {
        name: replace(region, on_demand_price=60 if region.geography == "west" else 30)
        for name, region in build_regions().items()
    }
    scenario = build_scenario(6, regions=regions, origins={"east": 1})

    def add_limit(snapshot):
        return replace(
            snapshot, demand=snapshot.demand and replace(snapshot.demand, resident_shares={"west": 0.0})
        )

    assert [count_west(run_policy(scenario, "on-demand", alter)[1]) for alter in (None, add_limit)] == [0, 2]


def test_overloaded_fleet_at_max_replicas_frees_a_slot_for_a_geography_without_replicas():
    regions = {name: region for name, region in build_regions().items() if region.cloud != "azure"}
    scenario = build_scenario(10, regions=regions, floor=2, min_regions=2, max_replicas=5)
    policy = create_scenario_policy(scenario, PolicyConfig())
    demand = Demand(4000, 0, {"east": 0.7, "west": 0.3}, resident_shares={"west": 0.3})
    replicas = [
        Replica(str(index), Offering(region, "a", "spot"), "ready", -1000)
        for index, region in enumerate(2 * ["aws-east"] + 3 * ["gcp-east"])
    ]
    assert any(policy.plan(Snapshot(now, replicas, demand, [], set(), 0)).retirements for now in range(300))
