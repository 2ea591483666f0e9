import asyncio
import contextlib
import datetime
import json
import logging
import math
import os
import re
import select
import signal
import socket
import time
from functools import partial
from unittest.mock import Mock, patch

import aiohttp
import msgspec
import psutil
import pytest
import uvloop
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from spotmesh.config.base import ConfigError, split_address
from spotmesh.protocol.control import NO_REPLICA_REASON, ControllerInput
from spotmesh.protocol.traffic import TrafficWindow, build_router_status
from spotmesh.router.process.supervisor import REPORT_INTERVAL_S, Supervisor, serve_router
from spotmesh.router.process.worker_pool import _WorkerLink
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.summary import DRAINING_REASON, STARTING_REASON
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import Link, accept_links
from tests.support.data_plane import API_KEY, MODEL, OTHER_API_KEY, create_config, format_request, wait_until
from tests.support.etcd import reserve_address
from tests.support.store_members import REPOSITORY_DIRECTORY


class ControllerEnd(Link):
    decoder = msgspec.msgpack.Decoder(ControllerInput)

    def __init__(self, reports):
        super().__init__()
        self._reports = reports

    def handle_message(self, message):
        self._reports.append(message)


async def wait_for_worker_pid(config):
    async with asyncio.timeout(60):
        while True:
            status = json.loads(
                await call_admin(config.routers["router"].admin_address, config.security, "/status")
            )
            if not any("starting" in reason for reason in status["reasons"]):
                return status["worker_pids"][0]
            await asyncio.sleep(0.1)


async def test_paused_worker_causes_a_gap_in_the_demand_reports(tmp_path):
    address, reports = reserve_address(), []
    config = create_config(
        tmp_path,
        router={"worker_count": 1},
        controllers={"controller": {"address": address, "admin_address": reserve_address()}},
    )
    async with await accept_links(address, load_credentials(config.security), lambda: ControllerEnd(reports)):
        router = asyncio.create_task(serve_router(config, "router"))
        try:
            await wait_until(lambda: reports)
            worker_pid = await wait_for_worker_pid(config)
            os.kill(worker_pid, signal.SIGSTOP)
            await asyncio.sleep(5 * REPORT_INTERVAL_S)
            os.kill(worker_pid, signal.SIGCONT)
            reports.clear()
            await wait_until(lambda: reports)
            assert reports[0].interval_s > 2 * REPORT_INTERVAL_S
        finally:
            router.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await router


def create_chain(directory, chain):
    """Return a client port's tls section. chain has each certificate's subject, issuer and remaining days."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    with open(directory / "chain.crt", "wb") as file:
        for subject, issuer, day_count in chain:
            names = [x509.Name.from_rfc4514_string(f"CN={name}") for name in (issuer, subject)]
            times = [now + datetime.timedelta(count) for count in (-100, day_count)]
            builder = x509.CertificateBuilder(*names, key.public_key(), x509.random_serial_number(), *times)
            file.write(builder.sign(key, hashes.SHA256()).public_bytes(Encoding.PEM))
    (directory / "chain.key").write_bytes(
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    )
    return {"certificate_file": str(directory / "chain.crt"), "key_file": str(directory / "chain.key")}


@pytest.mark.parametrize(
    ("chain", "is_expired", "has_warning"),
    [
        ([("leaf", "issuer", 1), ("issuer", "root", 1)], False, False),
        ([("leaf", "issuer", -1), ("issuer", "root", 1)], True, False),
        ([("leaf", "issuer", 1), ("issuer", "root", -1)], True, False),
        ([("leaf", "issuer", 1), ("issuer", "root", 1), ("root", "old root", -1)], False, True),
        ([("leaf", "issuer", 1), ("issuer", "old root", -1), ("issuer", "root", 1)], False, True),
    ],
)
async def test_expired_client_port_certificate_reaches_status_and_controllers(
    tmp_path, chain, is_expired, has_warning
):
    address, reports = reserve_address(), []
    config = create_config(
        tmp_path,
        router={"tls": create_chain(tmp_path, chain)},
        controllers={"controller": {"address": address, "admin_address": reserve_address()}},
    )
    async with await accept_links(address, load_credentials(config.security), lambda: ControllerEnd(reports)):
        router = asyncio.create_task(serve_router(config, "router"))
        try:
            await wait_until(lambda: reports)
            assert "expired" not in reports[0].unready_reason
            assert bool(reports[0].certificate_error) == is_expired
            assert bool(reports[0].warnings) == has_warning
            window = TrafficWindow()
            window.add_report(msgspec.structs.replace(reports[0], unready_reason=None), 0)
            assert build_router_status("r", [window]).state == ("unready" if is_expired else "ready")
            assert ("has expired" in await fetch_admin_text(config, "/status")) == is_expired
        finally:
            router.cancel()
            await asyncio.wait([router])


async def test_unavailable_worker_cpu_is_a_configuration_error(tmp_path):
    config = create_config(tmp_path, router={"worker_count": 1, "worker_cpus": [8191]})
    with pytest.raises(ConfigError, match="worker_cpus: CPU 8191 is not available"):
        await serve_router(config, "router")


@contextlib.asynccontextmanager
async def run_router(config):
    """Yield the router's task once its worker listens. It has no replica and no ledger."""
    router = asyncio.create_task(serve_router(config, "router"))
    try:
        await poll_until(lambda: get_status_code(config), 503)
        yield router
    finally:
        router.cancel()
        await asyncio.wait([router])


async def poll_until(fetch, expected):
    async with asyncio.timeout(60):
        while await fetch() != expected:
            await asyncio.sleep(0.05)


async def get_status_code(config, key=API_KEY):
    headers = {"Authorization": f"Bearer {key}", "Idempotency-Key": "id-1", "X-Request-Id": "trace-1"}
    url, body = (
        f"http://{config.routers['router'].address}/v1/completions",
        {"model": MODEL, "prompt": "secret"},
    )
    with contextlib.suppress(aiohttp.ClientError):
        async with aiohttp.request("POST", url, json=body, headers=headers) as response:
            return response.status


async def fetch_admin_text(config, path):
    return (
        await call_admin(config.routers["router"].admin_address, config.security, path, timeout_s=30)
    ).decode()


async def test_every_edit_of_the_keys_file_revokes_the_keys_that_it_removes(tmp_path):
    config, keys_file = create_config(tmp_path), tmp_path / "keys"
    async with run_router(config):
        for content in ("", f"# {API_KEY}\n", f"{OTHER_API_KEY} # rotated\n", f"{OTHER_API_KEY}\nbad line\n"):
            keys_file.write_text(API_KEY)
            await poll_until(lambda: get_status_code(config), 503)
            keys_file.write_text(content)
            await poll_until(lambda: get_status_code(config), 401)
            assert await get_status_code(config, OTHER_API_KEY) == (503 if OTHER_API_KEY in content else 401)
        assert "line 2" in await fetch_admin_text(config, "/status")


async def test_router_starts_with_an_invalid_line_in_the_keys_file_and_reports_it(tmp_path):
    address, reports = reserve_address(), []
    controllers = {"controller": {"address": address, "admin_address": reserve_address()}}
    config = create_config(tmp_path, controllers=controllers)
    (tmp_path / "keys").write_text(f"Team Alpha\n{API_KEY}\n")
    async with (
        await accept_links(address, load_credentials(config.security), lambda: ControllerEnd(reports)),
        run_router(config),
    ):
        (warning,) = (await wait_until(lambda: reports))[0].warnings
    assert "line 1" in warning


async def test_outage_reaches_the_log_status_controllers_and_load_balancer(tmp_path, caplog):
    caplog.set_level(logging.INFO)
    address, reports, weight_address = reserve_address(), [], split_address(reserve_address())
    controllers = {"controller": {"address": address, "admin_address": reserve_address()}}
    config = create_config(tmp_path, router={"weight_port": weight_address[1]}, controllers=controllers)
    async with (
        await accept_links(address, load_credentials(config.security), lambda: ControllerEnd(reports)),
        run_router(config),
    ):
        (report,) = await wait_until(lambda: [report for report in reports if report.refused_count])
        assert report.refusal_counts == {"ledger_unavailable": 1}
        assert report.ledger_error and "replica" in report.unready_reason
        assert "ledger" in await fetch_admin_text(config, "/status")
        reader, writer = await asyncio.open_connection(*weight_address)
        assert await reader.read() == b"drain\n"
        writer.close()
    (record,) = [record for record in caplog.records if getattr(record, "request_id", "") == "id-1"]
    assert (record.outcome, record.cause, record.trace_id) == ("refused", "ledger_unavailable", "trace-1")
    assert API_KEY not in str(vars(record)) and "secret" not in str(vars(record))


async def test_metrics_stay_open_during_a_drain_until_a_successor_listens(tmp_path):
    config = create_config(tmp_path)
    address = split_address(config.routers["router"].address)
    async with run_router(config) as router:
        reader, writer = await asyncio.open_connection(*address)
        writer.write(b"GET /healthz HTTP/1.1\r\n\r\nGET /heal")
        await reader.readuntil(b"}")
        router.cancel()
        await poll_until(lambda: get_status_code(config), None)
        await asyncio.sleep(1)
        assert "spotmesh_router_draining 1.0" in await fetch_admin_text(config, "/metrics")
        async with await asyncio.start_server(lambda _, peer: peer.close(), *address, reuse_port=True):
            with pytest.raises(AdminError, match="unreachable"):
                await poll_until(lambda: fetch_admin_text(config, "/metrics"), None)
        assert not router.done()
        writer.close()
        await asyncio.wait([router])


async def test_worker_that_gets_sigterm_is_replaced_while_it_drains(tmp_path):
    config = create_config(tmp_path)
    address = split_address(config.routers["router"].address)
    async with run_router(config):
        old_pid = await wait_for_worker_pid(config)
        old_reader, old_writer = await asyncio.open_connection(*address)
        old_writer.write(b"GET /healthz HTTP/1.1\r\n\r\n")
        await old_reader.readuntil(b"}")
        # The received bytes extend the upload's deadline by a minute.
        old_writer.write(format_request({"prompt": "a" * 2_000_000})[:-1])
        with contextlib.closing(old_writer):
            await old_writer.drain()
            os.kill(old_pid, signal.SIGTERM)
            await poll_until(lambda: get_status_code(config), None)
            await asyncio.wait_for(poll_until(lambda: get_status_code(config), 503), 30)
            new_reader, new_writer = await asyncio.open_connection(*address)
            await asyncio.sleep(0.1)
            new_writer.write(b"GET /healthz HTTP/1.0\r\n\r\n")
            assert b" 200 " in await new_reader.read()
            new_writer.close()
            old_writer.write(b"}")
            assert b"no_replicas" in await old_reader.read()


async def test_copy_that_starts_or_drains_leaves_the_weight_port_to_another(tmp_path):
    async def read_weights():
        replies = set()
        for _ in range(30):
            reader, writer = await asyncio.open_connection(*weight_address)
            replies.add(await reader.read())
            writer.close()
        return replies

    def write_weight(_, writer):
        writer.write(b"ready")
        writer.close()

    weight_address = split_address(reserve_address())
    config = create_config(tmp_path, router={"weight_port": weight_address[1]})
    start_other_copy = partial(asyncio.start_server, write_weight, *weight_address, reuse_port=True)
    async with await start_other_copy(), run_router(config):
        assert await read_weights() == {b"ready"}
    async with run_router(config) as router, await start_other_copy():
        reader, writer = await asyncio.open_connection(*split_address(config.routers["router"].address))
        with contextlib.closing(writer):
            writer.write(b"GET /healthz HTTP/1.1\r\n\r\nGET /heal")
            await reader.readuntil(b"}")
            router.cancel()
            await poll_until(lambda: get_status_code(config), None)
            assert await read_weights() == {b"ready"}


async def test_draining_router_answers_no_drain_once_a_successor_has_the_client_port(tmp_path, monkeypatch):
    """The successor binds the weight port only after its worker's first report."""

    async def read_weight():
        with contextlib.suppress(ConnectionError):
            reader, writer = await asyncio.open_connection(*weight_address)
            with contextlib.closing(writer):
                return await reader.read()
        return None

    monkeypatch.setattr("spotmesh.router.process.supervisor.DRAIN_ANNOUNCEMENT_S", 600)
    weight_address = split_address(reserve_address())
    config = create_config(tmp_path, router={"weight_port": weight_address[1]})
    supervisor = Supervisor(config, "router", uvloop.new_event_loop)
    router = asyncio.create_task(supervisor.run())
    try:
        await wait_until(lambda: any(report.is_listening for report in supervisor._pool.reports.values()), 60)
        router.cancel()
        await wait_until(supervisor._draining.is_set)
        await poll_until(read_weight, b"drain\n")
        with socket.create_server(split_address(config.routers["router"].address), reuse_port=True):
            assert await read_weight() == b"ready\n"
        assert await read_weight() == b"drain\n"
    finally:
        supervisor._pool.stop(0)
        await asyncio.wait([router])


async def test_draining_router_listens_until_haproxy_has_read_its_weight_port(tmp_path):
    """A connection that arrives as the listener closes is reset, and HAProxy answers 502."""
    haproxy_config = (REPOSITORY_DIRECTORY / "deploy/haproxy.cfg").read_text()
    check_interval_s = int(re.search(r"agent-inter (\d+)ms", haproxy_config)[1]) / 1000
    config = create_config(tmp_path, router={"weight_port": split_address(reserve_address())[1]})
    async with run_router(config) as router:
        signalled_at = time.monotonic()
        router.cancel()
        await poll_until(lambda: get_status_code(config), None)
        assert time.monotonic() - signalled_at > 1.5 * check_interval_s


def block_until_readable(client, timeout_s):
    """select() would fail for a descriptor above 1023."""
    poller = select.poll()
    poller.register(client, select.POLLIN)
    return bool(poller.poll(timeout_s * 1000))


@pytest.mark.parametrize("is_main_process_stopped", [False, True])
async def test_connections_of_a_stopped_worker_end(tmp_path, monkeypatch, is_main_process_stopped):
    """The main process acts within 9 s. It runs in this event loop, so a blocking call stops it."""
    config = create_config(tmp_path)
    if is_main_process_stopped:
        monkeypatch.setattr("spotmesh.router.process.worker_pool.WATCHDOG_TIMEOUT_S", 3)
    async with run_router(config):
        pid = await wait_for_worker_pid(config)
        reader, writer = await asyncio.open_connection(*split_address(config.routers["router"].address))
        writer.write(b"GET /healthz HTTP/1.1\r\n\r\n")
        await reader.readuntil(b"}")
        os.kill(pid, signal.SIGSTOP)
        try:
            if is_main_process_stopped:
                assert block_until_readable(writer.get_extra_info("socket"), 6)
            assert await asyncio.wait_for(reader.read(), 12) == b""
        finally:
            writer.close()
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


@pytest.mark.xfail(
    reason="known-8: the main process holds the accept queue", raises=AssertionError, strict=True
)
async def test_connection_to_a_frozen_router_ends(tmp_path, monkeypatch):
    """The main process runs in this event loop, so the blocking calls stop it."""
    monkeypatch.setattr("spotmesh.router.process.worker_pool.WATCHDOG_TIMEOUT_S", 3)
    config = create_config(tmp_path)
    async with run_router(config):
        worker = psutil.Process(await wait_for_worker_pid(config))
        worker.suspend()
        while worker.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
            time.sleep(0.01)
        with socket.create_connection(split_address(config.routers["router"].address)) as client:
            while worker.status() != psutil.STATUS_ZOMBIE:
                time.sleep(0.01)
            assert block_until_readable(client, 0.5)


@pytest.mark.parametrize("key", ["address", "admin_address"])
async def test_router_of_another_service_cannot_share_a_port(tmp_path, key):
    config = create_config(tmp_path)
    other_config = create_config(tmp_path, name="other", router={key: getattr(config.routers["router"], key)})
    async with run_router(config):
        with pytest.raises(ConfigError, match="already in use"):
            await asyncio.wait_for(serve_router(other_config, "router"), 10)


async def test_streams_of_a_replaced_worker_count_until_they_end(tmp_path):
    supervisor = Supervisor(create_config(tmp_path), "router", None)
    link = _WorkerLink(supervisor._pool, 0)
    supervisor._pool._workers[link] = Mock()
    link.handle_message(Mock(unready_reason=DRAINING_REASON, stream_count=20, counters=Counters()))
    summary = supervisor._summarize()
    assert (summary.open_stream_count, summary.get_unready_reason()) == (20, STARTING_REASON)
    await supervisor._store.close()


async def test_router_that_does_not_listen_yet_leaves_its_exclusion_to_the_health_check(tmp_path):
    """HAProxy polls the weight less often, and would keep a "drain" after the router has become ready."""
    supervisor, writer = Supervisor(create_config(tmp_path), "router", None), Mock()
    supervisor._weight_port.write_weight(None, writer)
    # The worker has begun to listen and has published its weight, but its report is older.
    supervisor._pool.get_weight = lambda: 1.0
    supervisor._pool.reports[0] = Mock(
        unready_reason=NO_REPLICA_REASON, is_listening=False, stream_count=0, ready_replica_count=0
    )
    supervisor._weight_port.write_weight(None, writer)
    assert [call.args[0] for call in writer.write.call_args_list] == [b"ready up 1%\n", b"ready up 100%\n"]
    await supervisor._store.close()


async def test_sibling_serves_the_accept_queue_of_a_worker_that_died(tmp_path):
    config = create_config(tmp_path, router={"worker_count": 2})
    address = split_address(config.routers["router"].address)
    async with run_router(config):
        pid = await wait_for_worker_pid(config)
        await wait_until(
            lambda: (
                sum(
                    each.laddr == address
                    for each in psutil.Process(pid).net_connections()
                    if each.status == "LISTEN"
                )
                == 2
            )
        )
        with contextlib.ExitStack() as stack:
            os.kill(pid, signal.SIGSTOP)
            await wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED)
            clients = [stack.enter_context(socket.create_connection(address, 30)) for _ in range(30)]
            os.kill(pid, signal.SIGKILL)
            await wait_until(lambda: not psutil.pid_exists(pid))
            for client in clients:
                client.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
                assert b" 200 " in await asyncio.to_thread(client.recv, 4096)


async def test_demand_reports_say_for_how_long_a_controller_has_been_silent(tmp_path):
    address, reports, links = reserve_address(), [], []
    controllers = {"controller": {"address": address, "admin_address": reserve_address()}}
    config = create_config(tmp_path, controllers=controllers)

    def create_link():
        links.append(ControllerEnd(reports))
        return links[-1]

    def get_silence_s():
        return reports[-1].controller_silences_s.get("controller", math.nan) if reports else math.nan

    async with (
        await accept_links(address, load_credentials(config.security), create_link),
        run_router(config),
    ):
        await wait_until(lambda: get_silence_s() < 1.5)
        with patch.object(ControllerEnd, "_write_frame"):
            await wait_until(lambda: get_silence_s() > 2.5)
        await wait_until(lambda: get_silence_s() < 1.5)
