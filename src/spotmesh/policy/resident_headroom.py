"""The risk policy's headroom for demand that can use only some regions, which pool less risk than all."""

import math

from msgspec.structs import replace

from spotmesh.config.service import FleetConfig
from spotmesh.policy.counts import Counts
from spotmesh.policy.exposure import Exposure
from spotmesh.policy.forecast import Forecast
from spotmesh.policy.residency import Headroom
from spotmesh.policy.sizing import HeadroomSizer
from spotmesh.policy.storm import StormDetector
from spotmesh.policy.topology import Topology

RESIZE_INTERVAL_S = 5.0


class ResidentHeadroom:
    """Sizes a fleet that has only `regions`, as the whole fleet is sized."""

    def __init__(self, config: FleetConfig, topology: Topology, regions: frozenset[int]) -> None:
        names = [topology.region_names[region] for region in sorted(regions)]
        own_config = replace(config, regions={name: config.regions[name] for name in names})
        self._sizer = HeadroomSizer(own_config, Topology(own_config))
        self._topology = topology
        self._regions = regions
        self._sized_at = -math.inf

    def compute_headroom(
        self,
        now: float,
        exposure: Exposure,
        storm: StormDetector,
        held: Counts,
        forecast: Forecast,
        price_ratio: float,
    ) -> Headroom:
        sizer, topology = self._sizer, self._topology
        if not 0 <= now - self._sized_at < RESIZE_INTERVAL_S:
            self._sized_at, sizer.price_ratio = now, price_ratio
            pools = [pool for pool, region in enumerate(topology.region_by_pool) if region in self._regions]
            firm_units = sum(
                held.units_by_pool[pool]
                for pool in pools
                if topology.is_base[pool] and not topology.is_spot(pool)
            )
            spot_units = [held.units_by_pool[pool] * (pool in pools) for pool in topology.spot_pools]
            sizer.update_headroom(now, exposure, storm, spot_units, firm_units, forecast, None)
        return Headroom(sizer.headroom, sizer.fallback_headroom)
