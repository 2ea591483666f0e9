"""Warming a cache costs the server one prefill, whatever the client had asked for."""

import json

import pytest

from spotmesh.protocol.load import Warm, Workload
from tests.agent.http_engine.harness import open_engine
from tests.support.data_plane import MODEL, start_data_plane, wait_until
from tests.support.simulated_data_plane import simulate_data_plane

PROMPT = "Warm this prompt."
MESSAGES = [{"role": "user", "content": PROMPT}]


@pytest.mark.parametrize(
    ("endpoint", "fields"),
    [
        ("chat", {"messages": MESSAGES}),
        ("chat", {"messages": MESSAGES, "n": 2, "stream": False}),
        ("completions", {"prompt": PROMPT + "\n", "echo": True}),
        ("messages", {"messages": MESSAGES}),
        ("messages", {"messages": MESSAGES, "tools": [{"name": "read", "input_schema": {"type": "object"}}]}),
    ],
)
async def test_non_streaming_request_is_streamed_and_ends_at_its_first_token(
    tmp_path, caplog, endpoint, fields
):
    async with open_engine() as (server, engine), start_data_plane(tmp_path, engines=[engine]) as plane:
        server.answer, server.token_interval_s = " word" * 10_000, 0.05
        (link,), replica = plane.worker.dispatcher.links, plane.replicas[0].replica
        body = json.dumps({"model": MODEL, "max_tokens": 10_000, **fields}).encode()
        link.send(Warm(endpoint, body, Workload(5, "warm")))
        (request,) = await wait_until(lambda: [each for each in server.requests if PROMPT in str(each)])
        assert request["stream"] is True
        await wait_until(lambda: not (server.open_request_count or replica.sessions[0].generations))
    assert "cutting a stream" not in caplog.text


@pytest.mark.parametrize(("prompt_token_count", "is_warmed"), [(500, True), (2400, False)])
def test_idle_replica_warms_no_prompt_that_makes_a_request_late(tmp_path, prompt_token_count, is_warmed):
    with simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane:
        worker, messages = plane.add_worker(), [{"role": "user", "content": "a" * 4 * prompt_token_count}]
        body = json.dumps({"model": MODEL, "messages": messages}).encode()
        next(iter(worker.links)).send(Warm("chat", body, Workload(prompt_token_count, "warm")))
        plane.loop.run_for(0.05)
        attempt = plane.send_request(worker)
        plane.loop.run_for(5)
    assert plane.replicas[0].start_counts["warmed"] == is_warmed
    assert attempt.outcome == "complete" and attempt.ttft_s < 0.7
