import json

import pytest

from tests.agent.http_engine.harness import CHAT_BODY, COMPLETION_BODY, open_engine, run_generation
from tests.support.model_server import ANSWER, build_event, format_events, tokenize

TOKENS = tokenize(ANSWER)
PREFILL = {"role": "assistant", "content": "def"}


async def check_every_cut(engine, body):
    uncut, _ = await run_generation(engine, body)
    assert len(uncut.outputs) > 2 and not uncut.is_sealed
    for count in range(1, len(uncut.outputs) + 1):
        resumed, outcome = await run_generation(engine, body, uncut, count)
        assert outcome == "finished", (count, resumed.cut_message)
        assert (resumed.message, resumed.ending) == (uncut.message, uncut.ending), count
    return uncut


@pytest.mark.parametrize("continuation", ["exact", "echo", "trim", "trim_and_echo", "reject_whitespace"])
@pytest.mark.parametrize("has_continuous_usage", [True, False])
@pytest.mark.parametrize("max_tokens", [None, 9])
async def test_indented_code_resumes_after_every_output(continuation, has_continuous_usage, max_tokens):
    """vLLM issues 9547 and 10111: a prefix that ends in whitespace was rejected, and another was echoed."""
    async with open_engine(continuation=continuation, has_continuous_usage=has_continuous_usage) as (
        _,
        engine,
    ):
        uncut = await check_every_cut(engine, CHAT_BODY | {"max_tokens": max_tokens})
    assert uncut.text == "".join(TOKENS[:max_tokens])


async def test_template_with_an_empty_reasoning_block_resumes():
    async with open_engine(continuation="think") as (_, engine):
        assert (await check_every_cut(engine, CHAT_BODY)).text == ANSWER


@pytest.mark.parametrize(
    "body",
    [
        COMPLETION_BODY,
        COMPLETION_BODY | {"stop": ["name)!", "None."], "suffix": None, "logprobs": None, "echo": False},
        CHAT_BODY | {"tools": [{"type": "function"}], "tool_choice": "none", "parallel_tool_calls": True},
        CHAT_BODY | {"prompt_cache_retention": "24h", "cache_salt": "a", "top_logprobs": None, "n": 1},
        CHAT_BODY | {"reasoning_effort": "low", "chat_template_kwargs": {"a": 1}, "repetition_penalty": 2},
        CHAT_BODY | {"response_format": {"type": "text"}, "grammar": None, "new_option": 5},
        CHAT_BODY | {"messages": [*CHAT_BODY["messages"], PREFILL]},
    ],
)
async def test_harmless_and_null_fields_do_not_prevent_a_resume(body):
    async with open_engine() as (_, engine):
        assert (await check_every_cut(engine, body)).text == ANSWER


@pytest.mark.parametrize(("continuation", "expected_text"), [("exact", ANSWER[3:]), ("echo", ANSWER)])
async def test_assistant_prefill_is_extended(continuation, expected_text):
    body = CHAT_BODY | {"messages": [*CHAT_BODY["messages"], PREFILL], "continue_final_message": True}
    async with open_engine(continuation=continuation) as (_, engine):
        assert (await check_every_cut(engine, body)).text == expected_text


async def test_continuous_usage_counts_on_after_a_resume():
    body = CHAT_BODY | {"stream_options": {"include_usage": True, "continuous_usage_stats": True}}
    async with open_engine(answer="a b c") as (_, engine):
        uncut, _ = await run_generation(engine, body)
        resumed, _ = await run_generation(engine, body, uncut, 1)
    assert [event["usage"]["completion_tokens"] for event in resumed.events] == [1, 2, 3]
    assert resumed.events == uncut.events


@pytest.mark.parametrize(("is_chunked", "cuts_by_reset"), [(True, False), (True, True), (False, False)])
async def test_reply_cut_at_any_byte_is_never_reported_as_whole(is_chunked, cuts_by_reset):
    """maka pull request 2297: a dropped connection became a normal end of turn."""
    options = {"answer": "é 世界", "is_chunked": is_chunked, "cuts_by_reset": cuts_by_reset}
    async with open_engine(**options, has_continuous_usage=False) as (server, engine):
        uncut, _ = await run_generation(engine, CHAT_BODY)
        done_offset = server.reply_byte_count - (len(b"\r\n0\r\n\r\n") if is_chunked else 0)
        cut_by_text = {}
        for server.cut_offset in range(done_offset):
            generation, outcome = await run_generation(engine, CHAT_BODY)
            assert outcome == "engine_failure", server.cut_offset
            cut_by_text[generation.text] = generation
        server.cut_offset = None
        assert cuts_by_reset or len(cut_by_text) == 3
        for cut in cut_by_text.values():
            resumed, _ = await run_generation(engine, CHAT_BODY, cut)
            assert (resumed.message, resumed.ending) == (uncut.message, uncut.ending)


@pytest.mark.parametrize("options", [{}, {"has_continuous_usage": False, "has_timings": True}])
async def test_events_with_several_tokens_are_counted_in_tokens(options):
    async with open_engine(tokens_per_event=3, answer="a" + " b" * 20, **options) as (_, engine):
        uncut = await check_every_cut(engine, CHAT_BODY | {"max_tokens": 14})
    assert len(uncut.token_times) == 14


async def test_resume_reduces_the_token_limits():
    async with open_engine() as (server, engine):
        for body in (
            CHAT_BODY | {"max_completion_tokens": 50, "min_tokens": 5},
            {"prompt": "#\n", "stream": True},
        ):
            await run_generation(engine, body, (await run_generation(engine, body))[0], 1)
    _, chat, _, completion = server.requests
    assert (chat["max_completion_tokens"], chat["min_tokens"]) == (49, 4)
    assert (completion["prompt"], completion["max_tokens"]) == ("#\ndef", 15)


async def test_n_predict_overrides_the_other_limits_of_the_whole_answer():
    body = CHAT_BODY | {"n_predict": 3, "max_tokens": 50, "max_completion_tokens": 50}
    async with open_engine() as (server, engine):
        await run_generation(engine, body, (await run_generation(engine, body))[0], 1)
    assert [request["max_tokens"] for request in server.requests] == [3, 2]
    assert not server.requests[0].keys() & {"n_predict", "max_completion_tokens"}


@pytest.mark.parametrize(
    ("continuation", "fields"),
    [("ignore", {}), ("exact", {"logprobs": True}), ("exact", {"stop": "x" * 2000})],
)
async def test_output_that_cannot_continue_is_sealed_and_never_continued(continuation, fields):
    async with open_engine(continuation=continuation) as (_, engine):
        uncut, _ = await run_generation(engine, CHAT_BODY | fields)
        _, outcome = await run_generation(engine, CHAT_BODY | fields, uncut, 1)
    assert (uncut.text, uncut.is_sealed, outcome) == (ANSWER, True, "not_resumable")


@pytest.mark.parametrize("fields", [{"response_format": {"type": "json_object"}}, {"grammar": "root ::= .*"}])
async def test_output_under_a_grammar_that_would_restart_is_withheld(fields):
    async with open_engine() as (_, engine):
        generation, _ = await run_generation(engine, CHAT_BODY | fields)
        assert (generation.outputs, generation.text) == ([], ANSWER)
        plain, _ = await run_generation(engine, CHAT_BODY)
        assert (await run_generation(engine, CHAT_BODY | fields, plain, 1))[1] == "not_resumable"


@pytest.mark.parametrize(
    "reply",
    [
        (400, b"context too long"),
        (200, format_events([build_event({"reasoning_content": "x"})])),
        (200, format_events([build_event({"content": "def"}, usage={"prompt_tokens": 8})])),
    ],
    ids=["rejected", "misparsed", "prefix_dropped"],
)
async def test_unverified_continuation_is_cut_without_output(reply):
    async with open_engine() as (server, engine):
        uncut, _ = await run_generation(engine, CHAT_BODY)
        server.scripted_reply = reply
        resumed, outcome = await run_generation(engine, CHAT_BODY, uncut, 1)
    assert (outcome, resumed.text) == ("not_resumable", "def")


@pytest.mark.parametrize(("continuation", "is_continued"), [("exact", True), ("ignore", False)])
async def test_non_streaming_answer_continues_or_starts_again_through_two_cuts(continuation, is_continued):
    body = CHAT_BODY | {"stream": False}
    async with open_engine(continuation=continuation) as (_, engine):
        uncut, _ = await run_generation(engine, body)
        second, _ = await run_generation(engine, body, uncut, 2)
        third, _ = await run_generation(engine, body, second, 4)
    assert json.loads(uncut.end) == json.loads(second.end) == json.loads(third.end)
    assert json.loads(third.end)["choices"][0]["message"]["content"] == ANSWER
    assert (len(third.token_times) < len(TOKENS)) == is_continued


@pytest.mark.parametrize("seed", [None, 1])
@pytest.mark.parametrize("name", ["frequency_penalty", "presence_penalty"])
async def test_penalty_that_a_continuation_keeps_does_not_cost_a_replay(name, seed):
    body = CHAT_BODY | {name: 0.1, "seed": seed}
    async with open_engine(has_timings=True) as (_, engine):
        uncut, _ = await run_generation(engine, body)
        resumed, _ = await run_generation(engine, body, uncut, 2)
    assert (resumed.text, len(resumed.token_times)) == (ANSWER, len(TOKENS) - 2)
