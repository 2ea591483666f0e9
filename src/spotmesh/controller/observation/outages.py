"""Remembers the recent outages of replicas, zones or regions, so that one that flaps is not counted."""

import math
from collections.abc import Mapping

RETENTION_S = 300.0
"""Outages are forgotten once there has been none for this long."""


class OutageHistory:
    def __init__(self) -> None:
        self.flapping_times: dict[str, float] = {}
        """By name, when it was last seen in an outage that was not its first."""
        self._outages: dict[str, tuple[float, dict[float, float]]] = {}
        """By name, when it was last seen in an outage, and the duration of each outage by its start."""

    def record_outage(self, name: str, started_at: float, duration_s: float, now: float) -> None:
        durations_s = self._outages.get(name, (now, {}))[1] | {started_at: duration_s}
        self._outages[name] = now, durations_s
        if len(durations_s) > 1 or name in self.flapping_times:
            self.flapping_times[name] = now

    def restore_flapping_times(self, times: Mapping[str, float], now: float) -> None:
        """`times` are from an earlier leader, whose clock may have been ahead."""
        self.flapping_times = {name: min(time, now) for name, time in times.items()}

    def remove_expired(self, now: float) -> None:
        self.flapping_times = {key: at for key, at in self.flapping_times.items() if now - at < RETENTION_S}
        self._outages = {name: item for name, item in self._outages.items() if now - item[0] < RETENTION_S}

    def get_total_duration(self, name: str) -> float:
        return sum(self._outages[name][1].values()) if name in self._outages else 0.0

    def get_last_outage(self, name: str) -> tuple[float, float]:
        """Return when it started, and when it was last observed."""
        observed_at, durations_s = self._outages.get(name, (-math.inf, {}))
        return max(durations_s, default=-math.inf), observed_at
