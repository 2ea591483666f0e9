"""A working engine keeps its request through a long silence, and the client gets comments meanwhile."""

import asyncio
import contextlib
import math

import openai
import pytest

from spotmesh.agent import probe
from spotmesh.router.dispatch import dispatcher
from tests.support.data_plane import (
    format_request,
    get_expected_text,
    read_text,
    start_data_plane,
    wait_until,
)
from tests.support.scripted_engine import ScriptedEngine


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(dispatcher, "KEEP_ALIVE_INTERVAL_S", 0.2)
    monkeypatch.setattr(probe, "IDLE_PROBE_INTERVAL_S", 0.3)


async def test_prefill_longer_than_the_stall_timeout_runs_once(tmp_path):
    prompt = "x" * 12_000
    options = {"replica": {"prefill_tokens_per_s": 1000}, "limits": {"stall_timeout_s": 1}}
    async with start_data_plane(tmp_path, 2, **options) as plane:
        assert await read_text(await plane.open_stream(prompt)) == get_expected_text(prompt, 20)
        assert sum(handle.replica.start_counts.total() for handle in plane.replicas) == 1


async def test_engine_that_sends_only_comments_keeps_its_stream_and_the_client_gets_comments(tmp_path):
    engine = ScriptedEngine()
    async with start_data_plane(tmp_path, engines=[engine], limits={"stall_timeout_s": 1}) as plane:
        reader, writer = await plane.connect()
        with contextlib.closing(writer):
            writer.write(format_request({"prompt": "p", "stream": True}))
            (generation,) = await wait_until(lambda: engine.generations)
            for _ in range(12):
                generation.record_activity()
                await asyncio.wait_for(reader.readuntil(b": keep-alive\n\n"), 30)
            generation.add_text("answer")
            generation.finish()
            reply = await reader.read()
    assert b"answer" in reply and reply.endswith(b"data: [DONE]\n\n\r\n0\r\n\r\n")


async def test_late_rejection_reaches_the_client_as_an_event_with_the_engines_message(tmp_path):
    engine = ScriptedEngine(lambda generation: generation.record_activity())
    async with start_data_plane(tmp_path, engines=[engine]) as plane:
        stream = await plane.open_stream()
        engine.generations[0].respond(400, b'{"error":{"message":"The prompt is too long."}}')
        with pytest.raises(openai.APIError, match="too long"):
            await read_text(stream)


async def test_idle_engine_that_hangs_is_ejected_without_any_request(tmp_path):
    async with start_data_plane(tmp_path, 2) as plane:
        plane.replicas[0].replica.engine.set_speed(0)
        await wait_until(lambda: len(plane.worker.dispatcher.balancer.links) == 1)
        assert plane.replicas[0].replica.meter.speed == 0


async def test_stream_that_a_working_engine_has_lost_moves(tmp_path):
    async with start_data_plane(tmp_path, limits={"stall_timeout_s": 2}) as plane:
        bystander = await plane.open_stream(max_tokens=3000)
        stream = await plane.open_stream("other", max_tokens=300)
        replica = plane.replicas[0].replica
        replica.engine.cancel(list(replica.sessions[0].generations.values())[-1])
        successor = await plane.add_replica()
        assert await read_text(stream) == get_expected_text("other", 300)
        assert successor.replica.start_counts["resumed"] == 1
        await bystander.close()


async def test_head_does_not_wait_for_the_next_round_of_comments(tmp_path):
    engine = ScriptedEngine(lambda generation: generation.record_activity())
    async with start_data_plane(tmp_path, engines=[engine]) as plane:
        plane.worker.dispatcher._keep_alive_at = math.inf
        stream = await asyncio.wait_for(plane.open_stream(), 15)
        assert stream.response.status_code == 200
        await stream.close()
