"""An answer of the overflow endpoint equals a replica's, also if a replica has to continue it."""

import asyncio
import contextlib

import pytest
from aiohttp import web

from spotmesh.agent.overflow.engine import HostedEngine
from spotmesh.config.overflow import OverflowConfig
from tests.agent.http_engine.fidelity import (
    PATHS,
    build_body,
    check_answer,
    decode_answer,
    open_server,
    run_attempts,
)
from tests.agent.http_engine.test_endings import abort_next_answer
from tests.support.data_plane import create_config
from tests.support.parsing_server import ParsingServer

SCRIPT = "So it is and was at all times"


def create_hosted_engine(directory, url, on_refusal=lambda _: None, **settings):
    overflow = OverflowConfig(url=url, max_streams=1, price_ratio=2, agents={}, model="coder", **settings)
    return HostedEngine(create_config(directory), overflow, on_refusal)


@contextlib.asynccontextmanager
async def attach_hosted_engine(directory, url, **settings):
    engine = create_hosted_engine(directory, url, **settings)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(engine.close)
        await asyncio.wait_for(engine.wait_until_ready(), 60)
        yield engine


@contextlib.asynccontextmanager
async def open_engines(directory, **options):
    """Yield one server, and an overflow agent's and a replica's engine for it."""
    async with (
        open_server(**options) as (server, replica_engine),
        attach_hosted_engine(directory, replica_engine._url) as engine,
    ):
        yield server, engine, replica_engine


@pytest.mark.parametrize("endpoint", PATHS)
@pytest.mark.parametrize("is_vllm", [True, False])
async def test_replica_continues_a_cut_answer(tmp_path, endpoint, is_vllm):
    body = build_body(endpoint)
    async with open_engines(tmp_path, is_vllm=is_vllm, script=SCRIPT) as (server, engine, replica_engine):
        server.cut_counts = [7]
        cut = await run_attempts(engine, endpoint, body, 1)
        assert cut.outputs and not cut.is_sealed
        check_answer(server, endpoint, body, await run_attempts(replica_engine, endpoint, body, after=cut))


@pytest.mark.parametrize("stream", [True, False])
async def test_response_at_its_token_limit_is_incomplete(tmp_path, stream):
    body = build_body("responses", limit=3, stream=stream)
    async with open_engines(tmp_path, is_vllm=False, script=SCRIPT) as (server, engine, _):
        check_answer(server, "responses", body, await run_attempts(engine, "responses", body))


@pytest.mark.parametrize("status", [401, 403, 429])
async def test_endpoint_that_refuses_the_probe_of_responses_is_ready_and_hides_no_truncation(
    tmp_path, status
):
    class RefusingServer(ParsingServer):
        allows_responses = False

        async def _handle_request(self, request):
            if request.path != PATHS["chat"] and not self.allows_responses:
                return web.Response(status=status)
            return await super()._handle_request(request)

    server = RefusingServer(is_vllm=False, script=SCRIPT)
    async with server.serve() as url, attach_hosted_engine(tmp_path, url) as engine:
        body = build_body("chat")
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body))
        server.allows_responses = True
        for limit in (3, 100):
            body = build_body("responses", limit=limit)
            check_answer(server, "responses", body, await run_attempts(engine, "responses", body))


async def test_response_that_the_endpoints_api_aborts_is_continued_by_a_replica(tmp_path):
    body = build_body("responses", limit=100)
    async with open_engines(tmp_path, is_vllm=True, script=SCRIPT) as (server, engine, replica_engine):
        abort_next_answer(server, 3)
        cut = await run_attempts(engine, "responses", body, 1)
        assert cut.outcome.result() == "engine_failure"
        check_answer(
            server, "responses", body, await run_attempts(replica_engine, "responses", body, after=cut)
        )


@pytest.mark.parametrize("endpoint", PATHS)
@pytest.mark.parametrize("limit", [6, 100])
async def test_replica_counts_the_tokens_of_an_endpoint_that_merges_them_without_a_count(
    tmp_path, endpoint, limit
):
    body = build_body(endpoint, limit=limit)
    async with open_server(is_vllm=True, script=SCRIPT) as (server, replica_engine):
        server.has_running_counts, server.group_sizes = False, [3]
        async with attach_hosted_engine(tmp_path, replica_engine._url) as engine:
            server.cut_counts = [{"responses": 6}.get(endpoint, 2)]
            cut = await run_attempts(engine, endpoint, body, 1)
        assert cut.outputs and cut.outcome.result() == "engine_failure"
        server.has_running_counts, server.group_sizes = True, [1]
        check_answer(server, endpoint, body, await run_attempts(replica_engine, endpoint, body, after=cut))


def edit_events(server, edit_event):
    """Call edit_event with each event of a chat's or a completion's stream that has a choice."""
    create_answer = server.create_answer

    def create_edited_answer(path, fields):
        answer = create_answer(path, fields)
        for event in answer if isinstance(answer, list) else ():
            if isinstance(event, dict) and event.get("choices"):
                edit_event(event)
        return answer

    server.create_answer = create_edited_answer


@pytest.mark.parametrize("endpoint", ["chat", "completions", "messages"])
@pytest.mark.parametrize("false_count", [0, 1])
async def test_output_is_counted_although_the_running_count_never_advances(tmp_path, endpoint, false_count):
    body = build_body(endpoint, limit=6)
    async with open_server(is_vllm=True, script=SCRIPT) as (server, replica_engine):
        edit_events(server, lambda event: event["usage"].update(completion_tokens=false_count))
        async with attach_hosted_engine(tmp_path, replica_engine._url) as engine:
            server.cut_counts = [4]
            cut = await run_attempts(engine, endpoint, body, 1)
        assert cut.outputs and cut.token_times
        del server.create_answer
        check_answer(server, endpoint, body, await run_attempts(replica_engine, endpoint, body, after=cut))


@pytest.mark.parametrize("endpoint", ["chat", "messages"])
async def test_event_before_the_first_token_is_not_output(tmp_path, endpoint):
    opening = {"provider": "Vendor", "choices": [{"delta": {"role": "assistant"}}]}
    async with open_engines(tmp_path, is_vllm=True, script=SCRIPT) as (server, engine, _):
        create_answer = server.create_answer
        server.create_answer = lambda path, fields: [opening, *create_answer(path, fields)]
        server.cut_counts = [1]
        assert not (await run_attempts(engine, endpoint, build_body(endpoint), 1)).outputs
        uncut = await run_attempts(engine, "chat", build_body("chat"), 1)
    assert uncut.text == SCRIPT and b'"provider":"Vendor"' in uncut.end


@pytest.mark.parametrize("fields", [{}, {"logprobs": True}])
async def test_unknown_field_of_a_delta_is_streamed_with_its_text(tmp_path, fields):
    async with open_engines(tmp_path, is_vllm=True, script=SCRIPT) as (server, engine, _):
        edit_events(server, lambda event: event["choices"][0]["delta"].update(token_id=7))
        generation = await run_attempts(engine, "chat", build_body("chat", **fields), 1)
    deltas = [event["choices"][0]["delta"] for event in generation.events]
    assert "".join(delta["content"] for delta in deltas) == SCRIPT
    assert all(delta["token_id"] == 7 for delta in deltas)


async def test_answer_with_unknown_fields_in_its_deltas_is_continued(tmp_path):
    body = build_body("chat")
    async with open_engines(tmp_path, is_vllm=True, script=SCRIPT) as (server, engine, replica_engine):
        edit_events(server, lambda event: event["choices"][0]["delta"].update(mark="x"))
        server.cut_counts = [3]
        cut = await run_attempts(engine, "chat", body, 1)
        del server.create_answer
        resumed = await run_attempts(replica_engine, "chat", body, after=cut)
    assert resumed.message == {"role": "assistant", "content": SCRIPT, "mark": "xxx"}


@pytest.mark.parametrize("stream", [True, False])
async def test_text_with_an_unknown_label_arrives_whole_and_is_never_repeated(tmp_path, stream):
    def relabel_text(event):
        event["choices"][0]["delta"] = {"refusal": event["choices"][0]["delta"].get("content")}

    async with open_engines(tmp_path, is_vllm=True, script=SCRIPT) as (server, engine, _):
        edit_events(server, relabel_text)
        server.cut_counts = [3]
        generation = await run_attempts(engine, "chat", build_body("chat", stream=stream))
    message = generation.message if stream else decode_answer(generation)["choices"][0]["message"]
    assert message["refusal"] == SCRIPT


async def test_error_event_after_withheld_output_does_not_reach_the_client(tmp_path):
    error = {"error": {"message": "No credit.", "code": 402}}
    async with open_engines(tmp_path, is_vllm=True, script='<call>run {"a": 1}</call>') as (
        server,
        engine,
        _,
    ):
        create_answer = server.create_answer
        server.create_answer = lambda path, fields: [*create_answer(path, fields)[:5], error]
        generation = await run_attempts(engine, "chat", build_body("chat", logprobs=True), 1)
    assert (generation.outcome.result(), generation.cut_message) == ("engine_failure", "")
