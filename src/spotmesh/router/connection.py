"""One client connection: the order of its responses, keep-alive, timeouts and slow readers.

A slow reader is judged by progress alone, which is the count of bytes that its TCP has acknowledged. While
output is waiting, or the client has closed its side, the connection is *polled* at each deadline sweep.
"""

import asyncio
import socket
import ssl
import struct
import time
from collections.abc import Callable
from typing import Protocol

from spotmesh.config.router import LimitsConfig
from spotmesh.protocol.openai import ApiError
from spotmesh.router.client_socket import ClientSocket
from spotmesh.router.errors import OUT_OF_MEMORY
from spotmesh.router.memory_budget import WorkerMemory
from spotmesh.router.request_reader import HttpRequest, RequestReader
from spotmesh.router.responses import (
    CONNECTION_CLOSE,
    CONTINUE,
    EMPTY_COMMENT_CHUNK,
    format_error_headers,
    format_response,
)

CLOSE_TIMEOUT_S = 10.0
MIN_UPLOAD_BYTES_PER_S = 32 << 10
NO_DEADLINE = float("inf")

_TCP_INFO = struct.Struct("=B119xQ16xI")
"""tcpi_state, tcpi_bytes_acked and tcpi_notsent_bytes of Linux's struct tcp_info."""
_TCP_CLOSE = 7
_LINGER_RESET = struct.pack("ii", 1, 0)


class Application(Protocol):
    limits: LimitsConfig
    memory: WorkerMemory
    connections: set["HttpConnection"]
    is_draining: bool

    def add_connection(self, connection: "HttpConnection") -> None: ...

    def remove_connection(self, connection: "HttpConnection") -> None: ...

    def close_keyless_connection(self) -> bool:
        """Close the oldest connection that has sent no valid key. Return False if there is none."""

    def check_head(self, connection: "HttpConnection", request: HttpRequest) -> None:
        """Raise ApiError to reject a request without reading its body."""

    def handle_request(self, connection: "HttpConnection", request: HttpRequest) -> None:
        """Answer now or later, ending with connection.respond(), end_response() or abort_response()."""

    def count_error(self, error: ApiError) -> None: ...

    def record_unread_response(self, request_id: bytes) -> None:
        """The client was disconnected before it had read a response that had already ended."""


class HttpConnection(RequestReader):
    __slots__ = (
        "_acknowledged_size",
        "_application",
        "_asks_to_reconnect",
        "_has_eof",
        "_has_stream_head",
        "_is_polled",
        "_keeps_alive",
        "_progress_at",
        "_request",
        "_unread_size",
        "deadline",
        "last_request_id",
        "on_hang_up",
        "on_stalled",
    )

    def __init__(
        self, accepted: socket.socket, tls_context: ssl.SSLContext | None, application: Application
    ) -> None:
        super().__init__(accepted, tls_context, application.limits, application.memory.uploads)
        self.deadline = time.monotonic() + application.limits.idle_timeout_s
        """The worker calls handle_deadline() in its first sweep after this time."""
        self.on_hang_up: Callable[[], None] | None = None
        self.on_stalled: Callable[[], None] | None = None
        """Must end the response with an error: the client has stopped reading."""
        self._application = application
        self._request: HttpRequest | None = None
        """The request being answered."""
        self._keeps_alive = True
        self._asks_to_reconnect = False
        self._has_stream_head = self._has_eof = self._is_polled = False
        self._acknowledged_size = self._unread_size = 0
        self._progress_at = 0.0
        self.last_request_id = b""
        application.add_connection(self)

    def get_idle_s(self) -> float:
        """Return 0 unless the connection is between requests, with nothing read, queued or unsent."""
        if self._request or self._target_parts or self._queue or self._is_polled:
            return 0.0
        return time.monotonic() - self.deadline + self._limits.idle_timeout_s

    def request_reconnect(self) -> None:
        """Announce a close in the current response, and leave it to the client.

        A TLS client on asyncio that has paused reading loses the end of its answer if the server closes.
        """
        self._asks_to_reconnect = True

    def announce_last_stream(self) -> bytes:
        """Return the connection's headers for a stream's head, which the caller must write at once.

        A close is announced, because it would otherwise race with the client's next request.
        """
        request = self._request
        assert request is not None
        self._has_stream_head = True
        headers = request.response_headers
        if self._application.is_draining:
            self._keeps_alive = False
        if self._application.is_draining or self._asks_to_reconnect:
            # After "Connection: close", Node's fetch takes a cut stream for a whole one. It also drops a
            # connection whose keep-alive timeout is this short.
            headers += (
                b"Keep-Alive: timeout=1\r\n" if b"sec-fetch-mode" in request.headers else CONNECTION_CLOSE
            )
        return headers

    def respond(self, status: int, body: bytes, headers: bytes = b"") -> None:
        request = self._request
        assert request is not None
        headers += request.response_headers
        if not self._keeps_alive or self._application.is_draining:
            self._keeps_alive = False
        if not self._keeps_alive or self._asks_to_reconnect:
            headers += CONNECTION_CLOSE
        response = format_response(status, body, headers)
        self.end_response(response.removesuffix(body) if request.method == b"HEAD" else response)

    def respond_error(self, error: ApiError, headers: bytes = b"", *, invites_retry: bool = True) -> None:
        assert self._request is not None
        self._application.count_error(error)
        headers += format_error_headers(error, invites_retry=invites_retry)
        self.respond(error.status, error.encode(self._request.endpoint), headers)

    def end_response(self, data: bytes) -> None:
        if not self._keeps_alive or (self._has_eof and not self._queue):
            self.abort_response(data)
            return
        self.write(data)
        self._release_request()
        self._reset_deadline()
        if self._queue:
            asyncio.get_running_loop().call_soon(self._dispatch_request)

    def abort_response(self, data: bytes) -> None:
        """Write data, then close the connection."""
        self.write(data)
        self._release_request()
        self.discard_requests()
        self.close_after_writes()
        self._reset_deadline()

    def buffer_unsent(self, data: bytes) -> None:
        ClientSocket.buffer_unsent(self, data)
        self._start_polling()

    def check_head(self, request: HttpRequest) -> None:
        self._application.check_head(self, request)
        if self._request is not None:
            self._reserve_upload(request, self._read_size)

    def handle_partial_request(self, request: HttpRequest | None, is_first_read: bool) -> None:
        if self._request is not None or self._queue:
            return
        if is_first_read:
            self._reset_deadline()
        elif request is not None and not self._is_polled:
            self.deadline += self._read_size / MIN_UPLOAD_BYTES_PER_S
        if request is not None and request.headers.pop(b"expect", None) is not None:
            self.write(CONTINUE)

    def handle_data(self, data: bytes) -> None:
        self.parse_data(data)
        self._dispatch_request()

    def handle_eof(self) -> None:
        """Tell a half-close from a hang-up by writing: only a closed socket answers with a reset.

        A TLS client that hangs up keeps its socket open for our close_notify, so its EOF is always a hang-up.
        """
        is_idle = self._request is None and not self._queue and not self.unsent
        if is_idle or isinstance(self._socket, ssl.SSLSocket):
            self.close()
            return
        self._has_eof = True
        self.pause_reading()
        self._start_polling()
        # Waiting output draws the reset by itself. Without any, the kernel takes a short write whole.
        if self._request is not None and not self._read_tcp_info()[1]:
            if self._has_stream_head:
                self.write(EMPTY_COMMENT_CHUNK)
            else:
                self._send_first_byte()
        self.handle_deadline()

    def handle_close(self) -> None:
        on_hang_up = self.on_hang_up
        self._release_request()
        self.discard_requests()
        self._count_unread(0)
        self._application.remove_connection(self)
        if on_hang_up is not None:
            on_hang_up()

    def handle_deadline(self) -> None:
        if self.is_closed:
            return
        now = time.monotonic()
        is_reset, has_output, acknowledged_size = self._read_tcp_info()
        self._count_unread(len(self.unsent))
        if is_reset:
            self.close()
        elif has_output:
            self._start_polling()
            if acknowledged_size != self._acknowledged_size:
                self._acknowledged_size, self._progress_at = acknowledged_size, now
            self._check_slow_reader(now)
        elif self._has_eof and (self._request is not None or self._queue):
            self._progress_at = now
        elif self._is_polled and not self._has_eof:
            self._is_polled = False
            self._reset_deadline()
        elif self._target_parts:
            message = f"The request did not arrive within {self._limits.request_timeout_s:g} s."
            self.reject_request(ApiError(408, "request_timeout", message))
        else:
            self.close()
        self._dispatch_request()

    def _read_tcp_info(self) -> tuple[bool, bool, int]:
        """Return whether the connection is reset, whether output waits, and the acknowledged bytes."""
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        state, acknowledged_size, queued_size = _TCP_INFO.unpack(info)
        return state == _TCP_CLOSE, bool(self.unsent or queued_size), acknowledged_size

    def _dispatch_request(self) -> None:
        if self._request is not None or not self._queue or len(self.unsent) > self._limits.max_unread_bytes:
            return
        self._request = request = self._queue.pop(0)
        self._uploads.used_bytes -= request.reserved_size
        if self._application.memory.open_requests.reserve(size := len(request.body)):
            request.reserved_size = size
        else:
            request.reserved_size, request.error = 0, OUT_OF_MEMORY
        self._keeps_alive = request.keeps_alive and request.version == "1.1"
        self._has_stream_head = False
        if not self._is_polled:
            self.deadline = NO_DEADLINE
        self._application.handle_request(self, request)

    def _release_request(self) -> None:
        if (request := self._request) is not None:
            self._application.memory.open_requests.used_bytes -= request.reserved_size
            self.last_request_id = request.request_id
        self._request = self.on_hang_up = self.on_stalled = None

    def _reset_deadline(self) -> None:
        if self._is_polled:
            return
        if self._request is not None:
            timeout_s = NO_DEADLINE
        elif self.is_closing:
            timeout_s = CLOSE_TIMEOUT_S
        else:
            timeout_s = self._limits.request_timeout_s if self._target_parts else self._limits.idle_timeout_s
        self.deadline = time.monotonic() + timeout_s

    def _start_polling(self) -> None:
        if not self._is_polled:
            self._is_polled, self.deadline, self._progress_at = True, 0.0, time.monotonic()

    def _send_first_byte(self) -> None:
        """Every response starts with "H". Send that now, and omit it from the next send."""
        send = self.send

        def send_remainder(data: bytes) -> int:
            sent_size = send(data[1:]) + 1
            self.send = send
            return sent_size

        try:
            send(b"H")
        except OSError:
            self.close()
        else:
            self.send = send_remainder  # type: ignore[assignment]

    def _count_unread(self, size: int) -> None:
        self._application.memory.unread_responses.used_bytes += size - self._unread_size
        self._unread_size = size

    def _check_slow_reader(self, now: float) -> None:
        timeout_s, budget = self._limits.send_timeout_s, self._application.memory.unread_responses
        if now - self._progress_at > timeout_s:
            if self.on_stalled is None:
                self._disconnect_reader()
            else:
                self._progress_at = now - timeout_s + CLOSE_TIMEOUT_S
                self.on_stalled()
        if budget.used_bytes > budget.limit_bytes:
            readers = [each for each in self._application.connections if each._unread_size]
            tolerated_size = self._limits.max_unread_bytes
            readers.sort(key=lambda each: (each._unread_size > tolerated_size, -each._progress_at))
            while budget.used_bytes > budget.limit_bytes:
                readers.pop()._disconnect_reader()

    def _disconnect_reader(self) -> None:
        """Reset the connection: some clients take an orderly close for the end of the answer."""
        if self.on_stalled is not None:
            self.on_stalled()
        elif self.last_request_id:
            self._application.record_unread_response(self.last_request_id)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER_RESET)
        self.close()
