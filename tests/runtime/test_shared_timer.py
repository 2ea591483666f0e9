"""Periodic callbacks that share timers, in virtual time."""

from functools import partial

import pytest

from benchmarks.goodput.loop import VirtualLoop
from spotmesh.runtime.shared_timer import MAX_ADVANCE_SHARE, SharedTimer


@pytest.fixture
def loop():
    loop = VirtualLoop(0.0)
    with loop.activate():
        yield loop


def test_thousand_callbacks_share_few_timers_and_keep_their_interval(loop):
    times, timers = [[] for _ in range(1000)], set()
    for index, own_times in enumerate(times):
        loop.run_until(index * 0.003)
        own_times.append(loop.time())
        timers.add(SharedTimer.add_callback(1.0, partial(lambda items: items.append(loop.time()), own_times)))
    loop.run_until(7.0)
    assert len(timers) <= 2 / MAX_ADVANCE_SHARE
    for added_at, first_at, second_at, *_ in times:
        assert 1 - MAX_ADVANCE_SHARE - 1e-9 <= first_at - added_at <= 1 + 1e-9
        assert second_at - first_at == pytest.approx(1.0)


def test_callback_that_fails_or_removes_another_leaves_the_rest_running(loop):
    calls, errors = [], []
    loop.call_exception_handler = errors.append

    def remove_and_fail():
        timer.remove_callback(removed_callback)
        timer.remove_callback(remove_and_fail)
        raise ValueError

    timer, removed_callback = SharedTimer.add_callback(1.0, remove_and_fail), partial(calls.append, "removed")
    SharedTimer.add_callback(1.0, removed_callback)
    SharedTimer.add_callback(1.0, partial(calls.append, "kept"))
    loop.run_until(2.5)
    assert (calls, len(errors)) == (["kept", "kept"], 1)


def test_timer_without_callbacks_is_not_reused(loop):
    calls = []
    SharedTimer.add_callback(1.0, calls.clear).remove_callback(calls.clear)
    SharedTimer.add_callback(1.0, partial(calls.append, "called"))
    loop.run_until(1.5)
    assert calls == ["called"]
