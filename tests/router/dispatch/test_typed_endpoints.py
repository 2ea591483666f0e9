"""/v1/messages and /v1/responses from the official SDKs, through a router and agents, to recorded servers."""

import asyncio
import contextlib
from pathlib import Path

import anthropic
import openai
import pytest

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.config.engine import EngineConfig
from spotmesh.protocol.ledger import Verdict
from tests.agent.http_engine.test_typed_apis import build_body
from tests.support.data_plane import API_KEY, start_data_plane
from tests.support.recorded_server import serve_recording

RECORDING_FILE = Path(__file__).parents[2] / "agent/http_engine/recordings/llama.cpp-9222-typed.json.xz"
SDKS = {"messages": anthropic, "responses": openai}


@contextlib.asynccontextmanager
async def start_service(directory, endpoint):
    """Yield the data plane, and a function that streams the recorded request through the endpoint's SDK."""
    async with serve_recording(RECORDING_FILE) as url:
        engine = HttpEngine(EngineConfig(url=url), "coder", "1")
        async with (
            start_data_plane(directory, engines=[engine], model="coder") as plane,
            anthropic.AsyncAnthropic(
                base_url=f"http://{plane.address}", api_key=API_KEY, max_retries=0
            ) as client,
        ):

            async def stream_event_types(event_types, **headers):
                body = build_body(endpoint, "call")
                create = client.messages.create if endpoint == "messages" else plane.client.responses.create
                required = {
                    name: body[name] for name in body.keys() & {"model", "messages", "max_tokens", "input"}
                }
                async for event in await create(
                    **required, stream=True, extra_body=body, extra_headers=headers
                ):
                    event_types.append(event.type)
                return event_types

            yield plane, stream_event_types


@pytest.mark.parametrize("endpoint", SDKS)
async def test_id_completes_once_and_errors_reach_the_sdk(tmp_path, endpoint):
    sdk, headers = SDKS[endpoint], {"Idempotency-Key": "id-1"}
    async with start_service(tmp_path, endpoint) as (_, stream_event_types):
        assert (await stream_event_types([], **headers))[-1] in ("message_stop", "response.completed")
        with pytest.raises(sdk.ConflictError) as conflict:
            await stream_event_types([], **headers)
        assert conflict.value.request_id == "id-1"
        with pytest.raises(sdk.AuthenticationError) as refusal:
            await stream_event_types([], **{"X-Api-Key": "wrong", "Authorization": "Bearer wrong"})
    if sdk is anthropic:
        assert (refusal.value.body["type"], refusal.value.body["error"]["type"]) == (
            "error",
            "authentication_error",
        )
    else:
        assert refusal.value.code == "invalid_api_key"


@pytest.mark.parametrize("endpoint", SDKS)
async def test_without_the_ledgers_grant_the_sdk_raises_and_has_no_tool_call(tmp_path, endpoint, monkeypatch):
    async with start_service(tmp_path, endpoint) as (plane, stream_event_types):
        ledger, event_types = plane.worker.dispatcher.ledger, []
        call_later = asyncio.get_running_loop().call_later
        monkeypatch.setattr(ledger, "commit", lambda _, __, reply: call_later(1, reply, Verdict.UNAVAILABLE))
        with pytest.raises(SDKS[endpoint].APIError, match="did not confirm"):
            await stream_event_types(event_types, **{"Idempotency-Key": "id-1"})
    assert event_types[-1] in ("content_block_delta", "response.output_text.delta")
    assert event_types.count("content_block_start") + event_types.count("response.output_item.added") == 1
