"""Reserves each open call's connection in a pool of limited size. Performs no I/O.

A pool's queue is first in, first out, so a reconnect would wait behind new requests until its answer is lost.
New calls therefore never enter that queue. They wait here until another call has ended.
"""

import math
import threading


class CallLimiter:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        """The garbage collector may end a call while this thread holds the lock."""
        self._open_count = 0
        self._max_open_count = math.inf
        """The pool's size is not public, so it is measured again in each busy period."""

    def try_acquire(self) -> bool:
        with self._lock:
            has_room = self._open_count < self._max_open_count
            self._open_count += has_room
            return has_room

    def release(self, *, is_pool_full: bool = False) -> None:
        """is_pool_full: the call got no connection, so the other open calls use all of them."""
        with self._lock:
            self._open_count -= 1
            if not self._open_count:
                self._max_open_count = math.inf
            elif is_pool_full:
                self._max_open_count = self._open_count
