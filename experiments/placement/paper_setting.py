"""Runs the policies in the SpotHedge paper's setting: 3 replicas, 1 extra, no notices, prices 1 and 3."""

import argparse
import random
import statistics
from pathlib import Path

from msgspec.structs import replace

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy.factory import create_policy
from spotmesh.policy.spothedge import SpotHedgePolicy, SpotHedgeVariant
from spotmesh.sim.offline.simulator import simulate_scenario
from spotmesh.sim.scenario import Scenario, derive_fleet_config
from spotmesh.sim.scenario.schema import RegionSpec, ReplicaSpec, ServiceSpec, TrafficSpec, ZoneSpec
from spotmesh.sim.scenario.traces import load_trace

WINDOW_S = 86400
UNLIMITED = 100
PAPER_RULES = SpotHedgeVariant("random", float("inf"))


def build_scenario(trace_directory, window_index, load_time_s):
    traces = {path: load_trace(str(path)) for path in sorted(trace_directory.glob("*.json"))}
    trace_s = min(len(trace.data) * trace.metadata.gap_seconds for trace in traces.values())
    offset_s = random.Random(window_index).uniform(0, max(trace_s - WINDOW_S, 0))
    # Like the paper's artifact, take "1 available" as unlimited in a recording that probed with 1 machine.
    is_binary = max(max(trace.data) for trace in traces.values()) == 1
    zones_by_region = {}
    for path, trace in traces.items():
        capacity = UNLIMITED if is_binary else int(max(trace.data))
        zone = ZoneSpec(spot_capacity=capacity, trace=str(path), trace_offset_s=offset_s)
        zones_by_region.setdefault(path.stem[:-1].rstrip("-"), {})[path.stem[-1]] = zone
    regions = {
        name: RegionSpec(
            cloud="cloud",
            geography="world",
            zones=zones,
            notice_s=0,
            reclaim_spread_s=0,
            spot_price=1,
            on_demand_price=3,
            on_demand_capacity=UNLIMITED,
            api_calls_per_s=UNLIMITED,
            api_burst=UNLIMITED,
        )
        for name, zones in zones_by_region.items()
    }
    replica = ReplicaSpec(
        load_time_s=load_time_s,
        rated_streams=10**6,
        tokens_per_s=30,
        first_token_s=0,
        prefill_tokens_per_s=1e12,
    )
    scenario = Scenario(
        name=trace_directory.name,
        seed=window_index,
        duration_s=WINDOW_S,
        service=ServiceSpec(ttft_target_s=1, min_ready_replicas=0, min_regions=1, max_replicas=UNLIMITED),
        replica=replica,
        clouds={},
        regions=regions,
        traffic=TrafficSpec(requests_per_s=[(0, 1.0)], origins={"world": 1.0}),
    )
    rate = 2.99 / derive_fleet_config(scenario).initial_replicas
    return replace(scenario, traffic=replace(scenario.traffic, requests_per_s=[(0, rate)]))


def simulate_window(scenario, policy_config, variant):
    config = replace(derive_fleet_config(scenario), policy=policy_config)
    policy = (
        SpotHedgePolicy(config, scenario.seed, variant) if variant else create_policy(config, scenario.seed)
    )
    report = simulate_scenario(scenario, policy).report
    return 100 * (1 - report.shortfall_time_share), report.relative_cost * report.mean_needed_replicas / 3


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace_directories", type=Path, nargs="+", help="each has one recording's zones")
    parser.add_argument("--windows", type=int, default=10)
    arguments = parser.parse_args()
    spothedge = PolicyConfig("spothedge", extra_replicas=1)
    columns = {
        "SpotHedge, paper's rules": (spothedge, PAPER_RULES, 120),
        "SpotHedge, paper's rules, 360 s load": (spothedge, PAPER_RULES, 360),
        "SpotHedge, default": (spothedge, None, 120),
        "even spread": (PolicyConfig("even-spread"), None, 120),
        "risk": (PolicyConfig("risk"), None, 120),
    }
    for directory in arguments.trace_directories:
        for name, (policy_config, variant, load_time_s) in columns.items():
            scenarios = [build_scenario(directory, index, load_time_s) for index in range(arguments.windows)]
            availabilities, costs = zip(
                *(simulate_window(item, policy_config, variant) for item in scenarios), strict=True
            )
            availability, cost = statistics.mean(availabilities), statistics.mean(costs)
            print(f"{directory.name} {name:38} {availability:6.2f} / {cost:.3f}", flush=True)


if __name__ == "__main__":
    main()
