"""Measures a ledger server's appends while each iteration of its event loop takes as long as a saturated one.

    python -m benchmarks.ledger_busy_loop --iteration-ms 120

A real server, one client and one etcd member. A blocking sleep stands for reading the other workers' links.
"""

import argparse
import asyncio
import itertools
import json
import statistics
import tempfile
import time
from pathlib import Path

import uvloop

from spotmesh.ledger.server import serve_ledger
from spotmesh.protocol.ledger import Verdict
from tests.ledger.deployment import Deployment
from tests.support.etcd import EtcdCluster
from tests.support.ledger_cluster import complete_id


async def run_benchmark(options, directory, store):
    deployment, loop = Deployment(directory), asyncio.get_running_loop()
    server = serve_ledger(deployment.config, "s0-0", lambda *_: store)
    deployment.tasks["s0-0"] = asyncio.create_task(server)
    client = await deployment.start_client()
    await complete_id(client, b"warm-up")
    commit, commits, attempts = store.commit, [], []

    async def record_commit(*arguments):
        commits.append((len(attempts), time.monotonic()))
        return await commit(*arguments)

    store.commit, end_time = record_commit, time.monotonic() + options.duration_s
    while time.monotonic() < end_time:
        attempts.append(loop.create_task(complete_id(client, b"%d" % len(attempts))))
        time.sleep(options.iteration_ms / 1000)
        await asyncio.sleep(0)
    store.commit = commit
    assert set(await asyncio.gather(*attempts)) == {Verdict.GRANTED}
    await deployment.stop(*deployment.tasks)
    pairs = list(itertools.pairwise(commits))
    return {
        "median_iterations_per_append": statistics.median(end[0] - start[0] for start, end in pairs),
        "appends_per_s": round(len(pairs) / (commits[-1][1] - commits[0][1]), 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--iteration-ms", type=float, default=120)
    parser.add_argument("--duration-s", type=float, default=8)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, EtcdCluster(Path(directory)) as cluster:
        print(json.dumps(uvloop.run(run_benchmark(options, Path(directory), cluster.open_store()))))


if __name__ == "__main__":
    main()
