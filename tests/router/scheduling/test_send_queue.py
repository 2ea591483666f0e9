import asyncio
from types import SimpleNamespace

import pytest

from spotmesh.router.scheduling import send_queue
from spotmesh.router.scheduling.send_queue import SendQueue
from tests.support.data_plane import wait_until

TOKEN_INTERVAL_S = 0.03


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, cpu_s=0.0, monotonic=lambda: clock.now, thread_time=lambda: clock.cpu_s)
    monkeypatch.setattr(send_queue, "time", clock)
    return clock


class RecordingSender:
    """Takes 50 ms of CPU time, during which the machine withholds as much."""

    def __init__(self, log, name, sent_at, clock):
        self.sent_at = sent_at
        self._log = log
        self._name = name
        self._clock = clock

    def send_chunks(self):
        self._log.append(self._name)
        self._clock.now += 0.1
        self._clock.cpu_s += 0.05
        asyncio.get_running_loop().call_soon(self._log.append, "other work")


async def test_least_recently_served_sender_goes_first_and_other_work_runs_between_long_sends(clock):
    queue, log = SendQueue(TOKEN_INTERVAL_S), []
    for name, sent_at in (("recent", -0.01), ("oldest", -0.03), ("older", -0.02)):
        queue.add_sender(RecordingSender(log, name, sent_at, clock))
    await wait_until(lambda: len(log) == 6)
    assert log == ["oldest", "other work", "older", "other work", "recent", "other work"]


async def test_times_show_withheld_cpu_time_but_not_idle_time(clock):
    queue, log = SendQueue(TOKEN_INTERVAL_S), []
    for sent_count in (2, 4):
        queue.add_sender(RecordingSender(log, "sender", 0.0, clock))
        await wait_until(lambda: len(log) == sent_count)  # noqa: B023
        clock.now += 60
    times = queue.take_times()
    assert times.busy_wall_s / times.busy_cpu_s == pytest.approx(2)
    assert times.interval_cpu_s2 / times.cpu_s == pytest.approx(TOKEN_INTERVAL_S)


@pytest.mark.parametrize(("gap_s", "is_sent_at_once"), [(0.08, False), (0.2, True), (0.3, False)])
async def test_only_a_late_frame_that_can_still_keep_its_streams_smooth_skips_the_queue(
    clock, gap_s, is_sent_at_once
):
    queue, log = SendQueue(TOKEN_INTERVAL_S), []
    queue.flush_interval_s = 2 * TOKEN_INTERVAL_S
    queue.add_sender(RecordingSender(log, "sender", -gap_s, clock))
    assert not log, "its link may have further frames to merge"
    queue.add_sender(RecordingSender(log, "next", -gap_s, clock))
    assert log == ["sender"] * is_sent_at_once
    await wait_until(lambda: len(log) == 4)
    assert [name for name in log if name != "other work"] == ["sender", "next"]
    assert queue.take_times().cpu_s == pytest.approx(0.1)


async def test_frames_count_as_a_cost_of_the_flush_interval_without_the_stalls_between_them(clock):
    queue = SendQueue(TOKEN_INTERVAL_S)
    queue.flush_interval_s = 0.1
    for index in range(200):
        clock.now += 0.15 if index % 50 == 0 else 70e-6
        queue.record_frame()
    times = queue.take_times()
    assert (times.cpu_s, times.interval_cpu_s2) == pytest.approx((0.014, 0.0014))
    assert queue.take_times().cpu_s == 0
