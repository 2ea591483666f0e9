"""HTTP/1.1 on one client connection: parsing, size limits, timeouts and keep-alive."""

import asyncio
import socket
import ssl
import time
from collections.abc import Callable
from typing import Protocol

import httptools
import msgspec

from spotmesh.config.router import LimitsConfig
from spotmesh.protocol.openai import ApiError
from spotmesh.router.client_socket import ClientSocket
from spotmesh.router.responses import CONTINUE, RETRY_DELAY_RANGE_MS, format_error_headers, format_response

MAX_PIPELINED_REQUESTS = 16
CLOSE_TIMEOUT_S = 10.0
CONNECTION_CLOSE = b"Connection: close\r\n"
NO_DEADLINE = float("inf")


class HttpRequest(msgspec.Struct, gc=False):
    method: bytes
    path: bytes
    headers: dict[bytes, bytes]
    """Names are in lower case."""
    version: str
    keeps_alive: bool
    body: bytes = b""


class Application(Protocol):
    limits: LimitsConfig
    connections: set["HttpConnection"]
    is_draining: bool

    def add_connection(self, connection: "HttpConnection") -> None:
        """Add it to `connections`, from which it removes itself."""

    def check_head(self, request: HttpRequest) -> None:
        """Raise ApiError to reject a request without reading its body."""

    def handle_request(self, connection: "HttpConnection", request: HttpRequest) -> None:
        """Answer now or later, ending with connection.respond(), end_response() or abort_response()."""

    def count_error(self, error: ApiError) -> None: ...


class HttpConnection(ClientSocket):
    __slots__ = (
        "_application",
        "_body_parts",
        "_body_size",
        "_header_size",
        "_headers",
        "_is_fetch_client",
        "_is_reading",
        "_keeps_alive",
        "_parser",
        "_queue",
        "_received_size",
        "_request",
        "_url",
        "deadline",
        "is_responding",
        "on_hang_up",
    )

    def __init__(
        self, accepted: socket.socket, tls_context: ssl.SSLContext | None, application: Application
    ) -> None:
        super().__init__(accepted, tls_context)
        self.deadline = time.monotonic() + application.limits.idle_timeout_s
        self.is_responding = False
        self.on_hang_up: Callable[[], None] | None = None
        self._application = application
        self._parser: httptools.HttpRequestParser | None = httptools.HttpRequestParser(self)
        self._queue: list[HttpRequest | ApiError] = []
        self._keeps_alive = True
        self._is_fetch_client = False
        self._reset_request()
        application.add_connection(self)

    def _reset_request(self) -> None:
        self._request: HttpRequest | None = None
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._body_parts: list[bytes] = []
        self._header_size = self._body_size = 0
        self._received_size = -1
        self._is_reading = False

    def get_idle_s(self) -> float:
        if self.is_responding or self._is_reading or self._queue or self.unsent:
            return 0.0
        return time.monotonic() - self.deadline + self._application.limits.idle_timeout_s

    def announce_last_stream(self) -> bytes:
        """Return the header that keeps the client from reusing a draining router's connection.

        An unannounced close would race with the client's next request.
        """
        if not self._application.is_draining:
            return b""
        self._keeps_alive = False
        # After "Connection: close", Node's fetch takes a cut stream for a whole one. It also drops a
        # connection whose keep-alive timeout is this short.
        return b"Keep-Alive: timeout=1\r\n" if self._is_fetch_client else CONNECTION_CLOSE

    def respond(self, status: int, body: bytes, headers: bytes = b"") -> None:
        if not self._keeps_alive or self._application.is_draining:
            self._keeps_alive = False
            headers += CONNECTION_CLOSE
        self.end_response(format_response(status, body, headers))

    def respond_error(
        self, error: ApiError, headers: bytes = b"", delay_range_ms: tuple[int, int] = RETRY_DELAY_RANGE_MS
    ) -> None:
        self._application.count_error(error)
        self.respond(error.status, error.encode(), headers + format_error_headers(error, delay_range_ms))

    def disable_keep_alive(self) -> None:
        self._keeps_alive = False

    def end_response(self, data: bytes) -> None:
        if not self._keeps_alive:
            self.abort_response(data)
            return
        self.write(data)
        self.is_responding = False
        self.on_hang_up = None
        self.deadline = time.monotonic() + self._application.limits.idle_timeout_s
        if self._queue:
            asyncio.get_running_loop().call_soon(self._dispatch_request)

    def abort_response(self, data: bytes) -> None:
        """Write data, then close the connection."""
        self.write(data)
        self.is_responding = False
        self.on_hang_up = None
        self.deadline = time.monotonic() + CLOSE_TIMEOUT_S
        self.close_after_writes()

    def handle_deadline(self) -> None:
        if self._is_reading and not self.is_closing:
            timeout_s = self._application.limits.request_timeout_s
            self._reject(
                ApiError(408, "request_timeout", f"The request did not arrive within {timeout_s:g} s.")
            )
            self._dispatch_request()
        else:
            self.close()

    def handle_close(self) -> None:
        self._parser = None
        self._application.connections.discard(self)
        if self.on_hang_up is not None:
            on_hang_up, self.on_hang_up = self.on_hang_up, None
            on_hang_up()

    def handle_data(self, data: bytes) -> None:
        if self._parser is None:
            return
        try:
            self._parser.feed_data(data)
            if self._is_reading:
                self._check_received_size(len(data))
        except httptools.HttpParserUpgrade as upgrade:
            self._decline_upgrade(data[upgrade.args[0] :])
        except httptools.HttpParserCallbackError as error:
            if not isinstance(error.__context__, ApiError):
                self.close()
                raise
            self._reject(error.__context__)
        except httptools.HttpParserError as error:
            self._reject(ApiError(400, "invalid_http", f"The request is not valid HTTP: {error}"))
        except ApiError as error:
            self._reject(error)
        self._dispatch_request()

    def on_message_begin(self) -> None:
        self._is_reading = True
        if not self.is_responding:
            self.deadline = time.monotonic() + self._application.limits.request_timeout_s

    def on_url(self, url: bytes) -> None:
        self._url += url
        self._header_size += len(url)

    def on_header(self, name: bytes, value: bytes) -> None:
        if self._request is None:
            self._header_size += len(name) + len(value) + 4
            self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        parser, headers = self._parser, self._headers
        assert parser is not None
        self._check_header_size(self._header_size)
        path = self._url.partition(b"?")[0]
        self._request = HttpRequest(
            parser.get_method(), path, headers, parser.get_http_version(), parser.should_keep_alive()
        )
        self._application.check_head(self._request)
        self._check_body_size(int(headers.get(b"content-length", b"0")[-20:]))
        if b"expect" in headers and not (self.is_responding or self._queue):
            self.write(CONTINUE)

    def on_body(self, part: bytes) -> None:
        self._body_size += len(part)
        self._check_body_size(self._body_size)
        self._body_parts.append(part)

    def on_message_complete(self) -> None:
        assert self._parser is not None and self._request is not None
        if self._parser.should_upgrade():
            return
        if len(self._queue) >= MAX_PIPELINED_REQUESTS:
            message = f"At most {MAX_PIPELINED_REQUESTS} requests may be pipelined."
            raise ApiError(400, "too_many_pipelined_requests", message)
        self._request.body = b"".join(self._body_parts)
        self._queue.append(self._request)
        self._reset_request()

    def _decline_upgrade(self, remainder: bytes) -> None:
        """Parse the request again as plain HTTP/1.1. Java's client and curl offer h2c by default."""
        request = self._request
        if request is None or request.headers.pop(b"upgrade", None) is None:
            self._reject(ApiError(400, "invalid_http", "CONNECT is not supported."))
            return
        head = b"%b %b HTTP/1.1\r\n" % (request.method, self._url)
        head += b"".join(b"%b: %b\r\n" % header for header in request.headers.items())
        self._reset_request()
        self._parser = httptools.HttpRequestParser(self)
        self.handle_data(head + b"\r\n" + remainder)

    def _check_received_size(self, size: int) -> None:
        """Bound what the parser buffers without a callback: an endless header, trailer or chunk extension."""
        # The read in which a request begins may also hold the end of the previous one, so it is not counted.
        self._received_size = 0 if self._received_size < 0 else self._received_size + size
        if self._request is None:
            self._check_header_size(self._received_size)
        else:
            self._check_body_size(self._received_size // 8)

    def _check_header_size(self, size: int) -> None:
        limit = self._application.limits.max_header_bytes
        if size > limit:
            raise ApiError(431, "headers_too_large", f"The request line and headers exceed {limit} bytes.")

    def _check_body_size(self, size: int) -> None:
        limit = self._application.limits.max_body_bytes
        if size > limit:
            raise ApiError(413, "body_too_large", f"The request body exceeds {limit} bytes.")

    def _reject(self, error: ApiError) -> None:
        """Stop parsing. The error is the last response, after those of the earlier requests."""
        self._parser = None
        self._reset_request()
        self._queue.append(error.with_traceback(None))

    def _dispatch_request(self) -> None:
        if self.is_responding or self.is_closing or not self._queue:
            return
        if len(self.unsent) > self._application.limits.max_unread_bytes:
            self.close()
            return
        request = self._queue.pop(0)
        self.is_responding = True
        self.deadline = NO_DEADLINE
        if isinstance(request, ApiError):
            self._keeps_alive = False
            self.respond_error(request)
        else:
            self._keeps_alive = request.keeps_alive and request.version == "1.1"
            self._is_fetch_client = b"sec-fetch-mode" in request.headers
            self._application.handle_request(self, request)
