import asyncio
from types import SimpleNamespace

import pytest

from spotmesh.router.scheduling import poll_pacer
from spotmesh.router.scheduling.poll_pacer import PollPacer


@pytest.mark.parametrize(
    ("flush_interval_s", "has_sends", "has_reads", "is_paced"),
    [
        (0.1, False, False, True),
        (0, False, False, False),
        (0.1, True, False, False),
        (0.1, False, True, False),
    ],
)
async def test_only_a_batching_worker_without_waiting_work_sleeps(
    monkeypatch, flush_interval_s, has_sends, has_reads, is_paced
):
    sleeps_s = []
    monkeypatch.setattr(poll_pacer, "time", SimpleNamespace(sleep=sleeps_s.append, monotonic=lambda: 0.0))
    send_queue = SimpleNamespace(flush_interval_s=flush_interval_s, is_scheduled=has_sends)
    poller = SimpleNamespace(batch_count=0)
    PollPacer(poller, send_queue)
    sleeps_s.clear()
    for _ in range(10):
        poller.batch_count += has_reads
        await asyncio.sleep(0)
    send_queue.flush_interval_s = 0
    assert bool(sleeps_s) == is_paced
    assert len(sleeps_s) <= 5
