"""Some parsers take output that begins with `[` for a call. They do not see a continuation's prefix."""

import pytest

from tests.agent.http_engine.fidelity import (
    build_body,
    check_answer,
    check_every_cut,
    open_server,
    run_attempts,
)
from tests.support.parsing_server import QUESTION

TOOLS = [{"type": "function", "function": {"name": "run"}}]
SCRIPTS = ["So items[0] is first", "So items[len(x)] is past it"]
OPTIONS = {"is_vllm": True, "has_pythonic_parser": True}


@pytest.mark.parametrize("script", SCRIPTS)
@pytest.mark.parametrize("options", [{}, {"group_sizes": [1, 2]}, {"accepts_token_ids": False}])
@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"stream": False},
        {"limit": 6},
        {"stop": ["never"]},
        {"stop": ["never"], "include_stop_str_in_output": True},
    ],
)
async def test_chat_whose_continuation_is_taken_for_a_call_is_generated_again(script, options, fields):
    async with open_server(script=script, **OPTIONS, **options) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", tools=TOOLS, **fields))


@pytest.mark.parametrize("script", SCRIPTS)
@pytest.mark.parametrize(("endpoint", "cut_count"), [("chat", 2), ("messages", 2), ("responses", 4)])
async def test_continuation_that_is_taken_for_a_call_and_cannot_be_replayed_is_an_error(
    script, endpoint, cut_count
):
    body = build_body(endpoint, tools=TOOLS)
    async with open_server(script=script, **OPTIONS) as (server, engine):
        create_answer = server.create_answer

        def diverge_in_replay(path, request):
            server.script = "Another sample" if len(server.requests) == 2 else script
            return create_answer(path, request)

        server.cut_counts, server.create_answer = [cut_count], diverge_in_replay
        generation = await run_attempts(engine, endpoint, body)
    assert generation.outcome.result() == "not_resumable"


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
async def test_continuation_that_begins_with_a_declared_call_is_not_replayed(endpoint):
    body = build_body(endpoint, tools=TOOLS)
    async with open_server(is_vllm=True, script='So it is\n<call>run {"a": 1}</call>') as (server, engine):
        server.cut_counts = [8]
        check_answer(server, endpoint, body, await run_attempts(engine, endpoint, body))
    assert sum(QUESTION in str(fields) for fields in server.requests) == 2


async def test_text_that_spells_a_declared_call_after_the_cut_stays_text():
    async with open_server(script="So write[run()] for it", **OPTIONS) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", tools=TOOLS))


async def test_whole_reply_whose_text_spells_a_call_is_left_to_the_parser_of_whole_replies():
    script = 'So {"name": "run", "parameters": {}} it is'
    async with open_server(is_vllm=True, script=script) as (server, engine):
        for cut_count in range(20):
            server.cut_counts = [cut_count]
            await run_attempts(engine, "chat", build_body("chat", tools=TOOLS, stream=False))
            assert server.requests[-1]["stream"] is False


async def test_whole_reply_keeps_an_unparsable_call_that_follows_a_valid_one():
    async with open_server(is_vllm=True, script='So<call>run {"a": 1}</call><call> or not') as (
        server,
        engine,
    ):
        await check_every_cut(server, engine, "chat", build_body("chat", tools=TOOLS, stream=False))


@pytest.mark.xfail(reason="parsers-2", raises=AssertionError, strict=True)
async def test_continuation_that_is_one_event_of_whitespace_is_not_taken_for_dropped():
    async with open_server(is_vllm=True, script="So\n\n\n\n", group_sizes=[9]) as (server, engine):
        await check_every_cut(server, engine, "responses", build_body("responses", tools=TOOLS))
