"""The generator against scripted routers, over loopback."""

import asyncio
import socket
import threading
import time
from collections import Counter

import pytest

from spotmesh.sim.records import write_json
from spotmesh.sim.records.history import Flag, Kind, Outcome
from spotmesh.sim.traffic import arrivals, deferred, exchange, generator, read_progress
from spotmesh.sim.traffic.judge import judge_response
from tests.support.data_plane import wait_until
from tests.support.played_traffic import get_endings, play_traffic
from tests.support.scripted_router import (
    FINAL_CHUNK,
    STREAM_HEAD,
    ScriptedRouter,
    create_usage,
    encode_event,
    encode_http_chunk,
    generate_reference_tokens,
    get_kind,
)


@pytest.fixture
def refusing_url():
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{reserved.getsockname()[1]}"


@pytest.mark.parametrize("reuses_connections", [True, False])
async def test_right_answers_are_good(directory, reuses_connections):
    async with ScriptedRouter() as router:
        attempts = await play_traffic(
            directory, {"east": router.url}, {"reuses_connections": reuses_connections}, 1.5
        )
    assert get_endings(attempts) == {(Outcome.COMPLETE, Flag.MARKED_COMPLETE, 6)}
    assert {len(call.prompt) for call in router.calls} == {200}
    assert {"messages" in call.body for call in router.calls} == {True, False}
    assert (router.connection_count < len(attempts)) == reuses_connections
    progress = read_progress(directory)
    assert (progress.good_count, progress.bad_count, progress.is_finished) == (len(attempts), 0, True)


async def test_blocked_disk_delays_no_request(directory, monkeypatch):
    def write_after_requests(path, progress):
        assert has_requests.wait(30)
        write_json(path, progress)

    has_requests = threading.Event()
    monkeypatch.setattr(generator, "write_json", write_after_requests)
    async with ScriptedRouter() as router:
        playing = asyncio.create_task(play_traffic(directory, {"east": router.url}))
        await wait_until(lambda: len(router.calls) > 5)
        has_requests.set()
        await playing


async def test_generator_connects_from_an_address_of_its_own(directory):
    async with ScriptedRouter() as router:
        await play_traffic(directory, {"east": router.url}, {"has_client_addresses": True})
    assert {call.writer.get_extra_info("peername")[0] for call in router.calls} == {"127.255.0.1"}


async def test_each_kind_is_sent_and_verified(directory):
    kinds = {"text": 1, "stop": 1, "tools": 1, "reasoning": 1}
    async with ScriptedRouter() as router:
        attempts = await play_traffic(directory, {"east": router.url}, requests_per_s=[[0, 100]], kinds=kinds)
    assert get_endings(attempts) == {(Outcome.COMPLETE, Flag.MARKED_COMPLETE, 6)}
    sent_kinds = Counter(get_kind(call.body) for call in router.calls)
    assert sent_kinds == Counter(Kind(attempt.kind).name.lower() for attempt in attempts)
    assert sent_kinds.keys() == kinds.keys()
    assert all("prompt" in call.body for call in router.calls if "stop" in call.body)


async def test_arguments_do_not_count_in_token_gaps(directory):
    async def respond(call):
        tokens, marker = call.create_events()
        call.writer.write(STREAM_HEAD)
        call.send_events(tokens[:3])
        await asyncio.sleep(0.5)
        call.send_events(tokens[3:])
        call.send_events(marker)
        call.writer.write(FINAL_CHUNK)

    async with ScriptedRouter(respond) as router:
        attempts = await play_traffic(directory, {"east": router.url}, kinds={"tools": 1})
    assert {(attempt.outcome, attempt.max_gap_s) for attempt in attempts} == {(Outcome.COMPLETE, 0)}


async def test_flex_requests_are_marked_and_never_retried(directory):
    async def respond(call):
        call.send_json(429, {"error": {}}, "Retry-After: 0\r\n")

    async with ScriptedRouter(respond) as router:
        attempts = await play_traffic(
            directory, {"east": router.url}, flex_requests_per_s=[[0, 30]], max_retries=1
        )
    counts = Counter((call.request_id, call.body.get("service_tier")) for call in router.calls)
    assert {(tier, count) for (_, tier), count in counts.items()} == {(None, 2), ("flex", 1)}
    flex_count = sum(bool(attempt.flag_bits & Flag.FLEX) for attempt in attempts)
    assert flex_count == sum(tier == "flex" for _, tier in counts)
    assert read_progress(directory).bad_count == len(counts) - flex_count


async def test_answer_split_at_every_byte_is_read(directory):
    async def respond(call):
        tokens, marker = call.create_events()
        pieces = [encode_http_chunk(bytes([byte])) for byte in b"".join(tokens + marker)]
        call.writer.write(b"".join([STREAM_HEAD, *pieces, FINAL_CHUNK]))

    async with ScriptedRouter(respond) as router:
        attempts = await play_traffic(directory, {"east": router.url})
    assert get_endings(attempts) == {(Outcome.COMPLETE, Flag.MARKED_COMPLETE, 6)}
    assert all(attempt.first_content_s <= attempt.end_s for attempt in attempts)


async def test_non_streaming_calls(directory):
    async def respond(call):
        assert "stream" not in call.body
        text = "".join(generate_reference_tokens(call.prompt, 6))
        content = (
            {"message": {"role": "assistant", "content": text}} if "messages" in call.body else {"text": text}
        )
        choice = content | {"finish_reason": "length"}
        call.send_json(200, {"choices": [choice], "usage": create_usage(call.prompt, 6)})

    async with ScriptedRouter(respond) as router:
        attempts = await play_traffic(directory, {"east": router.url}, {"is_streaming": False})
    assert get_endings(attempts) == {(Outcome.COMPLETE, Flag.MARKED_COMPLETE, 6)}


@pytest.mark.parametrize(
    ("ending", "outcome"),
    [
        (FINAL_CHUNK, Outcome.CLEAN_END),
        (b"", Outcome.BROKEN),
        (encode_http_chunk(encode_event({"error": {"code": "cut"}})), Outcome.ERROR_EVENT),
        (b"not a chunk\r\n", Outcome.MALFORMED),
    ],
)
async def test_ways_of_cutting_a_stream_are_told_apart(directory, ending, outcome):
    async def respond(call):
        call.writer.write(STREAM_HEAD.replace(b"OK\r\n", b"OK\r\nConnection: close\r\n"))
        call.send_events(call.create_events()[0][:2])
        call.writer.write(ending)
        call.writer.close()

    async with ScriptedRouter(respond) as router:
        attempts = await play_traffic(directory, {"east": router.url})
    assert get_endings(attempts) == {(outcome, 0, 2)}
    assert read_progress(directory).bad_count == len(attempts)


async def test_token_gap_is_measured_between_tokens_only(directory):
    async def respond(call):
        tokens, marker = call.create_events()
        call.writer.write(STREAM_HEAD)
        for events, pause_s in (
            (tokens[:3], 0.4),
            ([b": keep-alive\n\n"], 0.4),
            (tokens[3:], 2.0),
            (marker, 0),
        ):
            call.send_events(events)
            await asyncio.sleep(pause_s)
        call.writer.write(FINAL_CHUNK)

    async with ScriptedRouter(respond) as router:
        attempts = await play_traffic(directory, {"east": router.url})
    assert all(0.5 < attempt.max_gap_s < 1.9 for attempt in attempts)


async def test_token_is_read_before_a_burst_of_answers_is_verified(directory, monkeypatch):
    burst_size, verified_count = 8, 0
    verified_counts_at_read = []
    handle_data = exchange.Exchange.handle_data

    async def respond(call):
        if len(router.calls) > burst_size + 1:
            await call.stream_answer()
            return
        call.writer.write(STREAM_HEAD)
        if len(router.calls) == burst_size + 1:
            for held_call in router.calls[1:]:
                complete_answer(held_call)

    def complete_answer(call):
        tokens, marker = call.create_events()
        call.writer.write(encode_http_chunk(b"".join(tokens + marker)) + FINAL_CHUNK)

    def judge_slowly(*arguments):
        nonlocal verified_count
        if not verified_count:
            complete_answer(router.calls[0])
        verified_count += 1
        time.sleep(deferred.SLICE_S)
        return judge_response(*arguments)

    def record_read(self, data, arrival_times):
        if exchange.TOKEN_START in data:
            verified_counts_at_read.append(verified_count)
        handle_data(self, data, arrival_times)

    monkeypatch.setattr("spotmesh.sim.traffic.attempts.judge_response", judge_slowly)
    monkeypatch.setattr(exchange.Exchange, "handle_data", record_read)
    async with ScriptedRouter(respond) as router:
        attempts = await play_traffic(directory, {"east": router.url})
    assert verified_counts_at_read[burst_size] < burst_size / 2
    assert get_endings(attempts) == {(Outcome.COMPLETE, Flag.MARKED_COMPLETE, 6)}


async def test_cancelled_generator_records_its_unverified_answers(directory, monkeypatch):
    monkeypatch.setattr(deferred.DeferredQueue, "_schedule_slice", lambda self: None)
    async with ScriptedRouter() as router:
        task = asyncio.create_task(play_traffic(directory, {"east": router.url}, duration_s=100))
        await wait_until(lambda: len(router.calls) > 5)
        task.cancel()
        await asyncio.wait([task])
    progress = read_progress(directory)
    assert progress.attempt_count == progress.request_count >= progress.good_count > 0


async def test_retries_reuse_the_id_honor_retry_after_unless_blind_and_stop(directory):
    async def respond(call):
        call.send_json(503, {"error": {"code": "overloaded"}}, "Retry-After: 30\r\nretry-after-ms: 800\r\n")

    async with ScriptedRouter(respond) as router:
        attempts = await play_traffic(directory, {"east": router.url}, max_retries=2, blind_retry_share=0.5)
    assert get_endings(attempts) == {(Outcome.HTTP_ERROR, Flag.HAS_RETRY_AFTER, 0)}
    assert set(Counter(call.request_id for call in router.calls).values()) == {3}
    last_sends_s = {attempt.request_key: attempt.send_s for attempt in attempts}.values()
    assert min(last_sends_s) < 0.8
    assert 1.59 < max(last_sends_s) < 30


async def test_client_fails_over_to_its_own_geography_first(directory, refusing_url):
    async with ScriptedRouter() as near, ScriptedRouter() as far:
        attempts = await play_traffic(directory, {"east": refusing_url, "west": near.url, "north": far.url})
    assert {attempt.outcome for attempt in attempts} == {Outcome.CONNECT_FAILED, Outcome.COMPLETE}
    assert (len(far.calls), read_progress(directory).bad_count) == (0, 0)


async def test_failover_to_another_geography_pays_the_round_trip(directory, refusing_url):
    async with ScriptedRouter() as far:
        attempts = await play_traffic(directory, {"east": refusing_url, "north": far.url})
    completions = [attempt for attempt in attempts if attempt.outcome == Outcome.COMPLETE]
    assert len(completions) * 2 == len(attempts)
    assert all(attempt.round_trip_s == pytest.approx(0.08) for attempt in completions)
    assert all(attempt.first_content_s - attempt.send_s > 0.075 for attempt in completions)


async def test_client_stops_when_no_router_accepts(directory, refusing_url):
    urls = {"east": refusing_url, "north": refusing_url}
    attempts = await play_traffic(directory, urls, max_retries=1, blind_retry_share=1)
    assert set(Counter(attempt.request_key for attempt in attempts).values()) == {3}


async def test_silent_router_times_out_and_the_retry_goes_elsewhere(directory, monkeypatch):
    monkeypatch.setattr(exchange, "READ_TIMEOUT_S", 1.0)
    async with ScriptedRouter(lambda call: asyncio.sleep(0)) as silent, ScriptedRouter() as far:
        attempts = await play_traffic(directory, {"east": silent.url, "north": far.url}, max_retries=1)
    assert {(item.router_index, item.outcome) for item in attempts} == {
        (0, Outcome.TIMEOUT),
        (1, Outcome.COMPLETE),
    }
    assert {call.request_id for call in silent.calls} == {call.request_id for call in far.calls}


async def test_duplicate_that_also_completes_makes_the_request_bad(directory, monkeypatch):
    monkeypatch.setattr(arrivals, "MAX_DUPLICATE_DELAY_S", 0.5)
    async with ScriptedRouter() as near, ScriptedRouter() as far:
        attempts = await play_traffic(directory, {"east": near.url, "north": far.url}, duplicate_share=1)
    assert far.calls
    assert set(Counter(call.request_id for call in near.calls + far.calls).values()) == {2}
    assert sum(bool(attempt.flag_bits & Flag.DUPLICATE) for attempt in attempts) * 2 == len(attempts)
    assert read_progress(directory).bad_count * 2 == len(attempts)


@pytest.mark.parametrize(("kind", "event_count"), [("text", 2), ("tools", 1)])
async def test_hang_up_in_merged_or_withheld_tokens_is_not_scored_or_retried(directory, kind, event_count):
    async def respond(call):
        call.writer.write(STREAM_HEAD)
        call.send_events(call.create_events(tokens_per_event=3)[0][:event_count])

    async with ScriptedRouter(respond) as router:
        attempts = await play_traffic(
            directory, {"east": router.url}, disconnect_share=1, max_retries=2, kinds={kind: 1}
        )
    assert get_endings(attempts) == {(Outcome.HANG_UP, 0, 3 * event_count)}
    progress = read_progress(directory)
    assert (progress.request_count, progress.good_count, progress.bad_count) == (len(attempts), 0, 0)


async def test_slow_reader_pauses_without_timing_out(directory, monkeypatch):
    monkeypatch.setattr(exchange, "READ_TIMEOUT_S", 1.5)
    monkeypatch.setattr(exchange, "SLOW_READER_PAUSE_S", 2.0)
    async with ScriptedRouter(lambda call: call.stream_answer(token_interval_s=0.05)) as router:
        attempts = await play_traffic(directory, {"east": router.url}, slow_reader_share=1)
    assert get_endings(attempts) == {(Outcome.COMPLETE, Flag.MARKED_COMPLETE | Flag.SLOW_READER, 6)}
    assert max(attempt.end_s for attempt in attempts) > 2.0


async def test_cancelled_generator_records_that_it_did_not_finish(directory):
    async with ScriptedRouter(lambda call: asyncio.sleep(0)) as router:
        task = asyncio.create_task(play_traffic(directory, {"east": router.url}, duration_s=100))
        while len(router.calls) < 3:
            await asyncio.sleep(0.05)
        task.cancel()
        await asyncio.wait([task])
    progress = read_progress(directory)
    assert not progress.is_finished
    assert progress.attempt_count == progress.request_count >= 3


@pytest.mark.parametrize(("answer_limit", "token_count"), [(100, 6), (4, 4)])
async def test_answer_limit_is_the_max_tokens_of_every_request(directory, answer_limit, token_count):
    async with ScriptedRouter() as router:
        attempts = await play_traffic(directory, {"east": router.url}, answer_limit=answer_limit)
    assert get_endings(attempts) == {(Outcome.COMPLETE, Flag.MARKED_COMPLETE, token_count)}
    for call in router.calls:
        assert call.body["max_tokens"] == answer_limit
        assert call.body["simulated_answer"] == {"token_count": token_count, "prompt_bytes": len(call.prompt)}
