"""The agent's bounds hold whatever routers send."""

import asyncio

import pytest

from spotmesh.agent.replica import Replica
from spotmesh.agent.session import WorkerSession
from spotmesh.protocol.frames import Cut, Start
from spotmesh.protocol.load import Workload
from tests.support.data_plane import FakeMachine, create_config
from tests.support.scripted_engine import ScriptedEngine
from tests.support.stepping_clock import use_stepping_clock

BODY = b'{"model": "m", "prompt": "hello"}'


@pytest.fixture(autouse=True)
def stepping_clock(monkeypatch):
    """The agent's estimate of its prefill queue changes with time."""
    use_stepping_clock(monkeypatch)


def create_replica(tmp_path, **rated):
    replica = Replica(create_config(tmp_path, replica=rated), FakeMachine("slot").identity, ScriptedEngine())
    replica.is_engine_ready = True
    return replica


def create_start(stream_id, prompt_token_count=1, is_resume=False, kind="balanced", **options):
    workload = Workload(prompt_token_count, "committed" if is_resume else kind, **options)
    return Start(stream_id, "id", "completions", BODY, workload, "cmpl", 0, is_resume)


@pytest.mark.parametrize(
    ("options", "max_count"), [({}, 25), ({"is_far": True}, 30), ({"is_resume": True}, 30)]
)
async def test_flood_of_streams_cannot_overload_the_engine(tmp_path, options, max_count):
    replica, frames = create_replica(tmp_path, rated_streams=20), []
    session = WorkerSession(replica, frames.append)
    for stream_id in range(200):
        session.start_stream(create_start(stream_id, **options))
    await asyncio.sleep(0)
    assert len(replica.engine.generations) == max_count
    assert [message for frame in frames for message in frame.messages] == [
        Cut(stream_id, "rejected") for stream_id in range(max_count, 200)
    ]


@pytest.mark.parametrize("kind", ["balanced", "hashed", "committed"])
async def test_flood_of_prompts_cannot_queue_past_the_ttft_target(tmp_path, kind):
    replica = create_replica(tmp_path, rated_streams=400, prefill_tokens_per_s=1000)
    session = WorkerSession(replica, lambda frame: None)
    bounds = replica.capacity.bounds
    deadlines = {"max_delay_s": bounds.max_delay_s, "max_wait_s": bounds.max_total_wait_s}
    for stream_id in range(200):
        session.start_stream(create_start(stream_id, prompt_token_count=100, kind=kind, **deadlines))
    assert 10 <= replica.stream_count <= 16


async def test_prompt_beyond_every_bound_is_announced_to_all_workers_at_once(tmp_path):
    replica, frames = create_replica(tmp_path, prefill_tokens_per_s=1000), []
    session = WorkerSession(replica, lambda frame: None)
    WorkerSession(replica, frames.append)
    await asyncio.sleep(0)
    assert frames[-1].status.load.token_limit > 0
    session.start_stream(create_start(1, prompt_token_count=100_000))
    await asyncio.sleep(0)
    assert len(replica.engine.generations) == 1
    assert frames[-1].status.load.token_limit == 0


async def test_closed_link_cancels_its_streams_only(tmp_path):
    replica = create_replica(tmp_path)
    sessions = [WorkerSession(replica, lambda frame: None) for _ in range(2)]
    for session in sessions:
        session.start_stream(create_start(1))
    sessions[0].close()
    assert [each.generation for each in replica.engine.generations] == [sessions[1].generations[1]]
    assert replica.stream_count == 1
