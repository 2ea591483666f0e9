"""An engine that works is not hung, and a hung one is noticed, even if none of its answers streams."""

import asyncio
import contextlib
import itertools
import json

import pytest
from aiohttp import web

from spotmesh.agent import probe
from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.agent.replica import Replica
from spotmesh.agent.service import Agent
from spotmesh.agent.session import WorkerSession
from spotmesh.config.engine import EngineConfig
from spotmesh.protocol.control import HUNG_SPEED
from spotmesh.protocol.frames import Start
from spotmesh.protocol.load import Workload
from tests.agent.http_engine.fidelity import build_body
from tests.support.data_plane import FakeMachine, create_config, wait_until
from tests.support.parsing_server import ParsingServer


class BusyServer(ParsingServer):
    """While is_blocked, no generation gets a reply. source is the path that reports work."""

    source = None
    is_blocked = is_hung = is_stopped = False
    step_counter = itertools.count()

    async def _handle_request(self, request):
        is_source = request.path == self.source
        while (
            self.is_stopped
            or (self.is_blocked and request.method == "POST")
            or (self.is_hung and is_source and self.source == "/slots")
        ):
            await asyncio.sleep(0.01)
        if not is_source:
            return await super()._handle_request(request)
        if self.source == "/slots":
            return web.json_response([{"is_processing": self.is_blocked}])
        count = 0 if self.is_hung else next(self.step_counter)
        return web.Response(text=f'vllm:generation_tokens_total{{engine="0"}} {count}\n')


@contextlib.asynccontextmanager
async def start_agent(tmp_path, monkeypatch, source=None, **options):
    monkeypatch.setattr(probe, "IDLE_PROBE_INTERVAL_S", 0.3)
    server, machine = BusyServer(is_vllm=False, **options), FakeMachine("slot")
    server.source = source
    config = create_config(tmp_path, replica={"rated_streams": 2, "prefill_tokens_per_s": 1000})
    async with server.serve() as url:
        replica = Replica(config, machine.identity, HttpEngine(EngineConfig(url=url), "coder", "1"))
        task = asyncio.create_task(Agent(config, machine, replica).run())
        await wait_until(lambda: replica.is_engine_ready)
        session = WorkerSession(replica, lambda frame: None)
        try:
            yield server, replica.meter, session
        finally:
            server.is_blocked = server.is_hung = server.is_stopped = False
            session.close()
            task.cancel()
            await asyncio.wait([task])


def start_request(session, stream_id, *, stream, prompt_token_count=1, **fields):
    body, workload = (
        json.dumps(build_body("responses", stream=stream, **fields)),
        Workload(prompt_token_count, "committed"),
    )
    session.start_stream(
        Start(stream_id, "id", "responses", body.encode(), workload, "id", 0, is_streaming=stream)
    )


def fill_slots(server, session, limit=None):
    server.is_blocked = True
    for stream_id in range(2):
        start_request(session, stream_id, stream=False, limit=limit)


@pytest.mark.parametrize("source", ["/slots", "/metrics", None])
async def test_stream_that_queues_behind_whole_replies_is_not_a_hang(tmp_path, monkeypatch, source):
    async with start_agent(tmp_path, monkeypatch, source) as (server, meter, session):
        fill_slots(server, session)
        start_request(session, 2, stream=True)
        await asyncio.sleep(1.5)
        await wait_until(lambda: meter.speed >= HUNG_SPEED, 10)


@pytest.mark.parametrize(
    ("source", "fault"),
    [
        ("/slots", "is_hung"),
        ("/metrics", "is_hung"),
        (None, "is_stopped"),
        pytest.param(
            None, "is_hung", marks=pytest.mark.xfail(reason="known-2", strict=True, raises=TimeoutError)
        ),
    ],
)
async def test_engine_that_hangs_with_only_whole_replies_is_noticed(tmp_path, monkeypatch, source, fault):
    async with start_agent(tmp_path, monkeypatch, source) as (server, meter, session):
        fill_slots(server, session)
        await asyncio.sleep(1)
        setattr(server, fault, True)
        await wait_until(lambda: meter.speed < HUNG_SPEED, 5 if (source, fault) == (None, "is_hung") else 15)


async def test_engine_without_work_reports_that_hangs_is_noticed_by_its_replies_token_limits(
    tmp_path, monkeypatch
):
    async with start_agent(tmp_path, monkeypatch) as (server, meter, session):
        fill_slots(server, session, limit=5)
        await wait_until(lambda: meter.speed < HUNG_SPEED, 30)


async def test_engine_without_the_completions_endpoint_recovers_from_a_stall(tmp_path, monkeypatch):
    monkeypatch.setattr(probe, "PROBE_INTERVAL_S", 0.3)
    async with start_agent(tmp_path, monkeypatch, paths=["/v1/chat/completions"]) as (server, meter, _):
        server.is_blocked = True
        await wait_until(lambda: meter.speed < HUNG_SPEED)
        server.is_blocked = False
        await wait_until(lambda: meter.speed >= HUNG_SPEED, 10)


async def test_prompt_of_digits_gets_the_time_for_a_token_per_byte(tmp_path, monkeypatch):
    async with start_agent(tmp_path, monkeypatch) as (_, meter, session):
        token_counts, record_start = [], meter.record_start
        meter.record_start = lambda key, count, now: (
            token_counts.append(count) or record_start(key, count, now)
        )
        for text in ("word " * 800, "12:34" * 800):
            start_request(session, 0, stream=True, prompt_token_count=1000, instructions=text)
        assert token_counts == pytest.approx([1000, 4000], rel=0.05)
