"""An ID is free again exactly if its connection closed before the kernel had taken any of the marker."""

import asyncio
import contextlib

import pytest

from spotmesh.router.http.connection import HttpConnection
from tests.router.http.test_connection import read_all, start_server
from tests.support.data_plane import format_request, start_data_plane, wait_until

MARKER = b'"finish_reason":"length"'


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("unsent_size", [None, 1, 0], ids=["nothing sent", "all but a byte", "all sent"])
async def test_retry_completes_only_if_the_first_marker_never_left(
    tmp_path, monkeypatch, is_streaming, unsent_size
):
    end_response, is_ended = HttpConnection.end_response, asyncio.Event()

    def end_on_a_full_socket(connection, data):
        send = connection.send

        def send_once(data):
            connection.send = lambda _: 0
            return 0 if unsent_size is None else send(data[: len(data) - unsent_size])

        connection.send = send_once
        end_response(connection, data)
        asyncio.get_running_loop().call_soon(connection.close)
        is_ended.set()

    body = {"prompt": "a", "max_tokens": 3, "stream": is_streaming}
    request = format_request(body, headers="Idempotency-Key: id\r\n")
    async with start_data_plane(tmp_path) as plane:
        with monkeypatch.context() as patch:
            patch.setattr(HttpConnection, "end_response", end_on_a_full_socket)
            await plane.exchange(request)
            await is_ended.wait()
        replies = [await plane.exchange(request) for _ in range(2)]
    is_free = unsent_size is None or (unsent_size == 1 and not is_streaming)
    assert [MARKER in reply for reply in replies] == [is_free, False]
    assert b"request_completed" in replies[1]


@pytest.mark.parametrize("is_read", [False, True])
async def test_callback_runs_only_for_bytes_that_a_slow_reader_never_got(is_read):
    async with start_server(send_timeout_s=30 if is_read else 0.2) as server:
        client, connection = await server.open_request(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n")
        connection.respond(200, b"x" * 300_000)
        for size in (1, len(connection.unsent) + 1):
            connection.call_if_never_sent(size, lambda size=size: server.events.append(size))
        if is_read:
            with contextlib.closing(client):
                await read_all(client)
        await wait_until(lambda: connection.is_closed)
        assert server.events == ([] if is_read else ["unread", 1])
