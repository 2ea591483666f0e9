"""A key's text stays in its geographies, on real sockets. The router and its first replica are in Europe."""

import asyncio
import json

import anthropic
import openai
import pytest
from msgspec.structs import replace

from spotmesh.protocol.load import Warm, Workload
from spotmesh.router.dispatch.resident_streams import count_resident_streams
from tests.client.test_fetch import join_text, run_in_node
from tests.client.test_transport import EXPECTED_TEXT, REQUEST, create_async_sdk, wait_for_tokens
from tests.end_to_end.test_overflow import expect_refusal, start_full_fleet
from tests.router.dispatch.test_token_counts import MESSAGES, CountingEngine, start_service
from tests.support.data_plane import (
    MODEL,
    format_request,
    get_expected_text,
    read_text,
    start_data_plane,
    wait_until,
)
from tests.support.model_server import ModelServer
from tests.support.residency import REGIONS, set_key_options
from tests.support.router_pair import ManualClient, start_router_pair

LONG_ANSWER = 300


def count_starts(handle):
    return sum(handle.replica.start_counts.values())


async def test_first_attempts_and_resumes_stay_inside_and_are_refused_without_a_replica_there(tmp_path):
    async with start_data_plane(tmp_path, 2, regions=REGIONS) as plane:
        outside = await plane.add_replica(region="far")
        set_key_options(plane.worker, tmp_path, "geography=europe")
        stream = await plane.open_stream(max_tokens=LONG_ANSWER)
        text = await read_text(stream, 3)
        assert count_resident_streams(plane.worker.dispatcher) == {"europe": 1}
        plane.get_busy_replica().kill()
        assert text + await read_text(stream) == get_expected_text("hello", LONG_ANSWER)
        for handle in plane.replicas[:2]:
            handle.kill()
        await wait_until(lambda: len(plane.worker.dispatcher.links) == 1)
        with pytest.raises(openai.InternalServerError, match="geographies of this API key"):
            await plane.open_stream()
        assert count_starts(outside) == 0
        set_key_options(plane.worker, tmp_path, "")
        assert await read_text(await plane.open_stream()) == get_expected_text("hello", 20)


@pytest.mark.parametrize("region", ["far", "unknown"])
async def test_link_withholds_prompts_if_every_choice_ignores_the_limit(tmp_path, region):
    async with start_data_plane(tmp_path, 1, regions=REGIONS) as plane:
        engine = CountingEngine(None)
        outside, dispatcher = await plane.add_replica(engine, region=region), plane.worker.dispatcher
        plane.replicas[0].kill()
        await wait_until(lambda: len(dispatcher.links) == 1)
        set_key_options(plane.worker, tmp_path, "geography=europe")
        dispatcher.residency.select_links = lambda api_key_id, links: links
        (link,), (api_key_id,) = dispatcher.links, dispatcher.residency.geographies_by_key_id
        frames, link._write_frame = (
            [],
            lambda frame, write=link._write_frame: (frames.append(frame), write(frame)),
        )
        for message_key_id in (api_key_id, 0):
            link.send(Warm("chat", b"secret", Workload(1, "warm"), message_key_id))
        link.deferred_messages = ["a deferred secret"]
        link.send_together([{"a future message": "secret"}])
        with pytest.raises(openai.RateLimitError):
            await plane.open_stream("secret")
        messages = [{"role": "user", "content": "secret"}]
        reply = await plane.exchange(format_request({"messages": messages}, path="/v1/messages/count_tokens"))
        assert reply.startswith(b"HTTP/1.1 429")
        assert not any(b"secret" in frame for frame in frames)
        assert count_starts(outside) == engine.call_count == 0


@pytest.mark.parametrize("geography", ["america", "eruope"])
async def test_router_outside_refuses_before_the_body_and_reports_no_demand(tmp_path, geography):
    async with start_service(tmp_path, regions=REGIONS) as (plane, _, count_tokens, bodies):
        set_key_options(plane.worker, tmp_path, f"geography={geography}")
        plane.worker._send_report = lambda: None
        head, _, _ = format_request({"prompt": "hello"}, headers="Expect: 100-continue\r\n").partition(b"{")
        assert (await plane.exchange(head)).startswith(b"HTTP/1.1 421")
        with pytest.raises(
            openai.APIStatusError, match=f"{geography}.* this router is in 'europe'"
        ) as refusal:
            await plane.open_stream()
        assert (refusal.value.status_code, refusal.value.code) == (421, "outside_geography")
        with pytest.raises(anthropic.APIStatusError, match="limited to the geographies"):
            await count_tokens(model=MODEL, messages=MESSAGES)
        assert [model.id async for model in plane.client.models.list()] == [MODEL]
        totals = plane.worker.dispatcher.counters.totals
        assert (bodies, totals["attempts"], totals["refused"]) == ([], 0, 0)


async def test_counts_stay_inside(tmp_path):
    async with start_service(tmp_path, regions=REGIONS) as (plane, _, count_tokens, bodies):
        await plane.add_replica(outside := CountingEngine(None), region="far")
        set_key_options(plane.worker, tmp_path, "geography=europe")
        for _ in range(12):
            await count_tokens(model=MODEL, messages=MESSAGES)
        assert (len(bodies), outside.call_count) == (12, 0)


@pytest.mark.parametrize(("geography", "is_served"), [(None, False), ("america", False), ("g", True)])
async def test_only_an_overflow_endpoint_inside_is_used(tmp_path, geography, is_served):
    await (server := ModelServer()).start()
    async with server.server, start_full_fleet(tmp_path, server.url, geography=geography) as (plane, _, _):
        set_key_options(plane.worker, tmp_path, "geography=g")
        await (
            read_text(await plane.open_stream("secret"))
            if is_served
            else expect_refusal(plane, prompt="secret")
        )
        assert ("secret" in json.dumps(server.requests)) == is_served
        server.server.close()


async def test_new_limit_moves_an_open_stream_inside_or_ends_it(tmp_path):
    async with start_data_plane(tmp_path, 1, regions=REGIONS) as plane:
        plane.replicas[0].kill()
        outside = await plane.add_replica(region="far")
        outside.replica.engine.set_speed(0.8)
        stream = await plane.open_stream(max_tokens=30_000)
        text = await read_text(stream, 3)
        inside = await plane.add_replica()
        set_key_options(plane.worker, tmp_path, "geography=europe")
        await wait_until(lambda: (outside.replica.stream_count, inside.replica.stream_count) == (0, 1))
        text += await read_text(stream, 100)
        assert get_expected_text("hello", 30_000).startswith(text)
        set_key_options(plane.worker, tmp_path, "geography=america")
        with pytest.raises(openai.APIError, match="this router is in 'europe'"):
            await read_text(stream)
        await wait_until(lambda: not inside.replica.stream_count)


async def test_reconnect_does_not_attach_to_a_replica_that_a_new_limit_excludes(tmp_path):
    async with start_router_pair(tmp_path, 2, regions=REGIONS) as pair, create_async_sdk(pair.urls) as client:
        stream = await client.chat.completions.create(**REQUEST | {"max_tokens": LONG_ANSWER}, stream=True)
        reading = asyncio.create_task(read_text(stream))
        pair.first.dispatcher.ledger.commit = lambda *_: None
        await wait_for_tokens(pair)
        (first_stream,) = pair.first.dispatcher.streams
        link = next(link for link in pair.second.dispatcher.links if link.slot_id == first_stream.slot_id)
        link.entry = replace(link.entry, region="far")
        set_key_options(pair.second.worker, tmp_path, "geography=europe")
        pair.first.kill()
        assert await reading == get_expected_text("hello", LONG_ANSWER)
        assert [count_starts(handle) for handle in pair.plane.replicas] == [1, 1]


def move_router_outside(router, directory):
    """Return a list that gets an item for each request to it."""
    requests, api = [], router.worker._api
    router.dispatcher.residency.router_region = "far"
    set_key_options(router.worker, directory, "geography=europe")
    api.count_error = requests.append
    return requests


async def test_transport_moves_on_and_does_not_ask_that_router_again(tmp_path):
    async with start_router_pair(tmp_path, regions=REGIONS) as pair, create_async_sdk(pair.urls) as client:
        requests = move_router_outside(pair.first, tmp_path)
        for _ in range(2):
            assert (await client.chat.completions.create(**REQUEST)).choices[
                0
            ].message.content == EXPECTED_TEXT
        assert len(requests) == 1
        move_router_outside(pair.second, tmp_path)
        with pytest.raises(openai.APIStatusError, match="limited to the geographies"):
            await client.chat.completions.create(**REQUEST)


@pytest.mark.external
async def test_javascript_transport_moves_on(tmp_path):
    async with start_router_pair(tmp_path, regions=REGIONS) as pair:
        move_router_outside(pair.first, tmp_path)
        assert join_text(await run_in_node(pair, REQUEST | {"stream": True})) == EXPECTED_TEXT
        move_router_outside(pair.second, tmp_path)
        assert (await run_in_node(pair, REQUEST))["status"] == 421


async def test_router_that_reaches_only_other_geographies_sends_its_clients_away(tmp_path):
    limits = {"stall_timeout_s": 600}
    async with start_router_pair(tmp_path, regions=REGIONS, limits=limits) as pair:
        await pair.plane.add_replica(region="far")
        admission = pair.first.dispatcher.admission
        admission._history.get_weight = lambda: 1.0
        set_key_options(pair.first.worker, tmp_path, "geography=europe")
        client = ManualClient({"prompt": "hello", "max_tokens": 30_000, "stream": True})
        exchange = client.start_exchange(pair.first)
        await wait_until(lambda: client.text)
        assert admission.get_weight() == 1
        pair.plane.replicas[0].kill()
        await asyncio.wait_for(exchange, 30)
        assert (client.response.has_ended, admission.get_weight()) == (False, 0)
        set_key_options(pair.first.worker, tmp_path, "")
        assert admission.get_weight() == 1
