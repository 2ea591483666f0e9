"""What the synchronous and the asynchronous transport share. Performs no I/O.

Current SDKs use httpx2, and older ones httpx. Their interfaces are the same, but a client accepts only the
classes of its own library. So the library is taken from each request, and neither is imported.
"""

from __future__ import annotations

import functools
import os
import random
import sys
import time
import uuid
from collections.abc import Sequence
from types import ModuleType
from typing import TYPE_CHECKING, Any, cast
from urllib.parse import urlsplit

from spotmesh.client.call import Exchange, ResumableCall
from spotmesh.client.response import Reply
from spotmesh.client.routers import RouterPool
from spotmesh.protocol.envelope import RECONNECT_TIMEOUT_S, RESUME_HEADER, SILENCE_TIMEOUT_S

if TYPE_CHECKING:
    from httpx2 import Request, Response

ID_HEADER = "Idempotency-Key"
RETRY_HEADER = "X-Stainless-Retry-Count"
"""The SDKs' mark of a retry. Routers do not count such a request as new demand."""
RESUMABLE_PATHS = ("/completions", "/responses", "/messages")
CANCEL_TIMEOUT_S = 1.0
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
        self.silence_timeout_s = silence_timeout_s
        self.reconnect_timeout_s = reconnect_timeout_s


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
            owns_id=not request.headers.get(ID_HEADER),
        )
        self.error: Exception | None = None
        """Of the last exchange."""
        self._request = request
        self._headers = {
            ID_HEADER: request.headers.get(ID_HEADER) or create_request_id(),
            "Accept-Encoding": "identity",
        }
        self._response_headers: dict[str, str] = {}
        self._output_deadline = time.monotonic() + (
            request.extensions.get("timeout", {}).get("read") or float("inf")
        )

    def begin_exchange(self) -> tuple[float, Request]:
        """Return the delay before the next request, and that request."""
        if self.call.needs_new_id:
            self._headers |= {ID_HEADER: create_request_id(), RETRY_HEADER: "1"}
            if not self.call.response.cursor:
                self._response_headers = {}
        self.error, self._exchange = None, self.call.begin_exchange(time.monotonic())
        exchange: Exchange = self._exchange
        self._sent_request = self._build_request(
            exchange.resume_header, exchange.body, exchange.head_timeout_s
        )
        return exchange.delay_s, self._sent_request

    def accept_head(self, response: Response) -> bool:
        """Return whether the body is for feed_data(). Otherwise pass the whole of it to set_reply()."""
        if RESUME_HEADER not in response.headers:
            return False
        self._response_headers = self._response_headers or _get_plain_headers(response)
        # httpcore reads this dictionary again when the body begins.
        self._sent_request.extensions["timeout"]["read"] = self._exchange.read_timeout_s
        return True

    def set_reply(self, response: Response, raw_body: bytes) -> None:
        self.call.response.set_reply(Reply(response.status_code, _get_plain_headers(response), raw_body))

    def feed_data(self, data: bytes) -> bytes:
        return self.call.feed_data(data, time.monotonic())

    def is_overdue(self) -> bool:
        """Heartbeats must not extend the caller's read timeout."""
        response = self.call.response
        return not (response.has_output or response.has_ended) and time.monotonic() > self._output_deadline

    def end_exchange(self) -> bool:
        return not self.is_overdue() and self.call.end_exchange(time.monotonic())

    def check_end(self) -> None:
        """Raise unless the chain has ended with a completion marker, or with a reply for the caller."""
        response, reply = self.call.response, self.call.response.reply
        if response.is_complete or (reply and not response.has_output):
            return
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
        if not response.cursor or response.has_ended or response.receipt:
            return None
        return self._build_request(response.format_cancel_header(), self._request.content, CANCEL_TIMEOUT_S)

    def build_response(self, stream: Any) -> Response:
        """stream has the caller's events, and is None for a reply."""
        reply = self.call.response.reply
        if stream is None and reply:
            headers = self._response_headers | reply.headers
            stream = self.library.ByteStream(reply.body)
            return cast("Response", self.library.Response(reply.status, headers=headers, stream=stream))
        return cast("Response", self.library.Response(200, headers=self._response_headers, stream=stream))

    def _build_request(self, resume_header: str, body: bytes, timeout_s: float) -> Request:
        headers = self._headers | {RESUME_HEADER: resume_header}
        timeouts = dict.fromkeys(("connect", "write", "read"), timeout_s)
        return redirect_request(self._request, self.call.router_url, body, headers, timeouts)


def _get_plain_headers(response: Response) -> dict[str, str]:
    return {name: value for name, value in response.headers.items() if name not in _ENVELOPE_HEADERS}
