"""The documented proxies move requests off a router that has vanished or is cut off."""

import asyncio
import contextlib
import re
import subprocess

import aiohttp
import pytest
from aiohttp import web

from spotmesh.config.base import split_address
from spotmesh.router.process.isolation_monitor import UPTIMES_PATH
from spotmesh.runtime.launcher import bind_command_to_parent
from tests.deploy.test_proxy_endings import HAPROXY_CONFIG, NGINX_STREAM_MODULE, prepare_nginx
from tests.router.dispatch.test_request_ids import drop_incoming_packets
from tests.router.process.test_supervisor import get_status_code, poll_until, run_router
from tests.support.data_plane import create_config
from tests.support.etcd import reserve_address

pytestmark = pytest.mark.external
ID_HEADERS = {"Idempotency-Key": "id"}


class StubRouter:
    """Answers every request with its name."""

    def __init__(self, name):
        self.name, self.address = name, reserve_address()
        self.failing_targets, self.uptimes_s, self.sockets = set(), {}, set()

    async def handle_request(self, request):
        if request.path == UPTIMES_PATH:
            return web.json_response(self.uptimes_s)
        if request.path != "/readyz":
            self.sockets.add(request.transport.get_extra_info("socket"))
        return web.Response(status=503 if request.path_qs in self.failing_targets else 200, text=self.name)


@contextlib.asynccontextmanager
async def run_stub_router(name):
    router = StubRouter(name)
    runner = web.ServerRunner(web.Server(router.handle_request), shutdown_timeout=0.1)
    await runner.setup()
    await web.TCPSite(runner, *split_address(router.address)).start()
    try:
        yield router
    finally:
        await runner.cleanup()


@contextlib.contextmanager
def run_proxy(command):
    with subprocess.Popen(bind_command_to_parent(command)) as process, contextlib.ExitStack() as stack:
        stack.callback(process.terminate)
        yield


@contextlib.asynccontextmanager
async def run_haproxy(directory, text=HAPROXY_CONFIG):
    """Yield a session, router-1 and the backup, router-3."""
    address = reserve_address()
    async with run_stub_router("router-1") as local, run_stub_router("router-3") as backup:
        text = re.sub(r"bind :443.*", f"bind {address}", text)
        for router in (local, backup):
            text = text.replace(
                f"{router.name}.example.com:8400 agent-port 8406", f"{router.address} no-agent-check"
            )
        (directory / "haproxy.cfg").write_text(re.sub(r"  server .*example.com.*\n", "", text))
        with run_proxy(["haproxy", "-n", "100", "-f", str(directory / "haproxy.cfg")]):
            async with aiohttp.ClientSession(f"http://{address}") as session:
                await poll_until(lambda: fetch_router_name(session), "router-1")
                yield session, local, backup


async def fetch_router_name(session, headers=None):
    with contextlib.suppress(aiohttp.ClientError):
        async with session.post("/v1/completions", json={}, headers=headers) as response:
            return await response.text()


async def test_haproxy_sends_each_request_to_the_nearest_router_that_can_serve_it(tmp_path):
    async def fetch_router_names():
        return [await fetch_router_name(session, headers) for headers in (ID_HEADERS, None)]

    no_ledger, no_replicas = {"/readyz?ledger"}, {"/readyz?ledger", "/readyz"}
    async with run_haproxy(tmp_path) as (session, local, backup):
        for local.failing_targets, backup.failing_targets, expected_names in (
            (no_ledger, set(), ["router-3", "router-1"]),
            (no_ledger, no_ledger, ["router-1", "router-1"]),
            (no_replicas, set(), ["router-3", "router-3"]),
            (set(), set(), ["router-1", "router-1"]),
        ):
            await poll_until(fetch_router_names, expected_names)


@pytest.mark.parametrize("headers", [None, ID_HEADERS], ids=["without_id", "with_id"])
async def test_request_on_an_idle_connection_to_a_vanished_router_ends(tmp_path, headers):
    async with run_haproxy(tmp_path, HAPROXY_CONFIG.replace("tcp-ut 10s", "tcp-ut 2s")) as (
        session,
        local,
        _,
    ):
        assert await fetch_router_name(session, headers) == "router-1"
        with contextlib.ExitStack() as stack:
            for accepted in [each for each in local.sockets if each.fileno() >= 0]:
                stack.enter_context(drop_incoming_packets(stack.enter_context(accepted.dup())))
            # On a reused connection, HAProxy passes the failure on as a close, which clients retry.
            reply = await asyncio.wait_for(fetch_router_name(session, headers), 30)
    assert reply is None or "router_failed" in reply


@pytest.mark.skipif(not NGINX_STREAM_MODULE.exists(), reason="requires nginx with its stream module")
async def test_nginx_avoids_a_router_without_replicas_while_another_has_some(tmp_path):
    async def fetch_statuses():
        statuses = []
        for _ in range(4):
            with contextlib.suppress(aiohttp.ClientError):
                async with aiohttp.request("GET", f"http://{address}/readyz") as response:
                    statuses.append(response.status)
        return statuses

    address = reserve_address()
    async with run_stub_router("peer") as peer:
        routers = {
            name: {"region": "r", "address": reserve_address(), "admin_address": admin_address}
            for name, admin_address in (("router", reserve_address()), ("peer", peer.address))
        }
        config = create_config(tmp_path, routers=routers)
        async with run_router(config):
            with run_proxy(prepare_nginx(tmp_path, address, routers["router"]["address"], peer.address)):
                peer.uptimes_s = {"replicas": 60}
                await poll_until(fetch_statuses, [200] * 4)
            peer.uptimes_s = {}
            await poll_until(lambda: get_status_code(config), 503)


@pytest.mark.skipif(not NGINX_STREAM_MODULE.exists(), reason="requires nginx with its stream module")
@pytest.mark.xfail(reason="regions-4: nginx balances connections", raises=AssertionError, strict=True)
async def test_nginx_sends_requests_with_an_id_to_the_router_that_reaches_the_ledger(tmp_path):
    address = reserve_address()
    async with run_stub_router("isolated") as isolated, run_stub_router("peer") as peer:
        isolated.failing_targets = {"/readyz?ledger"}
        connector = aiohttp.TCPConnector(force_close=True)
        with run_proxy(prepare_nginx(tmp_path, address, isolated.address, peer.address)):
            async with aiohttp.ClientSession(f"http://{address}", connector=connector) as session:
                await poll_until(lambda: fetch_router_name(session, ID_HEADERS), "peer")
                router_names = {await fetch_router_name(session, ID_HEADERS) for _ in range(4)}
    assert router_names == {"peer"}
