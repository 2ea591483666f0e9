"""A server with many workers asks each for fewer frames, and answers with fewer writes."""

import asyncio

import msgspec
import pytest

from spotmesh.ledger import service, timing
from spotmesh.ledger.claims import ClaimTable
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.session import Session
from spotmesh.ledger.timing import compute_request_interval_ms
from spotmesh.protocol.ledger import Checkpoint, Request, Verdict, Verdicts
from tests.support.ledger_cluster import claim_id, complete_id
from tests.support.store_members import wait_until


@pytest.mark.parametrize(
    ("worker_count", "expected_ms"), [(0, 40), (64, 40), (128, 80), (256, 100), (1000, 100)]
)
def test_request_interval_grows_with_the_workers_up_to_a_limit(worker_count, expected_ms):
    assert compute_request_interval_ms(worker_count) == expected_ms


async def test_linked_worker_adopts_the_interval_when_others_join(deployment, monkeypatch):
    monkeypatch.setattr(timing, "WORKERS_PER_INTERVAL_STEP", 1)
    deployment.start_servers("s0-0")
    shard = (client := await deployment.start_client())._shards[0]
    for _ in range(3):
        await deployment.start_client()
    await wait_until(lambda: asyncio.sleep(0, shard.links["s0-0"].request_interval_ms == 80))
    assert await complete_id(client, b"id") is Verdict.GRANTED
    assert shard._flush_throttle.interval_s == 0.08


def test_verdicts_of_both_kinds_and_the_acknowledgement_share_one_write():
    session, writes, checkpoint = Session(ClaimTable(), lambda _: None), [], Checkpoint(0, 1, 2)
    session.is_open, session._write_frame = True, writes.append
    session.handle_message(Request(Checkpoint(), True, confirmations=[1], confirmation_count=1))
    session.confirmations.clear()
    session.queue_verdicts(True, [2], b"\0")
    session.queue_verdicts(False, [3], b"\1")
    for _ in range(2):
        session.send_verdicts(checkpoint)
    messages = [Verdicts(checkpoint, True, [2], b"\0", 1), Verdicts(checkpoint, False, [3], b"\1", 1)]
    frames = map(msgspec.msgpack.encode, messages)
    assert writes == [b"".join(len(frame).to_bytes(4, "little") + frame for frame in frames)]


async def test_overdue_append_starts_without_another_loop_iteration(deployment, monkeypatch):
    monkeypatch.setattr(service, "APPEND_INTERVAL_S", 0)
    deployment.start_servers("s0-0")
    client = await deployment.start_client()
    assert await complete_id(client, b"warm-up") is Verdict.GRANTED
    commit_records, events = RequestLog.commit_records, []
    is_appending, may_return = asyncio.Event(), asyncio.Event()

    async def commit_slowly(*arguments):
        events.append("append")
        is_appending.set()
        await may_return.wait()
        verdicts = await commit_records(*arguments)
        asyncio.get_running_loop().call_soon(events.append, "iteration")
        return verdicts

    monkeypatch.setattr(RequestLog, "commit_records", commit_slowly)
    first = asyncio.create_task(complete_id(client, b"first"))
    await is_appending.wait()
    second = asyncio.create_task(complete_id(client, b"second"))
    await asyncio.sleep(0)
    await claim_id(client, b"third")  # Its verdict shows that the server has read the second commit.
    may_return.set()
    assert await asyncio.gather(first, second) == [Verdict.GRANTED] * 2
    assert events[:2] == ["append", "append"]
