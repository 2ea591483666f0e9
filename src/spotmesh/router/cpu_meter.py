"""Measures how much of the time this process runs, and how much it waits for a CPU."""

import time
from pathlib import Path

SCHEDULER_STATISTICS_FILE = Path("/proc/self/schedstat")


def _read_wait_s() -> float:
    try:
        return int(SCHEDULER_STATISTICS_FILE.read_bytes().split()[1]) / 1e9
    except OSError:
        # The kernel lacks CONFIG_SCHED_INFO, or the process has no free descriptor.
        return 0.0


class CpuMeter:
    def __init__(self, now: float) -> None:
        self._sampled_at = now
        self._cpu_s = time.process_time()
        self._wait_s = _read_wait_s()

    def measure_shares(self, now: float) -> tuple[float, float]:
        """Return the shares of the time since the previous call spent on a CPU and in a run queue."""
        cpu_s, wait_s = time.process_time(), _read_wait_s() or self._wait_s
        duration_s = now - self._sampled_at
        shares = (cpu_s - self._cpu_s) / duration_s, (wait_s - self._wait_s) / duration_s
        self._sampled_at, self._cpu_s, self._wait_s = now, cpu_s, wait_s
        return shares
