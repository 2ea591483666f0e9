"""Reserves each open call's connection in a pool of limited size. Performs no I/O.

A pool's queue is first in, first out, so a reconnect would wait behind new requests until its answer is lost.
New calls therefore never enter that queue. They wait here until another call has ended.
"""

import math
import threading

POOL_POLL_INTERVAL_S = 0.05
PROBE_DELAY_S = 2.0
"""Other requests may have used the full pool, so after this time one more call tries it at each poll."""


class CallLimiter:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        """The garbage collector may end a call while this thread holds the lock."""
        self._open_count = 0
        self._max_open_count = math.inf
        """The pool's size is not public, so this is measured."""
        self._probe_at = math.inf
        self.disconnected_calls: set[object] = set()
        """They are between two exchanges, so a probe would take their connections."""

    def try_acquire(self, now: float) -> bool:
        with self._lock:
            if self._open_count >= self._max_open_count:
                if now < self._probe_at or self.disconnected_calls:
                    return False
                self._max_open_count, self._probe_at = self._open_count + 1, now + POOL_POLL_INTERVAL_S
            self._open_count += 1
            return True

    def release(self, now: float, *, is_pool_full: bool = False) -> None:
        """is_pool_full: the call got no connection, so the other open calls may use all of them."""
        with self._lock:
            self._open_count -= 1
            if not self._open_count:
                self._max_open_count = math.inf
            elif is_pool_full:
                self._max_open_count, self._probe_at = self._open_count, now + PROBE_DELAY_S
