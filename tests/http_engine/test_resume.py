import pytest

from tests.http_engine.harness import CHAT_BODY, COMPLETION_BODY, open_engine, run_generation
from tests.support.model_server import ANSWER, build_event, format_events, tokenize

TOKENS = tokenize(ANSWER)


@pytest.mark.parametrize("continuation", ["exact", "echo", "trim", "trim_and_echo", "reject_whitespace"])
@pytest.mark.parametrize("has_continuous_usage", [True, False])
@pytest.mark.parametrize("max_tokens", [None, 9])
async def test_indented_code_resumes_at_every_token_boundary(continuation, has_continuous_usage, max_tokens):
    """vLLM issues 9547 and 10111: a prefix that ends in whitespace was rejected, and another was echoed."""
    async with open_engine(continuation=continuation, has_continuous_usage=has_continuous_usage) as (
        _,
        engine,
    ):
        body = CHAT_BODY | {"max_tokens": max_tokens}
        uncut, expected_outcome = await run_generation(engine, body)
        assert uncut.text == "".join(TOKENS[:max_tokens])
        for count in range(1, uncut.token_count + 1):
            resumed, outcome = await run_generation(engine, body, "".join(TOKENS[:count]), count)
            assert (resumed.text, outcome) == (uncut.text, expected_outcome), count
            assert resumed.token_count == uncut.token_count - count
            assert resumed.marker == uncut.marker


async def test_completion_resumes_at_every_token_boundary():
    async with open_engine() as (_, engine):
        _, expected_outcome = await run_generation(engine, COMPLETION_BODY)
        for count in range(1, len(TOKENS) + 1):
            resumed, outcome = await run_generation(engine, COMPLETION_BODY, "".join(TOKENS[:count]), count)
            assert (resumed.text, outcome) == (ANSWER, expected_outcome)


@pytest.mark.parametrize(("is_chunked", "cuts_by_reset"), [(True, False), (True, True), (False, False)])
async def test_reply_cut_at_any_byte_is_never_reported_as_whole(is_chunked, cuts_by_reset):
    """maka pull request 2297: a dropped connection became a normal end of turn."""
    options = {"answer": "é 世界", "is_chunked": is_chunked, "cuts_by_reset": cuts_by_reset}
    async with open_engine(**options, has_continuous_usage=False) as (server, engine):
        uncut, expected_outcome = await run_generation(engine, CHAT_BODY)
        done_offset = server.reply_byte_count - (len(b"\r\n0\r\n\r\n") if is_chunked else 0)
        partial_texts = {}
        for server.cut_offset in range(done_offset):
            generation, outcome = await run_generation(engine, CHAT_BODY)
            assert outcome == "engine_failure", server.cut_offset
            partial_texts[generation.text] = generation.token_count
        server.cut_offset = None
        assert cuts_by_reset or len(partial_texts) == 3
        for text, token_count in partial_texts.items():
            resumed, outcome = await run_generation(engine, CHAT_BODY, text, token_count)
            assert (resumed.text, outcome) == (uncut.text, expected_outcome)


@pytest.mark.parametrize("options", [{}, {"has_continuous_usage": False, "has_timings": True}])
async def test_events_with_several_tokens_are_counted_in_tokens(options):
    async with open_engine(tokens_per_event=3, **options) as (_, engine):
        generation, _ = await run_generation(engine, CHAT_BODY)
    assert generation.token_totals[:2] == [3, 6] and generation.token_count == len(TOKENS)
    assert generation.chunks.count(b"\n") + generation.token_surplus == len(TOKENS)


async def test_resume_reduces_the_token_limits():
    async with open_engine() as (server, engine):
        await run_generation(engine, CHAT_BODY | {"max_completion_tokens": 50, "min_tokens": 5}, "def", 1)
        await run_generation(engine, {"prompt": "#\n", "stream": True}, "def", 1)
    chat, completion = server.requests
    assert (chat["max_completion_tokens"], chat["min_tokens"]) == (49, 4)
    assert (completion["prompt"], completion["max_tokens"]) == ("#\ndef", 15)


@pytest.mark.parametrize(("prefix", "prefix_token_count"), [("", 0), ("def", 1)])
async def test_n_predict_overrides_the_other_limits_of_the_whole_answer(prefix, prefix_token_count):
    body = CHAT_BODY | {"n_predict": 3, "max_tokens": 50, "max_completion_tokens": 50}
    async with open_engine() as (server, engine):
        generation, _ = await run_generation(engine, body, prefix, prefix_token_count)
    assert generation.token_count == server.requests[0]["max_tokens"] == 3 - prefix_token_count
    assert not server.requests[0].keys() & {"n_predict", "max_completion_tokens"}


@pytest.mark.parametrize(
    ("continuation", "body", "prefix"),
    [
        ("ignore", CHAT_BODY, "def"),
        ("trim", CHAT_BODY, "def\n"),
        ("trim", CHAT_BODY, ANSWER + "\n"),
        ("exact", CHAT_BODY | {"messages": [{"role": "assistant", "content": "a"}]}, "def"),
        ("exact", COMPLETION_BODY | {"prompt": [1, 2, 3]}, "def"),
    ],
    ids=["new_message", "other_whitespace", "missing_whitespace", "ambiguous_prefill", "token_prompt"],
)
async def test_unsafe_continuation_is_cut_without_output(continuation, body, prefix):
    async with open_engine(continuation=continuation) as (_, engine):
        generation, outcome = await run_generation(engine, body, prefix, len(tokenize(prefix)))
    assert (outcome, generation.text) == ("not_resumable", prefix)


@pytest.mark.parametrize(
    "reply", [(400, b"context too long"), (200, format_events([build_event({"reasoning_content": "x"})]))]
)
async def test_rejected_or_misparsed_continuation_is_not_resumable(reply):
    async with open_engine() as (server, engine):
        server.scripted_reply = reply
        generation, outcome = await run_generation(engine, CHAT_BODY, "def", 1)
    assert (outcome, generation.events) == ("not_resumable", [])
