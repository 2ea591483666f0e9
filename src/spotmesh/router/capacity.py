"""Derives a worker's flush interval, load and admission rate from its measured costs. No I/O.

At a flush interval F, a worker is busy for this share of the time:

    utilization(F) = slowdown * (request_cpu_share + round_cpu_s / F)

Its load is the utilization at the longest interval that keeps streams smooth, over MAX_UTILIZATION. It admits
requests at the rate that takes the CPU time which the sends leave, so the rate falls as streams accumulate.

A load above 1 has two causes, which call for opposite reactions. If demand has risen, refusing the excess
keeps the open streams smooth. If the machine has become slower, their gaps are long whatever is refused, and
every request can still meet its deadlines. So the rate leaves out the slowdown, and never falls below a
demand that the worker had room for. journal/overload-control.md has the alternatives.
"""

import math

from spotmesh.router.cost_meter import WINDOW_TICK_COUNT, Costs

MAX_UTILIZATION = 0.9
"""The rest of the core absorbs bursts of requests and variations of the machine's speed."""
BUSY_LOAD = 2 / 3
"""Below this a worker has room: its demand may grow by half before it reaches its limit."""
MAX_FLUSH_INTERVAL_S = 1.0
"""Of a slow worker. It delays an answer's end by half of the 2 s that a good request may lose."""


class CapacityModel:
    def __init__(self, token_interval_s: float) -> None:
        self.smooth_interval_s = 0.0
        """The router's max_flush_interval_s. If it is 0, so is flush_interval_s."""
        self.flush_interval_s = 0.0
        self.load = 0.0
        self.max_admission_rate = math.inf
        self._token_interval_s = token_interval_s
        self._baseline_count = self._baseline_rate = 0.0
        """The open streams and the admission rate when they last left room at the machine's full speed."""
        self._unchanged_tick_count = 0

    def update(self, costs: Costs) -> None:
        self.load = self._predict_utilization(costs, self.smooth_interval_s) / MAX_UTILIZATION
        if self.load / costs.slowdown < BUSY_LOAD:
            self.max_admission_rate = math.inf
            self._baseline_count = costs.stream_count
            # A slow worker reads requests in bursts, so the rate is a mean over several windows.
            self._baseline_rate += (costs.admission_rate - self._baseline_rate) / WINDOW_TICK_COUNT**2
        else:
            self.max_admission_rate = max(
                self._compute_affordable_rate(costs), self._get_baseline_rate(costs)
            )
        interval_s = self._choose_flush_interval_s(costs) if self.smooth_interval_s else 0.0
        self._unchanged_tick_count = (self._unchanged_tick_count + 1) * (interval_s == self.flush_interval_s)
        self.flush_interval_s = interval_s

    def _compute_affordable_rate(self, costs: Costs) -> float:
        spare_cpu_share = MAX_UTILIZATION - self._predict_send_cpu_share(costs, self.smooth_interval_s)
        # One more request in the window lets the rate rise from zero.
        return (costs.admission_rate + 1 / costs.duration_s) * spare_cpu_share / costs.request_cpu_share

    def _get_baseline_rate(self, costs: Costs) -> float:
        """Demand may use half of the room that the baseline left. A surge's refusals need the rest."""
        growth = (1 + 1 / BUSY_LOAD) / 2
        return growth * self._baseline_rate if costs.stream_count < growth * self._baseline_count else 0.0

    def _predict_send_cpu_share(self, costs: Costs, interval_s: float) -> float:
        return costs.round_cpu_s / max(interval_s, self._token_interval_s)

    def _predict_utilization(self, costs: Costs, interval_s: float) -> float:
        return costs.slowdown * (costs.request_cpu_share + self._predict_send_cpu_share(costs, interval_s))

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
