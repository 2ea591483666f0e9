"""On llama.cpp, an output format applies to the final text, and prevents no tool call."""

import contextlib
import itertools
import types
from dataclasses import replace

import pytest

from spotmesh.agent.http_engine.responses import relay
from tests.agent.http_engine.fidelity import assemble_answer, build_body, decode_answer, run_attempts
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import ParsingServer

TOOLS = [{"type": "function", "function": {"name": "run"}}]
FORMAT = {"type": "json_schema", "schema": {"type": "object"}}
FORMAT_FIELDS = {
    "chat": {"response_format": {"type": "json_object"}},
    "messages": {"output_config": {"format": FORMAT}},
    "responses": {"text": {"format": FORMAT}},
}


class GrammarServer(ParsingServer):
    """Under response_format it writes JSON, whatever the model would have done."""

    free_script = ""

    def create_answer(self, path, fields):
        self.script = '{"summary": 42}' if "response_format" in fields else self.free_script
        return super().create_answer(path, fields)


@contextlib.asynccontextmanager
async def open_grammar_server(free_script):
    server = GrammarServer(is_vllm=False)
    server.free_script = free_script
    async with server.serve() as url, attach_engine(url) as engine:
        engine.traits = replace(engine.traits, has_timings=True)
        yield server, engine


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize("endpoint", FORMAT_FIELDS)
@pytest.mark.parametrize("has_call", [True, False])
async def test_answer_is_the_models_call_or_else_has_the_format(endpoint, stream, has_call):
    body = build_body(endpoint, stream=stream, tools=TOOLS, **FORMAT_FIELDS[endpoint])
    async with open_grammar_server("Let me see" + '<call>run {"a": 1}</call>' * has_call) as (server, engine):
        for cut_counts in ([], [2], [99, 2]):
            server.cut_counts = list(cut_counts)
            generation = await run_attempts(engine, endpoint, body)
            output = str(assemble_answer(endpoint, decode_answer(generation))[0])
            counts = [output.count(text) for text in ("Let me see", "'run'", "summary")]
            assert counts == [has_call, has_call, not has_call]


async def test_request_that_forbids_calls_is_generated_once():
    body = build_body("chat", tools=TOOLS, tool_choice="none", **FORMAT_FIELDS["chat"])
    async with open_grammar_server("Let me see") as (server, engine):
        server.requests.clear()
        assert "summary" in (await run_attempts(engine, "chat", body)).text and len(server.requests) == 1


async def test_several_choices_with_tools_and_a_format_are_refused():
    body = build_body("chat", n=2, tools=TOOLS, **FORMAT_FIELDS["chat"])
    async with open_grammar_server("Let me see") as (_, engine):
        status, reply = (await run_attempts(engine, "chat", body)).outcome.result()
    assert (status, reply["error"]["param"]) == (400, "n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="endings-8: a draft withholds its keep-alives")
async def test_long_draft_has_keep_alive_events(monkeypatch):
    """Each token takes a second."""
    monkeypatch.setattr(relay, "time", types.SimpleNamespace(monotonic=itertools.count().__next__))
    body = build_body("responses", tools=TOOLS, **FORMAT_FIELDS["responses"])
    async with open_grammar_server('<call>run {"a": "' + "b " * 30 + '"}</call>') as (_, engine):
        assert (await run_attempts(engine, "responses", body)).outputs
