import asyncio
import time
from functools import partial
from unittest.mock import Mock

from spotmesh.config.ledger import LedgerConfig
from spotmesh.ledger.delivery import MIN_BATCH_SIZE
from spotmesh.ledger.shard_client import COMMIT_TIMEOUT_TICKS, ShardClient
from spotmesh.protocol.ledger import Checkpoint, Verdict, Verdicts, make_revocation
from tests.support.data_plane import wait_until

COMMIT_COUNT = 4 * MIN_BATCH_SIZE


def grant_many_commits():
    """Return a client that has just received every verdict, and the list of delivered ones."""
    client, delivered = ShardClient(Mock(LedgerConfig, shards=[Mock(servers={})]), 0), []

    def record_verdict(token, verdict):
        time.sleep(0.001)
        delivered.append((token, verdict))

    for token in range(COMMIT_COUNT):
        client.commit(b"key", token, partial(record_verdict, token))
    verdicts = bytes([Verdict.GRANTED] * COMMIT_COUNT)
    client.handle_verdicts(Mock(), Verdicts(Checkpoint(), True, list(range(COMMIT_COUNT)), verdicts))
    return client, delivered


async def test_many_verdicts_yield_to_the_event_loop_and_arrive_once_in_order():
    _, delivered = grant_many_commits()
    await asyncio.sleep(0)
    assert MIN_BATCH_SIZE <= len(delivered) < COMMIT_COUNT
    await wait_until(lambda: len(delivered) >= COMMIT_COUNT)
    assert delivered == [(token, Verdict.GRANTED) for token in range(COMMIT_COUNT)]


async def test_queued_verdict_is_dropped_by_a_release_and_does_not_time_out():
    client, delivered = grant_many_commits()
    released_token = COMMIT_COUNT - 2
    client.release(b"key", released_token)
    for _ in range(COMMIT_TIMEOUT_TICKS + 1):
        client.advance_tick()
    await wait_until(lambda: len(delivered) >= COMMIT_COUNT - 1)
    assert delivered == [(token, Verdict.GRANTED) for token in range(COMMIT_COUNT) if token != released_token]
    assert list(client.revocations.items()) == [make_revocation(b"key", released_token)[::-1]]
