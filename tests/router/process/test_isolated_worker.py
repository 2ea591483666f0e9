"""What clients get from a worker whose router is isolated."""

import asyncio
import contextlib
import math

import openai
import pytest

from spotmesh.router.streams.stream import State
from spotmesh.router.telemetry.messages import Isolation
from tests.support.data_plane import (
    format_request,
    get_expected_text,
    read_text,
    start_data_plane,
    wait_until,
)
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import ScriptedEngine


async def fetch_status(plane, target):
    return int((await plane.exchange(b"GET %b HTTP/1.0\r\n\r\n" % target)).split()[1])


async def silence_ledger(worker):
    """The server's frames no longer arrive, on this link and on later ones."""
    (shard,) = worker.dispatcher.ledger._shards
    shard.handle_status = shard.handle_verdicts = lambda *_: None
    for link in filter(None, list(shard.links.values())):
        link.close()
    await wait_until(lambda: not worker.dispatcher.ledger.is_responsive())


async def test_worker_without_replicas_fails_every_connection_until_one_returns(tmp_path):
    async with start_data_plane(tmp_path, limits={"stall_timeout_s": 600}) as plane:
        plane.supervisor.send(Isolation(frozenset(["replicas"])))
        stream = await plane.open_stream(max_tokens=30_000)
        await read_text(stream, 50)
        reader, writer = await plane.connect()
        with contextlib.closing(writer):
            writer.write(b"GET /readyz HTTP/1.1\r\n\r\n")
            assert b" 200 " in await reader.readuntil(b"}")
            plane.replicas[0].proxy.is_forwarding.clear()
            with pytest.raises(openai.APIError, match="no ready replica"):
                await asyncio.wait_for(read_text(stream), 30)
            assert await asyncio.wait_for(reader.read(), 30) == b""
        with pytest.raises(ConnectionRefusedError):
            await plane.connect()
        plane.replicas[0].proxy.is_forwarding.set()
        await plane.wait_until_listening()
        assert await read_text(await plane.open_stream()) == get_expected_text("hello", 20)


async def test_worker_without_the_ledger_refuses_only_ids_and_tells_the_load_balancer(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.ledger.selection.UNAVAILABLE_AFTER_TICKS", math.inf)
    async with start_data_plane(tmp_path) as plane:
        await wait_until(plane.worker.dispatcher.ledger.is_responsive)
        assert await fetch_status(plane, b"/readyz?ledger") == 200
        await silence_ledger(plane.worker)
        assert await fetch_status(plane, b"/readyz?ledger") == 200
        plane.supervisor.send(Isolation(frozenset(["ledger"])))
        await wait_until(lambda: plane.worker.dispatcher.is_isolated_from_ledger)
        request = format_request({"prompt": "a", "max_tokens": 1}, headers="Idempotency-Key: id\r\n")
        reply = await plane.exchange(request)
        assert b"ledger_unavailable" in reply and b"Retry-After" in reply
        assert [await fetch_status(plane, path) for path in (b"/readyz?ledger", b"/readyz")] == [503, 200]
        assert await read_text(await plane.open_stream()) == get_expected_text("hello", 20)


@pytest.mark.parametrize("is_isolated", [True, False])
async def test_answer_that_cannot_commit_completes_at_another_router(tmp_path, is_isolated):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client = ManualClient({"prompt": "hello", "max_tokens": 100, "stream": True})
        exchange = client.start_exchange(pair.first)
        (generation,) = await wait_until(lambda: engine.generations)
        generation.add_text("one ")
        await wait_until(lambda: client.text)
        await silence_ledger(pair.first.worker)
        if is_isolated:
            pair.plane.supervisor.send(Isolation(frozenset(["ledger"])))
            await wait_until(lambda: pair.first.dispatcher.is_isolated_from_ledger)
        generation.add_text("two ")
        await wait_until(lambda: "two" in client.text)
        assert [stream.state for stream in pair.first.dispatcher.streams] == [State.STREAMING]
        generation.finish()
        await exchange
        if is_isolated:
            assert client.get_error() == (503, "ledger_unavailable")
            assert client.response.reply.headers["x-should-retry"] == "true"
        else:
            assert not client.response.has_ended
        await client.run_exchange(pair.second)
        assert (client.response.is_complete, client.text, pair.count_starts()) == (True, "one two ", 1)


async def test_worker_that_reaches_an_overflow_agent_keeps_listening(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        (link,) = plane.worker.dispatcher.links
        link.is_overflow = True
        plane.supervisor.send(Isolation(frozenset(["replicas", "ledger"])))
        await wait_until(lambda: plane.worker.dispatcher.is_isolated_from_ledger)
        assert not plane.worker.dispatcher.balancer.links
        assert await fetch_status(plane, b"/healthz") == 200
