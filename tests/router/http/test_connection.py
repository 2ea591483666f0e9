"""Slow readers, half-closes and memory bounds, on real sockets with an application that the test controls."""

import asyncio
import contextlib
import socket
import time

import pytest

from spotmesh.config.router import LimitsConfig
from spotmesh.protocol.openai import ApiError
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.http.memory_budget import WorkerMemory
from spotmesh.router.scheduling.client_poller import ClientPoller
from tests.support.data_plane import wait_until
from tests.support.stall_free_clock import use_stall_free_clock

GET = b"GET / HTTP/1.1\r\n\r\n"


class Server:
    """Leaves each request in `pending` for the test to answer."""

    is_draining = False

    def __init__(self, limits):
        self.limits, self.memory = limits, WorkerMemory(limits)
        self.connections, self.pending, self.events, self.clients = set(), [], [], []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.poller = ClientPoller()

    def connect(self, data=b""):
        client = socket.socket()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect(self.listener.getsockname())
        client.sendall(data)
        client.setblocking(False)
        self.clients.append(client)
        accepted = self.listener.accept()[0]
        accepted.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32 << 10)
        connection = HttpConnection(accepted, None, self)
        connection.start_reading(self.poller, connection.receive)
        return client, connection

    async def open_request(self, data=GET):
        client, connection = self.connect(data)
        await wait_until(lambda: connection in self.pending)
        return client, connection

    async def sweep_deadlines(self):
        while True:
            await asyncio.sleep(0.02)
            now = time.monotonic()
            for connection in [each for each in self.connections if each.deadline < now]:
                connection.handle_deadline()

    def add_connection(self, connection):
        self.connections.add(connection)

    def remove_connection(self, connection):
        self.connections.remove(connection)

    def check_head(self, connection, request):
        request.request_id = b"id"

    def handle_request(self, connection, request):
        if request.error:
            connection.respond_error(request.error)
            return
        connection.on_hang_up = lambda: self.events.append("hang-up")
        self.pending.append(connection)

    def count_error(self, error):
        self.events.append(error.code)

    def record_unread_response(self, request_id):
        self.events.append("unread")


@contextlib.asynccontextmanager
async def start_server(**limits):
    server = Server(LimitsConfig(**limits))
    sweep = asyncio.create_task(server.sweep_deadlines())
    try:
        with use_stall_free_clock():
            yield server
        assert not sweep.done()
    finally:
        sweep.cancel()
        for each in (*server.connections, *server.clients, server.listener):
            each.close()
    memory = server.memory
    assert (
        memory.uploads.used_bytes
        == memory.open_requests.used_bytes
        == memory.unread_responses.used_bytes
        == 0
    )


async def receive(client):
    return await asyncio.wait_for(asyncio.get_running_loop().sock_recv(client, 1 << 16), 30)


async def read_all(client, delay_s=0.0):
    data = b""
    while part := await receive(client):
        data += part
        await asyncio.sleep(delay_s)
    return data


@pytest.mark.parametrize("header", [b"", b"Connection: close\r\n"])
async def test_reader_that_makes_progress_outlasts_every_timeout(monkeypatch, header):
    monkeypatch.setattr("spotmesh.router.http.connection.CLOSE_TIMEOUT_S", 0.1)
    body = b"x" * 500_000
    async with start_server(send_timeout_s=1, idle_timeout_s=0.3, max_unread_bytes=1000) as server:
        client, connection = await server.open_request(b"GET / HTTP/1.1\r\n%b\r\n" % header)
        connection.respond(200, body)
        assert (await read_all(client, delay_s=0.025)).endswith(b"\r\n\r\n" + body)
        assert server.events == []


async def test_reader_that_stopped_gets_the_error_or_a_reset(monkeypatch):
    monkeypatch.setattr("spotmesh.router.http.connection.CLOSE_TIMEOUT_S", 2)
    async with start_server(send_timeout_s=0.2) as server:
        returning_client, streaming = await server.open_request()
        stopped_client, answered = await server.open_request()
        streaming.on_stalled = lambda: streaming.abort_response(b"error")
        streaming.write(b"x" * 300_000)
        answered.respond(200, b"x" * 300_000)
        await wait_until(lambda: streaming.is_closing and answered.is_closed)
        assert await read_all(returning_client) == b"x" * 300_000 + b"error"
        with pytest.raises(ConnectionResetError):
            await read_all(stopped_client)
        assert server.events == ["unread"]


async def test_shortage_of_memory_disconnects_the_reader_that_stopped_first():
    async with start_server(max_buffered_bytes_per_worker=8 << 20) as server:
        _, stopped = await server.open_request()
        client, reading = await server.open_request(b"GET / HTTP/1.0\r\n\r\n")
        stopped.respond(200, b"x" * 800_000)
        await asyncio.sleep(0.5)
        reading.respond(200, b"y" * 800_000)
        await wait_until(lambda: stopped.is_closed)
        assert (await read_all(client)).endswith(b"y" * 800_000)


async def test_pipelined_request_waits_until_the_earlier_response_is_read():
    async with start_server(max_unread_bytes=1000) as server:
        client, connection = await server.open_request(GET + b"GET / HTTP/1.0\r\n\r\n")
        connection.respond(200, b"x" * 300_000)
        await asyncio.sleep(0.1)
        assert len(server.pending) == 1
        reading = asyncio.create_task(read_all(client))
        await wait_until(lambda: len(server.pending) == 2)
        connection.respond(200, b"second")
        assert (await reading).endswith(b"second")


@pytest.mark.parametrize("has_head", [False, True])
@pytest.mark.parametrize("is_half_close", [False, True])
async def test_half_close_gets_its_response_and_a_close_cancels(has_head, is_half_close):
    head = b"HTTP/1.1 200 OK\r\n\r\n"
    async with start_server() as server:
        client, connection = await server.open_request()
        if has_head:
            connection.write(head + connection.announce_last_stream())
            assert await receive(client) == head
        if not is_half_close:
            client.close()
            await wait_until(lambda: server.events == ["hang-up"])
            return
        client.shutdown(socket.SHUT_WR)
        await wait_until(lambda: connection._has_eof and not connection.is_behind())
        await asyncio.sleep(0.2)
        connection.end_response(b"end" if has_head else head)
        assert await read_all(client) == (b"3\r\n:\n\n\r\n" * 4 + b"end" if has_head else head)
        assert server.events == []


def format_head(size):
    return b"POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % size


async def test_uploads_past_the_budget_are_refused_unread_and_a_small_one_is_served():
    async with start_server(max_buffered_bytes_per_worker=16 << 20) as server:
        clients = [server.connect(format_head(100_000))[0] for _ in range(30)]
        refusal = await read_all(clients[-1])
        assert refusal.startswith(b"HTTP/1.1 503") and b"Retry-After" in refusal
        assert 0 < server.memory.uploads.used_bytes <= 1 << 20
        client, connection = server.connect(format_head(1000))
        await asyncio.sleep(0.05)
        client.sendall(b"x" * 1000)
        await wait_until(lambda: connection in server.pending)


@pytest.mark.parametrize("depth", [1, 8])
async def test_open_and_pipelined_bodies_share_the_total_bound(depth):
    request = format_head(10_000) + b"x" * 10_000
    async with start_server(max_buffered_bytes_per_worker=1 << 20) as server:
        for _ in range(120):
            client, _ = server.connect()
            await asyncio.get_running_loop().sock_sendall(client, request * depth)
        await wait_until(lambda: "router_overloaded" in server.events)
        held_size = sum(len(each.body) for connection in server.connections for each in connection._queue)
        assert held_size + 10_000 * len(server.pending) <= 1 << 20


async def test_slow_upload_that_keeps_its_rate_outlasts_the_request_timeout():
    async with start_server(request_timeout_s=1) as server:
        client, connection = server.connect(format_head(15 * 20_000))
        for _ in range(15):
            await asyncio.sleep(0.1)
            await asyncio.get_running_loop().sock_sendall(client, b"x" * 20_000)
        await wait_until(lambda: connection in server.pending)
        connection.respond_error(ApiError(400, "answered", ""))
        assert server.events == ["answered"]


async def test_client_that_ignores_the_short_timeout_is_asked_to_close():
    async with start_server() as server:
        request = b"GET / HTTP/1.1\r\nSec-Fetch-Mode: cors\r\n\r\n"
        client, connection = await server.open_request(request)
        connection.request_reconnect()
        assert connection.announce_last_stream() == b"Keep-Alive: timeout=1\r\n"
        connection.end_response(b"end")
        client.sendall(request)
        await wait_until(lambda: len(server.pending) == 2)
        connection.request_reconnect()
        assert connection.announce_last_stream() == b"Connection: close\r\n"
