import asyncio
import os
import sys

import psutil
import pytest

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.config.base import ConfigError, split_address
from spotmesh.config.engine import EngineConfig
from tests.agent.http_engine.harness import CHAT_BODY, open_engine, run_generation, wait_until
from tests.support import model_server
from tests.support.etcd import reserve_address
from tests.support.model_server import ANSWER
from tests.support.recorded_generation import RecordedGeneration


def reserve_port():
    return split_address(reserve_address())[1]


@pytest.mark.parametrize("token_interval_s", [600, 0.5])
async def test_cancel_closes_the_upstream_request(token_interval_s):
    """llama.cpp issue 24496: generation continued after the client left."""
    async with open_engine(token_interval_s=token_interval_s, answer="a " * 1000) as (server, engine):
        generation = RecordedGeneration(CHAT_BODY)
        engine.start(generation)
        await wait_until(lambda: server.requests and (generation.outputs or token_interval_s == 600))
        assert server.open_request_count == 1
        engine.cancel(generation)
        await wait_until(lambda: server.open_request_count == 0)
        assert not generation.outcome.done() and len(server.requests) == 1


async def test_generation_cancelled_before_it_runs_never_reaches_the_server():
    async with open_engine() as (server, engine):
        generation = RecordedGeneration(CHAT_BODY)
        engine.start(generation)
        engine.cancel(generation)
        await run_generation(engine, CHAT_BODY)
        assert not generation.outcome.done() and len(server.requests) == 1


async def test_engine_is_not_ready_while_the_server_loads():
    async with open_engine() as (server, engine):
        server.scripted_reply = (503, b"Loading model")
        waiting = asyncio.create_task(engine.wait_until_ready())
        await wait_until(lambda: len(server.requests) >= 2)
        assert not waiting.done()
        server.scripted_reply = None
        await asyncio.wait_for(waiting, 30)


async def test_attached_server_fails_by_repeated_errors_or_a_closed_port():
    async with open_engine(port=reserve_port()) as (server, engine):
        server.health_status = 503
        assert "failed 3 times" in await asyncio.wait_for(engine.wait_until_failed(), 30)
        server.server.close()
        assert "cannot connect" in await asyncio.wait_for(engine.wait_until_failed(), 30)


@pytest.mark.parametrize("status", [404, 500, 503])
async def test_healthy_server_that_fails_every_generation_fails_once_earlier_answers_have_ended(
    monkeypatch, status
):
    async with open_engine(token_interval_s=600) as (server, engine):
        monkeypatch.setattr("spotmesh.agent.http_engine.engine.POLL_INTERVAL_S", 0.01)
        failure, earlier = asyncio.create_task(engine.wait_until_failed()), RecordedGeneration(CHAT_BODY)
        engine.start(earlier)
        await wait_until(lambda: server.requests)
        server.scripted_reply, server.token_interval_s = (status, b"device error"), 0
        await run_generation(engine, CHAT_BODY)
        await wait_until(lambda: len(server.requests) > 20)
        assert not failure.done()
        engine.cancel(earlier)
        assert f"status {status}" in await asyncio.wait_for(failure, 30)


async def test_requests_that_fail_by_their_own_fault_do_not_fail_the_engine(monkeypatch):
    async with open_engine() as (server, engine):
        monkeypatch.setattr("spotmesh.agent.http_engine.engine.POLL_INTERVAL_S", 0.01)
        failure, generate_reply = asyncio.create_task(engine.wait_until_failed()), server._generate_reply
        server._generate_reply = lambda request: (
            (500, [b"x"]) if "user" in request else generate_reply(request)
        )
        while sum("user" not in request for request in server.requests) < 20 and not failure.done():
            assert (await run_generation(engine, CHAT_BODY | {"user": "a"}))[1] == "engine_failure"
        assert failure.cancel()


async def test_full_server_that_finishes_answers_does_not_fail(monkeypatch):
    async with open_engine() as (server, engine):
        monkeypatch.setattr("spotmesh.agent.http_engine.engine.POLL_INTERVAL_S", 0.01)
        failure, generate_reply = asyncio.create_task(engine.wait_until_failed()), server._generate_reply
        server._generate_reply = lambda request: (
            generate_reply(request) if "user" in request else (503, [b"x"])
        )
        await run_generation(engine, CHAT_BODY)
        while sum("user" not in request for request in server.requests) < 20 and not failure.done():
            assert (await run_generation(engine, CHAT_BODY | {"user": "a"}))[1] == "finished"
        assert failure.cancel()


async def test_refused_connection_fails_the_engine_without_a_poll_and_tells_the_client_no_address(
    monkeypatch,
):
    async with open_engine(port=reserve_port()) as (server, engine):
        monkeypatch.setattr("spotmesh.agent.http_engine.engine.POLL_INTERVAL_S", 600)
        failure = asyncio.create_task(engine.wait_until_failed())
        server.server.close()
        generation, outcome = await run_generation(engine, CHAT_BODY)
        assert (outcome, generation.cut_message) == ("unavailable", "")
        assert "cannot connect" in await asyncio.wait_for(failure, 30)


async def test_api_key_is_sent_to_the_server(tmp_path):
    (tmp_path / "key").write_text("0123456789abcdef\n")
    async with open_engine() as (server, _):
        engine = HttpEngine(EngineConfig(url=server.url, api_key_file=str(tmp_path / "key")), "coder", "1")
        await engine.wait_until_ready()
        await engine.close()
    assert "Authorization: Bearer 0123456789abcdef" in server.heads[-1]


async def test_started_server_is_restarted_after_a_crash_and_stopped_with_the_engine(monkeypatch):
    monkeypatch.setattr("spotmesh.agent.http_engine.engine._find_free_port", reserve_port)
    command = (sys.executable, model_server.__file__, "{port}", "model-{revision}")
    engine = HttpEngine(EngineConfig(url="http://127.0.0.1:{port}", command=command), "coder", "v2")

    def find_servers():
        # Earlier tests may have left children that are zombies, or that exit during the search.
        return [
            process
            for process in psutil.process_iter(["ppid", "cmdline"])
            if process.info["ppid"] == os.getpid() and "model-v2" in (process.info["cmdline"] or ())
        ]

    try:
        await asyncio.wait_for(engine.wait_until_ready(), 60)
        (server,) = find_servers()
        server.kill()
        assert "exited with code -9" in await asyncio.wait_for(engine.wait_until_failed(), 30)
        await asyncio.wait_for(engine.wait_until_ready(), 60)
        generation, _ = await run_generation(engine, CHAT_BODY)
        assert generation.text == ANSWER
    finally:
        await engine.close()
    assert find_servers() == []


async def test_missing_executable_is_a_configuration_error(tmp_path):
    engine = HttpEngine(EngineConfig(command=(str(tmp_path / "absent"),)), "coder", "1")
    with pytest.raises(ConfigError, match=r"engine\.command: .* is not an executable"):
        await engine.wait_until_ready()
    await engine.close()


@pytest.mark.parametrize(
    ("url", "message"),
    [
        ("localhost:8000", "not of the form"),
        ("http://example.test", "requires https"),
        ("http://[::1]/v1", "/v1"),
    ],
)
def test_unusable_url_is_rejected(url, message):
    with pytest.raises(ValueError, match=message):
        EngineConfig(url=url)
