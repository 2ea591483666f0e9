"""The capacity model in a closed loop with a simulated worker, whose costs are those of a real one."""

import random
import statistics
from collections import deque

import pytest

from spotmesh.config.router import SIZED_STREAMS_PER_WORKER
from spotmesh.router.admission import cost_meter
from spotmesh.router.admission.cost_meter import CostMeter, Costs
from spotmesh.router.admission.load_history import LoadHistory
from spotmesh.router.admission.worker_capacity import RATED_REQUESTS_PER_S, CapacityModel
from spotmesh.router.scheduling.poll_pacer import POLL_INTERVAL_S
from spotmesh.router.scheduling.send_queue import SendTimes

TICK_S = 0.1
TOKEN_INTERVAL_S = 1 / 30
SMOOTH_INTERVAL_S = 0.17
MAX_GAP_S = 0.25
STREAM_DURATION_S = 8
SEND_CPU_S, REQUEST_CPU_S, REFUSAL_CPU_S = 12e-6, 300e-6, 40e-6
PEAK_RATE = 390
SIZED_RATE = SIZED_STREAMS_PER_WORKER / STREAM_DURATION_S
SATURATING_RATE = 1 / (REQUEST_CPU_S + STREAM_DURATION_S / SMOOTH_INTERVAL_S * SEND_CPU_S)


class SimulatedWorker:
    def __init__(self, monkeypatch, smooth_interval_s=SMOOTH_INTERVAL_S):
        self._now, self._cpu_s, self._wait_s = 0.0, 0.0, 0.0
        self.contention = 1.0
        self.waiting_reconnect_count = 0
        self.history = LoadHistory()
        monkeypatch.setattr(cost_meter, "time", self)
        monkeypatch.setattr(cost_meter, "_read_run_queue_wait_s", lambda: self._wait_s)
        self.model, self._meter = CapacityModel(TOKEN_INTERVAL_S), CostMeter()
        self.model.smooth_interval_s = smooth_interval_s
        self.stream_count = 0.0
        self.gaps_s = deque()
        self._random = random.Random(1)

    def monotonic(self):
        return self._now

    def thread_time(self):
        return self._cpu_s

    def _serve_reconnects(self, cost_factor):
        """They take up to half of the core."""
        count = min(self.waiting_reconnect_count, int(TICK_S / 2 / (cost_factor * REQUEST_CPU_S)))
        self.waiting_reconnect_count -= count
        self.stream_count += count
        for _ in range(count):
            self.model.record_reconnect()
        return count

    def run(self, duration_s, rate, *, cpu_share=1.0, cost_factor=1.0, stall_s=0.0, own_share=1.0):
        """Return the refused share. cost_factor multiplies CPU time, and cpu_share withholds it."""
        refused_count = 0.0
        self.gaps_s.clear()
        for _ in range(round(duration_s / TICK_S)):
            factor = cost_factor * self._random.uniform(0.8, 1.2)
            self.stream_count *= 1 - TICK_S / STREAM_DURATION_S
            admitted_count = min(rate, self.model.max_admission_rate) * TICK_S
            self.stream_count += admitted_count
            refused_count += (excess_count := rate * TICK_S - admitted_count)
            # Half of a request's cost comes at its end.
            request_count = (admitted_count + self.stream_count * TICK_S / STREAM_DURATION_S) / 2
            request_cpu_s = factor * (request_count * REQUEST_CPU_S + excess_count * REFUSAL_CPU_S)
            request_cpu_s += factor * REQUEST_CPU_S * self._serve_reconnects(factor)
            round_cpu_s = factor * self.stream_count * SEND_CPU_S
            round_s = round_cpu_s / max(0.01, cpu_share - request_cpu_s / TICK_S)
            self.gaps_s.append(gap_s := max(TOKEN_INTERVAL_S, self.model.flush_interval_s, round_s))
            send_cpu_s = round_cpu_s * TICK_S / gap_s
            self._now += TICK_S + stall_s
            self._cpu_s += request_cpu_s + send_cpu_s
            self._wait_s += (request_cpu_s + send_cpu_s) * (self.contention - 1)
            sends = SendTimes(send_cpu_s, send_cpu_s * gap_s, send_cpu_s, send_cpu_s / cpu_share + stall_s)
            costs = self._meter.measure_costs(self.stream_count, admitted_count, sends)
            backlog_s = stall_s + (round_s if round_s > self.model.flush_interval_s else 0.0)
            self.model.update(costs, own_share * self.stream_count, backlog_s, excess_count > 0)
            self.history.record_tick(self.model, excess_count > 0, stall_s)
        return refused_count / (rate * duration_s)


@pytest.fixture
def worker(monkeypatch):
    return SimulatedWorker(monkeypatch)


def test_idle_worker_delays_no_token(worker):
    worker.run(30, PEAK_RATE)
    assert worker.model.flush_interval_s > 0
    worker.run(60, rate=10)
    assert worker.model.flush_interval_s == 0


@pytest.mark.parametrize("cost_factor", [1, 2])
def test_step_from_no_load_to_the_peak_is_served_smoothly(worker, cost_factor):
    assert worker.run(60, PEAK_RATE, cost_factor=cost_factor) == 0
    assert max(worker.gaps_s) < MAX_GAP_S


@pytest.mark.parametrize("initial_rate", [1, PEAK_RATE])
@pytest.mark.parametrize("factor", [1.3, 2, 3])
def test_surge_is_refused_before_it_lengthens_gaps_and_leaves_nothing_behind(worker, initial_rate, factor):
    worker.run(30, initial_rate)
    refused_share = worker.run(120, factor * SATURATING_RATE)
    assert max(worker.gaps_s) < MAX_GAP_S
    assert (1 - refused_share) * factor > 0.6
    worker.run(2, PEAK_RATE)
    assert worker.run(30, PEAK_RATE) == 0


def test_worker_with_30_percent_of_its_cpu_time_refuses_nothing_and_recovers(worker):
    """A round of sends takes about MAX_GAP_S, so the interval alternates between smooth and long."""
    worker.run(30, PEAK_RATE)
    intervals_s = []
    for _ in range(300):
        assert worker.run(1, PEAK_RATE, cpu_share=0.3) == 0
        intervals_s.append(worker.model.flush_interval_s)
    assert worker.model.load > 1 and statistics.median(intervals_s) > SMOOTH_INTERVAL_S
    assert max(intervals_s) <= 1
    worker.run(5, PEAK_RATE)
    assert worker.model.load < 1 and worker.model.flush_interval_s <= SMOOTH_INTERVAL_S


@pytest.mark.parametrize("slowness", [{"cpu_share": 0.25}, {"cpu_share": 0.2}, {"cost_factor": 4}])
def test_slow_worker_lengthens_its_flush_interval_and_refuses_nothing(worker, slowness):
    worker.run(30, PEAK_RATE)
    assert worker.run(300, PEAK_RATE, **slowness) == 0
    assert worker.model.load > 1 and SMOOTH_INTERVAL_S < worker.model.flush_interval_s <= 1
    worker.run(5, PEAK_RATE)
    assert worker.model.load < 1 and worker.model.flush_interval_s <= SMOOTH_INTERVAL_S


@pytest.mark.parametrize("slowness", [{"cpu_share": 0.3}, {"cost_factor": 3}, {"cost_factor": 4}])
def test_worker_that_starts_on_a_slow_machine_refuses_nothing(worker, slowness):
    assert worker.run(120, 1.2 * PEAK_RATE, **slowness) == 0


def test_slow_machine_keeps_any_demand_that_the_worker_has_sustained(worker):
    assert worker.run(90, 0.7 * SATURATING_RATE) == 0
    assert worker.run(120, 0.7 * SATURATING_RATE, cost_factor=2) == 0


def test_longest_smooth_interval_is_only_for_a_worker_near_its_limit(worker):
    worker.run(60, PEAK_RATE, cost_factor=1.55)
    assert worker.model.load > 0.5 and max(worker.gaps_s) < SMOOTH_INTERVAL_S - TOKEN_INTERVAL_S / 2


def test_surge_that_saturates_a_slow_machine_early_does_not_lengthen_the_flush_interval(worker):
    for _ in range(100):
        worker.run(TICK_S, 3 * SATURATING_RATE, cost_factor=1.6)
        assert worker.model.flush_interval_s <= SMOOTH_INTERVAL_S


def test_load_taken_over_from_a_slow_sibling_is_no_surge(worker):
    worker.run(30, PEAK_RATE, cost_factor=1.5)
    assert worker.run(60, 2 * PEAK_RATE, cost_factor=1.5, own_share=0.5) == 0
    assert worker.model.load > 1


def test_flood_that_is_not_made_of_streams_does_not_lengthen_their_gaps(worker):
    for _ in range(100):
        worker.model.update(Costs(0.5, 0.1, 1, 0.0, 1e-4, 0.5, 2.2), 1, 0.3, is_refusing=False)
    assert worker.model.load > 1 and worker.model.flush_interval_s <= SMOOTH_INTERVAL_S


def test_burst_of_work_does_not_lengthen_the_flush_interval_beyond_smooth(worker):
    worker.run(30, PEAK_RATE)
    for _ in range(15):
        worker.run(TICK_S, PEAK_RATE, cost_factor=3, cpu_share=0.75)
        assert worker.model.flush_interval_s <= SMOOTH_INTERVAL_S
    assert worker.model.load > 1


def test_short_contention_does_not_multiply_the_gaps_that_it_causes(worker):
    worker.run(30, PEAK_RATE)
    worker.run(1, PEAK_RATE, cpu_share=0.3)
    worker.run(3, PEAK_RATE)
    assert max(worker.gaps_s) < 2 * MAX_GAP_S
    assert worker.model.flush_interval_s <= SMOOTH_INTERVAL_S


def test_starvation_is_recognized_from_two_long_ticks(worker):
    worker.run(30, PEAK_RATE)
    worker.run(2 * TICK_S, PEAK_RATE, cpu_share=0.12, stall_s=0.3)
    assert worker.model.flush_interval_s > 2 * SMOOTH_INTERVAL_S


def test_moderate_load_does_not_spend_half_of_the_core_on_short_intervals(worker):
    worker.run(60, PEAK_RATE / 2.5)
    started_cpu_s = worker.thread_time()
    worker.run(30, PEAK_RATE / 2.5)
    assert (worker.thread_time() - started_cpu_s) / 30 < 0.4


def test_short_stall_changes_nothing(worker):
    worker.run(30, PEAK_RATE)
    interval_s = worker.model.flush_interval_s
    worker.run(TICK_S, PEAK_RATE, stall_s=0.2)
    assert worker.run(1, PEAK_RATE) == 0
    assert max(worker.gaps_s) <= interval_s + TOKEN_INTERVAL_S


def test_long_tick_lengthens_the_flush_interval_at_once_and_briefly(worker):
    worker.run(30, PEAK_RATE)
    worker.run(TICK_S, PEAK_RATE, stall_s=1)
    assert SMOOTH_INTERVAL_S <= worker.model.flush_interval_s <= 2 * SMOOTH_INTERVAL_S
    assert worker.run(3, PEAK_RATE) == 0
    assert worker.model.flush_interval_s <= SMOOTH_INTERVAL_S


def test_max_flush_interval_of_zero_disables_batching_but_not_the_limit(monkeypatch):
    worker = SimulatedWorker(monkeypatch, smooth_interval_s=0)
    assert worker.run(60, SATURATING_RATE) > 0.5
    assert worker.model.flush_interval_s == 0 and max(worker.gaps_s) < MAX_GAP_S


def test_flush_interval_recovers_within_a_second_of_a_long_tick(worker):
    worker.run(30, PEAK_RATE)
    worker.run(TICK_S, PEAK_RATE, stall_s=1)
    assert worker.run(1, PEAK_RATE) == 0
    assert worker.model.flush_interval_s <= SMOOTH_INTERVAL_S


@pytest.mark.xfail(reason="known-48: they reach 73 ms", strict=True, raises=AssertionError)
def test_overload_without_batching_keeps_gaps_within_two_token_intervals(monkeypatch):
    worker = SimulatedWorker(monkeypatch, smooth_interval_s=0)
    worker.run(60, SATURATING_RATE)
    assert max(worker.gaps_s) < 2 * TOKEN_INTERVAL_S


def test_overload_without_batching_has_no_longer_gaps_than_the_rated_load(monkeypatch):
    """Up to the rated load nothing may be refused, so its gaps are the least possible."""
    rated = SimulatedWorker(monkeypatch, smooth_interval_s=0)
    assert rated.run(60, RATED_REQUESTS_PER_S) == 0
    worker = SimulatedWorker(monkeypatch, smooth_interval_s=0)
    worker.run(60, SATURATING_RATE)
    assert worker.stream_count <= RATED_REQUESTS_PER_S * STREAM_DURATION_S
    # The refusals themselves take 3% of the core.
    assert max(worker.gaps_s) < 1.05 * max(rated.gaps_s)


@pytest.mark.xfail(reason="known-9", strict=True, raises=AssertionError)
def test_starved_worker_keeps_gaps_within_a_second(worker):
    worker.run(30, PEAK_RATE)
    worker.run(30, PEAK_RATE, cpu_share=0.12)
    assert max(worker.gaps_s) <= 1


@pytest.mark.xfail(reason="known-22", strict=True, raises=AssertionError)
def test_surge_below_the_rated_load_keeps_streams_smooth(worker):
    worker.run(60, PEAK_RATE / 4, cost_factor=3)
    worker.run(60, 1.2 * PEAK_RATE, cost_factor=3)
    assert max(worker.gaps_s) <= MAX_GAP_S


@pytest.mark.parametrize("cost_factor", [1, 1.55])
def test_worker_with_room_leaves_100_ms_of_a_gap_for_stalls(worker, cost_factor):
    worker.run(60, PEAK_RATE, cost_factor=cost_factor)
    assert max(worker.gaps_s) + TOKEN_INTERVAL_S + POLL_INTERVAL_S <= MAX_GAP_S - 0.1


@pytest.mark.parametrize(
    "slowness", [{}, {"cost_factor": 1.55}, {"cost_factor": 1.8}, {"cost_factor": 1.2, "cpu_share": 0.5}]
)
def test_worker_at_its_sized_load_leaves_150_ms_of_a_gap_for_stalls(worker, slowness):
    worker.run(60, SIZED_RATE, **slowness)
    assert max(worker.gaps_s) + POLL_INTERVAL_S <= MAX_GAP_S - 0.15


@pytest.mark.parametrize(("rate", "cost_factor"), [(SIZED_RATE, 1), (SIZED_RATE, 1.8), (PEAK_RATE, 1)])
def test_worker_with_a_third_of_its_cpu_time_keeps_streams_smooth_if_it_can(worker, rate, cost_factor):
    worker.run(30, rate, cost_factor=cost_factor)
    assert worker.run(60, rate, cost_factor=cost_factor, cpu_share=1 / 3) == 0
    assert max(worker.gaps_s) <= MAX_GAP_S


def test_worker_that_shares_its_cpu_merges_more_sends(worker):
    worker.run(30, SIZED_RATE)
    interval_s, worker.contention = worker.model.flush_interval_s, 2.5
    worker.run(1, SIZED_RATE)
    assert interval_s < worker.model.flush_interval_s <= SMOOTH_INTERVAL_S


def test_weight_falls_within_half_a_second_and_recovers_gradually(worker):
    """A balancer's poll takes the other half."""
    worker.run(30, SIZED_RATE, cost_factor=1.3)
    assert worker.history.get_weight() == 1
    worker.run(0.5, SIZED_RATE, cost_factor=1.3, cpu_share=1 / 3)
    assert worker.history.get_weight() < 0.4
    worker.run(0.5, SIZED_RATE, cost_factor=1.3)
    assert worker.history.get_weight() < 0.6
    worker.run(10, SIZED_RATE, cost_factor=1.3)
    assert worker.history.get_weight() == 1


def test_single_stall_leaves_the_weight(worker):
    worker.run(30, SIZED_RATE)
    worker.run(TICK_S, SIZED_RATE, stall_s=0.15)
    assert worker.history.get_weight() == 1


@pytest.mark.parametrize("reconnect_count", [1500, 3500])
def test_worker_that_takes_over_from_a_killed_router_refuses_nothing(worker, reconnect_count):
    worker.run(30, SIZED_RATE, cost_factor=1.4)
    worker.waiting_reconnect_count = reconnect_count
    assert worker.run(60, SIZED_RATE + reconnect_count / STREAM_DURATION_S, cost_factor=1.4) == 0


def test_reconnects_that_add_no_stream_do_not_hide_a_surge(worker):
    for _ in range(300):
        for _ in range(100):
            worker.model.record_reconnect()
        worker.run(TICK_S, SIZED_RATE / 100)
    worker.run(30, 3 * SATURATING_RATE)
    assert max(worker.gaps_s) < MAX_GAP_S


@pytest.mark.parametrize(
    ("cost_factor", "cpu_share", "expected"), [(4, 0.7, False), (2, 0.3, True), (0.2, 0.3, False)]
)
def test_only_withheld_cpu_time_sends_transports_to_other_routers(worker, cost_factor, cpu_share, expected):
    """Routers that all refused for their load would only pass requests to each other."""
    worker.run(30, SIZED_RATE, cost_factor=cost_factor, cpu_share=cpu_share)
    assert worker.model.is_machine_slow == expected
