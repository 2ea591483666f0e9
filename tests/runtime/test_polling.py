"""Batches of events, with a fake clock."""

import asyncio
from types import SimpleNamespace

import pytest

from spotmesh.runtime import polling


@pytest.mark.parametrize(
    ("link_count", "callback_s", "sleep_count"),
    [
        (polling.MIN_BATCHED_LINKS, 0, 3),
        (polling.MIN_BATCHED_LINKS - 1, 0, 0),
        (5000, polling.BATCH_INTERVAL_S, 0),
    ],
    ids=["many links", "few links", "busy loop"],
)
async def test_loop_sleeps_between_batches_only_with_many_links_and_spare_time(
    monkeypatch, link_count, callback_s, sleep_count
):
    now, sleeps_s = 0.0, []
    monkeypatch.setattr(polling, "time", SimpleNamespace(monotonic=lambda: now, sleep=sleeps_s.append))
    task = asyncio.create_task(polling.poll_in_batches(lambda: link_count))
    for _ in range(3 * polling.ITERATIONS_PER_BATCH + 2):
        now += callback_s
        await asyncio.sleep(0)
    task.cancel()
    assert sleeps_s == [polling.BATCH_INTERVAL_S] * sleep_count
