"""Agents keep the ledger's checkpoint through a restart of the router and the ledger."""

import asyncio
import shutil
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from spotmesh.ledger import host_checkpoints
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Checkpoint
from spotmesh.protocol.replicas import ReplicaEntry
from spotmesh.router.directory import DirectoryUpdate
from spotmesh.router.dispatch import checkpoint_backups
from tests.support.data_plane import SupervisorEnd, format_request, start_data_plane, wait_until
from tests.support.ledger_model import format_uuid7

MARKER = b'"finish_reason":"length"'


async def send_request(plane, request_id):
    headers = f"Idempotency-Key: {request_id}\r\n"
    return await plane.exchange(format_request({"prompt": "a", "max_tokens": 1}, headers=headers))


async def stop_router_and_ledger(plane):
    for task in (plane.worker_task, plane.ledger_task):
        task.cancel()
        await asyncio.wait([task])
    plane.supervisor.close()


async def start_router_and_ledger(plane):
    plane.supervisor = SupervisorEnd()
    await plane.start()
    (handle,) = plane.replicas
    entry = ReplicaEntry(handle.machine.identity.slot_id, "r", handle.proxy.address)
    plane.supervisor.send(DirectoryUpdate([entry], []))
    await plane.wait_until_listening()


@pytest.fixture(autouse=True)
def wait_for_agents_without_timeout(monkeypatch):
    monkeypatch.setattr(checkpoint_backups, "AGENT_TIMEOUT_S", 10**6)


@pytest.mark.parametrize("is_emptied", [False, True])
async def test_agent_halts_a_ledger_whose_stores_were_all_rolled_back(tmp_path, monkeypatch, is_emptied):
    monkeypatch.setattr(host_checkpoints, "SHARED_MEMORY_DIRECTORY", tmp_path / "missing")
    async with start_data_plane(tmp_path) as plane:
        await stop_router_and_ledger(plane)
        backups = {path: path.read_bytes() for path in tmp_path.glob("*.db*")}
        await start_router_and_ledger(plane)
        await wait_until(lambda: plane.worker.dispatcher.ledger.is_available)
        assert MARKER in await send_request(plane, "id")
        await stop_router_and_ledger(plane)
        for path in tmp_path.glob("*.db*"):
            path.write_bytes(b"" if is_emptied else backups.get(path, b""))
        await start_router_and_ledger(plane)
        assert MARKER not in await send_request(plane, "id")
        await wait_until(
            lambda: RECOVERY_COMMAND in (plane.worker.dispatcher.ledger.unavailable_reason or "")
        )


@pytest.mark.parametrize("is_forged", [False, True])
async def test_neither_a_forged_backup_nor_a_current_copy_of_the_store_halts_the_ledger(tmp_path, is_forged):
    async with start_data_plane(tmp_path) as plane:
        assert MARKER in await send_request(plane, "id")
        await stop_router_and_ledger(plane)
        backups = plane.replicas[0].replica.checkpoint_backups
        if is_forged:
            backups[0, 1] = replace(backups[0, 1], checkpoint=Checkpoint(1, 1, 1))
        else:
            shutil.copy((tmp_path / "ledger.db").rename(tmp_path / "old"), tmp_path / "ledger.db")
        await start_router_and_ledger(plane)
        await wait_until(lambda: plane.worker.dispatcher.ledger.is_available)
        reply = await send_request(plane, format_uuid7(time.time()).decode())
        assert MARKER in reply


@pytest.mark.parametrize(("tokens", "is_accepted"), [(["new", "old"], True), (["new"], False)])
def test_backup_of_an_earlier_admin_token_counts_while_that_token_is_listed(tokens, is_accepted):
    ledger, checkpoint = Mock(shard_count=1), Checkpoint(1, 1, 1)
    backup = checkpoint_backups.CheckpointBackups(ledger, [], "test", ["old"])._sign(0, checkpoint)
    backups = checkpoint_backups.CheckpointBackups(ledger, [], "test", tokens)
    backups.handle_link_ready(SimpleNamespace(checkpoint_backups=[backup]))
    assert ledger.add_witnessed_checkpoint.called == is_accepted
