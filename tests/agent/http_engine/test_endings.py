"""The request that rules out an abort queues on a full server, which must not delay a whole answer."""

import asyncio

import pytest
from aiohttp import web

from spotmesh.agent.http_engine import endings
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
    server = FullServer(is_vllm=True, script="So it is")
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
