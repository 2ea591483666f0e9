"""The two wall clocks by which a server judges a UUIDv7: its own, and the median of the routers'.

Each router has one vote. With an even number both medians count. This server's clock must not break
their tie, because it may share a host with half of them.
"""

import statistics
import time
from collections.abc import Callable
from typing import NamedTuple

from spotmesh.protocol.ledger import MAX_ID_LEAD_MS


class Clock(NamedTuple):
    get_wall_s: Callable[[], float] = time.time
    get_monotonic_s: Callable[[], float] = time.monotonic


SYSTEM_CLOCK = Clock()
CLOUD_RESOLUTION_MS = 1000
"""An HTTP Date header is rounded down to a second."""


class WallClocks:
    """An offset is a wall time less this process's monotonic time."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._router_offsets_s: list[float] = []
        self._all_router_offsets_s: list[float] = []
        self._cloud_offset_s: float | None = None
        self._agreed_offset_s: float | None = None
        """From the last time that all clocks agreed. It shows which of them has stepped since."""

    def set_router_offsets(self, offsets_s: list[float]) -> None:
        own_offset_s = self._clock.get_wall_s() - self._clock.get_monotonic_s()
        self._all_router_offsets_s = offsets_s
        medians = (statistics.median_low, statistics.median_high) if offsets_s else ()
        self._router_offsets_s = [get_median(offsets_s) for get_median in medians]
        if (
            medians
            and max(abs(item - own_offset_s) for item in self._router_offsets_s) <= MAX_ID_LEAD_MS / 1000
        ):
            self._agreed_offset_s = own_offset_s

    def set_cloud_time(self, time_s: float) -> None:
        self._cloud_offset_s = time_s - self._clock.get_monotonic_s()

    def correct_by_cloud(self, time_ms: int) -> int:
        """Return time_ms, or the cloud's time if that shows it to be slow."""
        if self._cloud_offset_s is None:
            return time_ms
        cloud_ms = int((self._clock.get_monotonic_s() + self._cloud_offset_s) * 1000)
        return cloud_ms + CLOUD_RESOLUTION_MS if cloud_ms > time_ms else time_ms

    def get_readings_ms(self) -> list[int]:
        """Return this server's time, then the routers' low and high median if they are known."""
        monotonic_s = self._clock.get_monotonic_s()
        times_s = [self._clock.get_wall_s(), *(monotonic_s + item for item in self._router_offsets_s)]
        return [int(time_s * 1000) for time_s in times_s]

    def get_times_ms(self) -> list[int]:
        """Like get_readings_ms(), but undo a step back that not all clocks have made."""
        times_ms = self.get_readings_ms()
        if len(times_ms) > 1 and self._agreed_offset_s is not None:
            agreed_ms = int((self._clock.get_monotonic_s() + self._agreed_offset_s) * 1000)
            if abs(max(times_ms) - agreed_ms) <= MAX_ID_LEAD_MS:
                return [max(time_ms, agreed_ms) for time_ms in times_ms]
        return times_ms

    def get_earliest_ms(self) -> int:
        return min(self.get_times_ms())

    def get_latest_ms(self) -> int:
        return max(self.get_times_ms())

    def get_latest_below_ms(self, limit_ms: int) -> int:
        """Return the latest time of this server or of any one router that does not exceed limit_ms, or 0."""
        monotonic_s = self._clock.get_monotonic_s()
        times_ms = [int((monotonic_s + offset_s) * 1000) for offset_s in self._all_router_offsets_s]
        times_ms += self.get_times_ms()
        return max((time_ms for time_ms in times_ms if time_ms <= limit_ms), default=0)

    def get_median_ms(self) -> int:
        return statistics.median_low(self.get_times_ms())

    def get_lag_ms(self) -> int:
        """Return how far this server is behind the routers."""
        times_ms = self.get_times_ms()
        return times_ms[-1] - times_ms[0]
