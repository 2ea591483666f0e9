"""What a stream of /v1/responses tells its client during a long call, and after a resume."""

import itertools
import types

import pytest

from spotmesh.agent.http_engine.responses import relay
from tests.agent.http_engine.fidelity import (
    build_body,
    check_answer,
    decode_answer,
    open_server,
    run_attempts,
)
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import ParsingServer
from tests.support.recorded_generation import RecordedGeneration

CALL = '<call>run {"text": "' + "a " * 30 + '"}</call>'


@pytest.mark.parametrize("text", ["", "So it is", "So it is:\n"])
async def test_withheld_call_has_events_that_survive_a_cut(monkeypatch, text):
    """Each token takes a second."""
    monkeypatch.setattr(
        relay, "time", types.SimpleNamespace(monotonic=itertools.count().__next__), raising=False
    )
    body = build_body("responses", tools=[{"type": "function"}])
    async with open_server(is_vllm=False, script=text + CALL) as (server, engine):
        uncut = await run_attempts(engine, "responses", body)
        assert sum(b"keepalive" in events for events, _ in uncut.outputs) == 3
        assert not any(b'"run"' in events for events, _ in uncut.outputs)
        for output_count in range(len(uncut.outputs) + 1):
            engine.start(resumed := RecordedGeneration(body, uncut, output_count, endpoint="responses"))
            await resumed.outcome
            check_answer(server, "responses", body, resumed)
            events = decode_answer(resumed)
            assert [event["sequence_number"] for event in events] == list(range(len(events)))
            assert [index for index, event in enumerate(events) if event["type"] == "response.created"] == [0]


class PaddingServer(ParsingServer):
    """Its template puts an empty reasoning block before continued text, and it counts reasoning tokens."""

    def create_answer(self, path, fields):
        answer = super().create_answer(path, fields)
        if path == "/v1/responses":
            usage, (_, *prefix) = answer[-1]["response"]["usage"], fields["input"]
            is_padded = [item["type"] for item in prefix] == ["message"] and "SCRIPTED" in str(fields)
            usage["input_tokens"] += 4 * is_padded
            count = sum(event["type"] == "response.reasoning_text.delta" for event in answer)
            usage["output_tokens_details"] = {"reasoning_tokens": count}
        return answer


@pytest.mark.parametrize("reasoning", ["", "<think>a b c d\n</think>"])
async def test_resumed_response_has_the_usage_of_the_clients_prompt_and_all_reasoning(reasoning):
    server, body = (
        PaddingServer(is_vllm=False, script=reasoning + "So it is and was"),
        build_body("responses"),
    )
    async with server.serve() as url, attach_engine(url) as engine:
        uncut = await run_attempts(engine, "responses", body)
        expected = decode_answer(uncut)[-1]["response"]["usage"]
        for output_count in range(1, len(uncut.outputs) + 1):
            engine.start(resumed := RecordedGeneration(body, uncut, output_count, endpoint="responses"))
            await resumed.outcome
            usage = decode_answer(resumed)[-1]["response"]["usage"]
            assert usage["input_tokens"] == expected["input_tokens"]
            # The token that opens the reasoning has no event.
            counts = [each["output_tokens_details"]["reasoning_tokens"] for each in (usage, expected)]
            assert counts[0] - counts[1] in (0, 1)


async def test_unknown_event_without_output_does_not_stop_the_stream():
    async with open_server(is_vllm=False, script="So it is and was") as (server, engine):
        create_answer = server.create_answer

        def add_unknown_event(path, fields):
            opening, *events = create_answer(path, fields)
            return [opening, {"type": "response.rate_limits", "remaining": 3}, *events]

        server.create_answer = add_unknown_event
        generation = await run_attempts(engine, "responses", build_body("responses"))
    assert len(generation.outputs) == 5 and b"response.rate_limits" in generation.outputs[0][0]
