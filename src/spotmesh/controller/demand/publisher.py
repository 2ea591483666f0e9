"""Decides when routers are told of a change in the demand by geography. No I/O."""

import math

from spotmesh.config.service import ReplicaConfig
from spotmesh.policy.base import Demand
from spotmesh.protocol.geography_demand import GeographyDemand, encode_geography_demand

SMOOTHING_S = 20.0
MIN_CHANGE_SHARE = 0.02
"""Of the total demand. A change moves conversations away from their caches, so noise must cause none."""


class GeographyDemandPublisher:
    def __init__(self, replica: ReplicaConfig) -> None:
        self._replica = replica
        self._smoothed: GeographyDemand = {}
        self._published: GeographyDemand = {}
        self._updated_at = -math.inf

    def update_value(self, demand: Demand | None, now: float) -> bytes | None:
        """Return the new value of GEOGRAPHY_DEMAND_KEY, or None if the stored one is close enough."""
        if demand is None or not demand.geography_shares:
            return None
        replica_count = max(
            demand.stream_count / self._replica.rated_streams,
            demand.prompt_tokens_per_s / self._replica.prefill_tokens_per_s,
        )
        weight = -math.expm1((self._updated_at - now) / SMOOTHING_S)
        self._updated_at = now
        for name in self._smoothed.keys() | demand.geography_shares.keys():
            value = self._smoothed.get(name, 0.0)
            latest_value = replica_count * demand.geography_shares.get(name, 0.0)
            self._smoothed[name] = value + weight * (latest_value - value)
        change = sum(abs(value - self._published.get(name, 0.0)) for name, value in self._smoothed.items())
        if change <= MIN_CHANGE_SHARE * sum(self._smoothed.values()):
            return None
        self._published = dict(self._smoothed)
        return encode_geography_demand(self._published)
