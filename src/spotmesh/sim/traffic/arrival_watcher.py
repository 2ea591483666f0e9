"""Notes when data arrives on a socket, without reading it.

Reading each flush of each stream was most of a generator's CPU time (journal/decisions/simulation-cost.md).
An edge-triggered epoll reports every arrival, also while earlier data is unread. So the middle of an answer
is timed by those events, and read in a few large pieces.
"""

import asyncio
import contextlib
import os
import select
from collections.abc import Callable
from time import monotonic

import numpy as np

MAX_UNREAD_ARRIVALS = 32
"""They fit into a socket's receive buffer, so that the router sees no backpressure."""
MAX_SILENCE_S = 0.2
"""A socket that is silent for longer is read, so that a long gap is exact and an early end is noticed."""
_READ_BYTES = 1 << 16
_EVENTS = select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET

DataHandler = Callable[[bytes, list[float]], None]
"""Takes the data, and the time at which each piece of it arrived. Both are empty if nothing did."""


class ArrivalWatcher:
    """Its arrays are indexed by descriptor, so that an arrival touches no Python object."""

    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._watches: dict[int, tuple[asyncio.Transport, DataHandler]] = {}
        self._arrival_times = np.zeros((0, MAX_UNREAD_ARRIVALS))
        self._arrival_counts = np.zeros(0, np.intp)
        self._last_times = np.zeros(0)
        """Infinite without a watch."""
        self._until_times = np.zeros(0)
        asyncio.get_running_loop().add_reader(self._epoll.fileno(), self._collect_arrivals)

    def watch(
        self, transport: asyncio.Transport, handle_data: DataHandler, last_time: float, until_time: float
    ) -> int:
        """Pause a transport without TLS, and return its descriptor. It resumes before handle_data is called.

        That happens at the latest with the first arrival after until_time.
        """
        descriptor: int = transport.get_extra_info("socket").fileno()
        if (missing_count := descriptor + 1 - len(self._last_times)) > 0:
            self._grow_arrays(missing_count + descriptor)
        transport.pause_reading()
        self._watches[descriptor] = transport, handle_data
        self._arrival_counts[descriptor] = 0
        self._last_times[descriptor], self._until_times[descriptor] = last_time, until_time
        self._epoll.register(descriptor, _EVENTS)
        return descriptor

    def forget(self, descriptor: int) -> None:
        """Call before the transport closes."""
        del self._watches[descriptor]
        self._last_times[descriptor] = np.inf
        self._epoll.unregister(descriptor)

    def read_silent_sockets(self) -> None:
        self._collect_arrivals()
        for descriptor in np.flatnonzero(self._last_times < monotonic() - MAX_SILENCE_S).tolist():
            self._read_socket(descriptor)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._epoll.fileno())
        self._epoll.close()

    def _grow_arrays(self, row_count: int) -> None:
        self._arrival_times = np.pad(self._arrival_times, ((0, row_count), (0, 0)))
        self._arrival_counts = np.pad(self._arrival_counts, (0, row_count))
        self._last_times = np.pad(self._last_times, (0, row_count), constant_values=np.inf)
        self._until_times = np.pad(self._until_times, (0, row_count))

    def _collect_arrivals(self) -> None:
        masks = dict(self._epoll.poll(0, len(self._watches) + 1))
        if not masks:
            return
        now, descriptors = monotonic(), np.fromiter(masks, np.intp, len(masks))
        counts = self._arrival_counts[descriptors]
        self._arrival_times[descriptors, counts] = self._last_times[descriptors] = now
        self._arrival_counts[descriptors] = counts + 1
        is_due = (counts == MAX_UNREAD_ARRIVALS - 1) | (self._until_times[descriptors] <= now)
        due_descriptors = set(descriptors[is_due].tolist())
        if max(masks.values()) != select.EPOLLIN:
            due_descriptors.update(descriptor for descriptor, mask in masks.items() if mask != select.EPOLLIN)
        for descriptor in due_descriptors:
            self._read_socket(descriptor)

    def _read_socket(self, descriptor: int) -> None:
        transport, handle_data = self._watches[descriptor]
        arrival_times = self._arrival_times[descriptor, : self._arrival_counts[descriptor]].tolist()
        self.forget(descriptor)
        transport.resume_reading()
        data = b""
        # The transport reports the end of the connection, and reads whatever is left.
        with contextlib.suppress(OSError):
            data = os.read(descriptor, _READ_BYTES) if arrival_times else b""
        handle_data(data, arrival_times)
