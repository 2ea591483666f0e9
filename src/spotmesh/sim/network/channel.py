"""One direction of one connection: a FIFO with a fixed delay, which a partition blocks."""

import asyncio
from collections import deque
from collections.abc import Callable
from time import monotonic
from typing import Any

TIMER_RESOLUTION_S = 0.001

Receiver = Callable[[Any], None]


class DelayQueue:
    """Serves all channels that have the same delay with one timer. Their deadlines are already sorted."""

    def __init__(self, loop: asyncio.AbstractEventLoop, delay_s: float) -> None:
        self._loop = loop
        self._delay_s = delay_s
        self._entries: deque[tuple[float, Channel, Receiver, Any]] = deque()
        self._has_timer = False

    def append(self, channel: "Channel", receiver: Receiver, value: Any) -> None:
        self._entries.append((monotonic() + self._delay_s, channel, receiver, value))
        if not self._has_timer:
            self._has_timer = True
            self._loop.call_later(self._delay_s, self._deliver_due_entries)

    def _deliver_due_entries(self) -> None:
        entries = self._entries
        due_time = monotonic() + TIMER_RESOLUTION_S / 2
        try:
            while entries and entries[0][0] <= due_time:
                _, channel, receiver, value = entries.popleft()
                channel.deliver(receiver, value)
        finally:
            self._has_timer = bool(entries)
            if entries:
                self._loop.call_later(max(0.0, entries[0][0] - monotonic()), self._deliver_due_entries)


class Channel:
    """Like TCP, a blocked channel loses nothing: it delivers everything in order once it is unblocked."""

    __slots__ = ("_delay_queue", "_held", "held_byte_count", "is_blocked")

    def __init__(self, delay_queue: DelayQueue | None) -> None:
        self._delay_queue = delay_queue
        self._held: deque[tuple[Receiver, Any]] = deque()
        self.held_byte_count = 0
        self.is_blocked = False

    def send(self, receiver: Receiver, value: Any) -> None:
        """Call receiver(value) after the delay, and after everything that was sent before."""
        if self._delay_queue is None:
            self.deliver(receiver, value)
        else:
            self._delay_queue.append(self, receiver, value)

    def deliver(self, receiver: Receiver, value: Any) -> None:
        if self.is_blocked or self._held:
            self._held.append((receiver, value))
            if isinstance(value, bytes):
                self.held_byte_count += len(value)
        else:
            receiver(value)

    def flush(self) -> None:
        while self._held and not self.is_blocked:
            receiver, value = self._held.popleft()
            if isinstance(value, bytes):
                self.held_byte_count -= len(value)
            receiver(value)
