"""A connection whose bytes and closes cross a Channel in each direction."""

import asyncio
from collections.abc import Callable
from typing import Any, cast

from spotmesh.runtime.buffers import SharedBufferProtocol
from spotmesh.sim.network.capture import RequestCapture
from spotmesh.sim.network.channel import Channel
from spotmesh.sim.records.stall_log import LinkMonitor

SEND_BUFFER_BYTES = 256 << 10
"""What a partition holds before the writer sees backpressure, as with a kernel's send buffer."""


class EmulatedConnection(asyncio.Transport, SharedBufferProtocol):
    """The transport of the application's protocol, and the protocol of the socket's transport."""

    def __init__(
        self,
        protocol: asyncio.Protocol,
        outgoing: Channel,
        incoming: Channel,
        on_finished: Callable[["EmulatedConnection"], object],
        capture: RequestCapture | None = None,
        monitor: LinkMonitor | None = None,
    ) -> None:
        super().__init__()
        self._loop = asyncio.get_running_loop()
        self._protocol = protocol
        self._outgoing = outgoing
        self._incoming = incoming
        self._on_finished = on_finished
        self._capture = capture
        self._monitor = monitor
        self._is_connected = False
        self._is_closing = False
        self._is_incoming_cut = False
        self._is_reading_paused = False
        self._is_socket_full = False
        self._is_socket_lost = False
        self._is_writing_paused = False

    def abandon(self) -> None:
        """End a cancelled connection attempt, whose socket uvloop closes without a callback."""
        if self._is_connected:
            self.connection_lost(None)

    def set_cuts(self, *, is_outgoing_cut: bool, is_incoming_cut: bool) -> None:
        self._outgoing.is_blocked = is_outgoing_cut
        self._outgoing.flush()
        self._update_writing()
        self._is_incoming_cut = is_incoming_cut
        self._update_reading()

    # Calls from the socket's transport.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        self._is_connected = True
        self._protocol.connection_made(self)

    def data_received(self, data: bytes) -> None:
        if self._capture and not self._outgoing.is_blocked:
            self._capture.handle_reply()
        if self._monitor:
            self._monitor.handle_read()
        self._incoming.send(self._deliver_data, data)

    def eof_received(self) -> None:
        self._incoming.send(self._deliver_eof, None)

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_socket_lost = True
        self._incoming.send(self._deliver_loss, exc)
        self._release_socket()

    def pause_writing(self) -> None:
        self._is_socket_full = True
        self._update_writing()

    def resume_writing(self) -> None:
        self._is_socket_full = False
        self._update_writing()

    # Calls from the application's protocol.

    def write(self, data: "bytes | bytearray | memoryview[Any]") -> None:
        if not self._is_closing:
            data = bytes(data)
            if self._capture:
                self._capture.add_write(data)
            self._outgoing.send(self._write_to_socket, data)
            if self._outgoing.is_blocked:
                self._update_writing()

    def close(self) -> None:
        self._close(None, is_abort=False)

    def abort(self) -> None:
        self._close(None, is_abort=True)

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        self._is_reading_paused = True
        self._update_reading()

    def resume_reading(self) -> None:
        self._is_reading_paused = False
        self._update_reading()

    def is_reading(self) -> bool:
        return not self._is_reading_paused and not self._is_closing

    def can_write_eof(self) -> bool:
        return False

    def get_write_buffer_size(self) -> int:
        excess_byte_count = max(0, self._outgoing.held_byte_count - SEND_BUFFER_BYTES)
        return excess_byte_count + (0 if self._is_socket_closed() else self._socket.get_write_buffer_size())

    def get_write_buffer_limits(self) -> tuple[int, int]:
        return self._socket.get_write_buffer_limits()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._socket.set_write_buffer_limits(high, low)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._socket.get_extra_info(name, default)

    def get_protocol(self) -> asyncio.BaseProtocol:
        return self._protocol

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = cast(asyncio.Protocol, protocol)

    # The far ends of the channels.

    def _write_to_socket(self, data: bytes) -> None:
        if not self._is_socket_closed():
            self._socket.write(data)

    def _close_socket(self, is_abort: bool) -> None:
        self._on_finished(self)
        if not self._is_socket_lost:
            (self._socket.abort if is_abort else self._socket.close)()

    def _deliver_data(self, data: bytes) -> None:
        if self._is_closing:
            return
        try:
            self._protocol.data_received(data)
        except Exception as error:
            message = "Fatal error: protocol.data_received() call failed."
            self._loop.call_exception_handler({"message": message, "exception": error})
            self._close(error, is_abort=True)

    def _deliver_eof(self, _: None) -> None:
        if not self._is_closing:
            self._protocol.eof_received()

    def _deliver_loss(self, error: Exception | None) -> None:
        self._close(error, is_abort=True)

    def _close(self, error: Exception | None, *, is_abort: bool) -> None:
        """The application sees the close at once; the peer sees it after the bytes written before it."""
        if not self._is_closing:
            self._is_closing = True
            if self._capture:
                self._capture.flush()
            self._outgoing.send(self._close_socket, is_abort)
            self._loop.call_soon(self._protocol.connection_lost, error)
            self._release_socket()

    def _release_socket(self) -> None:
        """Break the reference cycle through a closed TLS transport, which still refers to its protocol."""
        if self._is_closing and self._is_socket_lost:
            self._socket = asyncio.Transport()

    def _is_socket_closed(self) -> bool:
        return self._is_socket_lost or self._socket.is_closing()

    def _update_reading(self) -> None:
        is_blocked = self._is_incoming_cut or self._is_reading_paused
        if is_blocked == self._incoming.is_blocked:
            return
        self._incoming.is_blocked = is_blocked
        if not is_blocked:
            self._loop.call_soon(self._incoming.flush)
        if self._is_socket_closed():
            return
        if is_blocked:
            self._socket.pause_reading()
        else:
            self._socket.resume_reading()

    def _update_writing(self) -> None:
        is_paused = self._is_socket_full or self._outgoing.held_byte_count > SEND_BUFFER_BYTES
        if is_paused != self._is_writing_paused and not self._is_closing:
            self._is_writing_paused = is_paused
            if is_paused:
                self._protocol.pause_writing()
            else:
                self._protocol.resume_writing()
