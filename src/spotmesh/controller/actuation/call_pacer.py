"""Spacing of API calls, adapted to a rate limit that the controller is not told."""

import asyncio
import math
from collections.abc import Callable

INITIAL_INTERVAL_S = 0.1
MAX_INTERVAL_S = 5.0
INCREASE_FACTOR = 1.5
DECREASE_FACTOR = 0.95
"""With INCREASE_FACTOR, about one call in nine is throttled while a backlog lasts."""
RESET_AFTER_S = 10.0
"""The cloud's token bucket refills during this much idle time, so the next burst starts unspaced."""


class CallPacer:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self.throttled_since = math.inf
        """When the first throttled call after the last accepted one, or after idle time, was sent."""
        self._get_time = get_time
        self._lock = asyncio.Lock()
        self._interval_s = 0.0
        self._called_at = -math.inf
        self._increased_at = -math.inf

    async def wait_for_turn(self, is_call_needed: Callable[[], bool]) -> bool:
        """Wait in FIFO order. Return False, without using the turn, if is_call_needed() no longer holds."""
        async with self._lock:
            if self._get_time() - self._called_at > RESET_AFTER_S:
                self._interval_s, self.throttled_since = 0.0, math.inf
            delay_s = self._called_at + self._interval_s - self._get_time()
            if delay_s > 0 and is_call_needed():
                await asyncio.sleep(delay_s)
            if not is_call_needed():
                return False
            self._called_at = self._get_time()
            return True

    def record_accepted(self) -> None:
        self.throttled_since = math.inf
        self._interval_s *= DECREASE_FACTOR

    def record_throttled(self, sent_at: float) -> None:
        """Calls that were already in flight at the last increase say nothing about the new interval."""
        self.throttled_since = min(self.throttled_since, sent_at)
        if sent_at >= self._increased_at:
            self._increased_at = self._get_time()
            self._interval_s = min(
                max(self._interval_s * INCREASE_FACTOR, INITIAL_INTERVAL_S), MAX_INTERVAL_S
            )
