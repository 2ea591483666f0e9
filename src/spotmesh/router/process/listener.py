"""Accepts client connections for one worker, and exchanges them with its siblings."""

import contextlib
import errno
import logging
import math
import resource
import socket
from collections.abc import Iterator
from functools import partial

from spotmesh.protocol.openai import ApiError
from spotmesh.router.errors import ROUTER_OVERLOADED
from spotmesh.router.http.client_socket import read_input_state
from spotmesh.router.http.connection import Application, HttpConnection
from spotmesh.router.http.responses import CORS_HEADERS, format_error_headers, format_response
from spotmesh.router.http.tls_handshake import ClientTls
from spotmesh.router.process.siblings import Sibling, SiblingGroup
from spotmesh.router.scheduling.client_poller import ClientPoller
from spotmesh.runtime.buffers import RECEIVE_BUFFER
from spotmesh.runtime.sockets import disable_pacing

ACCEPT_QUEUE_LENGTH = 4096
"""Linux's default maximum. While the queue is full, as after a pause, a new client loses a second."""
HANDOFF_QUEUE_BYTES = 16 << 10
"""About 40 connections, or two time slices. A worker that falls behind gets no more."""
MIN_ABANDONED_AGE_S = 1.0
"""A client may close its side right after its request, as `nc` does, and still read the response.
After this time it has more likely given up, so it gets only a refusal."""
KERNEL_UNSENT_BYTES = 64 << 10
"""Without this bound, the kernel would buffer megabytes for each client that does not read."""
_TCP_NOTSENT_LOWAT = 25
"""From linux/tcp.h. A Python that was built against old headers, as conda-forge's is, lacks the name."""

logger = logging.getLogger(__name__)


def _is_abandoned(accepted: socket.socket) -> bool:
    """Return whether the client closed the connection while it waited in the accept queue."""
    is_open, age_s = read_input_state(accepted)
    return not is_open and age_s >= MIN_ABANDONED_AGE_S


class Listener:
    """A busy worker passes connections to a sibling before it reads from them: a new one, or a plaintext one
    on which the next request has arrived. The connection then stays there.
    """

    def __init__(
        self,
        group: SiblingGroup,
        index: int,
        poller: ClientPoller,
        tls: ClientTls | None,
        application: Application,
    ) -> None:
        self.handoff_target: Sibling | None = None
        self.handoff_count = 0
        self._group = group
        self._index = index
        self._poller = poller
        self._own = group.siblings[index]
        self._tls = tls
        self._application = application
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_connections = min(application.limits.max_connections_per_worker, descriptor_limit * 9 // 10)
        for sibling in group.siblings:
            sibling.listening_socket.setblocking(False)
            sibling.handoff_reader.setblocking(False)
        self._own.handoff_writer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, HANDOFF_QUEUE_BYTES)
        listening_socket = self._own.listening_socket
        # Accepted sockets inherit these options.
        listening_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        listening_socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, KERNEL_UNSENT_BYTES)
        disable_pacing(listening_socket)
        listening_socket.listen(ACCEPT_QUEUE_LENGTH)
        self._is_closed = self._is_suspended = False
        self._is_accepting = False
        poller.add_source(self._own.handoff_reader.fileno(), partial(self._serve_handoffs, self._own))
        self.run_tick(0.0, 1.0)

    def run_tick(self, load: float, weight: float, *, accepts_handoffs: bool = True) -> None:
        """Publish this worker's state, and serve the connections that wait for stopped siblings."""
        if self._is_closed:
            return
        if not (self._is_accepting or self._is_suspended):
            self._is_accepting = True
            serve_accepts = partial(self._serve_accepts, self._own)
            self._poller.add_source(self._own.listening_socket.fileno(), serve_accepts)
        self._group.publish_state(self._index, load if accepts_handoffs else math.inf, weight)
        self.handoff_target = self._group.choose_handoff_target(load)
        # A sibling may only be slow. Without a slice, this tick would be so late that it does the same.
        self._poller.read_source(self._serve_stopped_siblings)

    def set_suspended(self, is_suspended: bool) -> None:
        """While suspended, the kernel refuses connections. The port stays bound, so listen() cannot fail."""
        if is_suspended == self._is_suspended:
            return
        self._is_suspended, self._is_accepting = is_suspended, False
        if is_suspended:
            self._poller.remove_source(self._own.listening_socket.fileno())
            self._own.stop_listening()
        else:
            self._own.listening_socket.listen(ACCEPT_QUEUE_LENGTH)

    def close(self) -> None:
        """Serve the connections that already wait, since they would be reset."""
        self.handoff_target = None
        self._group.clear_state(self._index)
        for _ in self._serve_stopped_siblings():
            pass
        self._is_closed = True
        self._poller.remove_source(self._own.listening_socket.fileno())
        self._poller.remove_source(self._own.handoff_reader.fileno())
        self._own.stop_listening()
        self._group.close()

    def defer_waiting_clients(self) -> None:
        """After a pause, serve new requests before those that waited, which are late in any case."""
        # A full accept queue would drop a new client's SYN, which costs it a second.
        self._poller.defer_waiting(
            [partial(self._serve_accepted, each) for each in self._accept_sockets(self._own)]
        )

    def _accept_sockets(self, sibling: Sibling) -> Iterator[socket.socket]:
        for _ in range(0 if self._is_closed else ACCEPT_QUEUE_LENGTH + 1):
            try:
                accepted = sibling.listening_socket.accept()[0]
            except OSError as error:
                # EINVAL is from a sibling that does not listen.
                if error.errno not in (errno.EAGAIN, errno.EINVAL):
                    logger.warning("accept failed, and is paused until the next tick: %s", error)
                    self._poller.remove_source(self._own.listening_socket.fileno())
                    self._is_accepting = False
                return
            yield accepted

    def _serve_accepts(self, sibling: Sibling) -> Iterator[None]:
        return map(self._serve_accepted, self._accept_sockets(sibling))

    def _serve_accepted(self, accepted: socket.socket) -> None:
        if _is_abandoned(accepted):
            self._refuse_connection(accepted, ROUTER_OVERLOADED)
        elif self._pass_descriptor(accepted.fileno()):
            accepted.close()
        else:
            self._create_connection(accepted)

    def _serve_handoffs(self, sibling: Sibling) -> Iterator[None]:
        """Read each request at once, so that none is passed twice."""
        for received in sibling.receive_connections():
            if connection := self._create_connection(received):
                connection.receive()
            yield

    def _serve_stopped_siblings(self) -> Iterator[None]:
        for sibling in self._group.list_stopped_siblings():
            yield from self._serve_handoffs(sibling)
            yield from self._serve_accepts(sibling)

    def _pass_descriptor(self, descriptor: int) -> bool:
        is_passed = self.handoff_target is not None and self.handoff_target.send_connection(descriptor)
        self.handoff_count += is_passed
        return is_passed

    def _receive_or_hand_off(self, connection: HttpConnection) -> None:
        can_move = self.handoff_target is not None and not connection.is_closing and connection.get_idle_s()
        if can_move and self._pass_descriptor(connection.descriptor):
            connection.close()
        else:
            connection.receive()

    def _create_connection(self, accepted: socket.socket) -> HttpConnection | None:
        is_full = len(self._application.connections) >= self._max_connections
        if is_full and not self._application.close_keyless_connection():
            message = f"This worker has {self._max_connections} connections."
            self._application.count_error(error := ApiError(503, "too_many_connections", message))
            self._refuse_connection(accepted, error)
            return None
        try:
            connection = HttpConnection(accepted, self._tls, self._application)
        except OSError:
            accepted.close()
            return None
        # The state of a TLS session cannot leave the process.
        can_move = self._tls is None and len(self._group.siblings) > 1
        handle_readable = partial(self._receive_or_hand_off, connection) if can_move else connection.receive
        connection.start_reading(self._poller, handle_readable)
        return connection

    def _refuse_connection(self, accepted: socket.socket, error: ApiError) -> None:
        with accepted, contextlib.suppress(OSError):
            if self._tls is None:
                accepted.setblocking(False)
                headers = format_error_headers(error) + CORS_HEADERS + b"Connection: close\r\n"
                accepted.send(format_response(error.status, error.encode(), headers))
                accepted.recv_into(RECEIVE_BUFFER.view)
