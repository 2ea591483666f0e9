"""deploy/haproxy.cfg as written, except for its addresses and certificate, in front of two real routers."""

import asyncio
import collections
import contextlib
import errno
import http.client
import re
import socket
import ssl
import subprocess
import threading
import time
from functools import partial

import aiohttp
import psutil
import pytest

from spotmesh.config.base import split_address
from spotmesh.runtime.launcher import bind_command_to_parent
from tests.support.clients import Clients
from tests.support.etcd import reserve_address
from tests.support.service import API_KEY, MODEL, Release, Service
from tests.support.store_members import REPOSITORY_DIRECTORY, wait_until

pytestmark = pytest.mark.external


@contextlib.contextmanager
def run_haproxy(service, address):
    directory = service.directory
    (directory / "api.pem").write_text(
        "".join((directory / f"tls/node.{x}").read_text() for x in ("crt", "key"))
    )
    text = (REPOSITORY_DIRECTORY / "deploy/haproxy.cfg").read_text()
    text = text.replace("bind :443", f"bind {address}").replace("/etc/haproxy", str(directory))
    for name, router in service.entries["router"].items():
        replacement = f"{router['address']} agent-port {router['weight_port']}"
        text = text.replace(f"{name}.example.com:8400 agent-port 8406", replacement)
    text = re.sub(r"  server .* backup\n", "", text)
    assert "example.com" not in text
    (directory / "haproxy.cfg").write_text(text)
    # -n keeps it below the descriptor limit of any machine.
    command = bind_command_to_parent(["haproxy", "-n", "1000", "-f", str(directory / "haproxy.cfg")])
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()


def withhold_cpu(processes, has_recovered):
    """Let the processes run for 5 of every 105 ms."""
    while not has_recovered.wait(0.005):
        for process in processes:
            process.suspend()
        time.sleep(0.1)
        for process in processes:
            process.resume()


async def count_admissions(service):
    counts = collections.Counter()
    for name in service.entries["router"]:
        text = (await wait_until(partial(service.fetch, "router", name, "/metrics"))).decode()
        counts[name] = sum(
            map(float, re.findall(r"^spotmesh_router_admitted_total\S* (\S+)", text, re.MULTILINE))
        )
    return counts


async def measure_share(service, name):
    before = await count_admissions(service)
    await asyncio.sleep(5)
    counts = await count_admissions(service) - before
    return counts[name] / counts.total()


async def wait_for_share(service, name, lower_bound, upper_bound):
    async def is_within_bounds():
        return lower_bound < await measure_share(service, name) < upper_bound

    await wait_until(is_within_bounds, timeout_s=40)


async def is_port_closed(address):
    """A killed worker keeps its listening socket until the kernel has ended it."""
    with socket.socket() as client:
        return client.connect_ex(split_address(address)) == errno.ECONNREFUSED


async def assert_all_complete(clients, prefix):
    """Without retries, which would hide a request that went to the failed router."""
    results = await asyncio.gather(*(clients.send_attempt(f"{prefix}-{number}") for number in range(20)))
    assert set(results) == {"complete"}


async def test_traffic_leaves_a_slow_a_stopped_and_a_dead_router(tmp_path):
    release, address = Release("current"), reserve_address()
    service = Service(tmp_path, release, 0, 0)
    service.config["replica"] |= {"load_time_s": 1, "rated_streams": 100}
    for router in service.entries["router"].values():
        router["weight_port"] = int(reserve_address().partition(":")[2])
    # Requests at the stopped router keep their connections, and would fill a limited pool.
    context = ssl.create_default_context(cafile=tmp_path / "tls/ca.crt")
    connector = aiohttp.TCPConnector(ssl=context, limit=0)
    async with service, aiohttp.ClientSession(connector=connector) as session:
        await service.start_all_processes(release)
        supervisor = psutil.Process(service.processes["router-1"].pid)
        machine = [supervisor, *supervisor.children(recursive=True)]
        clients = Clients(session, [f"https://{address}"])
        with run_haproxy(service, address):
            traffic = asyncio.create_task(clients.run())
            await wait_for_share(service, "router-1", 0.4, 0.6)

            has_recovered = threading.Event()
            slowdown = asyncio.create_task(asyncio.to_thread(withhold_cpu, machine, has_recovered))
            try:
                await wait_for_share(service, "router-1", 0, 0.25)
            finally:
                has_recovered.set()
                await slowdown
            await wait_for_share(service, "router-1", 0.4, 0.6)

            for process in machine:
                process.suspend()
            await asyncio.sleep(6)
            await asyncio.wait_for(assert_all_complete(clients, "stopped"), 30)
            for process in machine:
                process.resume()
            await wait_for_share(service, "router-1", 0.4, 0.6)

            for process in machine:
                process.kill()
            await asyncio.to_thread(service.processes["router-1"].wait)
            await wait_until(partial(is_port_closed, service.entries["router"]["router-1"]["address"]))
            await asyncio.sleep(0.2)
            await assert_all_complete(clients, "killed")
            clients.is_stopping = True
            await traffic
            assert clients.result_counts["cut"] and not clients.wrong_answers
            assert max(clients.completion_counts.values()) == 1

            await service.stop_process("router-2")
            headers, body = {"Authorization": f"Bearer {API_KEY}"}, {"model": MODEL, "prompt": "Hi"}
            async with session.post(
                f"https://{address}/v1/completions", json=body, headers=headers
            ) as response:
                assert (response.status, response.headers["Retry-After"]) == (503, "1")
                assert (await response.json())["error"]["code"] == "no_routers"


async def test_idle_connection_outlasts_the_idle_timeout_of_clients(tmp_path):
    """aiohttp reuses a connection for 15 s, which is longer than httpx and Node do."""
    release, address = Release("current"), reserve_address()
    service = Service(tmp_path, release, 0, 0)
    service.config["replica"]["load_time_s"] = 1
    for router in service.entries["router"].values():
        router["weight_port"] = int(reserve_address().partition(":")[2])
    context = ssl.create_default_context(cafile=tmp_path / "tls/ca.crt")
    connection = http.client.HTTPSConnection(address, context=context)

    def fetch_status():
        with contextlib.suppress(ConnectionRefusedError):
            connection.request("GET", "/v1/models", headers={"Authorization": f"Bearer {API_KEY}"})
            with connection.getresponse() as response:
                response.read()
                return response.status
        connection.close()
        return None

    async def is_served():
        return await asyncio.to_thread(fetch_status) == 200

    async with service:
        await service.start_all_processes(release)
        with run_haproxy(service, address), contextlib.closing(connection):
            await wait_until(is_served)
            assert connection.sock is not None
            await asyncio.sleep(16)
            # A closed connection raises. A stall of the host may fail both routers' health checks.
            assert await asyncio.to_thread(fetch_status) in (200, 503)
            await wait_until(is_served)
