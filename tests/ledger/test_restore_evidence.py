"""Which survivors show that a store lost no commit. Each test has two routers, of which one goes down."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from spotmesh.config.router import RouterConfig
from spotmesh.ledger import cold_start, service, shard_client
from spotmesh.ledger.format import GENERATION_KEY_PREFIX
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Verdict
from spotmesh.store.base import read_value
from tests.ledger.deployment import wait_for_availability, wait_until_settled
from tests.support.ledger_cluster import complete_id, create_shard_config
from tests.support.ledger_model import format_uuid7
from tests.support.store_members import SupervisedCluster, wait_until


@pytest.fixture(autouse=True)
def configure_routers(deployment, monkeypatch):
    router = RouterConfig(region="east", address="a:1", admin_address="a:2", worker_count=1)
    deployment.config = replace(deployment.config, routers={"a": router, "b": router})
    monkeypatch.setattr(service, "CHECKPOINT_TIMEOUT_S", 0.2)
    monkeypatch.setattr(service, "RECOVERY_DELAY_S", 0)
    monkeypatch.setattr(shard_client, "COMMIT_TIMEOUT_TICKS", 900)
    monkeypatch.setattr(cold_start, "SURVIVOR_TIMEOUT_S", 0.2)


async def start_router(deployment, name):
    await wait_for_availability(client := deployment.launch_client(name), True)
    return client


async def complete_new_id(client):
    verdict = await complete_id(client, format_uuid7(time.time()))
    await wait_until_settled(client)
    return verdict


async def wait_for_records(store, *names):
    await wait_until(
        lambda: asyncio.sleep(0, all(GENERATION_KEY_PREFIX + name in store.values for name in names))
    )


async def lose_commit_of_other_router(deployment):
    """Let only s0-1 and router b know a commit, stop both, and restore the store. Return the commit's ID."""
    store, lost_id = deployment.stores[0], format_uuid7(time.time() + 30)
    deployment.stores[0] = copy = type(store)()
    copy.values, copy.generation = dict(store.values), store.generation
    shard = deployment.config.ledger.shards[0]
    config, ledger = deployment.config, deployment.config.ledger
    moved_shard = create_shard_config(shard.store, 2, "s0")
    deployment.config = replace(config, ledger=replace(ledger, shards=[moved_shard]), routers={})
    deployment.start_servers("s0-1")
    client = await start_router(deployment, "b")
    assert await complete_id(client, lost_id) is Verdict.GRANTED
    await deployment.stop("s0-1", client)
    deployment.config, deployment.stores[0] = config, store
    store.generation += 1
    return lost_id


@pytest.mark.parametrize("does_server_survive", [False, True])
async def test_survivors_that_were_cut_off_at_the_backup_complete_no_uuid7_again(
    deployment, does_server_survive
):
    store = deployment.stores[0]
    store.generation = 1
    deployment.start_servers("s0-0")
    survivor = await start_router(deployment, "a")
    assert await complete_new_id(survivor) is Verdict.GRANTED
    await wait_for_records(store, "s0-0")
    store.is_down = True
    if not does_server_survive:
        await deployment.stop("s0-0")
    lost_id = await lose_commit_of_other_router(deployment)
    store.is_down = False
    if not does_server_survive:
        deployment.start_servers("s0-0")
    assert await complete_id(survivor, lost_id) is Verdict.EXPIRED


async def test_store_that_stayed_up_saves_the_fence(deployment):
    deployment.stores[0].generation = 1
    deployment.start_servers("s0-0")
    assert await complete_new_id(await start_router(deployment, "a")) is Verdict.GRANTED
    await wait_for_records(deployment.stores[0], "s0-0")
    await deployment.stop(*deployment.tasks)
    deployment.start_servers("s0-1")
    assert await complete_new_id(await start_router(deployment, "a")) is Verdict.GRANTED


@pytest.mark.parametrize("survivors", ["servers", "routers"])
async def test_all_servers_or_all_routers_save_the_fence_after_the_stores_restart(
    deployment, monkeypatch, survivors
):
    monkeypatch.setattr(cold_start, "SURVIVOR_TIMEOUT_S", 600)
    store, names = deployment.stores[0], ("s0-0", "s0-1")
    store.generation = 1
    deployment.start_servers(*names)
    client, other_client = [await start_router(deployment, name) for name in "ab"]
    await wait_for_records(store, *names)
    await deployment.stop(*([other_client] if survivors == "servers" else names))
    store.generation = 2
    if survivors == "routers":
        deployment.start_servers("s0-0")
    assert await complete_new_id(client) is Verdict.GRANTED


@pytest.mark.parametrize("is_restored", [False, True])
async def test_shared_memory_decides_after_every_process_of_a_host_has_stopped(
    deployment, tmp_path, is_restored
):
    (tmp_path / "shm").mkdir()
    store, shard = deployment.stores[0], deployment.config.ledger.shards[0]
    lone_shard = replace(shard, servers={"s0-0": shard.servers["s0-0"]})
    deployment.config = replace(
        deployment.config, ledger=replace(deployment.config.ledger, shards=[lone_shard])
    )
    deployment.start_servers("s0-0")
    client = await start_router(deployment, "a")
    backup = dict(store.values)
    assert await complete_id(client, b"not a UUIDv7") is Verdict.GRANTED
    await deployment.stop(*deployment.tasks)
    store.values = backup if is_restored else store.values
    deployment.start_servers("s0-0")
    if is_restored:
        await deployment.wait_for_text("s0-0", "/readyz", RECOVERY_COMMAND)
        await deployment.stop("s0-0")
        store.values = {}  # A new service at the same path.
        deployment.start_servers("s0-0")
    assert await complete_new_id(await start_router(deployment, "a")) is Verdict.GRANTED


async def test_etcd_reports_a_higher_generation_after_a_restart(tmp_path):
    async with SupervisedCluster(tmp_path, 1) as cluster:
        await read_value(cluster.store, "key")
        generation = cluster.store.generation
        cluster.kill_members(*cluster.names)
        cluster.start_members(*cluster.names)
        await cluster.wait_until_ready()
        await read_value(cluster.store, "key")
        assert cluster.store.generation > generation > 0


async def test_writer_that_is_the_only_survivor_fences_and_serves_a_new_router(deployment):
    deployment.stores[0].generation = 1
    deployment.start_servers("s0-0")
    client = await start_router(deployment, "a")
    assert await complete_new_id(client) is Verdict.GRANTED
    await deployment.stop(client)
    deployment.stores[0].generation = 2
    client = await start_router(deployment, "a")
    assert await complete_new_id(client) is Verdict.EXPIRED
    assert await complete_id(client, b"id") is Verdict.GRANTED
