"""Transports for httpx2 and httpx, whose responses survive the loss of a router."""

from __future__ import annotations

import contextlib
import threading
import time
import weakref
from collections.abc import AsyncGenerator, Generator, Sequence
from functools import partial
from types import ModuleType
from typing import TYPE_CHECKING, Any, Generic, TypeVar

import anyio

from spotmesh.client.call_limiter import POOL_POLL_INTERVAL_S
from spotmesh.client.driver import (
    CallDriver,
    TransportSettings,
    create_stream_type,
    get_library,
)
from spotmesh.client.streams import AsyncEventStream, EventStream

if TYPE_CHECKING:
    from httpx2 import AsyncBaseTransport, BaseTransport, Request, Response
else:
    BaseTransport, AsyncBaseTransport = (
        contextlib.AbstractContextManager,
        contextlib.AbstractAsyncContextManager,
    )

_Stream = TypeVar("_Stream")


def _get_limits(library: ModuleType) -> Any:
    """The library's default allows only 100 calls at a time."""
    return library.Limits(max_connections=None, max_keepalive_connections=100)


class _StreamRegistry(Generic[_Stream]):
    """The responses that close() must end. It keeps none from being collected, which ends it too."""

    def __init__(self) -> None:
        self._streams: weakref.WeakSet[_Stream] = weakref.WeakSet()
        self._lock = threading.Lock()

    def add_stream(self, stream: _Stream) -> None:
        with self._lock:
            self._streams.add(stream)

    def list_streams(self) -> list[_Stream]:
        with self._lock:
            return list(self._streams)


class ResumingTransport(BaseTransport):
    """Sets the request ID, leaves a failing router, and continues a cut response on another.

    router_urls are in order of preference. Each replaces the scheme, host and port of a request's URL.
    transport makes the connections, so it holds any TLS or proxy settings. timeouts are silence_timeout_s and
    reconnect_timeout_s.
    """

    def __init__(
        self, router_urls: Sequence[str] = (), *, transport: BaseTransport | None = None, **timeouts: float
    ) -> None:
        self._settings = TransportSettings(router_urls, **timeouts)
        self._transports = {"given": transport} if transport else {}
        self._streams = _StreamRegistry[EventStream]()

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        for stream in self._streams.list_streams():
            stream.close()
        for transport in self._transports.values():
            transport.close()

    def handle_request(self, request: Request) -> Response:
        request.read()
        if direct_request := self._settings.build_direct_request(request):
            return self._send_request(direct_request)
        driver = CallDriver(request, self._settings)
        stream_type = create_stream_type(EventStream, driver.library.SyncByteStream)
        stream = stream_type(driver, self._read_events(driver), partial(self._send_cancel, driver))
        self._streams.add_stream(stream)
        return driver.build_response(stream if stream.read_head() else None)

    def _send_request(self, request: Request) -> Response:
        if not self._transports:
            library = get_library(request)
            # If threads race here, all use the first one's transport.
            self._transports.setdefault("default", library.HTTPTransport(limits=_get_limits(library)))
        return next(iter(self._transports.values())).handle_request(request)

    def _send_exchange(self, driver: CallDriver, request: Request) -> Response:
        while True:
            if driver.reserve_connection():
                with contextlib.suppress(driver.library.PoolTimeout):
                    return self._send_request(request)
            driver.check_pool_wait()
            time.sleep(POOL_POLL_INTERVAL_S)

    def _send_cancel(self, driver: CallDriver) -> None:
        cursor = driver.call.response.cursor
        if request := driver.build_cancel_request():
            with contextlib.suppress(driver.library.TransportError):
                self._send_request(request).read()
                driver.cancelled_cursor = cursor

    def _read_events(self, driver: CallDriver) -> Generator[bytes, None, None]:
        try:
            while True:
                delay_s, request = driver.begin_exchange()
                time.sleep(delay_s)
                last_events = b""
                with (
                    driver.record_error(),
                    contextlib.closing(self._send_exchange(driver, request)) as response,
                ):
                    if not driver.accept_head(response):
                        driver.set_reply(response, b"".join(response.iter_raw()))
                    for data in () if response.is_closed else response.iter_raw():
                        events = driver.feed_data(data)
                        if driver.call.response.has_ended:
                            # SDKs stop at the marker, and only a drained connection is used again.
                            last_events += events
                        elif events:
                            yield events
                        elif driver.should_stop():
                            break
                has_next_exchange = driver.end_exchange()
                if last_events:
                    yield last_events
                if not has_next_exchange:
                    return
        finally:
            try:
                self._send_cancel(driver)
            finally:
                driver.release_connection()


class AsyncResumingTransport(AsyncBaseTransport):
    """ResumingTransport for an AsyncClient."""

    def __init__(
        self,
        router_urls: Sequence[str] = (),
        *,
        transport: AsyncBaseTransport | None = None,
        **timeouts: float,
    ) -> None:
        self._settings = TransportSettings(router_urls, **timeouts)
        self._transport = transport
        self._streams = _StreamRegistry[AsyncEventStream]()

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        for stream in self._streams.list_streams():
            await stream.aclose()
        if self._transport is not None:
            await self._transport.aclose()

    async def handle_async_request(self, request: Request) -> Response:
        await request.aread()
        if direct_request := self._settings.build_direct_request(request):
            return await self._send_request(direct_request)
        driver = CallDriver(request, self._settings)
        stream_type = create_stream_type(AsyncEventStream, driver.library.AsyncByteStream)
        stream = stream_type(driver, self._read_events(driver), partial(self._send_cancel, driver))
        self._streams.add_stream(stream)
        return driver.build_response(stream if await stream.read_head() else None)

    async def _send_request(self, request: Request) -> Response:
        if self._transport is None:
            library = get_library(request)
            self._transport = library.AsyncHTTPTransport(limits=_get_limits(library))
        return await self._transport.handle_async_request(request)

    async def _send_exchange(self, driver: CallDriver, request: Request) -> Response:
        while True:
            if driver.reserve_connection():
                with contextlib.suppress(driver.library.PoolTimeout):
                    return await self._send_request(request)
            driver.check_pool_wait()
            await anyio.sleep(POOL_POLL_INTERVAL_S)

    async def _send_cancel(self, driver: CallDriver) -> None:
        cursor = driver.call.response.cursor
        if request := driver.build_cancel_request():
            with contextlib.suppress(driver.library.TransportError), anyio.CancelScope(shield=True):
                await (await self._send_request(request)).aread()
                driver.cancelled_cursor = cursor

    async def _read_events(self, driver: CallDriver) -> AsyncGenerator[bytes, None]:
        try:
            while True:
                delay_s, request = driver.begin_exchange()
                await anyio.sleep(delay_s)
                last_events = b""
                with driver.record_error():
                    async with contextlib.aclosing(await self._send_exchange(driver, request)) as response:
                        if not driver.accept_head(response):
                            driver.set_reply(
                                response, b"".join([data async for data in response.aiter_raw()])
                            )
                        else:
                            async for data in response.aiter_raw():
                                events = driver.feed_data(data)
                                if driver.call.response.has_ended:
                                    last_events += events
                                elif events:
                                    yield events
                                elif driver.should_stop():
                                    break
                has_next_exchange = driver.end_exchange()
                if last_events:
                    yield last_events
                if not has_next_exchange:
                    return
        finally:
            try:
                await self._send_cancel(driver)
            finally:
                driver.release_connection()
