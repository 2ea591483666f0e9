"""Transports for httpx2 and httpx, whose responses survive the loss of a router."""

from __future__ import annotations

import contextlib
import time
from collections.abc import AsyncGenerator, AsyncIterator, Generator, Iterator, Sequence
from types import ModuleType
from typing import TYPE_CHECKING, Any

import anyio

from spotmesh.client.driver import (
    CallDriver,
    TransportSettings,
    create_stream_type,
    get_library,
    is_resumable,
    redirect_request,
)

if TYPE_CHECKING:
    from httpx2 import AsyncBaseTransport, BaseTransport, Request, Response
else:
    BaseTransport, AsyncBaseTransport = (
        contextlib.AbstractContextManager,
        contextlib.AbstractAsyncContextManager,
    )


def _get_limits(library: ModuleType) -> Any:
    """A reconnect must not wait for a connection, and the library's default allows only 100."""
    return library.Limits(max_connections=None, max_keepalive_connections=100)


class _EventStream:
    def __init__(self, first_events: bytes, events: Generator[bytes, None, None]) -> None:
        self._first_events, self._events = first_events, events

    def __iter__(self) -> Iterator[bytes]:
        yield self._first_events
        yield from self._events

    def close(self) -> None:
        self._events.close()


class _AsyncEventStream:
    def __init__(self, first_events: bytes, events: AsyncGenerator[bytes, None]) -> None:
        self._first_events, self._events = first_events, events

    async def __aiter__(self) -> AsyncIterator[bytes]:
        yield self._first_events
        async for events in self._events:
            yield events

    async def aclose(self) -> None:
        await self._events.aclose()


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

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        for transport in self._transports.values():
            transport.close()

    def handle_request(self, request: Request) -> Response:
        request.read()
        if not is_resumable(request):
            return self._send_plain_request(request)
        driver = CallDriver(request, self._settings)
        events = self._read_events(driver)
        if (first_events := next(events, None)) is None:
            return driver.build_response(None)
        stream_type = create_stream_type(_EventStream, driver.library.SyncByteStream)
        return driver.build_response(stream_type(first_events, events))

    def _send_request(self, request: Request) -> Response:
        if not self._transports:
            library = get_library(request)
            # If threads race here, all use the first one's transport.
            self._transports.setdefault("default", library.HTTPTransport(limits=_get_limits(library)))
        return next(iter(self._transports.values())).handle_request(request)

    def _send_plain_request(self, request: Request) -> Response:
        *first_urls, last_url = self._settings.routers.list_routers(time.monotonic())
        library = get_library(request)
        for url in first_urls:
            with contextlib.suppress(library.ConnectError, library.ConnectTimeout):
                return self._send_request(redirect_request(request, url, request.content, {}, {}))
        return self._send_request(redirect_request(request, last_url, request.content, {}, {}))

    def _read_events(self, driver: CallDriver) -> Generator[bytes, None, None]:
        try:
            while True:
                delay_s, request = driver.begin_exchange()
                time.sleep(delay_s)
                last_events = b""
                try:
                    with contextlib.closing(self._send_request(request)) as response:
                        if not driver.accept_head(response):
                            driver.set_reply(response, b"".join(response.iter_raw()))
                        for data in () if response.is_closed else response.iter_raw():
                            events = driver.feed_data(data)
                            if driver.call.response.has_ended:
                                # SDKs stop at the marker, and only a drained connection is used again.
                                last_events += events
                            elif events:
                                yield events
                            elif driver.is_overdue():
                                break
                except driver.library.TransportError as error:
                    driver.error = error
                has_next_exchange = driver.end_exchange()
                if last_events:
                    yield last_events
                if not has_next_exchange:
                    return driver.check_end()
        finally:
            if cancel_request := driver.build_cancel_request():
                with contextlib.suppress(driver.library.TransportError):
                    self._send_request(cancel_request).read()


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

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        if self._transport is not None:
            await self._transport.aclose()

    async def handle_async_request(self, request: Request) -> Response:
        await request.aread()
        if not is_resumable(request):
            return await self._send_plain_request(request)
        driver = CallDriver(request, self._settings)
        events = self._read_events(driver)
        if (first_events := await anext(events, None)) is None:
            return driver.build_response(None)
        stream_type = create_stream_type(_AsyncEventStream, driver.library.AsyncByteStream)
        return driver.build_response(stream_type(first_events, events))

    async def _send_request(self, request: Request) -> Response:
        if self._transport is None:
            library = get_library(request)
            self._transport = library.AsyncHTTPTransport(limits=_get_limits(library))
        return await self._transport.handle_async_request(request)

    async def _send_plain_request(self, request: Request) -> Response:
        *first_urls, last_url = self._settings.routers.list_routers(time.monotonic())
        library = get_library(request)
        for url in first_urls:
            with contextlib.suppress(library.ConnectError, library.ConnectTimeout):
                return await self._send_request(redirect_request(request, url, request.content, {}, {}))
        return await self._send_request(redirect_request(request, last_url, request.content, {}, {}))

    async def _read_events(self, driver: CallDriver) -> AsyncGenerator[bytes, None]:
        try:
            while True:
                delay_s, request = driver.begin_exchange()
                await anyio.sleep(delay_s)
                last_events = b""
                try:
                    async with contextlib.aclosing(await self._send_request(request)) as response:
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
                                elif driver.is_overdue():
                                    break
                except driver.library.TransportError as error:
                    driver.error = error
                has_next_exchange = driver.end_exchange()
                if last_events:
                    yield last_events
                if not has_next_exchange:
                    driver.check_end()
                    return
        finally:
            if cancel_request := driver.build_cancel_request():
                with contextlib.suppress(driver.library.TransportError), anyio.CancelScope(shield=True):
                    await (await self._send_request(cancel_request)).aread()
