"""A parser that depends on the start of its input gives the uncut answer or an error, after any cuts."""

import itertools
import json

import pytest
from aiohttp import web

from spotmesh.agent.http_engine.responses.chat_continuation import translate_to_chat
from tests.agent.http_engine.fidelity import (
    build_body,
    check_answer,
    check_every_cut,
    get_early_bytes,
    open_server,
    run_attempts,
)
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import ParsingServer

TOOLS = [{"type": "function", "function": {"name": "run"}}]
PARSERS = {
    "call": {"script": "So write[run()] for it", "has_pythonic_parser": True},
    "newline": {"script": "So it\nis\n and so on", "strips_newlines": True},
}
SPECULATIVE = {"accepts_logit_bias": False, "accepts_allowed_token_ids": True}
UNCOUNTED = {"has_running_counts": False, "accepts_token_ids": False}
UNFORCEABLE = {"accepts_logit_bias": False}


@pytest.mark.parametrize("parser", PARSERS)
@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
@pytest.mark.parametrize("options", [{}, {"accepts_token_ids": False}, UNCOUNTED, SPECULATIVE, UNFORCEABLE])
async def test_complete_answer_equals_the_uncut_one(parser, endpoint, options):
    body = build_body(endpoint, tools=TOOLS)
    async with open_server(is_vllm=True, **PARSERS[parser], **options) as (server, engine):
        for cut_counts in itertools.product(range(10), (2, 3, 99)):
            server.cut_counts = list(cut_counts)
            generation = await run_attempts(engine, endpoint, body)
            # Only /v1/responses cannot be replayed.
            if endpoint != "responses" or generation.outcome.result() == "finished":
                check_answer(server, endpoint, body, generation)


@pytest.mark.parametrize("options", [{}, SPECULATIVE, {"is_sglang": True}])
async def test_ordinary_parser_is_recognized_with_each_way_of_forcing(options):
    async with open_server(is_vllm=True, **options) as (_, engine):
        assert not (engine.traits.may_strip_whitespace or engine.traits.may_parse_leading_text)
        assert engine.resumable_typed_endpoints == ["messages", "responses"]


@pytest.mark.parametrize(
    ("options", "script", "expected_outcome"),
    [
        (UNFORCEABLE, "So it is", "finished"),
        (UNFORCEABLE, "So it\nis", "finished"),
        ({"strips_newlines": True}, "So it is", "finished"),
        ({"strips_newlines": True}, "So it\n is", "finished"),
        ({"strips_newlines": True, "accepts_token_ids": False}, "So it\n is", "not_resumable"),
    ],
)
async def test_sampled_stream_continues_only_if_its_first_token_arrives_whole(
    options, script, expected_outcome
):
    body = build_body("chat")
    async with open_server(is_vllm=True, script=script, **options) as (server, engine):
        server.cut_counts, create_answer = [2], server.create_answer
        cut = await run_attempts(engine, "chat", body, 1)

        def diverge_in_replay(path, fields):
            is_continued = "kv_transfer_params" in fields or "continue_final_message" in fields
            server.script = script if is_continued else "Another sample"
            return create_answer(path, fields)

        server.create_answer = diverge_in_replay
        resumed = await run_attempts(engine, "chat", body, after=cut)
    assert resumed.outcome.result() == expected_outcome
    if expected_outcome == "finished":
        assert resumed.text == script
    else:
        assert get_early_bytes(resumed) == get_early_bytes(cut)


@pytest.mark.parametrize("limit", [None, 4, 6])
@pytest.mark.parametrize("options", [UNFORCEABLE, {"strips_newlines": True}])
async def test_response_continues_although_no_probe_shows_that_its_parser_keeps_whitespace(options, limit):
    body = build_body("responses", limit=limit, temperature=1, user="a", tools=[])
    async with open_server(is_vllm=True, script="So it is and was at all times", **options) as (
        server,
        engine,
    ):
        assert engine.traits.may_strip_whitespace and "responses" in engine.resumable_typed_endpoints
        for server.cut_counts in map(list, itertools.product(range(12), range(4))):
            check_answer(server, "responses", body, await run_attempts(engine, "responses", body))


@pytest.mark.parametrize("group_size", [1, 2])
async def test_response_never_loses_the_newline_that_begins_its_continuation(group_size):
    body, outcomes = build_body("responses"), set()
    async with open_server(is_vllm=True, group_sizes=[group_size], **PARSERS["newline"]) as (server, engine):
        for server.cut_counts in map(list, itertools.product(range(10), (1, 2, 3, 99))):
            generation = await run_attempts(engine, "responses", body)
            outcomes.add(generation.outcome.result())
            lines = get_early_bytes(generation).splitlines()
            deltas = [json.loads(line[6:]).get("delta", "") for line in lines if line.startswith(b"data: ")]
            assert server.script.startswith("".join(deltas))
            if generation.outcome.result() == "finished":
                check_answer(server, "responses", body, generation)
    assert outcomes == {"finished", "not_resumable"}


async def test_response_is_not_continued_by_a_chat_with_another_prompt():
    # This server ignores instructions on /v1/responses.
    body = build_body("responses", instructions="Be brief.")
    async with open_server(is_vllm=True, script="So it is and was", **UNFORCEABLE) as (server, engine):
        server.cut_counts = [5]
        assert (await run_attempts(engine, "responses", body)).outcome.result() == "not_resumable"


@pytest.mark.parametrize(
    "fields",
    [
        {"tools": TOOLS},
        {"reasoning": {"effort": "low"}},
        {"input": [{"role": "user", "content": [{"type": "input_image"}]}]},
        {"input": [{"type": "function_call_output", "output": "a"}]},
    ],
)
def test_response_with_more_than_text_has_no_equivalent_chat(fields):
    assert translate_to_chat(build_body("responses")) and not translate_to_chat(
        build_body("responses", **fields)
    )


@pytest.mark.parametrize("group_size", [1, 2, 3, 4])
async def test_cut_at_the_end_of_the_reasoning_adds_no_newline_to_the_content(group_size):
    options = {"script": "<think>a b c</think>\n\nSo it is", "strips_newlines_after_reasoning": True}
    async with open_server(is_vllm=True, group_sizes=[group_size], **options) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat"))


async def test_whole_reply_has_the_labels_that_the_engine_gives_it():
    async with open_server(is_vllm=True, script="So it is", relabels_whole_replies=True) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", stream=False))


async def test_whole_reply_with_tools_is_assembled_if_the_server_only_streams():
    class StreamingServer(ParsingServer):
        async def _handle_request(self, request):
            if request.path.startswith("/v1/chat") and not (await request.json()).get("stream"):
                raise web.HTTPBadRequest
            return await super()._handle_request(request)

    server = StreamingServer(is_vllm=True, script='So<call>run {"a": 1}</call>', group_sizes=[10])
    async with server.serve() as url, attach_engine(url) as engine:
        await check_every_cut(server, engine, "chat", build_body("chat", stream=False, tools=TOOLS))
