"""The CPU time that one changed slot record costs a router's supervisor, and each of its workers.

python -m benchmarks.scale.slot_changes
"""

import random
import statistics
import time
from types import SimpleNamespace

from benchmarks.link_census import GEOGRAPHY_SHARES, build_global_config, create_subset, list_entries
from spotmesh.router.balancing.cells import CellPlanner
from spotmesh.router.directory import DirectoryUpdate


def measure_ms(function, *arguments):
    started_at = time.thread_time()
    result = function(*arguments)
    return result, 1000 * (time.thread_time() - started_at)


def print_times(replica_count):
    config = build_global_config(replica_count, 256)
    entries, name = list_entries(config, replica_count, None), next(iter(config.routers))
    demand = {geography: share * replica_count for geography, share in GEOGRAPHY_SHARES.items()}
    planner, subset = CellPlanner(config, name), create_subset(config, (name, 0), 1600, True)

    def open_links(candidates):
        for candidate in candidates:
            candidate.link = SimpleNamespace(revision="", is_open=False)

    subset._dial_candidates = open_links
    subset.apply_update(planner.add_plan(DirectoryUpdate(entries, [], demand)))
    subset.update_links()
    rows = []
    for entry in random.sample(entries, 50):
        update, plan_ms = measure_ms(planner.add_plan, DirectoryUpdate([], [entry.slot_id]))
        change_ms = measure_ms(subset.apply_update, update)[1] + measure_ms(subset.update_links)[1]
        rows.append((plan_ms, change_ms, measure_ms(subset.update_links)[1]))
    plan_ms, change_ms, tick_ms = map(statistics.median, zip(*rows, strict=True))
    print(
        f"{replica_count} replicas: supervisor {plan_ms:.1f} ms, "
        f"worker {change_ms:.2f} ms, worker without a change {tick_ms:.2f} ms"
    )


if __name__ == "__main__":
    for count in (600, 2400, 5000):
        print_times(count)
