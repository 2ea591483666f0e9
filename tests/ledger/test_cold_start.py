"""Servers that start after every router and server has stopped, on a store that may have been restored."""

import asyncio
import contextlib
import shutil
import time

import pytest
from aiohttp import web
from msgspec.structs import replace

from spotmesh.cli.ledger import recover_shard
from spotmesh.config.controller import ControllerConfig
from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.controller.admin.cloud_time import create_cloud_time_route
from spotmesh.ledger import disks as disks_module
from spotmesh.ledger.disks import DiskRecord
from spotmesh.ledger.format import BIRTH_TIMES_KEY, HEAD_KEY, decode_header
from spotmesh.ledger.recovery import recover_log
from spotmesh.ledger.server import serve_ledger
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Verdict
from spotmesh.providers.base import UnknownOutcomeError
from spotmesh.runtime.admin import serve_admin
from spotmesh.store import factory
from spotmesh.store.base import read_value
from spotmesh.store.birth_time import read_birth_time_ns
from spotmesh.store.sqlite import SqliteStore
from tests.ledger.deployment import wait_for_availability, wait_until_settled
from tests.support.etcd import reserve_address
from tests.support.ledger_cluster import complete_id, create_shard_config
from tests.support.ledger_model import LogFixture, format_uuid7
from tests.support.store_members import SupervisedCluster, wait_until

needs_birth_times = pytest.mark.skipif(read_birth_time_ns("/tmp") is None, reason="needs birth times")


async def lose_commit(deployment):
    """Restore the store to before a commit. Return the ID before that commit, its own, and its checkpoint."""
    kept_id, lost_id = format_uuid7(time.time()), format_uuid7(time.time() + 30)
    deployment.start_servers("s0-0")
    client = await deployment.start_client()
    for request_id in (kept_id, lost_id):
        backup = dict(deployment.stores[0].values)
        assert await complete_id(client, request_id) is Verdict.GRANTED
        await wait_until_settled(client)
    await deployment.stop(*deployment.tasks)
    deployment.stores[0].values = backup
    return kept_id, lost_id, client.list_witnessed_checkpoints()[0]


async def test_rollback_that_no_process_witnessed_completes_no_uuid7_again(deployment):
    kept_id, lost_id, _ = await lose_commit(deployment)
    for name in ("s0-0", "s0-1"):
        deployment.start_servers(name)
        client = await deployment.start_client()
        assert await complete_id(client, lost_id) is Verdict.EXPIRED
        assert await complete_id(client, kept_id) is Verdict.COMPLETED
        assert await complete_id(client, name.encode()) is Verdict.GRANTED
        assert decode_header(deployment.stores[0].values[HEAD_KEY]).watermark_ms < (time.time() + 61) * 1000
        await deployment.stop(name)


async def test_checkpoint_of_an_agent_halts_a_restored_store(deployment):
    *_, checkpoint = await lose_commit(deployment)
    deployment.start_servers("s0-0")
    deployment.launch_client().add_witnessed_checkpoint(0, checkpoint)
    await deployment.wait_for_text("s0-0", "/readyz", RECOVERY_COMMAND)


async def test_server_waits_for_the_agents_but_fences_although_their_checkpoint_is_current(deployment):
    deployment.start_servers("s0-0")
    client = await deployment.start_client()
    assert await complete_id(client, b"id") is Verdict.GRANTED
    (checkpoint,) = client.list_witnessed_checkpoints()
    await deployment.stop(*deployment.tasks)
    deployment.start_servers("s0-0")
    client = deployment.launch_client()
    client.set_awaiting_agents(True)
    await deployment.wait_for_text("s0-0", "/status", '"worker_count": 1')
    await asyncio.sleep(0.5)
    assert not client.is_available
    client.add_witnessed_checkpoint(0, checkpoint)
    client.set_awaiting_agents(False)
    await wait_for_availability(client, True)
    assert await complete_id(client, format_uuid7(time.time())) is Verdict.EXPIRED


async def test_worker_that_stayed_up_saves_the_fence(deployment):
    deployment.start_servers("s0-0")
    client = await deployment.start_client()
    assert await complete_id(client, b"id") is Verdict.GRANTED
    await deployment.stop("s0-0")
    deployment.start_servers("s0-1")
    assert await complete_id(client, format_uuid7(time.time())) is Verdict.GRANTED


@needs_birth_times
@pytest.mark.parametrize("is_copied", [False, True])
async def test_copied_sqlite_file_halts_the_shard_and_the_original_needs_no_command(
    deployment, tmp_path, is_copied
):
    directory = tmp_path / "data"
    store_config = SqliteConfig(str(directory / "ledger.db"))
    config = deployment.config = replace(
        deployment.config, ledger=LedgerConfig([create_shard_config(store_config, 1)])
    )
    deployment.tasks["server"] = asyncio.create_task(serve_ledger(config, "ledger-0"))
    assert await complete_id(await deployment.start_client(), b"id") is Verdict.GRANTED
    store = SqliteStore(store_config.database_file)
    await wait_until(lambda: read_value(store, BIRTH_TIMES_KEY))
    await store.close()
    await deployment.stop(*deployment.tasks)
    if is_copied:
        shutil.copytree(directory.rename(tmp_path / "backup"), directory)
    deployment.tasks["server"] = asyncio.create_task(serve_ledger(config, "ledger-0"))
    client = deployment.launch_client()
    if is_copied:
        await deployment.wait_for_text("ledger-0", "/readyz", "the store's files are copies")
        await recover_shard(config, 0, discards_log=False)
    await wait_for_availability(client, True)
    assert await complete_id(client, b"new") is Verdict.GRANTED


@needs_birth_times
async def test_etcd_store_counts_as_copied_once_no_original_directory_is_left(tmp_path, monkeypatch):
    monkeypatch.setattr(disks_module, "RECORD_INTERVAL_S", 0)
    async with SupervisedCluster(tmp_path, 1) as cluster:
        shard, (name,) = LogFixture(), cluster.names
        shard.commit(log := shard.start_log(), b"id", 1)
        disks = DiskRecord(shard.store, cluster.config, cluster.security)
        recorder = asyncio.create_task(disks.run(log))
        await wait_until(lambda: asyncio.sleep(0, BIRTH_TIMES_KEY in shard.store.values))
        recorder.cancel()
        assert not await disks.has_only_copies()
        cluster.kill_members(name)
        shutil.copytree((tmp_path / name).rename(tmp_path / "backup"), tmp_path / name)
        cluster.start_members(name)
        await wait_until(disks.has_only_copies)


class Cloud:
    def __init__(self, lead_s):
        self.lead_s = lead_s

    async def read_api_time(self):
        if self.lead_s is None:
            raise UnknownOutcomeError("timeout")
        return int(time.time() + self.lead_s)


@contextlib.asynccontextmanager
async def start_controller(deployment, providers):
    address = reserve_address()
    controllers = {"down": ControllerConfig("a:1", reserve_address()), "up": ControllerConfig("a:1", address)}
    deployment.config = replace(deployment.config, controllers=controllers)
    routes: list[web.RouteDef] = [create_cloud_time_route(providers)]
    async with serve_admin(
        address, deployment.security, get_unready_reason=lambda: None, collect_metrics=list, routes=routes
    ):
        yield


@pytest.mark.parametrize("is_recovered", [False, True])
async def test_cloud_dates_the_watermark_of_a_service_whose_clocks_are_all_slow(deployment, is_recovered):
    await lose_commit(deployment)
    store, cloud = deployment.stores[0], Cloud(None)
    if is_recovered:
        await recover_log(store, 0, 1, int(time.time() * 1000))
    true_time_s = time.time() + 3 * 3600
    async with start_controller(deployment, [Cloud(None), cloud]):
        deployment.start_servers("s0-0")
        client = deployment.launch_client()
        await deployment.wait_for_text("s0-0", "/readyz", "--trust-clocks")
        assert not client.is_available
        cloud.lead_s = 3 * 3600
        await wait_for_availability(client, True)
    assert decode_header(store.values[HEAD_KEY]).watermark_ms > (true_time_s + 60) * 1000


@pytest.mark.parametrize("has_api_clock", [False, True])
async def test_shard_resumes_without_a_clouds_time_if_there_is_none_or_the_operator_says_so(
    deployment, monkeypatch, has_api_clock
):
    monkeypatch.setattr(factory, "open_store", lambda *_: deployment.stores[0])
    async with start_controller(deployment, [Cloud(None) if has_api_clock else object()]):
        await recover_shard(deployment.config, 0, discards_log=False, trusts_clocks=has_api_clock)
        deployment.start_servers("s0-0")
        assert await complete_id(await deployment.start_client(), b"id") is Verdict.GRANTED
