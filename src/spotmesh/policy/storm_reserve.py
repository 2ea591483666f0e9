"""The headroom that storms need, and what each region adds to that need.

A storm takes most of its replicas before the first replacement has loaded, so the reserve must be ready
beforehand. Storms are too rare to learn their shape, so the loss follows from the configuration alone: the
number of regions, their notices and the load time.
"""

import math
from collections.abc import Sequence

import numpy as np

from spotmesh.config.service import FleetConfig
from spotmesh.policy.exposure import get_exposed_time_s
from spotmesh.policy.headroom import compute_loss_distribution, find_headroom
from spotmesh.policy.storm import WAVE_INTERVAL_S
from spotmesh.policy.topology import Topology

WAVE_FIFTHS = (1, 2, 3, 4)
"""A wave takes this many fifths of its region's spot replicas, each number equally often."""
RESERVE_SHARES = np.linspace(0, 1, 501)
HEADROOM_PER_REPLICA = 0.6
"""In a region of mean size and notice. It is the odds that a replica there is lost in a storm's shortfall."""
CLOUD_CORRELATION = 0.25
"""Between the losses of two regions of one cloud, which can reclaim in all its regions at once."""


class StormReserve:
    def __init__(self, config: FleetConfig, topology: Topology) -> None:
        self._topology = topology
        probabilities = [
            -math.expm1(-get_exposed_time_s(config.max_load_time_s, region.notice_s) / WAVE_INTERVAL_S)
            for region in topology.regions
        ]
        clouds = topology.cloud_by_region
        self._sibling_regions = [
            [other for other, other_cloud in enumerate(clouds) if other_cloud == cloud and other != region]
            for region, cloud in enumerate(clouds)
        ]
        even_fleet_exposure = sum(
            probability * (1 + CLOUD_CORRELATION * len(siblings)) / len(clouds) ** 2
            for probability, siblings in zip(probabilities, self._sibling_regions, strict=True)
        )
        self._region_weights = [HEADROOM_PER_REPLICA * item / even_fleet_exposure for item in probabilities]
        sources = [[(item / len(WAVE_FIFTHS), fifths) for fifths in WAVE_FIFTHS] for item in probabilities]
        distribution = compute_loss_distribution(sources, 5 * len(sources))
        remaining_shares = np.linspace(1, 0, len(distribution))
        self._unserved_shares = (
            np.maximum(1 - np.outer(1 + RESERVE_SHARES, remaining_shares), 0) @ distribution
        )

    def find_share(self, unserved_share: float) -> float:
        """Return the headroom, as a share of demand, with which a storm leaves `unserved_share` unserved."""
        index = find_headroom(self._unserved_shares, unserved_share)
        return float(RESERVE_SHARES[min(index, len(RESERVE_SHARES) - 1)])

    def get_headroom_per_replica(
        self, pool: int, units_by_region: Sequence[float], extra_units: float, fleet_size: float
    ) -> float:
        """Return the reserve that one more unit of demand needs if it runs in `pool`."""
        region = self._topology.region_by_pool[pool]
        sibling_units = sum(map(units_by_region.__getitem__, self._sibling_regions[region]))
        correlated_units = units_by_region[region] + extra_units + CLOUD_CORRELATION * sibling_units
        return self._region_weights[region] * correlated_units / fleet_size
