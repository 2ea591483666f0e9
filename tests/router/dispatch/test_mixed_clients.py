"""Seeded malformed, extreme, pipelined and cancelled requests, beside another key's healthy streams."""

import asyncio
import contextlib
import copy
import json
import random
import socket
import ssl

import aiohttp
import msgspec
import pytest

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.config.base import split_address
from spotmesh.config.engine import EngineConfig
from spotmesh.router.directory import DirectoryUpdate
from spotmesh.router.process.siblings import Sibling
from spotmesh.router.process.worker import Worker
from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import attach_link
from tests.support.data_plane import (
    API_KEY,
    MODEL,
    OTHER_API_KEY,
    SupervisorEnd,
    format_request,
    start_data_plane,
    wait_until,
)
from tests.support.model_server import ANSWER, ModelServer

PATH = "/v1/chat/completions"
CHAT = {"model": MODEL, "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 100, "stream": True}
EXTREME_VALUES = [
    *(b"[" * depth + b"]" * depth for depth in (127, 128, 980, 100_000)),
    *(b"9" * digit_count for digit_count in (20, 400, 4300)),
    *(b"1e999", b"-1", b"null", b"{}", b'"\xff"', rb'"\ud83d"', b'"%b"' % (b"a" * 300_000)),
    b"[%b]" % b",".join([b"[[[]]]"] * 70_000),
]
FIELD_NAMES = [
    b"extra",
    b"n",
    b"max_tokens",
    b"user",
    b"stop",
    b"tools",
    b"prompt_cache_key",
    b"stream_options",
]
HEADERS = [
    "",
    "Connection: Upgrade\r\nUpgrade: h2c\r\n",
    "Expect: 100-continue\r\n",
    "Idempotency-Key: a\r\n",
]


def generate_request(rng):
    if rng.random() < 0.1:
        fields = b"".join(b"%x:\r\n" % index for index in range(rng.choice([0, 0, 9000])))
        return b"GET /healthz HTTP/1.1\r\n%b\r\n" % fields
    body = json.dumps(CHAT | {"stream": rng.random() < 0.5}).encode()
    if rng.random() < 0.6:
        body = b'%b,"%b":%b}' % (body[:-1], rng.choice(FIELD_NAMES), rng.choice(EXTREME_VALUES))
    request = format_request(body, headers=rng.choice(HEADERS), path=PATH, closes=False)
    offset = rng.randrange(len(request))
    variants = [request, request[:offset], request[:offset] + rng.randbytes(3) + request[offset:]]
    return rng.choices(variants, [8, 1, 1])[0]


async def send_bad_requests(address, context, rng):
    for _ in range(25):
        data = b"".join(generate_request(rng) for _ in range(rng.choice([1, 1, 1, 3, 20])))
        duration_s, is_reset = rng.uniform(0, 0.2), rng.random() < 0.5
        reader, writer = await asyncio.open_connection(*split_address(address), ssl=context)
        writer.write(data)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(reader.read(), duration_s)
        (writer.transport.abort if is_reset else writer.close)()


async def read_answer(url, context):
    headers = {"Authorization": f"Bearer {OTHER_API_KEY}"}
    async with aiohttp.request("POST", url, json=CHAT, headers=headers, ssl=context or True) as response:
        assert response.status == 200, await response.text()
        *events, end = [line[6:] async for line in response.content if line.startswith(b"data: ")]
    assert end == b"[DONE]\n"
    return "".join(
        each["delta"].get("content") or "" for event in events for each in json.loads(event)["choices"]
    )


async def start_sibling(plane):
    """Return a second worker, with its own copies of the shared sockets, as its process would have."""
    group = copy.copy(plane.worker._group)
    group.siblings = [Sibling(*(each.dup() for each in vars(sibling).values())) for sibling in group.siblings]
    worker, supervisor = Worker(plane.config, "router", 1, group), SupervisorEnd()
    own_socket, worker_socket = socket.socketpair()
    plane._start_task(worker.run(worker_socket))
    await attach_link(own_socket, load_credentials(plane.config.security), supervisor, is_dialer=False)
    await wait_until(lambda: supervisor.is_open)
    supervisor.send(ApiKeys(frozenset([API_KEY.encode(), OTHER_API_KEY.encode()])))
    supervisor.send(DirectoryUpdate([link.entry for link in plane.worker.dispatcher.links], []))
    await wait_until(lambda: len(worker.dispatcher.links) == len(plane.replicas) and worker._listener)
    return worker


@pytest.mark.parametrize("has_tls", [False, True])
@pytest.mark.parametrize("has_handoffs", [False, True])
async def test_bad_clients_harm_no_healthy_stream_and_leave_nothing_behind(
    tmp_path, caplog, monkeypatch, has_tls, has_handoffs
):
    def record_handoff(sibling, descriptor):
        handoff_results.append(send_connection(sibling, descriptor))
        return handoff_results[-1]

    handoff_results, send_connection = [], Sibling.send_connection
    monkeypatch.setattr(Sibling, "send_connection", record_handoff)
    authority, server = create_authority(tmp_path / "tls"), ModelServer(token_interval_s=0.01)
    tls = msgspec.to_builtins(authority.issue_server_certificate("router", ["127.0.0.1"]))
    context = ssl.create_default_context(cafile=authority.ca_file) if has_tls else None
    await server.start()
    # Everything shares one event loop, so the limits leave no reason to refuse a request on a busy machine.
    options = {
        "engines": [HttpEngine(EngineConfig(url=server.url), MODEL, "1") for _ in range(2)],
        "router": {"tls": tls if has_tls else None, "worker_count": 1 + has_handoffs},
        "replica": {"rated_streams": 1000, "tokens_per_s": 2, "first_token_s": 10},
        "ttft_target_s": 120,
    }
    async with server.server, start_data_plane(tmp_path, **options) as plane:
        workers = [plane.worker, await start_sibling(plane)] if has_handoffs else [plane.worker]
        for worker, load in zip(workers, (0.95, 0.1), strict=False):
            worker.dispatcher.admission.get_handoff_load = lambda load=load: load
            worker.dispatcher.admission.is_overloaded = lambda: False
        links = [set(worker.dispatcher.links) for worker in workers]
        url = f"{'https' if has_tls else 'http'}://{plane.address}{PATH}"
        bad_clients = asyncio.gather(
            *(send_bad_requests(plane.address, context, random.Random(seed)) for seed in range(8))
        )
        while not bad_clients.done():
            assert await asyncio.gather(*(read_answer(url, context) for _ in range(8))) == [ANSWER] * 8
        await bad_clients
        await wait_until(lambda: not any(worker._api.connections for worker in workers))
        await wait_until(lambda: not any(handle.replica.stream_count for handle in plane.replicas))
        assert [worker.dispatcher.links for worker in workers] == links
        assert any(link.last_received_id for link in links[-1])
        assert any(handoff_results) == has_handoffs
        for worker in workers:
            memory = worker._api.memory
            budgets = [memory.uploads, memory.keyless_requests, memory.open_requests, memory.unread_responses]
            assert {each.used_bytes for each in (*budgets, *memory.uploads.budgets_by_key_id.values())} == {0}
            assert not worker.dispatcher.streams and not worker.dispatcher.admission.shedder.open_count
            assert not worker.dispatcher.resumer.queued_count
            assert not any(link.streams for link in worker.dispatcher.links)
    assert not [record for record in caplog.records if record.name == "spotmesh.router.errors"]
