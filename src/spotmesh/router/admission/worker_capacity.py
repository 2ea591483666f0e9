"""Derives a worker's flush interval, load and admission rate from its measured costs. No I/O.

At a flush interval F, a worker is busy for this share of the time:

    utilization(F) = slowdown * (request_cpu_share + round_cpu_s / F)

Its load is the utilization at the longest interval that keeps streams smooth, over MAX_UTILIZATION. It admits
requests at the rate that takes the spare CPU time, so the rate falls as streams accumulate.

A load above 1 has two causes, which call for opposite reactions. In a surge, refusing the excess keeps the
open streams smooth. Under its baseline demand the machine is slow, and every request can still meet its
deadlines at a longer interval. journal/decisions/overload-control.md has the alternatives.
"""

import math
from collections import deque

from spotmesh.router.admission.cost_meter import MEAN_TICK_COUNT, TICK_INTERVAL_S, WINDOW_TICK_COUNT, Costs
from spotmesh.router.admission.fair_share import HISTORY_WINDOW_S

MAX_UTILIZATION = 0.8
"""The rest of the core absorbs bursts of requests and variations of the machine's speed."""
BUSY_LOAD = 0.75
"""Below this a worker has room: its demand may grow by a third before it reaches its limit."""
MAX_FLUSH_INTERVAL_S = 1.0
"""Of a slow worker. It delays an answer's end by half of the 2 s that a good request may lose."""
TARGET_TOKEN_GAP_S = 0.135
"""The flush interval plus a token interval. With a poll's delay, it leaves 100 of 250 ms for stalls."""
_HALF_RESERVE = (1 - MAX_UTILIZATION) / 2
RATED_STREAMS = 3000
"""The least baseline, and the load that docs/scaling.md sizes a worker for. A worker that starts on a slow
machine has no history by which to tell this load from a surge."""
RATED_REQUESTS_PER_S = 500
"""The rate of that load, with its room. Up to it, only measured delays refuse a request."""


class CapacityModel:
    def __init__(self, token_interval_s: float) -> None:
        self.smooth_interval_s = 0.0
        """The longest interval of a worker that keeps up. If it is 0, so is flush_interval_s."""
        self.flush_interval_s = 0.0
        self.load = 0.0
        self.max_admission_rate = math.inf
        self.is_surge = False
        """The open streams exceed the baseline by more than a worker with room could take."""
        self._token_interval_s = token_interval_s
        self._baseline_count: float = RATED_STREAMS
        """The fewest open streams in the last period of HISTORY_WINDOW_S that had no refusal."""
        self._stream_counts: deque[float] = deque(maxlen=round(HISTORY_WINDOW_S / TICK_INTERVAL_S))
        self._mean_rate = self._mean_request_cpu_share = 0.0
        """Over the last few windows without a limit on the rate, and hence without the cost of refusals."""
        self._mean_count = 0.0
        self._steady_tick_count = 0
        """Since the last surge or steep rise of the open streams, with which one begins."""
        self._saturated_tick_count = 0
        self._unchanged_tick_count = 0

    @property
    def min_admission_rate(self) -> float:
        return 0 if self.is_surge else RATED_REQUESTS_PER_S

    @property
    def _is_demand_steady(self) -> bool:
        """Only then does a high load mean a slow machine, and justify long gaps."""
        return self._steady_tick_count >= MEAN_TICK_COUNT

    def update(self, costs: Costs, demand_count: float, backlog_s: float, is_refusing: bool) -> None:
        """demand_count is the open streams, without those that the worker took over from siblings."""
        self.load = self._predict_utilization(costs, self.smooth_interval_s) / MAX_UTILIZATION
        self._saturated_tick_count = (self._saturated_tick_count + 1) * (self.load * MAX_UTILIZATION > 1)
        is_limiting = is_refusing and self.max_admission_rate < math.inf
        self._update_baseline(demand_count, is_refusing)
        self._update_steadiness(demand_count, is_limiting)
        self._update_admission_rate(costs, is_limiting)
        interval_s = self._choose_flush_interval_s(costs, backlog_s) if self.smooth_interval_s else 0.0
        self._unchanged_tick_count = (self._unchanged_tick_count + 1) * (interval_s == self.flush_interval_s)
        self.flush_interval_s = interval_s

    def _update_baseline(self, stream_count: float, is_refusing: bool) -> None:
        if is_refusing:
            self._stream_counts.clear()
        self._stream_counts.append(stream_count)
        if len(self._stream_counts) == self._stream_counts.maxlen:
            self._baseline_count = max(RATED_STREAMS, min(self._stream_counts))
        self.is_surge = stream_count > self._baseline_count / BUSY_LOAD

    def _update_steadiness(self, stream_count: float, is_limiting: bool) -> None:
        self._mean_count += (stream_count - self._mean_count) / MEAN_TICK_COUNT
        is_steady = not self.is_surge and stream_count <= self._mean_count / BUSY_LOAD
        # While a surge is being refused, the open streams are steady only because of the limit.
        is_steady &= self._is_demand_steady or not is_limiting
        self._steady_tick_count = self._steady_tick_count + 1 if is_steady else 0

    def _update_admission_rate(self, costs: Costs, is_limiting: bool) -> None:
        """Withheld CPU time does not count. Its estimate is noisy, and measured delays judge it better."""
        interval_s = MAX_FLUSH_INTERVAL_S if self._is_demand_steady else self.smooth_interval_s
        cpu_share = self._predict_utilization(costs, interval_s) / costs.slowdown
        if cpu_share < BUSY_LOAD * MAX_UTILIZATION and not is_limiting:
            gain = 1 / MEAN_TICK_COUNT
            self._mean_rate += gain * (costs.admission_rate - self._mean_rate)
            self._mean_request_cpu_share += gain * (costs.request_cpu_share - self._mean_request_cpu_share)
            self.max_admission_rate = math.inf
            return
        # One more request in the window lets the rate rise from zero.
        requests_per_cpu_s = max(
            (costs.admission_rate + 1 / costs.duration_s) / costs.request_cpu_share,
            self._mean_rate / (self._mean_request_cpu_share or math.inf),
        )
        max_cpu_share = MAX_UTILIZATION + (_HALF_RESERVE if self._is_demand_steady else 0)
        spare_rate = (max_cpu_share - cpu_share) * requests_per_cpu_s
        # A saturated core does not show how far demand exceeds it, so decreases add up from tick to tick.
        rate = costs.admission_rate if spare_rate > 0 else min(costs.admission_rate, self.max_admission_rate)
        self.max_admission_rate = max(self.min_admission_rate, rate + spare_rate)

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

    def _find_long_interval_s(self, costs: Costs, backlog_s: float) -> float:
        """Return 0 unless gaps are long anyway. From then on, keep a long interval until there is room."""
        current_s, step_s = self.flush_interval_s, self._token_interval_s
        if current_s > self.smooth_interval_s:
            is_needed = self.load > 1
        else:
            # A worker that has most of its core may only be working off a burst, such as reconnects.
            is_saturated = self._saturated_tick_count > (0 if costs.slowdown > 2 else MEAN_TICK_COUNT)
            is_needed = is_saturated and backlog_s > self.smooth_interval_s / 2
        if not (is_needed and self._is_demand_steady):
            return 0.0
        # Once the sends take this little, a longer interval would cost gaps and save nothing.
        useful_s = math.ceil(costs.slowdown * costs.round_cpu_s / _HALF_RESERVE / step_s) * step_s
        delayed_s = current_s + backlog_s // step_s * step_s
        return min(useful_s, delayed_s, self._find_interval_s(costs, MAX_UTILIZATION))

    def _choose_flush_interval_s(self, costs: Costs, backlog_s: float) -> float:
        """Lengthen the interval at once, and shorten it in steps, as the effect of each is measured."""
        current_s, smooth_s, step_s = self.flush_interval_s, self.smooth_interval_s, self._token_interval_s
        # Sends are merged from half of the full load, since agents and clients also pay for each one.
        # The last smooth steps leave less of a gap for stalls, so they wait for a higher utilization.
        last_step_s = (max(1, min(round(smooth_s / step_s), int(TARGET_TOKEN_GAP_S / step_s))) - 1) * step_s
        required_s = max(
            min(last_step_s, self._find_interval_s(costs, MAX_UTILIZATION / 2)),
            min(smooth_s, self._find_interval_s(costs, MAX_UTILIZATION + _HALF_RESERVE)),
            self._find_long_interval_s(costs, backlog_s),
        )
        if costs.last_tick_s > MAX_FLUSH_INTERVAL_S / 2:
            # Frames may arrive faster than they are read. The costs would then be known too late to act.
            required_s = max(required_s, smooth_s, min(MAX_FLUSH_INTERVAL_S, 2 * current_s))
        if required_s >= current_s:
            return required_s
        if current_s > smooth_s:
            if self._unchanged_tick_count < WINDOW_TICK_COUNT:
                return current_s
            return max(required_s, smooth_s, current_s / 2 if self.load > BUSY_LOAD else 0.0)
        # Frames also cost more at a shorter interval, so assume that every cost grows with their rate.
        utilization = self._predict_utilization(costs, current_s) * (1 + step_s / current_s)
        is_last_step = current_s > last_step_s
        max_utilization = MAX_UTILIZATION + _HALF_RESERVE if is_last_step else MAX_UTILIZATION / 2
        if utilization < max_utilization and self._unchanged_tick_count >= MEAN_TICK_COUNT:
            return max(required_s, (round(current_s / step_s) - 1) * step_s)
        return current_s
