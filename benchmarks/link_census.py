"""Counts the links of each agent and worker, by running every worker's real LinkSubset in 36 regions.

Run `python -m benchmarks.link_census 550:64 320:256` from the repository root. A case is REPLICAS:WORKERS.
No socket is opened. Every dial succeeds, and each worker has an equal part of the load.
"""

import argparse
import random
import statistics
from collections import Counter
from types import SimpleNamespace

from spotmesh.config.router import RouterConfig
from spotmesh.config.service import RegionConfig
from spotmesh.router.balancing.cells import CellPlanner
from spotmesh.router.directory import DirectoryUpdate, ReplicaEntry
from spotmesh.router.dispatch.subset import LinkSubset
from tests.support.control_plane.world import build_config

REGION_COUNT = 36
GEOGRAPHY_SHARES = {"us-east": 0.35, "us-west": 0.25, "europe": 0.25, "asia": 0.15}
ROUND_TRIPS_MS = {
    "us-east": {"us-west": 65, "europe": 80, "asia": 160},
    "us-west": {"europe": 140, "asia": 100},
    "europe": {"asia": 230},
}
WORKERS_PER_ROUTER = 8
RATED_STREAMS = 400
MAX_WORKER_STREAMS = 3125
UTILIZATION = 0.85
FLOOR_SHARE = 80 / 550


def build_global_config(replica_count, worker_count, **overrides):
    geographies = list(GEOGRAPHY_SHARES)
    regions = {
        f"r{index}": RegionConfig(
            f"cloud{index % 3}", geographies[index % 4], list("abc"), 10, 30, 30, "fake"
        )
        for index in range(REGION_COUNT)
    }
    routers = {
        f"router-{offset}-{index}": RouterConfig(
            region=f"r{offset}", address="", admin_address="", worker_count=WORKERS_PER_ROUTER
        )
        for offset, share in enumerate(GEOGRAPHY_SHARES.values())
        for index in range(max(1, round(share * worker_count / WORKERS_PER_ROUTER)))
    }
    return build_config(
        replica_count,
        regions=regions,
        routers=routers,
        round_trip_ms=ROUND_TRIPS_MS,
        min_ready_replicas=round(FLOOR_SHARE * replica_count),
        min_regions=3,
        **overrides,
    )


def list_entries(config, replica_count, first_region_replica_count):
    entries = []
    for name, region in config.regions.items():
        count = round(
            replica_count * GEOGRAPHY_SHARES[region.geography] * len(GEOGRAPHY_SHARES) / REGION_COUNT
        )
        if first_region_replica_count and not entries:
            count = first_region_replica_count
        entries += [ReplicaEntry(f"{name}-{index}", name, "") for index in range(count)]
    return entries


def create_subset(config, worker, stream_count, has_reuse):
    balancer = SimpleNamespace(
        keys=SimpleNamespace(has_reuse=has_reuse, has_seen_follow_up=has_reuse),
        links=[],
        mean_rated_streams=RATED_STREAMS,
        set_cell=lambda plan: None,
        get_utilization=lambda: (UTILIZATION, 0.0),
    )
    dispatcher = SimpleNamespace(
        balancer=balancer, reconnector=SimpleNamespace(), streams=range(stream_count)
    )
    return LinkSubset(config, worker, None, dispatcher)


def list_dialed_slot_ids(config, worker, update, stream_count, has_reuse):
    subset, dials = create_subset(config, worker, stream_count, has_reuse), []
    subset._dial_candidates = dials.append
    subset.apply_update(update)
    # The first call only estimates the fleet's size.
    subset.update_links()
    subset.update_links()
    return [candidate.entry.slot_id for candidate in dials[-1]]


def format_counts(counts):
    return f"min {min(counts)}, median {statistics.median_low(counts)}, max {max(counts)}"


def print_link_counts(replica_count, worker_count, first_region_replica_count):
    config = build_global_config(replica_count, worker_count)
    entries = list_entries(config, replica_count, first_region_replica_count)
    demand = {name: UTILIZATION * share * replica_count for name, share in GEOGRAPHY_SHARES.items()}
    update = DirectoryUpdate(entries, [], demand)
    workers = [(name, index) for name in config.routers for index in range(WORKERS_PER_ROUTER)]
    stream_count = min(MAX_WORKER_STREAMS, round(UTILIZATION * replica_count * RATED_STREAMS / len(workers)))
    updates = {name: CellPlanner(config, name).add_plan(update) for name in config.routers}
    for has_reuse in (True, False):
        links = [
            list_dialed_slot_ids(config, worker, updates[worker[0]], stream_count, has_reuse)
            for worker in workers
        ]
        agent_counts = Counter(slot_id for slot_ids in links for slot_id in slot_ids)
        print(
            f"{len(entries)} replicas, {len(workers)} workers, conversations {has_reuse}: "
            f"per agent {format_counts([agent_counts[entry.slot_id] for entry in entries])}; "
            f"per worker {format_counts(list(map(len, links)))}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="REPLICAS:WORKERS")
    parser.add_argument(
        "--first-region-replicas", type=int, help="overrides the first region's replica count"
    )
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for case in options.cases:
        random.seed(options.seed)
        print_link_counts(*map(int, case.split(":")), options.first_region_replicas)


if __name__ == "__main__":
    main()
