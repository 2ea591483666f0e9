"""Divides the replicas among cells of routers, in proportion to their demand. No I/O.

The workers of a cell hash conversations over the same replicas. The division depends only on the
configuration and the control store, so all workers compute the same one without talking to each other.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.geography_demand import GeographyDemand
from spotmesh.router.directory import ReplicaEntry

MAX_CELL_WORKERS = 32
"""Bounds a replica's links. A worker's links are then bounded by the replicas that this many workers fill."""
MAX_LOCAL_UTILIZATION = 0.2
"""A geography borrows replicas only above this load, and never more than its share of the fleet."""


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
        self.worker_count = sum(groups[index].values())
        start_count = sum(sum(group.values()) for group in groups[:index])
        self._share_range = (start_count / total_count, (start_count + self.worker_count) / total_count)

    def compute_weights(
        self, entries: Iterable[ReplicaEntry], demand: GeographyDemand, previous_weights: Mapping[str, float]
    ) -> dict[str, float]:
        """Return the part of each replica that belongs to this cell, by slot ID, where it is above 0.

        Each geography's replicas lie on a line in hash order, and each user of them gets an interval. So a
        change in demand or in the fleet changes only the weights at the ends of the intervals.
        A replica under notice leaves the line at once, but keeps its weight for as long as it serves.
        """
        weights = {}
        lines: dict[str, list[str]] = defaultdict(list)
        for entry in entries:
            if entry.has_notice:
                if entry.slot_id in previous_weights:
                    weights[entry.slot_id] = previous_weights[entry.slot_id]
            elif region := self._config.regions.get(entry.region):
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
