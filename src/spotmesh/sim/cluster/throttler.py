"""Withholds CPU time from processes as a hypervisor does, so that they see neither used time nor a queue.

Arguments: PID=CPU_SHARE ... It runs until its standard input closes, and leaves every process running.
It is a process of its own, because the harness's event loop cannot keep periods of a millisecond.
"""

import contextlib
import heapq
import os
import random
import select
import signal
import sys
import time

MEAN_STOP_S = 0.005


def send_signal(pid: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


def throttle_processes(cpu_shares: dict[int, float]) -> None:
    """Periods are exponentially distributed. Their times are absolute, so late wake-ups do not add up."""
    transitions = [(time.monotonic(), pid, True) for pid in sorted(cpu_shares)]
    while not select.select([sys.stdin], [], [], max(0.0, transitions[0][0] - time.monotonic()))[0]:
        due_time, pid, is_stop = transitions[0]
        send_signal(pid, signal.SIGSTOP if is_stop else signal.SIGCONT)
        mean_s = MEAN_STOP_S if is_stop else MEAN_STOP_S * cpu_shares[pid] / (1 - cpu_shares[pid])
        heapq.heapreplace(transitions, (due_time + random.expovariate(1 / mean_s), pid, not is_stop))


def main() -> None:
    cpu_shares = {int(pid): float(share) for pid, share in (item.split("=") for item in sys.argv[1:])}
    try:
        throttle_processes(cpu_shares)
    finally:
        for pid in cpu_shares:
            send_signal(pid, signal.SIGCONT)


if __name__ == "__main__":
    main()
