"""Demand that the operator announces."""

from datetime import datetime
from typing import Annotated
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import msgspec

from spotmesh.config.base import NonNegativeFloat, Section


class ScheduleConfig(Section, frozen=True, kw_only=True):
    replicas: NonNegativeFloat
    """The least demand during each window, in replicas of the default type at rated load."""
    duration_s: Annotated[float, msgspec.Meta(gt=0, le=366 * 86400)]
    cron: str | None = None
    """When recurring windows start."""
    start_time: datetime | None = None
    """When a single window starts."""
    time_zone: str = "UTC"
    """Of cron, and of a start_time without an offset."""

    def __post_init__(self) -> None:
        if (self.cron is None) == (self.start_time is None):
            raise ValueError("a schedule takes either cron or start_time")
        try:
            ZoneInfo(self.time_zone)
        except (ZoneInfoNotFoundError, ValueError, OSError):
            raise ValueError(f"time_zone {self.time_zone!r} is not a name like Europe/Berlin") from None
        self.find_start_after(0.0)

    def find_start_after(self, time: float) -> float | None:
        """Return the Unix time of the first window that starts after `time`, if there is one."""
        time_zone = ZoneInfo(self.time_zone)
        if self.start_time is not None:
            start = self.start_time.replace(tzinfo=self.start_time.tzinfo or time_zone).timestamp()
            return start if start > time else None
        from cronsim import CronSim, CronSimError  # Most processes have no cron expression to load it for.

        try:
            start_times = CronSim(self.cron or "", datetime.fromtimestamp(time, time_zone))
        except CronSimError as error:
            raise ValueError(f"cron {self.cron!r} is invalid: {error}") from None
        # In the hour that daylight saving repeats, the next match on the wall clock may be in the past.
        return next((item.timestamp() for item in start_times if item.timestamp() > time), None)
