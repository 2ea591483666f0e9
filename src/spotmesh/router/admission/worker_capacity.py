"""Derives a worker's flush interval, load and admission rate from its measured costs. No I/O.

At a flush interval F, a worker is busy for this share of the time:

    utilization(F) = slowdown * (request_cpu_share + round_cpu_s / F)

Its load is the utilization at the longest interval that keeps streams smooth, over MAX_UTILIZATION. It admits
requests at the rate that takes the spare CPU time, so the rate falls as streams accumulate.

A load above 1 has two causes, which call for opposite reactions. In a surge, refusing the excess keeps the
open streams smooth. Under its baseline demand the machine is slow, and every request can still meet its
deadlines at a longer interval. journal/decisions/overload-control.md has the alternatives, and
journal/decisions/stall-tolerance.md the choice of the interval.
"""

import math
from collections import deque

from spotmesh.router.admission.cost_meter import MEAN_TICK_COUNT, TICK_INTERVAL_S, WINDOW_TICK_COUNT, Costs
from spotmesh.router.admission.fair_share import HISTORY_WINDOW_S
from spotmesh.router.admission.takeover import Takeover
from spotmesh.router.scheduling.client_poller import TIME_SLICE_S
from spotmesh.router.scheduling.poll_pacer import POLL_INTERVAL_S
from spotmesh.router.scheduling.send_queue import MAX_TOKEN_GAP_S

MAX_UTILIZATION = 0.8
"""The rest of the core absorbs bursts of requests and variations of the machine's speed."""
BUSY_LOAD = 0.75
"""Below this a worker has room: its demand may grow by a third before it reaches its limit."""
MAX_FLUSH_INTERVAL_S = 1.0
"""Of a slow worker. It delays an answer's end by half of the 2 s that a good request may lose."""
TOLERATED_STALL_S = 0.15
"""Of any one process on a token's path, while its worker has no more than the load that it is sized for."""
STALL_SAFE_INTERVAL_S = MAX_TOKEN_GAP_S - TOLERATED_STALL_S - POLL_INTERVAL_S
_HALF_RESERVE = (1 - MAX_UTILIZATION) / 2
RATED_STREAMS = 3000
"""The least baseline: about twice the load that a worker is sized for, as after the loss of a neighbor. A
worker that starts on a slow machine has no history by which to tell this load from a surge."""
RATED_REQUESTS_PER_S = 500
"""The rate of that load, with its room. Up to it, only measured delays refuse a request."""


class CapacityModel:
    def __init__(self, token_interval_s: float) -> None:
        self.smooth_interval_s = 0.0
        """The longest interval of a worker that keeps up. If it is 0, so is flush_interval_s."""
        self.flush_interval_s = 0.0
        self.load = 0.0
        self.stall_safe_load = 0.0
        """Like load, at STALL_SAFE_INTERVAL_S."""
        self.is_machine_slow = False
        """stall_safe_load is above 1, and over half of the CPU time is withheld. Demand alone, which other
        routers have too, never sets it."""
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
        self._takeover = Takeover()
        self._required_intervals_s: deque[float] = deque(maxlen=WINDOW_TICK_COUNT)

    @property
    def min_admission_rate(self) -> float:
        return 0 if self.is_surge else RATED_REQUESTS_PER_S

    @property
    def _is_demand_steady(self) -> bool:
        """Only then does a high load mean a slow machine, and justify long gaps."""
        return self._steady_tick_count >= MEAN_TICK_COUNT

    def record_reconnect(self) -> None:
        self._takeover.reconnect_count += 1

    def update(self, costs: Costs, demand_count: float, backlog_s: float, is_refusing: bool) -> None:
        """demand_count is the open streams, without those that the worker took over from siblings."""
        actual_costs = costs
        costs, demand_count = self._takeover.discount_tick(actual_costs, demand_count)
        self.load = self._predict_utilization(costs, self.smooth_interval_s) / MAX_UTILIZATION
        self.stall_safe_load = self._predict_utilization(costs, STALL_SAFE_INTERVAL_S) / MAX_UTILIZATION
        self.is_machine_slow = self.stall_safe_load > 1 and costs.slowdown > 2
        self._saturated_tick_count = (self._saturated_tick_count + 1) * (self.load * MAX_UTILIZATION > 1)
        is_limiting = is_refusing and self.max_admission_rate < math.inf
        self._update_baseline(demand_count, is_refusing)
        self._update_steadiness(demand_count, is_limiting)
        self._update_admission_rate(costs, is_limiting)
        if self.smooth_interval_s:
            self.flush_interval_s = self._choose_flush_interval_s(actual_costs, backlog_s)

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
            (costs.admission_rate + 1 / costs.duration_s) / (costs.request_cpu_share or math.inf),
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

    def _round_up_interval_s(self, interval_s: float) -> float:
        """Return whole token intervals. A single one would merge nothing, so it becomes 0."""
        step_count = math.ceil(interval_s / self._token_interval_s)
        return step_count * self._token_interval_s if step_count > 1 else 0.0

    def _find_smooth_interval_s(self, costs: Costs, round_s: float) -> float:
        """An interval adds to every stall, so it exceeds STALL_SAFE_INTERVAL_S only if the sends need that.

        Withheld time lengthens it only to round_s, the gap that the send queue's own merging would cause.
        Contention counts in full, since fewer flushes leave CPU time to the agents and clients that cause it.
        """
        # Agents, clients and the network also pay for each flush, so only a light worker merges nothing.
        # While it merges, one frame serves several flushes, so the prediction is up to a half too low.
        max_light_share = MAX_UTILIZATION / (8 if self.flush_interval_s else 4)
        is_light = self._predict_utilization(costs, 0.0) / costs.slowdown < max_light_share
        # Subtracting a step rounds down.
        stall_safe_s = 0.0 if is_light else STALL_SAFE_INTERVAL_S - self._token_interval_s
        # A round of sends should end a time slice before the next begins.
        unsaturated_s = _compute_round_s(costs, 1 / costs.contention, idle_s=TIME_SLICE_S)
        unsaturated_s = max(unsaturated_s, round_s - self._token_interval_s / 2)
        half_load_s = _compute_round_s(costs, MAX_UTILIZATION / 2 / costs.slowdown)
        interval_s = max(stall_safe_s, min(unsaturated_s, half_load_s))
        return min(self.smooth_interval_s, self._round_up_interval_s(interval_s))

    def _find_long_interval_s(self, costs: Costs, round_s: float, backlog_s: float) -> float:
        """Return 0 unless gaps exceed MAX_TOKEN_GAP_S anyway. A long interval then protects the deadlines."""
        current_s, step_s = self.flush_interval_s, self._token_interval_s
        if current_s > self.smooth_interval_s:
            is_needed = round_s > self.smooth_interval_s
        else:
            # A worker that has most of its core may only be working off a burst, such as reconnects.
            is_saturated = self._saturated_tick_count > (0 if costs.slowdown > 2 else MEAN_TICK_COUNT)
            is_needed = is_saturated and min(round_s, backlog_s) > MAX_TOKEN_GAP_S
        if not (is_needed and self._is_demand_steady):
            return 0.0
        # Once the sends take this little, a longer interval would cost gaps and save nothing.
        useful_s = costs.slowdown * costs.round_cpu_s / _HALF_RESERVE
        delayed_s = current_s + backlog_s // step_s * step_s
        interval_s = min(useful_s, _compute_round_s(costs, MAX_UTILIZATION / costs.slowdown))
        return min(MAX_FLUSH_INTERVAL_S, delayed_s, self._round_up_interval_s(interval_s))

    def _choose_flush_interval_s(self, costs: Costs, backlog_s: float) -> float:
        """Lengthen the interval at once, and shorten it when a whole window has not required it."""
        round_s = _compute_round_s(costs, 1 / costs.slowdown)
        required_s = max(
            self._find_smooth_interval_s(costs, round_s),
            self._find_long_interval_s(costs, round_s, backlog_s),
        )
        if costs.last_tick_s > MAX_FLUSH_INTERVAL_S / 2:
            # Frames may arrive faster than they are read. The costs would then be known too late to act.
            doubled_s = min(MAX_FLUSH_INTERVAL_S, 2 * self.flush_interval_s)
            required_s = max(required_s, self.smooth_interval_s, doubled_s)
        self._required_intervals_s.append(required_s)
        return max(self._required_intervals_s)


def _compute_round_s(costs: Costs, cpu_share: float, idle_s: float = 0.0) -> float:
    """Return the time for one send to every stream, and idle_s, in what requests leave of cpu_share."""
    send_share = cpu_share - costs.request_cpu_share
    round_s = (costs.round_cpu_s + idle_s) / send_share if send_share > 0 else math.inf
    return min(round_s, MAX_FLUSH_INTERVAL_S)
