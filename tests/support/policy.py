"""Small generated scenarios, and a way to watch or alter what a policy sees in the offline simulator."""

import json
import random

import msgspec

from spotmesh.config.policy import PolicyConfig
from spotmesh.sim.offline.simulator import create_scenario_policy, simulate_scenario
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.events import Event
from spotmesh.sim.scenario.schema import RegionSpec, ReplicaSpec, ServiceSpec, TrafficSpec, ZoneSpec

POLICY_NAMES = ["risk", "spothedge", "even-spread", "on-demand"]
CLOUDS = ["aws", "gcp", "azure"]


def build_region(cloud, geography, zones, **overrides):
    settings = {
        "notice_s": 30,
        "reclaim_spread_s": 30,
        "spot_price": 10,
        "on_demand_price": 30,
        "on_demand_capacity": 80,
        "api_calls_per_s": 10,
        "api_burst": 50,
    }
    return RegionSpec(cloud=cloud, geography=geography, zones=zones, **settings | overrides)


def build_regions(spot_capacity=40, **overrides):
    """Return regions CLOUD-east and CLOUD-west for three clouds, each with zones a and b."""
    zones = {name: ZoneSpec(spot_capacity=spot_capacity) for name in "ab"}
    return {
        f"{cloud}-{geography}": build_region(cloud, geography, zones, **overrides)
        for cloud in CLOUDS
        for geography in ("east", "west")
    }


def build_scenario(
    demand=60,
    *,
    duration_s=900,
    load_time_s=120,
    floor=0,
    min_regions=1,
    max_replicas=1000,
    regions=None,
    events=(),
    rate_noise=0.02,
    origins=None,
    round_trip_ms=None,
):
    """`demand` is a count of replicas, or a list of (time_s, count) points."""
    regions = regions or build_regions()
    points = demand if isinstance(demand, list) else [(0, demand)]
    # A stream lasts 8 s and a replica is rated for 400, so one replica serves 50 requests/s.
    traffic = TrafficSpec(
        requests_per_s=[(time_s, 50.0 * count) for time_s, count in points],
        rate_noise=rate_noise,
        origins=origins or {region.geography: 1.0 for region in regions.values()},
        mean_output_tokens=234,
    )
    return Scenario(
        name="generated",
        seed=1,
        duration_s=duration_s,
        service=ServiceSpec(
            ttft_target_s=1.5, min_ready_replicas=floor, min_regions=min_regions, max_replicas=max_replicas
        ),
        replica=ReplicaSpec(
            load_time_s=load_time_s,
            rated_streams=400,
            tokens_per_s=30,
            first_token_s=0.2,
            prefill_tokens_per_s=1e6,
        ),
        clouds={},
        regions=regions,
        round_trip_ms=round_trip_ms or {},
        traffic=traffic,
        events=msgspec.convert(list(events), list[Event]),
    )


def build_reclaim(at_s, targets, fraction=1.0, over_s=2, for_s=1e6, **others):
    settings = {"at_s": at_s, "targets": targets, "fraction": fraction, "over_s": over_s, "for_s": for_s}
    return {"type": "reclaim", **settings, **others}


def build_stockout(at_s, targets, for_s, on_demand=False):
    return {"type": "stockout", "at_s": at_s, "targets": targets, "for_s": for_s, "on_demand": on_demand}


def write_trace(path, values, gap_s=300):
    path.write_text(json.dumps({"metadata": {"gap_seconds": gap_s}, "data": values}))
    return str(path)


def generate_on_off_values(seed, mean_up_samples, sample_count=600):
    generator = random.Random(seed)
    values = []
    while len(values) < sample_count:
        values += [1] * (2 + int(generator.expovariate(1 / mean_up_samples))) + [0] * generator.randint(1, 4)
    return values


class RecordingPolicy:
    """Keeps a copy of each snapshot and plan. `alter_snapshot` may return a changed snapshot."""

    def __init__(self, policy, alter_snapshot=None):
        self.policy = policy
        self.passes = []
        self._alter_snapshot = alter_snapshot or (lambda snapshot: snapshot)

    def plan(self, snapshot):
        replicas = [msgspec.structs.replace(replica) for replica in snapshot.replicas]
        snapshot = self._alter_snapshot(msgspec.structs.replace(snapshot, replicas=replicas))
        plan = self.policy.plan(snapshot)
        self.passes.append((snapshot, plan))
        return plan

    def list_launches(self, after_s=0):
        return [
            (snapshot.now, launch)
            for snapshot, plan in self.passes
            for launch in plan.launches
            if snapshot.now >= after_s
        ]

    def count_final_replicas(self, key):
        counts = {}
        for replica in self.passes[-1][0].replicas:
            counts[key(replica.offering)] = counts.get(key(replica.offering), 0) + 1
        return counts


def run_policy(scenario, name="risk", alter_snapshot=None, **settings):
    """Return the result of the simulation, and the RecordingPolicy."""
    policy = RecordingPolicy(create_scenario_policy(scenario, PolicyConfig(name, **settings)), alter_snapshot)
    return simulate_scenario(scenario, policy), policy
