"""Sums over a set of replicas: machines for the floor and max_replicas, units of capacity for the demand."""

from spotmesh.policy.topology import Topology


class Counts:
    """`base` covers the pools of Topology.is_base: spot, reserved, and on-demand that undercuts spot."""

    def __init__(self, topology: Topology, by_pool: list[int]) -> None:
        self._topology = topology
        region_count = len(topology.regions)
        self.total = 0
        self.by_pool = [0] * len(by_pool)
        self.by_region = [0] * region_count
        self.base_by_region = [0] * region_count
        self.units = self.base_units = self.spot_units = self.reserved_units = 0.0
        self.firm_units = 0.0
        """Base capacity that is never reclaimed."""
        self.units_by_pool = [0.0] * len(by_pool)
        self.units_by_region = [0.0] * region_count
        self.spot_units_by_region = [0.0] * region_count
        self.cost = self.base_cost = 0.0
        """Per hour, without the reservations."""
        for pool, count in enumerate(by_pool):
            if count:
                self.add_replicas(pool, count)

    @property
    def fallback_units(self) -> float:
        return self.units - self.base_units

    @property
    def mean_units(self) -> float:
        return self.units / self.total if self.total > 0 else 1.0

    def get_mean_units(self, regions: frozenset[int]) -> float:
        """A requirement counts machines, so it assumes the mean size of those in its regions."""
        count = sum(self.by_region[region] for region in regions)
        return (
            sum(self.units_by_region[region] for region in regions) / count if count > 0 else self.mean_units
        )

    def add_cost(self, pool: int, cost: float) -> None:
        self.cost += cost
        if self._topology.is_base[pool]:
            self.base_cost += cost

    def add_replicas(self, pool: int, count: int) -> None:
        topology = self._topology
        region, units = topology.region_by_pool[pool], count * topology.units[pool]
        self.total += count
        self.by_pool[pool] += count
        self.by_region[region] += count
        self.units += units
        self.units_by_pool[pool] += units
        self.units_by_region[region] += units
        self.add_cost(pool, count * topology.prices[pool])
        if topology.is_base[pool]:
            self.base_by_region[region] += count
            self.base_units += units
            self.firm_units += units * (pool >= topology.spot_pool_count)
        if pool < topology.spot_pool_count:
            self.spot_units += units
            self.spot_units_by_region[region] += units
        elif pool in topology.reserved_counts:
            self.reserved_units += units
