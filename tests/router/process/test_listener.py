"""Listeners of one or two workers, with a recording application in place of the API."""

import asyncio
import contextlib
import math
import re
import shutil
import socket
import ssl
import subprocess
import threading
import time
from unittest.mock import Mock

import pytest
import uvloop

from spotmesh.config.base import split_address
from spotmesh.config.router import LimitsConfig
from spotmesh.router.http.client_socket import _TCP_INPUT_INFO
from spotmesh.router.http.memory_budget import WorkerMemory
from spotmesh.router.http.tls_handshake import ClientTls
from spotmesh.router.process.listener import MIN_ABANDONED_AGE_S, Listener, _is_abandoned
from spotmesh.router.process.siblings import SiblingGroup
from spotmesh.router.scheduling.client_poller import ClientPoller
from spotmesh.runtime.certificates import create_authority
from tests.support.data_plane import wait_until
from tests.support.etcd import reserve_address
from tests.support.stall_free_clock import use_stall_free_clock


class RecordingApplication:
    limits = LimitsConfig()
    is_draining = False

    def __init__(self):
        self.memory = WorkerMemory(self.limits)
        self.connections = set()
        self.add_connection, self.remove_connection = self.connections.add, self.connections.remove
        self.paths = []

    def check_head(self, connection, request):
        pass

    def handle_request(self, connection, request):
        self.paths.append(request.target)
        connection.respond(200, b"{}")


class Router:
    def __init__(self, stack, worker_count, tls_context):
        self.address = split_address(address := reserve_address())
        self.group = stack.enter_context(contextlib.closing(SiblingGroup(address, worker_count)))
        self.applications = [RecordingApplication() for _ in range(worker_count)]
        self.pollers = [ClientPoller() for _ in range(worker_count)]
        self.listeners = [
            Listener(self.group, index, self.pollers[index], tls_context, application)
            for index, application in enumerate(self.applications)
        ]
        self._stack = stack

    def set_loads(self, *loads):
        """The second pass lets each worker see the others' loads."""
        for _ in range(2):
            for listener, load in zip(self.listeners, loads, strict=True):
                listener.run_tick(load, 1.0)

    def stop_worker(self, index):
        sibling = self.group.siblings[index]
        for own_socket in (sibling.listening_socket, sibling.handoff_reader):
            self.pollers[index].remove_source(own_socket.fileno())

    def connect(self, path=None):
        client = self._stack.enter_context(socket.create_connection(self.address, timeout=30))
        if path:
            client.sendall(format_get(path))
        return client

    def count_requests(self, path):
        return [application.paths.count(path) for application in self.applications]

    async def wait_for_requests(self, path, count):
        await wait_until(lambda: sum(self.count_requests(path)) == count)
        return self.count_requests(path)


def format_get(path):
    return b"GET %b HTTP/1.1\r\nHost: test\r\n\r\n" % path


@contextlib.contextmanager
def start_router(worker_count=1, tls_context=None):
    with use_stall_free_clock(), contextlib.ExitStack() as stack:
        router = Router(stack, worker_count, tls_context)
        yield router
        for index in range(worker_count):
            router.stop_worker(index)
        for application in router.applications:
            for connection in list(application.connections):
                connection.close()


@pytest.fixture
def tls_contexts(tmp_path):
    authority = create_authority(tmp_path / "certificates")
    client_tls = ClientTls(authority.issue_server_certificate("router", ["127.0.0.1"]))
    return client_tls, ssl.create_default_context(cafile=authority.ca_file)


async def exchange_over_tls(router, client_context, path):
    reader, writer = await asyncio.open_connection(*router.address, ssl=client_context)
    writer.write(format_get(path))
    await asyncio.wait_for(reader.readuntil(b"{}"), 30)
    writer.transport.abort()


async def test_only_connections_that_were_closed_long_before_their_accept_are_discarded(monkeypatch):
    with start_router() as router:
        for _ in range(300):
            router.connect(b"/abandoned").shutdown(socket.SHUT_WR)
        router.connect(b"/waiting")
        time.sleep(1.1 * MIN_ABANDONED_AGE_S)  # Blocks the event loop, as a pause does.
        await router.wait_for_requests(b"/waiting", 1)
        # The kernel measures the age, so a stall of this process would add to it.
        monkeypatch.setattr("spotmesh.router.process.listener.MIN_ABANDONED_AGE_S", 60)
        router.connect(b"/half-closed").shutdown(socket.SHUT_WR)
        await router.wait_for_requests(b"/half-closed", 1)
        assert sorted(router.applications[0].paths) == [b"/half-closed", b"/waiting"]


@pytest.mark.parametrize(("age_ms", "expected"), [(0, False), (999, False), (1000, True)])
def test_half_closed_connection_is_abandoned_after_one_second(age_ms, expected):
    close_wait_state = 8
    accepted = Mock(getsockopt=lambda *_: _TCP_INPUT_INFO.pack(close_wait_state, age_ms))
    assert _is_abandoned(accepted) == expected


async def test_listener_starts_on_a_python_without_the_name_tcp_notsent_lowat(monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    with start_router() as router:
        router.connect(b"/path")
        await router.wait_for_requests(b"/path", 1)


@pytest.mark.parametrize(
    ("loads", "is_moved"),
    [
        ((0.9, 0.5), True),
        ((math.inf, 0.9), True),
        ((0.9, 0.9), False),
        ((2.0, 1.1), True),
        ((2.0, 1.7), False),
        ((0.8, 0.7), False),
        ((0.5, 0.1), False),
        ((math.inf, math.inf), False),
    ],
)
async def test_next_request_of_a_connection_goes_to_a_sibling_with_more_room(loads, is_moved):
    with start_router(2) as router:
        clients = [router.connect(b"/first") for _ in range(40)]
        first_counts = await router.wait_for_requests(b"/first", 40)
        assert all(first_counts)
        router.set_loads(*loads)
        for client in clients:
            assert client.recv(4096).endswith(b"{}")
            client.sendall(format_get(b"/second"))
        assert await router.wait_for_requests(b"/second", 40) == ([0, 40] if is_moved else first_counts)
        assert all(client.recv(4096).endswith(b"{}") for client in clients)


async def test_partly_read_request_stays_with_its_worker():
    with start_router(2) as router:
        clients = [router.connect() for _ in range(40)]
        for client in clients:
            client.sendall(format_get(b"/split")[:10])
        connections = router.applications[0].connections, router.applications[1].connections
        await wait_until(lambda: sum(not each.get_idle_s() for own in connections for each in own) == 40)
        expected_counts = [len(own) for own in connections]
        router.set_loads(0.9, 0.5)
        for client in clients:
            client.sendall(format_get(b"/split")[10:])
        assert await router.wait_for_requests(b"/split", 40) == expected_counts


async def test_sibling_serves_what_waits_for_a_stopped_worker():
    with start_router(2) as router:
        router.set_loads(0.5, 0.9)
        router.stop_worker(0)
        for _ in range(40):
            router.connect(b"/path")
        async with asyncio.timeout(30):
            while router.count_requests(b"/path") != [0, 40]:
                await asyncio.sleep(0.05)
                router.listeners[1].run_tick(0.9, 1.0)
        assert router.group.get_weight() == 0.5


@pytest.mark.xfail(reason="known-32: siblings take over only after 0.5 s", raises=AssertionError, strict=True)
async def test_sibling_answers_within_200_ms_for_a_worker_that_has_stalled(monkeypatch):
    with start_router(2) as router, monkeypatch.context() as patcher:
        stalled_at = time.monotonic()
        patcher.setattr(time, "monotonic", lambda: stalled_at)
        router.set_loads(0.5, 0.5)
        router.stop_worker(0)
        with socket.create_server(("127.0.0.1", 0)) as other_listener:
            router.address = other_listener.getsockname()
            router.connect(b"/path")
            with other_listener.accept()[0] as accepted:
                accepted.recv(1, socket.MSG_PEEK)
                router.group.siblings[0].send_connection(accepted.fileno())
        patcher.setattr(time, "monotonic", lambda: stalled_at + 0.2)
        router.listeners[1].run_tick(0.5, 1.0)
        assert router.count_requests(b"/path") == [0, 1]


@pytest.mark.xfail(reason="drains-1: it is in the accept queue", raises=ConnectionResetError, strict=True)
async def test_connection_that_arrives_as_the_listener_closes_is_not_reset():
    def connect_and_stop_listening():
        clients.append(router.connect(b"/path"))
        stop_listening()

    with start_router() as router, pytest.MonkeyPatch.context() as patcher:
        sibling, clients = router.group.siblings[0], []
        stop_listening = sibling.stop_listening
        patcher.setattr(type(sibling), "stop_listening", lambda _: connect_and_stop_listening())
        patcher.setattr(router.group, "close", lambda: None)
        router.listeners[0].close()
        assert await asyncio.to_thread(clients[0].recv, 4096)


def slow_down(application):
    """Each request takes a millisecond of CPU time."""
    handle_request = application.handle_request

    def handle_slowly(connection, request):
        deadline = time.thread_time() + 0.001
        while time.thread_time() < deadline:
            pass
        handle_request(connection, request)

    application.handle_request = handle_slowly


async def start_backlog(router):
    """Return once the worker has begun to read 200 requests, which arrived together."""
    application = router.applications[0]
    clients = [router.connect() for _ in range(200)]
    await wait_until(lambda: len(application.connections) >= 200)
    slow_down(application)
    for client in clients:
        client.sendall(format_get(b"/path"))
    while not application.paths:
        await asyncio.sleep(0)


async def test_flood_of_requests_leaves_time_for_other_work():
    with start_router() as router:
        application, poller = router.applications[0], router.pollers[0]
        await start_backlog(router)
        assert len(application.paths) < 100 and poller.get_wait_s(time.monotonic()) > 0
        await router.wait_for_requests(b"/path", 200)
        assert poller.get_wait_s(time.monotonic()) == 0


async def test_request_behind_an_old_backlog_is_judged_by_its_own_wait():
    with start_router() as router:
        application, poller, client = router.applications[0], router.pollers[0], router.connect()
        arrival_times = {}
        application.check_head = lambda _, request: arrival_times.update(
            {request.target: -poller.get_wait_s(0)}
        )
        await start_backlog(router)
        sent_at = time.monotonic()
        client.sendall(format_get(b"/new"))
        await router.wait_for_requests(b"/new", 1)
        assert arrival_times[b"/path"] < sent_at <= arrival_times[b"/new"]


async def test_new_connections_are_accepted_during_a_backlog():
    with start_router() as router:
        application = router.applications[0]
        await start_backlog(router)
        for _ in range(20):
            router.connect()
        while len(application.connections) < 220:
            await asyncio.sleep(0)
        assert len(application.paths) < 150


async def test_worker_that_does_not_read_its_handoffs_gets_few_of_them():
    with start_router(2) as router:
        router.set_loads(2.0, 0.5)
        router.stop_worker(1)
        router.group.siblings[1].stop_listening()
        for _ in range(200):
            router.connect(b"/path")
        await wait_until(lambda: router.count_requests(b"/path")[0] > 100)


async def test_serving_a_silent_sibling_does_not_block_the_tick():
    with start_router(2) as router:
        router.stop_worker(0)
        router.group.clear_state(0)
        slow_down(router.applications[1])
        with socket.create_server(("127.0.0.1", 0)) as other_listener:
            router.address = other_listener.getsockname()
            for _ in range(20):
                router.connect(b"/path")
                with other_listener.accept()[0] as accepted:
                    assert router.group.siblings[0].send_connection(accepted.fileno())
        router.listeners[1].run_tick(0.5, 1.0)
        assert 0 < router.count_requests(b"/path")[1] < 20


async def test_new_tls_connection_goes_to_a_sibling_with_room(tls_contexts):
    with start_router(2, tls_contexts[0]) as router:
        router.set_loads(0.9, 0.5)
        await asyncio.gather(*(exchange_over_tls(router, tls_contexts[1], b"/path") for _ in range(20)))
        assert router.count_requests(b"/path") == [0, 20]


async def test_event_loop_runs_during_a_handshake_and_may_close_its_connection(tls_contexts):
    client_tls, client_context = tls_contexts
    is_in_handshake, may_continue = threading.Event(), threading.Event()
    client_tls.default_context.sni_callback = client_tls.p256_context.sni_callback = lambda *_: (
        is_in_handshake.set() or (None if may_continue.wait(30) else 80)
    )
    with start_router(1, client_tls) as router:
        first = asyncio.create_task(exchange_over_tls(router, client_context, b"/closed"))
        await wait_until(is_in_handshake.is_set)
        (connection,) = router.applications[0].connections
        connection.close()
        second = asyncio.create_task(exchange_over_tls(router, client_context, b"/served"))
        await wait_until(lambda: router.applications[0].connections)
        may_continue.set()
        await second
        with pytest.raises((OSError, asyncio.IncompleteReadError)):
            await first
        assert router.applications[0].paths == [b"/served"]


@pytest.mark.parametrize("curve", ["prime256v1", "secp384r1", "X25519"])
async def test_client_that_supports_a_single_curve_is_served(tls_contexts, curve):
    client_tls, client_context = tls_contexts
    with start_router(1, client_tls) as router:
        client_context.set_ecdh_curve(curve)
        await exchange_over_tls(router, client_context, b"/path")


@pytest.mark.skipif(not shutil.which("openssl"), reason="requires the openssl command")
@pytest.mark.parametrize(
    ("groups", "expected_curve"),
    [("P-384:X25519:P-256", b"prime256v1"), ("X25519:P-256", b"X25519"), ("P-384:P-521", b"secp384r1")],
)
async def test_only_an_expensive_first_choice_of_curve_is_overridden(tls_contexts, groups, expected_curve):
    with start_router(1, tls_contexts[0]) as router:
        command = ["openssl", "s_client", "-groups", groups, "-connect", "{}:{}".format(*router.address)]
        result = await asyncio.to_thread(subprocess.run, command, input=b"", capture_output=True, timeout=30)
    assert re.search(rb"Temp Key: .*" + expected_curve, result.stdout)


@pytest.mark.parametrize("data", [b"", b"\x16\x03\x01\x02", b"\xff" * 300, format_get(b"/plaintext")])
async def test_connection_without_a_valid_hello_is_closed(tls_contexts, data):
    with start_router(1, tls_contexts[0]) as router:
        client = router.connect()
        await wait_until(lambda: router.applications[0].connections)
        client.sendall(data)
        client.shutdown(socket.SHUT_WR)
        await wait_until(lambda: not router.applications[0].connections)


async def test_draining_worker_does_not_cut_a_tls_client_that_has_paused_reading(tls_contexts):
    async def read_after_pause():
        reader, writer = await asyncio.open_connection(*router.address, ssl=tls_contexts[1])
        writer.transport.pause_reading()
        writer.write(format_get(b"/path"))
        await router.wait_for_requests(b"/path", 1)
        await asyncio.sleep(0.2)
        writer.transport.resume_reading()
        response = await asyncio.wait_for(reader.readuntil(b"{}"), 30)
        writer.transport.abort()
        return response

    with start_router(1, tls_contexts[0]) as router:
        router.applications[0].is_draining = True
        assert b"Connection: close" in await asyncio.to_thread(uvloop.run, read_after_pause())


async def test_mean_stream_count_leaves_out_the_streams_of_a_stopped_worker():
    with start_router(2) as router:
        router.group.exchange_stream_count(0, 1000)
        router.set_loads(2.0, 0.9)
        assert router.group.exchange_stream_count(1, 5000) == 3000
        router.group.clear_state(0)
        assert router.group.exchange_stream_count(1, 5000) == 2500


async def test_after_a_pause_new_requests_go_before_those_that_waited():
    with start_router() as router:
        application = router.applications[0]
        clients = [router.connect() for _ in range(200)]
        await wait_until(lambda: len(application.connections) == 200)
        for client in clients:
            client.sendall(format_get(b"/waited"))
            router.connect(b"/waited")
        router.listeners[0].defer_waiting_clients()
        router.connect(b"/new")
        await router.wait_for_requests(b"/waited", 400)
        assert application.paths.index(b"/new") < 50


async def test_handed_off_connection_of_a_tls_port_is_never_read_as_plaintext(tls_contexts):
    with start_router(2, tls_contexts[0]) as router:
        router.set_loads(0.9, 0.5)
        router.group.siblings[1].stop_listening()
        plaintext_client = router.connect(b"/plaintext")
        with tls_contexts[1].wrap_socket(
            router.connect(), server_hostname="127.0.0.1", do_handshake_on_connect=False
        ) as client:
            client.setblocking(False)
            with pytest.raises(ssl.SSLWantReadError):
                client.do_handshake()  # The ClientHello arrives before the handoff.
            client.settimeout(30)
            await asyncio.to_thread(client.sendall, format_get(b"/tls"))
            assert await router.wait_for_requests(b"/tls", 1) == [0, 1]
        with contextlib.suppress(ConnectionResetError):
            assert b"HTTP" not in await asyncio.to_thread(plaintext_client.recv, 4096)
        assert router.count_requests(b"/plaintext") == [0, 0]


async def test_socket_that_stopped_listening_twice_accepts_usable_connections_again():
    with start_router() as router:
        router.stop_worker(0)
        (sibling,) = router.group.siblings
        sibling.stop_listening()
        sibling.stop_listening()
        sibling.listening_socket.listen()
        sibling.listening_socket.settimeout(30)
        router.connect()
        with sibling.listening_socket.accept()[0] as accepted, pytest.raises(BlockingIOError):
            accepted.recv(1, socket.MSG_DONTWAIT)


async def test_half_closed_client_that_waited_for_its_accept_gets_a_refusal():
    with start_router() as router:
        client = router.connect(b"/path")
        client.shutdown(socket.SHUT_WR)
        time.sleep(1.1 * MIN_ABANDONED_AGE_S)
        reply = await asyncio.to_thread(client.recv, 4096)
    assert reply.startswith(b"HTTP/1.1 503") and b"Retry-After" in reply


@pytest.mark.xfail(reason="known-21: handshakes are served in order", raises=AssertionError, strict=False)
async def test_response_does_not_wait_for_a_storm_of_handshakes(tls_contexts):
    client_tls, client_context = tls_contexts
    outgoing = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        client_context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="127.0.0.1").do_handshake()
    client_hello = outgoing.read()
    # 300 handshakes of 2 ms stand for ten times as many at their usual cost.
    client_tls.default_context.sni_callback = client_tls.p256_context.sni_callback = lambda *_: time.sleep(
        0.002
    )
    with start_router(1, client_tls) as router:
        for _ in range(300):
            router.connect().sendall(client_hello)
        started_at = time.monotonic()
        await exchange_over_tls(router, client_context, b"/path")
        elapsed_s = time.monotonic() - started_at
    assert elapsed_s < 0.2
