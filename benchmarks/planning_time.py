"""Times planning passes for 2,000 replicas in 100 zones: from an empty fleet, steady, and after a loss."""

import argparse
import statistics
import time

from spotmesh.config.policy import PolicyConfig
from spotmesh.config.service import FleetConfig, RegionConfig, ReplicaConfig
from spotmesh.policy.base import Demand, MarketEvent, Replica, Snapshot
from spotmesh.policy.factory import create_policy

DEMAND_REPLICAS = 1900
RATED_STREAMS = 400


def build_config(policy_name):
    regions = {
        f"region-{index}": RegionConfig(
            cloud=f"cloud-{index % 3}",
            geography=f"geography-{index % 4}",
            zones=list("abcd"),
            spot_price=9 + index % 3,
            on_demand_price=30,
            notice_s=30,
            provider="market",
        )
        for index in range(25)
    }
    return FleetConfig(
        min_ready_replicas=320,
        min_regions=3,
        max_replicas=4800,
        initial_replicas=DEMAND_REPLICAS,
        replica=ReplicaConfig(360, RATED_STREAMS, 30, 0.2, 160_000),
        regions=regions,
        policy=PolicyConfig(policy_name),
    )


def time_passes(policy_name):
    """Return the fleet's size, and the CPU milliseconds of the slowest pass of each kind."""
    policy, durations_ms = create_policy(build_config(policy_name), 0), {}

    def run_pass(kind, now, replicas, stream_count, events=()):
        demand = Demand(stream_count, 0, {f"geography-{index}": 0.25 for index in range(4)})
        snapshot = Snapshot(now, replicas, demand, events, set(), 4800 - len(replicas))
        started_at = time.thread_time()
        plan = policy.plan(snapshot)
        durations_ms[kind] = max(durations_ms.get(kind, 0), 1000 * (time.thread_time() - started_at))
        return plan

    stream_count = DEMAND_REPLICAS * RATED_STREAMS
    launches = run_pass("empty fleet", 0, [], stream_count).launches
    offerings = [launch.offering for launch in launches for _ in range(launch.count)]
    replicas = [Replica(str(index), offering, "ready", 0) for index, offering in enumerate(offerings)]
    for now in range(10, 200, 10):
        run_pass("steady", now, replicas, stream_count)
    is_lost = [int(replica.offering.region.split("-")[1]) % 3 == 0 for replica in replicas]
    events = [
        MarketEvent(200, item.offering, "preempted")
        for item, lost in zip(replicas, is_lost, strict=True)
        if lost
    ]
    survivors = [item for item, lost in zip(replicas, is_lost, strict=True) if not lost]
    run_pass("cloud lost", 200, survivors, stream_count, events)
    for now in range(210, 700, 10):
        run_pass("demand falls by 90%", now, replicas, stream_count / 10)
    return len(replicas), durations_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    repeat_count = parser.parse_args().repeats
    for policy_name in ("risk", "spothedge"):
        results = [time_passes(policy_name) for _ in range(repeat_count)]
        print(f"{policy_name}, {results[0][0]} replicas")
        for kind in results[0][1]:
            durations_ms = [durations[kind] for _, durations in results]
            median_ms = statistics.median(durations_ms)
            print(f"  {kind:22} median {median_ms:6.1f} ms, worst {max(durations_ms):6.1f} ms")


if __name__ == "__main__":
    main()
