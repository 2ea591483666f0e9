"""The token IDs of a continuation's start show what a parser has done to it, whatever the probes found."""

import re

import pytest

from tests.agent.http_engine.fidelity import (
    build_body,
    check_answer,
    check_every_cut,
    open_server,
    run_attempts,
)
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import ParsingServer

TOOLS = [{"type": "function", "function": {"name": "run"}}]


class ParenthesisServer(ParsingServer):
    """Its parser takes output that begins with `(` for a call, and drops `#` at the start of the output."""

    def _build_delta(self, earlier_text, text):
        if text.startswith("("):
            calls = (re.match(r"\((\w+)\)", each) for each in (earlier_text, text))
            earlier_text, text = (f"<call>{call[1]} {{}}" if call else "" for call in calls)
        return super()._build_delta(earlier_text.removeprefix("#"), text.removeprefix("#"))


UNPROBED = pytest.mark.xfail(reason="carried-8", raises=AssertionError, strict=True)


@pytest.mark.parametrize("script", ["So write(run) for it", "So C# is it"])
@pytest.mark.parametrize("endpoint", ["chat", "messages", pytest.param("responses", marks=UNPROBED)])
async def test_parser_that_triggers_on_an_unprobed_character_changes_no_answer(script, endpoint):
    server, body = ParenthesisServer(is_vllm=True, script=script), build_body(endpoint, tools=TOOLS)
    async with server.serve() as url, attach_engine(url) as engine:
        assert not engine.traits.may_parse_leading_text
        for cut_count in range(12):
            server.cut_counts = [cut_count]
            generation = await run_attempts(engine, endpoint, body)
            if endpoint != "responses" or generation.outcome.result() == "finished":
                check_answer(server, endpoint, body, generation)


async def test_call_whose_markup_begins_with_an_unprobed_character_is_continued():
    class BracketServer(ParsingServer):
        def _build_delta(self, earlier_text, text):
            return super()._build_delta(
                *(re.sub(r"\]\Z|\](?=<call>)", "", each) for each in (earlier_text, text))
            )

    server = BracketServer(is_vllm=True, script='So it]<call>run {"a": 1}</call>')
    async with server.serve() as url, attach_engine(url) as engine:
        server.requests.clear()
        server.cut_counts, body = [2], build_body("chat", tools=TOOLS)
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body))
    scripted_requests = [fields for fields in server.requests if "SCRIPTED" in str(fields)]
    assert ["kv_transfer_params" in fields for fields in scripted_requests] == [False, True]


@pytest.mark.parametrize("group_size", [1, 2, 3])
@pytest.mark.parametrize("script", ["So it\n\n is, and\nwas(so).", 'So it\n\n<call>run {"a": 1}</call>'])
async def test_whitespace_that_a_parser_strips_is_restored_without_a_replay(script, group_size):
    options = {"script": script, "strips_newlines": True, "group_sizes": [group_size]}
    async with open_server(is_vllm=True, **options) as (server, engine):
        body = build_body("chat", tools=TOOLS)
        await check_every_cut(server, engine, "chat", body)
        for cut_count in range(1, 6):
            server.cut_counts = [cut_count]
            await run_attempts(engine, "chat", body)
            assert cut_count * group_size > 8 or "kv_transfer_params" in server.requests[-1]
