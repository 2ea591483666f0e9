"""Divides the replicas among cells of routers, in proportion to their demand. No I/O.

The workers of a cell hash conversations over the same replicas. The division depends only on the
configuration and the control store, so all workers compute the same one without talking to each other.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.geography_demand import GeographyDemand
from spotmesh.router.directory import ReplicaEntry

MAX_CELL_WORKERS = 32
"""Bounds a replica's links. A worker's links are then bounded by the replicas that this many workers fill."""
MAX_LOCAL_UTILIZATION = 0.2
"""A geography borrows replicas only above this load, and never more than its share of the fleet."""
MAX_SPANNED_REPLICAS = 256
"""Up to this fleet size, a worker links to every replica. The conversations of a lost replica are then spread
over all others, which keeps the cells balanced without moving any other conversation."""
VACANCY_LOAD_TIME_RANGE = (2, 5)
"""In such a fleet, a lost replica stays in the division for this many load times. Its removal moves
conversations, which the fleet can afford only one replica at a time, and after the replacements are warm."""


class CellPlan(NamedTuple):
    weights: dict[str, float]
    """By slot ID, the part of each replica that belongs to the cell, where it is above 0."""
    worker_count: int
    spans_fleet: bool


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
        self.plan = CellPlan({}, worker_count, True)
        self.expires_at = math.inf
        self._members: dict[str, tuple[ReplicaEntry, float]] = {}
        """Each with the time at which it is forgotten, which is infinite until it leaves the directory."""
        start_count = sum(sum(group.values()) for group in groups[:index])
        self._share_range = (start_count / total_count, (start_count + worker_count) / total_count)

    def update_plan(self, entries: Collection[ReplicaEntry], demand: GeographyDemand, now: float) -> CellPlan:
        """Call when the replicas or the demand change, and after expires_at."""
        for slot_id, (entry, expires_at) in list(self._members.items()):
            if expires_at == math.inf:
                lowest, highest = VACANCY_LOAD_TIME_RANGE
                factor = lowest + (highest - lowest) * zlib.crc32(slot_id.encode()) / 2**32
                expires_at = now + factor * self._config.replica.load_time_s
                self._members[slot_id] = (entry, expires_at)
            elif expires_at <= now:
                del self._members[slot_id]
        self._members |= {entry.slot_id: (entry, math.inf) for entry in entries}
        self.expires_at = min([expires_at for _, expires_at in self._members.values()], default=math.inf)
        if spans_fleet := len(entries) <= MAX_SPANNED_REPLICAS:
            weights = self._compute_weights([entry for entry, _ in self._members.values()], demand)
        else:
            # A replica under notice leaves the line at once, but keeps its weight for as long as it serves.
            weights = self._compute_weights([entry for entry in entries if not entry.has_notice], demand)
            for entry in entries:
                if entry.has_notice and entry.slot_id in self.plan.weights:
                    weights[entry.slot_id] = self.plan.weights[entry.slot_id]
        self.plan = CellPlan(weights, self.plan.worker_count, spans_fleet)
        return self.plan

    def _compute_weights(self, entries: list[ReplicaEntry], demand: GeographyDemand) -> dict[str, float]:
        """Each geography's replicas lie on a line in hash order, and each user of them gets an interval.

        So a change in demand or in the fleet changes only the weights at the ends of the intervals.
        """
        weights = {}
        lines: dict[str, list[str]] = defaultdict(list)
        for entry in entries:
            if region := self._config.regions.get(entry.region):
                lines[region.geography].append(entry.slot_id)
        intervals = self._assign_intervals({name: len(line) for name, line in lines.items()}, demand)
        for name, (start, end) in intervals.items():
            line = sorted(lines[name], key=lambda slot_id: (zlib.crc32(slot_id.encode()), slot_id))
            start, end = (start + share * (end - start) for share in self._share_range)
            for index in range(int(start), min(len(line), math.ceil(end))):
                if (weight := round(min(end, index + 1) - max(start, index), 3)) > 0:
                    weights[line[index]] = weight
        return weights

    def _assign_intervals(
        self, replica_counts: dict[str, int], demand: GeographyDemand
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
