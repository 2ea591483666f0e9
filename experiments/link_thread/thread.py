"""Runs the links of agents and routers on an event loop of their own.

A call to the store or a cloud takes about ten iterations of its loop, which thousands of busy links lengthen.
"""

import asyncio
import contextlib
import threading
from collections import deque
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any

import uvloop

DELIVERY_DELAY_S = 0.01
"""Waking the main thread for each report would cost as much as the report."""
MAX_CALLBACKS_PER_ITERATION = 100


class LinkThread:
    """Create it on the main loop, which runs the thread's callbacks in the order of their delivery."""

    def __init__(self) -> None:
        self._main_loop = asyncio.get_running_loop()
        self._link_loop = uvloop.new_event_loop()
        self._callbacks: deque[Callable[[], None]] = deque()
        self._is_scheduled = False

    def call_on_link_loop(self, callback: Callable[[], None]) -> None:
        if not self._link_loop.is_closed():
            self._link_loop.call_soon_threadsafe(callback)

    def call_on_main_loop(self, callback: Callable[[], None]) -> None:
        self._callbacks.append(callback)
        if not self._is_scheduled:
            self._is_scheduled = True
            self._link_loop.call_later(
                DELIVERY_DELAY_S, self._main_loop.call_soon_threadsafe, self._run_callbacks
            )

    async def wait_for_backlog(self) -> None:
        """Return once the main loop has handled what the links had read by the next iteration of theirs."""
        delivered = asyncio.Event()
        self.call_on_link_loop(lambda: self.call_on_main_loop(delivered.set))
        await delivered.wait()

    @contextlib.asynccontextmanager
    async def run_context(self, context: contextlib.AbstractAsyncContextManager[None]) -> AsyncIterator[None]:
        """Run the thread, with context entered on its loop."""
        thread = threading.Thread(target=self._link_loop.run_forever, name="links", daemon=True)
        thread.start()
        stack = contextlib.AsyncExitStack()
        try:
            await self._run_on_link_loop(stack.enter_async_context(context))
            yield
        finally:
            await self._run_on_link_loop(stack.aclose())
            self._link_loop.call_soon_threadsafe(self._link_loop.stop)
            thread.join()
            self._link_loop.close()

    async def _run_on_link_loop(self, coroutine: Coroutine[Any, Any, None]) -> None:
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, self._link_loop))

    def _run_callbacks(self) -> None:
        try:
            for _ in range(min(len(self._callbacks), MAX_CALLBACKS_PER_ITERATION)):
                self._callbacks.popleft()()
        finally:
            # The flag is cleared first, so that one of the two threads sees a concurrent callback.
            self._is_scheduled = False
            if self._callbacks:
                self._is_scheduled = True
                self._main_loop.call_soon(self._run_callbacks)
