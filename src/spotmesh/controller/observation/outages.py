"""Remembers the recent outages of replicas or zones, so that one that flaps is not counted."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field

RETENTION_S = 300.0
"""Outages are forgotten once there has been none for this long."""


@dataclass(slots=True)
class _Outages:
    observed_at: float
    durations_s: dict[float, float] = field(default_factory=dict)
    """By the start of each outage."""
    is_flapping: bool = False


class OutageHistory:
    def __init__(self) -> None:
        self.flapping_regions: dict[str, float] = {}
        """When a whole region was last seen in an outage that was not its first."""
        self._outages: dict[str, _Outages] = {}

    def record_outage(self, name: str, started_at: float, duration_s: float, now: float) -> None:
        outages = self._outages.setdefault(name, _Outages(now))
        outages.observed_at, outages.durations_s[started_at] = now, duration_s
        outages.is_flapping |= len(outages.durations_s) > 1

    def export_flapping_times(self) -> dict[str, float]:
        """Return the time of the last outage of each name that has had several."""
        return {name: item.observed_at for name, item in self._outages.items() if item.is_flapping}

    def restore_flapping_times(
        self, times: Mapping[str, float], region_times: Mapping[str, float], now: float
    ) -> None:
        """The times are from an earlier leader, whose clock may have been ahead."""
        self._outages = {name: _Outages(min(time, now), is_flapping=True) for name, time in times.items()}
        self.flapping_regions = {name: min(time, now) for name, time in region_times.items()}

    def remove_expired(self, now: float) -> None:
        self.flapping_regions = {
            name: time for name, time in self.flapping_regions.items() if now - time < RETENTION_S
        }
        self._outages = {
            name: item for name, item in self._outages.items() if now - item.observed_at < RETENTION_S
        }

    def is_flapping(self, name: str) -> bool:
        return name in self._outages and self._outages[name].is_flapping

    def get_total_duration(self, name: str) -> float:
        return sum(self._outages[name].durations_s.values()) if name in self._outages else 0.0

    def get_last_outage(self, name: str) -> tuple[float, float]:
        """Return when it started, and when it was last observed."""
        outages = self._outages.get(name, _Outages(-math.inf))
        return max(outages.durations_s, default=-math.inf), outages.observed_at
