"""Measures what a worker's load costs, in the terms of the model in worker_capacity.py."""

import statistics
import time
from collections import deque
from pathlib import Path
from typing import NamedTuple

from spotmesh.router.scheduling.send_queue import SendTimes

TICK_INTERVAL_S = 0.1
"""Half of the time within which a refusal is due."""
WINDOW_TICK_COUNT = 5
"""Half a second: several flushes of every link, but too short for a surge to build a backlog."""
MEAN_TICK_COUNT = WINDOW_TICK_COUNT**2
"""For slower means, which are to a window as a window is to a tick."""
SCHEDULER_STATISTICS_FILE = Path("/proc/self/schedstat")


class Costs(NamedTuple):
    duration_s: float
    last_tick_s: float
    stream_count: int
    admission_rate: float
    """Requests per second."""
    round_cpu_s: float
    """The CPU time of a frame from every link and a send to every open stream: one flush interval's."""
    request_cpu_share: float
    """All other CPU time, in cores: requests, refusals and timers."""
    slowdown: float
    """Elapsed time over CPU time: above 1 while a hypervisor, a quota or other processes withhold the CPU."""
    contention: float = 1.0
    """The factor of slowdown that is due to other processes of this machine, in whose run queue it waits."""


class _Sample(NamedTuple):
    duration_s: float
    stream_count: int
    admitted_count: int
    cpu_s: float
    wait_s: float
    send_cpu_s: float
    interval_cpu_s2: float


def _read_run_queue_wait_s() -> float:
    try:
        return int(SCHEDULER_STATISTICS_FILE.read_bytes().split()[1]) / 1e9
    except OSError:
        # The kernel lacks CONFIG_SCHED_INFO, or the process has no free descriptor.
        return 0.0


class CostMeter:
    def __init__(self) -> None:
        self._clocks = (time.monotonic(), time.thread_time(), _read_run_queue_wait_s())
        idle_sample = _Sample(TICK_INTERVAL_S, 0, 0, 0.0, 0.0, 0.0, 0.0)
        self._samples = deque([idle_sample] * WINDOW_TICK_COUNT, maxlen=WINDOW_TICK_COUNT)
        self._slowdowns = deque([1.0] * WINDOW_TICK_COUNT, maxlen=WINDOW_TICK_COUNT)

    def measure_costs(self, stream_count: int, admitted_count: int, sends: SendTimes) -> Costs:
        """Take one tick's sample, and return the costs over the window."""
        clocks = (time.monotonic(), time.thread_time(), _read_run_queue_wait_s() or self._clocks[2])
        duration_s, cpu_s, wait_s = (now - before for now, before in zip(clocks, self._clocks, strict=True))
        self._clocks = clocks
        self._samples.append(
            _Sample(
                duration_s, stream_count, admitted_count, cpu_s, wait_s, sends.cpu_s, sends.interval_cpu_s2
            )
        )
        if sends.busy_cpu_s or not stream_count:
            tick_slowdown = sends.busy_wall_s / sends.busy_cpu_s if sends.busy_cpu_s else 1.0
            # A starved worker has few ticks, so each counts by its duration, but never as a majority.
            weight = min(max(1, round(duration_s / TICK_INTERVAL_S)), WINDOW_TICK_COUNT // 2)
            self._slowdowns.extend([tick_slowdown] * weight)
        total = _Sample(*map(sum, zip(*self._samples, strict=True)))
        # The median ignores a single stall, which no reaction could undo. The wait for a CPU after a wake-up
        # precedes the work, so only the scheduler's count includes it.
        contention = 1 + total.wait_s / (total.cpu_s or 1.0)
        growth = WINDOW_TICK_COUNT * stream_count / max(1, total.stream_count)
        return Costs(
            duration_s=total.duration_s,
            last_tick_s=duration_s,
            stream_count=stream_count,
            admission_rate=total.admitted_count / total.duration_s,
            round_cpu_s=growth * total.interval_cpu_s2 / total.duration_s,
            request_cpu_share=max(0.0, total.cpu_s - total.send_cpu_s) / total.duration_s,
            slowdown=max(statistics.median(self._slowdowns), contention),
            contention=contention,
        )
