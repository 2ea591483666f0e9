"""Measures commits while real ledger servers get only a share of their time, by SIGSTOP and SIGCONT.

    python -m benchmarks.ledger_slow_writer --throttled writer
    python -m benchmarks.ledger_slow_writer --throttled all --duration-s 120

The load is that of benchmarks.ledger. The processes in --old run from --old-checkout.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import os
import pickle
import random
import signal
import subprocess
import sys
import tempfile
import time
from unittest import mock

import msgspec
import numpy as np
import uvloop

from benchmarks.ledger import WARM_UP_S, select_latencies
from spotmesh.config.ledger import LedgerConfig
from tests.support import ledger_cluster

LATE_COMMIT_S = 1.0
LOAD_NAMES = ("load-0", "load-1")
LOAD_SCRIPT = """
import pickle, sys, msgspec
from benchmarks.ledger import generate_load
from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.security import SecurityConfig
types = tuple[LedgerConfig, SecurityConfig, int, float, float, float]
with open(sys.argv[2], "wb") as file:
    pickle.dump(generate_load(*msgspec.json.decode(sys.argv[1], type=types)), file)
"""


async def throttle_process(process, cpu_share, mean_period_s, seed):
    rng = random.Random(seed)
    while True:
        period_s = rng.uniform(0.5, 1.5) * mean_period_s
        process.send_signal(signal.SIGSTOP)
        try:
            await asyncio.sleep(period_s * (1 - cpu_share))
        finally:
            process.send_signal(signal.SIGCONT)
        await asyncio.sleep(period_s * cpu_share)


async def record_writers(cluster, start_time, writers):
    """Append the time and the name of each new writer to writers."""
    while True:
        statuses = await asyncio.gather(*map(cluster.get_status, cluster.names))
        names = [
            name for name, item in zip(cluster.names, statuses, strict=True) if item.get("state") == "active"
        ]
        if len(names) == 1 and names[0] != writers[-1][1]:
            writers.append((round(time.monotonic() - start_time, 1), names[0]))
        await asyncio.sleep(0.25)


@contextlib.contextmanager
def select_checkout(options, name):
    """Yield the checkout of the processes that start in this context."""
    directory = options.old_checkout if name in options.old else ledger_cluster.REPOSITORY_DIRECTORY
    with (
        mock.patch.dict(os.environ, PYTHONPATH=f"{directory}/src"),
        mock.patch.object(ledger_cluster, "REPOSITORY_DIRECTORY", directory),
    ):
        yield directory


async def run_load_process(options, name, arguments):
    with tempfile.NamedTemporaryFile() as result_file:
        with select_checkout(options, name) as directory:
            command = [sys.executable, "-c", LOAD_SCRIPT, msgspec.json.encode(arguments), result_file.name]
            process = subprocess.Popen(command, cwd=directory)
        await asyncio.to_thread(process.wait)
        return pickle.load(result_file)


async def run_benchmark(options, directory):
    async with ledger_cluster.LedgerCluster(directory, 1, use_tls=True) as cluster:
        for name in set(options.old) & set(cluster.names):
            cluster.kill_server(name)
            with select_checkout(options, name):
                cluster.start_server(name)
            await cluster.wait_for_state("standby", [name])
        start_time = time.monotonic() + options.start_delay_s
        fault_time = start_time + WARM_UP_S
        end_time = fault_time + options.duration_s
        load = (options.workers // len(LOAD_NAMES), options.ids_per_s / len(LOAD_NAMES), start_time, end_time)
        arguments = (LedgerConfig([cluster.shard]), cluster.security, *load)
        async with asyncio.TaskGroup() as group:
            loads = [group.create_task(run_load_process(options, name, arguments)) for name in LOAD_NAMES]
            await asyncio.sleep(fault_time - time.monotonic())
            writers = [(0.0, await cluster.wait_for_state("active"))]
            names = {"none": [], "writer": [writers[0][1]], "all": cluster.names}[options.throttled]
            tasks = [
                group.create_task(
                    throttle_process(cluster.processes[name], options.cpu_share, options.period_s, name)
                )
                for name in names
            ]
            tasks.append(group.create_task(record_writers(cluster, fault_time, writers)))
            await asyncio.sleep(options.duration_s)
            for task in tasks:
                task.cancel()
    _, commit_samples, unexpected_verdicts, _ = zip(*(task.result() for task in loads), strict=True)
    commits = np.concatenate(commit_samples).reshape(-1, 2)
    report = {"writers": writers, "unexpected_verdicts": sum(unexpected_verdicts, collections.Counter())}
    for label, first_time in (("whole", fault_time), ("second_half", (fault_time + end_time) / 2)):
        latencies_s = select_latencies(commits, first_time, end_time)
        report[f"{label}_p50_p99_max_ms"] = np.percentile(latencies_s * 1000, [50, 99, 100]).round().tolist()
        report[f"{label}_late_share"] = round(float((latencies_s > LATE_COMMIT_S).mean()), 4)
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--throttled", choices=["none", "writer", "all"], default="writer")
    parser.add_argument("--cpu-share", type=float, default=1 / 3)
    parser.add_argument("--period-s", type=float, default=0.06, help="of one stop and one run, on average")
    parser.add_argument("--ids-per-s", type=int, default=25_000)
    parser.add_argument("--workers", type=int, default=128, help="ledger clients in all")
    parser.add_argument("--start-delay-s", type=float, default=5)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--old-checkout")
    parser.add_argument("--old", nargs="*", default=[], help="of ledger-0 to ledger-2, load-0 and load-1")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(uvloop.run(run_benchmark(options, directory))), flush=True)


if __name__ == "__main__":
    main()
