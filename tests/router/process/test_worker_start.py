"""A worker that cannot start costs its siblings nothing, and the router says why."""

import asyncio
import contextlib
import errno
import os
import signal
import sys
from multiprocessing.context import SpawnProcess
from pathlib import Path

import uvloop
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.protocol.traffic import build_router_status
from spotmesh.router.process.supervisor import Supervisor
from spotmesh.runtime.certificates import create_authority
from tests.support.data_plane import create_config, wait_until

TIMEOUT_S = 120


@contextlib.asynccontextmanager
async def run_supervisor(config, loop_factory=uvloop.new_event_loop):
    supervisor = Supervisor(config, "router", loop_factory)
    task = asyncio.create_task(supervisor.run())
    try:
        yield supervisor
    finally:
        task.cancel()
        await task


async def wait_for_workers(pool, worker_count):
    def are_listening():
        return sum(report.is_listening for report in pool.reports.values()) == worker_count

    await wait_until(are_listening, TIMEOUT_S)
    return pool.get_pids()


async def test_failed_fork_spares_the_siblings_and_is_retried(tmp_path, monkeypatch):
    def fail_start(_):
        raise OSError(errno.EAGAIN, "Resource temporarily unavailable")

    async with run_supervisor(create_config(tmp_path, router={"worker_count": 2})) as supervisor:
        killed_pid, sibling_pid = await wait_for_workers(supervisor._pool, 2)
        with monkeypatch.context() as patch:
            patch.setattr(SpawnProcess, "start", fail_start)
            os.kill(killed_pid, signal.SIGKILL)
            await wait_until(lambda: "temporarily unavailable" in (supervisor._get_unready_reason() or ""))
        assert sibling_pid in await wait_for_workers(supervisor._pool, 2)
        assert "cannot start" not in (supervisor._get_unready_reason() or "")


async def test_worker_starts_without_the_working_directory(tmp_path, monkeypatch):
    (directory := tmp_path / "release").mkdir()
    monkeypatch.chdir(directory)
    directory.rmdir()
    async with run_supervisor(create_config(tmp_path, router={"worker_count": 1})) as supervisor:
        assert await wait_for_workers(supervisor._pool, 1)


async def test_sighup_during_the_start_ends_no_worker(tmp_path):
    async with run_supervisor(create_config(tmp_path, router={"worker_count": 1})) as supervisor:
        (pid,) = await wait_until(supervisor._pool.get_pids)
        os.kill(pid, signal.SIGHUP)
        assert await wait_for_workers(supervisor._pool, 1) == [pid]


async def test_sigint_during_the_start_logs_no_traceback(tmp_path, capfd):
    async with run_supervisor(create_config(tmp_path, router={"worker_count": 1})) as supervisor:
        (pid,) = await wait_until(supervisor._pool.get_pids)
        # Before the interpreter has its handler, the signal would end the process silently.
        await wait_until(lambda: "spawn_main" in Path(f"/proc/{pid}/cmdline").read_text(), TIMEOUT_S)
        await wait_until(lambda: "msgspec" in Path(f"/proc/{pid}/maps").read_text(), TIMEOUT_S)
        os.kill(pid, signal.SIGINT)
        await wait_until(lambda: pid not in supervisor._pool.get_pids(), TIMEOUT_S)
    assert "Traceback" not in capfd.readouterr().err


def create_loop_without_buffer():
    def fail_allocation(*_):
        raise ConfigError("no room for the buffer")

    sys.modules["spotmesh.router.process.worker"].Dispatcher = fail_allocation
    return uvloop.new_event_loop()


async def test_status_has_the_cause_of_a_failed_start(tmp_path, caplog):
    config = create_config(tmp_path, router={"worker_count": 1})
    async with run_supervisor(config, create_loop_without_buffer) as supervisor:

        def is_reported():
            status = build_router_status("r", [supervisor._traffic])
            return "no room for the buffer" in (status.unready_reason or "")

        await wait_until(lambda: supervisor._traffic.reports and is_reported(), TIMEOUT_S)
    assert "no room for the buffer" in caplog.text


async def test_worker_that_dies_before_it_reads_large_arguments_does_not_block(tmp_path, monkeypatch):
    node = create_authority(tmp_path).issue_node_certificate("node", [])
    Path(node.ca_file).write_bytes(b"# comment\n" * 20_000 + Path(node.ca_file).read_bytes())
    config = create_config(tmp_path, router={"worker_count": 1})
    monkeypatch.setattr("multiprocessing.spawn._python_exe", b"/bin/false")
    monkeypatch.setattr("multiprocessing.resource_tracker.ensure_running", lambda: None)
    monkeypatch.setattr("multiprocessing.resource_tracker.getfd", lambda: 2)
    async with run_supervisor(replace(config, security=replace(config.security, tls=node))) as supervisor:
        await wait_until(lambda: "worker 0 ended" in supervisor._get_unready_reason())
