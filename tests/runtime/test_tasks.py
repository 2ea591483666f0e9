import ast
import asyncio
from functools import partial
from pathlib import Path

import pytest

import spotmesh
from spotmesh.runtime import tasks
from spotmesh.runtime.tasks import restart_on_error, run_essential_tasks, start_logged_task

SOURCE_DIRECTORY = Path(spotmesh.__file__).parent
FUNCTIONS_THAT_READ_THEIR_TASKS = {
    "agent/http_engine/cache_counter.py _start_count",
    "agent/http_engine/endings.py rule_out_shutdown",
    "agent/http_engine/engine.py start",
    "agent/http_engine/engine.py wait_until_failed",
    "agent/http_engine/kv_monitor.py detect_shared_abort",
    "agent/http_engine/profiler.py _run_until_set",
    "agent/service.py run",
    "cli/profile.py _start_engine",
    "controller/admin/client.py collect_status",
    "controller/admin/status_merger.py fetch_status",
    "ledger/cloud_clock.py _ask_controllers",
    "router/process/worker.py run",
    "runtime/process.py serve_until_signal",
    "runtime/tasks.py restart_on_error",
    "runtime/tasks.py start_logged_task",
    "store/election.py _start_renewal",
    "store/etcd.py _search_route",
    "store/etcd.py check_member",
    "store/etcd.py exchange_messages",
    "store/etcd_endpoint.py find_route",
}
"""Each awaits the tasks that it creates, or reads their results. Any other code uses a TaskGroup or
runtime/tasks.py."""


def list_task_creators(node, function_name=""):
    """Yield the innermost function around each task that is created outside a TaskGroup."""
    if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
        function_name = node.name
    is_creation = isinstance(node, ast.Attribute) and node.attr in ("create_task", "ensure_future")
    if is_creation and not ast.unparse(node.value).endswith(("tasks", "group")):
        yield function_name
    for child in ast.iter_child_nodes(node):
        yield from list_task_creators(child, function_name)


def test_no_task_is_created_without_a_reader_of_its_exception():
    creators = {
        f"{path.relative_to(SOURCE_DIRECTORY)} {function_name}"
        for path in set(SOURCE_DIRECTORY.rglob("*.py")) - set((SOURCE_DIRECTORY / "sim").rglob("*.py"))
        for function_name in list_task_creators(ast.parse(path.read_text()))
    }
    assert creators - FUNCTIONS_THAT_READ_THEIR_TASKS == set()


async def raise_error(*_):
    raise RuntimeError("injected")


async def test_restarts_back_off_and_start_over_after_a_long_run(monkeypatch, caplog):
    now, delays_s, durations_s = [0.0], [], [0] * 7 + [11, 0]

    async def advance_time(delay_s):
        delays_s.append(delay_s)
        now[0] += delay_s

    async def run_loop(_):
        if durations_s:
            now[0] += durations_s.pop(0)
            await raise_error()

    with monkeypatch.context() as patch:
        patch.setattr(asyncio.get_running_loop(), "time", lambda: now[0])
        patch.setattr(tasks.asyncio, "sleep", advance_time)
        await restart_on_error(partial(run_loop, "argument-with-a-secret"))
    assert delays_s == [0.5, 1, 2, 4, 8, 10, 10, 0.5, 1]
    assert all("run_loop failed" in message and "secret" not in message for message in caplog.messages)
    assert caplog.text.count("RuntimeError: injected") == 9


async def test_exception_during_a_cancellation_causes_no_restart():
    async def fail_in_cleanup():
        try:
            await asyncio.Future()
        finally:
            await raise_error()

    task = asyncio.create_task(restart_on_error(fail_in_cleanup))
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task], timeout=30)
    assert task.cancelled()


async def test_task_whose_group_failed_is_restarted(monkeypatch):
    """A TaskGroup cancels its parent task, which must not count as a cancellation of the wrapper."""
    monkeypatch.setattr(tasks, "MIN_RESTART_DELAY_S", 0)
    failures = [raise_error, raise_error]

    async def run_group():
        async with asyncio.TaskGroup() as group:
            if failures:
                group.create_task(failures.pop()())

    await asyncio.create_task(restart_on_error(run_group))
    assert not failures


async def test_essential_task_interrupts_the_block_with_its_exception():
    with pytest.raises(RuntimeError, match="injected"):
        async with run_essential_tasks(asyncio.sleep(600), raise_error()):
            await asyncio.Future()


async def test_exception_of_a_referenced_task_is_logged_at_once(caplog):
    await asyncio.wait([start_logged_task(raise_error())])
    assert "task raise_error failed" in caplog.text and "injected" in caplog.text
