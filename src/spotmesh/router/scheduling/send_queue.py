"""Orders the sends of tokens. When the worker is behind, a link's frames merge while it waits its turn."""

import asyncio
import heapq
import itertools
import statistics
import time
from typing import Protocol

import msgspec

from spotmesh.router.scheduling.client_poller import TIME_SLICE_S
from spotmesh.router.scheduling.playout_buffer import PlayoutClock

MAX_TOKEN_GAP_S = 0.25
MIN_STALL_S = 0.05
"""A frame that is this much later than its interval was delayed by a stall, and not by polling in batches."""
MIN_FRAME_SAMPLES = 10
"""Per tick. With fewer frames, their cost is negligible."""


class Sender(Protocol):
    sent_at: float

    def send_chunks(self) -> object: ...


class SendTimes(msgspec.Struct):
    """Sums since the previous SendQueue.take_times()."""

    cpu_s: float = 0.0
    """Of the work that a longer flush interval would save: sends, and reading their frames."""
    interval_cpu_s2: float = 0.0
    """Each sender's CPU time, multiplied by the interval whose tokens it sent."""
    busy_cpu_s: float = 0.0
    busy_wall_s: float = 0.0
    """While a sender was queued. The worker is never idle then, so the ratio shows CPU time withheld."""


class SendQueue:
    """Serves the sender that was served longest ago, which bounds the gap between tokens by one round.

    The event loop polls after each time slice, so that requests and first tokens do not wait for a round.
    """

    def __init__(self, token_interval_s: float) -> None:
        self.flush_interval_s = 0.0
        self.is_scheduled = False
        self.playout_clock = PlayoutClock(lambda: self.flush_interval_s)
        self._token_interval_s = token_interval_s
        self._heap: list[tuple[float, int, float, Sender]] = []
        self._late_sender: Sender | None = None
        self._serial_numbers = itertools.count()
        self._times = SendTimes()
        self._yielded_at: tuple[float, float] | None = None
        """The wall clock and the CPU clock at the end of a batch that left senders in the queue."""
        self._frame_count = 0
        self._frame_durations_s: list[float] = []
        self._frame_at: float | None = None
        """Of the previous frame, unless sends have followed it."""
        self._loop = asyncio.get_running_loop()

    def record_frame(self) -> None:
        """Call for each frame with outputs for this queue.

        The time between two frames that are read in a row is the cost of one, with its system call and TLS.
        """
        previous_at, self._frame_at = self._frame_at, time.monotonic()
        self._frame_count += 1
        if previous_at is not None:
            self._frame_durations_s.append(self._frame_at - previous_at)

    def add_sender(self, sender: Sender) -> None:
        """Add a sender at most once until its send_chunks() runs.

        After a stall, reading the frames of all links first would add 10 ms or more to the oldest gap. So a
        late sender is served when the next one is added, by which time all of its own frames have merged.
        """
        now = time.monotonic()
        if (late_sender := self._late_sender) is not None:
            self._late_sender = None
            self._serve_sender(late_sender, now, now, time.thread_time())
        interval_s = max(self.flush_interval_s, self._token_interval_s)
        if interval_s + MIN_STALL_S < now - sender.sent_at < MAX_TOKEN_GAP_S:
            self._late_sender = sender
        else:
            self._push_sender(sender, now)
        if not self.is_scheduled:
            self.is_scheduled = True
            self._loop.call_soon(self._send_batch)

    def get_longest_wait_s(self, now: float) -> float:
        return now - min([added_at for _, _, added_at, _ in self._heap], default=now)

    def take_times(self) -> SendTimes:
        times, self._times = self._times, SendTimes()
        # The median ignores the pairs with a stall or other work between them.
        if len(self._frame_durations_s) >= MIN_FRAME_SAMPLES:
            frame_cpu_s = self._frame_count * statistics.median(self._frame_durations_s)
            times.cpu_s += frame_cpu_s
            times.interval_cpu_s2 += frame_cpu_s * max(self.flush_interval_s, self._token_interval_s)
        self._frame_count = 0
        self._frame_durations_s.clear()
        return times

    def _push_sender(self, sender: Sender, now: float) -> None:
        heapq.heappush(self._heap, (sender.sent_at, next(self._serial_numbers), now, sender))

    def _serve_sender(self, sender: Sender, added_at: float, now: float, started_cpu_s: float) -> float:
        """Return the CPU clock after its sends."""
        interval_s = min(now - sender.sent_at, self.flush_interval_s + now - added_at)
        sender.sent_at, self._frame_at = now, None
        sender.send_chunks()
        cpu_s, times = time.thread_time(), self._times
        times.cpu_s += cpu_s - started_cpu_s
        times.interval_cpu_s2 += (cpu_s - started_cpu_s) * max(interval_s, self._token_interval_s)
        return cpu_s

    def _send_batch(self) -> None:
        heap, times = self._heap, self._times
        now, cpu_s = time.monotonic(), time.thread_time()
        if self._late_sender is not None:
            self._push_sender(self._late_sender, now)
            self._late_sender = None
        busy_since, busy_since_cpu_s = self._yielded_at or (now, cpu_s)
        # Sends get the shorter slice: they merge while they wait, whereas requests only become late.
        deadline = cpu_s + TIME_SLICE_S / 2
        try:
            while heap and cpu_s < deadline:
                _, _, added_at, sender = heapq.heappop(heap)
                cpu_s = self._serve_sender(sender, added_at, now, cpu_s)
                now = time.monotonic()
        finally:
            times.busy_wall_s += now - busy_since
            times.busy_cpu_s += cpu_s - busy_since_cpu_s
            self.is_scheduled = bool(heap)
            self._yielded_at = (now, cpu_s) if heap else None
            if heap:
                self._loop.call_soon(self._send_batch)
