"""What every policy promises: the floor, the cap, and replacement with the new replica first."""

from collections import Counter

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy.base import Demand, MarketEvent, Replica, Snapshot
from spotmesh.policy.topology import Topology
from spotmesh.sim.offline.simulator import create_scenario_policy
from spotmesh.sim.scenario import derive_fleet_config
from tests.support.policy import (
    CLOUDS,
    POLICY_NAMES,
    build_reclaim,
    build_regions,
    build_scenario,
    build_stockout,
    run_policy,
)

pytestmark = pytest.mark.parametrize("name", POLICY_NAMES)


def mark_first_fleet(from_s, regions=None):
    """Mark the replicas from before `from_s` as outdated. With `regions`, cordon those instead."""

    def alter_snapshot(snapshot):
        if snapshot.now < from_s:
            return snapshot
        for replica in snapshot.replicas:
            replica.needs_replacement = (
                replica.offering.region in regions if regions else replica.created_at < from_s
            )
        cordoned = {offering for offering in OFFERINGS if offering.region in (regions or ())}
        return msgspec.structs.replace(
            snapshot,
            unavailable_offerings=snapshot.unavailable_offerings | cordoned,
            cordoned_regions=sorted(regions or ()),
        )

    return alter_snapshot


OFFERINGS = Topology(derive_fleet_config(build_scenario())).offerings
SPOT = [offering for offering in OFFERINGS if offering.capacity_type == "spot"]
ON_DEMAND = [offering for offering in OFFERINGS if offering not in SPOT]


@pytest.mark.parametrize("floor", [3, 20])
@pytest.mark.parametrize("cloud", CLOUDS)
def test_floor_survives_the_loss_of_any_cloud(name, cloud, floor):
    events = [build_reclaim(30, [cloud], notice_s=0)]
    scenario = build_scenario(1, duration_s=300, floor=floor, min_regions=3, events=events)
    result, policy = run_policy(scenario, name)
    survivors = [item for item in policy.passes[2][0].replicas if not item.offering.region.startswith(cloud)]
    assert len(survivors) >= floor
    assert len({replica.offering.region for replica in survivors}) >= 3
    assert result.report.below_floor_s == 0
    assert result.ready_replicas[0] <= 1.5 * floor + 1


def test_floor_recovers_within_a_load_time_and_a_minute_after_all_markets_refused(name):
    events = [build_stockout(20, ["all"], 200, on_demand=True), build_reclaim(30, ["all"], for_s=400)]
    result, policy = run_policy(build_scenario(5, floor=20, min_regions=3, events=events), name)
    assert result.ready_replicas[220 + 120 + 60 :].min() >= 20
    expected_type = "on-demand" if name == "on-demand" else "spot"
    assert policy.count_final_replicas(lambda offering: offering.capacity_type).keys() == {expected_type}
    assert result.ready_replicas[-1] <= 32


def test_loading_fallback_is_not_cancelled_for_later_spot_while_below_the_floor(name):
    events = [build_stockout(20, ["all"], 80, on_demand=True), build_reclaim(30, ["all"], for_s=170)]
    scenario = build_scenario(5, floor=20, min_regions=3, events=events, load_time_s=360)
    result, _ = run_policy(scenario, name)
    assert result.ready_replicas[100 + 360 + 40 :].min() >= 20


def list_retired(name, groups, state):
    """Plan once for a demand of 24 and groups of (offerings, state, count). Return those retired in state."""
    replicas = [
        Replica(f"{group}.{index}", offerings[index % len(offerings)], group_state, 990)
        for group, (offerings, group_state, count) in enumerate(groups)
        for index in range(count)
    ]
    policy = create_scenario_policy(build_scenario(24), PolicyConfig(name))
    plan = policy.plan(Snapshot(1000, replicas, Demand(24 * 400, 0, {}), [], set(), 0))
    retired_ids = {item.slot_id for item in plan.retirements}
    return [replica for replica in replicas if replica.slot_id in retired_ids and replica.state == state]


def test_loading_fallback_is_cancelled_only_after_the_spot_launches_are_accepted(name):
    groups = [(SPOT, "ready", 12), (ON_DEMAND, "loading", 48)]
    assert list_retired(name, [*groups, (SPOT, "launching", 60)], "loading") == []
    cancelled = list_retired(name, [*groups, (SPOT, "loading", 60)], "loading")
    assert any(replica.offering in ON_DEMAND for replica in cancelled)


def test_unanswered_launch_does_not_retire_ready_replicas_instead_of_loading_ones(name):
    groups = [
        (SPOT, "ready", 12),
        (ON_DEMAND, "ready", 14),
        (SPOT, "loading", 24),
        (ON_DEMAND, "loading", 24),
    ]
    assert len(list_retired(name, [*groups, (SPOT, "launching", 1)], "ready")) <= len(
        list_retired(name, [*groups, (SPOT, "loading", 1)], "ready")
    )


def test_fleet_returns_to_its_smallest_size_when_a_lost_cloud_recovers(name):
    events = [build_stockout(0, ["azure"], 300, on_demand=True)]
    result, policy = run_policy(
        build_scenario(1, floor=20, min_regions=3, events=events), name, mark_first_fleet(10)
    )
    assert policy.count_final_replicas(lambda offering: offering.region.split("-")[0]) == dict.fromkeys(
        CLOUDS, 10
    )
    assert result.report.below_floor_s == 0


def test_floor_in_a_single_cloud_needs_no_second_copy(name):
    regions = {key: region for key, region in build_regions().items() if region.cloud == "aws"}
    result, _ = run_policy(build_scenario(1, duration_s=60, floor=6, min_regions=2, regions=regions), name)
    assert set(result.ready_replicas) == {6}


def test_fleet_never_exceeds_max_replicas(name):
    scenario = build_scenario(60, max_replicas=40, events=[build_reclaim(100, ["gcp"])], duration_s=400)
    _, policy = run_policy(scenario, name)
    assert max(len(snapshot.replicas) for snapshot, _ in policy.passes) == 40


@pytest.mark.parametrize("demand", [2.5, 60])
def test_rollout_replaces_every_replica_with_bounded_surge_and_no_shortfall(name, demand):
    scenario = build_scenario(demand, floor=2, min_regions=2, duration_s=1500, rate_noise=0)
    result, policy = run_policy(scenario, name, mark_first_fleet(100))
    assert not any(replica.needs_replacement for replica in policy.passes[-1][0].replicas)
    assert result.report.unserved_per_million == 0
    assert result.report.below_floor_s == 0
    assert max(len(snapshot.replicas) for snapshot, _ in policy.passes) <= 1.3 * result.ready_replicas[0] + 2


@pytest.mark.parametrize("is_paused", [False, True])
def test_rollout_retires_no_replica_while_no_successor_can_start(name, is_paused):
    mark_replicas = mark_first_fleet(200)

    def alter_snapshot(snapshot):
        if is_paused and snapshot.now >= 200:
            snapshot = msgspec.structs.replace(snapshot, launch_limit=0, is_paused=True)
        return mark_replicas(snapshot)

    events = [] if is_paused else [build_stockout(190, ["all"], 1000, on_demand=True)]
    scenario = build_scenario(20, floor=4, events=events, rate_noise=0, duration_s=600)
    result, policy = run_policy(scenario, name, alter_snapshot)
    assert result.ready_replicas.min() >= min(plan.target_replicas for _, plan in policy.passes)
    if is_paused:
        assert result.ready_replicas[-1] == result.ready_replicas[200]


def test_capacity_that_slow_replicas_lack_is_bought_and_they_are_retired_first(name):
    def plan_fleet(fast_count, slow_count):
        offerings = ON_DEMAND if name == "on-demand" else SPOT
        replicas = [
            Replica(str(index), offerings[index % 12], "ready", 0, capacity=0.6 if index < slow_count else 1)
            for index in range(fast_count + slow_count)
        ]
        policy = create_scenario_policy(build_scenario(60), PolicyConfig(name, extra_replicas=0))
        return policy.plan(Snapshot(1000, replicas, Demand(60 * 400, 0, {}), [], set(), 100))

    plan = plan_fleet(36, 24)
    assert plan.target_replicas == 70
    assert sum(launch.count for launch in plan.launches) >= 9
    assert plan.retirements == []
    retired_ids = {int(item.slot_id) for item in plan_fleet(60, 24).retirements}
    assert retired_ids and max(retired_ids) < 24


def test_rollout_finishes_when_the_fleet_is_at_max_replicas(name):
    scenario = build_scenario(8, max_replicas=8, duration_s=300, load_time_s=10)
    result, policy = run_policy(scenario, name, mark_first_fleet(20))
    assert not any(replica.needs_replacement for replica in policy.passes[-1][0].replicas)
    assert result.ready_replicas.min() == 7
    assert result.ready_replicas[-1] == 8


def test_cordoned_clouds_are_emptied_without_breaking_the_floor(name):
    regions = {"aws-east", "aws-west", "gcp-east", "gcp-west"}
    scenario = build_scenario(1, floor=8, min_regions=2, duration_s=1200)
    result, policy = run_policy(scenario, name, mark_first_fleet(100, regions))
    assert policy.count_final_replicas(lambda offering: offering.region).keys() == {
        "azure-east",
        "azure-west",
    }
    assert result.report.below_floor_s == 0


def test_inherited_fleet_is_kept_until_demand_is_measured(name):
    policy = create_scenario_policy(build_scenario(5), PolicyConfig(name))
    replicas = [Replica(str(index), OFFERINGS[index % 24], "ready", 0) for index in range(96)]
    for now in range(0, 2000, 10):
        assert policy.plan(Snapshot(now, replicas, None, [], set(), 100)).retirements == []
    assert policy.plan(Snapshot(2000, replicas, Demand(2000, 0, {}), [], set(), 100)).retirements


def test_invalid_stored_state_is_reported_and_ignored(name, caplog):
    policy = create_scenario_policy(build_scenario(5), PolicyConfig(name))
    policy.restore_state(b'{"forecast": 1}')
    assert "stored policy state is invalid" in caplog.text
    assert policy.plan(Snapshot(0, [], None, [], set(), 100)).launches


REPLICA_GROUPS = st.tuples(
    st.sampled_from(OFFERINGS),
    st.sampled_from(["launching", "loading", "ready", "ready"]),
    st.sampled_from([None, None, None, 1030.0]),
    st.sampled_from([False, False, True]),
    st.integers(1, 8),
)
EVENTS = st.builds(
    MarketEvent,
    st.floats(990, 1000),
    st.sampled_from(OFFERINGS),
    st.sampled_from(["launched", "refused", "preempted"]),
)
PROPERTY_SCENARIO = build_scenario(5, floor=6, min_regions=3)


@settings(max_examples=60)
@given(
    st.lists(REPLICA_GROUPS, max_size=20),
    st.lists(EVENTS, max_size=10),
    st.sets(st.sampled_from(OFFERINGS)),
    st.integers(0, 50),
    st.floats(0, 40_000),
)
def test_plan_is_valid_for_any_snapshot(name, groups, events, unavailable, launch_limit, stream_count):
    replicas = [
        Replica(f"{group}.{index}", offering, state, 980.0, deadline, needs_replacement)
        for group, (offering, state, deadline, needs_replacement, count) in enumerate(groups)
        for index in range(count)
    ]
    policy = create_scenario_policy(PROPERTY_SCENARIO, PolicyConfig(name))
    for now in (1000, 1010, 1200):
        demand = Demand(stream_count, 0, {"east": 1.0})
        plan = policy.plan(
            Snapshot(now, replicas, demand, events if now == 1000 else [], unavailable, launch_limit)
        )
        assert sum(launch.count for launch in plan.launches) <= launch_limit
        assert all(
            item.count > 0 and item.reason and item.offering not in unavailable for item in plan.launches
        )
        retired_ids = {retirement.slot_id for retirement in plan.retirements}
        assert len(retired_ids) == len(plan.retirements)
        serving = [item for item in replicas if item.state == "ready" and item.notice_deadline is None]
        remaining = Counter(item.offering.region for item in serving if item.slot_id not in retired_ids)
        assert remaining.total() >= min(len(serving), 6)
        assert len(remaining) >= min(len({item.offering.region for item in serving}), 3)
