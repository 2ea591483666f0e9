"""A stream that is closed from another thread or task stops its generation, and never ends as if whole."""

import asyncio

import httpx
import httpx2
import pytest

from spotmesh.client.transport import AsyncResumingTransport, ResumingTransport
from tests.client.test_transport import LONG_TIMEOUTS, REQUEST
from tests.support.data_plane import API_KEY, wait_until
from tests.support.router_pair import start_router_pair
from tests.support.scripted_engine import NO_STALL_OPTIONS, ScriptedEngine


class StreamReader:
    """Gives both transports one asynchronous interface. The synchronous one runs in threads."""

    def __init__(self, library, is_async, pair, **options):
        self.is_async = is_async
        client_type = library.AsyncClient if is_async else library.Client
        transport_type = AsyncResumingTransport if is_async else ResumingTransport
        self.client = client_type(
            transport=transport_type(pair.urls, **LONG_TIMEOUTS | options),
            base_url=pair.first.url,
            headers={"Authorization": f"Bearer {API_KEY}"},
            timeout=60,
        )

    async def call_method(self, target, name, *arguments, **options):
        if self.is_async:
            return await getattr(target, name.replace("close", "aclose"))(*arguments, **options)
        return await asyncio.to_thread(getattr(target, name), *arguments, **options)

    async def open_stream(self, is_streaming=True):
        body = REQUEST | {"stream": is_streaming}
        request = self.client.build_request("POST", "/v1/chat/completions", json=body)
        response = await self.call_method(self.client, "send", request, stream=True)
        return response, response.aiter_raw() if self.is_async else response.iter_raw()

    async def read_chunk(self, chunks):
        return await (anext(chunks, b"") if self.is_async else asyncio.to_thread(next, chunks, b""))

    async def read_body(self, chunks):
        body = b""
        while chunk := await self.read_chunk(chunks):
            body += chunk
        return body


@pytest.fixture(autouse=True)
def disable_other_stops(monkeypatch):
    monkeypatch.setattr("spotmesh.agent.streams.retention.RECONNECT_GRACE_S", 1000)
    monkeypatch.setattr("spotmesh.client.driver.CANCEL_TIMEOUT_S", 30)


@pytest.mark.parametrize("library", [httpx, httpx2])
@pytest.mark.parametrize("is_async", [True, False])
@pytest.mark.parametrize("is_reading", [True, False])
@pytest.mark.parametrize("closes_client", [True, False])
async def test_closed_stream_raises_and_stops_its_generation(
    tmp_path, library, is_async, is_reading, closes_client
):
    engine = ScriptedEngine(lambda generation: generation.add_text("one"))
    async with start_router_pair(tmp_path, engines=[engine], **NO_STALL_OPTIONS) as pair:
        reader = StreamReader(library, is_async, pair)
        response, chunks = await reader.open_stream()
        assert await reader.read_chunk(chunks)
        reading = reader.read_body(chunks)
        if is_reading:
            reading = asyncio.create_task(reading)
            await asyncio.sleep(0.1)
        await reader.call_method(reader.client if closes_client else response, "close")
        await wait_until(lambda: not engine.generations)
        with pytest.raises(library.RemoteProtocolError, match="closed before its end"):
            await reading
        assert len(engine.requests) == 1
        await reader.call_method(reader.client, "close")


@pytest.mark.parametrize("is_async", [True, False])
async def test_closing_the_client_ends_a_call_that_has_no_output_yet(tmp_path, is_async):
    engine = ScriptedEngine(lambda generation: generation.add_text("one"))
    async with start_router_pair(tmp_path, engines=[engine], **NO_STALL_OPTIONS) as pair:
        reader = StreamReader(httpx2, is_async, pair)
        opening = asyncio.create_task(reader.open_stream(is_streaming=False))
        streams = reader.client._transport._streams
        await wait_until(lambda: any(each._driver.call.response.cursor for each in streams.list_streams()))
        await wait_until(lambda: engine.generations)
        await reader.call_method(reader.client, "close")
        with pytest.raises(httpx2.RemoteProtocolError, match="closed before its end"):
            await opening
        await wait_until(lambda: not engine.generations)
