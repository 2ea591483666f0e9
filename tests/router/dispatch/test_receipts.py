"""A caller's own ID is committed only for a receipt, which any router turns into the completion marker."""

import asyncio
import base64
import copy
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from spotmesh.protocol.ledger import Verdict
from spotmesh.router.streams.resumable import MAX_COMMIT_RECONNECTS
from tests.client.test_fetch import join_text
from tests.client.test_moved_answers import CLIENTS, get_text
from tests.client.test_transport import REQUEST
from tests.router.dispatch.test_reconnection import FIELDS, begin_answer, get_retry_status, kill_after_grant
from tests.support.data_plane import OTHER_API_KEY, get_expected_text, wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import ScriptedEngine

SHORT_FIELDS = FIELDS | {"max_tokens": 5}
SHORT_TEXT = get_expected_text("hello", 5)
for_both_modes = pytest.mark.parametrize("is_streaming", [True, False])


@pytest.fixture(autouse=True)
def release_claims_at_once(monkeypatch):
    monkeypatch.setattr("spotmesh.router.streams.resumable.RECEIPT_CLAIM_S", 0)


async def fetch_receipt(pair, is_streaming=True):
    client = ManualClient(SHORT_FIELDS | {"stream": is_streaming})
    await client.run_single_exchange(pair.first)
    assert client.response.has_new_receipt and not client.response.has_ended
    await wait_until(lambda: not pair.first.dispatcher.ledger._shards[0]._claims)
    return client


async def wait_for_free_id(pair):
    """A claim's release and a revocation reach the ledger after the response has ended."""
    async with asyncio.timeout(30):
        while True:
            await (client := ManualClient(SHORT_FIELDS)).run_exchange(pair.second)
            if client.response.is_complete:
                return
            assert client.get_error() != (409, "request_completed")


def time_out_commits(router):
    """The ledger stores each commit, and the worker does not learn of it."""
    ledger = router.dispatcher.ledger
    commit = ledger.commit

    def commit_without_reply(key, token, on_verdict, is_final):
        def report_timeout(_):
            ledger.defer_confirmation(key, token) if is_final else ledger.revoke(key, token)
            on_verdict(Verdict.UNAVAILABLE)

        commit(key, token, report_timeout, is_final)

    ledger.commit = commit_without_reply


@for_both_modes
async def test_answer_that_never_reached_its_client_leaves_the_id_free(tmp_path, is_streaming):
    async with start_router_pair(tmp_path) as pair:
        await fetch_receipt(pair, is_streaming)
        await wait_for_free_id(pair)


@for_both_modes
async def test_committed_answer_survives_its_router_and_every_replica(tmp_path, is_streaming):
    async with start_router_pair(tmp_path) as pair:
        client = await fetch_receipt(pair, is_streaming)
        kill_after_grant(pair.first)
        await client.run_exchange(pair.first)
        assert not client.response.has_ended
        pair.plane.replicas[0].kill()
        await client.run_exchange(pair.second)
        assert get_text(client) == SHORT_TEXT
        assert client.response.reply is None or client.response.reply.headers["spotmesh-region"] == "r"


@for_both_modes
@pytest.mark.parametrize("run_client", CLIENTS)
async def test_transport_presents_its_receipt_at_the_next_router(tmp_path, run_client, is_streaming):
    async with start_router_pair(tmp_path) as pair:
        ledger, verdicts = pair.first.dispatcher.ledger, []
        commit = ledger.commit
        ledger.commit = lambda key, token, _, is_final: commit(key, token, verdicts.append, is_final)
        body = REQUEST | {"stream": is_streaming, "max_tokens": 5}
        fetching = asyncio.create_task(run_client(pair, body, {"Idempotency-Key": "id"}))
        await wait_until(lambda: verdicts)
        pair.plane.replicas[0].kill()
        pair.first.kill()
        assert join_text(await fetching, is_streaming) == SHORT_TEXT


async def test_receipt_hides_the_marker(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        client = await fetch_receipt(pair)
        assert b"[DONE]" not in client.raw_body + base64.urlsafe_b64decode(client.response.receipt[1:-1])


async def test_first_presentation_that_a_proxy_repeats_gets_the_marker_again(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        client = await fetch_receipt(pair)
        for router in (pair.first, pair.second):
            await (repetition := copy.deepcopy(client)).run_exchange(router)
            assert get_text(repetition) == SHORT_TEXT
        assert await get_retry_status(pair) == 409


@for_both_modes
async def test_only_one_of_two_answers_with_receipts_completes(tmp_path, is_streaming):
    async with start_router_pair(tmp_path) as pair:
        loser = await fetch_receipt(pair, is_streaming)
        await wait_for_free_id(pair)
        await loser.run_exchange(pair.first)
        if is_streaming:
            assert loser.response.has_error_event and b"request_completed" in loser.events
        else:
            assert loser.get_error() == (409, "request_completed")


async def test_claim_deters_a_duplicate_while_the_receipt_is_under_way(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.router.streams.resumable.RECEIPT_CLAIM_S", 1000)
    monkeypatch.setattr("spotmesh.router.streams.stream.CLAIM_TIMEOUT_S", 1000)
    async with start_router_pair(tmp_path) as pair:
        await ManualClient(SHORT_FIELDS).run_single_exchange(pair.first)
        await (duplicate := ManualClient(SHORT_FIELDS)).run_exchange(pair.second)
        assert duplicate.get_error() == (409, "request_in_progress")


async def test_output_waits_longer_for_a_forwarded_claim(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.router.streams.stream.CLAIM_TIMEOUT_S", 0)
    monkeypatch.setattr("spotmesh.router.dispatch.dispatcher.KEEP_ALIVE_INTERVAL_S", 1000)
    async with start_router_pair(tmp_path) as pair:
        dispatcher, callbacks = pair.first.dispatcher, []
        dispatcher.bounds = replace(dispatcher.bounds, max_delay_s=1000)
        dispatcher.ledger.is_forwarded = lambda key: True
        dispatcher.ledger.claim = lambda key, on_verdict: callbacks.append(on_verdict) or 1
        exchange = (client := ManualClient(SHORT_FIELDS)).start_exchange(pair.first)
        await wait_until(lambda: any(stream.finish for stream in dispatcher.streams))
        callbacks[0](Verdict.IN_PROGRESS)
        await exchange
        assert (client.get_error(), client.text) == ((409, "request_in_progress"), "")


@pytest.mark.parametrize("retries", [False, True])
async def test_commit_timeout_frees_the_id_unless_another_router_completes_it(tmp_path, retries):
    async with start_router_pair(tmp_path) as pair:
        client = await fetch_receipt(pair)
        time_out_commits(pair.first)
        await client.run_exchange(pair.first)
        assert client.get_error() == (504, "commit_timeout")
        if not retries:
            await wait_for_free_id(pair)
            return
        await client.run_exchange(pair.second)
        await wait_until(lambda: not pair.first.dispatcher.ledger.has_pending_revocations)
        assert (get_text(client), await get_retry_status(pair)) == (SHORT_TEXT, 409)


async def test_repeated_commit_timeouts_of_a_replaceable_id_end_with_an_error(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        time_out_commits(pair.first)
        client = ManualClient(SHORT_FIELDS, is_id_replaceable=True)
        for _ in range(1 + MAX_COMMIT_RECONNECTS):
            assert not client.response.has_ended
            await client.run_exchange(pair.first)
        assert client.get_error() == (504, "commit_timeout")


async def test_id_of_a_client_that_leaves_during_the_commit_is_freed(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        client, messages = await fetch_receipt(pair), []
        (shard,) = pair.first.dispatcher.ledger._shards
        with patch.object(shard, "handle_verdicts", lambda _, message: messages.append(message)):
            exchange = client.start_exchange(pair.first)
            await wait_until(lambda: any(message.is_commit and message.tokens for message in messages))
            exchange.cancel()
            await wait_until(lambda: not pair.first.dispatcher.streams)
        await wait_for_free_id(pair)


async def test_replaceable_id_that_another_exchange_commits_causes_no_error_event(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client, exchange, generation = await begin_answer(pair, engine, is_id_replaceable=True)
        (stream,), verdicts = pair.first.dispatcher.streams, []
        pair.second.dispatcher.ledger.commit(stream.key, 1, verdicts.append)
        await wait_until(lambda: verdicts)
        generation.finish()
        await exchange
        await client.run_exchange(pair.first)
        assert client.get_error() == (409, "request_completed")
        client.headers["Idempotency-Key"] = "other"
        await client.run_exchange(pair.first)
        assert (get_text(client), pair.count_starts(), client.response.receipt) == ("one ", 1, b"")


async def test_grant_of_one_id_does_not_complete_the_same_answer_under_another(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        await (original := ManualClient(SHORT_FIELDS, "used")).run_exchange(pair.second)
        assert original.response.is_complete
        client, messages = ManualClient(FIELDS | {"max_tokens": 20}, is_id_replaceable=True), []
        (shard,) = pair.first.dispatcher.ledger._shards
        handle_verdicts = shard.handle_verdicts

        def delay_commit_verdicts(link, message):
            if message.is_commit:
                messages.append((link, message))
            else:
                handle_verdicts(link, message)

        def has_open_commit(key):
            return any(commit[0] == key for commit in shard._commits.values())

        with patch.object(shard, "handle_verdicts", delay_commit_verdicts):
            first_exchange = client.start_exchange(pair.first)
            await wait_until(lambda: any(message.tokens for _, message in messages))
            (first_key, *_), *_ = shard._commits.values()
            first_exchange.cancel()
            await wait_until(lambda: not has_open_commit(first_key))
            client.headers["Idempotency-Key"] = "used"
            second_exchange = client.start_exchange(pair.first)
            await wait_until(lambda: shard._commits or second_exchange.done())
        for link, message in messages:
            handle_verdicts(link, message)
        await second_exchange
        assert not client.response.is_complete
        await client.run_exchange(pair.first)
        assert client.get_error() == (409, "request_completed")


def set_receipt(get_receipt):
    return lambda client: setattr(client.response, "receipt", get_receipt(client.response))


INVALID_CHANGES = [
    set_receipt(lambda response: response.receipt[:40] + response.receipt[44:]),
    set_receipt(lambda response: b'"%b"' % response.cursor.encode()),
    set_receipt(lambda response: b"{}"),
    lambda client: setattr(client, "path", "/v1/chat/completions"),
    lambda client: client.headers.update({"Authorization": f"Bearer {OTHER_API_KEY}"}),
    lambda client: client.headers.update({"Idempotency-Key": "other"}),
    lambda client: client.headers.pop("Idempotency-Key"),
]


async def test_forged_or_foreign_receipt_gets_410(tmp_path):
    async with start_router_pair(tmp_path) as pair:
        client = await fetch_receipt(pair)
        for change in INVALID_CHANGES:
            change(other := copy.deepcopy(client))
            await other.run_exchange(pair.second)
            assert other.get_error() == (410, "invalid_cursor")
        pair.second.dispatcher.admission.is_overloaded = lambda: True
        await client.run_exchange(pair.second)
        assert get_text(client) == SHORT_TEXT
