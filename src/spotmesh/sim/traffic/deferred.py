"""Runs a generator's deferred work in time slices, between polls of its sockets.

A read's timestamp is a measurement, so work that precedes a read is recorded as the router's delay. When a
ledger outage ends, thousands of answers complete at once, and verifying each takes about 0.2 ms.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from time import monotonic

SLICE_S = 0.001
MAX_PENDING_COUNT = 4096
"""Above the completions that an 8 s ledger outage holds back. Bounds the memory of a saturated generator."""


class DeferredQueue:
    def __init__(self) -> None:
        self._callbacks: deque[Callable[[], None]] = deque()
        self._loop = asyncio.get_running_loop()
        self._is_scheduled = False

    def add_callback(self, callback: Callable[[], None]) -> None:
        """Callbacks run in order. Beyond MAX_PENDING_COUNT, the oldest runs during this call."""
        self._callbacks.append(callback)
        self._schedule_slice()
        if len(self._callbacks) > MAX_PENDING_COUNT:
            self._callbacks.popleft()()

    def run_all(self) -> None:
        while self._callbacks:
            self._callbacks.popleft()()

    def _schedule_slice(self) -> None:
        if self._callbacks and not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._run_slice)

    def _run_slice(self) -> None:
        deadline = monotonic() + SLICE_S
        try:
            while self._callbacks:
                self._callbacks.popleft()()
                if monotonic() >= deadline:
                    break
        finally:
            self._is_scheduled = False
            self._schedule_slice()
