"""Limits per minute at one worker, as the official SDKs see them."""

import asyncio
import json
from types import SimpleNamespace

import anthropic
import openai
import pytest

from spotmesh.router.telemetry.usage_collector import UsageCollector
from spotmesh.sim.tokens import TOKEN_BYTES
from tests.client.test_transport import REQUEST, create_async_sdk, wait_for_tokens
from tests.router.dispatch.test_token_counts import MESSAGES, start_service
from tests.support.data_plane import (
    MODEL,
    OTHER_API_KEY,
    format_request,
    read_text,
    start_data_plane,
    wait_until,
)
from tests.support.residency import set_key_options
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.usage import read_lines


@pytest.fixture(autouse=True)
def stop_refills(monkeypatch):
    monkeypatch.setattr("spotmesh.router.dispatch.key_limits.time", SimpleNamespace(monotonic=lambda: 1000.0))


def count_used_tokens(worker):
    allowances = worker.dispatcher.rate_limiter._allowances.values()
    return sum(each.limits[1] - each.tokens.get_token_count(1000.0) for each in allowances)


async def test_excess_requests_get_429_with_headers_and_are_no_demand(tmp_path):
    records = {"output_directory": str(tmp_path), "buffer_directory": str(tmp_path), "buffer_bytes": 1 << 16}
    async with start_data_plane(tmp_path, usage_records=records) as plane:
        set_key_options(plane.worker, tmp_path, "requests_per_minute=2")
        plane.worker._send_report = lambda: None
        for remaining_count in (1, 0):
            await read_text(stream := await plane.open_stream())
            assert {
                name: value for name, value in stream.response.headers.items() if "ratelimit" in name
            } == {
                "x-ratelimit-limit-requests": "2",
                "x-ratelimit-remaining-requests": str(remaining_count),
                "x-ratelimit-reset-requests": f"{60 - 30 * remaining_count}000ms",
            }
        with pytest.raises(openai.RateLimitError, match="limit of 2 requests per minute") as refusal:
            await plane.open_stream()
        headers, counters = refusal.value.response.headers, plane.worker.dispatcher.counters
        assert (refusal.value.code, headers["x-ratelimit-remaining-requests"]) == ("rate_limit_exceeded", "0")
        assert 30_000 <= int(headers["retry-after-ms"]) <= 31_300
        assert (counters.totals["attempts"], counters.totals["refused"], counters.refusals) == (2, 0, {})
        other_client = plane.client.with_options(api_key=OTHER_API_KEY)
        reply = await other_client.chat.completions.with_raw_response.create(**REQUEST | {"max_tokens": 1})
        assert not any("ratelimit" in name for name in reply.headers)
        UsageCollector(plane.config.usage_records, "router").collect_records()
    assert json.loads(read_lines(plane.config.usage_records)[2])["outcome"] == "limited"


async def test_tokens_are_charged_as_the_engine_counts_them(tmp_path):
    async with start_data_plane(tmp_path, replica={"tokens_per_s": 1000}) as plane:
        set_key_options(plane.worker, tmp_path, "tokens_per_minute=500")
        with pytest.raises(openai.BadRequestError):
            await plane.client.chat.completions.create(**REQUEST, n=2)
        assert count_used_tokens(plane.worker) == 0
        total_count = 0
        for max_tokens in (10, 600):
            reply = await plane.client.chat.completions.create(**REQUEST | {"max_tokens": max_tokens})
            total_count += reply.usage.total_tokens
            assert count_used_tokens(plane.worker) == pytest.approx(total_count)
        with pytest.raises(openai.RateLimitError, match="limit of 500 tokens per minute") as refusal:
            await plane.open_stream()
        assert refusal.value.response.headers["x-ratelimit-remaining-tokens"] == "0"


async def test_cancelled_stream_is_charged_for_its_output(tmp_path):
    async with start_data_plane(tmp_path, replica={"tokens_per_s": 1000}) as plane:
        set_key_options(plane.worker, tmp_path, "tokens_per_minute=100000")
        async with await plane.open_stream(max_tokens=30_000) as stream:
            text = ""
            while len(text) < 400 * TOKEN_BYTES:
                text += await read_text(stream, 1)
        await wait_until(lambda: not plane.worker.dispatcher.streams)
        assert 400 <= count_used_tokens(plane.worker) < 30_000


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_answer_that_moves_to_another_router_is_charged_once_and_never_refused(tmp_path, is_streaming):
    async with start_router_pair(tmp_path) as pair, create_async_sdk(pair.urls) as client:
        for router in (pair.first, pair.second):
            set_key_options(router.worker, tmp_path, "requests_per_minute=1 tokens_per_minute=1000")
        create = client.chat.completions.with_raw_response.create
        pair.first.dispatcher.ledger.commit = lambda *_: None

        async def fetch_answer():
            reply = await create(**REQUEST, stream=is_streaming)
            if is_streaming:
                await read_text(reply.parse())
            return reply.headers

        fetching = asyncio.create_task(fetch_answer())
        await wait_for_tokens(pair)
        pair.first.kill()
        assert (await fetching)["x-ratelimit-limit-requests"] == "1"
        assert count_used_tokens(pair.first.worker) + count_used_tokens(pair.second.worker) == 2 + 100


async def test_continuation_of_an_old_cursor_is_limited_like_a_request(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.router.streams.resumable.MAX_CURRENT_AGE_S", -1)
    async with start_router_pair(tmp_path, 2) as pair:
        set_key_options(pair.second.worker, tmp_path, "requests_per_minute=1")
        await ManualClient({"prompt": "hello"}, "another-id").run_exchange(pair.second)
        client = ManualClient({"prompt": "hello", "max_tokens": 30_000, "stream": True})
        exchange = client.start_exchange(pair.first)
        await wait_until(lambda: client.events)
        pair.plane.get_busy_replica().kill()
        pair.first.kill()
        await exchange
        await client.run_exchange(pair.second)
        assert client.get_error() == (429, "rate_limit_exceeded")


async def test_token_counts_use_the_request_limit(tmp_path):
    async with start_service(tmp_path) as (plane, _, count_tokens, _):
        set_key_options(plane.worker, tmp_path, "requests_per_minute=1")
        await count_tokens(model=MODEL, messages=MESSAGES)
        with pytest.raises(anthropic.RateLimitError):
            await count_tokens(model=MODEL, messages=MESSAGES)
        set_key_options(plane.worker, tmp_path, "requests_per_minute=9")
        request = format_request({"messages": MESSAGES}, path="/v1/messages/count_tokens")
        assert b"x-ratelimit-remaining-requests: 7" in await plane.exchange(request)
