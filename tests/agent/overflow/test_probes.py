"""What an overflow agent concludes about its endpoint, and what it sends there."""

import asyncio
import time
import types

import pytest
from aiohttp import web

from spotmesh.agent.overflow import cache_probe
from spotmesh.agent.probe import IDLE_PROBE_INTERVAL_S, Prober
from spotmesh.protocol.load import Workload
from tests.agent.cache.test_isolation import send_request
from tests.agent.http_engine.fidelity import PATHS, build_body, run_attempts
from tests.agent.http_engine.harness import attach_engine, open_engine, wait_until
from tests.agent.overflow.test_engine import SCRIPT, attach_hosted_engine, create_hosted_engine
from tests.support.parsing_server import ParsingServer


class Endpoint(ParsingServer):
    """Its cache saves a second of simulated time."""

    reads_salt = reports_cache = True
    now = 0.0
    backend_count = 1
    """They have a cache each, and take requests in turn."""
    request_count = 0

    def __init__(self, **options):
        super().__init__(is_vllm=True, script=SCRIPT)
        self.failures = {}
        """The statuses of the next requests that have this text in their path or body."""
        self._prompts = set()
        vars(self).update(options)

    async def _handle_request(self, request):
        text = request.path + await request.text()
        for pattern, statuses in self.failures.items():
            if pattern in text and statuses:
                return web.Response(status=statuses.pop(0))
        return await super()._handle_request(request)

    def create_answer(self, path, fields):
        self.request_count += 1
        backend_index = self.request_count % self.backend_count
        prompt = backend_index, str(fields.get("messages")), self.reads_salt and fields.get("cache_salt")
        is_cached = prompt in self._prompts
        self._prompts.add(prompt)
        self.now += 0.1 if is_cached else 1.1
        self.cached_count = len(self._encode_prompt(fields)) * is_cached if "messages" in fields else None
        self.cached_count = self.cached_count if self.reports_cache else None
        return super().create_answer(path, fields)


@pytest.mark.parametrize(
    "failures",
    [
        {"continuous_usage_stats": [502]},
        {"continuous_usage_stats": [400] * 99},
        {"cache_salt": [502, 502]},
        {"cache_salt": [400]},
    ],
)
@pytest.mark.parametrize("allow_shared_cache", [False, True])
async def test_salt_is_sent_unless_the_endpoint_keeps_rejecting_it(tmp_path, failures, allow_shared_cache):
    server = Endpoint(failures={pattern: list(statuses) for pattern, statuses in failures.items()})
    async with (
        server.serve() as url,
        attach_hosted_engine(tmp_path, url, allow_shared_cache=allow_shared_cache) as engine,
    ):
        assert "cache_salt" in await send_request(server, engine, "chat", Workload(9), cache_salt="a")


@pytest.mark.parametrize(
    ("options", "expected_cause"),
    [
        ({"failures": {"cache_salt": [400] * 999}}, "rejects cache_salt"),
        ({"reads_salt": False}, "ignores cache_salt"),
        ({"reads_salt": False, "max_model_len": 500}, "ignores cache_salt"),
        ({"reads_salt": False, "reports_cache": False}, "ignores cache_salt"),
        ({"reads_salt": False, "backend_count": 2}, "ignores cache_salt"),
        ({"reads_salt": False, "backend_count": 15}, "ignores cache_salt"),
        ({"reads_salt": False, "reports_cache": False, "backend_count": 4}, "ignores cache_salt"),
    ],
)
async def test_endpoint_with_a_shared_cache_is_used_only_if_that_is_allowed(
    tmp_path, monkeypatch, options, expected_cause
):
    server = Endpoint(**options)
    if not server.reports_cache:
        monkeypatch.setattr(cache_probe, "time", types.SimpleNamespace(monotonic=lambda: server.now))
    async with server.serve() as url:
        engine = create_hosted_engine(tmp_path, url)
        readiness = asyncio.create_task(engine.wait_until_ready())
        await wait_until(lambda: readiness.done() or engine.last_error)
        assert readiness.cancel() and expected_cause in engine.last_error
        await engine.close()
        async with attach_hosted_engine(tmp_path, url, allow_shared_cache=True) as engine:
            assert (await run_attempts(engine, "chat", build_body("chat"))).text == SCRIPT


@pytest.mark.parametrize("endpoint", ["chat", "completions", "responses"])
async def test_client_cannot_steer_the_operators_account(tmp_path, endpoint):
    server, fields = Endpoint(), {"models": ["large"], "service_tier": "priority", "store": True, "top_k": 3}
    async with server.serve() as url, attach_hosted_engine(tmp_path, url) as engine:
        sent_fields = await send_request(server, engine, endpoint, Workload(9), **fields)
    assert [name for name in fields if sent_fields.get(name)] == ["top_k"]


async def test_endpoint_that_ignores_a_prefill_gets_none(tmp_path):
    class IgnoringEndpoint(Endpoint):
        def create_answer(self, path, fields):
            return super().create_answer(path, fields | {"continue_final_message": False})

    body, server = build_body("messages"), IgnoringEndpoint()
    body["messages"] = [*body["messages"], {"role": "assistant", "content": "So"}]
    async with (
        server.serve() as url,
        attach_hosted_engine(tmp_path, url) as hosted,
        attach_engine(url) as engine,
    ):
        server.requests.clear()
        await run_attempts(hosted, "messages", body, 1)
        status, reply = (await run_attempts(engine, "messages", body, 1)).outcome.result()
    assert status == 400 and "prefill" in reply["error"]["message"] and not server.requests


@pytest.mark.parametrize(
    ("endpoint", "status", "expected_count"),
    [("completions", 403, 0), ("completions", 429, 1), ("chat", 403, 1)],
)
async def test_only_a_path_that_the_key_lacks_is_refused_without_lowering_the_limit(
    tmp_path, endpoint, status, expected_count
):
    server, open_counts = Endpoint(), []
    async with (
        server.serve() as url,
        attach_hosted_engine(tmp_path, url, on_refusal=open_counts.append) as engine,
    ):
        server.failures = {PATHS[endpoint]: [status]}
        await run_attempts(engine, endpoint, build_body(endpoint), 1)
    assert len(open_counts) == expected_count


def test_idle_probe_leaves_a_path_that_the_key_lacks():
    probes = []
    meter = types.SimpleNamespace(
        is_measuring=False, speed=1, record_start=lambda *_: None, record_end=lambda *_: None
    )
    prober = Prober(
        types.SimpleNamespace(meter=meter, engine=types.SimpleNamespace(start=probes.append)), "coder"
    )
    for index in range(2):
        prober.run_tick(time.monotonic() + 2 * (index + 1) * IDLE_PROBE_INTERVAL_S)
        probes[-1].cut("unavailable")
    assert [probe.request.endpoint for probe in probes] == ["completions", "chat"]


async def test_llama_cpp_endpoint_gets_the_fields_that_it_obeys(tmp_path):
    body = build_body("chat", response_format={"type": "json_object"})
    async with open_engine(has_timings=True) as (server, _):
        generate_reply = server._generate_reply
        server._generate_reply = lambda request: generate_reply(request | {"timings_per_token": True})
        async with attach_hosted_engine(tmp_path, server.url) as engine:
            await run_attempts(engine, "chat", body, 1)
    assert server.requests[-1]["response_format"]["schema"] == {"type": "object"}
