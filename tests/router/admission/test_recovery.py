"""An overload or a slowdown must not feed on the cache misses that it causes. In virtual time."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from benchmarks.goodput import events
from benchmarks.goodput.run import start_run
from spotmesh.sim.scenario import load_scenario

SCENARIO_FILE = Path(__file__).parents[3] / "examples/global-conversations.yaml"


def start_fleet(replica_count, worker_count, rated_streams, utilization):
    scenario = load_scenario(SCENARIO_FILE)
    replica = replace(scenario.replica, rated_streams=rated_streams, prefill_tokens_per_s=4000)
    rate = utilization * replica_count * replica.rated_streams / 8
    traffic = replace(
        scenario.traffic, requests_per_s=[(0.0, rate)], answer_limit=32_000, max_output_tokens=3000
    )
    return start_run(replace(scenario, replica=replica, traffic=traffic), replica_count, worker_count)


def compute_bad_share(intervals):
    return sum(each["bad"] for each in intervals) / sum(each["requests"] for each in intervals)


def test_large_fleet_recovers_within_20_s_of_an_overload():
    with start_fleet(replica_count=160, worker_count=12, rated_streams=50, utilization=0.75) as run:
        overload = run.play_intervals(events.multiply_traffic(run.fleet, run.clients, factor=4, for_s=5))
        recovery = run.play_intervals(20)
    assert overload[0]["refusals"] > overload[0]["requests"]
    assert compute_bad_share(recovery[-1:]) < 0.002


@pytest.mark.parametrize("event", ["starve-host", "slow-third"])
def test_slow_replicas_cause_no_refusals_on_a_fleet_with_room(event):
    with start_fleet(replica_count=12, worker_count=4, rated_streams=300, utilization=0.55) as run:
        slowdown = run.play_intervals(events.EVENTS[event](run.fleet, run.clients))
        recovery = run.play_intervals(15)
    assert sum(each["refused"] for each in slowdown) < 0.005 * sum(each["requests"] for each in slowdown)
    assert compute_bad_share(recovery[-1:]) < 0.005
