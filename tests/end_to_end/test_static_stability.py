"""The data plane without its control plane."""

import asyncio
import itertools
import json
import os
import signal
import time

import aiohttp

from tests.audit.client import send_request
from tests.audit.record import Request
from tests.support.clients import Clients
from tests.support.cluster import start_cluster
from tests.support.service import Release, Service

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


async def test_router_that_starts_while_the_control_store_is_down_serves(tmp_path):
    release = Release("current")
    service = Service(tmp_path, release, 1, 0)
    service.config["replica"]["load_time_s"] = 1
    async with service, aiohttp.ClientSession() as session:
        await service.start_all_processes(release)
        # The first router can copy only from the controllers, and the second only from the first.
        for stopped_names, name, url in zip(
            (["control-1", "router-1", "router-2"], ["controller-1", "controller-2"]),
            service.entries["router"],
            service.list_router_urls(),
            strict=True,
        ):
            await asyncio.gather(*map(service.stop_process, stopped_names))
            await service.start_processes(release, "router", [name])
            assert await Clients(session, [url]).send_request(name) == "complete"
