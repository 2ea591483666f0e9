"""Request IDs when a client or a ledger shard is unreachable."""

import asyncio
import contextlib
import ctypes
import socket
import struct

import pytest

from spotmesh.config.base import split_address
from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.ledger import make_request_key
from spotmesh.router.streams.stream import State
from tests.support.data_plane import API_KEY, format_request, start_data_plane, wait_until
from tests.support.scripted_engine import ScriptedEngine

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27


BPF_RETURN = 6


@contextlib.contextmanager
def drop_incoming_packets(client):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    client.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))
    yield
    client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


@pytest.mark.parametrize(("is_streaming", "retries"), [(True, True), (True, False), (False, True)])
async def test_id_of_an_unreachable_client_completes_once_it_retries_or_returns(
    tmp_path, is_streaming, retries
):
    def format_attempt(token_count):
        body = {"prompt": "a", "max_tokens": token_count, "stream": is_streaming}
        return format_request(body, headers="Idempotency-Key: id\r\n")

    async with start_data_plane(tmp_path) as plane:
        reader, writer = await plane.connect()
        with contextlib.closing(writer):
            writer.write(format_attempt(250 if is_streaming else 500))
            (stream,) = await wait_until(lambda: plane.worker.dispatcher.streams)
            await asyncio.sleep(0.1)
            with drop_incoming_packets(writer.get_extra_info("socket")):
                await wait_until(lambda: stream.state in (State.COMMITTING, State.ENDED))
                replies = [await plane.exchange(format_attempt(1))] if retries else []
            replies.append(await asyncio.wait_for(reader.read(), 60))
    assert [b'"finish_reason":"length"' in reply for reply in replies] == [True] + [False] * retries


async def test_unavailable_ledger_shard_refuses_only_its_own_ids(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        (lost_shard,) = LedgerClient(plane.config.ledger, None)._shards
        lost_shard.is_layout_confirmed = True
        plane.worker.dispatcher.ledger._owners.append(lost_shard)
        for request_id in "abcdefgh":
            request = format_request(
                {"prompt": "a", "max_tokens": 1}, headers=f"Idempotency-Key: {request_id}\r\n"
            )
            shard_index = make_request_key(API_KEY.encode(), request_id.encode()).get_shard_index(2)
            assert (await plane.exchange(request)).split()[1] == (b"200", b"503")[shard_index]


@pytest.mark.parametrize("is_half_close", [False, True])
async def test_behind_a_tcp_proxy_only_a_client_that_still_reads_uses_up_its_id(tmp_path, is_half_close):
    request = format_request({"prompt": "a", "max_tokens": 50}, headers="Idempotency-Key: id\r\n")
    async with start_data_plane(tmp_path) as plane:
        with socket.create_connection(split_address(plane.address), timeout=30) as proxy:
            proxy.sendall(request)
            proxy.shutdown(socket.SHUT_WR)
            # A proxy accepts the first byte, and only then finds that its client has gone.
            assert await asyncio.to_thread(proxy.recv, 1) == b"H"
            if is_half_close:
                assert b"TTP/1.1 200" in await asyncio.to_thread(
                    b"".join, iter(lambda: proxy.recv(4096), b"")
                )
        await wait_until(lambda: not plane.worker.dispatcher.streams)
        assert (await plane.exchange(request)).split()[1] == (b"409" if is_half_close else b"200")


@pytest.mark.parametrize("is_half_close", [False, True])
@pytest.mark.parametrize("has_head", [False, True])
async def test_behind_a_tcp_proxy_only_a_stream_that_is_still_read_uses_up_its_id(
    tmp_path, has_head, is_half_close
):
    request = format_request({"prompt": "a", "stream": True}, headers="Idempotency-Key: id\r\n")
    engine = ScriptedEngine(lambda generation: generation.expect_silence())
    async with start_data_plane(tmp_path, engines=[engine]) as plane:
        reader, proxy = await plane.connect()
        proxy.write(request)
        (generation,) = await wait_until(lambda: engine.generations)
        (stream,) = plane.worker.dispatcher.streams
        if has_head:
            generation.add_text("some")
            await reader.readuntil(b"some")
        proxy.write_eof()
        await wait_until(lambda: stream._connection._has_eof)
        generation.add_text("more")
        generation.finish()
        # The proxy accepts the first writes, and only then finds that its client has gone.
        await wait_until(lambda: stream.state in (State.COMMITTING, State.ENDED))
        await asyncio.sleep(0.2)
        if is_half_close:
            assert (await reader.read()).endswith(b"[DONE]\n\n\r\n0\r\n\r\n")
        proxy.transport.abort()
        await wait_until(lambda: not plane.worker.dispatcher.streams)
        engine._script = lambda generation: generation.finish()
        assert (await plane.exchange(request)).split()[1] == (b"409" if is_half_close else b"200")


@pytest.mark.xfail(
    reason="partitions-5: the answer ends before TCP has timed out", raises=AssertionError, strict=False
)
async def test_id_of_a_client_that_vanishes_just_before_the_end_can_be_retried(tmp_path):
    request = format_request({"prompt": "a", "max_tokens": 1}, headers="Idempotency-Key: id\r\n")
    async with start_data_plane(tmp_path) as plane:
        _, writer = await plane.connect()
        with contextlib.closing(writer), drop_incoming_packets(writer.get_extra_info("socket")):
            writer.write(request)
            await asyncio.sleep(1)
            assert b'"finish_reason":"length"' in await plane.exchange(request)
