"""Clients and servers together."""

import asyncio
import contextlib
import time
from functools import partial

import pytest
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.router import RouterConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.ledger import selection as selection_module
from spotmesh.ledger import server as server_module
from spotmesh.ledger import service as service_module
from spotmesh.ledger import shard_client as shard_client_module
from spotmesh.ledger.client import LedgerClient
from spotmesh.ledger.clocks import Clock
from spotmesh.ledger.format import get_batch_key
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.recovery import recover_log
from spotmesh.ledger.server import serve_ledger
from spotmesh.ledger.witness import open_witness_store
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Request, Verdict
from spotmesh.runtime.credentials import load_credentials
from spotmesh.store.base import StoreUnavailableError, read_value
from tests.ledger.deployment import wait_for_availability
from tests.support.ledger_cluster import (
    claim_id,
    commit_id,
    complete_id,
    create_service_config,
)
from tests.support.ledger_model import MemoryStore, format_uuid7, make_key
from tests.support.store_members import wait_until


async def wait_for_claim(client, request_id):
    async def is_granted():
        return (await claim_id(client, request_id))[0] is Verdict.GRANTED

    await wait_until(is_granted)


@pytest.fixture
async def client(deployment):
    deployment.start_servers("s0-0")
    return await deployment.start_client()


@pytest.fixture
def short_timeouts(monkeypatch):
    monkeypatch.setattr(selection_module, "UNAVAILABLE_AFTER_TICKS", 5)
    monkeypatch.setattr(shard_client_module, "COMMIT_TIMEOUT_TICKS", 15)


async def test_claim_reports_an_id_in_progress_and_then_completed(deployment, client):
    other_client = await deployment.start_client()
    verdict, token = await claim_id(client, b"id")
    assert verdict is Verdict.GRANTED
    assert (await claim_id(other_client, b"id"))[0] is Verdict.IN_PROGRESS
    assert await commit_id(client, b"id", token) is Verdict.GRANTED
    assert (await claim_id(other_client, b"id"))[0] is Verdict.COMPLETED
    metrics = await deployment.call_admin("s0-0", "/metrics")
    assert 'spotmesh_ledger_commits_total{verdict="granted"} 1.0' in metrics
    assert "spotmesh_ledger_open_claims 0.0" in metrics


async def test_old_uuid7_is_refused_at_claim_and_at_commit(client):
    assert (await claim_id(client, format_uuid7(1e9)))[0] is Verdict.EXPIRED
    assert await complete_id(client, format_uuid7(1e9)) is Verdict.EXPIRED


async def test_retry_after_release_gets_the_claim(client):
    _, token = await claim_id(client, b"id")
    client.release(make_key(b"id"), token)
    verdicts = []
    client.release(make_key(b"id"), client.claim(make_key(b"id"), verdicts.append))
    assert (await claim_id(client, b"id"))[0] is Verdict.GRANTED
    assert verdicts == []


async def test_claim_ends_with_its_workers_link(deployment, client):
    other_client = await deployment.start_client()
    await claim_id(client, b"id")
    await deployment.stop(client)
    await wait_for_claim(other_client, b"id")


async def test_claim_survives_a_failover(deployment, client):
    await claim_id(client, b"id")
    deployment.start_servers("s0-1")
    await deployment.stop("s0-0")
    assert (await claim_id(client, b"id"))[0] is Verdict.IN_PROGRESS


@pytest.mark.parametrize("has_worker_paused", [False, True])
async def test_shard_is_unavailable_at_once_if_all_its_servers_have_gone(
    deployment, client, monkeypatch, has_worker_paused
):
    monkeypatch.setattr(selection_module, "UNAVAILABLE_AFTER_TICKS", 10**6)
    monkeypatch.setattr(selection_module, "LINK_TIMEOUT_TICKS", 10**6 if has_worker_paused else -1)
    monkeypatch.setattr(selection_module, "PAUSE_S", 0.01 if has_worker_paused else 10**6)
    await asyncio.sleep(0.3)
    await deployment.stop("s0-0")
    await wait_until(lambda: asyncio.sleep(0, not any(client._shards[0].links.values())))
    assert client.is_available == has_worker_paused
    deployment.start_servers("s0-1")
    assert await complete_id(client, b"id") is Verdict.GRANTED
    assert client.is_available


async def test_restarted_server_stays_a_standby(deployment, client):
    deployment.start_servers("s0-1")
    await deployment.stop("s0-0")
    assert await complete_id(client, b"first") is Verdict.GRANTED
    deployment.start_servers("s0-0")
    await deployment.wait_for_text("s0-0", "/status", '"worker_count": 1')
    assert await complete_id(client, b"second") is Verdict.GRANTED
    await deployment.wait_for_text("s0-0", "/status", '"id_count": 2')
    assert '"state": "standby"' in await deployment.call_admin("s0-0", "/status")


async def test_one_id_committed_by_many_workers_is_granted_once(deployment, client):
    clients = [client, *[await deployment.start_client() for _ in range(4)]]
    verdicts = await asyncio.gather(*(complete_id(client, b"id") for client in clients * 3))
    assert sorted(verdicts) == [Verdict.GRANTED] + [Verdict.COMPLETED] * 14


async def test_commit_whose_store_reply_was_lost_is_granted(deployment, client):
    deployment.stores[0].lost_reply_count = 1
    assert await complete_id(client, b"id") is Verdict.GRANTED


async def test_commit_that_timed_out_leaves_the_id_free(deployment, client, short_timeouts):
    deployment.stores[0].is_down = True
    assert await complete_id(client, b"id") is Verdict.UNAVAILABLE
    await wait_for_availability(client, False)
    await deployment.wait_for_text("s0-0", "/metrics", "spotmesh_ledger_pending_commits 0.0")
    assert "the store is unavailable" in await deployment.call_admin("s0-0", "/readyz")
    deployment.stores[0].is_down = False
    await wait_for_availability(client, True)
    assert await complete_id(client, b"id") is Verdict.GRANTED


@pytest.mark.parametrize(
    ("fault", "expected_reason"),
    [("is_full", "s0-0, s0-1: the store is full"), ("is_read_only", "s0-0, s0-1: the store is unavailable")],
)
async def test_idle_ledger_whose_store_reads_but_does_not_write_stays_unavailable(
    deployment, client, monkeypatch, fault, expected_reason
):
    # A full store must not wait for the timeout.
    monkeypatch.setattr(selection_module, "UNAVAILABLE_AFTER_TICKS", 10**6 if fault == "is_full" else 20)
    deployment.start_servers("s0-1")
    await deployment.wait_for_text("s0-1", "/status", '"worker_count": 1')
    setattr(deployment.stores[0], fault, True)
    await wait_until(lambda: asyncio.sleep(0, expected_reason in (client.unavailable_reason or "")))
    for _ in range(30):
        await asyncio.sleep(0.05)
        assert not client.is_available
    setattr(deployment.stores[0], fault, False)
    await wait_for_availability(client, True)
    assert client.unavailable_reason is None
    assert await complete_id(client, b"id") is Verdict.GRANTED


def create_skewed_log(skew_s):
    return partial(RequestLog, clock=Clock(lambda: time.time() + skew_s))


async def test_status_names_routers_that_delay_trimming(deployment, monkeypatch):
    monkeypatch.setattr(server_module, "RequestLog", create_skewed_log(3600))
    deployment.start_servers("s0-0")
    await deployment.wait_for_text("s0-0", "/status", '"warning": null')
    await deployment.start_client()
    await deployment.wait_for_text("s0-0", "/status", "s behind this server")


@pytest.mark.parametrize("skew_s", [-120, -8 * 3600])
async def test_server_that_starts_with_a_slow_clock_gives_way_to_a_standby(deployment, monkeypatch, skew_s):
    with monkeypatch.context() as patch:
        patch.setattr(server_module, "RequestLog", create_skewed_log(skew_s))
        deployment.start_servers("s0-0")
        client = await deployment.start_client()
    deployment.start_servers("s0-1")
    await deployment.wait_for_text("s0-1", "/status", '"worker_count": 1')
    await deployment.wait_for_text("s0-1", "/status", '"state": "standby"')
    request_id = format_uuid7(time.time())
    assert (await claim_id(client, request_id))[0] is Verdict.GRANTED
    assert [await complete_id(client, request_id) for _ in range(2)] == [Verdict.GRANTED, Verdict.COMPLETED]
    for offset_s in (-4000, 600):
        assert await complete_id(client, format_uuid7(time.time() + offset_s)) is Verdict.EXPIRED


@pytest.mark.parametrize("names", [["s0-0"], ["s0-0", "s0-1"]])
async def test_servers_behind_the_routers_and_an_id_refuse_only_that_id(deployment, monkeypatch, names):
    with monkeypatch.context() as patch:
        patch.setattr(server_module, "RequestLog", create_skewed_log(-120))
        deployment.start_servers(*names)
        client = await deployment.start_client()
    request_id = format_uuid7(time.time())
    assert (await claim_id(client, request_id))[0] is Verdict.UNAVAILABLE
    assert await complete_id(client, request_id) is Verdict.UNAVAILABLE
    for other_id in (b"opaque", format_uuid7(time.time() - 120)):
        assert [await complete_id(client, other_id) for _ in range(2)] == [Verdict.GRANTED, Verdict.COMPLETED]
    reasons = [await deployment.call_admin(name, "/readyz") for name in names]
    assert any("correct the server's clock or the routers'" in reason for reason in reasons)
    await deployment.stop(*names[1:])
    deployment.start_servers("s0-1")
    await wait_for_claim(client, request_id)


@pytest.mark.parametrize("step_s", [-120, -8 * 3600, 120, 8 * 3600])
async def test_server_whose_clock_differs_from_the_routers_judges_uuid7s_correctly(
    deployment, monkeypatch, step_s
):
    skew_s = 0
    with monkeypatch.context() as patch:
        patch.setattr(
            server_module, "RequestLog", partial(RequestLog, clock=Clock(lambda: time.time() + skew_s))
        )
        deployment.start_servers("s0-0")
        client = await deployment.start_client()
    skew_s = step_s
    request_id = format_uuid7(time.time())
    assert (await claim_id(client, request_id))[0] is Verdict.GRANTED
    assert [await complete_id(client, request_id) for _ in range(2)] == [Verdict.GRANTED, Verdict.COMPLETED]
    for offset_s in (-4000, 600):
        assert await complete_id(client, format_uuid7(time.time() + offset_s)) is Verdict.EXPIRED


@pytest.mark.parametrize(("lead_s", "advice"), [(780, "wait that long"), (1800, RECOVERY_COMMAND)])
async def test_watermark_of_a_fast_recovery_gives_a_retryable_error_and_advice_that_helps(
    deployment, client, lead_s, advice
):
    await recover_log(deployment.stores[0], 0, 1, int((time.time() + lead_s) * 1000))
    await deployment.wait_for_text("s0-0", "/readyz", advice)
    assert await complete_id(client, format_uuid7(time.time())) is Verdict.UNAVAILABLE
    assert await complete_id(client, b"opaque") is Verdict.GRANTED


@pytest.mark.xfail(
    reason="disks-6: a correct watermark looks the same from a slow host", raises=AssertionError, strict=True
)
async def test_repeated_recovery_resets_a_watermark_that_is_minutes_ahead(deployment):
    for lead_s in (780, 0):
        header = await recover_log(deployment.stores[0], 0, 1, int((time.time() + lead_s) * 1000))
    assert header.watermark_ms < (time.time() + 300) * 1000


async def test_server_that_starts_after_a_recovery_waits_longer_for_every_workers_clock(
    deployment, monkeypatch
):
    monkeypatch.setattr(service_module, "CHECKPOINT_TIMEOUT_S", 0)
    monkeypatch.setattr(service_module, "RECOVERY_DELAY_S", 60, raising=False)
    router = RouterConfig(region="east", address="127.0.0.1:1", admin_address="127.0.0.1:2", worker_count=2)
    deployment.config = replace(deployment.config, routers={"router": router})
    await recover_log(deployment.stores[0], 0, 1, wall_time_ms=1)
    deployment.start_servers("s0-0")
    first_client = asyncio.create_task(deployment.start_client())
    assert not (await asyncio.wait([first_client], timeout=1))[0]
    await deployment.start_client()
    await first_client


async def test_new_server_answers_only_after_it_has_read_the_log(deployment, client):
    await complete_id(client, b"id")
    await deployment.stop("s0-0")
    deployment.stores[0].is_down = True
    deployment.start_servers("s0-1")
    claim = asyncio.create_task(claim_id(client, b"id"))
    await deployment.wait_for_text("s0-1", "/status", '"worker_count": 1')
    deployment.stores[0].is_down = False
    assert (await claim)[0] is Verdict.COMPLETED


async def test_worker_halts_a_cold_server_on_a_rolled_back_store(deployment, client, short_timeouts):
    store = deployment.stores[0]
    backup = dict(store.values)
    assert await complete_id(client, b"id") is Verdict.GRANTED
    await deployment.stop("s0-0")
    store.values = backup
    deployment.start_servers("s0-1")
    assert await complete_id(client, b"id") is Verdict.UNAVAILABLE
    await deployment.wait_for_text("s0-1", "/readyz", RECOVERY_COMMAND)
    await wait_for_availability(client, False)
    await recover_log(store, 0, 1, wall_time_ms=1)
    await wait_for_availability(client, True)
    assert await complete_id(client, b"new") is Verdict.GRANTED


@pytest.mark.parametrize("timeout_s", [60, 0])
async def test_cold_server_waits_for_the_only_worker_that_knows_of_a_rollback(
    deployment, client, monkeypatch, timeout_s
):
    monkeypatch.setattr(service_module, "CHECKPOINT_TIMEOUT_S", timeout_s)
    backup = dict(deployment.stores[0].values)
    assert await complete_id(client, b"id") is Verdict.GRANTED
    await deployment.stop("s0-0", client)
    deployment.stores[0].values = backup
    router = RouterConfig(region="east", address="127.0.0.1:1", admin_address="127.0.0.1:2", worker_count=2)
    deployment.config = replace(deployment.config, routers={"router": router})
    deployment.start_servers("s0-0")
    new_client = deployment.launch_client()
    verdicts = []
    new_client.commit(make_key(b"id"), 1, verdicts.append)
    await asyncio.sleep(1)
    deployment.tasks[client] = asyncio.create_task(client.run())
    await deployment.wait_for_text("s0-0", "/readyz", RECOVERY_COMMAND)
    assert Verdict.GRANTED not in verdicts


@pytest.mark.parametrize("disk", ["current", "old", "empty"])
async def test_control_store_shows_a_rollback_after_every_process_has_stopped(
    deployment, tmp_path, short_timeouts, disk
):
    deployment.config = replace(deployment.config, control_store=SqliteConfig(str(tmp_path / "control.db")))
    deployment.start_servers("s0-0")
    store, client = deployment.stores[0], await deployment.start_client()
    backup = dict(store.values) if disk == "old" else {}
    assert await complete_id(client, b"id") is Verdict.GRANTED
    async with contextlib.AsyncExitStack() as stack:
        witness_store = open_witness_store(deployment.config)
        stack.push_async_callback(witness_store.close)
        await wait_until(lambda: read_value(witness_store, "ledger-checkpoint/0-of-1"))
    await deployment.stop("s0-0", client)
    store.values = store.values if disk == "current" else backup
    deployment.start_servers("s0-1")
    client = deployment.launch_client()
    if disk == "current":
        await wait_for_availability(client, True)
        assert await complete_id(client, b"id") is Verdict.COMPLETED
        return
    assert await complete_id(client, b"id") is Verdict.UNAVAILABLE
    await deployment.wait_for_text("s0-1", "/readyz", RECOVERY_COMMAND)
    await recover_log(store, 0, 1, wall_time_ms=1)
    await wait_for_availability(client, True)
    assert await complete_id(client, b"new") is Verdict.GRANTED


async def test_server_that_starts_on_a_full_store_continues_from_the_workers_time(deployment, client):
    store, shard = deployment.stores[0], client._shards[0]
    for number in range(3):
        await complete_id(client, b"%d" % number)
    store.is_full = True
    await wait_until(lambda: asyncio.sleep(0, not client.is_available and shard.stalled_s > 0.3))
    await deployment.stop("s0-0")
    await wait_until(lambda: asyncio.sleep(0, not any(shard.links.values())))
    stalled_s = shard.stalled_s
    await asyncio.sleep(0.3)
    assert shard.stalled_s == stalled_s
    shard.stalled_s += deployment.config.ledger.retention_s + 100
    deployment.start_servers("s0-1")
    await wait_until(lambda: asyncio.sleep(0, get_batch_key(1) not in store.values), timeout_s=20)


async def test_id_whose_grant_never_reached_its_worker_can_be_retried(
    deployment, client, short_timeouts, monkeypatch
):
    store = deployment.stores[0]

    async def commit_and_fail(compares, writes):
        revision = await MemoryStore.commit(store, compares, writes)
        if any(make_key(b"id").digest in value for value in store.values.values()):
            store.is_down = True
            raise StoreUnavailableError("lost reply")
        return revision

    with monkeypatch.context() as patch:
        patch.setattr(store, "commit", commit_and_fail)
        assert await complete_id(client, b"id") is Verdict.UNAVAILABLE
    assert store.is_down
    store.is_down = False
    await wait_for_availability(client, True)
    assert await complete_id(client, b"id") is Verdict.GRANTED


async def test_attempt_that_is_released_before_its_grant_arrives_leaves_the_id_free(
    deployment, client, monkeypatch
):
    store, key, verdicts = deployment.stores[0], make_key(b"id"), []
    token = client.claim(key, verdicts.append)
    is_released = asyncio.Event()

    async def commit_and_release(compares, writes):
        revision = await MemoryStore.commit(store, compares, writes)
        if any(key.digest in value for value in store.values.values()):
            client.release(key, token)
            is_released.set()
        return revision

    monkeypatch.setattr(store, "commit", commit_and_release)
    client.commit(key, token, verdicts.append)
    await is_released.wait()
    assert (await claim_id(client, b"id"))[0] is Verdict.GRANTED
    assert [await complete_id(client, b"id") for _ in range(2)] == [Verdict.GRANTED, Verdict.COMPLETED]
    assert verdicts == []


async def test_revocation_outlasts_its_server_and_frees_only_its_own_attempt(deployment, client):
    _, token = await claim_id(client, b"id")
    assert await commit_id(client, b"id", token) is Verdict.GRANTED
    await deployment.stop("s0-0")
    client.revoke(make_key(b"id"), token)
    deployment.start_servers("s0-1")
    await wait_until(lambda: asyncio.sleep(0, not client.has_pending_revocations))
    await deployment.stop("s0-1", client)
    deployment.start_servers("s0-0")
    client = await deployment.start_client()
    assert await complete_id(client, b"id") is Verdict.GRANTED
    client.revoke(make_key(b"id"), token)
    assert await complete_id(client, b"id") is Verdict.COMPLETED


async def test_late_copy_of_a_refused_commit_does_not_use_up_the_id(deployment, client):
    """A worker sends its open commits again to each server that it selects."""
    key, shard, claim_verdicts = make_key(b"id"), client._shards[0], []
    winner_token, loser_token = (client.claim(key, claim_verdicts.append) for _ in range(2))
    # A claim's late refusal would end the second commit before it is sent, and then no copy exists.
    await wait_until(lambda: asyncio.sleep(0, len(claim_verdicts) == 2))
    assert await commit_id(client, b"id", winner_token) is Verdict.GRANTED
    assert await commit_id(client, b"id", loser_token) is Verdict.COMPLETED
    client.revoke(key, winner_token)
    await wait_until(lambda: asyncio.sleep(0, not client.has_pending_revocations))
    shard.links["s0-0"].send_request(Request(shard.checkpoint, True, commits={loser_token: key.encoded}))
    await wait_until(lambda: asyncio.sleep(0, count_records(deployment.stores[0], key) == 2))
    assert [await complete_id(client, b"id") for _ in range(2)] == [Verdict.GRANTED, Verdict.COMPLETED]


def count_records(store, key):
    return sum(value.count(key.digest) for value in store.values.values())


@pytest.mark.xfail(reason="known-5: nobody knows whether the marker left", raises=AssertionError, strict=True)
async def test_id_of_a_worker_that_died_before_its_marker_can_be_retried(deployment, client):
    assert await complete_id(client, b"id") is Verdict.GRANTED
    await deployment.stop(client)
    assert await complete_id(await deployment.start_client(), b"id") is Verdict.GRANTED


async def test_late_worker_halts_a_rolled_back_log_that_has_grown_past_its_checkpoint(
    deployment, client, short_timeouts
):
    store = deployment.stores[0]
    backup = dict(store.values)
    assert await complete_id(client, b"id") is Verdict.GRANTED
    await deployment.stop("s0-0", client)
    store.values = backup
    deployment.start_servers("s0-0")
    new_client = await deployment.start_client()
    for number in range(5):
        await complete_id(new_client, b"%d" % number)
    deployment.tasks[client] = asyncio.create_task(client.run())
    assert await complete_id(client, b"id") is Verdict.UNAVAILABLE
    await deployment.wait_for_text("s0-0", "/readyz", RECOVERY_COMMAND)


async def test_ids_spread_over_shards_and_each_completes_once(deployment):
    deployment.configure(shard_count=2)
    deployment.start_servers("s0-0", "s1-0")
    client = await deployment.start_client()
    for expected in (Verdict.GRANTED, Verdict.COMPLETED):
        assert set(await asyncio.gather(*(complete_id(client, b"%d" % n) for n in range(200)))) == {expected}
    assert all(sum(map(len, store.values.values())) > 70 * 24 for store in deployment.stores)


async def test_worker_with_another_shard_layout_gets_no_grant(deployment, short_timeouts):
    deployment.configure(shard_count=2)
    deployment.start_servers("s0-0")
    ledger = replace(deployment.config.ledger, shards=deployment.config.ledger.shards[:1])
    client = LedgerClient(ledger, load_credentials(deployment.security))
    deployment.tasks[client] = asyncio.create_task(client.run())
    await deployment.wait_for_text("s0-0", "/status", '"worker_count": 1')
    assert await complete_id(client, b"id") is Verdict.UNAVAILABLE


async def test_worker_that_expects_another_shard_does_not_halt_the_server(deployment):
    deployment.configure(shard_count=2)
    deployment.start_servers("s0-0", "s1-0")
    client = await deployment.start_client()
    first_shard, second_shard = deployment.config.ledger.shards
    moved_server = first_shard.servers["s0-1"]
    shards = [replace(first_shard, servers={}), replace(second_shard, servers={"s0-1": moved_server})]
    config = create_service_config(LedgerConfig(shards), deployment.security)
    deployment.tasks["s0-1"] = asyncio.create_task(
        serve_ledger(config, "s0-1", lambda *_: deployment.stores[1])
    )
    await deployment.wait_for_text("s0-1", "/status", '"worker_count": 1')
    await asyncio.sleep(1.5)  # The worker sends a request on each link once a second.
    assert '"state": "halted"' not in await deployment.call_admin("s0-1", "/status")
    assert set(await asyncio.gather(*(complete_id(client, b"%d" % n) for n in range(20)))) == {
        Verdict.GRANTED
    }


async def test_shard_is_available_alone_only_after_the_other_has_confirmed_the_layout(
    deployment, short_timeouts
):
    deployment.configure(shard_count=2)
    keys = {key.get_shard_index(2): key for key in (make_key(b"%d" % n) for n in range(20))}
    deployment.start_servers("s0-0", "s1-0")
    await deployment.stop(await deployment.start_client(), "s0-0")
    client = deployment.launch_client()
    await wait_until(lambda: asyncio.sleep(0, "s1-0" not in client.unavailable_reason))
    assert not client.is_available_for(keys[1])
    deployment.start_servers("s0-0")
    await wait_for_availability(client, True)
    await deployment.stop("s0-0")
    await wait_until(lambda: asyncio.sleep(0, not client.is_available_for(keys[0])))
    await wait_until(lambda: asyncio.sleep(0, client.is_available_for(keys[1])))


@pytest.mark.parametrize("has_restarted", [False, True])
async def test_worker_that_starts_while_one_shard_is_down_uses_the_other(deployment, has_restarted):
    deployment.configure(shard_count=2)
    request_ids = {make_key(b"%d" % n).get_shard_index(2): b"%d" % n for n in range(20)}
    deployment.start_servers("s0-0", "s1-0")
    assert await complete_id(await deployment.start_client(), request_ids[1]) is Verdict.GRANTED
    await deployment.stop("s0-0")
    if has_restarted:
        await deployment.stop(*deployment.tasks)
        deployment.start_servers("s1-0")
    client = deployment.launch_client()
    await wait_until(lambda: asyncio.sleep(0, "s1-0" not in client.unavailable_reason))
    assert not client.is_available_for(make_key(request_ids[0]))
    if has_restarted:
        await wait_until(lambda: asyncio.sleep(0, client.is_available_for(make_key(request_ids[1]))))
    assert client.is_available_for(make_key(request_ids[1]))


async def test_unknown_server_name_lists_the_names(deployment):
    with pytest.raises(ConfigError, match="s0-0, s0-1"):
        await serve_ledger(deployment.config, "other")
