"""The body of a response, which any thread or task can close. It ends cleanly only after its marker.

A descriptor that is closed during a read may be reused at once, so only the reader touches the connection.
A close during a read sends the cancel request, and the reader stops at its next event or heartbeat.
"""

import threading
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Generator, Iterator

from spotmesh.client.driver import CallDriver


class EventStream:
    def __init__(
        self, driver: CallDriver, events: Generator[bytes, None, None], send_cancel: Callable[[], None]
    ) -> None:
        self._driver, self._events, self._send_cancel = driver, events, send_cancel
        self._generator_lock = threading.Lock()
        self._first_events = b""

    def read_head(self) -> bool:
        """Return whether the response is a stream. Otherwise the driver has a reply."""
        self._first_events = self._read_events()
        return bool(self._first_events)

    def __iter__(self) -> Iterator[bytes]:
        yield self._first_events
        yield from iter(self._read_events, b"")

    def close(self) -> None:
        self._driver.is_closed = True
        if not self._close_generator():
            self._send_cancel()

    def _read_events(self) -> bytes:
        with self._generator_lock:
            events = next(self._events, b"")
        if self._driver.is_closed:
            self._close_generator()
        if not events:
            self._driver.check_end()
        return events

    def _close_generator(self) -> bool:
        """Return False if it is running."""
        if not self._generator_lock.acquire(blocking=False):
            return False
        try:
            self._events.close()
        finally:
            self._generator_lock.release()
        return True


class AsyncEventStream:
    def __init__(
        self,
        driver: CallDriver,
        events: AsyncGenerator[bytes, None],
        send_cancel: Callable[[], Awaitable[None]],
    ) -> None:
        self._driver, self._events, self._send_cancel = driver, events, send_cancel
        self._is_generator_running = False
        self._first_events = b""

    async def read_head(self) -> bool:
        self._first_events = await self._read_events()
        return bool(self._first_events)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        yield self._first_events
        while events := await self._read_events():
            yield events

    async def aclose(self) -> None:
        self._driver.is_closed = True
        if self._is_generator_running:
            await self._send_cancel()
        else:
            await self._run_generator(self._events.aclose())

    async def _read_events(self) -> bytes:
        events = None if self._driver.is_closed else await self._run_generator(anext(self._events, b""))
        if self._driver.is_closed and not self._is_generator_running:
            await self._run_generator(self._events.aclose())
        if not events:
            self._driver.check_end()
        return events or b""

    async def _run_generator(self, step: Awaitable[bytes | None]) -> bytes | None:
        self._is_generator_running = True
        try:
            return await step
        finally:
            self._is_generator_running = False
