"""An answer of the overflow endpoint equals a replica's, also if a replica has to continue it."""

import asyncio
import contextlib

import pytest
from aiohttp import web

from spotmesh.agent.overflow.engine import HostedEngine
from spotmesh.config.overflow import OverflowConfig
from tests.agent.http_engine.fidelity import PATHS, build_body, check_answer, open_server, run_attempts
from tests.agent.http_engine.test_endings import abort_next_answer
from tests.support.data_plane import create_config
from tests.support.parsing_server import ParsingServer

SCRIPT = "So it is and was at all times"


@contextlib.asynccontextmanager
async def attach_hosted_engine(directory, url):
    overflow = OverflowConfig(url=url, max_streams=1, price_ratio=2, agents={}, model="coder")
    engine = HostedEngine(create_config(directory), overflow, lambda _: None)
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
