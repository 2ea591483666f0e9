"""Accepts client connections for one worker."""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
import struct

from spotmesh.config.base import split_address
from spotmesh.protocol.openai import ApiError
from spotmesh.router.connection import Application, HttpConnection
from spotmesh.router.responses import format_error_headers, format_response
from spotmesh.runtime.sockets import disable_pacing

ACCEPT_BATCH_SIZE = 256
"""Per iteration of the event loop, which can take 100 ms while sends are late."""
TLS_ACCEPT_BATCH_SIZE = 32
"""A handshake takes 1 to 4 ms. Streams that it delays make their clients open even more connections."""
ACCEPT_QUEUE_LENGTH = 512
"""About 100 ms of work without TLS. After a pause, more stale requests would delay every new one."""
ACCEPT_RETRY_S = 0.1
MIN_ABANDONED_AGE_MS = 1000
"""A client may close its side right after its request, as `nc` does, and still read the response."""
_TCP_INFO = struct.Struct("B51xI")
"""tcpi_state and tcpi_last_data_recv of Linux's struct tcp_info."""
_TCP_ESTABLISHED = 1
_TCP_NOTSENT_LOWAT = 25
"""From linux/tcp.h. A Python that was built against old headers, as conda-forge's is, lacks the name."""
KERNEL_UNSENT_BYTES = 64 << 10
"""Without this bound, the kernel would buffer megabytes for each client that does not read."""

logger = logging.getLogger(__name__)


def bind_socket(address: str) -> socket.socket:
    """Bind with SO_REUSEPORT, so that all workers, and a router's successor, share the port."""
    family, _, _, _, socket_address = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)[0]
    bound = socket.socket(family, socket.SOCK_STREAM)
    try:
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        bound.bind(socket_address)
    except OSError:
        bound.close()
        raise
    return bound


def _is_abandoned(accepted: socket.socket) -> bool:
    """Return whether the client closed the connection while it waited in the accept queue."""
    state, age_ms = _TCP_INFO.unpack(accepted.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
    return bool(state != _TCP_ESTABLISHED and age_ms >= MIN_ABANDONED_AGE_MS)


class Listener:
    def __init__(self, address: str, tls_context: ssl.SSLContext | None, application: Application) -> None:
        self._tls_context = tls_context
        self._application = application
        self._batch_size = ACCEPT_BATCH_SIZE if tls_context is None else TLS_ACCEPT_BATCH_SIZE
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_connections = min(application.limits.max_connections_per_worker, descriptor_limit * 9 // 10)
        self._socket = bind_socket(address)
        # Accepted sockets inherit these options.
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, KERNEL_UNSENT_BYTES)
        disable_pacing(self._socket)
        self._socket.setblocking(False)
        self._socket.listen(ACCEPT_QUEUE_LENGTH)
        self._loop = asyncio.get_running_loop()
        self._is_closed = False
        self._resume_accepting()

    def close(self) -> None:
        """Accept the connections that already wait, since closing the socket would reset them."""
        while self._accept_connection([]):
            pass
        self._is_closed = True
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def _resume_accepting(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._socket.fileno(), self._serve_batch)

    def accept_batch(self) -> list[HttpConnection]:
        connections: list[HttpConnection] = []
        for _ in range(self._batch_size):
            if self._is_closed or not self._accept_connection(connections):
                break
        return connections

    def _serve_batch(self) -> None:
        # On a busy worker the requests have already arrived, and the next poll may be 100 ms away.
        for connection in self.accept_batch():
            connection.receive()

    def _accept_connection(self, connections: list[HttpConnection]) -> bool:
        """Append the next connection unless it is refused. Return False if none could be accepted."""
        try:
            # After a pause the queue is full, and a dropped SYN costs a new client a second. So abandoned
            # connections do not count toward the batch.
            while _is_abandoned(accepted := self._socket.accept()[0]):
                accepted.close()
        except BlockingIOError:
            return False
        except OSError as error:
            logger.warning("accept failed: %s", error)
            self._loop.remove_reader(self._socket.fileno())
            self._loop.call_later(ACCEPT_RETRY_S, self._resume_accepting)
            return False
        if len(self._application.connections) >= self._max_connections:
            self._refuse_connection(accepted)
            return True
        try:
            connections.append(HttpConnection(accepted, self._tls_context, self._application))
        except OSError:
            accepted.close()
        return True

    def _refuse_connection(self, accepted: socket.socket) -> None:
        error = ApiError(503, "too_many_connections", f"This worker has {self._max_connections} connections.")
        self._application.count_error(error)
        with accepted, contextlib.suppress(OSError):
            if self._tls_context is None:
                accepted.setblocking(False)
                headers = format_error_headers(error) + b"Connection: close\r\n"
                accepted.send(format_response(error.status, error.encode(), headers))
                accepted.recv(self._application.limits.max_body_bytes)
