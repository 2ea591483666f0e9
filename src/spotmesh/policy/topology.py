"""Integer indexes for offerings, regions and clouds, so that a planning pass works on flat lists."""

import math
from collections.abc import Container

from spotmesh.config.service import FleetConfig
from spotmesh.protocol.slots import CAPACITY_TYPES, Offering

CAPACITY_RESOLUTION = 1 / 1024
"""Capacities are multiples of this power of 2, so that their sums and comparisons are exact."""


def list_offerings(config: FleetConfig) -> list[Offering]:
    """Return the spot offerings, then the on-demand ones, then the reservations, each by region."""
    purchases = [
        Offering(name, zone, capacity_type, machine_type)
        for capacity_type in CAPACITY_TYPES
        for name, region in config.regions.items()
        for machine_type in region.get_machine_types()
        for zone in region.get_zones(machine_type)
    ]
    return purchases + [
        Offering(name, item.zone, "on-demand", item.machine_type, item.reservation_id)
        for name, region in config.regions.items()
        for item in region.reservations
    ]


def can_buy_machines(config: FleetConfig, cordoned_regions: Container[str] = ()) -> bool:
    """Whether a region sells machines beyond its reservations."""
    return any(
        item.get_machine_types() for name, item in config.regions.items() if name not in cordoned_regions
    )


def get_configured_price(config: FleetConfig, offering: Offering) -> float:
    """Return what one more machine costs per hour. A reservation is paid for whether or not it is used."""
    if offering.reservation_id:
        return 0.0
    return config.regions[offering.region].get_price(offering.machine_type, offering.capacity_type)


class Topology:
    """A pool is the index of an offering. Capacity is in units: replicas of the default machine type."""

    def __init__(self, config: FleetConfig) -> None:
        self.region_names = list(config.regions)
        self.regions = list(config.regions.values())
        self.offerings = list_offerings(config)
        self.pool_by_offering = {offering: pool for pool, offering in enumerate(self.offerings)}
        count = self.spot_pool_count = sum(offering.capacity_type == "spot" for offering in self.offerings)
        self.spot_pools = range(count)
        self.on_demand_pools = range(count, 2 * count)
        reservations = [item for region in self.regions for item in region.reservations]
        self.reserved_counts = {
            2 * count + index: item.replica_count for index, item in enumerate(reservations)
        }
        """By reserved pool, the machines that fit."""

        region_indexes = {name: index for index, name in enumerate(config.regions)}
        self.region_by_pool = [region_indexes[offering.region] for offering in self.offerings]
        self.spot_pools_by_region = [
            [pool for pool in self.spot_pools if self.region_by_pool[pool] == region]
            for region in range(len(self.regions))
        ]
        self.clouds = sorted({region.cloud for region in self.regions})
        self.cloud_by_region = [self.clouds.index(region.cloud) for region in self.regions]

        machine_types = [offering.machine_type for offering in self.offerings]
        self.units = [
            max(math.floor(config.get_capacity_units(name) / CAPACITY_RESOLUTION), 1) * CAPACITY_RESOLUTION
            for name in machine_types
        ]
        """By pool, the capacity of one machine."""
        self.max_units = max(self.units)
        self.load_times_s = [config.get_replica_config(name).load_time_s for name in machine_types]
        self.prices = [get_configured_price(config, offering) for offering in self.offerings]
        """By pool, the current price per machine-hour."""
        self.is_base = [pool not in self.on_demand_pools for pool in range(len(self.offerings))]
        """By pool, whether the policy keeps its replicas. The others stand in until base pools sell."""

    def is_spot(self, pool: int) -> bool:
        return pool < self.spot_pool_count

    def get_unit_price(self, pool: int) -> float:
        return self.prices[pool] / self.units[pool]
