"""Keeps the demand of API keys with a residency limit, and its headroom, inside their geographies.

Other demand may use that headroom, so the fleet's target does not change. It only binds where replicas run.
"""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

from spotmesh.config.service import FleetConfig
from spotmesh.policy.counts import Counts
from spotmesh.policy.floor import Requirement
from spotmesh.policy.forecast import Forecast

RISE_SMOOTHING_S = 10.0
"""A share falls with a time constant of one load time, because a retirement takes that long to undo."""
MIN_UNITS = 0.01
"""A limit that no key has any more is forgotten below this demand."""
MIN_REPLICAS = 2
"""Even without demand. A rare request must find a replica, also while another is being replaced."""


class Headroom(NamedTuple):
    """In units of capacity."""

    base: float
    fallback: float
    """The part that is worth buying at the on-demand price."""


HeadroomFunction = Callable[[frozenset[int], Forecast], Headroom]
"""Takes the regions that a demand may use, and that demand."""


class ResidentDemand:
    def __init__(self, config: FleetConfig) -> None:
        self.shares = dict(config.initial_resident_shares)
        """As in Demand.resident_shares, but smoothed."""
        self._geographies = [region.geography for region in config.regions.values()]
        self._load_time_s = config.max_load_time_s
        self._max_replicas = config.max_replicas
        self._observed_at: float | None = None

    def observe_shares(self, now: float, shares: Mapping[str, float], total_units: float) -> None:
        elapsed_s = 0.0 if self._observed_at is None else max(now - self._observed_at, 0.0)
        self._observed_at = now
        for name in self.shares.keys() | shares.keys():
            latest_share = shares.get(name, 0.0)
            share = self.shares.get(name, latest_share)
            smoothing_s = RISE_SMOOTHING_S if latest_share > share else self._load_time_s
            self.shares[name] = share - math.expm1(-elapsed_s / smoothing_s) * (latest_share - share)
            if name not in shares and self.shares[name] * total_units < MIN_UNITS:
                del self.shares[name]

    def build_requirements(
        self, forecast: Forecast, held: Counts, compute_headroom: HeadroomFunction
    ) -> tuple[list[Requirement], list[Requirement], list[Requirement]]:
        """Return what any capacity type must meet, the part that fits its share of max_replicas, and what the
        base pools should meet.
        """
        regions_by_name = {name: self._list_regions(name) for name in sorted(self.shares)}
        required, shares, preferred = [], [], []
        for name, regions in regions_by_name.items():
            # The demand of a narrower limit uses these regions too.
            share = min(
                sum(self.shares[each] for each, own in regions_by_name.items() if own <= regions), 1.0
            )
            if not regions or len(regions) == len(self._geographies):
                continue
            units = share * forecast.replicas
            headroom = compute_headroom(
                regions, forecast._replace(replicas=units, deviation=forecast.deviation * math.sqrt(share))
            )
            reason = f"residency: demand of {units:.1f} replicas must stay in {name}"
            mean_units = held.get_mean_units(regions)
            count = max(math.ceil((units + headroom.fallback) / mean_units), 1)
            required.append(Requirement(regions, count, 0, reason))
            shares.append(
                Requirement(regions, min(count, max(int(share * self._max_replicas), 1)), 0, reason)
            )
            count = max(math.ceil((units + headroom.base) / mean_units), MIN_REPLICAS)
            preferred.append(Requirement(regions, count, 0, f"{reason}, plus headroom of {headroom.base:g}"))
        return required, shares, preferred

    def _list_regions(self, name: str) -> frozenset[int]:
        geographies = name.split(",")
        return frozenset(region for region, each in enumerate(self._geographies) if each in geographies)
