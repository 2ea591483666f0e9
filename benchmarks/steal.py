"""Withholds CPU time from processes, as a hypervisor does: it is neither used time nor a run-queue wait."""

import random
import time


def stop_processes(processes, duration_s):
    for process in processes:
        process.suspend()
    try:
        time.sleep(duration_s)
    finally:
        for process in processes:
            process.resume()


def steal_cpu_time(processes, share, mean_stop_s, duration_s):
    """Stop the processes for `share` of duration_s, in stops of exponentially distributed length."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        stop_processes(processes, random.expovariate(1 / mean_stop_s))
        time.sleep(random.expovariate(share / (1 - share) / mean_stop_s))
