"""A parser that depends on the start of its input gives the uncut answer or an error, after any cuts."""

import itertools

import pytest
from aiohttp import web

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
        ({"strips_newlines": True}, "So it\n is", "not_resumable"),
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
            server.script = script if "kv_transfer_params" in fields else "Another sample"
            return create_answer(path, fields)

        server.create_answer = diverge_in_replay
        resumed = await run_attempts(engine, "chat", body, after=cut)
    assert resumed.outcome.result() == expected_outcome
    if expected_outcome == "finished":
        assert resumed.text == script
    else:
        assert get_early_bytes(resumed) == get_early_bytes(cut)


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
