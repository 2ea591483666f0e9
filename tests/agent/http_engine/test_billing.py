"""A resume reports the cached tokens of the first attempt, and never fewer."""

import pytest

from tests.agent.http_engine.fidelity import PATHS, build_body, decode_answer, open_server, run_attempts
from tests.support.recorded_generation import RecordedGeneration

SCRIPT = "So it is and was at all times"


def get_prompt_counts(generation):
    """Return the prompt's tokens, and the cached ones among them."""
    answer, endpoint = decode_answer(generation), generation.request.endpoint
    last = answer if isinstance(answer, dict) else answer[-2 if endpoint == "messages" else -1]
    usage = last.get("response", last)["usage"]
    if endpoint == "messages":
        return usage["input_tokens"] + usage["cache_read_input_tokens"], usage["cache_read_input_tokens"]
    name = "input_tokens" if endpoint == "responses" else "prompt_tokens"
    return usage[name], usage[f"{name}_details"]["cached_tokens"]


@pytest.mark.parametrize("endpoint", ["chat", "completions", "messages"])
@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("first_count", "later_count"), [(1, 0), (0, 1)])
async def test_cached_tokens_stay_those_of_the_first_engine(endpoint, stream, first_count, later_count):
    body = build_body(endpoint, stream=stream)
    async with open_server(is_vllm=False, script=SCRIPT, cached_count=first_count) as (server, engine):
        uncut = await run_attempts(engine, endpoint, body)
        server.cut_counts = [3, 2]
        cut = await run_attempts(engine, endpoint, body, 1)
        server.cached_count = later_count
        resumed = await run_attempts(engine, endpoint, body, after=cut)
    assert get_prompt_counts(resumed) == get_prompt_counts(uncut)


async def test_cached_tokens_outlast_a_restart_of_the_answer():
    body = build_body("chat", stream=False, mirostat=2)
    async with open_server(is_vllm=False, sampled_scripts=[SCRIPT, "A b c d"], cached_count=7) as (
        server,
        engine,
    ):
        server.cut_counts = [3, 2, 2]
        cut = await run_attempts(engine, "chat", body, 1)
        server.cached_count, server.sampled_scripts = 0, ["Another one of many"]
        resumed = await run_attempts(engine, "chat", body, after=cut)
    assert b"restart" in resumed.request.transcript and get_prompt_counts(resumed) == (10, 7)


@pytest.mark.parametrize("endpoint", PATHS)
async def test_count_that_was_lost_with_its_engine_is_replaced_by_its_maximum(endpoint):
    async with open_server(is_vllm=True, script=SCRIPT, cached_count=0) as (server, engine):
        prompt_count, cached_count = get_prompt_counts(
            await run_attempts(engine, endpoint, build_body(endpoint))
        )
        server.cut_counts = [4]
        resumed = await run_attempts(engine, endpoint, build_body(endpoint))
    assert cached_count == 0 and get_prompt_counts(resumed) == (prompt_count, prompt_count - 1)


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("endpoint", "fields"), [("chat", {}), ("chat", {"logprobs": True}), ("responses", {})]
)
async def test_answer_that_starts_again_without_a_transcript_is_not_billed_more(endpoint, fields, stream):
    body = build_body(endpoint, stream=stream, **fields)
    async with open_server(is_vllm=False, script=SCRIPT, cached_count=0) as (_, engine):
        engine.start(
            generation := RecordedGeneration(body, endpoint=endpoint, is_streaming=stream, is_resume=True)
        )
        await generation.outcome
    assert get_prompt_counts(generation) == (10, 9)
