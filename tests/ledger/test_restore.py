"""Servers that start after a restore or a change of shards."""

import asyncio
import time
from functools import partial

import pytest
from msgspec.structs import replace

from spotmesh.cli.ledger import recover_shard
from spotmesh.config.router import RouterConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.ledger import ownership_check
from spotmesh.ledger import selection as selection_module
from spotmesh.ledger import server as server_module
from spotmesh.ledger import service as service_module
from spotmesh.ledger import witness as witness_module
from spotmesh.ledger.clocks import Clock
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.recovery import recover_log
from spotmesh.ledger.witness import Witness
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Verdict
from spotmesh.store import factory
from tests.ledger.deployment import FaultyStore, wait_for_availability, wait_until_settled
from tests.support.etcd import create_etcd_config
from tests.support.ledger_cluster import complete_id
from tests.support.ledger_model import LogFixture, MemoryStore, format_uuid7, make_key, make_records
from tests.support.store_members import wait_until


@pytest.fixture
def control_store(deployment, tmp_path, monkeypatch):
    """Stands in for etcd. After their first read, servers access it only when they stop."""
    deployment.config = replace(deployment.config, control_store=create_etcd_config(tmp_path, 1))
    store = FaultyStore()
    monkeypatch.setattr(server_module, "open_witness_store", lambda _: store)
    monkeypatch.setattr(witness_module, "INTERVAL_S", 3600)
    return store


async def commit_and_stop(deployment, *request_ids):
    """Return the shard's values from before the last commit."""
    deployment.start_servers("s0-0")
    client = await deployment.start_client()
    for request_id in request_ids:
        backup = dict(deployment.stores[0].values)
        assert await complete_id(client, request_id) is Verdict.GRANTED
        await wait_until_settled(client)
    await deployment.stop(*deployment.tasks)
    return backup


async def assert_retry_halts_server(deployment, client):
    verdicts = []
    client.commit(make_key(b"id"), 1, verdicts.append)

    async def is_decided():
        return verdicts or RECOVERY_COMMAND in await deployment.call_admin("s0-0", "/readyz")

    await wait_until(is_decided)
    assert Verdict.GRANTED not in verdicts


async def test_server_records_its_last_commit_when_it_stops(deployment, control_store):
    deployment.stores[0].values = await commit_and_stop(deployment, b"id")
    deployment.start_servers("s0-0")
    await assert_retry_halts_server(deployment, deployment.launch_client())


async def test_server_records_the_last_commit_of_a_killed_predecessor(deployment, control_store):
    backup = await commit_and_stop(deployment, b"id")
    control_store.values.clear()
    deployment.start_servers("s0-0")
    await deployment.start_client()
    await deployment.stop(*deployment.tasks)
    deployment.stores[0].values = backup
    deployment.start_servers("s0-0")
    await assert_retry_halts_server(deployment, deployment.launch_client())


async def restart_without_control_store(deployment, control_store, monkeypatch):
    """Return a new worker that has its checkpoint from the new servers."""
    monkeypatch.setattr(witness_module, "INTERVAL_S", 0.05)
    monkeypatch.setattr(service_module, "CHECKPOINT_TIMEOUT_S", 0)
    control_store.is_down = True
    deployment.start_servers("s0-0", "s0-1")
    client = deployment.launch_client()
    await wait_until(
        lambda: asyncio.sleep(0, client.is_available or "control store" in client.unavailable_reason)
    )
    await asyncio.sleep(1.5)  # The worker sends its checkpoint on each link once a second.
    assert not client.is_available
    return client


async def test_control_store_that_returns_after_the_shards_store_still_shows_a_rollback(
    deployment, control_store, monkeypatch
):
    deployment.stores[0].values = await commit_and_stop(deployment, b"id")
    client = await restart_without_control_store(deployment, control_store, monkeypatch)
    control_store.is_down = False
    await assert_retry_halts_server(deployment, client)


@pytest.mark.parametrize("remedy", ["control store", "recovery"])
async def test_shard_resumes_after_a_full_stop(deployment, control_store, monkeypatch, remedy):
    await commit_and_stop(deployment, b"id")
    client = await restart_without_control_store(deployment, control_store, monkeypatch)
    if remedy == "recovery":
        await recover_log(deployment.stores[0], 0, 1, wall_time_ms=1)
    else:
        control_store.is_down = False
    await wait_for_availability(client, True)
    assert await complete_id(client, b"id") is Verdict.COMPLETED


async def test_idle_worker_shows_a_rollback(deployment, control_store):
    deployment.start_servers("s0-0")
    idle_client, client = await deployment.start_client(), await deployment.start_client()
    assert await complete_id(client, b"first") is Verdict.GRANTED
    await wait_until(lambda: asyncio.sleep(0, idle_client._shards[0].is_in_use))
    backup = dict(deployment.stores[0].values)
    assert await complete_id(client, b"id") is Verdict.GRANTED
    checkpoint = client._shards[0].checkpoint
    await wait_until(lambda: asyncio.sleep(0, idle_client._shards[0].checkpoint >= checkpoint))
    await deployment.stop("s0-0", client)
    deployment.stores[0].values, control_store.is_down = backup, True
    deployment.start_servers("s0-0")
    await assert_retry_halts_server(deployment, idle_client)


async def test_servers_and_routers_restart_in_turn_without_the_control_store(deployment, control_store):
    deployment.start_servers("s0-0")
    client = await deployment.start_client()
    control_store.is_down = True
    await deployment.stop("s0-0")
    deployment.start_servers("s0-1")
    assert await complete_id(client, b"id") is Verdict.GRANTED
    await wait_until_settled(client)
    await deployment.stop(client)
    assert await complete_id(await deployment.start_client(), b"id") is Verdict.COMPLETED


async def test_deposed_writer_does_not_replace_a_later_checkpoint():
    shard, control_store = LogFixture(), MemoryStore()
    logs = [shard.start_log() for _ in range(2)]
    witnesses = [Witness(control_store, log, is_required=False) for log in logs]
    for token, (log, witness) in enumerate(zip(logs, witnesses, strict=True), start=1):
        await witness._try_read()
        assert shard.commit(log, b"%d" % token, token) is Verdict.GRANTED
    for witness in reversed(witnesses):
        await witness.flush()
    await witnesses[0]._try_read()
    assert witnesses[0].checkpoints == [logs[1].head.get_checkpoint()]


@pytest.mark.parametrize("discards_log", [False, True])
async def test_control_store_protects_a_lost_uuid7_from_a_recovery_whose_clocks_are_all_slow(
    deployment, tmp_path, monkeypatch, discards_log
):
    deployment.config = replace(deployment.config, control_store=SqliteConfig(str(tmp_path / "control.db")))
    store, request_id, now_s = deployment.stores[0], format_uuid7(time.time()), time.time()
    store.values = await commit_and_stop(deployment, format_uuid7(now_s - 600), request_id)
    monkeypatch.setattr(factory, "open_store", lambda *_: store)
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: now_s - 3 * 3600)
        await recover_shard(deployment.config, 0, discards_log)
    elapsed_s = 0
    log = RequestLog(store, 0, 1, 3600, Clock(lambda: now_s - 3 * 3600 + elapsed_s, lambda: elapsed_s))
    await log.commit_records(make_records([]))
    elapsed_s = 3 * 3600  # The slow clock reaches the ID's time.
    assert list(await log.commit_records(make_records([(request_id, 2)]))) == [Verdict.EXPIRED]


@pytest.mark.parametrize("slow_worker_count", [2, 8])
async def test_workers_of_a_slow_router_do_not_outvote_another_router(
    deployment, monkeypatch, slow_worker_count
):
    skew_ms, send = -3 * 3600_000, selection_module.ServerLink.send

    def send_with_skew(link, request):
        request.wall_time_ms += skew_ms if link._shard.router_name == "slow" else 0
        send(link, request)

    monkeypatch.setattr(selection_module.ServerLink, "send", send_with_skew)
    clock = Clock(lambda: time.time() + skew_ms / 1000)
    monkeypatch.setattr(server_module, "RequestLog", partial(RequestLog, clock=clock))
    monkeypatch.setattr(service_module, "RECOVERY_DELAY_S", 3600)
    routers = {
        name: RouterConfig(region="east", address="a:1", admin_address="a:2", worker_count=count)
        for name, count in (("slow", slow_worker_count), ("correct", 1))
    }
    deployment.config = replace(deployment.config, routers=routers)
    await recover_log(deployment.stores[0], 0, 1, int(clock.get_wall_s() * 1000))
    deployment.start_servers("s0-0")
    clients = [deployment.launch_client(name) for name in ["correct", *["slow"] * slow_worker_count]]

    async def is_decided():
        status = await deployment.call_admin("s0-0", "/status")
        is_linked = f'"worker_count": {len(clients)}' in status
        return clients[0].is_available or (is_linked and "once they agree" in status)

    await wait_until(is_decided)
    assert not clients[0].is_available


async def test_removed_shard_that_was_left_running_waits_for_the_recovery_of_the_other(
    deployment, monkeypatch
):
    deployment.configure(shard_count=2)
    request_id = next(b"%d" % n for n in range(20) if make_key(b"%d" % n).get_shard_index(2) == 1)
    deployment.start_servers("s0-0", "s1-0")
    client = await deployment.start_client()
    assert await complete_id(client, request_id) is Verdict.GRANTED
    await deployment.stop("s0-0", client)
    monkeypatch.setattr(ownership_check, "IDLE_TIMEOUT_S", 0.2)
    await deployment.wait_for_text("s1-0", "/status", '"worker_count": 0')
    monkeypatch.setattr(factory, "open_store", lambda *_: deployment.stores[0])
    ledger = replace(deployment.config.ledger, shards=deployment.config.ledger.shards[:1])
    await recover_shard(replace(deployment.config, ledger=ledger), 0, discards_log=True)
    await asyncio.sleep(0.3)
    client = deployment.launch_client()

    async def is_halted():
        assert not client.is_available_for(make_key(request_id))
        return "a later recovery has given its IDs to another shard" in client.unavailable_reason

    await wait_until(is_halted)
