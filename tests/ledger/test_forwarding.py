"""Workers that reach different servers, which have only the store in common."""

import asyncio

import pytest
from msgspec.structs import replace

from spotmesh.ledger import forwarding as forwarding_module
from spotmesh.ledger import shard_client as shard_client_module
from spotmesh.ledger.format import FORWARDED_KEY_PREFIX
from spotmesh.ledger.forwarding import ForwardedCommits
from spotmesh.protocol.ledger import Verdict
from tests.ledger.deployment import wait_for_availability, wait_until_settled
from tests.support.etcd import reserve_address
from tests.support.ledger_cluster import claim_id, complete_id
from tests.support.ledger_model import make_key
from tests.support.store_members import wait_until


@pytest.fixture(autouse=True)
def no_commit_timeout(monkeypatch):
    monkeypatch.setattr(shard_client_module, "COMMIT_TIMEOUT_TICKS", 900)


async def start_cut_off_client(deployment, unreachable_name):
    config, (shard,) = deployment.config, deployment.config.ledger.shards
    server = replace(shard.servers[unreachable_name], address=reserve_address())
    shards = [replace(shard, servers=shard.servers | {unreachable_name: server})]
    deployment.config = replace(config, ledger=replace(config.ledger, shards=shards))
    client, deployment.config = deployment.launch_client(), config
    await wait_for_availability(client, True)
    return client


@pytest.fixture
async def clients(deployment, monkeypatch):
    """Two workers that reach both servers, and one that misses the active server."""
    monkeypatch.setattr(forwarding_module, "PROBE_TIMEOUT_S", 10**6)
    deployment.start_servers("s0-0")
    clients = [await deployment.start_client() for _ in range(2)]
    deployment.start_servers("s0-1")
    await deployment.wait_for_text("s0-1", "/status", '"worker_count": 2')
    return [*clients, await start_cut_off_client(deployment, "s0-0")]


async def test_standby_serves_a_minority_that_cannot_reach_the_active_server(deployment, clients):
    near_client, _, far_client = clients
    assert await complete_id(near_client, b"near") is Verdict.GRANTED
    assert await complete_id(far_client, b"near") is Verdict.COMPLETED
    assert (await claim_id(far_client, b"far"))[0] is Verdict.GRANTED
    assert await complete_id(far_client, b"far") is Verdict.GRANTED
    await wait_until_settled(far_client)
    assert await complete_id(near_client, b"far") is Verdict.COMPLETED
    assert '"state": "standby"' in await deployment.call_admin("s0-1", "/status")


async def test_id_that_is_sent_on_both_sides_is_granted_once(clients):
    async def complete_everywhere(request_id):
        return sorted(await asyncio.gather(*(complete_id(client, request_id) for client in clients * 2)))

    for verdicts in await asyncio.gather(*(complete_everywhere(b"%d" % number) for number in range(50))):
        assert verdicts.count(Verdict.GRANTED) == 1
        assert Verdict.UNAVAILABLE not in verdicts


async def wait_for_claim(client, request_id):
    async def try_claim():
        return (await claim_id(client, request_id))[0] is Verdict.GRANTED

    await wait_until(try_claim)


@pytest.mark.parametrize("holder_index", [0, 2], ids=["near", "far"])
async def test_claim_deters_a_duplicate_on_the_other_side_until_its_release(
    clients, monkeypatch, holder_index
):
    monkeypatch.setattr("spotmesh.ledger.forwarded_claims.STANDBY_TIMEOUT_S", 10**6)
    holder, other_client = clients[holder_index], clients[2 - holder_index]
    verdict, token = await claim_id(holder, b"id")
    assert (verdict, (await claim_id(other_client, b"id"))[0]) == (Verdict.GRANTED, Verdict.IN_PROGRESS)
    holder.release(make_key(b"id"), token)
    await wait_for_claim(other_client, b"id")


async def test_claims_of_a_stopped_standby_end(deployment, clients):
    assert (await claim_id(clients[2], b"id"))[0] is Verdict.GRANTED
    await deployment.stop("s0-1")
    await wait_for_claim(clients[0], b"id")


async def test_forwarded_revocation_frees_the_id(clients):
    near_client, _, far_client = clients
    verdict = asyncio.Future()
    far_client.commit(make_key(b"id"), 1, verdict.set_result)
    assert await verdict is Verdict.GRANTED
    far_client.revoke(make_key(b"id"), 1)
    await wait_until_settled(far_client)
    assert await complete_id(near_client, b"id") is Verdict.GRANTED


async def test_standby_takes_over_for_a_minority_if_no_writer_appends_its_commits(
    deployment, clients, monkeypatch
):
    """As with a writer of 0.3.0."""
    monkeypatch.setattr(ForwardedCommits, "_read_messages", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(forwarding_module, "PROBE_TIMEOUT_S", 0.1)
    assert await complete_id(clients[2], b"id") is Verdict.GRANTED


async def test_servers_that_each_have_a_majority_stop_deposing_each_other(deployment, monkeypatch):
    monkeypatch.setattr(forwarding_module, "PROBE_TIMEOUT_S", 10**6)
    monkeypatch.setattr("spotmesh.ledger.attempts.SUSPICION_TICKS", 10**6)
    deployment.start_servers("s0-0", "s0-1")
    clients = [await start_cut_off_client(deployment, name) for name in ("s0-1", "s0-0")]
    for number in range(6):
        assert await complete_id(clients[number % 2], b"%d" % number) is Verdict.GRANTED
    for name in ("s0-0", "s0-1"):
        assert "spotmesh_ledger_takeovers_total 1.0" in await deployment.call_admin(name, "/metrics")


async def test_old_or_damaged_message_is_deleted(deployment, clients, monkeypatch):
    values = deployment.stores[0].values
    await deployment.stop("s0-1")
    values[FORWARDED_KEY_PREFIX + "other"] = b"damaged"
    monkeypatch.setattr(forwarding_module, "MAX_MESSAGE_AGE_MS", 0)
    await wait_until(
        lambda: asyncio.sleep(0, not any(key.startswith(FORWARDED_KEY_PREFIX) for key in values))
    )
    assert await complete_id(clients[0], b"id") is Verdict.GRANTED
