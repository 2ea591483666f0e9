"""An end that does not fit into one request has several receipts."""

import asyncio
import json

import pytest

from spotmesh.protocol.envelope import RECEIPT_SEPARATOR
from spotmesh.protocol.frames import Finish
from spotmesh.router.streams.cursor import Binding, CursorCodec, Receipt
from tests.client.test_fetch import join_text
from tests.client.test_moved_answers import CLIENTS, get_text
from tests.client.test_transport import REQUEST
from tests.router.dispatch.test_reconnection import FIELDS, get_retry_status, kill_after_grant
from tests.support.data_plane import wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import ScriptedEngine

MAX_BODY_BYTES = 20_000
LARGE_TEXT = "é€😀x" * 5000
"""Parts end inside its characters."""
TOOLS = [{"type": "function", "function": {"name": "write", "parameters": {"type": "object"}}}]


@pytest.fixture(autouse=True)
def release_claims_at_once(monkeypatch):
    monkeypatch.setattr("spotmesh.router.streams.resumable.RECEIPT_CLAIM_S", 0)


def start_pair(directory, write_output, max_body_bytes=MAX_BODY_BYTES):
    def write_answer(generation):
        write_output(generation)
        generation.finish()

    limits = {"max_body_bytes": max_body_bytes}
    return start_router_pair(directory, engines=[ScriptedEngine(write_answer)], limits=limits)


def write_large_text(generation):
    generation.add_text(LARGE_TEXT)


def write_large_call(generation):
    function = {"name": "write", "arguments": json.dumps({"text": LARGE_TEXT}, ensure_ascii=False)}
    generation.add_delta({"tool_calls": [{"index": 0, "id": "c", "type": "function", "function": function}]})


async def fetch_receipts(pair):
    client = ManualClient(FIELDS | {"stream": False})
    await client.run_single_exchange(pair.first)
    assert client.response.has_new_receipt
    await wait_until(lambda: not pair.first.dispatcher.ledger._shards[0]._claims)
    return client


async def present_receipts(client, router):
    await client.run_single_exchange(router)
    while client.response.has_new_receipt:
        await client.run_single_exchange(router)


@pytest.mark.parametrize("end_size", [0, 1, 255, 256, 700, 65_535, 65_536, 200_000])
def test_receipts_fit_into_the_limit_and_hold_the_whole_end(end_size):
    codec, binding, end = CursorCodec(["token"]), Binding(b"id", b""), bytes(range(251)) * 800
    finish = Finish(1, end[:end_size], 1, 1, 0)
    receipt = Receipt(b"handle", finish, "c", "", True, False, 1, "r", "1", 0.0, 0.0, 0, 0, 0)
    for max_size in (*range(500, 504), *range(90_000, 90_004)):
        texts = codec.encode_receipts(receipt, binding, max_size).split(RECEIPT_SEPARATOR)
        receipts = [codec.parse_receipt(text, binding) for text in texts]
        assert max(map(len, texts)) <= max_size
        assert b"".join(item.finish.end for item in receipts) == finish.end
        assert [item.is_part for item in receipts] == [True] * (len(texts) - 1) + [False]


@pytest.mark.parametrize(("size", "has_parts"), [(500_000, False), (1_000_000, True)])
async def test_reply_has_one_receipt_if_that_fits_into_a_request(tmp_path, size, has_parts):
    async with start_pair(tmp_path, lambda generation: generation.add_text("x" * size), 1_000_000) as pair:
        await present_receipts(client := await fetch_receipts(pair), pair.first)
        assert (len(get_text(client)), b"spotmesh-part" in client.raw_body) == (size, has_parts)


async def test_end_is_committed_at_once_if_no_receipt_fits_into_a_request(tmp_path):
    async with start_pair(tmp_path, write_large_text, max_body_bytes=100) as pair:
        await (client := ManualClient({"prompt": "a"})).run_single_exchange(pair.first)
        assert (get_text(client), client.response.receipt) == (LARGE_TEXT, b"")


@pytest.mark.parametrize("part_count", range(4))
async def test_large_reply_survives_its_router_and_every_replica_after_any_part(tmp_path, part_count):
    async with start_pair(tmp_path, write_large_text) as pair:
        client = await fetch_receipts(pair)
        for _ in range(part_count):
            await client.run_single_exchange(pair.first)
        kill_after_grant(pair.first)
        await client.run_single_exchange(pair.first)
        assert not (client.response.has_ended or client.response.has_new_receipt)
        pair.plane.replicas[0].kill()
        await present_receipts(client, pair.second)
        assert get_text(client) == LARGE_TEXT


async def test_first_part_excludes_every_other_answer_of_the_id(tmp_path):
    async with start_pair(tmp_path, write_large_text) as pair:
        winner, loser = await fetch_receipts(pair), await fetch_receipts(pair)
        await winner.run_single_exchange(pair.first)
        await wait_until(lambda: not pair.first.dispatcher.ledger.has_pending_revocations)
        await present_receipts(loser, pair.second)
        assert loser.get_error() == (409, "request_completed")
        assert b"spotmesh-part" not in loser.raw_body
        await present_receipts(winner, pair.second)
        assert (get_text(winner), await get_retry_status(pair)) == (LARGE_TEXT, 409)


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("run_client", CLIENTS)
async def test_transport_joins_the_parts_from_two_routers(tmp_path, run_client, is_streaming):
    async with start_pair(tmp_path, write_large_call if is_streaming else write_large_text) as pair:
        ledger, verdicts = pair.first.dispatcher.ledger, []
        commit = ledger.commit

        def withhold_final_grants(key, token, on_verdict, is_final):
            commit(key, token, verdicts.append if is_final else on_verdict, is_final)

        ledger.commit = withhold_final_grants
        body = REQUEST | {"stream": is_streaming} | ({"tools": TOOLS} if is_streaming else {})
        fetching = asyncio.create_task(run_client(pair, body, {"Idempotency-Key": "id"}))
        await wait_until(lambda: verdicts)
        pair.plane.replicas[0].kill()
        pair.first.kill()
        result = await fetching
    if is_streaming:
        assert (join_text(result), result["text"].count(LARGE_TEXT)) == ("", 1)
    else:
        assert join_text(result, is_streaming) == LARGE_TEXT
