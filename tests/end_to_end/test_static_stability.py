"""The data plane without its control plane."""

import asyncio
import itertools
import json
import os
import signal
import time

from tests.audit.client import send_request
from tests.audit.record import Request
from tests.support.cluster import start_cluster

OUTAGE_S = 10
"""Longer than the timeouts of links and of store calls."""


async def test_routers_serve_with_all_controllers_and_the_control_store_down(tmp_path):
    options = "--store", "etcd", "--set", "harness.store_members=1", "--set", "harness.ledger_store_members=1"
    with start_cluster(tmp_path, None, *options) as cluster:
        for process in cluster.list_processes("controller") + cluster.list_processes("store"):
            os.killpg(process["pid"], signal.SIGKILL)

        end_time, indexes = time.monotonic() + OUTAGE_S, itertools.count()
        while time.monotonic() < end_time:
            requests = [Request(f"id-{next(indexes)}", "prompt", 10) for _ in cluster.router_urls]
            sends = map(
                send_request, itertools.repeat(cluster.manifest), cluster.manifest["routers"], requests
            )
            for attempt in await asyncio.gather(*sends):
                assert attempt.is_marked_complete, attempt
                assert attempt.texts == attempt.request.compute_expected_texts()

        assert json.loads(cluster.run_command("status", "--json").stdout)["source"] == "routers"
