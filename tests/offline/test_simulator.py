import numpy as np
import pytest

from spotmesh.config.base import ConfigError
from spotmesh.policy.base import Launch, Plan
from spotmesh.protocol.slots import Offering
from spotmesh.sim.offline.bound import compute_clairvoyant_cost
from spotmesh.sim.offline.simulator import simulate_scenario
from spotmesh.sim.scenario.schema import ZoneSpec
from tests.support.policy import (
    POLICY_NAMES,
    RecordingPolicy,
    build_reclaim,
    build_region,
    build_regions,
    build_scenario,
    run_policy,
    write_trace,
)

OFFERING = Offering("aws-east", "a", "spot")


class SingleLaunchPolicy:
    def __init__(self, count, at_s=-1e9):
        self._count, self._at_s = count, at_s

    def plan(self, snapshot):
        if snapshot.now < self._at_s or not self._count:
            return Plan([], [], 0, 0)
        launch, self._count = Launch(OFFERING, self._count, "test"), 0
        return Plan([launch], [], 0, 0)


def test_scores_match_a_calculation_by_hand():
    events = [build_reclaim(100, ["aws-east"], fraction=0.5, over_s=0)]
    scenario = build_scenario(0, floor=10, duration_s=1000, events=events)
    report = simulate_scenario(scenario, SingleLaunchPolicy(10)).report
    # Five replicas get a notice at 100 s, stop counting at 122 s and are billed until 130 s.
    assert report.unserved_per_million == pytest.approx(1e6 * 5 * 878 / 10_000)
    assert report.relative_cost == pytest.approx((5 * 1000 + 5 * 130) / 10_000 / 3)
    assert report.served_cost_with_flex == pytest.approx((5 * 1000 + 5 * 130) / (5 * 1000 + 5 * 122) / 3)
    assert report.below_floor_s == 878


def test_launches_obey_the_rate_limit_the_load_time_and_the_capacity():
    regions = build_regions(spot_capacity=30, api_calls_per_s=1, api_burst=10)
    scenario = build_scenario(10, regions=regions, duration_s=300, load_time_s=24)
    result = simulate_scenario(scenario, SingleLaunchPolicy(35, at_s=100))
    assert list(result.ready_replicas[[123, 124, 134, 299]]) == [0, 10, 20, 30]
    assert result.report.counts["refused_calls"] == 1


def test_policy_sees_neither_future_demand_nor_a_reclaim_before_its_notice():
    demand = [(200, 10), (200.001, 100)]
    events = [build_reclaim(100, ["aws-east"], over_s=90)]
    policy = RecordingPolicy(SingleLaunchPolicy(10))
    simulate_scenario(build_scenario(demand, rate_noise=0, events=events, duration_s=300), policy)
    for snapshot, _ in policy.passes:
        if snapshot.demand is not None and snapshot.now <= 200:
            assert snapshot.demand.stream_count == pytest.approx(4000, rel=0.15)
        assert all((item.notice_deadline or -1e9) <= snapshot.now + 30 for item in snapshot.replicas)
    assert policy.passes[-1][0].demand.stream_count == pytest.approx(40_000, rel=0.03)


@pytest.mark.parametrize("name", ["risk", "spothedge"])
def test_same_seed_gives_the_same_run(name):
    scenario = build_scenario(events=[build_reclaim(50, ["gcp"], fraction=0.5, over_s=60)], duration_s=400)
    first, second = (run_policy(scenario, name)[0] for _ in range(2))
    assert first.report == second.report
    assert np.array_equal(first.ready_replicas, second.ready_replicas)


def test_fault_that_needs_real_processes_is_refused():
    scenario = build_scenario(events=[{"type": "kill", "at_s": 5, "for_s": 1, "role": "router", "count": 1}])
    with pytest.raises(ConfigError, match="`kill` event at 5 s"):
        run_policy(scenario)


def test_scenario_without_any_need_is_refused():
    with pytest.raises(ConfigError, match="no traffic and no floor"):
        run_policy(build_scenario(0))


def test_clairvoyant_bound_pays_on_demand_only_while_spot_cannot_be_ready(tmp_path):
    trace = write_trace(tmp_path / "trace.json", [1, 0, 1], gap_s=1000)
    regions = {"only": build_region("aws", "east", {"a": ZoneSpec(spot_capacity=30, trace=trace)})}
    scenario = build_scenario(0, floor=10, regions=regions, duration_s=3000)
    # Spot serves 60 s into the outage (spread and notice), and needs 120 s to load after it.
    bound = compute_clairvoyant_cost(scenario)
    assert bound == pytest.approx((1060 + 1940 / 3) / 3000)
    for name in POLICY_NAMES:
        report = run_policy(scenario, name)[0].report
        assert report.relative_cost > bound
