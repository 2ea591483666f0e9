"""Remembers the recent network outages of replicas or zones, so that one that flaps is not counted."""

from dataclasses import dataclass, field

RETENTION_S = 300.0
"""Outages are forgotten once there has been none for this long."""


@dataclass(slots=True)
class _Outages:
    observed_at: float
    durations_s: dict[float, float] = field(default_factory=dict)
    """By the start of each outage."""


class OutageHistory:
    def __init__(self) -> None:
        self.flapping_regions: dict[str, float] = {}
        """When a whole region was last seen in an outage that was not its first."""
        self._outages: dict[str, _Outages] = {}

    def record_outage(self, name: str, started_at: float, duration_s: float, now: float) -> None:
        outages = self._outages.setdefault(name, _Outages(now))
        outages.observed_at, outages.durations_s[started_at] = now, duration_s

    def remove_expired(self, now: float) -> None:
        self.flapping_regions = {
            name: time for name, time in self.flapping_regions.items() if now - time < RETENTION_S
        }
        self._outages = {
            name: item for name, item in self._outages.items() if now - item.observed_at < RETENTION_S
        }

    def count_outages(self, name: str) -> int:
        return len(self._outages[name].durations_s) if name in self._outages else 0

    def get_total_duration(self, name: str) -> float:
        return sum(self._outages[name].durations_s.values()) if name in self._outages else 0.0
