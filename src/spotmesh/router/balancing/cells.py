"""Divides the replicas among cells of routers, in proportion to their demand. No I/O.

The workers of a cell place conversations on the same replicas. The division depends only on the
configuration and the control store, so all workers compute the same one without talking to each other.
"""

import functools
import hashlib
import math
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.geography_demand import GeographyDemand
from spotmesh.router.directory import ReplicaEntry

MAX_CELL_WORKERS = 32
"""Bounds a replica's links. A worker's links are then bounded by the replicas that this many workers fill."""
LINK_BUDGET_PER_REPLICA = 64
"""An agent pays for each link, and divides its credit among them."""
MIN_LINK_BUDGET = 8
"""However small the fleet, a worker keeps alternatives to a full or failed replica."""
MAX_LOCAL_UTILIZATION = 0.4
"""A geography borrows replicas only above this load, and never more than its share of the fleet."""
MIN_CELL_REPLICAS = 128
MIN_SHARED_REPLICAS = 16
"""A cell adds the nearest other replicas to its share. They take its overflow."""


class CellPlan(NamedTuple):
    slot_ids: frozenset[str]
    worker_count: int
    share_slot_ids: frozenset[str]
    """Of slot_ids, the cell's own share. The others take its overflow."""


@functools.lru_cache(maxsize=16_384)
def _hash_text(text: str) -> bytes:
    return hashlib.blake2b(text.encode(), digest_size=8).digest()


def compute_link_budget(config: ServiceConfig, replica_count: int) -> int:
    """Return the links per worker at which the mean replica has LINK_BUDGET_PER_REPLICA.

    It caps the link counts that do not follow the load, which would link a small fleet to every worker.
    """
    worker_count = sum(router.worker_count for router in config.routers.values())
    return max(MIN_LINK_BUDGET, LINK_BUDGET_PER_REPLICA * replica_count // worker_count)


class Cell:
    """The routers of one geography, or a part of them if they have more than MAX_CELL_WORKERS workers."""

    def __init__(self, config: ServiceConfig, router_name: str) -> None:
        self._config = config
        self._geography = config.regions[config.routers[router_name].region].geography
        groups: list[dict[str, int]] = [{}]
        worker_counts = {
            name: router.worker_count
            for name, router in sorted(config.routers.items())
            if config.regions[router.region].geography == self._geography
        }
        total_count = sum(worker_counts.values())
        group_size = total_count / math.ceil(total_count / MAX_CELL_WORKERS)
        for name, count in worker_counts.items():
            size = sum(groups[-1].values())
            if size and (size >= group_size or size + count > MAX_CELL_WORKERS):
                groups.append({})
            groups[-1][name] = count
        index = next(index for index, group in enumerate(groups) if router_name in group)
        worker_count = sum(groups[index].values())
        self._worker_count = worker_count
        self._sizes = {name: config.get_capacity_units(name) for name in config.machine_types}
        self._name = f"{self._geography} {index}"
        start_count = sum(sum(group.values()) for group in groups[:index])
        self._share_range = (start_count / total_count, (start_count + worker_count) / total_count)

    def compute_plan(self, entries: Collection[ReplicaEntry], demand: GeographyDemand) -> CellPlan:
        """Each geography's replicas lie on a line in hash order, and each user of them gets an interval.

        So a change in demand or in the fleet changes only the ends of the intervals. A replica's length is
        its capacity in replicas of the default type, which is also the unit of demand.
        """
        lines: dict[str, dict[str, float]] = defaultdict(dict)
        others = []
        for entry in entries:
            if region := self._config.regions.get(entry.region):
                round_trip_s = self._config.get_round_trip_s(self._geography, region.geography)
                others.append((round_trip_s, _hash_text(self._name + entry.slot_id), entry.slot_id))
                if not entry.has_notice:
                    lines[region.geography][entry.slot_id] = self._sizes.get(entry.machine_type, 1.0)
        slot_ids: set[str] = set()
        intervals = self._assign_intervals({name: sum(line.values()) for name, line in lines.items()}, demand)
        for name, (start, end) in intervals.items():
            start, end = (round(start + share * (end - start), 3) for share in self._share_range)
            position = 0.0
            for slot_id in sorted(lines[name], key=_hash_text):
                next_position = position + lines[name][slot_id]
                if position < end and next_position > start:
                    slot_ids.add(slot_id)
                position = next_position
        share_slot_ids = frozenset(slot_ids)
        other_ids = [slot_id for _, _, slot_id in sorted(others) if slot_id not in slot_ids]
        link_budget = compute_link_budget(self._config, len(others))
        shared_count = min(MIN_SHARED_REPLICAS, link_budget // 2)
        slot_ids.update(other_ids[: max(shared_count, min(MIN_CELL_REPLICAS, link_budget) - len(slot_ids))])
        return CellPlan(frozenset(slot_ids), self._worker_count, share_slot_ids)

    def _assign_intervals(
        self, replica_counts: dict[str, float], demand: GeographyDemand
    ) -> dict[str, tuple[float, float]]:
        """Return this geography's interval on each geography's line. The nearest surplus is lent first."""
        total_demand = sum(demand.values())
        scale = min(1 / MAX_LOCAL_UTILIZATION, sum(replica_counts.values()) / (total_demand or 1.0))
        names = sorted(replica_counts.keys() | demand.keys())
        surplus = {name: replica_counts.get(name, 0) - scale * demand.get(name, 0.0) for name in names}
        ends: dict[str, float] = dict(replica_counts)
        intervals = {}
        pairs = [(lender, borrower) for lender in replica_counts for borrower in names]
        for lender, borrower in sorted(pairs, key=lambda pair: (self._config.get_round_trip_s(*pair), pair)):
            if (amount := min(surplus[lender], -surplus[borrower])) > 0:
                surplus[lender] -= amount
                surplus[borrower] += amount
                if borrower == self._geography:
                    intervals[lender] = (ends[lender] - amount, ends[lender])
                ends[lender] -= amount
        if self._geography in ends:
            intervals[self._geography] = (0.0, ends[self._geography])
        return intervals
