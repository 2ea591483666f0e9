"""An inner transport with fewer connections than there are calls."""

import asyncio

import httpx
import httpx2
import pytest

from spotmesh.client.call_limiter import PROBE_DELAY_S, CallLimiter
from tests.client.test_close import StreamReader
from tests.support.data_plane import wait_until
from tests.support.router_pair import start_router_pair
from tests.support.scripted_engine import NO_STALL_OPTIONS, ScriptedEngine


def create_reader(library, is_async, pair):
    class RecordingTransport(library.AsyncHTTPTransport if is_async else library.HTTPTransport):
        def handle_request(self, request):
            self.requests.append(request)
            return super().handle_request(request)

        async def handle_async_request(self, request):
            self.requests.append(request)
            return await super().handle_async_request(request)

    transport = RecordingTransport(limits=library.Limits(max_connections=1))
    transport.requests = []
    reader = StreamReader(library, is_async, pair, transport=transport)
    reader.inner_transport = transport
    return reader


@pytest.mark.parametrize("library", [httpx, httpx2])
@pytest.mark.parametrize("is_async", [True, False])
async def test_reconnect_does_not_wait_behind_a_new_request(tmp_path, monkeypatch, library, is_async):
    monkeypatch.setattr("spotmesh.agent.streams.retention.RECONNECT_GRACE_S", 1000)
    monkeypatch.setattr("spotmesh.client.call_limiter.PROBE_DELAY_S", 1000)
    engine = ScriptedEngine(lambda generation: generation.add_text("one"))
    async with start_router_pair(tmp_path, engines=[engine], **NO_STALL_OPTIONS) as pair:
        reader = create_reader(library, is_async, pair)
        _, chunks = await reader.open_stream()
        (transport := reader.inner_transport).requests.clear()
        reading, opening = (
            asyncio.create_task(reader.read_body(chunks)),
            asyncio.create_task(reader.open_stream()),
        )
        await wait_until(lambda: transport.requests)
        pair.first.kill()
        await wait_until(lambda: pair.second.dispatcher.streams)
        assert len(engine.requests) == 1
        engine.generations[-1].finish()
        assert (await reading).endswith(b"data: [DONE]\n\n")
        _, chunks = await opening
        engine.generations[-1].finish()
        assert (await reader.read_body(chunks)).endswith(b"data: [DONE]\n\n")
        await reader.call_method(reader.client, "close")


@pytest.mark.parametrize("is_async", [True, False])
async def test_new_request_waits_only_for_the_callers_pool_timeout(tmp_path, is_async):
    engine = ScriptedEngine(lambda generation: generation.add_text("one"))
    async with start_router_pair(tmp_path, engines=[engine], **NO_STALL_OPTIONS) as pair:
        reader = create_reader(httpx2, is_async, pair)
        response, _ = await reader.open_stream()
        reader.client.timeout = httpx2.Timeout(60, pool=0.2)
        with pytest.raises(httpx2.PoolTimeout):
            await reader.open_stream()
        reader.client.timeout = httpx2.Timeout(60)
        await reader.call_method(response, "close")
        assert (await reader.open_stream())[0].status_code == 200
        assert not pair.second.dispatcher.streams
        await reader.call_method(reader.client, "close")


@pytest.mark.parametrize("is_reconnecting", [True, False])
def test_pool_is_measured_again_unless_a_call_is_reconnecting(is_reconnecting):
    limiter = CallLimiter()
    assert limiter.try_acquire(0) and limiter.try_acquire(0)
    limiter.release(0, is_pool_full=True)
    assert not limiter.try_acquire(PROBE_DELAY_S / 2)
    if is_reconnecting:
        limiter.disconnected_calls.add("call")
    results = [limiter.try_acquire(PROBE_DELAY_S + delay_s) for delay_s in (0, 0, 1)]
    assert results == [not is_reconnecting, False, not is_reconnecting]
