"""Chooses among machine sizes where a limit counts machines, as the floor and max_replicas do."""

import math

from spotmesh.policy.draft import FleetDraft
from spotmesh.policy.floor import can_remove_replica
from spotmesh.policy.precedence import Guarantee
from spotmesh.policy.requirements import FleetRequirements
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


def free_slots_for_larger_machines(
    draft: FleetDraft, requirements: FleetRequirements, demand_units: float, max_count: int
) -> None:
    """In a full fleet that lacks capacity, retire the smallest machines if larger ones are on sale."""
    topology, missing_units = draft.topology, demand_units - draft.ready.units
    if missing_units <= 0 or draft.retirements or draft.outdated_replicas:
        return
    largest_units = draft.get_largest_units()
    for units, pool in sorted(
        (units, pool) for pool, units in enumerate(topology.units) if units < largest_units
    ):
        while (
            missing_units > 0
            and len(draft.retirements) < max_count
            and draft.ready_replicas[pool]
            and pool not in topology.reserved_counts
            and can_remove_replica(requirements.floor, draft.ready.by_region, topology.region_by_pool[pool])
            and requirements.can_release(draft, pool)
        ):
            draft.retire_ready(pool, "frees a slot at max_replicas for a larger machine", Guarantee.FLOOR)
            missing_units -= largest_units - units
