"""What one client sends must not harm the others."""

import asyncio
import contextlib
import gc
import re
import socket
import ssl

import msgspec
import openai
import pytest

from spotmesh.config.base import split_address
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.runtime.certificates import create_authority
from tests.support.data_plane import (
    API_KEY,
    OTHER_API_KEY,
    format_request,
    get_expected_text,
    read_text,
    start_data_plane,
    wait_until,
)

UPGRADE = "Connection: Upgrade\r\nUpgrade: h2c\r\n"
SHORT = {"prompt": "a", "max_tokens": 1}
ENDLESS = {"prompt": "a", "max_tokens": 30_000, "stream": True}


def list_statuses(reply):
    return [int(status) for status in re.findall(rb"HTTP/1.1 (\d+)", reply)]


@pytest.mark.parametrize(
    "target",
    [
        "http.routes.get_allowed_methods",
        "dispatch.completion_api.parse_request",
        "balancing.balancer.Balancer.handle_start",
        "streams.stream.Stream.commit",
    ],
)
async def test_unexpected_exception_ends_only_its_request(tmp_path, monkeypatch, caplog, target):
    def raise_error(*arguments):
        raise ValueError(API_KEY)

    request = format_request(SHORT, path="/v1/models" if "routes" in target else "/v1/completions")
    async with start_data_plane(tmp_path) as plane:
        bystander = await plane.open_stream(max_tokens=30_000)
        with monkeypatch.context() as patch:
            patch.setattr(f"spotmesh.router.{target}", raise_error)
            reply = await plane.exchange(request)
        assert list_statuses(reply) == [500] and b"internal_error" in reply
        assert len(plane.worker.dispatcher.streams) == 1
        assert get_expected_text("hello", 30_000).startswith(await read_text(bystander, 5))
        assert not plane.replicas[0].replica.start_counts["resumed"]
        await bystander.close()
    (record,) = [record for record in caplog.records if "ValueError" in record.getMessage()]
    assert "raise_error" in record.exception and API_KEY not in str(vars(record))


async def test_unexpected_exception_in_a_stream_is_an_error_event(tmp_path, monkeypatch):
    async with start_data_plane(tmp_path) as plane:
        monkeypatch.setattr("spotmesh.router.streams.stream.Stream.commit", None)
        with pytest.raises(openai.APIError, match="router failed"):
            await read_text(await plane.open_stream())


@pytest.mark.parametrize("operation", ["write", "send_early", "send_unsent", "forward"])
async def test_broken_tls_connection_leaves_no_error_for_another(tmp_path, operation):
    """Without the router's help, this fails on Python 3.13 or later with OpenSSL 3.4 or later."""

    async def open_stream():
        earlier_streams = set(plane.worker.dispatcher.streams)
        reader, writer = await asyncio.open_connection(*split_address(plane.address), ssl=context)
        stack.callback(writer.close)
        writer.write(format_request(ENDLESS))
        await reader.readuntil(b"data: ")
        (stream,) = plane.worker.dispatcher.streams - earlier_streams
        return stream

    authority = create_authority(tmp_path / "tls")
    tls = msgspec.to_builtins(authority.issue_server_certificate("router", ["127.0.0.1"]))
    context = ssl.create_default_context(cafile=authority.ca_file)
    async with start_data_plane(tmp_path, router={"tls": tls}) as plane:
        with contextlib.ExitStack() as stack:
            healthy, stream = (await open_stream())._connection, await open_stream()
            broken = stream._connection
            socket.socket.shutdown(broken._socket, socket.SHUT_RDWR)
            if operation == "send_unsent":
                broken.buffer_unsent(b"a")
                broken._send_unsent()
            elif operation == "forward":
                stream.link._senders[stream.stream_id] = broken.send
                stream.link._queued_outputs = {stream.stream_id: b"a"}
                stream.link.send_chunks()
            else:
                getattr(broken, operation)(b"a")
            healthy.receive()
            assert not healthy.is_closed


async def test_pipelined_upgrades_release_their_memory(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        api = plane.worker._api
        reader, writer = await plane.connect()
        writer.write(format_request(ENDLESS, closes=False))
        await reader.readuntil(b"data: ")
        writer.write(format_request(SHORT, headers=UPGRADE, closes=False) * 15)
        await wait_until(lambda: api.memory.uploads.used_bytes)
        writer.transport.abort()
        await wait_until(lambda: not api.connections)
        assert api.memory.uploads.used_bytes == 0


async def test_invalid_request_behind_an_upgrade_gets_its_error(tmp_path):
    invalid = format_request(SHORT).replace(API_KEY.encode(), b"wrong")
    async with start_data_plane(tmp_path) as plane:
        reply = await plane.exchange(format_request(SHORT, headers=UPGRADE, closes=False) + invalid)
    assert list_statuses(reply) == [200, 401]


async def test_incomplete_head_in_a_single_read_is_limited(tmp_path):
    fields = [b"%x:\r\n" % index for index in range(8000)]
    async with start_data_plane(tmp_path, limits={"request_timeout_s": 3}) as plane:
        for headers in (b"".join(fields), b"".join(fields[:1000]), b"a: " + b"b" * 60_000):
            assert list_statuses(await plane.exchange(b"GET /healthz HTTP/1.1\r\n" + headers)) == [431]


async def test_connection_without_a_key_uses_no_memory_of_those_with_one(tmp_path):
    probes = b"GET /healthz HTTP/1.1\r\nOrigin: a\r\nX-Request-Id: %b\r\n\r\n" % (b"a" * 255) * 14
    async with start_data_plane(tmp_path) as plane:
        api = plane.worker._api
        await wait_until(lambda: not api.connections)
        with socket.socket() as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            client.connect(split_address(plane.address))
            for _ in range(80):
                client.sendall(probes)
                for _ in range(20):  # A connection starts one request per iteration of the event loop.
                    await asyncio.sleep(0.001)
            assert api.memory.uploads.used_bytes == 0
            assert sum(len(connection.unsent) for connection in api.connections) < 2000


async def test_one_key_cannot_reserve_the_whole_upload_budget(tmp_path):
    async with start_data_plane(tmp_path, limits={"max_buffered_bytes_per_worker": 64 << 20}) as plane:
        api = plane.worker._api
        with contextlib.ExitStack() as stack:
            for index in range(40):
                _, writer = await plane.connect()
                stack.callback(writer.close)
                writer.write(format_request(bytes(int(1e6 * 0.85**index))).rstrip(b"\0"))
                await asyncio.sleep(0.01)
            await wait_until(lambda: api.memory.uploads.used_bytes > 3 << 20)
            request = format_request(SHORT | {"padding": "a" * 50_000})
            reader, writer = await plane.connect()
            stack.callback(writer.close)
            writer.write(request.replace(API_KEY.encode(), OTHER_API_KEY.encode())[:-1])
            await asyncio.sleep(0.05)
            writer.write(request[-1:])
            assert list_statuses(await reader.read()) == [200]


async def test_key_that_is_removed_during_an_upload_starts_no_generation(tmp_path):
    request = format_request(SHORT)
    async with start_data_plane(tmp_path) as plane:
        reader, writer = await plane.connect()
        writer.write(request[:-1])
        await wait_until(lambda: plane.worker._api.memory.uploads.used_bytes)
        plane.worker._api.set_keys(ApiKeys(frozenset(), removed_keys=frozenset([API_KEY.encode()])))
        writer.write(request[-1:])
        assert list_statuses(await reader.read()) == [401]
        writer.close()


async def test_request_that_is_cancelled_before_its_head_needs_no_garbage_collection(tmp_path):
    def count_connections():
        return sum(type(each) is HttpConnection and each.is_closed for each in gc.get_objects())

    async with start_data_plane(tmp_path) as plane:
        _, writer = await plane.connect()
        writer.write(format_request(ENDLESS | {"stream": False}))
        await wait_until(lambda: len(plane.worker.dispatcher.streams))
        gc.collect()
        gc.disable()
        try:
            initial_count = count_connections()
            writer.close()
            await wait_until(lambda: not plane.worker.dispatcher.streams)
            await wait_until(lambda: count_connections() <= initial_count, 10)
        finally:
            gc.enable()
