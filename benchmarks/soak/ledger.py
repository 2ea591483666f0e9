"""Follows the memory of three ledger servers through 200 pauses, partitions and etcd elections.

    python -m benchmarks.soak.ledger      # 22 minutes on one core

The load, the retention and TLS are the soak's. No server is killed, so a leak cannot hide behind a restart.
"""

import argparse
import asyncio
import os
import random
import tempfile
import time
from pathlib import Path
from statistics import median

import psutil
import uvloop

from benchmarks.ledger import LoadGenerator
from benchmarks.soak.probe import create_sampler_environment, measure_memory
from benchmarks.soak.records import RETENTION_S
from spotmesh.ledger.client import LedgerClient
from spotmesh.runtime.credentials import load_credentials
from tests.support.ledger_cluster import FAULTS, LedgerCluster

IDS_PER_S = 200
WORKER_COUNT = 6
FAULTS_PER_ROW = 20


async def inject_faults(cluster, rng):
    for _ in range(FAULTS_PER_ROW):
        async with cluster.inject_fault(rng.choice([fault for fault in FAULTS if fault != "kill-ledger"])):
            await asyncio.sleep(rng.uniform(1, 6))
        await asyncio.sleep(2)


async def sample_medians(process, heap_directory, injector):
    samples = []
    while not injector.done():
        await asyncio.sleep(1)
        samples.append(measure_memory(process, heap_directory))
    return " / ".join(
        f"{median(sample[measure] for sample in samples if measure in sample):.1f}" for measure in samples[-1]
    )


async def measure_under_faults(directory, fault_count, seed):
    os.environ |= create_sampler_environment(directory)
    rng = random.Random(seed)
    async with LedgerCluster(directory, 3, retention_s=RETENTION_S, use_tls=True) as cluster:
        credentials, start_time = load_credentials(cluster.security), time.monotonic()
        clients = [LedgerClient(cluster.client_config, credentials) for _ in range(WORKER_COUNT)]
        load = LoadGenerator(clients).run(IDS_PER_S, start_time, float("inf"))
        tasks = [asyncio.create_task(job) for job in (load, *(client.run() for client in clients))]
        processes = [psutil.Process(process.pid) for process in cluster.processes.values()]
        print("faults  time, s  median resident / allocated MB of each server")
        for total_count in range(FAULTS_PER_ROW, fault_count + 1, FAULTS_PER_ROW):
            injector = asyncio.create_task(inject_faults(cluster, rng))
            columns = await asyncio.gather(*(sample_medians(each, directory, injector) for each in processes))
            await injector
            print(f"{total_count:6}{time.monotonic() - start_time:9.0f}", *columns, sep="   ", flush=True)
        for task in tasks:
            task.cancel()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--fault-count", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure_under_faults(Path(directory), options.fault_count, options.seed))


if __name__ == "__main__":
    main()
