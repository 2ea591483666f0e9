"""A client's socket, driven directly: a send() per token is most of the router's CPU time, and an asyncio
transport would add its own buffering to each one."""

import asyncio
import contextlib
import socket
import ssl
import struct
from collections.abc import Callable

from spotmesh.router.http.tls_handshake import ClientTls, clear_tls_error, start_handshake
from spotmesh.router.scheduling.client_poller import ClientPoller
from spotmesh.runtime.buffers import RECEIVE_BUFFER

WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

_TCP_INFO = struct.Struct("=B119xQ16xI")
"""tcpi_state, tcpi_bytes_acked and tcpi_notsent_bytes of Linux's struct tcp_info."""
_TCP_INPUT_INFO = struct.Struct("B51xI")
"""tcpi_state and tcpi_last_data_recv."""
_TCP_ESTABLISHED = 1
_TCP_CLOSE = 7
_TCP_CLOSE_WAIT = 8
_KEEP_ALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 2, socket.TCP_KEEPINTVL: 1, socket.TCP_KEEPCNT: 120}
_LINGER_RESET = struct.pack("ii", 1, 0)
_TLS_RECORD_BYTES = 16 << 10
_MAX_RECORDS_PER_WRITE = 8
"""OpenSSL may write this many records at once, and reports none of them until the kernel has taken all."""


def read_input_state(client: socket.socket) -> tuple[bool, float]:
    """Return whether the client's side is open, and the seconds since the kernel received its last data."""
    info = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INPUT_INFO.size)
    state, age_ms = _TCP_INPUT_INFO.unpack(info)
    return state == _TCP_ESTABLISHED, age_ms / 1000


class ClientSocket:
    """Subclasses override handle_data() and handle_close()."""

    __slots__ = (
        "_handle_readable",
        "_is_handshaking",
        "_is_probing",
        "_loop",
        "_poller",
        "_socket",
        "_tls",
        "_unsent_callbacks",
        "descriptor",
        "early_size",
        "is_closed",
        "is_closing",
        "send",
        "unsent",
    )

    def __init__(self, accepted: socket.socket, tls: ClientTls | None) -> None:
        accepted.setblocking(False)
        self.send = accepted.send
        """May be called while `unsent` is empty, if what it does not take goes to buffer_unsent()."""
        self.unsent = bytearray()
        self._unsent_callbacks: tuple[tuple[int, Callable[[], None], Callable[[], None]], ...] = ()
        """Each with the offset in `unsent` of the first byte that must not have been sent."""
        self.early_size = 0
        self.is_closing = False
        self.is_closed = False
        self._socket = accepted
        self._tls = tls
        self.descriptor = accepted.fileno()
        self._loop = asyncio.get_running_loop()
        self._is_probing = False
        self._is_handshaking = False
        """Another thread uses the socket."""

    def start_reading(self, poller: ClientPoller, handle_readable: Callable[[], None]) -> None:
        """handle_readable must call receive() or close()."""
        self._poller = poller
        self._handle_readable = handle_readable
        poller.add_reader(self.descriptor, handle_readable)

    def handle_data(self, data: bytes) -> None:
        raise NotImplementedError

    def handle_close(self) -> None:
        raise NotImplementedError

    def handle_eof(self) -> None:
        """The client has closed its side. An override must close the socket or pause reading."""
        self.close()

    def handle_write_progress(self) -> None:
        """The kernel has taken a part of `unsent`."""

    def pause_reading(self) -> None:
        if not self.is_closed:
            self._poller.remove_reader(self.descriptor)

    def expedite_next_read(self) -> None:
        self._poller.expedite_next_read(self.descriptor)

    def resume_reading(self) -> None:
        if not self.is_closed:
            self._poller.add_reader(self.descriptor, self._handle_readable)

    def write(self, data: bytes) -> None:
        """Send or buffer data. A failed send closes the socket later, never during this call."""
        if self.early_size:
            data, self.early_size = data[self.early_size :], 0
        sent_size = 0
        if not self.unsent:
            try:
                sent_size = self.send(data)
            except OSError as error:
                clear_tls_error(error)
        if sent_size < len(data):
            self.buffer_unsent(data[sent_size:])

    def buffer_unsent(self, data: bytes) -> None:
        if not self.is_closed:
            if not self.unsent:
                self._loop.add_writer(self.descriptor, self._send_unsent)
            self.unsent += data

    def call_if_never_sent(
        self, size: int, callback: Callable[[], None], on_sent: Callable[[], None] = lambda: None
    ) -> None:
        """Call back at the close, if the kernel has taken none of the last size bytes written so far.

        on_sent is called instead once it has taken any. Neither is called if TLS leaves that unknown.
        """
        if len(self.unsent) >= size:
            self._unsent_callbacks += ((len(self.unsent) - size, callback, on_sent),)
        else:
            on_sent()

    def send_early(self, next_byte: bytes) -> None:
        """Send one more byte of the next write() now, and omit it from that write."""
        try:
            self.early_size += self.send(next_byte)
        except OSError as error:
            clear_tls_error(error)
            self.close()

    def read_tcp_info(self) -> tuple[bool, bool, int]:
        """Return whether the connection is reset, whether output waits, and the acknowledged bytes."""
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        state, acknowledged_size, queued_size = _TCP_INFO.unpack(info)
        return state == _TCP_CLOSE, bool(self.unsent or queued_size), acknowledged_size

    def read_input_age_s(self) -> float:
        """Unlike the poller's wait, this includes a stall of the process."""
        return read_input_state(self._socket)[1]

    def is_unreachable(self) -> bool:
        """Return whether the client has left data or a probe unacknowledged until TCP's timeout."""
        _, _, retransmit_count, probe_count = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
        return retransmit_count > 0 or probe_count > 1

    def set_probing(self, is_enabled: bool) -> None:
        """TCP keep-alives let is_unreachable() judge a client to which nothing is sent.

        They also keep a NAT or a TCP load balancer from discarding the connection as idle.
        """
        if self.is_closed or is_enabled == self._is_probing:
            return
        self._is_probing = is_enabled
        for option, value in _KEEP_ALIVE_OPTIONS.items() if is_enabled else ():
            self._socket.setsockopt(socket.IPPROTO_TCP, option, value)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, is_enabled)

    def has_received_fin(self) -> bool:
        return self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_CLOSE_WAIT

    def close_with_reset(self) -> None:
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER_RESET)
        self.close()

    def close_after_writes(self) -> None:
        """End our side, then discard input until the client closes.

        Closing with unread input would reset the connection, and the client could lose the last response.
        """
        self.is_closing = True
        if not self.unsent:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = self.is_closing = True
            self._poller.remove_reader(self.descriptor)
            del self._handle_readable  # It refers to this object, which is a reference cycle.
            if self.unsent:
                self._loop.remove_writer(self.descriptor)
            if self._is_handshaking:
                with contextlib.suppress(OSError):
                    socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
            else:
                self._socket.close()
            self._run_unsent_callbacks()
            self.handle_close()

    def _run_unsent_callbacks(self) -> None:
        callbacks, self._unsent_callbacks = self._unsent_callbacks, ()
        has_several_records = self._tls and len(self.unsent) > _TLS_RECORD_BYTES
        uncertain_size = _MAX_RECORDS_PER_WRITE * _TLS_RECORD_BYTES if has_several_records else 0
        for offset, callback, _ in callbacks:
            if offset >= uncertain_size:
                callback()

    def receive(self) -> None:
        if self.is_closed or self._is_handshaking:
            return
        if self._tls and not isinstance(self._socket, ssl.SSLSocket):
            self._start_handshake(self._tls)
            return
        try:
            size = self._socket.recv_into(RECEIVE_BUFFER.view)
        except WOULD_BLOCK:
            return
        except OSError as error:
            clear_tls_error(error)
            self.close()
            return
        if not size:
            self.handle_eof()
        elif not self.is_closing:
            self.handle_data(RECEIVE_BUFFER.view[:size].tobytes())

    def _start_handshake(self, tls: ClientTls) -> None:
        self.pause_reading()
        try:
            self._socket = tls_socket = tls.wrap_socket(self._socket)
        except BlockingIOError:
            self.resume_reading()
        except OSError:
            self.close()
        else:
            self.send, self._is_handshaking = tls_socket.send, True
            start_handshake(tls_socket, self._handle_handshake_end)

    def _handle_handshake_end(self, is_complete: bool) -> None:
        self._is_handshaking = False
        if self.is_closed:
            self._socket.close()
        elif is_complete:
            self.resume_reading()
        else:
            self.close()

    def _send_unsent(self) -> None:
        try:
            sent_size = self.send(self.unsent)
        except WOULD_BLOCK:
            return
        except OSError as error:
            clear_tls_error(error)
            self.close()
            return
        del self.unsent[:sent_size]
        callbacks, self._unsent_callbacks = self._unsent_callbacks, ()
        for offset, callback, on_sent in callbacks:
            if offset >= sent_size:
                self._unsent_callbacks += ((offset - sent_size, callback, on_sent),)
            else:
                on_sent()
        if not self.unsent:
            self._loop.remove_writer(self.descriptor)
            if self.is_closing:
                self.close_after_writes()
        self.handle_write_progress()
