"""The demand that schedules announce for the time at which a replica launched now will serve."""

import math

from spotmesh.config.schedule import ScheduleConfig
from spotmesh.config.service import FleetConfig

LEAD_LOAD_TIMES = 1.15
LEAD_MARGIN_S = 30.0
"""With LEAD_LOAD_TIMES, covers slow loads, throttled launch calls and a fallback after refusals."""


class ScheduledDemand:
    def __init__(self, config: FleetConfig) -> None:
        self._config = config
        self._lead_s = LEAD_LOAD_TIMES * config.max_load_time_s + LEAD_MARGIN_S
        self._starts: dict[ScheduleConfig, tuple[float, float]] = {}
        """When each schedule was evaluated, and the start of its first window that had not ended then."""

    def get_replicas(self, now: float) -> float:
        """Return the largest demand of the windows that are open, or that start within the lead time."""
        schedules = self._config.schedules.values()
        return max(
            (item.replicas for item in schedules if self._get_start(item, now) <= now + self._lead_s),
            default=0.0,
        )

    def _get_start(self, schedule: ScheduleConfig, now: float) -> float:
        evaluated_at, start = self._starts.get(schedule, (math.inf, math.inf))
        if not evaluated_at <= now < start + schedule.duration_s:
            next_start = schedule.find_start_after(now - schedule.duration_s)
            start = math.inf if next_start is None else next_start
            self._starts[schedule] = now, start
        return start
