"""What the synchronous and the asynchronous transport share. Performs no I/O.

Current SDKs use httpx2, and older ones httpx. Their interfaces are the same, but a client accepts only the
classes of its own library. So the library is taken from each request, and neither is imported.
"""

from __future__ import annotations

import contextlib
import functools
import math
import os
import random
import ssl
import sys
import time
import uuid
from collections.abc import AsyncIterator, Iterator, Sequence
from types import ModuleType
from typing import TYPE_CHECKING, Any, cast
from urllib.parse import urlsplit

import anyio

from spotmesh.client.call import Exchange, ResumableCall
from spotmesh.client.call_limiter import CallLimiter
from spotmesh.client.response import Reply
from spotmesh.client.routers import RouterPool
from spotmesh.protocol.envelope import (
    MAX_REPLY_DELAY_S,
    RECONNECT_TIMEOUT_S,
    RESUME_HEADER,
    SILENCE_TIMEOUT_S,
)

if TYPE_CHECKING:
    from httpx2 import Request, Response

ID_HEADER = "Idempotency-Key"
RETRY_HEADER = "X-Stainless-Retry-Count"
"""The SDKs' mark of a retry. Routers do not count such a request as new demand."""
RESUMABLE_PATHS = ("/completions", "/responses", "/messages")
CANCEL_TIMEOUT_S = 1.0
UPLOAD_PART_BYTES = 32 << 10
ERROR_EVENT_MESSAGE = "the stream ended with an error event"
_ENVELOPE_HEADERS = (RESUME_HEADER.lower(), "transfer-encoding", "content-length", "connection")


def get_library(request: Request) -> ModuleType:
    return sys.modules[type(request).__module__.partition(".")[0]]


def create_request_id() -> str:
    """Return a UUIDv7, which the ledger protects without a time limit."""
    value = bytearray((time.time_ns() // 1_000_000).to_bytes(6, "big") + os.urandom(10))
    value[6], value[8] = value[6] & 0x0F | 0x70, value[8] & 0x3F | 0x80
    return str(uuid.UUID(bytes=bytes(value)))


@functools.cache
def create_stream_type(implementation: type, library_base: type) -> type:
    return type(implementation.__name__, (implementation, library_base), {})


class _PartedBody:
    """The asynchronous write timeout bounds one part, so an upload that makes progress never expires."""

    def __init__(self, body: bytes) -> None:
        self._body = body

    async def __aiter__(self) -> AsyncIterator[bytes]:
        for start in range(0, len(self._body), UPLOAD_PART_BYTES):
            yield self._body[start : start + UPLOAD_PART_BYTES]

    def __iter__(self) -> Iterator[bytes]:
        yield self._body


def check_router_urls(router_urls: Sequence[str]) -> None:
    for url in [""] if isinstance(router_urls, str) else router_urls:
        parts = urlsplit(url)
        # Reading the port validates it.
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0:
            raise ValueError(f"expected a list of URLs such as https://HOST:PORT, not {router_urls!r}")


class TransportSettings:
    def __init__(
        self,
        router_urls: Sequence[str] = (),
        *,
        silence_timeout_s: float = SILENCE_TIMEOUT_S,
        reconnect_timeout_s: float = RECONNECT_TIMEOUT_S,
    ) -> None:
        check_router_urls(router_urls)
        # The empty URL stands for the request's own.
        self.routers = RouterPool(router_urls or [""])
        self.limiter = CallLimiter()
        self.silence_timeout_s = silence_timeout_s
        self.reconnect_timeout_s = reconnect_timeout_s

    def build_direct_request(self, request: Request) -> Request | None:
        """Return the request to send, if it can neither resume nor fail over and so needs no CallDriver."""
        if is_resumable(request) or len(self.routers) > 1:
            return None
        return redirect_request(
            request, self.routers.list_routers(time.monotonic())[0], request.content, {}, {}
        )


def is_resumable(request: Request) -> bool:
    return request.method == "POST" and request.url.path.rstrip("/").endswith(RESUMABLE_PATHS)


def redirect_request(
    request: Request, router_url: str, body: bytes, headers: dict[str, str], timeouts: dict[str, float]
) -> Request:
    """Return a copy of request for the scheme, host and port of router_url."""
    library, url = get_library(request), request.url
    if router_url:
        url = library.URL(router_url).copy_with(raw_path=url.raw_path)
    all_headers = request.headers.copy()
    for name in ("content-length", "transfer-encoding", *(["host"] if router_url else [])):
        all_headers.pop(name, None)
    all_headers.update(headers)
    extensions = {**request.extensions, "timeout": {**request.extensions.get("timeout", {}), **timeouts}}
    copy = library.Request(request.method, url, headers=all_headers, content=body, extensions=extensions)
    copy.stream = create_stream_type(_PartedBody, library.ByteStream)(body)
    return cast("Request", copy)


class CallDriver:
    """Translates between one ResumableCall and the HTTP library. The request's body must have been read."""

    def __init__(self, request: Request, settings: TransportSettings) -> None:
        self.library = get_library(request)
        self.call = ResumableCall(
            request.content,
            settings.routers,
            random.Random(),
            settings.silence_timeout_s,
            settings.reconnect_timeout_s,
            owns_id=is_resumable(request) and not request.headers.get(ID_HEADER),
        )
        self.error: Exception | None = None
        """Of the last exchange."""
        self.is_closed = False
        """By the caller, from any thread or task."""
        self.cancelled_cursor = ""
        """A router has received the cancel request for it."""
        self._request, self._routers, self._limiter = request, settings.routers, settings.limiter
        self._has_reservation = False
        self._exchange_count = 0
        self._headers = {"Accept-Encoding": "identity"}
        if is_resumable(request):
            self._headers[ID_HEADER] = request.headers.get(ID_HEADER) or create_request_id()
        self._response_headers: dict[str, str] = {}
        timeouts = request.extensions.get("timeout", {})
        self._read_timeout_s = timeouts.get("read") or math.inf
        self._output_deadline = time.monotonic() + self._read_timeout_s
        self._pool_deadline = time.monotonic() + (
            math.inf if timeouts.get("pool") is None else timeouts["pool"]
        )

    def begin_exchange(self) -> tuple[float, Request]:
        """Return the delay before the next request, and that request."""
        if self.call.needs_new_id:
            request_id = str(uuid.uuid4()) if self.call.needs_random_id else create_request_id()
            self._headers |= {ID_HEADER: request_id, RETRY_HEADER: "1"}
            if not self.call.response.cursor:
                self._response_headers = {}
        self.error, self._exchange = None, self.call.begin_exchange(time.monotonic())
        exchange: Exchange = self._exchange
        timeouts = dict.fromkeys(("write", "read"), exchange.head_timeout_s)
        timeouts["connect"] = exchange.connect_timeout_s
        if not is_resumable(self._request):
            timeouts["read"] = min(timeouts["read"] + MAX_REPLY_DELAY_S, self._read_timeout_s)
        self._exchange_count += 1
        if self._exchange_count == 1:
            timeouts["pool"] = 0
        self._sent_request = self._build_request(exchange.resume_header, exchange.body, timeouts)
        return exchange.delay_s, self._sent_request

    def reserve_connection(self) -> bool:
        """Return whether the exchange may be sent. Otherwise call check_pool_wait(), wait, and ask again."""
        self._has_reservation = self._has_reservation or self._limiter.try_acquire(time.monotonic())
        return self._has_reservation

    def check_pool_wait(self) -> None:
        """Call after a refused reservation or the library's PoolTimeout. Raise unless it may wait."""
        if self._exchange_count == 1:
            self.release_connection(is_pool_full=True)
            if time.monotonic() < self._pool_deadline and not self.is_closed:
                return
        raise self.library.PoolTimeout("no connection within the pool timeout", request=self._request)

    def release_connection(self, *, is_pool_full: bool = False) -> None:
        self._limiter.disconnected_calls.discard(self)
        if self._has_reservation:
            self._has_reservation = False
            self._limiter.release(time.monotonic(), is_pool_full=is_pool_full)

    def accept_head(self, response: Response) -> bool:
        """Return whether the body is for feed_data(). Otherwise pass the whole of it to set_reply()."""
        self._limiter.disconnected_calls.discard(self)
        if RESUME_HEADER not in response.headers:
            return False
        self._response_headers = self._response_headers or _get_plain_headers(response)
        # httpcore reads this dictionary again when the body begins.
        self._sent_request.extensions["timeout"]["read"] = self._exchange.read_timeout_s
        return True

    def set_reply(self, response: Response, raw_body: bytes) -> None:
        self.call.response.set_reply(Reply(response.status_code, _get_plain_headers(response), raw_body))

    @contextlib.contextmanager
    def record_error(self) -> Iterator[None]:
        """The libraries let some errors of a cut TLS connection pass unconverted."""
        try:
            yield
        except self.library.TransportError as error:
            self.error = error
        except (ssl.SSLError, anyio.EndOfStream) as error:
            self.error = self.library.ReadError(repr(error), request=self._request)

    def feed_data(self, data: bytes) -> bytes:
        return self.call.feed_data(data, time.monotonic())

    def is_overdue(self) -> bool:
        """Heartbeats must not extend the caller's read timeout."""
        response = self.call.response
        return not (response.has_output or response.has_ended) and time.monotonic() > self._output_deadline

    def should_stop(self) -> bool:
        return self.is_closed or self.is_overdue()

    def end_exchange(self) -> bool:
        """Return whether another exchange follows."""
        self._limiter.disconnected_calls.add(self)
        if self._has_reservation and not self.should_stop() and self.call.end_exchange(time.monotonic()):
            return True
        if self._has_reservation and self.error and self.is_overdue():
            # The caller's own retry must not wait for the same router.
            self._routers.record_failure(self.call.router_url, time.monotonic())
        self.release_connection()
        response = self.call.response
        if self.call.conflict and not (response.has_ended or response.cursor or self.should_stop()):
            response.set_reply(self.call.conflict)
        return False

    def check_end(self) -> None:
        """Raise unless the chain has ended with a completion marker, or with a reply for the caller."""
        response, reply = self.call.response, self.call.response.reply
        if response.is_complete or (reply and not response.has_output):
            return
        if self.is_closed:
            raise self.library.RemoteProtocolError(
                "the stream was closed before its end", request=self._request
            )
        if self.is_overdue():
            raise self.library.ReadTimeout("no output within the read timeout", request=self._request)
        if self.error and not response.has_output:
            raise self.error
        if response.has_error_event:
            message = ERROR_EVENT_MESSAGE
        else:
            cause = f"status {reply.status}: {reply.body.decode(errors='replace')}" if reply else self.error
            message = f"the stream was cut, and could not be resumed ({cause!s:.500})"
        raise self.library.RemoteProtocolError(message, request=self._request) from self.error

    def build_cancel_request(self) -> Request | None:
        response = self.call.response
        if response.cursor in ("", self.cancelled_cursor) or response.has_ended or response.receipt:
            return None
        timeouts = dict.fromkeys(("pool", "connect", "write", "read"), CANCEL_TIMEOUT_S)
        return self._build_request(response.format_cancel_header(), self._request.content, timeouts)

    def build_response(self, stream: Any) -> Response:
        """stream has the caller's events, and is None for a reply."""
        reply = self.call.response.reply
        if stream is None and reply:
            headers = self._response_headers | reply.headers
            stream = self.library.ByteStream(reply.body)
            return cast("Response", self.library.Response(reply.status, headers=headers, stream=stream))
        return cast("Response", self.library.Response(200, headers=self._response_headers, stream=stream))

    def _build_request(self, resume_header: str, body: bytes, timeouts: dict[str, float]) -> Request:
        headers = self._headers | ({RESUME_HEADER: resume_header} if is_resumable(self._request) else {})
        return redirect_request(self._request, self.call.router_url, body, headers, timeouts)


def _get_plain_headers(response: Response) -> dict[str, str]:
    return {name: value for name, value in response.headers.items() if name not in _ENVELOPE_HEADERS}
