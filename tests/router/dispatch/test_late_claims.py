"""Of two streams with one ID that have both begun, one completes, whatever their claims' late verdicts."""

import asyncio
import itertools
import socket

import httpx2
import pytest

from spotmesh.protocol.ledger import Verdict
from spotmesh.router.streams.stream import State, Stream
from tests.router.dispatch.test_reconnection import FIELDS
from tests.support.data_plane import format_request, wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import NO_STALL_OPTIONS, ScriptedEngine

LATE_VERDICTS = (Verdict.GRANTED, Verdict.IN_PROGRESS, None)
"""Two servers may each grant or refuse a different attempt, so every pair is possible."""


class PlainClient(ManualClient):
    async def run_exchange(self, router):
        async with (
            httpx2.AsyncClient(transport=httpx2.AsyncHTTPTransport(verify=False), timeout=30) as client,
            client.stream("POST", router.url + self.path, headers=self.headers, content=self.body) as reply,
        ):
            try:
                async for data in reply.aiter_raw():
                    self.events += data
            except httpx2.RemoteProtocolError:
                assert b'"error"' in self.events


class BegunStream:
    """Its claim never reaches the ledger, and the test supplies the verdict."""

    tokens = itertools.count(1)

    async def start(self, router, engine, client):
        def withhold_claim(_, on_verdict):
            self.on_claim_verdict = on_verdict
            return next(self.tokens)

        router.dispatcher.ledger.claim, self.client = withhold_claim, client
        generation_count, self.exchange = len(engine.generations), client.start_exchange(router)
        await wait_until(lambda: len(engine.generations) > generation_count)
        self.generation = engine.generations[-1]
        self.generation.add_text("one ")
        await wait_until(lambda: b"one " in client.events)
        return self

    async def finish(self):
        self.generation.finish()
        await self.exchange
        return b"[DONE]" in self.client.events


@pytest.fixture(autouse=True)
def send_output_before_the_claim(monkeypatch):
    monkeypatch.setattr("spotmesh.router.streams.stream.CLAIM_TIMEOUT_S", 0)


@pytest.mark.parametrize("client_type", [PlainClient, ManualClient])
@pytest.mark.parametrize("verdicts", list(itertools.product(LATE_VERDICTS, repeat=2)), ids=str)
async def test_first_stream_to_finish_completes_and_the_other_fails(tmp_path, client_type, verdicts):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        streams = [
            await BegunStream().start(router, engine, client_type(FIELDS))
            for router in (pair.first, pair.second)
        ]
        for stream, verdict in zip(streams, verdicts, strict=True):
            if verdict is not None:
                stream.on_claim_verdict(verdict)
        assert await streams[0].finish()
        await wait_until(lambda: not pair.first.dispatcher.ledger.has_pending_revocations)
        assert not await streams[1].finish()
        assert b"request_completed" in streams[1].client.events


@pytest.mark.parametrize("client_type", [PlainClient, ManualClient])
async def test_stream_completes_although_an_abandoned_attempt_holds_the_claim(tmp_path, client_type):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        ledger, holder_verdict = pair.first.dispatcher.ledger, asyncio.Future()
        claim = ledger.claim
        stream = await BegunStream().start(pair.first, engine, client_type(FIELDS))
        (key,), late_verdict = [item.key for item in pair.first.dispatcher.streams], asyncio.Future()
        pair.second.dispatcher.ledger.claim(key, holder_verdict.set_result)
        assert await holder_verdict is Verdict.GRANTED
        claim(key, late_verdict.set_result)
        assert await late_verdict is Verdict.IN_PROGRESS
        stream.on_claim_verdict(late_verdict.result())
        assert await stream.finish()


@pytest.mark.parametrize("verdict", [Verdict.GRANTED, Verdict.IN_PROGRESS])
async def test_finished_stream_that_waits_for_a_forwarded_claim_completes_at_its_verdict(tmp_path, verdict):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        pair.first.dispatcher.ledger.is_forwarded = lambda _: True
        # Its output goes with the overdue head.
        stream = await BegunStream().start(pair.first, engine, ManualClient(FIELDS))
        (router_stream,) = pair.first.dispatcher.streams
        stream.generation.finish()
        await wait_until(lambda: router_stream.state is State.COMMITTING)
        stream.on_claim_verdict(verdict)
        await wait_until(stream.exchange.done)
        assert stream.client.response.is_complete


async def test_duplicate_gets_its_status_if_the_verdict_is_unread_at_the_timeout(tmp_path, monkeypatch):
    """As after a stall, the worker reads the first token while the verdict waits in another socket."""

    def write_output(stream, *arguments):
        sender.send(b"verdict")
        return original_method(stream, *arguments)

    def read_verdict():
        loop.remove_reader(receiver)
        callbacks[0](Verdict.IN_PROGRESS)

    loop, callbacks, (sender, receiver) = asyncio.get_running_loop(), [], socket.socketpair()
    original_method = Stream.write_output
    monkeypatch.setattr(Stream, "write_output", write_output)
    engine = ScriptedEngine(lambda generation: generation.add_text("one "))
    with sender, receiver:
        async with start_router_pair(tmp_path, engines=[engine], **NO_STALL_OPTIONS) as pair:
            pair.first.dispatcher.ledger.claim = lambda _, on_verdict: callbacks.append(on_verdict) or 1
            pair.first.dispatcher._send_overdue_heads = lambda _: None
            loop.add_reader(receiver, read_verdict)
            request = format_request(FIELDS, headers="Idempotency-Key: id\r\n")
            reader, writer = await pair.plane.connect()
            writer.write(request)
            status_line = await asyncio.wait_for(reader.readline(), 30)
            writer.close()
    assert status_line.startswith(b"HTTP/1.1 409")
