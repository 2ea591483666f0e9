"""A notice hands an answer over in mid-stream on every API, through a router and two agents."""

import asyncio
import json

import aiohttp
import pytest
from aiohttp import web

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.config.engine import EngineConfig
from tests.agent.http_engine.fidelity import PATHS, assemble_answer, build_body
from tests.support.data_plane import API_KEY, start_data_plane, wait_until
from tests.support.parsing_server import QUESTION, ParsingServer

REASONING = "<think>" + " and so on" * 10
SLOW_ENGINE_CONFIG = {
    "model": "coder",
    "ttft_target_s": 90,
    "replica": {"tokens_per_s": 0.01, "first_token_s": 30},
}


class PausingServer(ParsingServer):
    """Its first scripted stream pauses after five events, until its connection closes."""

    has_paused = False

    async def _handle_request(self, request):
        reply = await super()._handle_request(request)
        if self.has_paused or QUESTION not in await request.text():
            return reply
        self.has_paused, response = True, web.StreamResponse()
        await response.prepare(request)
        await response.write(b"".join(reply.body.splitlines(keepends=True)[:10]))
        while request.transport:
            await asyncio.sleep(0.01)
        return response


@pytest.mark.parametrize("endpoint", PATHS)
async def test_answer_is_the_engines_own_after_a_handover(tmp_path, endpoint):
    server, body = (
        PausingServer(is_vllm=False, script="one two three four five six seven"),
        build_body(endpoint),
    )
    async with server.serve() as url:
        engines = [HttpEngine(EngineConfig(url=url), "coder", "1") for _ in range(2)]
        async with (
            start_data_plane(tmp_path, engines=engines, **SLOW_ENGINE_CONFIG) as plane,
            aiohttp.request(
                "POST", f"http://{plane.address}{PATHS[endpoint]}", json=body, headers={"x-api-key": API_KEY}
            ) as response,
        ):
            data = await response.content.readuntil(b"two")
            plane.get_busy_replica().machine.notice.set_result(0)
            data += await response.content.read()
            assert sum(handle.replica.start_counts["resumed"] for handle in plane.replicas) == 1
    events = [json.loads(line[6:]) for line in data.splitlines() if line.startswith(b"data: {")]
    assert assemble_answer(endpoint, events) == assemble_answer(
        endpoint, server.create_answer(PATHS[endpoint], body)
    )


@pytest.mark.parametrize(
    ("endpoint", "fields", "server_options", "expected_status"),
    [
        ("chat", {}, {}, 200),
        ("responses", {}, {}, 200),
        ("messages", {}, {}, 200),
        ("responses", {}, {"paths": [PATHS["chat"]]}, 429),
        ("responses", {"top_logprobs": 1}, {}, 429),
        ("responses", {"text": {"format": {"type": "json_object"}}}, {}, 429),
        ("responses", {"input": [{"role": "assistant", "content": "a"}]}, {}, 429),
        ("chat", {"stop": "a" * 2000}, {}, 429),
        ("chat", {"presence_penalty": 1}, {"is_vllm": True}, 429),
        ("chat", {"presence_penalty": 1, "limit": 100}, {"is_vllm": True}, 200),
        ("chat", {"presence_penalty": 1, "stream": False}, {"is_vllm": True}, 200),
        ("chat", {"presence_penalty": 1, "seed": 1}, {"is_vllm": True}, 429),
        ("messages", {"stop": ["b"]}, {"is_vllm": True}, 200),
        ("messages", {}, {"is_vllm": True, "filler": REASONING, "accepts_token_ids": False}, 429),
        ("chat", {}, {"is_vllm": True, "filler": REASONING}, 200),
        ("chat", {}, {"is_vllm": True, "filler": REASONING, "accepts_token_ids": False}, 429),
    ],
)
async def test_replica_under_notice_gets_a_long_stream_only_if_it_could_hand_it_over(
    tmp_path, endpoint, fields, server_options, expected_status
):
    server = ParsingServer(**{"is_vllm": False, "script": "a"} | server_options)
    config = SLOW_ENGINE_CONFIG | {"replica": {"tokens_per_s": 10, "first_token_s": 30}}
    async with (
        server.serve() as url,
        start_data_plane(
            tmp_path, engines=[HttpEngine(EngineConfig(url=url), "coder", "1", 32768)], **config
        ) as plane,
    ):
        plane.replicas[0].machine.notice.set_result(600)
        await wait_until(
            lambda: any(link.load.remaining_s < 600 for link in plane.worker.dispatcher.balancer.links)
        )
        options = {"json": build_body(endpoint, **fields), "headers": {"x-api-key": API_KEY}}
        async with aiohttp.request("POST", f"http://{plane.address}{PATHS[endpoint]}", **options) as response:
            assert response.status == expected_status
