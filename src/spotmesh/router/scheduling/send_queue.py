"""Orders the sends of tokens. When the worker is behind, a link's frames merge while it waits its turn."""

import asyncio
import heapq
import itertools
import time
from typing import Protocol

import msgspec

from spotmesh.router.scheduling.client_poller import TIME_SLICE_S


class Sender(Protocol):
    sent_at: float

    def send_chunks(self) -> object: ...


class SendTimes(msgspec.Struct):
    """Sums since the previous SendQueue.take_times()."""

    cpu_s: float = 0.0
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
        self._token_interval_s = token_interval_s
        self._heap: list[tuple[float, int, float, Sender]] = []
        self._serial_numbers = itertools.count()
        self._times = SendTimes()
        self._yielded_at: tuple[float, float] | None = None
        """The wall clock and the CPU clock at the end of a batch that left senders in the queue."""
        self._loop = asyncio.get_running_loop()

    def add_sender(self, sender: Sender) -> None:
        """Add a sender at most once until its send_chunks() runs."""
        heapq.heappush(self._heap, (sender.sent_at, next(self._serial_numbers), time.monotonic(), sender))
        if not self.is_scheduled:
            self.is_scheduled = True
            self._loop.call_soon(self._send_batch)

    def get_longest_wait_s(self, now: float) -> float:
        return now - min([added_at for _, _, added_at, _ in self._heap], default=now)

    def take_times(self) -> SendTimes:
        times, self._times = self._times, SendTimes()
        return times

    def _send_batch(self) -> None:
        heap, times = self._heap, self._times
        now, cpu_s = time.monotonic(), time.thread_time()
        busy_since, busy_since_cpu_s = self._yielded_at or (now, cpu_s)
        # Sends get the shorter slice: they merge while they wait, whereas requests only become late.
        deadline = cpu_s + TIME_SLICE_S / 2
        try:
            while heap and cpu_s < deadline:
                sent_at, _, added_at, sender = heapq.heappop(heap)
                interval_s = min(now - sent_at, self.flush_interval_s + now - added_at)
                sender.sent_at, started_cpu_s = now, cpu_s
                sender.send_chunks()
                now, cpu_s = time.monotonic(), time.thread_time()
                times.cpu_s += cpu_s - started_cpu_s
                times.interval_cpu_s2 += (cpu_s - started_cpu_s) * max(interval_s, self._token_interval_s)
        finally:
            times.busy_wall_s += now - busy_since
            times.busy_cpu_s += cpu_s - busy_since_cpu_s
            self.is_scheduled = bool(heap)
            self._yielded_at = (now, cpu_s) if heap else None
            if heap:
                self._loop.call_soon(self._send_batch)
