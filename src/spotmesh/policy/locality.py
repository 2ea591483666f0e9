"""Keeps replicas close enough to where the demand comes from."""

import math
from collections.abc import Mapping, Sequence

from spotmesh.config.service import FleetConfig
from spotmesh.policy.counts import Counts
from spotmesh.policy.floor import Requirement

ROUND_TRIP_BUDGET_SHARE = 0.5
"""Of the time that ttft_target_s leaves after first_token_s. The rest is for the prefill queue."""
SMOOTHING_S = 60.0
PREFERENCE_WEIGHT = 0.5
"""Price premium per share of the fleet that a geography has in excess, at a round trip of the full budget."""


class Locality:
    def __init__(self, config: FleetConfig) -> None:
        self._geographies = [region.geography for region in config.regions.values()]
        budget_s = ROUND_TRIP_BUDGET_SHARE * max(config.ttft_target_s - config.replica.first_token_s, 1e-3)
        self._reachable_regions: dict[str, frozenset[int]] = {}
        self._weights: dict[str, float] = {}
        for origin in self._geographies:
            loads = [config.get_round_trip_s(origin, other) / budget_s for other in self._geographies]
            self._reachable_regions[origin] = frozenset(
                region
                for region, load in enumerate(loads)
                if load <= 1 or self._geographies[region] == origin
            )
            self._weights[origin] = PREFERENCE_WEIGHT * min(sum(loads) / len(loads), 1.0)
        self._shares: dict[str, float] = {}
        self._observed_at = -math.inf

    def observe_shares(self, now: float, geography_shares: Mapping[str, float]) -> None:
        if geography_shares:
            weight = -math.expm1(-max(now - self._observed_at, 0.0) / SMOOTHING_S)
            self._observed_at = now
            for name in self._weights:
                share = self._shares.get(name, 0.0)
                self._shares[name] = share + weight * (geography_shares.get(name, 0.0) - share)

    def build_requirements(self, units: float, held: Counts) -> list[Requirement]:
        """Return, for demand that only some regions can serve in time, its share of `units`."""
        requirements = []
        for origin in self._shares:
            regions = self._reachable_regions[origin]
            if len(regions) < len(self._geographies):
                share = sum(
                    share for name, share in self._shares.items() if self._reachable_regions[name] <= regions
                )
                reason = f"demand from {origin} needs replicas within reach of the TTFT target"
                mean_units = held.get_mean_units(regions)
                requirements.append(Requirement(regions, round(share * units / mean_units), 0, reason))
        return requirements

    def get_price_factors(self, counts_by_region: Sequence[float]) -> list[float]:
        """Return a factor per region, above 1 where the fleet's share exceeds the demand's."""
        total_count = sum(counts_by_region)
        if not self._shares or not total_count:
            return [1.0] * len(self._geographies)
        excess_shares = {name: -share for name, share in self._shares.items()}
        for name, count in zip(self._geographies, counts_by_region, strict=True):
            excess_shares[name] += count / total_count
        return [1 + self._weights[name] * excess_shares[name] for name in self._geographies]
