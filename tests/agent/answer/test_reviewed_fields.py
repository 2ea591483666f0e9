"""A field that nobody has reviewed cannot steer vLLM, SGLang or llama.cpp."""

import pytest
from aiohttp import web

from spotmesh.agent.answer.reviewed_fields import ANSWER_FIELDS, IGNORED_CONTROLS, REFUSED_CONTROLS
from spotmesh.protocol.load import Workload
from spotmesh.protocol.resumability import READ_FIELDS
from tests.agent.cache.test_isolation import create_generation, send_request
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import ParsingServer

ENDPOINTS = ["chat", "completions", "responses"]


class NamedServer(ParsingServer):
    def __init__(self, server_name):
        super().__init__(is_vllm=True, script="So it is")
        self.server_name = server_name

    async def _handle_request(self, request):
        if request.path == "/v1/models":
            return web.json_response({"data": [{"owned_by": self.server_name}]})
        return await super()._handle_request(request)


@pytest.mark.parametrize(
    ("server_name", "is_passed"), [("vllm", False), ("sglang", False), ("llamacpp", False), ("other", True)]
)
async def test_unknown_field_reaches_only_a_server_that_has_not_been_reviewed(server_name, is_passed):
    server = NamedServer(server_name)
    async with server.serve() as url, attach_engine(url) as engine:
        for endpoint in ENDPOINTS:
            fields = await send_request(server, engine, endpoint, Workload(9), top_k=3, kv_block_ids=[7])
            assert (fields["top_k"], "kv_block_ids" in fields) == (3, is_passed)


async def test_allowed_fields_pass_but_cannot_replace_the_cache_salt():
    sent = {"top_h": 0.5, "priority": 3, "mm_processor_kwargs": {"fps": 1}}
    server = NamedServer("vllm")
    async with server.serve() as url, attach_engine(url, allowed_fields=(*sent, "cache_salt")) as engine:
        for endpoint in ENDPOINTS:
            fields = await send_request(server, engine, endpoint, Workload(9), cache_salt="salt", **sent)
            assert {name: fields[name] for name in sent} == sent
            assert fields["cache_salt"] != "salt"


@pytest.mark.parametrize("name", ["mm_processor_kwargs", "media_io_kwargs", "images_config"])
async def test_options_of_the_media_processor_are_refused(name):
    server = NamedServer("other")
    async with server.serve() as url, attach_engine(url) as engine:
        engine.start(generation := create_generation("chat", Workload(9), **{name: {"min_pixels": 10**10}}))
        status, body = await generation.outcome
    assert (status, body["error"]["param"]) == (400, name)


def test_fields_that_decide_resumability_reach_the_server():
    only_of_messages = {"stop_sequences", "output_format", "output_config"}
    assert READ_FIELDS - only_of_messages <= ANSWER_FIELDS
    assert ANSWER_FIELDS.isdisjoint(IGNORED_CONTROLS | REFUSED_CONTROLS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="carried-15: the allowlist knows three servers")
async def test_unknown_control_does_not_reach_an_unrecognized_server():
    server = NamedServer("other")
    async with server.serve() as url, attach_engine(url) as engine:
        assert "kv_block_ids" not in await send_request(server, engine, "chat", Workload(9), kv_block_ids=[7])
