"""One client connection: the order of its responses, keep-alive and timeouts.

While output is waiting, or the client has closed its side, the connection is polled at each deadline sweep.
"""

import asyncio
import socket
import time
from collections.abc import Callable
from typing import Protocol

from spotmesh.config.router import LimitsConfig
from spotmesh.protocol.frames import format_chunk
from spotmesh.protocol.openai import ApiError
from spotmesh.router.errors import INTERNAL_ERROR, OUT_OF_MEMORY, log_internal_error
from spotmesh.router.http.client_socket import ClientSocket
from spotmesh.router.http.memory_budget import WorkerMemory
from spotmesh.router.http.request_reader import HttpRequest, RequestReader
from spotmesh.router.http.responses import (
    CONNECTION_CLOSE,
    CONTINUE,
    EMPTY_COMMENT_CHUNK,
    format_error_headers,
    format_response,
)
from spotmesh.router.http.slow_readers import ReadProgress, select_readers_to_disconnect
from spotmesh.router.http.tls_handshake import ClientTls

CLOSE_TIMEOUT_S = 10.0
MIN_UPLOAD_BYTES_PER_S = 32 << 10
PROBE_BYTES = b"HTTP"
"""Every response starts so. Through a TCP proxy, it takes up to three writes to draw a client's reset."""
NO_DEADLINE = float("inf")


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
        """Answer now or later, ending with connection.respond(), end_response() or abort_response().

        request.headers is emptied after this call: an SDK's would take 3 KiB for the length of a stream.
        """

    def count_error(self, error: ApiError) -> None: ...

    def record_unread_response(self, request_id: bytes) -> None:
        """The client was disconnected before it had read a response that had already ended."""


class HttpConnection(RequestReader):
    __slots__ = (
        "_application",
        "_asks_to_reconnect",
        "_fetch_close_header",
        "_has_eof",
        "_has_stream_head",
        "_is_fetch_client",
        "_keeps_alive",
        "_probe_count",
        "_progress",
        "_request",
        "deadline",
        "last_request_id",
        "on_caught_up",
        "on_hang_up",
        "on_stalled",
    )

    def __init__(self, accepted: socket.socket, tls: ClientTls | None, application: Application) -> None:
        super().__init__(accepted, tls, application.limits, application.memory.uploads)
        self.deadline = time.monotonic() + application.limits.idle_timeout_s
        """The worker calls handle_deadline() in its first sweep after this time."""
        self.on_hang_up: Callable[[], None] | None = None
        self.on_stalled: Callable[[], None] | None = None
        """Must end the response with an error: the client has stopped reading."""
        self.on_caught_up: Callable[[], None] | None = None
        self._application = application
        self._request: HttpRequest | None = None
        """The request being answered."""
        self._keeps_alive = True
        self._asks_to_reconnect = False
        self._has_stream_head = self._has_eof = self._is_fetch_client = False
        self._fetch_close_header = b"Keep-Alive: timeout=1\r\n"
        self._probe_count = 0
        """The writes for the current request that would have drawn a reset since the EOF."""
        self._progress: ReadProgress | None = None
        """Exists while the connection is polled."""
        self.last_request_id = b""
        application.add_connection(self)

    def get_idle_s(self) -> float:
        """Return 0 unless the connection is between requests, with nothing read, queued or unsent."""
        if self._request or self._target_parts or self._queue or self._progress:
            return 0.0
        return time.monotonic() - self.deadline + self._limits.idle_timeout_s

    def request_reconnect(self) -> None:
        """Announce a close in the current response, and leave it to the client."""
        self._asks_to_reconnect = True

    def is_behind(self) -> bool:
        """Return whether further output might not reach the client now."""
        return bool(self.unsent) or self._needs_probe() or self.is_unreachable()

    def call_when_caught_up(self, callback: Callable[[], None]) -> None:
        """Unless the client stalls or hangs up first."""
        self.on_caught_up = callback
        self._start_polling()

    def close_after_response(self) -> None:
        self._keeps_alive = False

    def announce_last_stream(self) -> bytes:
        """Return the connection's headers for a stream's head, which the caller must write at once.

        A close is announced, because it would otherwise race with the client's next request.
        """
        request = self._request
        assert request is not None
        self._has_stream_head = True
        if not self._prepare_close():
            return request.response_headers
        # After "Connection: close", Node's fetch takes a cut stream for a whole one. It also drops a
        # connection whose keep-alive timeout is this short.
        close_header = self._fetch_close_header if self._is_fetch_client else CONNECTION_CLOSE
        # A client that sends another request has ignored that timeout.
        self._fetch_close_header = CONNECTION_CLOSE
        return request.response_headers + close_header

    def respond(self, status: int, body: bytes, headers: bytes = b"") -> None:
        request = self._request
        assert request is not None
        headers += request.response_headers
        if self._prepare_close() or not self._keeps_alive:
            headers += CONNECTION_CLOSE
        response = format_response(status, body, headers)
        self.end_response(response.removesuffix(body) if request.method == b"HEAD" else response)

    def respond_error(self, error: ApiError, headers: bytes = b"", *, is_retryable: bool = True) -> None:
        assert self._request is not None
        self._application.count_error(error)
        headers += format_error_headers(error, is_retryable=is_retryable)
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

    def handle_internal_error(self) -> None:
        """End the connection after an unexpected exception, with a response if a request is open."""
        on_hang_up, self.on_hang_up = self.on_hang_up, None
        try:
            self._send_internal_error()
        except Exception as error:
            log_internal_error(error)
            self.close()
        if on_hang_up is not None:
            try:
                on_hang_up()
            except Exception as error:
                log_internal_error(error)

    def _send_internal_error(self) -> None:
        if (request := self._request) is None:
            self.close()
        elif self._has_stream_head:
            self.abort_response(format_chunk(INTERNAL_ERROR.format_event(request.endpoint)))
            self._application.count_error(INTERNAL_ERROR)
        else:
            self.close_after_response()
            self.respond_error(INTERNAL_ERROR)

    def buffer_unsent(self, data: bytes) -> None:
        ClientSocket.buffer_unsent(self, data)
        self._start_polling()

    def check_head(self, request: HttpRequest) -> None:
        self._application.check_head(self, request)

    def is_busy(self) -> bool:
        return self._request is not None or len(self.unsent) > self._limits.max_unread_bytes

    def handle_partial_request(self, request: HttpRequest | None, is_first_read: bool) -> None:
        if self._request is not None or self._queue:
            return
        if is_first_read:
            self._reset_deadline()
        elif request is not None and not self._progress:
            self.deadline += self._read_size / MIN_UPLOAD_BYTES_PER_S
        if request is not None and request.headers.pop(b"expect", None) is not None:
            self.write(CONTINUE)

    def handle_data(self, data: bytes) -> None:
        self.parse_data(data)
        self._dispatch_request()

    def handle_eof(self) -> None:
        """Tell a half-close from a hang-up by writing: only a closed socket answers with a reset.

        A TLS client that hangs up may keep its socket open for our close_notify, and discard what we write.
        So a close_notify without a FIN is a hang-up.
        """
        is_idle = self._request is None and not self._queue and not self.unsent
        if is_idle or (self._tls and not self.has_received_fin()):
            self.close()
            return
        self._has_eof = True
        self.pause_reading()
        self._start_polling()
        self.handle_deadline()

    def handle_close(self) -> None:
        on_hang_up = self.on_hang_up
        self._release_request()
        self.discard_requests()
        self._stop_polling()
        self._application.remove_connection(self)
        if on_hang_up is not None:
            on_hang_up()

    def handle_deadline(self) -> None:
        # Waiting output draws the reset by itself. Without any, the kernel takes a short write whole.
        if self._needs_probe() and not self.read_tcp_info()[1]:
            self._send_probe()
        if self.is_closed:
            return
        is_reset, has_output, acknowledged_size = self.read_tcp_info()
        if (on_caught_up := self.on_caught_up) and not is_reset and not self.is_behind():
            self.on_caught_up = None
            on_caught_up()
        if is_reset:
            self.close()
        elif has_output or self.on_caught_up:
            self._check_slow_reader(acknowledged_size)
        elif self._has_eof and (self._request is not None or self._queue):
            # The client has read everything, so its time without progress starts again.
            self._stop_polling()
            self._start_polling()
        elif self._progress and not self._has_eof:
            self._stop_polling()
            self._reset_deadline()
        elif self._target_parts:
            message = f"The request did not arrive within {self._limits.request_timeout_s:g} s."
            self.reject_request(ApiError(408, "request_timeout", message))
        else:
            self.close()
        self._dispatch_request()

    def _needs_probe(self) -> bool:
        return self._has_eof and self._request is not None and self._probe_count < len(PROBE_BYTES)

    def _send_probe(self) -> None:
        self._probe_count += 1
        if self._has_stream_head:
            self.write(EMPTY_COMMENT_CHUNK)
        else:
            self.send_early(PROBE_BYTES[self.early_size :][:1])

    def _prepare_close(self) -> bool:
        """Return whether the router asks to end the connection after the current response.

        A TLS connection is left to its client. One on uvloop that has paused reading loses the end of its
        answer if the server closes.
        """
        if self._application.is_draining and not self._tls:
            self._keeps_alive = False
        return self._application.is_draining or self._asks_to_reconnect

    def _dispatch_request(self) -> None:
        if not self._queue or self.is_busy():
            return
        self._request = request = self._queue.pop(0)
        memory = self._application.memory
        budget = memory.open_requests if request.is_reconnect else memory.new_requests
        if not request.reserve_memory(budget, len(request.body)):
            request.error = OUT_OF_MEMORY
        self._keeps_alive = request.keeps_alive and request.version == "1.1"
        self._has_stream_head = False
        # Browsers send both headers.
        self._is_fetch_client = (
            b"sec-fetch-mode" in request.headers and b"sec-fetch-site" not in request.headers
        )
        self._probe_count = 0
        if not self._progress:
            self.deadline = NO_DEADLINE
        try:
            self._application.handle_request(self, request)
        except Exception as error:
            log_internal_error(error)
            self.handle_internal_error()
        request.headers.clear()

    def _release_request(self) -> None:
        if (request := self._request) is not None:
            request.release_memory()
            self.last_request_id = request.request_id
        self.set_probing(False)
        self._request = self.on_hang_up = self.on_stalled = self.on_caught_up = None

    def _reset_deadline(self) -> None:
        if self._progress:
            return
        if self._request is not None:
            timeout_s = NO_DEADLINE
        elif self.is_closing:
            timeout_s = CLOSE_TIMEOUT_S
        else:
            timeout_s = self._limits.request_timeout_s if self._target_parts else self._limits.idle_timeout_s
        self.deadline = time.monotonic() + timeout_s

    def _start_polling(self) -> ReadProgress:
        if self._progress is None:
            self._progress = ReadProgress(self._application.memory.unread_responses, time.monotonic())
            self.deadline = 0.0
        return self._progress

    def _stop_polling(self) -> None:
        if self._progress is not None:
            self._progress.set_unread_size(0)
            self._progress = None

    def _check_slow_reader(self, acknowledged_size: int) -> None:
        application, progress, now = self._application, self._start_polling(), time.monotonic()
        progress.set_unread_size(len(self.unsent))
        progress.record_acknowledged(acknowledged_size, now)
        timeout_s, budget = self._limits.send_timeout_s, application.memory.unread_responses
        if now - progress.advanced_at > timeout_s:
            if self.on_stalled is None:
                self._disconnect_reader()
            else:
                progress.advanced_at = now - timeout_s + CLOSE_TIMEOUT_S
                self.on_stalled()
        if budget.used_bytes > budget.limit_bytes:
            readers = {each: each._progress for each in application.connections if each._progress}
            for reader in select_readers_to_disconnect(readers, budget, self._limits.max_unread_bytes):
                reader._disconnect_reader()

    def _disconnect_reader(self) -> None:
        """Reset the connection: some clients take an orderly close for the end of the answer."""
        if self.on_stalled is not None:
            self.on_stalled()
        elif self.last_request_id:
            self._application.record_unread_response(self.last_request_id)
        self.close_with_reset()
