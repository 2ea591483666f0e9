"""Planned changes to a router, under load from the official SDK with its retries off."""

import asyncio
import contextlib
import itertools
from pathlib import Path

import openai
import pytest
import yaml

from tests.audit.record import Request
from tests.audit.signals import SignalInjector
from tests.support.cluster import start_cluster, wait_until

CLIENT_COUNT = 24
SCENARIO = {"service": {"min_ready_replicas": 4}}

pytestmark = [pytest.mark.scenario, pytest.mark.filterwarnings("ignore::DeprecationWarning")]


def create_client(cluster, api_key):
    return openai.AsyncOpenAI(base_url=cluster.router_urls[0] + "/v1", api_key=api_key, max_retries=0)


def count_accepting_routers(cluster, api_key):
    router_count = 0
    for url in cluster.router_urls:
        with contextlib.suppress(openai.AuthenticationError):
            openai.OpenAI(base_url=url + "/v1", api_key=api_key, max_retries=0).models.list()
            router_count += 1
    return router_count


async def check_answer(client, model, request):
    response = await client.completions.create(
        model=model,
        prompt=request.prompt,
        max_tokens=request.max_tokens,
        stream=request.is_streaming,
        extra_headers={"Idempotency-Key": request.request_id},
    )
    parts = [part async for part in response] if request.is_streaming else [response]
    assert "".join(part.choices[0].text for part in parts) == request.compute_expected_texts()["content"]
    assert parts[-1].choices[0].finish_reason == "length"


@contextlib.asynccontextmanager
async def send_load(cluster, api_key):
    """Send requests back to back on kept-alive connections. Any failure is raised."""
    indexes, stopped = itertools.count(), asyncio.Event()

    async def send_requests(client):
        while not stopped.is_set():
            index = next(indexes)
            request = Request(f"id-{index}", f"prompt {index}", 1 + index % 40, is_streaming=index % 3 > 0)
            await check_answer(client, cluster.model, request)

    async with create_client(cluster, api_key) as client, asyncio.TaskGroup() as tasks:
        for _ in range(CLIENT_COUNT):
            tasks.create_task(send_requests(client))
        await asyncio.sleep(2)
        yield
        await asyncio.sleep(2)
        stopped.set()
    assert next(indexes) > 2 * CLIENT_COUNT


async def test_router_restart_fails_no_request(tmp_path):
    with (
        start_cluster(tmp_path, SCENARIO, "--set", "routers.*.worker_count=2") as cluster,
        contextlib.closing(SignalInjector(cluster)) as injector,
    ):
        async with send_load(cluster, cluster.api_key):
            for _ in range(5):
                await injector.replace_router(0)


async def test_api_key_rotation_takes_effect_live(tmp_path):
    with start_cluster(tmp_path, SCENARIO) as cluster:
        keys_file = Path(yaml.safe_load(cluster.config_file.read_text())["security"]["api_keys_file"])
        assert cluster.run_command("keys", "add").returncode == 0
        new_key = keys_file.read_text().split()[-1]
        assert new_key != cluster.api_key
        wait_until(
            lambda: count_accepting_routers(cluster, new_key) == 2, "the new key to be accepted", timeout_s=10
        )

        async with create_client(cluster, cluster.api_key) as old_client, send_load(cluster, new_key):
            long_request = Request("long", "prompt", 450)
            open_stream = asyncio.create_task(check_answer(old_client, cluster.model, long_request))
            result = await asyncio.to_thread(cluster.run_command, "keys", "remove", cluster.api_key[-8:])
            assert result.returncode == 0, result.stderr
            await asyncio.to_thread(
                wait_until,
                lambda: count_accepting_routers(cluster, cluster.api_key) == 0,
                "the old key to be refused",
                10,
            )
            await open_stream
