"""Derives a worker's flush interval, load and stream limit from its measured costs. No I/O.

At a flush interval F, a worker is busy for this share of the time:

    utilization(F) = slowdown * (request_cpu_share + round_cpu_s / F)

Its load is the utilization at the longest interval that keeps streams smooth, over MAX_UTILIZATION. A load above
1 has two causes, which call for opposite reactions. If demand has risen, refusing the excess keeps the open
streams smooth. If the machine has become slower, their gaps are long whatever is refused, and every request can
still meet its deadlines. So the stream limit leaves out the slowdown, and never falls below a stream count that
the worker had room for. journal/overload-control.md has the alternatives.
"""

import math

from spotmesh.router.cost_meter import WINDOW_TICK_COUNT, Costs

MAX_UTILIZATION = 0.8
"""The rest of the core absorbs bursts of requests and variations of the machine's speed."""
BUSY_LOAD = 0.75
"""Below this a worker has room: its demand may grow by a third before it reaches its limit."""
MAX_FLUSH_INTERVAL_S = 1.0
"""Of a slow worker. It delays an answer's end by half of the 2 s that a good request may lose."""


class CapacityModel:
    def __init__(self, token_interval_s: float) -> None:
        self.smooth_interval_s = 0.0
        """The router's max_flush_interval_s. If it is 0, so is flush_interval_s."""
        self.flush_interval_s = 0.0
        self.load = 0.0
        self.stream_limit = math.inf
        self._token_interval_s = token_interval_s
        self._baseline_count = 0.0
        """The streams that the worker had room for when it last was not busy."""
        self._unchanged_tick_count = 0

    def update(self, costs: Costs) -> None:
        self.load = self._predict_utilization(costs, self.smooth_interval_s) / MAX_UTILIZATION
        cpu_load = self.load / costs.slowdown
        if cpu_load < BUSY_LOAD:
            self._baseline_count = costs.stream_count / BUSY_LOAD
            self.stream_limit = math.inf
        else:
            self.stream_limit = max(1.0, costs.stream_count / cpu_load, self._baseline_count)
        interval_s = self._choose_flush_interval_s(costs) if self.smooth_interval_s else 0.0
        self._unchanged_tick_count = (self._unchanged_tick_count + 1) * (interval_s == self.flush_interval_s)
        self.flush_interval_s = interval_s

    def _predict_utilization(self, costs: Costs, interval_s: float) -> float:
        send_cpu_share = costs.round_cpu_s / max(interval_s, self._token_interval_s)
        return costs.slowdown * (costs.request_cpu_share + send_cpu_share)

    def _find_interval_s(self, costs: Costs, utilization: float) -> float:
        """Return the shortest interval with at most this utilization, in whole token intervals."""
        if self._predict_utilization(costs, 0.0) <= utilization:
            return 0.0
        if self._predict_utilization(costs, MAX_FLUSH_INTERVAL_S) >= utilization:
            return MAX_FLUSH_INTERVAL_S
        interval_s = costs.round_cpu_s / (utilization / costs.slowdown - costs.request_cpu_share)
        return math.ceil(interval_s / self._token_interval_s) * self._token_interval_s

    def _choose_flush_interval_s(self, costs: Costs) -> float:
        """Lengthen the interval at once, and shorten it once per window, as its effect is measured."""
        current_s, step_s = self.flush_interval_s, self._token_interval_s
        target_utilization = BUSY_LOAD * MAX_UTILIZATION
        # Beyond the smooth interval only if a round takes that long anyway.
        required_s = max(
            min(self.smooth_interval_s, self._find_interval_s(costs, target_utilization)),
            self._find_interval_s(costs, 1.0) if self.load * MAX_UTILIZATION > 1 else 0.0,
        )
        if required_s >= current_s or self._unchanged_tick_count < WINDOW_TICK_COUNT:
            return max(required_s, current_s)
        if current_s > self.smooth_interval_s:
            return max(required_s, self.smooth_interval_s)
        # Frames also cost more at a shorter interval, so assume that every cost grows with their rate.
        if self._predict_utilization(costs, current_s) * (1 + step_s / current_s) < target_utilization:
            return max(required_s, (round(current_s / step_s) - 1) * step_s)
        return current_s
