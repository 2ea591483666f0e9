"""An exception in each background task of each role gives a restart, or an exit with that exception."""

import asyncio
import contextlib
import inspect
import pkgutil
import socket
from unittest.mock import AsyncMock

import pytest

from spotmesh.agent.service import serve_agent
from spotmesh.controller.service import serve_controller
from spotmesh.ledger.server import serve_ledger
from spotmesh.router.process.supervisor import serve_router
from spotmesh.router.process.worker import Worker
from spotmesh.runtime import tasks
from tests.support.data_plane import FakeMachine, create_config, wait_until
from tests.support.etcd import reserve_address
from tests.support.scripted_engine import ScriptedEngine

ROLES = {
    "agent": lambda config: serve_agent(config, FakeMachine("slot"), ScriptedEngine()),
    "controller": lambda config: serve_controller(config, "controller"),
    "ledger": lambda config: serve_ledger(config, next(iter(config.ledger.shards[0].servers))),
    "router": lambda config: serve_router(config, "router"),
}
RESTARTED_TASKS = [
    "agent.service:maintain_link",
    "agent.service:Agent._await_notice",
    "agent.service:Agent._report_periodically",
    "agent.service:Agent._run_ticks",
    "agent.replica:Replica.watch_memory",
    "controller.service:ConfigFollower.run",
    "controller.service:collect_cycles",
    "controller.service:StatusHistory.sample_periodically",
    "controller.service:StatusHistory.store_periodically",
    "ledger.server:collect_cycles",
    "ledger.server:Witness.run",
    "ledger.server:DiskRecord.run",
    "ledger.server:CloudClock.run",
    "router.directory:Directory._retry_slots",
    "router.directory:Directory._follow_value",
    "router.directory:Directory.follow_peers",
    "router.directory:Directory.follow_controller",
    "router.process.supervisor:ConfigFollower.run",
    "router.process.supervisor:ControllerLinks.maintain_link",
    "router.process.supervisor:IsolationMonitor.run",
    "router.process.supervisor:KeyGrants.follow_file",
    "router.process.supervisor:LimitExchange.run",
    "router.process.supervisor:PeerWeights.run",
    "router.process.supervisor:Supervisor._report_demand",
    "router.process.supervisor:Supervisor._serve_operators",
    "router.process.supervisor:Supervisor._track_dependencies",
]
ESSENTIAL_TASKS = [
    "agent.service:Agent._await_confirmation",
    "agent.service:Agent._supervise_engine",
    "controller.service:Observer.run",
    "controller.service:Reconfigurer.run_candidate",
    "ledger.server:ColdStartCheck.run",
    "ledger.server:OwnershipCheck.run",
    "ledger.service:LedgerService._monitor_state",
    "ledger.service:Forwarder.run",
    "ledger.service:ForwardedCommits.run",
    "ledger.service:Handover.run",
    "router.process.supervisor:WorkerPool.run",
]
CALL_COUNT = 10
"""More than the tasks that one function starts."""


class InjectedError(Exception):
    pass


@contextlib.asynccontextmanager
async def run_role_with_failing_task(directory, monkeypatch, task_name):
    """Yield the role's task, and one that ends after CALL_COUNT failures."""
    failures = asyncio.Semaphore(0)

    async def fail(*_):
        failures.release()
        raise InjectedError

    async def wait_for_failures():
        for _ in range(CALL_COUNT):
            await failures.acquire()

    async def run_no_workers(pool):
        await pool._stopping.wait()

    assert inspect.iscoroutinefunction(pkgutil.resolve_name(f"spotmesh.{task_name}"))
    monkeypatch.setattr(tasks, "MAX_RESTART_DELAY_S", 0.001)
    monkeypatch.setattr("spotmesh.router.process.worker_pool.WorkerPool.run", run_no_workers)
    monkeypatch.setattr("spotmesh.controller.service.create_providers", lambda _: asyncio.sleep(0, {}))
    monkeypatch.setattr(f"spotmesh.{task_name.replace(':', '.')}", fail)
    controller = {"address": reserve_address(), "admin_address": reserve_address()}
    config = create_config(directory, controllers={"controller": controller})
    role = asyncio.create_task(ROLES[task_name.partition(".")[0]](config))
    repeated = asyncio.create_task(wait_for_failures())
    try:
        await asyncio.wait([role, repeated], timeout=30, return_when=asyncio.FIRST_COMPLETED)
        yield role, repeated
    finally:
        role.cancel()
        repeated.cancel()
        await asyncio.wait([role, repeated])


@pytest.mark.parametrize("task_name", RESTARTED_TASKS)
async def test_task_is_logged_and_restarted(tmp_path, monkeypatch, caplog, task_name):
    async with run_role_with_failing_task(tmp_path, monkeypatch, task_name) as (role, repeated):
        assert not role.done(), role.exception()
        assert repeated.done() and "InjectedError" in caplog.text


@pytest.mark.parametrize("task_name", ESSENTIAL_TASKS)
async def test_essential_task_ends_the_process_with_its_exception(tmp_path, monkeypatch, task_name):
    async with run_role_with_failing_task(tmp_path, monkeypatch, task_name) as (role, _):
        assert role.done() and ExceptionGroup("", [role.exception()]).subgroup(InjectedError)


@contextlib.asynccontextmanager
async def run_worker(directory):
    worker, (own_socket, worker_socket) = Worker(create_config(directory), "router", 0), socket.socketpair()
    worker._supervisor.has_directory = True
    with own_socket:
        task = asyncio.create_task(worker.run(worker_socket))
        try:
            yield task
        finally:
            task.cancel()
            await asyncio.wait([task])


@pytest.mark.parametrize("task_name", ["LedgerClient.run", "maintain_overflow_links"])
async def test_worker_restarts_its_links(tmp_path, monkeypatch, caplog, task_name):
    monkeypatch.setattr(f"spotmesh.router.process.worker.{task_name}", AsyncMock(side_effect=InjectedError))
    async with run_worker(tmp_path) as task:
        await wait_until(lambda: task.done() or caplog.text.count("restarting it") > 1)
        assert not task.done()


async def test_worker_ends_with_the_exception_of_its_ticks(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("spotmesh.router.process.worker.START_TIMEOUT_S", 0)
    monkeypatch.setattr(Worker, "_run_ticks", AsyncMock(side_effect=InjectedError))
    async with run_worker(tmp_path) as task:
        with pytest.raises(InjectedError):
            await asyncio.wait_for(task, 30)
    assert "the worker failed" in caplog.text
