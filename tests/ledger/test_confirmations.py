"""A duplicate is told COMPLETED only once the committed attempt's marker has left its router."""

import asyncio
import random

import numpy as np
import pytest

from spotmesh.ledger import selection as selection_module
from spotmesh.ledger import shard_client as shard_client_module
from spotmesh.ledger import verdicts as verdicts_module
from spotmesh.ledger.format import NEEDS_CONFIRMATION, build_records, get_batch_key
from spotmesh.protocol.ledger import (
    Request,
    Verdict,
    create_tentative_token,
    derive_final_token,
    derive_successor_token,
    make_revocation,
)
from tests.ledger.deployment import wait_until_settled
from tests.support.ledger_cluster import claim_id, commit_id, complete_id
from tests.support.ledger_model import LogFixture, make_key, make_records, run_now

KEY = make_key(b"id")


@pytest.fixture
async def client(deployment):
    deployment.start_servers("s0-0")
    return await deployment.start_client()


@pytest.fixture
def no_confirmation_timeout(monkeypatch):
    monkeypatch.setattr(verdicts_module, "CONFIRMATION_TIMEOUT_MS", 0)


async def commit_without_confirmation(client, token):
    verdict = asyncio.Future()

    def defer_confirmation(result):
        client.defer_confirmation(KEY, token)
        verdict.set_result(result)

    client.commit(KEY, token, defer_confirmation)
    assert await verdict is Verdict.GRANTED


@pytest.mark.parametrize("has_worker_died", [False, True])
async def test_commit_whose_grant_a_partition_dropped_is_not_reported_as_completed(
    deployment, client, monkeypatch, no_confirmation_timeout, has_worker_died
):
    shard, other_client = client._shards[0], await deployment.start_client()
    with monkeypatch.context() as patch:
        patch.setattr(shard, "handle_verdicts", lambda *_: None)
        commit = asyncio.create_task(commit_id(client, b"id", 1))
        await deployment.wait_for_text("s0-0", "/status", '"id_count": 1')
        await deployment.stop(client)
    commit.cancel()
    client.release(KEY, 1)
    assert (await claim_id(other_client, b"id"))[0] is Verdict.UNCONFIRMED
    await deployment.stop("s0-0")
    deployment.start_servers("s0-1")
    assert await complete_id(other_client, b"id") is Verdict.UNCONFIRMED
    if not has_worker_died:
        deployment.tasks[client] = asyncio.create_task(client.run())
        await wait_until_settled(client)
        assert await complete_id(other_client, b"id") is Verdict.GRANTED


@pytest.mark.parametrize(("call", "expected"), [("confirm", Verdict.COMPLETED), ("revoke", Verdict.GRANTED)])
async def test_duplicate_of_a_recent_commit_waits_for_its_outcome(
    deployment, client, monkeypatch, call, expected
):
    monkeypatch.setattr(verdicts_module, "CONFIRMATION_TIMEOUT_MS", 10**9)
    monkeypatch.setattr(shard_client_module, "COMMIT_TIMEOUT_TICKS", 10**6)
    other_client = await deployment.start_client()
    await commit_without_confirmation(client, 1)
    duplicate = asyncio.create_task(complete_id(other_client, b"id"))
    assert await complete_id(other_client, b"other") is Verdict.GRANTED
    assert not duplicate.done()
    getattr(client, call)(KEY, 1)
    assert await duplicate is expected


async def test_confirmation_outlasts_its_server_and_then_its_worker(
    deployment, client, no_confirmation_timeout
):
    await commit_without_confirmation(client, 1)
    deployment.stores[0].is_read_only = True
    client.confirm(KEY, 1)
    await deployment.wait_for_text("s0-0", "/readyz", "the store is unavailable")
    await deployment.stop("s0-0")
    deployment.stores[0].is_read_only = False
    deployment.start_servers("s0-1")
    await wait_until_settled(client)
    await deployment.stop("s0-1", client)
    deployment.start_servers("s0-0")
    assert await complete_id(await deployment.start_client(), b"id") is Verdict.COMPLETED


async def test_worker_without_confirmations_completes_ids_and_gets_known_verdicts(
    deployment, client, monkeypatch, no_confirmation_timeout
):
    """As in 0.3.0."""
    await commit_without_confirmation(client, 1)
    send = selection_module.ServerLink.send

    def send_first_fields(link, request):
        send(link, Request(request.checkpoint, request.is_selected, [], request.claims, request.commits))

    monkeypatch.setattr(selection_module.ServerLink, "send", send_first_fields)
    assert await complete_id(client, b"id") is Verdict.IN_PROGRESS
    assert [await complete_id(client, b"old") for _ in range(2)] == [Verdict.GRANTED, Verdict.COMPLETED]


def test_final_tokens_of_two_ids_differ_if_their_tentative_tokens_are_equal():
    token = create_tentative_token(KEY.digest, b"handle")
    assert derive_successor_token(KEY.digest, token) == derive_final_token(KEY.digest, b"handle")
    assert derive_successor_token(KEY.digest, token) != derive_successor_token(
        make_key(b"other").digest, token
    )


async def test_final_token_is_never_revoked(deployment, client, no_confirmation_timeout):
    token = derive_final_token(KEY.digest, b"handle")
    client.commit(KEY, token, lambda _: None, is_final=True)
    client._shards[0]._flush()
    client.release(KEY, token)
    assert not client.has_pending_revocations
    other_client = await deployment.start_client()
    assert await commit_id(other_client, b"id", token) is Verdict.GRANTED
    assert await complete_id(other_client, b"id") is Verdict.COMPLETED


@pytest.mark.parametrize("is_revoked_first", [True, False])
async def test_final_token_replaces_only_a_tentative_one_of_its_answer(client, is_revoked_first):
    tentative_token, final_token = (
        create_tentative_token(KEY.digest, b"handle"),
        derive_final_token(KEY.digest, b"handle"),
    )
    assert await commit_id(client, b"id", tentative_token) is Verdict.GRANTED
    for token in (tentative_token ^ 1, derive_final_token(KEY.digest, b"other")):
        assert await commit_id(client, b"id", token) is Verdict.COMPLETED
    if is_revoked_first:
        client.revoke(KEY, tentative_token)
        await wait_until_settled(client)
    assert await commit_id(client, b"id", final_token) is Verdict.GRANTED
    client.revoke(KEY, tentative_token)
    await wait_until_settled(client)
    assert await commit_id(client, b"id", tentative_token) is Verdict.COMPLETED
    assert await complete_id(client, b"id") is Verdict.COMPLETED
    assert await commit_id(client, b"id", final_token) is Verdict.GRANTED


async def test_final_token_is_refused_after_a_duplicate_has_taken_the_revoked_id(client):
    token = create_tentative_token(KEY.digest, b"handle")
    assert await commit_id(client, b"id", token) is Verdict.GRANTED
    client.revoke(KEY, token)
    assert await complete_id(client, b"id") is Verdict.GRANTED
    assert await commit_id(client, b"id", derive_final_token(KEY.digest, b"handle")) is Verdict.COMPLETED


async def test_claim_refuses_a_completed_id_whose_commit_still_waits_for_the_store(deployment, client):
    assert await complete_id(client, b"id") is Verdict.GRANTED
    await wait_until_settled(client)
    deployment.stores[0].is_read_only = True
    assert await complete_id(client, b"id") is Verdict.COMPLETED


async def test_commits_share_the_timeout_of_an_outage_of_all_servers(deployment, client, monkeypatch):
    monkeypatch.setattr(selection_module, "PAUSE_S", 10**6)
    outages, verdicts, shard = [], [], client._shards[0]
    client.on_outage = lambda: outages.append(client.is_available)
    await deployment.stop("s0-0", client)
    assert outages[-1:] == [False]
    for _ in range(shard_client_module.COMMIT_TIMEOUT_TICKS - 2):
        shard.advance_tick()
    client.commit(KEY, 1, verdicts.append)
    for _ in range(2):
        shard.advance_tick()
    assert verdicts == [Verdict.UNAVAILABLE]


@pytest.mark.parametrize("seed", range(20))
def test_every_reader_of_the_log_finds_the_same_unconfirmed_commits(seed):
    rng, shard = random.Random(seed), LogFixture(retention_s=20)
    logs, positions, next_token = [shard.start_log(), shard.start_log()], {}, 1
    for _ in range(40):
        shard.time.elapsed_s += 1
        tokens = range(next_token, next_token := next_token + rng.choice([0, 1, 63, 64, 65, 300]))
        records = make_records([(b"%d" % token, token) for token in tokens])
        records[:, NEEDS_CONFIRMATION] = [token % 7 > 0 for token in tokens]
        settled = [token for token in positions if rng.random() < 0.6]
        revocations = [make_revocation(make_key(b"%d" % token).digest, token) for token in settled[::5]]
        revocation_records = build_records([key for key, _ in revocations], [item for _, item in revocations])
        revocation_records[:, NEEDS_CONFIRMATION] = 1
        confirmations = [token for index, token in enumerate(settled) if index % 5]
        log = rng.choice(logs)
        run_now(log.catch_up())
        run_now(log.commit_records(np.concatenate([records, revocation_records]), [], [confirmations]))
        positions |= {token: log.head.position for token in tokens if token % 7}
        positions = {
            token: position
            for token, position in positions.items()
            if token not in settled and position >= log.head.first_position
        }
        reader = shard.start_log()
        run_now(reader.catch_up())
        for each in (log, reader):
            is_unconfirmed = each.unconfirmed.contains(np.arange(next_token, dtype=np.uint64))
            assert np.flatnonzero(is_unconfirmed).tolist() == sorted(positions)
            assert len(each.unconfirmed) == len(positions)


def test_confirmations_take_under_a_byte_per_id():
    shard = LogFixture()
    log, records = shard.start_log(), make_records([(b"%d" % token, token) for token in range(1, 1281)])
    records[:, NEEDS_CONFIRMATION] = 1
    run_now(log.commit_records(records))
    run_now(log.commit_records(records[:0], [], [list(range(1, 1281))]))
    assert len(log.unconfirmed) == 0
    assert sum(len(shard.store.values[get_batch_key(position)]) for position in (1, 2)) < 25 * len(records)


async def test_duplicate_that_waits_for_a_confirmation_causes_no_append(deployment, monkeypatch):
    monkeypatch.setattr(verdicts_module, "CONFIRMATION_TIMEOUT_MS", 10**9)
    monkeypatch.setattr(shard_client_module, "COMMIT_TIMEOUT_TICKS", 10**6)
    monkeypatch.setattr("spotmesh.ledger.service.IDLE_APPEND_INTERVAL_S", 10**6)
    deployment.start_servers("s0-0")
    client, key, grant = await deployment.start_client(), make_key(b"id"), asyncio.Future()
    client.commit(key, 1, lambda _: grant.set_result(client.defer_confirmation(key, 1)))
    await grant
    batch_count, duplicate = len(deployment.stores[0].values), asyncio.create_task(complete_id(client, b"id"))
    await asyncio.sleep(0.5)
    assert len(deployment.stores[0].values) <= batch_count + 2
    monkeypatch.setattr(verdicts_module, "CONFIRMATION_TIMEOUT_MS", 0)
    assert await duplicate is Verdict.UNCONFIRMED
