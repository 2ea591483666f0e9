import asyncio
import contextlib
import socket
import ssl
import time

import pytest

from spotmesh.config.base import split_address
from spotmesh.config.router import LimitsConfig
from spotmesh.router.listener import ACCEPT_BATCH_SIZE, MIN_ABANDONED_AGE_MS, TLS_ACCEPT_BATCH_SIZE, Listener
from tests.support.data_plane import wait_until
from tests.support.etcd import reserve_address


class RecordingApplication:
    limits = LimitsConfig()
    is_draining = False

    def __init__(self):
        self.connections = set()
        self.paths = []

    def add_connection(self, connection):
        self.connections.add(connection)

    def check_head(self, request):
        pass

    def handle_request(self, connection, request):
        self.paths.append(request.path)
        connection.respond(200, b"{}", b"")


async def test_only_connections_that_were_closed_long_before_their_accept_are_discarded():
    address, application = reserve_address(), RecordingApplication()

    with contextlib.closing(Listener(address, None, application)), contextlib.ExitStack() as clients:

        def send_request(path):
            client = clients.enter_context(socket.create_connection(split_address(address), timeout=5))
            client.sendall(b"GET %b HTTP/1.1\r\nHost: test\r\n\r\n" % path)
            return client

        for _ in range(ACCEPT_BATCH_SIZE + 1):
            send_request(b"/abandoned").shutdown(socket.SHUT_WR)
        send_request(b"/waiting")
        time.sleep(1.1 * MIN_ABANDONED_AGE_MS / 1000)  # Blocks the event loop, as a pause does.
        send_request(b"/half-closed").shutdown(socket.SHUT_WR)
        await wait_until(lambda: b"/half-closed" in application.paths)
        clients.close()
        await wait_until(lambda: not application.connections)
    assert sorted(application.paths) == [b"/half-closed", b"/waiting"]


@pytest.mark.parametrize(("has_tls", "expected_count"), [(False, 40), (True, TLS_ACCEPT_BATCH_SIZE)])
async def test_a_burst_of_tls_connections_is_accepted_over_several_iterations(has_tls, expected_count):
    address, application = reserve_address(), RecordingApplication()
    listener = Listener(address, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER) if has_tls else None, application)
    with contextlib.closing(listener), contextlib.ExitStack() as clients:
        for _ in range(40):
            clients.enter_context(socket.create_connection(split_address(address), timeout=5))
        listener.accept_batch()
        assert len(application.connections) == expected_count
        await wait_until(lambda: len(application.connections) == 40)
        clients.close()
        await wait_until(lambda: not application.connections)


async def test_a_request_that_waited_in_the_accept_queue_is_served_in_the_iteration_that_accepts_it():
    address, application = reserve_address(), RecordingApplication()
    with (
        contextlib.closing(Listener(address, None, application)),
        socket.create_connection(split_address(address), timeout=5) as client,
    ):
        client.sendall(b"GET /waiting HTTP/1.1\r\nHost: test\r\n\r\n")
        async with asyncio.timeout(30):
            while not application.connections:
                await asyncio.sleep(0)
        assert application.paths == [b"/waiting"]
    await wait_until(lambda: not application.connections)


async def test_listener_starts_on_a_python_without_the_name_tcp_notsent_lowat(monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    address, application = reserve_address(), RecordingApplication()
    with (
        contextlib.closing(Listener(address, None, application)),
        socket.create_connection(split_address(address), timeout=5) as client,
    ):
        client.sendall(b"GET /path HTTP/1.1\r\nHost: test\r\n\r\n")
        await wait_until(lambda: application.paths)
    await wait_until(lambda: not application.connections)
