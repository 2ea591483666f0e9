"""Measures the ledger: real clients, three servers and three etcd members, on loopback with emulated delays.

    python -m benchmarks.ledger --ids-per-s 100000
    python -m benchmarks.ledger --ids-per-s 25000 --round-trips-ms 230 150 150 --faults

The load is open-loop. Each ID is claimed, and committed 2 s later; the commit's verdict is checked. After
that, one ID in 100 is claimed and committed again, and both verdicts must be COMPLETED.
"""

import argparse
import asyncio
import collections
import gc
import json
import multiprocessing
import os
import tempfile
import time
from array import array
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
import psutil
import uvloop

from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.ledger import Verdict, make_request_key
from spotmesh.runtime.credentials import load_credentials
from tests.support.ledger_cluster import FAULTS, LedgerCluster, RoundTrips

STREAM_DURATION_S = 2.0
WARM_UP_S = 8.0
FAULT_DURATION_S = 6.0
FAULT_INTERVAL_S = 16.0
DUPLICATE_INTERVAL = 100


class LoadGenerator:
    def __init__(self, clients):
        self._clients = clients
        self._streams = collections.deque()
        self.pending_count = 0
        self.unexpected_verdicts = collections.Counter()
        self.claim_samples, self.commit_samples = array("d"), array("d")
        """Pairs of due time and latency."""

    async def run(self, ids_per_s, start_time, end_time):
        api_key, id_count = os.urandom(16), 0
        while (now := time.monotonic()) < end_time or self._streams:
            while id_count < (min(now, end_time) - start_time) * ids_per_s:
                due_time = start_time + id_count / ids_per_s
                client, key = (
                    self._clients[id_count % len(self._clients)],
                    make_request_key(api_key, b"%d" % id_count),
                )
                token = client.claim(key, partial(self._record_claim, due_time))
                self._streams.append((due_time + STREAM_DURATION_S, client, key, token))
                id_count += 1
            while self._streams and self._streams[0][0] <= now:
                due_time, client, key, token = self._streams.popleft()
                self.pending_count += 1
                client.commit(key, token, partial(self._record_commit, due_time, key))
            await asyncio.sleep(0.002)
        while self.pending_count:
            await asyncio.sleep(0.1)

    def _record_claim(self, due_time, verdict):
        self._check_verdict("claim", Verdict.GRANTED, verdict)
        self.claim_samples.extend((due_time, time.monotonic() - due_time))

    def _record_commit(self, due_time, key, verdict):
        self.pending_count -= 1
        self._check_verdict("commit", Verdict.GRANTED, verdict)
        self.commit_samples.extend((due_time, time.monotonic() - due_time))
        if len(self.commit_samples) % (2 * DUPLICATE_INTERVAL) == 0:
            self.pending_count += 1
            client = self._clients[0]
            commit_duplicate = lambda: client.commit(key, token, self._record_duplicate)  # noqa: E731
            token = client.claim(key, partial(self._check_verdict, "duplicate claim", Verdict.COMPLETED))
            asyncio.get_running_loop().call_later(1, commit_duplicate)

    def _check_verdict(self, call, expected, verdict):
        if verdict is not expected:
            self.unexpected_verdicts[f"{call} {verdict.name}"] += 1

    def _record_duplicate(self, verdict):
        self.pending_count -= 1
        self._check_verdict("duplicate commit", Verdict.COMPLETED, verdict)


def generate_load(config, security, worker_count, ids_per_s, start_time, end_time):
    async def run():
        clients = [LedgerClient(config, load_credentials(security)) for _ in range(worker_count)]
        tasks = [asyncio.create_task(client.run()) for client in clients]
        await asyncio.sleep(start_time - time.monotonic())
        generator, start_cpu_s = LoadGenerator(clients), time.process_time()
        await generator.run(ids_per_s, start_time, end_time)
        for task in tasks:
            task.cancel()
        cpu_s = time.process_time() - start_cpu_s
        return generator.claim_samples, generator.commit_samples, generator.unexpected_verdicts, cpu_s

    gc.disable()
    return uvloop.run(run())


def read_cpu_s(process):
    return sum(sum(item.cpu_times()[:2]) for item in (process, *process.children()))


async def measure_resources(cluster, duration_s):
    active = await cluster.wait_for_state("active")
    processes = {
        name: psutil.Process(item.pid) for name, item in (cluster.processes | cluster.etcd.processes).items()
    }
    start_cpu_s = {name: read_cpu_s(process) for name, process in processes.items()}
    await asyncio.sleep(duration_s)
    cores = {
        name: (read_cpu_s(process) - start_cpu_s[name]) / duration_s for name, process in processes.items()
    }
    return {
        "active_cores": cores[active],
        "standby_cores": max(cores[name] for name in cluster.names if name != active),
        "etcd_member_cores": max(cores[name] for name in cluster.etcd.names),
        "active_rss_mb": processes[active].memory_info().rss / 1e6,
        # NaN if the server is too busy to answer within the status call's timeout.
        "resident_ids": (await cluster.get_status(active)).get("id_count", float("nan")),
    }


async def inject_faults(cluster, start_time):
    fault_times = {}
    for index, fault in enumerate(FAULTS):
        await asyncio.sleep(start_time + index * FAULT_INTERVAL_S - time.monotonic())
        async with cluster.inject_fault(fault):
            fault_times[fault] = time.monotonic()
            await asyncio.sleep(FAULT_DURATION_S)
    return fault_times


def select_latencies(samples, start_time, end_time):
    return samples[(samples[:, 0] >= start_time) & (samples[:, 0] < end_time), 1]


async def run_benchmark(options, directory):
    round_trips = RoundTrips(*options.round_trips_ms)
    async with LedgerCluster(directory, 3, round_trips, options.retention_s) as cluster:
        start_time = time.monotonic() + 5
        steady_time = start_time + WARM_UP_S
        fault_time = steady_time + options.duration_s
        end_time = fault_time + (len(FAULTS) * FAULT_INTERVAL_S if options.faults else 0)
        count = options.processes
        arguments = (
            cluster.client_config,
            cluster.security,
            options.workers // count,
            options.ids_per_s / count,
        )
        with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool:
            futures = [pool.submit(generate_load, *arguments, start_time, end_time) for _ in range(count)]
            await asyncio.sleep(steady_time - time.monotonic())
            report = await measure_resources(cluster, options.duration_s)
            fault_times = await inject_faults(cluster, fault_time + 2) if options.faults else {}
            results = await asyncio.gather(*map(asyncio.wrap_future, futures))
        name = await cluster.wait_for_state("standby")
        cluster.kill_server(name)
        restart_time = time.monotonic()
        cluster.start_server(name)
        await cluster.wait_for_state("standby", [name])
        report["cold_start_s"] = time.monotonic() - restart_time
    claim_samples, commit_samples, unexpected_verdicts, cpu_times_s = zip(*results, strict=True)
    claims, commits = (np.concatenate(item).reshape(-1, 2) for item in (claim_samples, commit_samples))
    reply_times = commits.sum(axis=1)
    report["committed_ids_per_s"] = (
        (reply_times >= steady_time) & (reply_times < fault_time)
    ).sum() / options.duration_s
    report["generator_us_per_id"] = sum(cpu_times_s) / len(commits) * 1e6
    for kind, samples in (("claim", claims), ("commit", commits)):
        latencies_ms = np.percentile(select_latencies(samples, steady_time, fault_time) * 1000, [50, 99, 100])
        report |= dict(
            zip([f"{kind}_{name}_ms" for name in ("p50", "p99", "max")], latencies_ms, strict=True)
        )
    for fault, injected_time in fault_times.items():
        latencies_s = select_latencies(commits, injected_time - 2, injected_time - 2 + FAULT_INTERVAL_S)
        report[f"{fault} max_commit_s"] = latencies_s.max()
    figures = {key: round(float(value), 2) for key, value in report.items()}
    return figures | {"unexpected_verdicts": sum(unexpected_verdicts, collections.Counter())}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ids-per-s", type=int, default=100_000)
    parser.add_argument("--workers", type=int, default=64, help="ledger clients in all")
    parser.add_argument("--processes", type=int, default=2, help="processes that hold the clients")
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--retention-s", type=float, default=3600)
    parser.add_argument(
        "--round-trips-ms", type=float, nargs=3, default=(0, 0, 0), metavar=RoundTrips._fields
    )
    parser.add_argument("--faults", action="store_true", help="then measure the stall of each failover")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.runs):
        with tempfile.TemporaryDirectory() as directory:
            print(json.dumps(uvloop.run(run_benchmark(options, directory))), flush=True)


if __name__ == "__main__":
    main()
