"""An event loop on simulated time, whose processes can be paused between any two callbacks."""

import asyncio
import contextvars
import heapq
import itertools

CURRENT_PROCESS = contextvars.ContextVar("process", default=None)


class Process:
    """Owns every task and callback that descends from its context."""

    def __init__(self):
        self.is_alive = True
        self.paused_until = 0.0
        self.context = contextvars.Context()
        self.context.run(CURRENT_PROCESS.set, self)


class SimulatedLoop(asyncio.AbstractEventLoop):
    def __init__(self, start_time):
        self._now = start_time
        self._heap = []
        self._sequence = itertools.count()
        self._errors = []

    def time(self):
        return self._now

    def call_at(self, when, callback, *args, context=None):
        handle = asyncio.TimerHandle(when, callback, args, self, context)
        heapq.heappush(self._heap, (max(when, self._now), next(self._sequence), handle))
        return handle

    def call_later(self, delay, callback, *args, context=None):
        return self.call_at(self._now + delay, callback, *args, context=context)

    def call_soon(self, callback, *args, context=None):
        return self.call_at(self._now, callback, *args, context=context)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, *, name=None, context=None, **_):
        return asyncio.Task(coroutine, loop=self, name=name, context=context)

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def call_exception_handler(self, context):
        if "exception" in context:
            self._errors.append(context["exception"])

    def _timer_handle_cancelled(self, handle):
        pass

    def run_for(self, duration_s):
        """Run every callback that is due within duration_s. Raises the first exception of a callback."""
        end_time, heap = self._now + duration_s, self._heap
        previous_loop = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        try:
            while heap and heap[0][0] <= end_time:
                self._now, _, handle = heapq.heappop(heap)
                if handle.cancelled():
                    continue
                process = handle._context.get(CURRENT_PROCESS)
                if process is not None and process.is_alive and process.paused_until > self._now:
                    heapq.heappush(heap, (process.paused_until, next(self._sequence), handle))
                    continue
                handle._run()
                if self._errors:
                    raise self._errors.pop(0)
        finally:
            asyncio._set_running_loop(previous_loop)
        self._now = end_time
