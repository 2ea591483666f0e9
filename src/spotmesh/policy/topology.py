"""Integer indexes for offerings, regions and clouds, so that a planning pass works on flat lists."""

from spotmesh.config.service import FleetConfig
from spotmesh.protocol.slots import CAPACITY_TYPES, Offering


class Topology:
    """A pool is the index of an offering. Spot pools come first, so a spot pool is also a zone index."""

    def __init__(self, config: FleetConfig) -> None:
        self.regions = list(config.regions.values())
        self.offerings = [
            Offering(name, zone, capacity_type)
            for capacity_type in CAPACITY_TYPES
            for name, region in config.regions.items()
            for zone in region.zones
        ]
        self.pool_by_offering = {offering: pool for pool, offering in enumerate(self.offerings)}
        self.zone_count = len(self.offerings) // 2
        self.spot_pools = range(self.zone_count)
        self.on_demand_pools = range(self.zone_count, 2 * self.zone_count)

        region_indexes = {name: index for index, name in enumerate(config.regions)}
        self.region_by_pool = [region_indexes[offering.region] for offering in self.offerings]
        self.zones_by_region = [
            [zone for zone in self.spot_pools if self.region_by_pool[zone] == region]
            for region in range(len(self.regions))
        ]
        self.clouds = sorted({region.cloud for region in self.regions})
        self.cloud_by_region = [self.clouds.index(region.cloud) for region in self.regions]
        self.prices = [
            config.regions[offering.region].get_price(offering.machine_type, offering.capacity_type)
            for offering in self.offerings
        ]

    def is_spot(self, pool: int) -> bool:
        return pool < self.zone_count
