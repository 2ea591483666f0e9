"""An answer changes its replica, and the client misses that, or its router finds no replica."""

import asyncio
import contextlib
import copy
import json
import time
from unittest.mock import patch

import httpx2
import pytest

from spotmesh.client.response import MAX_REDIRECTS
from spotmesh.protocol.envelope import MAX_LOST_REPLICAS
from spotmesh.router import errors
from spotmesh.router.directory import DirectoryUpdate
from spotmesh.router.streams.cursor import CURSOR_RENEWAL_S, MAX_CURRENT_AGE_S
from spotmesh.router.streams.failure_history import MAX_FAILURES
from tests.client.test_fetch import join_text, run_in_node
from tests.client.test_partial_partition import cut_streams, make_replica_unreachable, run_in_python
from tests.client.test_transport import EXPECTED_TEXT, REQUEST
from tests.router.dispatch.test_reconnection import FIELDS, begin_answer, get_retry_status, kill_router
from tests.support.data_plane import wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import ScriptedEngine

CLIENTS = [run_in_python, pytest.param(run_in_node, marks=pytest.mark.external)]


def get_text(client):
    if client.response.reply is None:
        assert client.response.is_complete
        return client.text
    return json.loads(client.response.reply.body)["choices"][0]["text"]


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("cause", ["death", "handover", "continuation"])
async def test_client_that_missed_the_cursor_of_a_move_still_gets_its_answer(tmp_path, cause, is_streaming):
    async with start_router_pair(tmp_path, 2) as pair:
        receiver = ManualClient(FIELDS | {"stream": is_streaming})
        exchange = asyncio.create_task(receiver.run_single_exchange(pair.first))
        await wait_until(lambda: receiver.text if is_streaming else receiver.raw_body and pair.count_starts())
        replica = pair.plane.get_busy_replica()
        if cause == "continuation":
            await kill_router(pair.first, exchange)
        # The copy is the client. All later bytes are lost on their way to it.
        client = copy.deepcopy(receiver)
        replica.kill() if cause == "death" else replica.replica.cut_streams("handover")
        await exchange
        if cause == "continuation":
            await receiver.run_single_exchange(pair.second)
        await client.run_exchange(pair.second)
        assert (get_text(client), await get_retry_status(pair)) == (EXPECTED_TEXT, 409)


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("run_client", CLIENTS)
async def test_moved_answer_is_completed_at_its_own_router(tmp_path, run_client, is_streaming):
    async with start_router_pair(tmp_path, 2) as pair:
        pair.second.proxy.close()
        fetching = asyncio.create_task(run_client(pair, REQUEST | {"stream": is_streaming}))
        await wait_until(lambda: any(stream.is_served for stream in pair.first.dispatcher.streams))
        pair.plane.get_busy_replica().kill()
        assert (join_text(await fetching, is_streaming), pair.count_starts()) == (EXPECTED_TEXT, 2)


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_router_that_the_client_has_left_does_not_take_the_id_from_a_continuation(
    tmp_path, is_streaming
):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        receiver, exchange, generation = await begin_answer(pair, engine, FIELDS | {"stream": is_streaming})
        generation.expect_silence()
        # The copy is the client, and its connection has fallen silent.
        client = copy.deepcopy(receiver)
        receiver.response.feed_data = lambda data: b""
        pair.first.dispatcher.evacuator.run_tick = lambda *_: None  # It would take the pause for slowness.
        await pair.plane.add_replica(other_engine := ScriptedEngine(lambda each: each.add_text("other")))
        pair.second.worker._subset.apply_update(
            DirectoryUpdate([link.entry for link in pair.first.dispatcher.links], [])
        )
        await wait_until(lambda: len(pair.second.dispatcher.balancer.links) == 2)
        make_replica_unreachable(pair.second, "slot-0")
        continuation = client.start_exchange(pair.second)
        await wait_until(lambda: other_engine.requests)
        generation.add_text("two")
        generation.finish()
        await exchange
        other_engine.generations[0].finish()
        await continuation
        assert get_text(client) == "one " * is_streaming + "other"


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("run_client", CLIENTS)
async def test_transport_replaces_its_id_if_its_replica_dies_after_the_commit(
    tmp_path, run_client, is_streaming
):
    async with start_router_pair(tmp_path, 2) as pair:
        ledger, verdicts = pair.first.dispatcher.ledger, []
        commit = ledger.commit
        ledger.commit = lambda key, token, *_: commit(key, token, verdicts.append)
        fetching = asyncio.create_task(run_client(pair, REQUEST | {"stream": is_streaming}))
        await wait_until(lambda: verdicts)
        ledger.commit = commit
        next(each for each in pair.plane.replicas if len(each.replica.answers)).kill()
        cut_streams(pair.first)
        assert join_text(await fetching, is_streaming) == EXPECTED_TEXT


@pytest.mark.parametrize("fault", ["unavailable", "engine_exit", "no_room"])
@pytest.mark.parametrize("run_client", CLIENTS)
async def test_answer_continues_at_a_router_that_reaches_a_working_replica(tmp_path, run_client, fault):
    def finish_answer(generation):
        generation.add_text("two")
        generation.finish()

    def break_first_replica(generation):
        engines[0]._script = lambda generation: generation.cut("unavailable")
        if fault == "engine_exit":
            pair.plane.replicas[0].replica.is_engine_ready = False
        elif fault == "no_room":
            pair.first.dispatcher.balancer.choose_for_resume = lambda stream: None
        generation.cut("engine_failure")

    engines = [ScriptedEngine(lambda generation: generation.add_text("one ")), ScriptedEngine(finish_answer)]
    async with start_router_pair(tmp_path, engines=engines, limits={"stall_timeout_s": 1}) as pair:
        make_replica_unreachable(pair.first, "slot-1")
        fetching = asyncio.create_task(run_client(pair, REQUEST | {"stream": True}))
        await wait_until(lambda: any(stream.has_head for stream in pair.first.dispatcher.streams))
        break_first_replica(engines[0].generations[0])
        assert join_text(await fetching) == "one two"


async def test_request_that_fails_at_every_router_gets_its_error_event(tmp_path):
    def fail_after_a_token(generation):
        generation.add_text("a")
        generation.cut("unavailable")

    engine = ScriptedEngine(fail_after_a_token)
    async with start_router_pair(tmp_path, engines=[engine]) as pair:
        client = ManualClient(FIELDS | {"stream": True}, request_id="")
        del client.headers["Idempotency-Key"]
        for router in [pair.first, pair.second, pair.first][: 1 + MAX_REDIRECTS]:
            assert b"error" not in client.events
            await client.run_exchange(router)
        assert client.response.has_error_event and client.events.count(b"replica_failed") == 1
        assert len(engine.requests) == (1 + MAX_REDIRECTS) * (1 + MAX_FAILURES)


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("run_client", CLIENTS)
async def test_request_that_kills_agents_reaches_four_replicas(tmp_path, run_client, is_streaming):
    def kill_agent(generation):
        generation.add_text("a")
        handle = next(each for each in pair.plane.replicas if each.replica.engine.generations == [generation])
        asyncio.get_running_loop().call_later(0.05, handle.kill)

    engines = [ScriptedEngine(kill_agent) for _ in range(MAX_LOST_REPLICAS + 2)]
    async with start_router_pair(tmp_path, engines=engines) as pair:
        with contextlib.suppress(httpx2.RemoteProtocolError):
            await run_client(pair, REQUEST | {"stream": is_streaming})
        assert sum(bool(engine.requests) for engine in engines) == MAX_LOST_REPLICAS


async def test_replicas_that_an_earlier_router_has_lost_count_toward_the_limit(tmp_path):
    def crash_engine(generation):
        generation.add_text("a")
        generation.cut("engine_failure")

    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine(crash_engine)]) as pair:
        client = ManualClient(FIELDS)
        client.response.lost_replica_count = MAX_LOST_REPLICAS - 1
        await client.run_exchange(pair.first)
        assert (client.response.has_error_event, len(engine.requests)) == (True, 1)
        assert client.response.lost_replica_count == MAX_LOST_REPLICAS


def advance_wall_clock(module_name, duration_s):
    options = {"wraps": time, "time": lambda: time.time() + duration_s}
    return patch(f"spotmesh.router.dispatch.{module_name}.time", **options)


def refuse_new_requests(router):
    router.dispatcher.admission.choose_link = lambda *_: errors.OVER_CAPACITY


@pytest.mark.parametrize("is_replica_dead", [True, False])
async def test_replayed_cursor_is_admitted_like_a_new_request(tmp_path, is_replica_dead):
    async with start_router_pair(tmp_path, 2) as pair:
        client = ManualClient(FIELDS)
        exchange = client.start_exchange(pair.first)
        await wait_until(lambda: client.text)
        await kill_router(pair.first, exchange)
        replica = pair.plane.get_busy_replica()
        replica.kill() if is_replica_dead else replica.replica.cut_streams("engine_failure")
        refuse_new_requests(pair.second)
        await (first := copy.deepcopy(client)).run_exchange(pair.second, lambda: first.text != client.text)
        await wait_until(lambda: not pair.second.dispatcher.streams)
        assert first.response.reply is None
        with advance_wall_clock("resume_api", (MAX_CURRENT_AGE_S + 1) * is_replica_dead):
            await client.run_exchange(pair.second)
            assert (client.get_error(), pair.count_starts()) == ((429, "over_capacity"), 2)
            del pair.second.dispatcher.admission.choose_link
            await client.run_exchange(pair.second)
        assert get_text(client) == EXPECTED_TEXT


async def test_long_answer_continues_past_admission_with_its_renewed_cursor(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client, exchange, generation = await begin_answer(pair, engine)
        generation.expect_silence()
        cursor, offset = client.response.cursor, client.response.offset
        with advance_wall_clock("heartbeats", CURSOR_RENEWAL_S):
            pair.first.dispatcher._heartbeats._renewal_at = 0.0
            await wait_until(lambda: client.response.cursor != cursor)
        assert client.response.offset == offset
        pair.first.dispatcher.resumer.handle_link_loss = lambda link: None
        pair.plane.replicas[0].kill()
        await wait_until(lambda: not pair.first.dispatcher.links)
        await pair.plane.add_replica(ScriptedEngine(lambda generation: generation.finish()))
        refuse_new_requests(pair.first)
        with advance_wall_clock("resume_api", MAX_CURRENT_AGE_S + 1):
            exchange.cancel()
            await client.run_exchange(pair.first)
        assert get_text(client) == "one "
