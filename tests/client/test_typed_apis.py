"""/v1/messages and /v1/responses through the official SDKs and the transport, from a recorded llama.cpp."""

import contextlib
import random

import anthropic
import openai
import pytest

from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.agent.http_engine.responses.continuation import decode_prefix
from spotmesh.client.transport import AsyncResumingTransport
from spotmesh.config.engine import EngineConfig
from tests.agent.http_engine.test_typed_apis import (
    RECORDING_DIRECTORY,
    assemble_answer,
    attach_recording,
    build_body,
    run_generation,
)
from tests.client.test_transport import LONG_TIMEOUTS
from tests.support.data_plane import API_KEY
from tests.support.recorded_generation import RecordedGeneration
from tests.support.recorded_server import serve_recording
from tests.support.router_pair import start_router_pair

ENDPOINTS = ["messages", "responses"]


@contextlib.asynccontextmanager
async def start_recorded_pair(directory):
    async with serve_recording(RECORDING_DIRECTORY / "llama.cpp-9222-typed.json.xz") as url:
        engine = HttpEngine(EngineConfig(url=url), "coder", "1")
        async with start_router_pair(directory, engines=[engine], model="coder") as pair:
            yield pair


async def fetch_answer(pair, endpoint, kind, is_streaming):
    """Return the output that the SDK assembles, without its IDs, and the usage."""
    body = build_body(endpoint, kind) | {"stream": is_streaming}
    fields = {name: body[name] for name in body.keys() & {"model", "messages", "max_tokens", "input"}}
    sdk = anthropic if endpoint == "messages" else openai
    http_client = sdk.DefaultAsyncHttpxClient(transport=AsyncResumingTransport(pair.urls, **LONG_TIMEOUTS))
    options = {"api_key": API_KEY, "max_retries": 0, "http_client": http_client}
    if endpoint == "messages":
        async with anthropic.AsyncAnthropic(base_url=pair.first.url, **options) as client:
            if is_streaming:
                async with client.messages.stream(**fields, extra_body=body) as stream:
                    answer = await stream.get_final_message()
            else:
                answer = await client.messages.create(**fields, extra_body=body)
    else:
        async with openai.AsyncOpenAI(base_url=pair.first.url + "/v1", **options) as client:
            answer = await client.responses.create(**fields, stream=is_streaming, extra_body=body)
            if is_streaming:
                events = [event async for event in answer]
                assert [event.sequence_number for event in events] == [*range(len(events))]
                answer = events[-1].response
    output = answer.content if endpoint == "messages" else answer.output
    return [item.model_dump(exclude={"id", "call_id"}) for item in output], answer.usage


@pytest.mark.parametrize("endpoint", ENDPOINTS)
@pytest.mark.parametrize(("kind", "is_streaming"), [("call", True), ("reasoning", True), ("text", False)])
async def test_cut_answer_equals_the_uncut_one_and_is_generated_once(tmp_path, endpoint, kind, is_streaming):
    async with start_recorded_pair(tmp_path) as pair:
        expected = await fetch_answer(pair, endpoint, kind, is_streaming)
        rng = random.Random(1)
        pair.first.proxy.cut_sizes = iter([650, *(rng.randrange(300, 3000) for _ in range(3))])
        pair.second.proxy.cut_sizes = iter([rng.randrange(300, 3000) for _ in range(3)])
        assert await fetch_answer(pair, endpoint, kind, is_streaming) == expected
        assert expected[0] and pair.first.proxy.cut_count and pair.count_starts() == 2


@pytest.mark.parametrize("endpoint", ENDPOINTS)
async def test_text_that_the_client_supplied_is_billed_as_output(endpoint):
    body = build_body(endpoint, "text")
    async with attach_recording("llama.cpp-9222") as engine:
        uncut = await run_generation(engine, endpoint, body)
        resumed = RecordedGeneration(body, uncut, len(uncut.outputs) // 3, endpoint=endpoint)
        resumed.request.client_transcript_size = len(resumed.request.transcript)
        engine.start(resumed)
        await resumed.outcome
    (expected_blocks, expected), (blocks, usage) = assemble_answer(uncut), assemble_answer(resumed)
    assert blocks == expected_blocks and usage.output_tokens == expected.output_tokens
    counts = [each.input_tokens + getattr(each, "cache_read_input_tokens", 0) for each in (expected, usage)]
    assert counts[1] == counts[0]


@pytest.mark.parametrize(
    "transcript",
    [b"[", b"\xff", b'["a",1,0]\n', b'["a",1,0,["text","id"],-9]\n', b'["",1,0,["text","id"]]\n'],
)
def test_malformed_transcript_of_a_response_is_not_resumable(transcript):
    with pytest.raises(NotResumableError):
        decode_prefix(transcript, len(transcript))
