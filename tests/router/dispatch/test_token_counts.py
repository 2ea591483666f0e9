"""/v1/messages/count_tokens, from Anthropic's SDK to a server that counts words."""

import asyncio
import contextlib
import json
from unittest.mock import patch

import anthropic
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.messages.token_count import COUNT_PATH, fetch_token_count
from spotmesh.router.telemetry.usage_collector import UsageCollector
from tests.support.data_plane import API_KEY, MODEL, format_request, start_data_plane, wait_until
from tests.support.scripted_engine import ScriptedEngine
from tests.support.usage import read_lines

MESSAGES = [{"role": "user", "content": "one two three"}]


class CountingEngine(ScriptedEngine):
    def __init__(self, client):
        super().__init__(lambda generation: generation.finish())
        self.is_responsive = asyncio.Event()
        self.is_responsive.set()
        self.call_count = 0
        self._client = client

    async def count_tokens(self, body):
        self.call_count += 1
        await self.is_responsive.wait()
        return await fetch_token_count(self._client, body, EngineTraits())


@contextlib.asynccontextmanager
async def start_service(directory, replica_count=1, **options):
    """Yield the data plane, its engines, the SDK's count_tokens, and the bodies that the server got."""
    bodies = []

    async def count_words(request):
        bodies.append(await request.json())
        if not (word_count := len(bodies[-1]["messages"][0]["content"].split())):
            return web.json_response({"error": {"message": "the prompt is empty" * 10**5}}, status=400)
        return web.json_response({"input_tokens": word_count})

    (application := web.Application()).router.add_post(COUNT_PATH, count_words)
    async with TestServer(application) as server:
        client = ServerClient(str(server.make_url("")), MODEL, None)
        engines = [CountingEngine(client) for _ in range(replica_count)]
        async with client.session, start_data_plane(directory, engines=engines, **options) as plane:
            url = f"http://{plane.address}"
            async with anthropic.AsyncAnthropic(base_url=url, api_key=API_KEY, max_retries=0) as sdk:
                yield plane, engines, sdk.beta.messages.count_tokens, bodies


async def test_count_reaches_the_engine_without_controls_and_is_not_billed(tmp_path):
    records = {"output_directory": str(tmp_path), "buffer_directory": str(tmp_path), "buffer_bytes": 1 << 16}
    async with start_service(tmp_path, usage_records=records) as (plane, _, count_tokens, bodies):
        reply = await count_tokens(model=MODEL, messages=MESSAGES, extra_body={"id_slot": 1, "other": 2})
        assert (reply.input_tokens, bodies) == (3, [{"model": MODEL, "messages": MESSAGES}])
        with pytest.raises(anthropic.BadRequestError, match="the prompt is empty"):
            await count_tokens(model=MODEL, messages=[{"role": "user", "content": " "}])
        with pytest.raises(anthropic.BadRequestError, match="chat_template"):
            await count_tokens(model=MODEL, messages=MESSAGES, extra_body={"chat_template": "a"})
        with pytest.raises(anthropic.NotFoundError):
            await count_tokens(model="other", messages=MESSAGES)
        UsageCollector(plane.config.usage_records, "router").collect_records()
    lines = map(json.loads, read_lines(plane.config.usage_records))
    assert [(line["endpoint"], line["outcome"], line["prompt_tokens"]) for line in lines] == [
        ("count_tokens", outcome, 0) for outcome in ("completed", "invalid", "invalid", "invalid")
    ]


async def test_count_survives_its_replica(tmp_path):
    async with start_service(tmp_path, 2) as (plane, engines, count_tokens, _):
        for engine in engines:
            engine.is_responsive.clear()
        task = asyncio.create_task(count_tokens(model=MODEL, messages=MESSAGES))
        await wait_until(lambda: any(engine.call_count for engine in engines))
        index = engines[1].call_count
        plane.replicas[index].kill()
        await wait_until(lambda: engines[1 - index].call_count)
        for engine in engines:
            engine.is_responsive.set()
        assert (await task).input_tokens == 3


async def test_full_queue_refuses_and_a_client_that_leaves_is_forgotten(tmp_path):
    async with start_service(tmp_path) as (plane, (engine,), count_tokens, bodies):
        engine.is_responsive.clear()
        _, writer = await plane.connect()
        writer.write(format_request({"messages": MESSAGES}, path=COUNT_PATH, closes=False))
        await wait_until(lambda: engine.call_count)
        with (
            patch("spotmesh.agent.token_counter.MAX_QUEUED_COUNT", 1),
            pytest.raises(anthropic.RateLimitError),
        ):
            await count_tokens(model=MODEL, messages=MESSAGES)
        writer.transport.abort()
        (link,) = plane.worker.dispatcher.links
        await wait_until(lambda: not link._count_callbacks)
        engine.is_responsive.set()
        await wait_until(lambda: bodies)


async def test_engine_that_cannot_count_gets_no_request(tmp_path):
    async with start_data_plane(tmp_path, engines=[ScriptedEngine()]) as plane:
        reply = await plane.exchange(format_request({"messages": MESSAGES}, path=COUNT_PATH))
    assert reply.startswith(b"HTTP/1.1 404")
    assert b"counts tokens" in reply
