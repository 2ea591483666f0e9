"""The transports, with both HTTP libraries and under the official SDKs."""

import asyncio
import json
import random
import subprocess
import sys
import uuid

import httpx
import httpx2
import openai
import pytest

from spotmesh.client.transport import AsyncResumingTransport, ResumingTransport
from spotmesh.protocol.ledger import make_request_key
from tests.support.data_plane import API_KEY, MODEL, get_expected_text, read_text, wait_until
from tests.support.etcd import reserve_address
from tests.support.router_pair import start_router_pair
from tests.support.scripted_engine import ScriptedEngine

REQUEST = {"model": MODEL, "messages": [{"role": "user", "content": "hello"}], "max_tokens": 100}
EXPECTED_TEXT = get_expected_text("hello", 100)
SDK_OPTIONS = {"base_url": "http://127.0.0.1:1/v1", "api_key": API_KEY, "max_retries": 0}
LONG_TIMEOUTS = {"silence_timeout_s": 30, "reconnect_timeout_s": 60}


def create_async_sdk(urls, **timeouts):
    transport = AsyncResumingTransport(urls, **LONG_TIMEOUTS | timeouts)
    return openai.AsyncOpenAI(http_client=openai.DefaultAsyncHttpxClient(transport=transport), **SDK_OPTIONS)


def fetch_text_with_sync_sdk(urls, is_streaming):
    http_client = openai.DefaultHttpxClient(transport=ResumingTransport(urls, **LONG_TIMEOUTS))
    with openai.OpenAI(http_client=http_client, **SDK_OPTIONS) as client:
        reply = client.chat.completions.create(**REQUEST, stream=is_streaming)
        if not is_streaming:
            return reply.choices[0].message.content
        return "".join(event.choices[0].delta.content or "" for event in reply)


async def fetch_text_with_async_sdk(urls, is_streaming, **timeouts):
    async with create_async_sdk(urls, **timeouts) as client:
        reply = await client.chat.completions.create(**REQUEST, stream=is_streaming)
        return await read_text(reply) if is_streaming else reply.choices[0].message.content


async def wait_for_tokens(pair):
    await wait_until(lambda: any(stream.token_count for stream in pair.first.dispatcher.streams))
    await asyncio.sleep(0.05)


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("is_async", [True, False])
async def test_sdk_gets_the_whole_answer_although_its_router_is_killed(tmp_path, is_async, is_streaming):
    async with start_router_pair(tmp_path) as pair:
        pair.first.dispatcher.ledger.commit = lambda *_: None
        fetching = asyncio.create_task(
            fetch_text_with_async_sdk(pair.urls, is_streaming)
            if is_async
            else asyncio.to_thread(fetch_text_with_sync_sdk, pair.urls, is_streaming)
        )
        await wait_for_tokens(pair)
        pair.first.kill()
        assert (await fetching, pair.count_starts()) == (EXPECTED_TEXT, 1)


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_silent_router_is_left_after_the_silence_timeout(tmp_path, is_streaming):
    async with start_router_pair(tmp_path) as pair:
        fetching = asyncio.create_task(
            fetch_text_with_async_sdk(pair.urls, is_streaming, silence_timeout_s=1.75)
        )
        await wait_for_tokens(pair)
        pair.first.freeze()
        assert (await fetching, pair.count_starts()) == (EXPECTED_TEXT, 1)


@pytest.mark.parametrize("library", [httpx, httpx2])
@pytest.mark.parametrize("is_async", [True, False])
async def test_response_that_is_cut_at_random_bytes_arrives_whole(tmp_path, library, is_async):
    options = {
        "headers": {"Authorization": f"Bearer {API_KEY}"},
        "json": REQUEST | {"stream": True},
        "timeout": 60,
    }

    def post_request(url):
        with library.Client(transport=ResumingTransport(**LONG_TIMEOUTS)) as client:
            return client.post(url, **options)

    async with start_router_pair(tmp_path) as pair:
        rng, url = random.Random(1), pair.first.url + "/v1/chat/completions"
        pair.first.proxy.cut_sizes = iter([rng.randrange(600, 1200) for _ in range(8)])
        if is_async:
            async with library.AsyncClient(transport=AsyncResumingTransport(**LONG_TIMEOUTS)) as client:
                response = await client.post(url, **options)
        else:
            response = await asyncio.to_thread(post_request, url)
        *events, last_event = [line.removeprefix("data: ") for line in response.text.splitlines() if line]
        text = "".join(json.loads(event)["choices"][0]["delta"].get("content", "") for event in events)
        assert (text, last_event, pair.count_starts()) == (EXPECTED_TEXT, "[DONE]", 1)
        assert pair.first.proxy.cut_count >= 2
        request_id = response.headers["x-request-id"]
        assert uuid.UUID(request_id).version == 7 and make_request_key(b"", request_id.encode()).time_ms


async def test_errors_keep_their_status_and_headers(tmp_path):
    error_body = b'{"error":\n{"message":"too long"}}'
    engine = ScriptedEngine(lambda generation: generation.respond(400, error_body))
    async with start_router_pair(tmp_path, engines=[engine]) as pair, create_async_sdk(pair.urls) as client:
        with pytest.raises(openai.BadRequestError, match="too long") as rejection:
            await client.chat.completions.create(
                **REQUEST, stream=True, extra_headers={"Idempotency-Key": "id"}
            )
        assert rejection.value.request_id == "id"
        engine._script = lambda generation: generation.finish()
        await client.chat.completions.create(**REQUEST, extra_headers={"Idempotency-Key": "id"})
        with pytest.raises(openai.ConflictError):
            await client.chat.completions.create(**REQUEST, extra_headers={"Idempotency-Key": "id"})
        with pytest.raises(openai.AuthenticationError):
            await client.with_options(api_key="wrong").chat.completions.create(**REQUEST)


async def test_unreachable_router_is_skipped_for_every_kind_of_request(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        urls = [f"http://{reserve_address()}", pair.second.url]
        assert await fetch_text_with_async_sdk(urls, True) == EXPECTED_TEXT
        async with create_async_sdk(urls) as client:
            assert [model.id async for model in client.models.list()] == [MODEL]
        with pytest.raises(openai.APIConnectionError):
            await fetch_text_with_async_sdk(urls[:1], True)


async def test_cut_that_cannot_be_repaired_raises(tmp_path):
    async with (
        start_router_pair(tmp_path) as pair,
        create_async_sdk(pair.urls, reconnect_timeout_s=0.3) as client,
    ):
        pair.first.dispatcher.ledger.commit = lambda *_: None
        stream = await client.chat.completions.create(**REQUEST, stream=True)
        pair.first.kill()
        pair.second.kill()
        with pytest.raises((httpx2.RemoteProtocolError, openai.APIConnectionError)) as failure:
            await read_text(stream)
        assert "could not be resumed" in str(failure.value.__cause__) + str(failure.value)


@pytest.mark.parametrize("is_async", [True, False])
async def test_closing_a_stream_cancels_its_generation(tmp_path, monkeypatch, is_async):
    def open_and_close_stream(urls):
        http_client = openai.DefaultHttpxClient(transport=ResumingTransport(urls, **LONG_TIMEOUTS))
        with openai.OpenAI(http_client=http_client, **SDK_OPTIONS) as client:
            client.chat.completions.create(**REQUEST, stream=True).close()

    monkeypatch.setattr("spotmesh.agent.streams.retention.RECONNECT_GRACE_S", 1000)
    monkeypatch.setattr("spotmesh.client.driver.CANCEL_TIMEOUT_S", 30)
    engine = ScriptedEngine(lambda generation: generation.add_text("one"))
    async with start_router_pair(tmp_path, engines=[engine]) as pair, create_async_sdk(pair.urls) as client:
        if is_async:
            await (await client.chat.completions.create(**REQUEST, stream=True)).close()
        else:
            await asyncio.to_thread(open_and_close_stream, pair.urls)
        await wait_until(lambda: not engine.generations)


async def test_heartbeats_do_not_extend_the_callers_timeout(tmp_path):
    engine = ScriptedEngine(lambda generation: generation.expect_silence())
    async with start_router_pair(tmp_path, engines=[engine]) as pair, create_async_sdk(pair.urls) as client:
        with pytest.raises(openai.APITimeoutError):
            await client.chat.completions.create(**REQUEST, timeout=1)
        await wait_until(lambda: not engine.generations)


@pytest.mark.parametrize("urls", ["http://a", ["a:80"], ["ftp://a"], ["http://"], ["http://a:port"]])
def test_invalid_router_urls_are_refused(urls):
    with pytest.raises(ValueError, match=r"list of URLs|[Pp]ort"):
        ResumingTransport(urls)


def test_transport_imports_none_of_the_servers_dependencies():
    code = (
        "import sys; known = set(sys.modules); import spotmesh.client.transport;"
        "print(*{name.partition('.')[0] for name in set(sys.modules) - known} - sys.stdlib_module_names)"
    )
    names = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    # Both HTTP libraries depend on anyio.
    assert {name for name in names if name[0] != "_"} <= {"spotmesh", "anyio", "sniffio", "typing_extensions"}
