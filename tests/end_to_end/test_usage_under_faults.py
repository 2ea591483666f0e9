"""The records' totals equal the clients' own while replicas, a whole router and the leader are killed."""

import asyncio
import collections
import csv
import itertools
import os
import signal

import httpx2
import openai
import pytest

from spotmesh.client.transport import AsyncResumingTransport
from spotmesh.config.usage_records import UsageRecordsConfig
from tests.support.data_plane import wait_until
from tests.support.service import API_KEY, MODEL, Release, Service
from tests.support.usage import read_totals

CLIENT_COUNT = 12
RELEASE = Release("current")

pytestmark = [pytest.mark.scenario, pytest.mark.filterwarnings("ignore::DeprecationWarning")]


async def send_requests(client, tenant, usage_by_id, stopped):
    """A client without the transport loses its answer with its router. It then has no usage to compare."""
    for index in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count()):
        fields = {
            "model": MODEL,
            "prompt": f"{tenant} {index}",
            "max_tokens": 1 + index * 7 % 40,
            "user": tenant,
        }
        try:
            if index % 3:
                options = {"stream": True, "stream_options": {"include_usage": True}}
                reply = [event async for event in await client.completions.create(**fields, **options)][-1]
            else:
                reply = await client.completions.create(**fields)
        except (openai.APIError, httpx2.TransportError):
            await asyncio.sleep(0.2)
        else:
            usage_by_id[reply.id] = (tenant, reply.usage.prompt_tokens, reply.usage.completion_tokens)


async def test_totals_equal_the_clients_own(tmp_path):
    usage_config = UsageRecordsConfig(str(tmp_path / "usage"))
    usage_by_id, stopped = {}, asyncio.Event()
    async with Service(tmp_path, RELEASE, 0, 0) as service, asyncio.TaskGroup() as tasks:
        service.config["usage_records"] = {"output_directory": "usage", "buffer_directory": str(tmp_path)}
        service.config["replica"]["load_time_s"] = 2
        (tmp_path / "secrets/api-keys").write_text(f"{API_KEY} name=acme\n")
        await service.start_all_processes(RELEASE)
        status = await service.wait_for_status(lambda status: status["ready_replicas"] >= 4)
        urls = service.list_router_urls()
        for index in range(CLIENT_COUNT):
            transport = AsyncResumingTransport(urls) if index % 2 else httpx2.AsyncHTTPTransport()
            http_client = await service._stack.enter_async_context(httpx2.AsyncClient(transport=transport))
            client = openai.AsyncOpenAI(
                base_url=f"{urls[index // 2 % 2]}/v1", api_key=API_KEY, max_retries=0, http_client=http_client
            )
            tasks.create_task(send_requests(client, f"tenant-{index}", usage_by_id, stopped))

        async def wait_for_answers():
            min_count = len(usage_by_id) + 3 * CLIENT_COUNT
            await wait_until(lambda: len(usage_by_id) >= min_count, 120)

        await wait_for_answers()
        next(iter(service.machines.values())).kill()
        service.processes[status["leader"]].kill()
        for name in service.entries["router"]:
            await wait_for_answers()
            os.killpg(service.processes[name].pid, signal.SIGKILL)
            service.processes[name].wait()
            await service.start_processes(RELEASE, "router", [name])
        await wait_for_answers()
        stopped.set()
        await wait_until(lambda: not tasks._tasks, 120)
        await asyncio.gather(*map(service.stop_process, service.entries["router"]))
        bill = service.run_command(RELEASE, "usage", "usage", "--by", "key_name,tenant,outcome")

    totals = read_totals(usage_config)
    completed = {
        record.id: (record.tenant, record.prompt_tokens, record.completion_tokens)
        for record in totals.records.values()
        if record.outcome == "completed"
    }
    assert completed.items() >= usage_by_id.items()
    # A record precedes its completion marker, so each kill may fall between the two.
    assert len(completed) - len(usage_by_id) <= len(service.entries["router"])
    assert sum(losses.interrupted_count for losses in totals.losses.values()) > 0
    assert (totals.list_open_workers(), totals.damaged_line_count) == ({}, 0)
    expected_counts = collections.Counter()
    for tenant, _, completion_tokens in completed.values():
        expected_counts["acme", tenant] += completion_tokens
    rows = [row for row in csv.DictReader(bill.splitlines()) if row["outcome"] == "completed"]
    assert {
        (row["key_name"], row["tenant"]): int(row["completion_tokens"]) for row in rows
    } == expected_counts
    print(
        len(usage_by_id),
        "answers,",
        len(completed),
        "records,",
        expected_counts.total(),
        "tokens",
        totals.losses,
    )
