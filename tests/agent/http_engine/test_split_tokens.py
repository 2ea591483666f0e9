"""A parser may send the start of a token, and hold its end because that could open a tag."""

import itertools

import pytest

from spotmesh.agent.answer.transcript import decode_transcript
from tests.agent.http_engine.fidelity import (
    build_body,
    check_answer,
    check_every_cut,
    open_server,
    run_attempts,
)

TEXT = "#include <stdio> and<li><b> or <c"
FIELDS = {"tools": [{"type": "function"}]}


@pytest.mark.parametrize("group_size", [1, 2, 3])
@pytest.mark.parametrize("fields", [{}, {"stream": False}, {"frequency_penalty": 1}, {"limit": 10}])
@pytest.mark.parametrize("script", [TEXT, f"<think>{TEXT}\n</think>or <b"])
async def test_cut_inside_a_token_is_continued_from_the_token_before(script, fields, group_size):
    body = build_body("chat", **FIELDS, **fields)
    async with open_server(is_vllm=True, script=script, group_sizes=[group_size]) as (server, engine):
        for cut_counts in itertools.product(range(18 // group_size), [1, 100]):
            server.cut_counts = list(cut_counts)
            check_answer(server, "chat", body, await run_attempts(engine, "chat", body))


async def test_continuation_that_does_not_repeat_the_start_of_the_token_is_an_error():
    # Without tools, the agent delivers the start of the token.
    body = build_body("chat")
    async with open_server(is_vllm=True, script=TEXT, group_sizes=[2]) as (server, engine):
        server.cut_counts = [2]
        cut = await run_attempts(engine, "chat", body, 1)
        server.script = "#include(stdio)"
        resumed = await run_attempts(engine, "chat", body, after=cut)
    assert cut.text == "#include "
    assert (resumed.outcome.result(), resumed.events) == ("not_resumable", cut.events)


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
@pytest.mark.parametrize("group_size", [1, 2, 3])
async def test_text_without_token_ids_never_ends_inside_a_token(endpoint, group_size):
    async with open_server(is_vllm=False, script=TEXT, group_sizes=[group_size]) as (server, engine):
        await check_every_cut(server, engine, endpoint, build_body(endpoint, **FIELDS))


@pytest.mark.parametrize("fields", [{}, {"seed": 1}])
async def test_continuation_that_does_not_repeat_the_start_of_the_token_is_sampled_again(fields):
    body = build_body("chat", **fields)
    async with open_server(is_vllm=True, script=TEXT, group_sizes=[2]) as (server, engine):
        create_answer = server.create_answer

        def diverge_twice(path, request):
            server.script = "#include(stdio)" if len(server.requests) in (1, 2) else TEXT
            return create_answer(path, request)

        server.cut_counts, server.create_answer = [2], diverge_twice
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body))
    assert len({request.get("seed") for request in server.requests}) == (4 if fields else 1)


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
async def test_run_of_punctuation_does_not_arrive_at_once(endpoint):
    async with open_server(is_vllm=False, script="So" + "|-" * 10 + " it") as (_, engine):
        generation = await run_attempts(engine, endpoint, build_body(endpoint, **FIELDS))
    assert len(generation.outputs) > 10


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
@pytest.mark.parametrize("group_size", [1, 2, 3])
@pytest.mark.parametrize("fields", [{}, {"limit": 9}, {"stop": ["-|:"]}, {"stop": ["-|?"]}])
async def test_cut_in_a_run_of_punctuation_is_continued(endpoint, group_size, fields):
    script = '<think>So |-><-.\n</think>|--|:><|- <-|\n|=><<call>run {"a": 1}</call>'
    async with open_server(is_vllm=False, script=script, group_sizes=[group_size]) as (server, engine):
        await check_every_cut(server, engine, endpoint, build_body(endpoint, **FIELDS, **fields))


async def test_cut_inside_a_token_that_is_never_sampled_again_resumes():
    body, unlikely_script = build_body("chat", **FIELDS), "#include <stdio>"
    async with open_server(is_vllm=True, script=unlikely_script, group_sizes=[2]) as (server, engine):
        create_answer = server.create_answer

        def choose_script(path, request):
            prompt_ids = request.get("kv_transfer_params", {}).get("prompt_token_ids", [])
            is_undecided = server.decode_ids(prompt_ids).endswith("#include")
            server.script = "#include(stdio)" if is_undecided else unlikely_script
            return create_answer(path, request)

        server.cut_counts, server.create_answer = [2], choose_script
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body))


@pytest.mark.parametrize("group_size", [1, 2, 3])
async def test_text_with_tools_and_token_ids_never_ends_inside_a_token(group_size):
    async with open_server(is_vllm=True, script=TEXT, group_sizes=[group_size]) as (server, engine):
        generation = await run_attempts(engine, "chat", build_body("chat", **FIELDS))
    token_ends = set(itertools.accumulate(server.decode_ids([each]) for each in server.encode_text(TEXT)))
    transcripts = itertools.accumulate(entries for _, entries in generation.outputs)
    assert token_ends >= {decode_transcript(transcript).content for transcript in transcripts}


async def test_run_of_punctuation_with_token_ids_waits_for_one_token():
    async with open_server(is_vllm=True, script="So" + '")(' * 7 + " it") as (_, engine):
        generation = await run_attempts(engine, "chat", build_body("chat", **FIELDS))
    assert len(generation.outputs) > 20
