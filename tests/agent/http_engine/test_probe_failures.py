"""A request of a probe that fails once changes no trait."""

import pytest
from aiohttp import web

from spotmesh.agent.http_engine import engine as engine_module
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import ParsingServer


class FailingServer(ParsingServer):
    failed_index = None
    status = 502
    request_count = 0

    async def _handle_request(self, request):
        self.request_count += 1
        if self.request_count - 1 == self.failed_index:
            return web.Response(status=self.status)
        if request.path == "/v1/models":
            return web.json_response({"data": [{"owned_by": "vllm", "max_model_len": self.max_model_len}]})
        return await super()._handle_request(request)


async def probe_server(**options):
    server = FailingServer(is_vllm=True, has_abort_endpoints=True)
    vars(server).update(options)
    async with server.serve() as url, attach_engine(url) as engine:
        return server.request_count, (engine.traits, engine.response_shapes, engine.max_model_len)


@pytest.mark.parametrize("status", [404, 502])
async def test_no_single_error_changes_what_the_probes_conclude(monkeypatch, status):
    monkeypatch.setattr(engine_module, "POLL_INTERVAL_S", 0)
    request_count, expected = await probe_server()
    for index in range(request_count):
        assert (await probe_server(failed_index=index, status=status))[1] == expected, index


async def test_missing_tokenizer_is_not_probed_again_for_each_parser():
    class ServerWithoutTokenizer(FailingServer):
        async def _handle_request(self, request):
            if request.path != "/tokenize":
                return await super()._handle_request(request)
            texts.append((await request.json())["content"])
            return web.Response(status=404)

    texts = []
    async with ServerWithoutTokenizer(is_vllm=True).serve() as url, attach_engine(url) as engine:
        assert not engine.traits.has_tokenizer
    assert 0 < len(set(texts)) <= 2
