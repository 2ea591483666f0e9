"""Remembers the recent network outages of each replica, so that one that flaps is not counted. No I/O."""

from dataclasses import dataclass, field

RETENTION_S = 300.0
"""A replica's outages are forgotten once it has had none for this long."""


@dataclass(slots=True)
class _Outages:
    observed_at: float
    durations_s: dict[float, float] = field(default_factory=dict)
    """By the time of the last report before each outage."""


class OutageHistory:
    def __init__(self) -> None:
        self.flapping_regions: dict[str, float] = {}
        """When a whole region was last seen in an outage that was not its first."""
        self._outages: dict[str, _Outages] = {}

    def record_outage(self, slot_id: str, reported_at: float, duration_s: float, now: float) -> None:
        outages = self._outages.setdefault(slot_id, _Outages(now))
        outages.observed_at, outages.durations_s[reported_at] = now, duration_s

    def remove_expired(self, now: float) -> None:
        self.flapping_regions = {
            name: time for name, time in self.flapping_regions.items() if now - time < RETENTION_S
        }
        self._outages = {
            slot_id: item for slot_id, item in self._outages.items() if now - item.observed_at < RETENTION_S
        }

    def count_outages(self, slot_id: str) -> int:
        return len(self._outages[slot_id].durations_s) if slot_id in self._outages else 0

    def get_total_duration(self, slot_id: str) -> float:
        return sum(self._outages[slot_id].durations_s.values()) if slot_id in self._outages else 0.0
