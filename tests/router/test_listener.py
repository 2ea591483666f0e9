"""Listeners of one or two workers, with a recording application in place of the API."""

import asyncio
import contextlib
import socket
import ssl
import threading
import time

import pytest

from spotmesh.config.base import split_address
from spotmesh.config.router import LimitsConfig
from spotmesh.router.client_poller import ClientPoller
from spotmesh.router.listener import MIN_ABANDONED_AGE_MS, Listener
from spotmesh.router.memory_budget import WorkerMemory
from spotmesh.router.siblings import LoadLevel, SiblingGroup
from spotmesh.router.tls_handshake import create_client_tls_context
from spotmesh.runtime.certificates import create_authority
from tests.support.data_plane import wait_until
from tests.support.etcd import reserve_address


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

    def set_levels(self, *levels):
        """The second pass lets each worker see the others' levels."""
        for _ in range(2):
            for listener, level in zip(self.listeners, levels, strict=True):
                listener.run_tick(level, 1.0)

    def stop_worker(self, index):
        sibling = self.group.siblings[index]
        for own_socket in (sibling.listening_socket, sibling.handoff_reader):
            self.pollers[index].remove_reader(own_socket.fileno())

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
    with contextlib.ExitStack() as stack:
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
    server_context = create_client_tls_context(authority.issue_server_certificate("router", ["127.0.0.1"]))
    return server_context, ssl.create_default_context(cafile=authority.ca_file)


async def exchange_over_tls(router, client_context, path):
    reader, writer = await asyncio.open_connection(*router.address, ssl=client_context)
    writer.write(format_get(path))
    await asyncio.wait_for(reader.readuntil(b"{}"), 30)
    writer.transport.abort()


async def test_only_connections_that_were_closed_long_before_their_accept_are_discarded():
    with start_router() as router:
        for _ in range(300):
            router.connect(b"/abandoned").shutdown(socket.SHUT_WR)
        router.connect(b"/waiting")
        time.sleep(1.1 * MIN_ABANDONED_AGE_MS / 1000)  # Blocks the event loop, as a pause does.
        router.connect(b"/half-closed").shutdown(socket.SHUT_WR)
        await router.wait_for_requests(b"/half-closed", 1)
        assert sorted(router.applications[0].paths) == [b"/half-closed", b"/waiting"]


async def test_listener_starts_on_a_python_without_the_name_tcp_notsent_lowat(monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    with start_router() as router:
        router.connect(b"/path")
        await router.wait_for_requests(b"/path", 1)


@pytest.mark.parametrize(
    ("levels", "is_moved"),
    [
        ((LoadLevel.BUSY, LoadLevel.HAS_ROOM), True),
        ((LoadLevel.REFUSING, LoadLevel.BUSY), True),
        ((LoadLevel.BUSY, LoadLevel.BUSY), False),
    ],
)
async def test_next_request_of_a_connection_goes_to_a_sibling_with_more_room(levels, is_moved):
    with start_router(2) as router:
        clients = [router.connect(b"/first") for _ in range(40)]
        first_counts = await router.wait_for_requests(b"/first", 40)
        assert all(first_counts)
        router.set_levels(*levels)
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
        router.set_levels(LoadLevel.BUSY, LoadLevel.HAS_ROOM)
        for client in clients:
            client.sendall(format_get(b"/split")[10:])
        assert await router.wait_for_requests(b"/split", 40) == expected_counts


async def test_sibling_serves_what_waits_for_a_stopped_worker():
    with start_router(2) as router:
        router.set_levels(LoadLevel.HAS_ROOM, LoadLevel.BUSY)
        router.stop_worker(0)
        for _ in range(40):
            router.connect(b"/path")
        async with asyncio.timeout(30):
            while router.count_requests(b"/path") != [0, 40]:
                await asyncio.sleep(0.05)
                router.listeners[1].run_tick(LoadLevel.BUSY, 1.0)
        assert router.group.get_weight() == 0.5


async def test_flood_of_requests_leaves_time_for_other_work():
    with start_router() as router:
        application, poller = router.applications[0], router.pollers[0]
        clients = [router.connect() for _ in range(200)]
        await wait_until(lambda: len(application.connections) == 200)
        handle_request = application.handle_request

        def handle_slowly(connection, request):
            deadline = time.thread_time() + 0.001
            while time.thread_time() < deadline:
                pass
            handle_request(connection, request)

        application.handle_request = handle_slowly
        for client in clients:
            client.sendall(format_get(b"/path"))
        while not application.paths:
            await asyncio.sleep(0)
        assert len(application.paths) < 100 and poller.get_wait_s(time.monotonic()) > 0
        await router.wait_for_requests(b"/path", 200)
        assert poller.get_wait_s(time.monotonic()) == 0


async def test_new_tls_connection_goes_to_a_sibling_with_room(tls_contexts):
    with start_router(2, tls_contexts[0]) as router:
        router.set_levels(LoadLevel.BUSY, LoadLevel.HAS_ROOM)
        await asyncio.gather(*(exchange_over_tls(router, tls_contexts[1], b"/path") for _ in range(20)))
        assert router.count_requests(b"/path") == [0, 20]


async def test_event_loop_runs_during_a_handshake_and_may_close_its_connection(tls_contexts):
    server_context, client_context = tls_contexts
    is_in_handshake, may_continue = threading.Event(), threading.Event()
    server_context.sni_callback = lambda *_: is_in_handshake.set() or (None if may_continue.wait(30) else 80)
    with start_router(1, server_context) as router:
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


async def test_handshake_is_refused_an_expensive_curve(tls_contexts):
    server_context, client_context = tls_contexts
    with start_router(1, server_context) as router:
        client_context.set_ecdh_curve("prime256v1")
        await exchange_over_tls(router, client_context, b"/path")
        client_context.set_ecdh_curve("secp384r1")
        with pytest.raises(OSError):
            await exchange_over_tls(router, client_context, b"/path")
        await wait_until(lambda: not router.applications[0].connections)


async def test_mean_stream_count_leaves_out_the_streams_of_a_stopped_worker():
    with start_router(2) as router:
        router.group.exchange_stream_count(0, 1000)
        router.set_levels(LoadLevel.SLOW, LoadLevel.BUSY)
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
