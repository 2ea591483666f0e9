"""Reads from clients in time slices, so that new requests cannot starve the admitted ones.

The event loop by itself handles every readable socket before it runs a timer or a send, and polls again while
clients keep retrying. On a starved worker one iteration then takes seconds (journal/overload-control.md).
"""

import asyncio
import math
import select
import time
from collections.abc import Callable

TIME_SLICE_S = 0.005
"""Of CPU time, for reads and for sends in turn. It is 50 ms on a tenth of a core."""
_EVENTS_PER_POLL = 16


class ClientPoller:
    """Readable sockets wait in an epoll instance of their own, which serves them in order of arrival."""

    def __init__(self) -> None:
        self.backlogged_since = math.inf
        """Since this time, every time slice has left readable sockets waiting."""
        self.batch_count = 0
        self._epoll = select.epoll()
        self._callbacks: dict[int, Callable[[], None]] = {}
        self._loop = asyncio.get_running_loop()

    def add_reader(self, descriptor: int, callback: Callable[[], None]) -> None:
        if not self._callbacks:
            self._loop.add_reader(self._epoll.fileno(), self._read_batch)
        if descriptor not in self._callbacks:
            self._epoll.register(descriptor, select.EPOLLIN)
        self._callbacks[descriptor] = callback

    def remove_reader(self, descriptor: int) -> None:
        if self._callbacks.pop(descriptor, None) is not None:
            self._epoll.unregister(descriptor)
            if not self._callbacks:
                self._loop.remove_reader(self._epoll.fileno())

    def _read_batch(self) -> None:
        self.batch_count += 1
        deadline = math.inf
        while True:
            events = self._epoll.poll(0, _EVENTS_PER_POLL)
            if is_last_poll := len(events) < _EVENTS_PER_POLL:
                self.backlogged_since = math.inf
            else:
                deadline = min(deadline, time.thread_time() + TIME_SLICE_S)
            for descriptor, _ in events:
                if callback := self._callbacks.get(descriptor):
                    callback()
            if is_last_poll:
                return
            if time.thread_time() > deadline:
                self.backlogged_since = min(self.backlogged_since, time.monotonic())
                return
