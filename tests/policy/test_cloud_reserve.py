"""The floor's reserve for the loss of a cloud, when max_replicas is below twice the floor."""

from collections import Counter

import pytest

from tests.support.policy import build_reclaim, build_scenario, build_stockout, run_policy

FLOOR = 4


def count_outside_largest_cloud(snapshot):
    counts = Counter(item.offering.region.partition("-")[0] for item in snapshot.replicas)
    return counts.total() - max(counts.values())


@pytest.mark.parametrize("name", ["risk", "spothedge"])
@pytest.mark.parametrize("max_replicas", [6, 7, 8])
def test_reserve_returns_after_a_short_spot_stockout(name, max_replicas):
    events = [build_reclaim(30, [cloud], for_s=20, notice_s=0) for cloud in ("gcp", "azure")]
    scenario = build_scenario(1, duration_s=600, floor=FLOOR, max_replicas=max_replicas, events=events)
    _, policy = run_policy(scenario, name)
    assert count_outside_largest_cloud(policy.passes[-1][0]) >= FLOOR


@pytest.mark.parametrize(("floor", "max_replicas"), [(4, 6), (4, 7), (20, 30), (20, 34)])
def test_fleet_that_filled_one_cloud_regains_the_reserve_without_missing_the_floor(floor, max_replicas):
    clouds = ["gcp", "azure"]
    events = [build_stockout(0, clouds, 400, on_demand=True), build_reclaim(1, clouds, for_s=400, notice_s=0)]
    scenario = build_scenario(1, duration_s=3000, floor=floor, max_replicas=max_replicas, events=events)
    result, policy = run_policy(scenario)
    assert result.ready_replicas[200:].min() >= floor
    assert count_outside_largest_cloud(policy.passes[-1][0]) >= floor
    assert not policy.list_launches(after_s=2000)
