"""Placement and admission as a client sees them, through a real worker and agents."""

import asyncio

import openai
import pytest

from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.sim.engine import SleepingEngine
from tests.support.data_plane import (
    API_KEY,
    MODEL,
    create_config,
    get_expected_text,
    read_text,
    start_data_plane,
    wait_until,
)
from tests.support.scripted_engine import ScriptedEngine

SLOW_PREFILL = {"prefill_tokens_per_s": 2000}
SYSTEM_PROMPT = "Answer carefully. " * 500


def start_caching_plane(directory, replica_count, **overrides):
    spec = create_config(directory, **overrides).replica
    engines = [SleepingEngine(spec, directory / f"log-{index}", 0, 100_000) for index in range(replica_count)]
    return start_data_plane(directory, engines=engines, **overrides)


async def send_turn(plane, messages, text):
    """Return the share of the prompt that was cached."""
    messages.append({"role": "user", "content": text})
    reply = await plane.client.chat.completions.create(model=MODEL, messages=messages, max_tokens=3)
    messages.append({"role": "assistant", "content": reply.choices[0].message.content})
    return reply.usage.prompt_tokens_details.cached_tokens / reply.usage.prompt_tokens


async def test_prompts_that_the_engine_rejects_block_nothing(tmp_path):
    def reject_long_prompt(generation):
        if len(generation.request.body) > 1000:
            generation.respond(400, b'{"error": {"message": "too long"}}')
        else:
            generation.add_text("Hello")
            generation.finish()

    engines = [ScriptedEngine(reject_long_prompt) for _ in range(2)]
    async with start_data_plane(tmp_path, engines=engines, replica=SLOW_PREFILL) as plane:
        for _ in range(4):
            with pytest.raises(openai.BadRequestError):
                await plane.open_stream("x" * 800_000)
        assert await read_text(await plane.open_stream("Hi")) == "Hello"


async def test_turns_with_a_long_cached_system_prompt_are_all_served_from_the_cache(tmp_path):
    async with start_caching_plane(tmp_path, 3, replica=SLOW_PREFILL) as plane:
        messages = [{"role": "system", "content": SYSTEM_PROMPT}]
        shares = [await send_turn(plane, messages, f"Question {index}") for index in range(12)]
        assert min(shares[1:]) > 0.95


@pytest.mark.parametrize("replica_count", [2, 4])
async def test_short_requests_pass_a_prompt_that_occupies_one_replica(tmp_path, replica_count):
    async with start_data_plane(tmp_path, replica_count, replica=SLOW_PREFILL) as plane:
        long_request = asyncio.create_task(plane.open_stream("x" * 480_000))
        await wait_until(lambda: any(handle.replica.stream_count for handle in plane.replicas))
        await asyncio.sleep(0.3)
        for prompt in map(str, range(4)):
            streams = [await plane.open_stream(prompt, 5) for _ in range(3)]
            assert [await read_text(stream) for stream in streams] == [get_expected_text(prompt, 5)] * 3
        long_request.cancel()


async def test_idle_conversation_finds_its_cache_after_a_reclaim(tmp_path):
    async with start_caching_plane(tmp_path, 3) as plane:
        messages = [{"role": "system", "content": SYSTEM_PROMPT}]
        await send_turn(plane, messages, "First question")
        (holder,) = [handle for handle in plane.replicas if handle.replica.start_counts["new"]]
        holder.machine.notice.set_result(30)
        await wait_until(lambda: any(handle.replica.start_counts["warmed"] for handle in plane.replicas))
        await wait_until(lambda: not any(handle.replica.stream_count for handle in plane.replicas))
        holder.kill()
        await wait_until(lambda: len(plane.worker.dispatcher.balancer.links) == 2)
        assert await send_turn(plane, messages, "Second question") > 0.95


async def test_removed_key_leaves_no_prompt_for_warming(tmp_path):
    async with start_caching_plane(tmp_path, 2) as plane:
        await send_turn(plane, [{"role": "system", "content": SYSTEM_PROMPT}], "First question")
        retained = plane.worker.dispatcher.balancer._cache_warmer._retained
        assert retained
        plane.supervisor.send(ApiKeys(frozenset(), removed_keys=frozenset([API_KEY.encode()])))
        await wait_until(lambda: not retained)


async def test_long_answer_leaves_before_the_end_of_a_notice_and_stays_whole(tmp_path):
    async with start_data_plane(tmp_path, 2) as plane:
        stream = await plane.open_stream("hello", 600)
        # A busy worker merges tokens, so 150 events could be the whole answer.
        text = ""
        while len(text) < len(get_expected_text("hello", 150)):
            text += await read_text(stream, 1)
        holder = plane.get_busy_replica()
        holder.machine.notice.set_result(5)
        await wait_until(lambda: not holder.replica.stream_count)
        assert not holder.replica.has_handed_over
        assert text + await read_text(stream) == get_expected_text("hello", 600)


@pytest.mark.parametrize("tenant_count", [1, 9])
@pytest.mark.parametrize("is_streaming", [False, True])
async def test_flex_without_output_is_never_evicted_and_leaves_room_for_standard_requests(
    tmp_path, is_streaming, tenant_count
):
    def write_answer(generation):
        if generation.request.workload.is_flex and is_streaming:
            generation.add_delta({"tool_calls": [{"index": 0, "function": {"name": "f", "arguments": "{}"}}]})
        else:
            generation.add_text("some")

    async def send_flex_request():
        reply = await plane.client.chat.completions.create(
            model=MODEL, messages=[{"role": "user", "content": "a"}], service_tier="flex", stream=is_streaming
        )
        return ([event async for event in reply][-1] if is_streaming else reply).choices[0].finish_reason

    engine = ScriptedEngine(write_answer)
    async with start_data_plane(
        tmp_path, engines=[engine], replica={"rated_streams": 10, "tokens_per_s": 0.01}
    ) as plane:
        flex_tasks = [asyncio.create_task(send_flex_request()) for _ in range(2)]
        await wait_until(lambda: len(engine.generations) == 2)
        with pytest.raises(openai.RateLimitError):
            await asyncio.wait_for(send_flex_request(), 10)
        standard_streams = [await plane.open_stream(user=f"{index % tenant_count}") for index in range(9)]
        for generation in list(engine.generations):
            generation.finish()
        assert await asyncio.gather(*flex_tasks) == ["stop"] * 2
        assert [await read_text(stream) for stream in standard_streams] == ["some"] * 9


@pytest.mark.parametrize("tenant_count", [1, 8])
async def test_flex_without_output_is_resumed_on_a_replica_without_flex_room(tmp_path, tenant_count):
    engine = ScriptedEngine(lambda generation: None)
    async with start_data_plane(tmp_path, replica={"rated_streams": 10}) as plane:
        standard_streams = [
            await plane.open_stream("standard", 4000, user=f"{index % tenant_count}") for index in range(8)
        ]
        await plane.add_replica(engine)
        reply = asyncio.create_task(
            plane.client.completions.create(
                model=MODEL, prompt="a", max_tokens=5, extra_body={"service_tier": "flex"}
            )
        )
        (generation,) = await wait_until(lambda: engine.generations)
        generation.cut("handover")
        assert (await reply).choices[0].text == get_expected_text("a", 5)
        assert plane.replicas[0].replica.stream_count == len(standard_streams)


async def test_flex_streams_give_way_to_standard_ones_with_an_error(tmp_path):
    async with start_data_plane(tmp_path, replica={"rated_streams": 10}) as plane:
        flex_streams = []
        with pytest.raises(openai.RateLimitError):
            for _ in range(10):
                flex_streams.append(await plane.open_stream("flex", 4000, service_tier="flex"))
        assert len(flex_streams) >= 8
        standard_streams = [await plane.open_stream("standard", 4000) for _ in range(10)]
        for stream in flex_streams:
            with pytest.raises(openai.APIError) as error:
                await read_text(stream)
            assert error.value.code == "flex_evicted"
        assert plane.replicas[0].replica.stream_count == len(standard_streams)
