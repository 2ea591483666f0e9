"""Adding shards, with real servers and clients in one process."""

import asyncio
import time

import pytest
import typer
from msgspec.structs import replace

from spotmesh.cli import reshard
from spotmesh.cli.ledger import recover_shard
from spotmesh.config.base import ConfigError
from spotmesh.ledger import selection, service, shard_client, verdicts
from spotmesh.ledger.format import HEAD_KEY, decode_header
from spotmesh.protocol.ledger import RECOVERY_COMMAND, RESHARD_COMMAND, Verdict
from spotmesh.store import factory
from tests.ledger.deployment import wait_for_availability, wait_until_settled
from tests.support.ledger_cluster import claim_id, commit_id, complete_id
from tests.support.ledger_model import format_uuid7_for_shard, make_key
from tests.support.store_members import wait_until

SERVERS = ("s0-0", "s0-1", "s1-0", "s1-1")
MOVED_IDS = [item for item in (b"%d" % n for n in range(40)) if make_key(item).get_shard_index(2) == 1]


@pytest.fixture(autouse=True)
def configure_two_shards(deployment, monkeypatch):
    deployment.configure(shard_count=2)
    monkeypatch.setattr(factory, "open_store", lambda store, _: deployment.stores[int(store.database_file)])
    monkeypatch.setattr(reshard, "POLL_INTERVAL_S", 0.05)
    monkeypatch.setattr(service, "RECOVERY_DELAY_S", 0)
    monkeypatch.setattr(shard_client, "COMMIT_TIMEOUT_TICKS", 900)
    monkeypatch.setattr(selection, "UNAVAILABLE_AFTER_TICKS", 900)


def limit_shards(config, count):
    return replace(config, ledger=replace(config.ledger, shards=config.ledger.shards[:count]))


async def start_one_shard(deployment):
    """Complete MOVED_IDS[0], and restart the servers with two shards. Return the worker, which has one."""
    config, deployment.config = deployment.config, limit_shards(deployment.config, 1)
    deployment.start_servers("s0-0")
    await wait_for_availability(client := deployment.launch_client("old"), True)
    assert await complete_id(client, MOVED_IDS[0]) is Verdict.GRANTED
    await wait_until_settled(client)
    await deployment.stop("s0-0")
    deployment.config = config
    deployment.start_servers(*SERVERS)
    assert await complete_id(client, MOVED_IDS[0]) is Verdict.COMPLETED
    return client


async def prepare_change(deployment):
    """Return a worker with two shards, once no other is left."""
    await deployment.stop(await start_one_shard(deployment))
    client = await deployment.start_client()
    for name in SERVERS:
        await deployment.wait_for_text(name, "/status", '"outdated_routers": []')
    return client


def create_moved_uuid7():
    return format_uuid7_for_shard(time.time(), 1, 2)


def get_shard_counts(deployment):
    return [decode_header(store.values[HEAD_KEY]).shard_count for store in deployment.stores]


async def test_moved_ids_keep_their_states_and_new_ones_complete_at_once(deployment, monkeypatch):
    monkeypatch.setattr(verdicts, "CONFIRMATION_TIMEOUT_MS", 0)
    client, uuid7, tokens = await prepare_change(deployment), create_moved_uuid7(), {}
    await deployment.wait_for_text("s1-0", "/readyz", RESHARD_COMMAND)
    assert await complete_id(client, uuid7) is Verdict.GRANTED
    completed_id, revoked_id, late_revoked_id, late_confirmed_id, claimed_id, *_ = MOVED_IDS
    for request_id in (revoked_id, late_revoked_id, late_confirmed_id):
        key, future = make_key(request_id), asyncio.Future()
        token = tokens[request_id] = (await claim_id(client, request_id))[1]
        client.commit(
            key, token, lambda _, k=key, t=token, f=future: f.set_result(client.defer_confirmation(k, t))
        )
        await future
    client.revoke(make_key(revoked_id), tokens[revoked_id])
    _, open_token = await claim_id(client, claimed_id)
    await reshard.add_shards(deployment.config, 60)
    assert get_shard_counts(deployment) == [2, 2]
    await wait_until(lambda: asyncio.sleep(0, client._owners[1] is client._shards[1]))
    assert client.is_available
    assert (await claim_id(client, claimed_id))[0] is Verdict.IN_PROGRESS
    assert await commit_id(client, claimed_id, open_token) is Verdict.GRANTED
    for request_id in (late_revoked_id, late_confirmed_id):
        assert await complete_id(client, request_id) is Verdict.UNCONFIRMED
    client.revoke(make_key(late_revoked_id), tokens[late_revoked_id])
    client.confirm(make_key(late_confirmed_id), tokens[late_confirmed_id])
    await wait_until_settled(client)
    for request_id in (completed_id, uuid7, late_confirmed_id):
        assert await complete_id(client, request_id) is Verdict.COMPLETED
    for request_id in (revoked_id, late_revoked_id, create_moved_uuid7()):
        assert await complete_id(client, request_id) is Verdict.GRANTED
    await reshard.add_shards(deployment.config, 0)


@pytest.mark.parametrize("is_released", [False, True])
async def test_commit_whose_verdict_was_lost_before_the_seal_is_granted_or_revoked(deployment, is_released):
    client, request_id, results = await prepare_change(deployment), MOVED_IDS[1], []
    parent, child = client._shards
    parent.handle_verdicts = lambda _, message: results.extend(message.tokens)
    child.handle_status = lambda *_: None
    client.commit(make_key(request_id), 7, (future := asyncio.Future()).set_result)
    await wait_until(lambda: asyncio.sleep(0, 7 in results))
    await reshard.add_shards(deployment.config, 60)
    await wait_until(lambda: asyncio.sleep(0, client._owners[1] is child))
    if is_released:
        client.release(make_key(request_id), 7)
    del child.handle_status
    for link in filter(None, list(child.links.values())):
        link.close()
    assert is_released or await future is Verdict.GRANTED
    assert await complete_id(client, request_id) is (Verdict.GRANTED if is_released else Verdict.COMPLETED)


@pytest.mark.parametrize("obstacle", ["stale router", "router of 0.3.0", "stopped server"])
async def test_command_names_the_process_that_is_not_ready_and_changes_nothing(deployment, capsys, obstacle):
    client = await start_one_shard(deployment)
    if obstacle == "router of 0.3.0":
        client._shards[0].configured_shard_count = 0
        client._shards[0].report_to_servers()
    if obstacle == "stopped server":
        await deployment.stop("s1-1")
    with pytest.raises(typer.Exit):
        await reshard.add_shards(deployment.config, 60)
    expected = (
        "ledger server s1-1 does not answer" if obstacle == "stopped server" else "router old has another"
    )
    assert expected in capsys.readouterr().err
    assert not deployment.stores[1].values


async def test_stale_router_and_stale_server_grant_nothing_afterwards(deployment):
    await prepare_change(deployment)
    await reshard.add_shards(deployment.config, 60)
    await deployment.stop("s0-1")
    deployment.config = limit_shards(deployment.config, 1)
    client = deployment.launch_client()
    await wait_until(lambda: asyncio.sleep(0, "it serves shard 0 of 2" in client.unavailable_reason))
    deployment.start_servers("s0-1")
    with pytest.raises(ConfigError, match="its log is shard 0 of 2"):
        await deployment.tasks.pop("s0-1")


@pytest.mark.parametrize("shard_indexes", [(1, 0), (0, 1, 1)])
async def test_command_refuses_a_reordered_list_and_a_count_that_is_no_multiple(
    deployment, capsys, shard_indexes
):
    await prepare_change(deployment)
    await reshard.add_shards(config := deployment.config, 60)
    ledger = replace(config.ledger, shards=[config.ledger.shards[index] for index in shard_indexes])
    with pytest.raises(typer.Exit):
        await reshard.add_shards(replace(config, ledger=ledger), 60)
    assert ("append new shards" if len(shard_indexes) == 2 else "such as 4") in capsys.readouterr().err


async def test_added_shard_whose_store_is_lost_does_not_start_as_a_new_service(deployment, capsys):
    await prepare_change(deployment)
    await reshard.add_shards(deployment.config, 60)
    await deployment.stop(*deployment.tasks)
    deployment.stores[1].values = {}
    deployment.start_servers("s1-0")
    await deployment.wait_for_text("s1-0", "/readyz", RECOVERY_COMMAND)
    with pytest.raises(typer.Exit):
        await reshard.add_shards(deployment.config, 60)
    assert f"{RECOVERY_COMMAND} --shard 1" in capsys.readouterr().err


async def test_parent_that_is_restored_to_before_the_seal_does_not_take_its_ids_back(deployment):
    client = await prepare_change(deployment)
    backup = dict(deployment.stores[0].values)
    await reshard.add_shards(deployment.config, 60)
    assert await complete_id(client, MOVED_IDS[1]) is Verdict.GRANTED
    await wait_until_settled(client)
    await deployment.stop(*deployment.tasks)
    deployment.stores[0].values = backup
    deployment.start_servers("s0-0", "s1-0")
    client = deployment.launch_client()
    await deployment.wait_for_text("s0-0", "/readyz", "shard 1 owns IDs that this log owns too")
    await recover_shard(deployment.config, 0, discards_log=False)
    await wait_for_availability(client, True)
    assert get_shard_counts(deployment) == [2, 2]
    assert await complete_id(client, MOVED_IDS[1]) is Verdict.COMPLETED


async def test_child_that_is_restored_to_its_import_completes_no_uuid7_again(deployment):
    client, store = await prepare_change(deployment), deployment.stores[1]
    backups, commit = [], store.commit

    async def back_up_and_commit(*arguments):
        backups.append(dict(store.values))
        return await commit(*arguments)

    store.commit = back_up_and_commit
    await reshard.add_shards(deployment.config, 60)
    assert await complete_id(client, uuid7 := create_moved_uuid7()) is Verdict.GRANTED
    await deployment.stop(*deployment.tasks)
    store.values = backups[1]
    deployment.start_servers(*SERVERS)
    client = await deployment.start_client()
    assert await complete_id(client, uuid7) is Verdict.EXPIRED
    assert await complete_id(client, MOVED_IDS[0]) is Verdict.COMPLETED
