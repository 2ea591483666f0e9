"""An answer of the overflow endpoint equals a replica's, also if a replica has to continue it."""

import contextlib

import pytest

from spotmesh.agent.overflow.engine import HostedEngine
from spotmesh.config.overflow import OverflowConfig
from tests.agent.http_engine.fidelity import PATHS, build_body, check_answer, open_server, run_attempts
from tests.support.data_plane import create_config

SCRIPT = "So it is and was at all times"


@contextlib.asynccontextmanager
async def open_engines(directory, **options):
    """Yield one server, and an overflow agent's and a replica's engine for it."""
    async with open_server(**options) as (server, replica_engine):
        overflow = OverflowConfig(
            url=replica_engine._url, max_streams=1, price_ratio=2, agents={}, model="coder"
        )
        engine = HostedEngine(create_config(directory), overflow, lambda _: None)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(engine.close)
            await engine.wait_until_ready()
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
