"""An event loop in virtual time, with the least work per callback."""

import asyncio
import contextlib
import functools
import heapq
import itertools
from unittest.mock import patch


class Timer(list):
    """The time, a serial number, the callback and its arguments."""

    __slots__ = ()

    def cancel(self):
        self[2] = None


class VirtualLoop(asyncio.AbstractEventLoop):
    def __init__(self, start_s):
        self.now = start_s
        self.time = functools.partial(getattr, self, "now")
        self._heap = []
        self._serial_numbers = itertools.count()

    def call_later(self, delay_s, callback, *arguments, context=None):
        timer = Timer((self.now + delay_s, next(self._serial_numbers), callback, arguments))
        heapq.heappush(self._heap, timer)
        return timer

    def call_at(self, time_s, callback, *arguments, context=None):
        # The sum of now and a delay could round to just before time_s.
        timer = Timer((max(time_s, self.now), next(self._serial_numbers), callback, arguments))
        heapq.heappush(self._heap, timer)
        return timer

    def call_soon(self, callback, *arguments, context=None):
        return self.call_later(0.0, callback, *arguments)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **_):
        return asyncio.Task(coroutine, loop=self)

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def call_exception_handler(self, context):
        if "exception" in context:
            raise context["exception"]

    def run_until(self, end_s):
        heap, pop_timer = self._heap, heapq.heappop
        while heap and heap[0][0] <= end_s:
            self.now, _, callback, arguments = pop_timer(heap)
            if callback is not None:
                callback(*arguments)
        self.now = max(self.now, end_s)

    @contextlib.contextmanager
    def activate(self):
        """Make this the running loop, and its time that of time.monotonic()."""
        # asyncio looks the loop up again in a forked child, so get_running_loop() is replaced too.
        with (
            patch("time.monotonic", self.time),
            patch("time.time", self.time),
            patch("asyncio.get_running_loop", lambda: self),
        ):
            asyncio._set_running_loop(self)
            try:
                yield self
            finally:
                asyncio._set_running_loop(None)
