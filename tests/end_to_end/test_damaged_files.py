"""Every role serves on while the files that it has read are removed, truncated or corrupted."""

import asyncio
import itertools
import json
import os
import signal

import httpx2
import pytest

from tests.support.service import API_KEY, MODEL, Release, Service
from tests.support.store_members import wait_until

RELEASE = Release("current")
TOKEN_COUNT = 5
FILE_NAMES = (
    "tls/node.crt",
    "tls/node.key",
    "tls/ca.crt",
    "secrets/cluster-token",
    "secrets/admin-token",
    "current.yaml",
)
"""The keys file is missing here because its removal revokes the keys."""
DAMAGES = (
    lambda path, content: path.unlink(),
    lambda path, content: path.write_bytes(content[: len(content) // 2]),
    lambda path, content: path.write_bytes(b"\xff" + content[::-1]),
)

pytestmark = [pytest.mark.scenario, pytest.mark.filterwarnings("ignore::DeprecationWarning")]


async def stream_answer(url):
    body = {"model": MODEL, "prompt": "Hello", "max_tokens": TOKEN_COUNT, "stream": True}
    headers = {"Authorization": f"Bearer {API_KEY}", "Idempotency-Key": os.urandom(16).hex()}
    async with httpx2.AsyncClient(verify=False, timeout=60) as client:
        reply = await client.post(f"{url}/v1/completions", json=body, headers=headers)
    assert reply.status_code == 200 and reply.text.endswith("data: [DONE]\n\n"), reply.text
    assert '"error"' not in reply.text


async def test_no_process_ends_and_no_stream_breaks(tmp_path):
    async with Service(tmp_path, RELEASE, 1, 0) as service:
        service.config |= {"min_ready_replicas": 2}
        service.config["replica"]["load_time_s"] = 1
        # With a limit, routers keep a connection to each other's admin port.
        (tmp_path / "secrets/api-keys").write_text(f"{API_KEY} requests_per_minute=1000000")
        await service.start_all_processes(RELEASE)
        await service.wait_for_status(lambda status: status["health"] == "healthy")
        processes = service.processes | service.machines
        urls, stopped = service.list_router_urls(), asyncio.Event()

        def count_reloads():
            logs = ((tmp_path / f"logs/{name}.current.log").read_text() for name in processes)
            return min(text.count("SIGHUP: ") for text in logs)

        async def send_load(url):
            while not stopped.is_set():
                await stream_answer(url)

        async def check_service():
            await asyncio.gather(*map(stream_answer, urls))
            for role, names in service.entries.items():
                for name in names:
                    await wait_until(lambda role=role, name=name: service.fetch(role, name, "/status"), 60)
            assert {name: process.poll() for name, process in processes.items()} == dict.fromkeys(processes)

        async with asyncio.TaskGroup() as tasks:
            for url in urls:
                tasks.create_task(send_load(url))
            for file_name, damage in itertools.product(FILE_NAMES, DAMAGES):
                content = (path := tmp_path / file_name).read_bytes()
                damage(path, content)
                await check_service()
                expected_count = count_reloads() + 1
                for process in processes.values():
                    process.send_signal(signal.SIGHUP)
                await wait_until(lambda count=expected_count: asyncio.sleep(0, count_reloads() >= count), 60)
                await check_service()
                path.write_bytes(content)
            stopped.set()

        # A new worker needs none of the files either.
        contents = {tmp_path / name: (tmp_path / name).read_bytes() for name in FILE_NAMES}
        for path in contents:
            path.unlink()
        (worker_pid,) = json.loads(await service.fetch("router", "router-1", "/status"))["worker_pids"]
        os.kill(worker_pid, signal.SIGKILL)

        async def has_new_worker():
            status = json.loads(await service.fetch("router", "router-1", "/status") or "{}")
            return status.get("health") == "healthy" and status["worker_pids"] != [worker_pid]

        await wait_until(has_new_worker, 120)
        await check_service()
        for path, content in contents.items():
            path.write_bytes(content)
        await service.wait_for_status(lambda status: status["health"] == "healthy")
        assert not [path for path in tmp_path.glob("logs/*") if "Traceback" in path.read_text()]
