"""Chooses among machine sizes where a limit counts machines, as the floor and max_replicas do."""

import math

from spotmesh.policy.draft import FleetDraft
from spotmesh.policy.topology import Topology

SCARCE_SLOT_SHARE = 0.6
"""Beyond this share of max_replicas, a slot has a price, which grows until the largest type always wins."""


class SizePreference:
    def __init__(self, topology: Topology, max_replicas: int, floor_size: int) -> None:
        self._topology = topology
        self._max_replicas = max_replicas
        self._floor_size = max(floor_size, 1)
        self._min_units = min(topology.units)
        self._useful_units = math.inf

    def update_demand(self, demand_units: float) -> None:
        self._useful_units = max(demand_units / self._floor_size, self._min_units)

    def get_price_factor(self, pool: int, machine_count: float) -> float:
        """Return what the size of the pool's machines adds to their price per unit. With one type it is 1."""
        units, max_units = self._topology.units[pool], self._topology.max_units
        if self._min_units == max_units:
            return 1.0
        scarce_count = max(machine_count - SCARCE_SLOT_SHARE * self._max_replicas, 0.0)
        slot_price = scarce_count / max(self._max_replicas - machine_count, 0.5)
        # Capacity beyond the demand per machine of the floor stays idle.
        return max(units / self._useful_units, 1.0) * (1 + slot_price * (max_units / units - 1))

    def get_max_units(self, draft: FleetDraft, max_count: int) -> int:
        """Return the capacity of the fleet if it grows or shrinks to `max_count` machines."""
        counts = draft.held
        free_count = max_count - counts.total
        if free_count < 0:
            return math.floor(max_count * counts.mean_units)
        return math.ceil(counts.units + free_count * self._topology.max_units)
