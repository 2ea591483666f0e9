import asyncio
from types import SimpleNamespace

import pytest

from spotmesh.router import send_queue
from spotmesh.router.send_queue import LATE_GAP_S, MAX_BATCH_DURATION_S, MIN_BATCH_SIZE, SendQueue
from tests.support.data_plane import wait_until


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(send_queue, "time", clock)
    return clock


class RecordingSender:
    def __init__(self, log, name, sent_at, clock, duration_s=0.0):
        self.sent_at = sent_at
        self._log = log
        self._name = name
        self._clock = clock
        self._duration_s = duration_s

    def send_chunks(self):
        self._log.append(self._name)
        self._clock.now += self._duration_s
        asyncio.get_running_loop().call_soon(self._log.append, "other work")
        return MIN_BATCH_SIZE


async def test_least_recently_served_sender_goes_first_and_other_work_runs_between_batches(clock):
    queue, log = SendQueue(), []
    for name, sent_at in (("recent", -0.01), ("oldest", -0.03), ("older", -0.02)):
        queue.add_sender(RecordingSender(log, name, sent_at, clock))
    await wait_until(lambda: len(log) == 6)
    assert log == ["oldest", "other work", "older", "other work", "recent", "other work"]


async def test_late_senders_go_before_other_work_for_at_most_the_batch_duration(clock):
    queue, log = SendQueue(), []
    for name in ("first", "second", "third"):
        queue.add_sender(RecordingSender(log, name, -2 * LATE_GAP_S, clock, 0.6 * MAX_BATCH_DURATION_S))
    await wait_until(lambda: len(log) == 6)
    assert log == ["first", "second", "other work", "other work", "third", "other work"]
