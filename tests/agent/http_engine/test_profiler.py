"""The profiler rates a server whose speed and slots are known."""

import asyncio
import json
import random
from unittest.mock import patch

import msgspec
import pytest
import yaml
from typer.testing import CliRunner

from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.http_engine.profiler import (
    ProfileError,
    Profiler,
    Targets,
    rate_streams,
    search_stream_count,
)
from spotmesh.cli.main import create_app
from spotmesh.config.base import ConfigError
from spotmesh.config.machines import ReplicaConfig
from tests.support.control_plane.loop import SimulatedLoop
from tests.support.etcd import reserve_address
from tests.support.model_server import ModelServer


class BatchingServer:
    """Stands in for ServerClient. A step takes 10 ms, and 2 ms more per stream."""

    model = "model"

    def __init__(self, slot_count=1000, max_prompt_tokens=10_000, max_output_tokens=10_000):
        self._slots = asyncio.Semaphore(slot_count)
        self._max_prompt_tokens = max_prompt_tokens
        self._max_output_tokens = max_output_tokens
        self._stream_count = 0

    async def read_payloads(self, path, fields, handle_payload):
        prompt_tokens = len(fields["messages"][0]["content"].split())
        if prompt_tokens > self._max_prompt_tokens:
            raise RequestRejectedError(400, "the context is too small")
        async with self._slots:
            self._stream_count += 1
            try:
                await asyncio.sleep(0.05 + prompt_tokens / 5000)
                for _ in range(min(fields["max_tokens"], self._max_output_tokens)):
                    await asyncio.sleep(0.01 + 0.002 * self._stream_count)
                    handle_payload(json.dumps({"choices": [{"delta": {"content": "a"}}]}).encode())
            finally:
                self._stream_count -= 1


def run_profiler(targets, **options):
    async def measure_server():
        with patch("time.monotonic", asyncio.get_running_loop().time):
            profiler = Profiler(BatchingServer(**options), 1000, 32, random.Random(0))
            return await profiler.measure_idle_figures(), await rate_streams(
                profiler, targets, lambda _: None
            )

    loop = SimulatedLoop(0.0)
    task = loop.create_task(measure_server())
    loop.run_for(3600)
    return task.result()


@pytest.mark.parametrize(
    ("slot_count", "max_streams", "expected_count", "limit"),
    [
        (1000, 512, 11, "at 12 streams it gives 29.4"),
        (8, 512, 5, "needs 9 streams"),
        (1000, 6, 6, "--max-streams"),
    ],
)
def test_rating_follows_the_speed_and_the_slots(slot_count, max_streams, expected_count, limit):
    figures, rating = run_profiler(Targets(30, 1.5, max_streams), slot_count=slot_count)
    assert figures == pytest.approx((0.062, 5000), rel=0.02)
    assert (rating.stream_count, limit in rating.limit) == (expected_count, True), rating
    expected_speed = 1 / (0.01 + 0.002 * expected_count)
    assert rating.points[expected_count].tokens_per_s == pytest.approx(expected_speed, rel=0.02)


@pytest.mark.parametrize(
    ("ttft_target_s", "options", "message"),
    [
        (0.1, {}, "TTFT of 0.26"),
        (1.5, {"slot_count": 1}, "needs 2 streams"),
        (1.5, {"max_prompt_tokens": 512}, "context is too small"),
        (1.5, {"max_output_tokens": 3}, "far before 32 tokens"),
    ],
)
def test_unratable_server_is_explained(ttft_target_s, options, message):
    with pytest.raises(ProfileError, match=message):
        run_profiler(Targets(30, ttft_target_s, 512), **options)


async def test_search_is_within_a_tenth_of_any_limit():
    for limit in range(120):
        count = await search_stream_count(lambda count, limit=limit: asyncio.sleep(0, count <= limit), 100)
        assert min(limit, 100) / 1.1 <= count <= min(limit, 100)


async def test_command_prints_a_valid_replica_section():
    server = ModelServer(answer="word " * 200, token_interval_s=0.001)
    await server.start()
    arguments = f"profile --engine-url {server.url} --model m --output-tokens 16 --max-streams 2"
    arguments += " --min-tokens-per-s 0 --ttft-target-s 100"
    with patch.object(Profiler, "can_run_together", return_value=True):
        result = await asyncio.to_thread(CliRunner().invoke, create_app(), arguments.split())
    server.server.close()
    assert msgspec.convert(yaml.safe_load(result.stdout)["replica"], ReplicaConfig).rated_streams == 2
    assert "<- rated" in result.stdout
    assert "2 concurrent streams" in result.stderr


def test_missing_server_and_options_are_named():
    result = CliRunner().invoke(
        create_app(), ["profile", "--engine-url", f"http://{reserve_address()}", "--model", "m"]
    )
    assert (result.exit_code, "cannot connect" in result.stderr) == (1, True)
    with pytest.raises(ConfigError, match="--engine-url and --model"):
        CliRunner().invoke(create_app(), ["profile"], catch_exceptions=False)
