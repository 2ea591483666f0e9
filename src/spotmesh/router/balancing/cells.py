"""Divides the replicas among geographies by their demand, and bounds the part that one router uses. No I/O.

A router's cell is the replicas on which its workers place conversations. The division depends only on the
configuration and the control store, so routers agree on it without talking to each other.
journal/decisions/cell-windows.md has the alternatives.
"""

import functools
import hashlib
import heapq
from collections import defaultdict
from collections.abc import Collection

from msgspec.structs import replace

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.geography_demand import GeographyDemand
from spotmesh.router.directory import CellPlan as CellPlan
from spotmesh.router.directory import DirectoryUpdate, ReplicaEntry

LINK_BUDGET_PER_REPLICA = 64
"""An agent pays for each link."""
MAX_CELL_WORKERS = LINK_BUDGET_PER_REPLICA
MAX_CELL_REPLICAS = 350
"""A worker pays for each link too. At 600, its token gaps exceed 250 ms."""
MIN_LINK_BUDGET = 8
"""However small the fleet, a worker keeps alternatives to a full or failed replica."""
MAX_LOCAL_UTILIZATION = 0.4
"""A geography borrows replicas only above this load, and never more than its share of the fleet."""
MIN_CELL_REPLICAS = 128
MIN_SHARED_REPLICAS = 16
"""A cell adds the nearest other replicas to its share. They take its overflow."""


@functools.lru_cache(maxsize=16_384)
def _hash_text(text: str) -> float:
    """Return a number from 0 to 1."""
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest()) / 2**64


def compute_link_budget(config: ServiceConfig, replica_count: int) -> int:
    """Return the links per worker at which the mean replica has LINK_BUDGET_PER_REPLICA.

    It caps the link counts that do not follow the load, which would link a small fleet to every worker.
    """
    worker_count = sum(router.worker_count for router in config.routers.values())
    return max(MIN_LINK_BUDGET, LINK_BUDGET_PER_REPLICA * replica_count // worker_count)


def _select_interval(lengths: dict[str, float], start: float, end: float) -> dict[str, float]:
    """Lay the items end to end, and return those that overlap the interval by more than a rounding error."""
    selected, position, start, end = {}, 0.0, round(start, 3), round(end, 3)
    for slot_id, length in lengths.items():
        if position < end and position + length > start:
            selected[slot_id] = length
        position += length
    return selected


class Cell:
    """A geography's share of the fleet is a ring, and each of its routers uses a window of that ring.

    The window is the whole ring unless that exceeds MAX_CELL_REPLICAS or MAX_CELL_WORKERS. Beyond them it
    narrows continuously, so a growing fleet moves only the conversations at the ends of a window.
    """

    def __init__(self, config: ServiceConfig, router_name: str) -> None:
        self._config = config
        self._geography = config.regions[config.routers[router_name].region].geography
        worker_counts = {
            name: router.worker_count
            for name, router in config.routers.items()
            if config.regions[router.region].geography == self._geography
        }
        self._worker_count = total_count = sum(worker_counts.values())
        self._min_width = worker_counts[router_name] / total_count
        """Windows of this width cover the ring exactly once."""
        preceding_count = sum(count for name, count in worker_counts.items() if name < router_name)
        self._center = preceding_count / total_count + self._min_width / 2
        self._sizes = {name: config.get_capacity_units(name) for name in config.machine_types}
        self._round_trips_s = {
            name: config.get_round_trip_s(self._geography, region.geography)
            for name, region in config.regions.items()
        }
        self._salt = f"{self._geography} 0"

    def compute_plan(self, entries: Collection[ReplicaEntry], demand: GeographyDemand) -> CellPlan:
        entries = [entry for entry in entries if entry.region in self._round_trips_s]
        share = self._select_share(entries, demand)
        width = min(MAX_CELL_WORKERS / self._worker_count, MAX_CELL_REPLICAS / max(1, len(share)))
        width = min(1.0, max(self._min_width, width))
        start = (self._center - width / 2) % 1 if width < 1 else 0.0
        ring = {slot_id: share[slot_id] for slot_id in sorted(share, key=self._get_position)}
        length = sum(ring.values())
        # A window may wrap around the end of the ring.
        share_slot_ids = frozenset(
            slot_id
            for offset in (start, start - 1)
            for slot_id in _select_interval(ring, offset * length, (offset + width) * length)
        )
        # The others begin where the window ends, so that different windows overflow to different replicas.
        others = [
            (
                self._round_trips_s[each.region],
                (self._get_position(each.slot_id) - start - width) % 1,
                each.slot_id,
            )
            for each in entries
            if each.slot_id not in share_slot_ids
        ]
        link_budget = compute_link_budget(self._config, len(entries))
        shared_count = min(MIN_SHARED_REPLICAS, link_budget // 4)
        other_count = max(shared_count, min(MIN_CELL_REPLICAS, link_budget) - len(share_slot_ids))
        other_ids = [slot_id for _, _, slot_id in heapq.nsmallest(other_count, others)]
        return CellPlan(share_slot_ids.union(other_ids), round(width * self._worker_count), share_slot_ids)

    def _get_position(self, slot_id: str) -> float:
        return _hash_text(self._salt + slot_id)

    def _select_share(self, entries: list[ReplicaEntry], demand: GeographyDemand) -> dict[str, float]:
        """Return the length of each replica of this geography's share, by slot ID.

        Each geography's replicas lie on a line in hash order, and each user of them gets an interval. So a
        change in demand or in the fleet changes only the ends of the intervals. A replica's length is its
        capacity in replicas of the default type, which is also the unit of demand.
        """
        lines: dict[str, dict[str, float]] = defaultdict(dict)
        for entry in entries:
            if not entry.has_notice:
                geography = self._config.regions[entry.region].geography
                lines[geography][entry.slot_id] = self._sizes.get(entry.machine_type, 1.0)
        share: dict[str, float] = {}
        intervals = self._assign_intervals({name: sum(line.values()) for name, line in lines.items()}, demand)
        for name, (start, end) in intervals.items():
            line = {slot_id: lines[name][slot_id] for slot_id in sorted(lines[name], key=_hash_text)}
            share |= _select_interval(line, start, end)
        return share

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


class CellPlanner:
    """Plans once for all workers of a router. In a worker, a large fleet's plan would stall the streams."""

    def __init__(self, config: ServiceConfig, router_name: str) -> None:
        self.plan: CellPlan | None = None
        self._cell = Cell(config, router_name)
        self._entries: dict[str, ReplicaEntry] = {}
        self._demand: GeographyDemand = {}

    def set_config(self, config: ServiceConfig, router_name: str) -> None:
        """The next call of add_plan() uses it."""
        self._cell = Cell(config, router_name)

    def add_plan(self, update: DirectoryUpdate) -> DirectoryUpdate:
        """Return update with the plan that follows from it and all earlier ones, if that plan is new."""
        for slot_id in update.removed_slot_ids:
            self._entries.pop(slot_id, None)
        self._entries.update((entry.slot_id, entry) for entry in update.added)
        if update.demand is not None:
            self._demand = update.demand
        previous_plan, self.plan = self.plan, self._cell.compute_plan(self._entries.values(), self._demand)
        return update if self.plan == previous_plan else replace(update, cell=self.plan)
