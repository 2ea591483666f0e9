"""Resuming clients against scripted routers that speak the resume protocol."""

import asyncio
import gc
import time
import weakref
from functools import partial

import pytest

from spotmesh.client.call import ResumableCall
from spotmesh.sim.records.history import EXCHANGE_RECORD, ExchangeRecord, Flag, Outcome, get_exchanges_file
from spotmesh.sim.traffic import resumption
from tests.support.played_traffic import get_endings, play_traffic
from tests.support.scripted_router import FINAL_CHUNK, STREAM_HEAD, ScriptedRouter, create_usage, encode_event

HEAD = STREAM_HEAD[:-2] + b"Spotmesh-Resume: 1\r\n\r\n"
CURSOR, CHECKPOINT, END = (
    b": spotmesh-cursor c\n\n",
    b':+[1,{"reasoning_content":" abcd"}]\n\n',
    b": spotmesh-end\n\n",
)
COMPLETE = (Outcome.COMPLETE, Flag.MARKED_COMPLETE | Flag.RESUMING, 6)


@pytest.fixture(autouse=True)
def set_silence_timeout(monkeypatch):
    """By default it is so long that only a test's own silence reaches it."""

    def set_timeout(timeout_s):
        monkeypatch.setattr(resumption, "ResumableCall", partial(ResumableCall, silence_timeout_s=timeout_s))

    set_timeout(60)
    return set_timeout


def create_records(call):
    token_events, marker_events = call.create_events()
    return [event + CHECKPOINT for event in token_events], marker_events


async def play_with_routers(directory, respond, **traffic):
    async with ScriptedRouter(respond) as east, ScriptedRouter(respond) as west:
        urls = {"east": east.url, "west": west.url}
        attempts = await play_traffic(directory, urls, resuming_share=1, **traffic)
    data = get_exchanges_file(directory.get_history_file(0)).read_bytes()
    return (
        attempts,
        list(map(ExchangeRecord._make, EXCHANGE_RECORD.iter_unpack(data))),
        east.calls + west.calls,
    )


def cut_after_two_tokens(finish, cut_part=lambda records, marker: records[2][:-3], is_silent=False):
    async def respond(call):
        records, marker = create_records(call)
        if not call.resume_header.startswith("new"):
            finish(call, records, marker)
            return
        call.writer.write(HEAD)
        call.send_events([CURSOR, *records[:2], cut_part(records, marker)])
        if not is_silent:
            await call.writer.drain()
            call.writer.close()

    return respond


def send_blocks(call, *blocks):
    call.writer.write(HEAD)
    call.send_events(blocks)
    call.writer.write(FINAL_CHUNK)


def send_rest(call, records, marker):
    send_blocks(call, *records[2:], *marker, END)


@pytest.mark.parametrize("is_silent", [False, True])
async def test_cut_stream_continues_at_another_router_as_one_response(
    directory, set_silence_timeout, is_silent
):
    if is_silent:
        set_silence_timeout(1.5)
    respond = cut_after_two_tokens(send_rest, is_silent=is_silent)
    attempts, exchanges, calls = await play_with_routers(directory, respond)
    assert get_endings(attempts) == {COMPLETE}
    assert len(exchanges) == len(calls) == 2 * len(attempts)
    for attempt, first, second in zip(attempts, exchanges[::2], exchanges[1::2], strict=True):
        assert attempt.router_index == first.router_index != second.router_index
        assert (first.has_marker_bytes, second.has_marker_bytes) == (False, True)
        assert attempt.first_content_s <= first.end_s
        assert attempt.max_gap_s >= 1.5 * is_silent
    for call in calls:
        offset = len(b"".join(create_records(call)[0][:2]))
        assert call.resume_header in ("new", "new.failover") or call.resume_header.startswith(
            f"c.{offset}.1."
        )


async def test_token_that_a_reconnect_repeats_is_wrong_text(directory):
    respond = cut_after_two_tokens(
        lambda call, records, marker: send_blocks(call, *records[1:], *marker, END)
    )
    attempts, _, _ = await play_with_routers(directory, respond)
    assert all(attempt.flag_bits & Flag.WRONG_TEXT for attempt in attempts)


@pytest.mark.parametrize(("given_count", "is_right"), [(2, True), (3, False)])
async def test_usage_may_count_as_prompt_exactly_the_text_that_the_client_held(
    directory, given_count, is_right
):
    def finish(call, records, marker):
        usage = create_usage(call.prompt + " abcd" * given_count, 6 - given_count)
        send_rest(call, records, [marker[0], encode_event({"choices": [], "usage": usage}), marker[2]])

    attempts, _, _ = await play_with_routers(directory, cut_after_two_tokens(finish))
    assert {bool(attempt.flag_bits & Flag.WRONG_USAGE) for attempt in attempts} == {not is_right}


async def test_marker_bytes_that_the_transport_discards_still_mark_a_chain_that_fails(directory):
    def refuse(call, *_):
        call.send_json(410, {})

    respond = cut_after_two_tokens(refuse, lambda records, marker: marker[0])
    attempts, exchanges, _ = await play_with_routers(directory, respond)
    assert get_endings(attempts) == {(Outcome.RECONNECT_FAILED, Flag.MARKED_COMPLETE | Flag.RESUMING, 2)}
    assert [exchange.status for exchange in exchanges] == [200, 410, 410, 410] * len(attempts)


async def test_refusal_inside_the_envelope_is_an_attempt_of_its_own(directory):
    refused_ids = set()

    async def respond(call):
        records, marker = create_records(call)
        if call.request_id in refused_ids:
            send_blocks(call, CURSOR, *records, *marker, END)
        else:
            refused_ids.add(call.request_id)
            send_blocks(call, CURSOR, b': spotmesh-reply [503,{"retry-after":"1"}]\n: {}\n\n')

    attempts, exchanges, _ = await play_with_routers(directory, respond)
    assert get_endings(attempts) == {COMPLETE, (Outcome.HTTP_ERROR, Flag.HAS_RETRY_AFTER | Flag.RESUMING, 0)}
    assert (len(attempts), exchanges) == (2 * len(refused_ids), [])


async def test_client_that_hangs_up_cancels_its_cursor_at_its_own_position(directory):
    async def respond(call):
        if call.resume_header.startswith("new"):
            call.writer.write(HEAD)
            call.send_events([CURSOR])
            for record in create_records(call)[0]:
                call.send_events([record])
                await asyncio.sleep(0.01)
        else:
            call.send_json(200, {})

    attempts, _, calls = await play_with_routers(directory, respond, disconnect_share=1)
    assert {attempt.outcome for attempt in attempts} == {Outcome.HANG_UP}
    assert all(attempt.received_tokens >= attempt.hang_up_tokens for attempt in attempts)
    assert [call.resume_header for call in calls].count("c.cancel") == len(attempts)


async def test_stall_of_the_generator_is_no_silence_of_the_router(directory, set_silence_timeout):
    set_silence_timeout(1.5)
    stalls_s = [2.0]

    async def respond(call):
        records, marker = create_records(call)
        if stalls_s:
            time.sleep(stalls_s.pop())
            await asyncio.sleep(0.1)
        send_blocks(call, CURSOR, *records, *marker, END)

    attempts, _, calls = await play_with_routers(directory, respond)
    assert get_endings(attempts) == {COMPLETE}
    assert len(calls) == len(attempts)


async def test_ended_call_is_freed_without_the_garbage_collector(directory, monkeypatch):
    clients, plan_exchange = [], resumption.ResumingClient.plan_exchange

    def record_client(client, now):
        clients.append(weakref.ref(client))
        return plan_exchange(client, now)

    async def respond(call):
        records, marker_events = create_records(call)
        call.writer.write(HEAD)
        call.send_events([CURSOR, *records, *marker_events, END])
        call.writer.write(FINAL_CHUNK)

    monkeypatch.setattr(resumption.ResumingClient, "plan_exchange", record_client)
    gc.disable()
    try:
        async with ScriptedRouter(respond) as router:
            attempts = await play_traffic(directory, {"east": router.url}, resuming_share=1)
        assert get_endings(attempts) == {COMPLETE}
        assert clients and not any(client() for client in clients)
    finally:
        gc.enable()
