"""What operators promise their customers, while a replica, the leader and each router are killed.

The records' totals equal the clients' own. One key stays in its geography, under another name of the model.
Another floods both routers with token counts, and gets its limit.
"""

import asyncio
import collections
import csv
import itertools
import os
import signal
import time

import anthropic
import httpx2
import openai
import pytest

from spotmesh.client.transport import AsyncResumingTransport
from spotmesh.config.usage_records import UsageRecordsConfig
from tests.support.data_plane import wait_until
from tests.support.service import Release, Service
from tests.support.usage import read_lines, read_totals

CLIENT_COUNT = 12
RELEASE = Release("current")
ALIAS = "other-name"
REQUESTS_PER_MINUTE = 60

pytestmark = [pytest.mark.scenario, pytest.mark.filterwarnings("ignore::DeprecationWarning")]


async def send_requests(client, tenant, usage_by_id, stopped):
    """A client without the transport loses its answer with its router. It then has no usage to compare."""
    for index in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count()):
        fields = {
            "model": ALIAS,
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


async def count_tokens(client, outcomes, stopped):
    """Return after a refusal, so that the key has nothing left."""
    while True:
        try:
            reply = await client.messages.count_tokens(
                model=ALIAS, messages=[{"role": "user", "content": "x" * 40}]
            )
            outcomes[reply.input_tokens] += 1
        except anthropic.RateLimitError as error:
            outcomes[error.response.headers["x-ratelimit-limit-requests"]] += 1
            if stopped.is_set():
                return
        except (anthropic.APIConnectionError, anthropic.InternalServerError):
            pass
        await asyncio.sleep(0.2)


def add_key(service, *options):
    config_file = service.write_config(RELEASE)
    return service.run_command(RELEASE, "keys", "add", "--config", config_file, *options).strip()


async def test_totals_equal_the_clients_own(tmp_path):
    usage_config = UsageRecordsConfig(str(tmp_path / "usage"))
    usage_by_id, stopped = {}, asyncio.Event()
    async with Service(tmp_path, RELEASE, 0, 0) as service, asyncio.TaskGroup() as tasks:
        service.config["usage_records"] = {"output_directory": "usage", "buffer_directory": str(tmp_path)}
        service.config["replica"]["load_time_s"] = 2
        service.config["model_aliases"] = [ALIAS]
        service.config["regions"]["east"]["geography"] = "europe"
        service.config["round_trip_ms"] = {"europe": {"us": 2}}
        resident_key = add_key(service, "--name", "acme", "--geography", "europe")
        limited_key = add_key(service, "--requests-per-minute", str(REQUESTS_PER_MINUTE))
        await service.start_all_processes(RELEASE)
        status = await service.wait_for_status(lambda status: status["ready_replicas"] >= 4)
        urls = service.list_router_urls()
        for index in range(CLIENT_COUNT):
            transport = AsyncResumingTransport(urls) if index % 2 else httpx2.AsyncHTTPTransport()
            http_client = await service._stack.enter_async_context(httpx2.AsyncClient(transport=transport))
            client = openai.AsyncOpenAI(
                base_url=f"{urls[index // 2 % 2]}/v1",
                api_key=resident_key,
                max_retries=0,
                http_client=http_client,
            )
            tasks.create_task(send_requests(client, f"tenant-{index}", usage_by_id, stopped))
        count_outcomes, started_at = collections.Counter(), time.monotonic()
        for url in urls:
            counting_client = anthropic.AsyncAnthropic(base_url=url, api_key=limited_key, max_retries=0)
            await service._stack.enter_async_context(counting_client)
            tasks.create_task(count_tokens(counting_client, count_outcomes, stopped))

        async def wait_for_answers():
            min_count = len(usage_by_id) + 3 * CLIENT_COUNT
            await wait_until(lambda: len(usage_by_id) >= min_count, 120)

        await wait_for_answers()
        await wait_until(lambda: count_outcomes[str(REQUESTS_PER_MINUTE)], 120)
        next(machine for machine in service.machines.values() if "east" in machine.args).kill()
        service.processes[status["leader"]].kill()
        for name in service.entries["router"]:
            await wait_for_answers()
            os.killpg(service.processes[name].pid, signal.SIGKILL)
            service.processes[name].wait()
            await service.start_processes(RELEASE, "router", [name])
        await wait_for_answers()
        stopped.set()
        await wait_until(lambda: not tasks._tasks, 120)
        allowed_count = REQUESTS_PER_MINUTE * (1 + (time.monotonic() - started_at) / 60)
        await asyncio.gather(*map(service.stop_process, service.entries["router"]))
        bill = service.run_command(RELEASE, "usage", "usage", "--by", "key_name,tenant,outcome")

    # A router that forgot the usage at its restart, or ignored the other's, would admit 60 more.
    assert count_outcomes[10] == pytest.approx(allowed_count, abs=REQUESTS_PER_MINUTE / 2)
    print(count_outcomes, "of", allowed_count)
    totals = read_totals(usage_config)
    assert {record.region for record in totals.records.values() if record.key_name == "acme"} <= {
        "east",
        None,
    }
    completed = {
        record.id: (record.tenant, record.prompt_tokens, record.completion_tokens)
        for record in totals.records.values()
        if record.outcome == "completed" and record.key_name == "acme"
    }
    assert completed.items() >= usage_by_id.items()
    # A record precedes its completion marker, so each kill may fall between the two.
    assert len(completed) - len(usage_by_id) <= len(service.entries["router"])
    assert sum(losses.interrupted_count for losses in totals.losses.values()) > 0
    assert (totals.list_open_workers(), totals.add_lines(read_lines(usage_config))) == ({}, 0)
    expected_counts = collections.Counter()
    for tenant, _, completion_tokens in completed.values():
        expected_counts["acme", tenant] += completion_tokens
    rows = [
        row for row in csv.DictReader(bill.splitlines()) if row["outcome"] == "completed" and row["key_name"]
    ]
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
