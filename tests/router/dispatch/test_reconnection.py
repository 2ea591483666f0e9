"""A client with a cursor gets the rest of its answer from another router."""

import asyncio
import contextlib
import copy
import json
import math
import random
from unittest.mock import patch

import httpx2
import pytest

from spotmesh.agent.session import WorkerSession
from spotmesh.protocol.ledger import Verdict
from spotmesh.router.streams.stream import State
from spotmesh.sim.tokens import count_prompt_tokens
from tests.support.data_plane import MODEL, OTHER_API_KEY, format_request, get_expected_text, wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import NO_STALL_OPTIONS, ScriptedEngine

FIELDS = {"prompt": "hello", "max_tokens": 100, "stream": True, "stream_options": {"include_usage": True}}
EXPECTED_TEXT = get_expected_text("hello", 100)


async def begin_answer(pair, engine, fields=FIELDS, **options):
    """Return a client that has received "one " from the first router, its exchange, and the generation."""
    client = ManualClient(fields, **options)
    exchange = client.start_exchange(pair.first)
    (generation,) = await wait_until(lambda: engine.generations)
    generation.add_text("one ")
    await wait_until(lambda: client.text or (client.response.cursor and not fields.get("stream")))
    return client, exchange, generation


async def kill_router(router, exchange):
    router.kill()
    await exchange


def kill_after_grant(router):
    """The ledger stores the commit, and the marker never leaves."""
    commit = router.dispatcher.ledger.commit
    router.dispatcher.ledger.commit = lambda key, token, _, is_final: commit(
        key, token, lambda _: router.kill(), is_final
    )


async def get_retry_status(pair):
    client = ManualClient({"prompt": "a", "max_tokens": 1})
    await client.run_exchange(pair.second)
    return client.response.reply.status


@pytest.mark.parametrize("is_directory_shared", [True, False])
async def test_answer_survives_its_router_and_is_generated_once(tmp_path, is_directory_shared):
    async with start_router_pair(tmp_path, is_directory_shared=is_directory_shared) as pair:
        client = ManualClient(FIELDS)
        exchange = client.start_exchange(pair.first)
        await wait_until(lambda: client.text)
        await kill_router(pair.first, exchange)
        await client.run_exchange(pair.second)
        assert (client.response.is_complete, client.text, pair.count_starts()) == (True, EXPECTED_TEXT, 1)
        assert client.list_events()[-1]["usage"]["completion_tokens"] == 100
        assert await get_retry_status(pair) == 409


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_router_that_dies_between_commit_and_marker_uses_up_no_id(tmp_path, is_streaming):
    async with start_router_pair(tmp_path) as pair:
        kill_after_grant(pair.first)
        client = ManualClient(FIELDS | {"stream": is_streaming})
        await client.run_exchange(pair.first)
        assert not client.response.has_ended and b"length" not in client.events
        await client.run_exchange(pair.second)
        text = client.text if is_streaming else json.loads(client.response.reply.body)["choices"][0]["text"]
        assert (text, client.response.is_complete, pair.count_starts()) == (EXPECTED_TEXT, is_streaming, 1)
        assert await get_retry_status(pair) == 409


async def test_answer_that_finishes_without_a_worker_is_delivered(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        await kill_router(pair.first, exchange)
        await wait_until(lambda: pair.plane.replicas[0].replica.answers.generations)
        generation.add_text("two")
        generation.finish()
        await client.run_exchange(pair.second)
        assert (client.response.is_complete, client.text) == (True, "one two")


async def test_reconnect_to_the_same_worker_ends_the_earlier_exchange(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        earlier, earlier_exchange, generation = await begin_answer(pair, engine)
        later = copy.deepcopy(earlier)
        later_exchange = later.start_exchange(pair.first)
        await earlier_exchange
        generation.add_text("two")
        generation.finish()
        await later_exchange
        assert (earlier.response.has_ended, later.response.is_complete, later.text) == (
            False,
            True,
            "one two",
        )


async def test_reattached_stream_takes_the_claim_once_its_previous_router_has_lost_it(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        generation.expect_silence()
        pair.first.dispatcher.resumer.handle_cut = lambda *_: None
        client = copy.deepcopy(client)
        ledger, verdicts = pair.second.dispatcher.ledger, []
        claim = ledger.claim
        ledger.claim = lambda key, on_verdict: claim(
            key, lambda each: (verdicts.append(each), on_verdict(each))
        )
        exchange = client.start_exchange(pair.second)
        await wait_until(lambda: Verdict.IN_PROGRESS in verdicts)
        pair.first.kill()
        await wait_until(lambda: Verdict.GRANTED in verdicts)
        assert await get_retry_status(pair) == 409
        generation.finish()
        await exchange
        assert client.response.is_complete


@pytest.mark.parametrize("router_name", ["first", "second"])
async def test_delayed_reconnect_does_not_displace_a_later_one(tmp_path, router_name):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        delayed, live = copy.deepcopy(client), copy.deepcopy(client)
        live.response.begin_exchange()
        live_exchange = live.start_exchange(pair.second)
        await exchange
        await delayed.run_exchange(getattr(pair, router_name))
        assert delayed.get_error() == (410, "stream_superseded")
        generation.finish()
        await live_exchange
        assert live.response.is_complete


async def test_reattached_stream_can_move_and_be_reattached_again(tmp_path):
    async with start_router_pair(tmp_path, 2) as pair:
        client = ManualClient(FIELDS | {"max_tokens": 300})
        await client.run_exchange(pair.first, lambda: client.text)
        first_cursor, first_offset = client.response.cursor, client.response.offset
        exchange = client.start_exchange(pair.second)
        await wait_until(lambda: client.response.offset > first_offset)
        pair.plane.get_busy_replica().kill()
        await wait_until(lambda: client.response.cursor != first_cursor and client.response.offset)
        await kill_router(pair.second, exchange)
        await client.run_exchange(pair.first)
        assert (client.text, pair.count_starts()) == (get_expected_text("hello", 300), 2)
        assert client.list_events()[-1]["usage"]["completion_tokens"] == 300


async def test_large_replay_arrives_whole(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        await kill_router(pair.first, exchange)
        generation.add_text("x" * (3 << 20))
        exchange = client.start_exchange(pair.second)
        await wait_until(lambda: pair.second.dispatcher.streams)
        generation.add_text("end")
        generation.finish()
        await exchange
        assert client.text == "one " + "x" * (3 << 20) + "end"


async def test_continuation_of_a_committed_id_gets_409_and_revokes_nothing(tmp_path):
    async with start_router_pair(tmp_path, 2) as pair:
        kill_after_grant(pair.first)
        client = ManualClient(FIELDS)
        await client.run_exchange(pair.first)
        client.response.receipt = b""
        next(each for each in pair.plane.replicas if len(each.replica.answers)).kill()
        await client.run_exchange(pair.second)
        assert client.response.reply.status == 409
        assert await get_retry_status(pair) == 409


async def test_answer_that_cannot_move_is_reattached_but_not_continued(tmp_path):
    engines = [ScriptedEngine(withheld=()), ScriptedEngine(withheld=())]
    async with start_router_pair(tmp_path, engines=engines) as pair:
        client = ManualClient({"messages": [{"role": "user", "content": "a"}], "stream": True})
        client.path = "/v1/chat/completions"
        exchange = client.start_exchange(pair.first)
        (generation,) = await wait_until(lambda: engines[0].generations or engines[1].generations)
        generation.add_delta({"tool_calls": [{"index": 0, "function": {"name": "run", "arguments": "{"}}]})
        await wait_until(lambda: client.events)
        await kill_router(pair.first, exchange)
        generation.add_delta({"tool_calls": [{"index": 0, "function": {"arguments": "second"}}]})
        await client.run_exchange(pair.second, lambda: b"second" in client.events)
        assert client.events.count(b"tool_calls") == 2
        pair.plane.get_busy_replica().kill()
        for engine in engines:
            engine._script = lambda generation: generation.cut("not_resumable")
        await client.run_exchange(pair.second)
        assert client.get_error() == (410, "stream_lost")
        assert b'"seal"' in max((engine.requests[-1].transcript for engine in engines), key=len)


def change_cursor(client):
    cursor = client.response.cursor
    client.response.cursor = cursor[:30] + ("A" if cursor[30] != "A" else "B") + cursor[31:]


INVALID_CHANGES = [
    change_cursor,
    lambda client: setattr(client.response, "cursor", client.response.cursor[:21]),
    lambda client: setattr(client.response, "cursor", "AAAA"),
    lambda client: setattr(client.response, "cursor", "not a cursor"),
    lambda client: setattr(client.response, "offset", -1),
    lambda client: setattr(client.response, "_request_body", client.body.replace(b"hello", b"other")),
    lambda client: setattr(client, "path", "/v1/chat/completions"),
    lambda client: client.headers.update({"Authorization": f"Bearer {OTHER_API_KEY}"}),
    lambda client: client.headers.update({"Idempotency-Key": "other"}),
    lambda client: client.headers.pop("Idempotency-Key"),
]


async def test_forged_or_foreign_cursor_gets_410_and_disturbs_nothing(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        for change in INVALID_CHANGES:
            change(other := copy.deepcopy(client))
            await other.run_exchange(pair.second)
            assert other.get_error() == (410, "invalid_cursor")
        generation.finish()
        await exchange
        assert client.response.is_complete


async def test_cancel_stops_the_generation_through_another_router(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client, exchange, _ = await begin_answer(pair, engine)
        stale = copy.deepcopy(client)
        headers = client.headers | {"Spotmesh-Resume": client.response.format_cancel_header()}
        async with httpx2.AsyncClient() as http:
            reply = await http.post(pair.second.url + client.path, headers=headers, content=client.body)
        await exchange
        assert (reply.status_code, engine.generations, client.response.has_error_event) == (200, [], True)
        await stale.run_exchange(pair.second)
        assert stale.get_error() == (410, "invalid_cursor")


async def test_overloaded_router_still_serves_a_reconnect(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        client = ManualClient(FIELDS)
        await client.run_exchange(pair.first, lambda: client.text)
        pair.second.dispatcher.admission.is_overloaded = lambda: True
        await client.run_exchange(pair.second)
        assert client.text == EXPECTED_TEXT


@pytest.mark.parametrize(("is_streaming", "has_output"), [(True, False), (True, True), (False, False)])
async def test_only_a_reconnect_before_its_first_token_skips_the_backlog(tmp_path, is_streaming, has_output):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client = ManualClient(FIELDS | {"stream": is_streaming})
        exchange = client.start_exchange(pair.first)
        (generation,) = await wait_until(lambda: engine.generations)
        generation.expect_silence()
        if has_output:
            generation.add_text("one ")
        await wait_until(lambda: client.text if has_output else client.response.cursor)
        await kill_router(pair.first, exchange)
        dispatcher, deferred_calls = pair.second.dispatcher, []
        dispatcher.admission.poller.call_after_backlog = deferred_calls.append
        exchange = client.start_exchange(pair.second)
        await wait_until(lambda: deferred_calls or dispatcher.counters.totals["reconnects"])
        assert bool(deferred_calls) == (has_output or not is_streaming)
        await kill_router(pair.second, exchange)


async def test_stopping_router_hands_its_streams_to_the_next(tmp_path):
    async with start_router_pair(
        tmp_path, engines=[engine := ScriptedEngine()], router={"drain_timeout_s": 0.1}
    ) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        pair.first.task.cancel()
        await exchange
        generation.finish()
        await client.run_exchange(pair.second)
        assert client.response.is_complete and b"error" not in client.events


async def test_agent_of_the_previous_release_gets_no_handle(tmp_path):
    build_status = WorkerSession._build_status

    def build_old_status(session):
        status = build_status(session)
        status.retains_answers = False
        return status

    with patch.object(WorkerSession, "_build_status", build_old_status):
        async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
            client, exchange, generation = await begin_answer(pair, engine)
            assert not (engine.requests[0].handle or client.response.can_reconnect)
            generation.finish()
            await exchange
            assert (client.response.is_complete, client.text) == (True, "one ")


async def test_client_without_the_header_sees_no_envelope_and_leaves_nothing_behind(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        reply = await pair.plane.exchange(format_request(FIELDS | {"max_tokens": 5}))
        assert b"spotmesh-resume" not in reply.lower() and b"\n:" not in reply and b"[DONE]" in reply
        assert len(pair.plane.replicas[0].replica.answers) == 0


@pytest.mark.parametrize("state", [State.WAITING, State.STREAMING, State.COMMITTING])
async def test_silent_stream_gets_heartbeats_in_every_state(tmp_path, state):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        pair.first.dispatcher.ledger.commit = lambda *_: None
        fields = FIELDS | {"stream": state is not State.WAITING}
        client, exchange, generation = await begin_answer(pair, engine, fields)
        generation.expect_silence()
        if state is State.COMMITTING:
            generation.finish()
            await wait_until(lambda: client.response.receipt)
        heartbeat_count = client.raw_body.count(b"\n:\n\n")
        await wait_until(lambda: client.raw_body.count(b"\n:\n\n") >= 2 + heartbeat_count)
        (stream,) = pair.first.dispatcher.streams
        assert stream.state is state
        await kill_router(pair.first, exchange)
        await wait_until(lambda: not pair.first.dispatcher.streams)
        reconnector = pair.first.dispatcher.reconnector
        assert not (reconnector.streams or reconnector.streams_by_handle)


@pytest.mark.parametrize("is_silent", [True, False])
async def test_router_that_reaches_no_replica_lets_its_clients_go_elsewhere(tmp_path, is_silent):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        generation.expect_silence()
        pair.first.worker._subset._dial_candidate = lambda candidate: None
        (link,) = pair.first.dispatcher.links
        link.handle_message = lambda message: None
        if not is_silent:
            link.close()
        await exchange
        await client.run_exchange(pair.first)
        assert client.get_error() == (503, "no_replicas")
        generation.finish()
        await client.run_exchange(pair.second)
        assert (client.response.is_complete, pair.count_starts()) == (True, 1)


async def test_each_id_completes_once_although_two_clients_send_it_and_every_response_is_cut(tmp_path):
    async def fetch_text(client, request_id):
        fields = {"model": MODEL, "prompt": request_id, "max_tokens": 30, "stream": True}
        with contextlib.suppress(httpx2.TransportError):
            reply = await client.post("/v1/completions", json=fields, headers={"Idempotency-Key": request_id})
            if reply.text.endswith("data: [DONE]\n\n"):
                events = [json.loads(line[6:]) for line in reply.text.splitlines() if line[:7] == "data: {"]
                return "".join(event["choices"][0]["text"] for event in events)
        return None

    rng, request_ids = random.Random(1), [f"id-{index}" for index in range(10)]
    async with start_router_pair(tmp_path, 2) as pair, pair.create_client(silence_timeout_s=30) as client:
        for router in (pair.first, pair.second):
            router.proxy.cut_sizes = iter(lambda: rng.randrange(700, 4000), None)
        texts = await asyncio.gather(*(fetch_text(client, each) for each in 2 * request_ids))
        assert pair.first.proxy.cut_count + pair.second.proxy.cut_count > len(request_ids)
    for index, request_id in enumerate(request_ids):
        assert {texts[index], texts[index + len(request_ids)]} == {get_expected_text(request_id, 30), None}


async def test_draining_replica_reports_a_stream_until_it_retains_no_answer(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        await ManualClient(FIELDS | {"max_tokens": 1}).run_exchange(pair.first)
        (handle,) = pair.plane.replicas
        handle.replica.is_draining = True
        assert handle.agent._build_report().stream_count == 1
        handle.replica.answers._evict_finished_answers(math.inf)
        assert handle.agent._build_report().stream_count == 0


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_answer_continues_from_the_clients_text_when_its_replica_is_gone_too(tmp_path, is_streaming):
    async with start_router_pair(tmp_path, 2) as pair:
        client = ManualClient(FIELDS | {"stream": is_streaming})
        exchange = client.start_exchange(pair.first)
        await wait_until(
            lambda: client.text or (not is_streaming and pair.count_starts() and client.raw_body)
        )
        pair.first.kill()
        pair.plane.get_busy_replica().kill()
        await exchange
        await client.run_exchange(pair.second)
        reply = client.list_events()[-1] if is_streaming else json.loads(client.response.reply.body)
        assert (client.text if is_streaming else reply["choices"][0]["text"]) == EXPECTED_TEXT
        assert reply["usage"]["completion_tokens"] == 100
        assert reply["usage"]["prompt_tokens"] == count_prompt_tokens(len("hello"))
        assert not reply["usage"].get("prompt_tokens_details", {}).get("cached_tokens")
        assert len({event["id"] for event in [reply, *client.list_events()]}) == 1
        assert await get_retry_status(pair) == 409


@pytest.mark.parametrize(
    "transcript",
    [b"not json", b'[-500,"a"]\t', b'[50,"a"]\t', b'[1,{"tool_calls":"a"}]\t', b'[1,"a"', b"\xff"],
)
async def test_malformed_transcript_gets_410(tmp_path, transcript):
    async with start_router_pair(tmp_path, 2) as pair:
        client = ManualClient(FIELDS)
        await client.run_exchange(pair.first, lambda: client.text)
        pair.plane.get_busy_replica().kill()
        client.response._transcript[:] = transcript
        await client.run_exchange(pair.second)
        assert client.get_error() == (410, "stream_lost")


async def test_forged_counts_in_a_transcript_do_not_lower_the_bill(tmp_path):
    async with start_router_pair(tmp_path, 2) as pair:
        client = ManualClient(FIELDS)
        await client.run_exchange(pair.first, lambda: client.text)
        pair.plane.get_busy_replica().kill()
        client.response._transcript[:] = json.dumps([1, "x" * 4000, [], 1, False, {}, 5000]).encode() + b"\t"
        await client.run_exchange(pair.second)
        usage = client.list_events()[-1]["usage"]
        assert usage["prompt_tokens"] >= 1000 and usage["completion_tokens"] == 100
        assert not usage.get("prompt_tokens_details", {}).get("cached_tokens")


async def test_move_after_a_continuation_does_not_change_its_bill(tmp_path):
    async with start_router_pair(tmp_path, 3) as pair:
        client = ManualClient(FIELDS | {"max_tokens": 300})
        exchange = client.start_exchange(pair.first)
        await wait_until(lambda: client.text)
        await kill_router(pair.first, exchange)
        (first_replica := pair.plane.get_busy_replica()).kill()
        held_text = client.text
        exchange = client.start_exchange(pair.second)
        await wait_until(lambda: len(client.text) > len(held_text) + 100)
        next(
            each for each in pair.plane.replicas if each.replica.stream_count and each is not first_replica
        ).kill()
        await exchange
        assert (client.text, pair.count_starts()) == (get_expected_text("hello", 300), 3)
        assert client.list_events()[-1]["usage"]["prompt_tokens"] == count_prompt_tokens(len("hello"))
