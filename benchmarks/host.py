"""Measures whether this machine is fit for router workers: the speed of a send, and stalls under full load.

    python -m benchmarks.host

Every CPU sends and receives 200 bytes on its own loopback connection. Times are wall time, so they include
the time that a hypervisor withholds. Run it on an idle machine.
"""

import argparse
import json
import os
import socket
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

EVENT = b"x" * 200
BATCH_SIZE = 50
MIN_STALL_S = 0.08
"""At the default max_flush_interval_s, a stall this long can make a gap between tokens exceed 250 ms."""


def measure_batch_times(cpu, duration_s):
    os.sched_setaffinity(0, {cpu})
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        times_s = []
        start = previous = time.perf_counter()
        while previous - start < duration_s:
            for _ in range(BATCH_SIZE):
                sender.send(EVENT)
                receiver.recv(len(EVENT))
            now = time.perf_counter()
            times_s.append(now - previous)
            previous = now
    return times_s


def measure_host(duration_s):
    cpus = sorted(os.sched_getaffinity(0))
    with ProcessPoolExecutor(len(cpus)) as executor:
        times_by_cpu = list(executor.map(partial(measure_batch_times, duration_s=duration_s), cpus))
    costs_us = [statistics.fmean(times_s) / BATCH_SIZE * 1e6 for times_s in times_by_cpu]
    return {
        "cpu_count": len(cpus),
        "median_cpu_us_per_event": round(statistics.median(costs_us), 1),
        "slowest_cpu_us_per_event": round(max(costs_us), 1),
        "stall_count": sum(time_s >= MIN_STALL_S for times_s in times_by_cpu for time_s in times_s),
        "longest_batch_ms": round(1000 * max(map(max, times_by_cpu)), 1),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--duration-s", type=float, default=25)
    options = parser.parse_args()
    if not options.duration_s > 0:
        parser.error(f"--duration-s must be above 0, not {options.duration_s}")
    print(json.dumps(measure_host(options.duration_s)))
