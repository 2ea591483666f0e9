"""Keeps replicas close enough to where the demand comes from."""

import math
from collections.abc import Sequence

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Demand
from spotmesh.policy.counts import Counts
from spotmesh.policy.floor import Requirement

ROUND_TRIP_BUDGET_SHARE = 0.5
"""Of the time that ttft_target_s leaves after first_token_s. The rest is for the prefill queue."""
SMOOTHING_S = 60.0
PREFERENCE_WEIGHT = 0.5
"""Price premium per share of the fleet that a geography has in excess, at a round trip of the full budget."""
PREFERENCE_WEIGHT_PER_CACHED_SHARE = 20.0
"""Times cached_token_share, it adds to that weight. A conversation waits for the replica that has its cache,
so a round trip shortens the prefill queue that it can accept. Other requests take any short queue."""
MAX_PREMIUM = 0.09
"""Bounds the premium and the discount. Together they stay below MIN_MOVE_SAVING, so distance alone moves no
running replica (journal/decisions/geographic-placement.md)."""


class Locality:
    def __init__(self, config: FleetConfig) -> None:
        self._geographies = [region.geography for region in config.regions.values()]
        budget_s = ROUND_TRIP_BUDGET_SHARE * max(config.ttft_target_s - config.replica.first_token_s, 1e-3)
        self._reachable_regions: dict[str, frozenset[int]] = {}
        self._round_trip_loads: dict[str, float] = {}
        """By geography, the mean round trip to the regions beyond a local one, as a share of the budget."""
        for origin in self._geographies:
            loads = [config.get_round_trip_s(origin, other) / budget_s for other in self._geographies]
            self._reachable_regions[origin] = frozenset(
                region
                for region, load in enumerate(loads)
                if load <= 1 or self._geographies[region] == origin
            )
            local_load = config.get_round_trip_s(origin, origin) / budget_s
            extra_load = sum(max(load - local_load, 0.0) for load in loads) / len(loads)
            self._round_trip_loads[origin] = min(extra_load, 1.0)
        self._regions = {
            origin: [region for region, name in enumerate(self._geographies) if name == origin]
            for origin in self._round_trip_loads
        }
        self._target_units: dict[str, float] = {}
        self._fleet_units = 1.0
        self._shares: dict[str, float] = {}
        self._cached_share = 0.0
        self._observed_at = -math.inf

    def observe_demand(self, now: float, demand: Demand) -> None:
        if geography_shares := demand.geography_shares:
            self._cached_share = demand.cached_token_share
            weight = -math.expm1(-max(now - self._observed_at, 0.0) / SMOOTHING_S)
            self._observed_at = now
            for name in self._round_trip_loads:
                share = self._shares.get(name, 0.0)
                self._shares[name] = share + weight * (geography_shares.get(name, 0.0) - share)

    def update_targets(self, fleet_units: float) -> None:
        """Divide `fleet_units` among the geographies by their observed demand."""
        self._fleet_units = max(fleet_units, 1.0)
        self._target_units = {name: fleet_units * share for name, share in self._shares.items()}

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

    def get_price_factor(self, region: int, units_by_region: Sequence[float], extra_units: float) -> float:
        """Return a factor above 1 if the region's geography, with `extra_units` more, exceeds its share."""
        if not self._target_units:
            return 1.0
        geography = self._geographies[region]
        units = sum(map(units_by_region.__getitem__, self._regions[geography])) + extra_units
        excess_share = (units - self._target_units[geography]) / self._fleet_units
        weight = PREFERENCE_WEIGHT + PREFERENCE_WEIGHT_PER_CACHED_SHARE * self._cached_share
        premium = weight * self._round_trip_loads[geography] * excess_share
        return 1 + MAX_PREMIUM * math.tanh(premium / MAX_PREMIUM)
