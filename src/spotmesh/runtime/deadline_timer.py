"""A timer that many callers ask for, and that runs once, by the earliest of their deadlines."""

import asyncio
from collections.abc import Callable


class DeadlineTimer:
    def __init__(self, callback: Callable[[], object]) -> None:
        self._callback = callback
        self._handle: asyncio.TimerHandle | None = None
        self._deadline = 0.0

    def schedule_within(self, delay_s: float) -> None:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + delay_s
        if self._handle is None or deadline < self._deadline:
            if self._handle is not None:
                self._handle.cancel()
            self._handle, self._deadline = loop.call_later(delay_s, self.run_if_scheduled), deadline

    def run_if_scheduled(self) -> None:
        if self._handle is not None:
            self._handle.cancel()
            self._handle = None
            self._callback()
