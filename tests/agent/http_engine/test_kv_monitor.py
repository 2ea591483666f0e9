"""What an agent learns about a server's KV memory."""

import asyncio
import dataclasses

import pytest
from aiohttp import web

from spotmesh.agent.http_engine import kv_monitor
from spotmesh.agent.http_engine.kv_monitor import parse_kv_capacity, parse_kv_share
from tests.agent.http_engine.harness import CHAT_BODY, attach_engine, open_engine, run_generation
from tests.support.model_server import format_events
from tests.support.parsing_server import ParsingServer
from tests.support.recorded_generation import RecordedGeneration

VLLM_METRICS = b"""# TYPE vllm:kv_cache_usage_perc gauge
vllm:kv_cache_usage_perc{engine="0",model_name="a} 7"} 0.25
vllm:kv_cache_usage_perc{engine="1",model_name="a} 7"} 7.5e-01
vllm:cache_config_info{block_size="16",engine="0",num_cpu_blocks="None",num_gpu_blocks="100"} 1.0
vllm:cache_config_info{block_size="16",engine="1",kv_cache_size_tokens="900",num_gpu_blocks="100"} 1.0
"""
SGLANG_METRICS = b"""sglang:token_usage{tp_rank="0"} 0.5
sglang:max_total_num_tokens{tp_rank="0"} 2500.0
sglang:max_total_num_tokens{tp_rank="1"} 2500.0
sglang:max_total_num_tokens_swa{tp_rank="0"} 9000.0
"""
OVERFLOW = {"error": {"code": 500, "message": "Context size has been exceeded.", "type": "server_error"}}


@pytest.mark.parametrize(
    ("metrics", "expected"),
    [
        (VLLM_METRICS, (0.5, 2500)),
        (SGLANG_METRICS, (0.5, 2500)),
        (b"vllm:kv_cache_usage_perc 0.5", (0.5, None)),
        (b"vllm:kv_cache_usage_perc NaN\nsglang:max_total_num_tokens 1e999\n", (None, None)),
        (b"<html>\xff", (None, None)),
    ],
)
def test_metrics_give_the_used_share_and_the_size(metrics, expected):
    assert (parse_kv_share(metrics), parse_kv_capacity(metrics)) == expected


@pytest.mark.parametrize(
    ("stream_count", "expected_cause", "expected_capacity"),
    [(3, "handover", 1024), (1, "engine_failure", None)],
)
async def test_overflow_of_a_shared_context_is_no_failure_and_shows_its_size(
    stream_count, expected_cause, expected_capacity
):
    async with open_engine() as (server, engine):
        engine.max_model_len = 1024
        server.scripted_reply = (200, format_events([OVERFLOW]))
        results = await asyncio.gather(*[run_generation(engine, CHAT_BODY) for _ in range(stream_count)])
        assert [outcome for _, outcome in results] == [expected_cause] * stream_count
        assert engine.kv_capacity_tokens == expected_capacity


class AbortingServer(ParsingServer):
    """By `user`, it fails an answer after a token (`fail`) or before (`reject`), or delays it (`wait`)."""

    is_dead = False

    async def _handle_request(self, request):
        user = (await request.json()).get("user") if request.method == "POST" else None
        if user == "wait":
            await asyncio.sleep(1)
        if user in ("fail", "reject") or self.is_dead:
            events = [{"choices": [{"delta": {"content": "So"}}]}] * (user == "fail")
            return web.Response(
                body=format_events([*events, {"error": {"code": 500, "message": "No room."}}])
            )
        return await super()._handle_request(request)


@pytest.mark.parametrize(
    ("users", "prompt_token_count", "is_dead", "expected_cause", "expected_capacity"),
    [
        (["fail"] * 3, 1500, False, "unavailable", 4096),
        (["fail"] * 3, 3000, False, "unavailable", 6000),
        (["fail"] * 3, 10, False, "unavailable", None),
        (["fail"] * 3, 1500, True, "engine_failure", None),
        (["reject", "fail", "reject"], 1500, False, "unavailable", 4096),
        (["reject"] * 3, 1500, False, "engine_failure", None),
        (["fail"], 4000, False, "engine_failure", None),
        (["fail", "fail", "wait", "wait"], 1500, False, "engine_failure", None),
    ],
)
async def test_error_that_ends_most_answers_of_a_working_server_blames_none(
    monkeypatch, users, prompt_token_count, is_dead, expected_cause, expected_capacity
):
    monkeypatch.setattr(kv_monitor, "ABORT_WINDOW_S", 1.0)
    monkeypatch.setattr(kv_monitor, "SURVIVAL_TIMEOUT_S", 30.0)
    server = AbortingServer(is_vllm=False)
    async with server.serve() as url, attach_engine(url) as engine:
        server.is_dead = is_dead
        generations = [RecordedGeneration(CHAT_BODY | {"user": user, "max_tokens": 3}) for user in users]
        for generation in generations:
            generation.request.workload.prompt_token_count = prompt_token_count
            engine.start(generation)
        outcomes = await asyncio.gather(*(generation.outcome for generation in generations))
        assert outcomes == ["finished" if user == "wait" else expected_cause for user in users]
        assert engine.kv_capacity_tokens == expected_capacity
        monkeypatch.setattr(kv_monitor, "INFERRED_CAPACITY_STEP_S", 1e-9)
        assert expected_capacity is None or engine.kv_capacity_tokens > expected_capacity


async def test_llama_cpp_gets_no_size_from_another_error_than_its_overflow():
    async with AbortingServer(is_vllm=False).serve() as url, attach_engine(url) as engine:
        engine.traits = dataclasses.replace(engine.traits, has_timings=True)
        results = await asyncio.gather(
            *[run_generation(engine, CHAT_BODY | {"user": "fail"}) for _ in range(3)]
        )
        assert {outcome for _, outcome in results} == {"engine_failure"}
        assert engine.kv_capacity_tokens is None
