"""Orders the sends of tokens. When the worker is behind, a link's frames merge while it waits its turn."""

import asyncio
import heapq
import itertools
import time
from typing import Protocol

MIN_BATCH_SIZE = 64
"""The event loop polls after this many sends, so that requests and first tokens never wait for a round."""
LATE_GAP_S = 0.19
MAX_BATCH_DURATION_S = 0.06
"""A poll handles every waiting request, which can leave the sends too little CPU time. So a batch continues
for up to this long while the next sender was last served over LATE_GAP_S ago."""


class Sender(Protocol):
    sent_at: float

    def send_chunks(self) -> int:
        """Return the number of sends."""


class SendQueue:
    """Serves the sender that was served longest ago, which bounds the gap between tokens by one round."""

    def __init__(self) -> None:
        self._heap: list[tuple[float, int, float, Sender]] = []
        self._serial_numbers = itertools.count()
        self._longest_wait_s = 0.0
        self._is_scheduled = False
        self._loop = asyncio.get_running_loop()

    def add_sender(self, sender: Sender) -> None:
        """Add a sender at most once until its send_chunks() runs."""
        heapq.heappush(self._heap, (sender.sent_at, next(self._serial_numbers), time.monotonic(), sender))
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._send_batch)

    def measure_backlog_s(self) -> float:
        """Return the longest that a sender waited since the previous call."""
        backlog_s, self._longest_wait_s = self._longest_wait_s, 0.0
        return backlog_s

    def _send_batch(self) -> None:
        heap, send_count, started_at = self._heap, 0, time.monotonic()
        try:
            while heap:
                now = time.monotonic()
                is_late = now - heap[0][0] > LATE_GAP_S and now - started_at < MAX_BATCH_DURATION_S
                if send_count >= MIN_BATCH_SIZE and not is_late:
                    break
                _, _, added_at, sender = heapq.heappop(heap)
                self._longest_wait_s = max(self._longest_wait_s, now - added_at)
                sender.sent_at = now
                send_count += sender.send_chunks()
        finally:
            self._is_scheduled = bool(heap)
            if heap:
                self._loop.call_soon(self._send_batch)
