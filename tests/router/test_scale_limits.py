"""Work and resources of a router that grow with the size of prompts, or the number of clients or keys."""

import asyncio
import contextlib
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from spotmesh.protocol.json_scanner import JsonScanner
from spotmesh.protocol.key_usage import KeyUsage
from spotmesh.router.auth.api_keys import read_keys_file
from spotmesh.router.auth.key_reloader import MAX_KEYS_PER_MESSAGE
from spotmesh.router.process import limit_exchange
from tests.support.data_plane import format_request, start_data_plane, wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stress-1: admission follows the body's scan")
async def test_overloaded_worker_refuses_a_large_prompt_without_scanning_it(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        plane.worker.dispatcher.admission.poller.get_wait_s = lambda _: 1.0
        with patch.object(JsonScanner, "scan_part", autospec=True, side_effect=JsonScanner.scan_part) as scan:
            reply = await plane.exchange(format_request({"prompt": "x" * 300_000}))
    if b"router_overloaded" not in reply:
        pytest.fail(f"expected router_overloaded, got {reply[:200]!r}")
    assert sum(len(call.args[1]) for call in scan.call_args_list) == 0


@pytest.mark.xfail(
    strict=True,
    raises=(AssertionError, ConnectionResetError),
    reason="stress-2: idle connections are not evicted",
)
async def test_idle_connections_do_not_lock_out_a_new_client(tmp_path):
    request = format_request({"prompt": "a", "max_tokens": 1, "stream": True}, closes=False)
    async with start_data_plane(tmp_path, limits={"max_connections_per_worker": 3}) as plane:
        await wait_until(lambda: plane.supervisor.report.connection_count == 0)
        with contextlib.ExitStack() as stack:
            for _ in range(3):
                reader, writer = await plane.connect()
                stack.callback(writer.close)
                writer.write(request)
                await asyncio.wait_for(reader.readuntil(b"\r\n0\r\n\r\n"), 30)
            reader, writer = await plane.connect()
            stack.callback(writer.close)
            writer.write(request)
            status_line = await reader.readline()
    assert status_line == b"HTTP/1.1 200 OK\r\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stress-3: a snapshot is one unbounded message")
async def test_periodic_snapshot_of_rate_limits_reaches_workers_in_bounded_messages(monkeypatch):
    monkeypatch.setattr(limit_exchange, "SNAPSHOT_INTERVAL_S", 0)
    config = SimpleNamespace(security=None, routers={"own": SimpleNamespace(admin_address="127.0.0.1:1")})
    messages, found_rate_limit = asyncio.Queue(), asyncio.Event()
    exchange = limit_exchange.LimitExchange(config, "own", messages.put_nowait)
    for batch_index in range(10):
        key_ids = range(batch_index * MAX_KEYS_PER_MESSAGE, (batch_index + 1) * MAX_KEYS_PER_MESSAGE)
        exchange.add_worker_usages({key_id: KeyUsage(1, 0, 1, 1) for key_id in key_ids})
        await messages.get()
    found_rate_limit.set()
    task = asyncio.create_task(exchange.run(found_rate_limit))
    level_count = len((await messages.get()).levels)
    task.cancel()
    await asyncio.wait([task])
    assert level_count <= MAX_KEYS_PER_MESSAGE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stress-5: each reload reads the whole file")
def test_unchanged_keys_file_is_not_read_at_every_reload(tmp_path):
    path, reload_count = tmp_path / "keys", 10
    path.write_text("".join(f"api-key-for-tests-{index:08}\n" for index in range(1000)))
    os.utime(path, (0, 0))
    keys_file = read_keys_file(str(path))
    with patch.object(Path, "read_bytes", autospec=True, side_effect=Path.read_bytes) as read_bytes:
        for _ in range(reload_count):
            keys_file.reload()
    assert read_bytes.call_count < reload_count
