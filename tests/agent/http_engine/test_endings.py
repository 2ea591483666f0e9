"""An aborted answer is never complete, and the checks for that do not delay a whole answer."""

import asyncio
import contextlib

import pytest
from aiohttp import web

from spotmesh.agent.answer.errors import EngineError
from spotmesh.agent.http_engine import endings
from spotmesh.agent.http_engine.responses.events import ResponseEvents
from tests.agent.http_engine.fidelity import (
    PATHS,
    build_body,
    check_answer,
    decode_answer,
    open_server,
    run_attempts,
)
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import ParsingServer

MAX_SAMPLE_COUNT = 10


class FullServer(ParsingServer):
    """With token_rates, it queues chats until its metrics have been read MAX_SAMPLE_COUNT times."""

    token_rates = ()
    sample_count = 0

    async def _handle_request(self, request):
        if self.token_rates and request.path == "/metrics":
            self.sample_count += 1
            lines = [
                f'vllm:generation_tokens_total{{engine="{index}"}} {100.0 + rate * self.sample_count}'
                for index, rate in enumerate(self.token_rates)
            ]
            return web.Response(text="\n".join(lines))
        is_queued = self.token_rates and request.path == PATHS["chat"]
        while is_queued and request.transport and self.sample_count < MAX_SAMPLE_COUNT:
            await asyncio.sleep(0.01)
        return await super()._handle_request(request)


@pytest.mark.parametrize(
    ("token_rates", "abort_count", "expected_outcome"),
    [([5, 5], None, "finished"), ([0], 2, "engine_failure"), ([5, 0], 2, "engine_failure")],
)
async def test_only_new_tokens_of_every_engine_confirm_an_ending(
    monkeypatch, token_rates, abort_count, expected_outcome
):
    monkeypatch.setattr(endings, "METRICS_INTERVAL_S", 0.01, raising=False)
    server = FullServer(is_vllm=True, script="So it is", reports_raw_responses=False)
    async with server.serve() as url, attach_engine(url) as engine:
        server.token_rates, server.abort_count = token_rates, abort_count
        async with asyncio.timeout(20):
            generation = await run_attempts(engine, "responses", build_body("responses"), 1)
    assert generation.outcome.result() == expected_outcome
    assert (server.sample_count < MAX_SAMPLE_COUNT) == (expected_outcome == "finished")


def abort_next_answer(server, token_count):
    """As the server's own API does, leave later requests alone."""
    create_answer = server.create_answer

    def abort_once(path, fields):
        server.abort_count, server.create_answer = token_count, create_answer
        answer, server.abort_count = create_answer(path, fields), None
        return answer

    server.create_answer = abort_once


@pytest.mark.parametrize("stream", [False, True])
async def test_abort_that_is_reported_as_end_turn_is_never_complete(stream):
    async with open_server(is_vllm=True, is_sglang=True, script="So it is and was") as (server, engine):
        abort_next_answer(server, 2)
        generation = await run_attempts(engine, "messages", build_body("messages", stream=stream), 1)
    assert generation.outcome.result() == "engine_failure"


@pytest.mark.parametrize("endpoint", ["chat", "messages"])
async def test_whole_reply_that_is_aborted_between_its_calls_is_never_complete(endpoint):
    body = build_body(endpoint, stream=False, tools=[{"type": "function"}])
    options = {"script": "So" + "<call>run {}</call>" * 2, "accepts_allowed_token_ids": True}
    async with open_server(is_vllm=True, **options) as (server, engine):
        for token_count in range(len(server.encode_text(server.script))):
            abort_next_answer(server, token_count)
            assert (await run_attempts(engine, endpoint, body, 1)).outcome.result() == "engine_failure"
        server.requests.clear()
        for _ in range(3):
            check_answer(server, endpoint, body, generation := await run_attempts(engine, endpoint, body, 1))
    # The end-of-turn token is confirmed once, and the client sees no token IDs.
    assert len(server.requests) == 4
    assert not any(choice.get("token_ids") for choice in decode_answer(generation).get("choices", ()))


SPECULATIVE = {"accepts_logit_bias": False, "accepts_allowed_token_ids": True}
CALLS_SCRIPT = "<think>Hm</think>So" + "<call>run {}</call>" * 2
TOOLS = [{"type": "function"}]


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("endpoint", "fields", "options"),
    [
        ("responses", {}, {}),
        ("responses", {}, SPECULATIVE),
        ("responses", {"stop": "was"}, {"script": "So it is and was at all times"}),
        ("responses", {"tools": TOOLS}, {"script": CALLS_SCRIPT}),
        ("chat", {"tools": TOOLS}, {"script": CALLS_SCRIPT, "accepts_token_ids": False}),
        ("chat", {"tools": TOOLS, "include_reasoning": False}, {"script": CALLS_SCRIPT}),
    ],
)
async def test_answer_that_the_servers_api_aborts_is_never_complete(endpoint, fields, options, stream):
    body = build_body(endpoint, stream=stream) | fields
    options = {"script": "So it is and was", "has_abort_endpoints": True} | options
    async with open_server(is_vllm=True, **options) as (server, engine):
        uncut = await run_attempts(engine, endpoint, body, 1)
        check_answer(server, endpoint, body, uncut)
        assert b'"tokens"' not in uncut.end and b'"token_ids":[' not in uncut.end
        for token_count in range(uncut.counts.completion_tokens):
            abort_next_answer(server, token_count)
            cut = await run_attempts(engine, endpoint, body, 1)
            assert cut.outcome.result() == "engine_failure"
            if not cut.is_sealed:
                check_answer(server, endpoint, body, await run_attempts(engine, endpoint, body, after=cut))


@pytest.mark.parametrize("options", [{"reports_raw_responses": False}, {"accepts_logit_bias": False}])
@pytest.mark.parametrize("has_abort_endpoints", [False, True])
async def test_ending_that_no_token_confirms_is_an_error_if_the_api_can_abort(options, has_abort_endpoints):
    options = options | {"script": "So it is", "has_abort_endpoints": has_abort_endpoints}
    async with open_server(is_vllm=True, **options) as (_, engine):
        generation = await run_attempts(engine, "responses", build_body("responses"), 1)
    assert generation.outcome.result() == ("engine_failure" if has_abort_endpoints else "finished")


async def test_end_of_turn_token_does_not_confirm_an_answer_that_ignores_it():
    async with open_server(is_vllm=True, script="So it is") as (_, engine):
        for ignore_eos, expected_outcome in [(False, "finished"), (True, "engine_failure")]:
            generation = await run_attempts(
                engine, "responses", build_body("responses", ignore_eos=ignore_eos), 1
            )
            assert generation.outcome.result() == expected_outcome


async def test_client_that_asks_for_raw_messages_gets_them():
    body = build_body("responses", stream=False, enable_response_messages=True)
    async with open_server(is_vllm=True, script="So it is") as (server, engine):
        reply = decode_answer(await run_attempts(engine, "responses", body, 1))
        assert reply["output_messages"] == [{"tokens": server.encode_text("So it is<|end|>")}]


@pytest.mark.parametrize(("token_count", "is_abort"), [(0, True), (2, True), (3, False)])
def test_empty_harmony_response_is_incomplete_only_at_its_token_limit(token_count, is_abort):
    reply = {"status": "incomplete", "output": [], "input_messages": [{"role": "user"}]}
    reply |= {"max_output_tokens": 3, "usage": {"output_tokens": token_count}}
    with pytest.raises(EngineError) if is_abort else contextlib.nullcontext():
        ResponseEvents({}).read_reply(reply)


async def test_whole_reply_of_another_server_is_complete_although_its_token_ids_omit_the_end():
    class OtherServer(ParsingServer):
        def create_answer(self, path, fields):
            if isinstance(answer := super().create_answer(path, fields), dict) and fields.get(
                "return_token_ids"
            ):
                del answer["choices"][0]["stop_reason"], answer["choices"][0]["token_ids"][-1]
            return answer

    server, body = (
        OtherServer(is_vllm=True, script=CALLS_SCRIPT),
        build_body("chat", stream=False, tools=TOOLS),
    )
    async with server.serve() as url, attach_engine(url) as engine:
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body, 1))
