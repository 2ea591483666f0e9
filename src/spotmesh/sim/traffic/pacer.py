"""Starts each request when it is due."""

import asyncio
import math
from collections.abc import Callable, Iterator
from time import monotonic

from spotmesh.sim.traffic.arrivals import Arrival

_TIMER_RESOLUTION_S = 0.001


class Pacer:
    """The loop runs timers only between batches of up to thousands of reads, which makes them late when it
    is busy. So each read also compares its own time with due_time, and calls start_due_requests().
    """

    __slots__ = ("_arrival", "_arrivals", "_start_request", "_zero_time", "due_time")

    def __init__(
        self, arrivals: Iterator[Arrival], zero_time: float, start_request: Callable[[Arrival], None]
    ) -> None:
        self._arrivals = arrivals
        self._zero_time = zero_time
        self._start_request = start_request
        self._fetch_arrival()

    def start_due_requests(self) -> None:
        while self._arrival is not None and self.due_time <= monotonic():
            self._start_request(self._arrival)
            self._fetch_arrival()

    async def run(self) -> None:
        """Return when every request has been started."""
        while self._arrival is not None:
            await asyncio.sleep(max(self.due_time - monotonic(), _TIMER_RESOLUTION_S))
            self.start_due_requests()

    def _fetch_arrival(self) -> None:
        self._arrival = next(self._arrivals, None)
        self.due_time = math.inf if self._arrival is None else self._zero_time + self._arrival.due_s
