"""Smooths a worker's load for its siblings and for load balancers. No I/O."""

import math
import statistics
from collections import deque

from spotmesh.router.admission.cost_meter import MEAN_TICK_COUNT, TICK_INTERVAL_S, WINDOW_TICK_COUNT
from spotmesh.router.admission.worker_capacity import BUSY_LOAD, CapacityModel

_MAX_LOAD = 10 * BUSY_LOAD
"""Balancers take whole percents, so a higher load would only delay the recovery."""


class LoadHistory:
    def __init__(self) -> None:
        self.mean_load = 0.0
        self._peak_load = 0.0
        """Rises within a window, and falls over several of a balancer's polls to prevent oscillation."""
        self._delay_loads = deque([0.0] * WINDOW_TICK_COUNT, maxlen=WINDOW_TICK_COUNT)

    def get_weight(self) -> float:
        """Return 1 while the worker has room.

        A balancer that follows it leaves the worker about the load at which it still tolerates a stall.
        """
        return (BUSY_LOAD / max(BUSY_LOAD, self.mean_load, self._peak_load)) ** 2

    def record_tick(self, capacity: CapacityModel, is_at_limit: bool, loop_lag_s: float) -> None:
        """A timer that is half a tick late counts as full load: the cost model sees only stops in sends."""
        self._delay_loads.append(delay_load := max(is_at_limit, 2 * loop_lag_s / TICK_INTERVAL_S))
        decay = math.exp(-(1 + loop_lag_s / TICK_INTERVAL_S) / MEAN_TICK_COUNT)
        load = min(_MAX_LOAD, max(capacity.load, delay_load))
        self.mean_load = load + (self.mean_load - load) * decay
        # The median ignores a single stall, after which the worker is as fast as before.
        load = min(_MAX_LOAD, max(capacity.stall_safe_load, statistics.median(self._delay_loads)))
        self._peak_load = load + max(0.0, self._peak_load - load) * decay
