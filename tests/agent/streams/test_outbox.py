"""The times of an outbox's flushes, on a clock that the test advances."""

import itertools
from types import SimpleNamespace

import pytest

from benchmarks.goodput.loop import VirtualLoop
from spotmesh.agent.streams import outbox as outbox_module
from spotmesh.agent.streams.outbox import Outbox

TOKEN_INTERVAL_S, FLUSH_INTERVAL_S = 1 / 30, 2 / 30
STREAM_COUNT = 5
SOURCE = SimpleNamespace(take_chunk=lambda: (b"token", b"entry"), output_size=0, transcript_size=0)


def record_frames(stall_at, stall_s):
    """Return each frame's time and stream IDs. After the stall, the overdue timers run before any read."""
    loop, frames = VirtualLoop(0.0), []

    def get_resumed_time(time_s):
        return stall_at + stall_s if stall_at <= time_s < stall_at + stall_s else time_s

    def call_later(delay_s, callback):
        return VirtualLoop.call_later(loop, get_resumed_time(loop.now + delay_s) - loop.now, callback)

    with loop.activate():
        outbox = Outbox(lambda frame: frames.append((loop.now, frame.stream_ids)), lambda: None)
        outbox.flush_interval_s = FLUSH_INTERVAL_S
        for index in range(30 * STREAM_COUNT):
            read_at = get_resumed_time((index + 0.5) * TOKEN_INTERVAL_S / STREAM_COUNT) + 1e-6
            loop.call_later(read_at, outbox.add_output, index % STREAM_COUNT, SOURCE)
        loop.call_later = lambda delay_s, callback: call_later(max(delay_s, 1e-5), callback)
        loop.run_until(2)
    return frames


@pytest.fixture(autouse=True)
def fix_flush_phase(monkeypatch):
    monkeypatch.setattr(outbox_module, "_get_flush_phase_s", lambda: 0.0)


def test_steady_streams_share_one_frame_per_interval():
    frames = record_frames(0.0, 0.0)
    assert [len(stream_ids) for _, stream_ids in frames] == [STREAM_COUNT] * 15


@pytest.mark.parametrize("stall_s", [0.11, 0.15, 0.18])
def test_gap_is_at_most_the_stall_and_one_interval(stall_s):
    for phase_ms, stream_id in itertools.product(range(0, 70, 3), range(STREAM_COUNT)):
        frames = record_frames(0.4 + phase_ms / 1000, stall_s)
        times_s = [time_s for time_s, stream_ids in frames if stream_id in stream_ids]
        longest_gap_s = max(later - earlier for earlier, later in itertools.pairwise(times_s))
        assert longest_gap_s <= stall_s + FLUSH_INTERVAL_S + 0.001
