"""A reconnect is not refused for its size, for memory that new requests use, or for its key's removal."""

import asyncio
import copy
import time
from types import SimpleNamespace

import pytest

from spotmesh.agent.answer.transcript import decode_transcript
from spotmesh.router.streams.cursor import CursorCodec
from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.sim.engine import TRAITS
from tests.router.dispatch.test_reconnection import FIELDS, begin_answer, kill_router
from tests.support.data_plane import API_KEY, format_request, wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import NO_STALL_OPTIONS, ScriptedEngine

LARGE_FIELDS = FIELDS | {"prompt": "a" * 60_000}


async def finish_at_second_router(pair, client, generation):
    exchange = client.start_exchange(pair.second)
    await wait_until(lambda: exchange.done() or pair.second.dispatcher.streams)
    generation.add_text("two")
    generation.finish()
    await exchange


async def stop_answer(pair, exchange):
    await kill_router(pair.first, exchange)
    replica = pair.plane.replicas[0].replica
    await wait_until(lambda: replica.answers.generations)
    replica.cut_streams("handover")


def remove_key(pair):
    for router in (pair.first, pair.second):
        router.worker._api.set_keys(ApiKeys(frozenset(), removed_keys=frozenset([API_KEY.encode()])))


@pytest.mark.parametrize("is_retained", [True, False])
async def test_transcript_does_not_count_toward_the_body_limit(tmp_path, is_retained):
    engine, limits = ScriptedEngine(), {"max_body_bytes": 64 << 10}
    async with start_router_pair(tmp_path, engines=[engine], limits=limits, **NO_STALL_OPTIONS) as pair:
        client, exchange, generation = await begin_answer(pair, engine, LARGE_FIELDS)
        generation.add_text(long_text := "b" * 100_000)
        await wait_until(lambda: client.text.endswith(long_text))
        if is_retained:
            await kill_router(pair.first, exchange)
            await finish_at_second_router(pair, client, generation)
        else:
            await stop_answer(pair, exchange)
            engine._script = lambda continuation: (continuation.add_text("two"), continuation.finish())
            await client.run_exchange(pair.second)
        assert (client.response.is_complete, client.text) == (True, f"one {long_text}two")


async def test_declared_transcript_does_not_raise_the_limit_of_a_new_request(tmp_path):
    async with start_router_pair(tmp_path, limits={"max_body_bytes": 1000}) as pair:
        for header, status in ((b"new", 413), (b"a.0.1.10", 413), (b"a.0.1.60000", 410)):
            request = format_request(LARGE_FIELDS, headers=f"Spotmesh-Resume: {header.decode()}\r\n")
            assert (await pair.plane.exchange(request)).startswith(b"HTTP/1.1 %d" % status)


@pytest.mark.parametrize("is_retained", [True, False])
@pytest.mark.parametrize(
    "entries",
    [b'[0,""]\t' * 5000, b'[0,""]' * 5000, b'"restart"\t' * 20_000, b'[0,"",[%b0]]\t' % (b"0," * 40_000)],
    ids=["lines", "one line", "strings", "token IDs"],
)
async def test_transcript_beyond_the_token_limit_reaches_no_agent(tmp_path, entries, is_retained):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        client.response._transcript += entries
        if is_retained:
            await kill_router(pair.first, exchange)
            await finish_at_second_router(pair, client, generation)
            assert (client.response.is_complete, client.text) == (True, "one two")
        else:
            await stop_answer(pair, exchange)
            await asyncio.wait_for(client.run_exchange(pair.second), 20)
            assert client.get_error() == (410, "stream_lost")
        assert len(engine.requests) == 1


async def test_reconnect_has_memory_when_new_requests_have_none(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client, exchange, generation = await begin_answer(pair, engine, LARGE_FIELDS)
        await kill_router(pair.first, exchange)
        memory = pair.second.worker._api.memory
        for budget in (memory.uploads, memory.new_requests):
            assert budget.reserve(budget.limit_bytes)
        for fields in (FIELDS, LARGE_FIELDS):
            await (new_client := ManualClient(fields, "other")).run_exchange(pair.second)
            assert new_client.get_error() == (503, "router_overloaded")
        await finish_at_second_router(pair, client, generation)
        assert (client.response.is_complete, client.text) == (True, "one two")
        await wait_until(lambda: not memory.reconnect_uploads.budgets_by_key_id)
        assert memory.open_requests.used_bytes == memory.new_requests.limit_bytes


@pytest.mark.parametrize("is_cut", [False, True])
async def test_open_stream_of_a_removed_key_completes(tmp_path, is_cut):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        remove_key(pair)
        if is_cut:
            await kill_router(pair.first, exchange)
            await finish_at_second_router(pair, client, generation)
        else:
            generation.add_text("two")
            generation.finish()
            await exchange
        assert (client.response.is_complete, client.text) == (True, "one two")
        await (new_client := ManualClient(FIELDS, "other")).run_exchange(pair.second)
        assert new_client.get_error() == (401, "invalid_api_key")


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_cursor_of_a_removed_key_starts_no_generation(tmp_path, is_streaming):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client, exchange, _ = await begin_answer(pair, engine, FIELDS | {"stream": is_streaming})
        remove_key(pair)
        await stop_answer(pair, exchange)
        for each in (copy.deepcopy(client), client):
            await each.run_exchange(pair.second)
            assert each.get_error() == (401, "invalid_api_key")
        assert len(engine.requests) == 1


async def test_removed_key_is_forgotten_after_its_retention(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.router.dispatch.api.REMOVED_KEY_RETENTION_S", 0)
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client, exchange, _ = await begin_answer(pair, engine)
        remove_key(pair)
        await kill_router(pair.first, exchange)
        await client.run_exchange(pair.second)
        assert client.get_error() == (401, "invalid_api_key")
        remove_key(pair)
        assert not pair.second.worker._api._removed_keys


async def test_receipt_on_a_connection_that_is_behind_does_not_meet_its_own_claim(tmp_path, monkeypatch):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        monkeypatch.setattr("spotmesh.router.streams.resumable.RECEIPT_CLAIM_S", 600)
        client = ManualClient(FIELDS)
        exchange = asyncio.create_task(client.run_single_exchange(pair.first))
        (generation,) = await wait_until(lambda: engine.generations)
        await wait_until(lambda: all(each._is_claim_granted for each in pair.first.dispatcher.streams))
        generation.add_text("one")
        generation.finish()
        await exchange
        results = iter([True])
        monkeypatch.setattr(
            "spotmesh.router.http.connection.HttpConnection.is_behind", lambda _: next(results, False)
        )
        await client.run_single_exchange(pair.second)
        assert client.response.is_complete


@pytest.mark.parametrize("change", [None, "repeat", "forge"])
async def test_answer_with_hidden_reasoning_survives_its_router_and_its_replica(
    tmp_path, monkeypatch, change
):
    monkeypatch.setattr("tests.support.scripted_engine.EngineTraits", lambda **_: TRAITS)
    fields = {"messages": [{"role": "user", "content": "a"}], "stream": True, "include_reasoning": False}
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client = ManualClient(fields, path="/v1/chat/completions")
        for index, router in enumerate((pair.first, pair.second)):
            exchange = client.start_exchange(router)
            await wait_until(
                lambda index=index, exchange=exchange: engine.requests[index:] or exchange.done()
            )
            if exchange.done():
                break
            if index == 0:
                engine.generations[-1].answer.add_text("reasoning_content", "secret", 1)
            engine.generations[-1].add_text(text := f"text{index}")
            await wait_until(lambda text=text: text.encode() in client.events)
            if index == 0:
                await stop_answer(pair, exchange)
                transcript = client.response._transcript
                if change:
                    transcript += transcript[:] if change == "repeat" else b'"~%b"\t' % (b"A" * 64)
        if change:
            assert (client.get_error(), len(engine.requests)) == ((410, "stream_lost"), 1)
            return
        prefix = decode_transcript(engine.requests[-1].transcript)
        engine.generations[-1].finish()
        await exchange
        assert prefix.texts == {"reasoning_content": "secret", "content": "text0"}
        assert client.response.is_complete and b"secret" not in client.raw_body


@pytest.mark.parametrize("is_retained", [True, False])
@pytest.mark.parametrize("skew_s", [7200, -7200])
async def test_answer_survives_a_router_whose_clock_is_wrong(tmp_path, monkeypatch, skew_s, is_retained):
    """Cursors and receipts are issued by the true clock, and presented to the skewed one."""
    clock = SimpleNamespace(time=lambda: time.time() + skew_s)
    monkeypatch.setattr("spotmesh.router.dispatch.resume_api.time", clock)
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        if is_retained:
            await kill_router(pair.first, exchange)
            await finish_at_second_router(pair, client, generation)
        else:
            await stop_answer(pair, exchange)
            engine._script = lambda continuation: (continuation.add_text("two"), continuation.finish())
            await client.run_exchange(pair.second)
        assert (client.response.is_complete, client.text) == (True, "one two")


async def test_client_gets_the_hidden_entries_of_a_replica_that_sent_it_no_event(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.support.scripted_engine.EngineTraits", lambda **_: TRAITS)
    fields = {"messages": [{"role": "user", "content": "a"}], "stream": True, "include_reasoning": False}
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client = ManualClient(fields, path="/v1/chat/completions")
        exchange = client.start_exchange(pair.first)
        (generation,) = await wait_until(lambda: engine.generations)
        entry = b'[3,{},[1,2,3],0,false,{"reasoning_content":"secret"}]\n'
        outputs = iter([(b"", entry)])
        generation.record_tokens(3, SimpleNamespace(take_output=lambda: next(outputs, (b"", b""))))
        generation.cut("handover")
        await wait_until(lambda: engine.requests[1:])
        engine.generations[-1].add_text("text")
        await wait_until(lambda: b"text" in client.events)
        await stop_answer(pair, exchange)
        exchange = client.start_exchange(pair.second)
        await wait_until(lambda: engine.requests[2:])
        engine.generations[-1].finish()
        await exchange
        assert engine.requests[2].transcript.startswith(entry)
        assert decode_transcript(engine.requests[2].transcript).content == "text"


@pytest.mark.parametrize(
    ("first_tokens", "second_tokens", "is_accepted"),
    [
        (["old", "new"], ["new", "old"], True),
        (["new", "old"], ["old", "new"], True),
        (["old"], ["new"], False),
    ],
)
async def test_routers_accept_the_cursors_and_receipts_of_every_admin_token(
    tmp_path, first_tokens, second_tokens, is_accepted
):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        for router, tokens in ((pair.first, first_tokens), (pair.second, second_tokens)):
            router.worker._api.completions._resume_api._codec = CursorCodec(tokens)
        client, exchange, generation = await begin_answer(pair, engine)
        exchange.cancel()
        await asyncio.wait([exchange])
        generation.finish()
        await client.run_single_exchange(pair.second)
        if is_accepted:
            assert client.response.has_new_receipt
            await client.run_single_exchange(pair.first)
        assert client.response.is_complete == is_accepted


async def test_stream_that_is_cancelled_through_another_worker_does_not_count_as_failed(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        _, exchange, _ = await begin_answer(pair, engine)
        (stream,), outcomes = pair.first.dispatcher.streams, []
        stream._usage_recorder = SimpleNamespace(record_stream=lambda _, *outcome: outcomes.append(outcome))
        pair.plane.replicas[0].replica.answers.abandon_answer(stream.handle)
        await exchange
        assert outcomes == [("cancelled", None)]
