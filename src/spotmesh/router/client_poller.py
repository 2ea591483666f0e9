"""Reads from clients in time slices, so that new requests cannot starve the admitted ones.

The event loop by itself handles every readable socket before it runs a timer or a send, and polls again while
clients keep retrying. On a starved worker one iteration then takes seconds (journal/overload-control.md).
"""

import asyncio
import functools
import math
import os
import select
import time
import weakref
from collections import deque
from collections.abc import Callable, Collection

TIME_SLICE_S = 0.01
"""Of CPU time for reads, before sends and timers get a turn. It is 100 ms on a tenth of a core."""
_EVENTS_PER_POLL = 16


class ClientPoller:
    """Readable sockets wait in an epoll instance of their own, which serves them in order of arrival."""

    def __init__(self) -> None:
        self._marker = os.eventfd(1)
        """Always readable. During a backlog it waits among the sockets, which measures their wait."""
        weakref.finalize(self, os.close, self._marker)
        self._marker_queued_at = math.inf
        self._last_wait_s = 0.0
        self.batch_count = 0
        self._epoll = select.epoll()
        self._callbacks: dict[int, Callable[[], None]] = {}
        self._deferred: deque[Callable[[], object]] = deque()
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

    def defer(self, callback: Callable[[], object]) -> None:
        """Run callback later, a few per iteration of the event loop, so that new requests go first."""
        if not self._deferred:
            self._loop.call_soon(self._run_deferred)
        self._deferred.append(callback)

    def defer_readable(self, exempt_descriptors: Collection[int]) -> None:
        """Take the sockets that are readable now out of the queue, and return them through defer()."""
        for descriptor, _ in self._epoll.poll(0, len(self._callbacks) + 1):
            if descriptor in self._callbacks and descriptor not in exempt_descriptors:
                self._epoll.modify(descriptor, select.EPOLLONESHOT)
                self.defer(functools.partial(self._restore_reader, descriptor))

    def _restore_reader(self, descriptor: int) -> None:
        if descriptor in self._callbacks:
            self._epoll.modify(descriptor, select.EPOLLIN)

    def _run_deferred(self) -> None:
        self.batch_count += 1
        callbacks = [self._deferred.popleft() for _ in range(min(len(self._deferred), _EVENTS_PER_POLL // 2))]
        if self._deferred:
            self._loop.call_soon(self._run_deferred)
        for callback in callbacks:
            callback()

    def get_wait_s(self, now: float) -> float:
        """Return how long a readable socket waits for its turn."""
        return max(self._last_wait_s, now - self._marker_queued_at)

    def _read_batch(self) -> None:
        self.batch_count += 1
        deadline = math.inf
        while len(events := self._epoll.poll(0, _EVENTS_PER_POLL)) == _EVENTS_PER_POLL:
            deadline = min(deadline, time.thread_time() + TIME_SLICE_S)
            self._handle_events(events)
            if time.thread_time() > deadline:
                if self._marker_queued_at == math.inf:
                    self._marker_queued_at = time.monotonic()
                    self._epoll.register(self._marker, select.EPOLLIN)
                return
        if self._marker_queued_at < math.inf:
            self._marker_queued_at, self._last_wait_s = math.inf, 0.0
            self._epoll.unregister(self._marker)
        self._handle_events(events)

    def _handle_events(self, events: list[tuple[int, int]]) -> None:
        for descriptor, _ in events:
            if callback := self._callbacks.get(descriptor):
                callback()
            elif descriptor == self._marker and self._marker_queued_at < math.inf:
                now = time.monotonic()
                self._marker_queued_at, self._last_wait_s = now, now - self._marker_queued_at
