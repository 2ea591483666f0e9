"""The replica directory while the control store is unreachable."""

import asyncio
from unittest.mock import Mock

import msgspec
import pytest

from spotmesh.protocol.canary import Canary, TrafficSplit
from spotmesh.protocol.overflow_share import OVERFLOW_SHARE_KEY
from spotmesh.protocol.settings import SETTINGS_KEY
from spotmesh.protocol.status import OperatorSettings
from spotmesh.router.directory import Directory, ReplicaEntry
from spotmesh.runtime.admin import AdminError
from spotmesh.store.base import Put, StoreUnavailableError
from spotmesh.store.factory import open_store
from tests.support.data_plane import create_config, wait_until


async def test_directory_without_the_store_is_not_held_by_a_stale_peer(monkeypatch):
    async def call_admin(address, security, path):
        entries = [ReplicaEntry(f"slot-of-{address}", "r", "127.0.0.1:1")]
        return msgspec.json.encode(entries if path == "/replicas" else OperatorSettings())

    monkeypatch.setattr("spotmesh.runtime.admin.call_admin", call_admin)
    monkeypatch.setattr("spotmesh.router.directory.PEER_POLL_INTERVAL_S", 0.01)
    directory = Directory(Mock(), lambda update: None)
    task = asyncio.create_task(directory.follow_peers(["stale", "current"], Mock()))
    await wait_until(lambda: directory.is_loaded)
    task.cancel()
    assert "slot-of-current" in directory.entries


async def test_directory_stops_if_the_store_fails_at_the_same_moment():
    failure = asyncio.Event()

    async def read_range(*_):
        await failure.wait()
        task.cancel()
        raise StoreUnavailableError

    task = asyncio.create_task(Directory(Mock(read_range=read_range), Mock()).follow_store())
    await asyncio.sleep(0.01)
    failure.set()
    failure.clear()
    await asyncio.wait([task], timeout=5)
    assert not task.cancel()


async def test_directory_forwards_the_overflow_share_and_ignores_one_above_1(tmp_path):
    config, updates = create_config(tmp_path), []
    store = open_store(config.control_store, config.security)
    directory = Directory(store, updates.append)
    task = asyncio.create_task(directory.follow_store())
    await store.commit([], [Put(OVERFLOW_SHARE_KEY, b"0.25")])
    await wait_until(lambda: updates and updates[-1].overflow_share == 0.25)
    updates.clear()
    await store.commit([], [Put(OVERFLOW_SHARE_KEY, b"2")])
    await wait_until(lambda: updates)
    assert directory.build_snapshot().overflow_share == 0.25
    task.cancel()
    await asyncio.wait([task])
    await store.close()


async def test_directory_without_the_store_copies_the_canary_from_a_controller(monkeypatch):
    settings, updates = [OperatorSettings(canary=Canary("2", 0.05), version=1)], []

    async def call_admin(address, security, path):
        return msgspec.json.encode(settings[-1] if "settings" in path else [ReplicaEntry("slot", "r", "")])

    monkeypatch.setattr("spotmesh.runtime.admin.call_admin", call_admin)
    monkeypatch.setattr("spotmesh.router.directory.PEER_POLL_INTERVAL_S", 0.01)
    task = asyncio.create_task(Directory(Mock(), updates.append).follow_controller("controller", Mock()))
    await wait_until(lambda: updates and updates[-1].split == TrafficSplit(settings[0].canary))
    settings.append(OperatorSettings(revision="2", version=2))
    await wait_until(lambda: updates[-1].split == TrafficSplit())
    task.cancel()


CANARY_SETTINGS = OperatorSettings(canary=Canary("2", 0.05), version=1)
ROLLBACK_SETTINGS = OperatorSettings(withdrawn_revisions=("2",), version=2)


@pytest.mark.parametrize(
    ("settings_by_peer", "expected_split"),
    [
        ({"a": CANARY_SETTINGS}, TrafficSplit(CANARY_SETTINGS.canary)),
        ({"a": ROLLBACK_SETTINGS, "b": CANARY_SETTINGS}, TrafficSplit(None, ("2",))),
        ({"a": CANARY_SETTINGS, "b": AdminError("timeout")}, TrafficSplit(CANARY_SETTINGS.canary)),
        ({"a": AdminError("a router of 0.4.0", 404)}, TrafficSplit()),
    ],
)
async def test_first_copy_of_the_replicas_has_the_newest_split(monkeypatch, settings_by_peer, expected_split):
    async def call_admin(address, security, path):
        reply = [ReplicaEntry("slot", "r", "")] if path == "/replicas" else settings_by_peer[address]
        if isinstance(reply, AdminError):
            raise reply
        return msgspec.json.encode(reply)

    monkeypatch.setattr("spotmesh.runtime.admin.call_admin", call_admin)
    monkeypatch.setattr("spotmesh.router.directory.PEER_POLL_INTERVAL_S", 0.01)
    updates = []
    task = asyncio.create_task(Directory(Mock(), updates.append).follow_peers(list(settings_by_peer), Mock()))
    await wait_until(lambda: updates)
    task.cancel()
    assert (len(updates[0].added), updates[0].split) == (1, expected_split)


async def test_restored_backup_does_not_revert_the_split(tmp_path):
    config, updates = create_config(tmp_path), []
    store = open_store(config.control_store, config.security)
    await store.commit([], [Put(SETTINGS_KEY, msgspec.json.encode(ROLLBACK_SETTINGS))])
    task = asyncio.create_task(Directory(store, updates.append).follow_store())
    await wait_until(lambda: updates)
    await store.commit([], [Put(SETTINGS_KEY, msgspec.json.encode(CANARY_SETTINGS))])
    await wait_until(lambda: len(updates) > 1)
    assert {update.split for update in updates} == {TrafficSplit(None, ("2",))}
    task.cancel()
    await asyncio.wait([task])
    await store.close()
