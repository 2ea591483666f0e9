"""Reads from clients in time slices, so that new requests cannot starve the admitted ones.

The event loop by itself handles every readable socket before it runs a timer or a send, and polls again while
clients keep retrying. On a starved worker one iteration then takes seconds
(journal/decisions/overload-control.md).
"""

import asyncio
import functools
import itertools
import select
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence

TIME_SLICE_S = 0.01
"""Of CPU time for reads, before sends and timers get a turn. It is 100 ms on a tenth of a core."""
_DEFERRED_BATCH_SIZE = 8

Source = Callable[[], Iterator[object]]
"""Takes one new connection per step, until none waits."""


def _run_slice(steps: Iterator[object], max_cpu_s: float) -> None:
    deadline = time.thread_time() + max_cpu_s
    for _ in steps:
        if time.thread_time() > deadline:
            return


class ClientPoller:
    """Sockets that outlast a slice leave the epoll set, and wait in a backlog with their time of arrival."""

    def __init__(self) -> None:
        self.batch_count = 0
        self._epoll = select.epoll()
        self._callbacks: dict[int, Callable[[], None]] = {}
        self._backlog: OrderedDict[int, float] = OrderedDict()
        self._expedited: set[int] = set()
        self._is_backlog_scheduled = self._is_deferred_scheduled = False
        self._arrived_at: float | None = None
        """Of the socket from the backlog that is being read, or was read last."""
        self._deferred: deque[Callable[[], object]] = deque()
        self._loop = asyncio.get_running_loop()

    def add_reader(self, descriptor: int, callback: Callable[[], None]) -> None:
        if not self._callbacks:
            self._loop.add_reader(self._epoll.fileno(), self._poll_sockets)
        if descriptor not in self._callbacks:
            self._epoll.register(descriptor, select.EPOLLIN)
        self._callbacks[descriptor] = callback

    def remove_reader(self, descriptor: int) -> None:
        if self._callbacks.pop(descriptor, None) is not None:
            self._epoll.unregister(descriptor)
            self._backlog.pop(descriptor, None)
            self._expedited.discard(descriptor)
            if not self._callbacks:
                self._loop.remove_reader(self._epoll.fileno())

    def expedite_next_read(self, descriptor: int) -> None:
        """The socket's next input will probably complete an admitted request, so it skips the backlog."""
        if descriptor in self._callbacks:
            self._expedited.add(descriptor)

    def add_source(self, descriptor: int, source: Source) -> None:
        """A source stands for many clients, so it gets a slice per iteration instead of a turn per round."""
        self._loop.add_reader(descriptor, self.read_source, source)

    def remove_source(self, descriptor: int) -> None:
        self._loop.remove_reader(descriptor)

    def read_source(self, source: Source) -> None:
        self.batch_count += 1
        _run_slice(source(), TIME_SLICE_S)

    def defer_waiting(self, accepts: Sequence[Callable[[], object]]) -> None:
        """Run accepts, and read the readable sockets, a few per iteration, so that new requests go first.

        Both are taken newest first, since only those can still be answered in time.
        """
        self._extend_backlog(dict(self._epoll.poll(0, len(self._callbacks) + 1)))
        reads = [functools.partial(self._read_suspended, descriptor) for descriptor in self._backlog]
        for pair in itertools.zip_longest(reversed(reads), reversed(accepts)):
            for callback in filter(None, pair):
                self._defer_call(callback)
        self._backlog.clear()
        self._arrived_at = None

    def call_after_backlog(self, callback: Callable[[], object]) -> None:
        """Call now, unless sockets wait to be read. They then get most of the CPU time, but never all."""
        if self._backlog or self._deferred:
            self._defer_call(callback)
        else:
            callback()

    def get_wait_s(self, now: float) -> float:
        """Return the wait at the head of the backlog. During a read, that is the request's own wait."""
        return 0.0 if self._arrived_at is None else now - self._arrived_at

    def _poll_sockets(self) -> None:
        self.batch_count += 1
        events = self._epoll.poll(0)
        if self._backlog:
            self._extend_backlog(dict(events))
            self._schedule_backlog()
        elif len(events) == 1:
            # A single read needs no CPU clock, which costs a system call.
            self._read_socket(events[0][0])
        elif events:
            # The links go first. After a stall, their tokens are closer to a deadline than any request.
            self._loop.call_soon(self._read_ready_sockets)

    def _read_ready_sockets(self) -> None:
        self.batch_count += 1
        descriptors = iter(dict(self._epoll.poll(0)))
        if not self._backlog:
            _run_slice(map(self._read_socket, descriptors), TIME_SLICE_S)
        self._extend_backlog(descriptors)
        self._schedule_backlog()

    def _extend_backlog(self, descriptors: Iterable[int]) -> None:
        now = time.monotonic()
        for descriptor in descriptors:
            if descriptor in self._expedited:
                self._read_socket(descriptor)
            elif descriptor in self._callbacks:
                self._epoll.modify(descriptor, select.EPOLLONESHOT)
                self._backlog.setdefault(descriptor, now)

    def _schedule_backlog(self) -> None:
        self._arrived_at = next(iter(self._backlog.values()), None)
        if self._backlog and not self._is_backlog_scheduled:
            self._is_backlog_scheduled = True
            self._loop.call_soon(self._read_backlog)

    def _read_backlog(self) -> None:
        self.batch_count += 1
        self._is_backlog_scheduled = False
        try:
            _run_slice(self._step_through_backlog(), TIME_SLICE_S)
        finally:
            self._schedule_backlog()

    def _step_through_backlog(self) -> Iterator[None]:
        while self._backlog:
            descriptor, self._arrived_at = self._backlog.popitem(last=False)
            self._read_suspended(descriptor)
            yield

    def _read_suspended(self, descriptor: int) -> None:
        if descriptor in self._callbacks:
            self._epoll.modify(descriptor, select.EPOLLIN)
            self._read_socket(descriptor)

    def _read_socket(self, descriptor: int) -> None:
        self._expedited.discard(descriptor)
        if callback := self._callbacks.get(descriptor):
            callback()

    def _defer_call(self, callback: Callable[[], object]) -> None:
        self._deferred.append(callback)
        self._schedule_deferred()

    def _schedule_deferred(self) -> None:
        if self._deferred and not self._is_deferred_scheduled:
            self._is_deferred_scheduled = True
            self._loop.call_soon(self._run_deferred)

    def _run_deferred(self) -> None:
        self.batch_count += 1
        self._is_deferred_scheduled = False
        try:
            for _ in range(min(len(self._deferred), _DEFERRED_BATCH_SIZE)):
                self._deferred.popleft()()
        finally:
            self._schedule_deferred()
