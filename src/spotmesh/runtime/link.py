"""Authenticated connections that carry length-prefixed msgpack messages.

The dialing side's first frame is `spotmesh/VERSION TOKEN`. If either differs from its own, the accepting side
answers `spotmesh/VERSION refused`, with its own version, and closes. An empty frame is a heartbeat.
"""

import asyncio
import hmac
import logging
import random
import re
import socket
import struct
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Generic, TypeVar, cast

import msgspec

from spotmesh.config.base import ConfigError, is_loopback, split_address
from spotmesh.runtime.buffers import SharedBufferProtocol
from spotmesh.runtime.credentials import INTERNAL_SERVER_NAME, STORE_ACCESS_NAME, Credentials
from spotmesh.runtime.lookups import resolve_host
from spotmesh.runtime.shared_timer import SharedTimer
from spotmesh.runtime.sockets import disable_pacing, explain_listen_error, list_listen_hosts

PROTOCOL_VERSION = 2
"""Raise it with each change of messages that a peer of the previous release would misread."""
WARNING_INTERVAL_S = 10.0
"""Refused peers dial again every second, and there may be thousands."""
MAX_GREETING_BYTES = 1024
MAX_FRAME_BYTES = 64 << 20
MAX_WRITE_BUFFER_BYTES = 128 << 20
CONNECT_TIMEOUT_S = 3.0
MAX_BACKOFF_FACTOR = 4
ACCEPT_QUEUE_LENGTH = 256
"""Handshakes must start well within CONNECT_TIMEOUT_S, or all the work goes to peers that have given up."""

_LENGTH = struct.Struct("<I")
_encode_into = msgspec.msgpack.Encoder().encode_into
_parse_greeting = re.compile(rb"spotmesh/(\d{1,3}) (.*)", re.DOTALL).fullmatch
_next_warning_times: dict[str, float] = {}
logger = logging.getLogger(__name__)

Incoming = TypeVar("Incoming")


def format_greeting(version: int, text: bytes) -> bytes:
    return b"spotmesh/%d %b" % (version, text)


class Link(SharedBufferProtocol, Generic[Incoming]):
    """Subclasses set `decoder` and override the handle_* methods."""

    decoder: msgspec.msgpack.Decoder[Incoming]
    protocol_version = PROTOCOL_VERSION
    heartbeat_interval_s = 1.0
    max_silent_intervals = 4
    """Silence is counted in timer ticks, not seconds, so that a paused process does not blame its peers."""
    max_write_buffer_bytes: float = MAX_WRITE_BUFFER_BYTES
    accepts_replicas = False
    """Whether the peer may have a replica's certificate."""

    def __init__(self) -> None:
        self.is_open = False
        self.closed = asyncio.Event()
        self.silent_interval_count = 0
        self.is_replica_peer = False
        self.deferred_messages: Sequence[object] = ()
        """They precede the next message, in its TLS record and packet."""
        self._buffer = bytearray()
        self._has_sent = False
        self._has_received = False
        self._cluster_token = b""
        self._is_dialer = False

    def handle_open(self) -> None:
        """Called once the link may carry messages."""

    def handle_message(self, message: Incoming) -> None:
        raise NotImplementedError

    def handle_close(self) -> None:
        """Called once, and only after handle_open()."""

    def send(self, message: object) -> None:
        """Queue the message; do nothing if the link is not open."""
        if self.deferred_messages:
            self.send_together([message])
        elif self.is_open:
            # Encoding after the length prefix saves a copy of a prompt.
            frame = bytearray(_LENGTH.size)
            _encode_into(message, frame, _LENGTH.size)
            _LENGTH.pack_into(frame, 0, len(frame) - _LENGTH.size)
            self._write_frame(frame)

    def send_together(self, messages: Iterable[object]) -> None:
        """Like send() for each message, but with one TLS record and one system call."""
        if self.is_open:
            frames = bytearray()
            messages, self.deferred_messages = [*self.deferred_messages, *messages], ()
            for message in messages:
                start = len(frames)
                _encode_into(message, frames, start + _LENGTH.size)
                _LENGTH.pack_into(frames, start, len(frames) - start - _LENGTH.size)
            self._write_frame(frames)

    def close(self) -> None:
        """Close at once, discarding what the kernel has not accepted. Calls handle_close()."""
        if not self.closed.is_set():
            self.closed.set()
            self._timer.remove_callback(self._check_silence)
            # uvloop's TLS transport must not be aborted during its own call of data_received().
            asyncio.get_running_loop().call_soon(self._transport.abort)
            # A closed TLS transport still refers to this link; the cycle would retain its 256 KiB buffer.
            del self._transport
            if self.is_open:
                self.is_open = False
                self.handle_close()

    def reject_replica(self) -> None:
        self._reject_peer("it has a replica's certificate, and this requires a node's")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        link_socket = transport.get_extra_info("socket")
        if link_socket is not None and link_socket.family != socket.AF_UNIX:
            disable_pacing(link_socket)
        if isinstance(certificate := transport.get_extra_info("peercert"), dict):
            self.is_replica_peer = ("DNS", STORE_ACCESS_NAME) not in certificate.get("subjectAltName", ())
        self._peer_address = transport.get_extra_info("peername")
        self._timer = SharedTimer.add_callback(self.heartbeat_interval_s, self._check_silence)
        if self._is_dialer and self.is_replica_peer and not self.accepts_replicas:
            self.reject_replica()
        elif self._is_dialer:
            self._write_greeting(self._cluster_token)
            self.is_open = True
            self.handle_open()

    def connection_lost(self, exc: Exception | None) -> None:
        if self.is_open and self._is_dialer and not self._has_received:
            self._reject_peer(
                "it closed without a reply: it is stopping, does not trust this certificate, "
                f"or has a protocol version below this process's {self.protocol_version}"
            )
        self.close()

    def data_received(self, data: bytes) -> None:
        if self.is_open:
            self.silent_interval_count = 0
            self._has_received = True
        buffer: bytes | bytearray = data
        if self._buffer:
            self._buffer += data
            buffer = self._buffer
        offset, size = 0, len(buffer)
        while size - offset >= 4 and not self.closed.is_set():
            length = _LENGTH.unpack_from(buffer, offset)[0]
            if length > (MAX_FRAME_BYTES if self.is_open else MAX_GREETING_BYTES):
                self._reject_peer("a frame exceeds the size limit")
                return
            start, end = offset + 4, offset + 4 + length
            if end > size:
                break
            offset = end
            if not self.is_open:
                self._check_greeting(buffer[start:end])
            elif length:
                try:
                    message = self.decoder.decode(buffer[start:end])
                except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                    # A refusal is not valid msgpack, so only this path needs to look for one.
                    refusal = _parse_greeting(buffer[start:end])
                    cause = f"undecodable frame ({type(error).__name__})"
                    self._reject_peer(self._describe_mismatch(int(refusal[1])) if refusal else cause)
                    return
                self.handle_message(message)
        if buffer is self._buffer:
            del self._buffer[:offset]
        elif offset < size:
            self._buffer += buffer[offset:]

    def _check_greeting(self, frame: bytes | bytearray) -> None:
        if self.is_replica_peer and not self.accepts_replicas:
            self.reject_replica()
        elif hmac.compare_digest(frame, format_greeting(self.protocol_version, self._cluster_token)):
            self.is_open = True
            self.handle_open()
        elif greeting := _parse_greeting(frame):
            self._write_greeting(b"refused")
            self._reject_peer(self._describe_mismatch(int(greeting[1])))
        else:
            self._reject_peer("its first frame is not a spotmesh greeting")

    def _describe_mismatch(self, peer_version: int) -> str:
        if peer_version == self.protocol_version:
            return "the two ends have different cluster tokens"
        return (
            f"the peer has protocol version {peer_version} and this process has {self.protocol_version}; "
            "see the upgrade steps in the changelog"
        )

    def _reject_peer(self, cause: str) -> None:
        message = f"{type(self).__name__.lstrip('_')} to %s is closed: {cause}"
        if (now := time.monotonic()) >= _next_warning_times.get(message, 0):
            _next_warning_times[message] = now + WARNING_INTERVAL_S
            logger.warning(message, self._peer_address)
        self.close()

    def _write_greeting(self, text: bytes) -> None:
        greeting = format_greeting(self.protocol_version, text)
        self._write_frame(_LENGTH.pack(len(greeting)) + greeting)

    def _write_frame(self, frame: bytes | bytearray) -> None:
        if not self._transport.is_closing():
            self._has_sent = True
            self._transport.write(frame)

    def _check_silence(self) -> None:
        self.silent_interval_count += 1
        if (
            self.silent_interval_count > self.max_silent_intervals
            or self._transport.get_write_buffer_size() > self.max_write_buffer_bytes
        ):
            self.close()
            return
        if self.is_open and not self._has_sent:
            self._write_frame(_LENGTH.pack(0))
        self._has_sent = False


class TrackedLink(Link[Incoming]):
    """Is a member of open_links while it is open, so that their owner can send to all of them."""

    def __init__(self, open_links: set[Link[Incoming]]) -> None:
        super().__init__()
        self._open_links = open_links

    def handle_open(self) -> None:
        self._open_links.add(self)

    def handle_close(self) -> None:
        self._open_links.remove(self)


def prepare_link(link: Link[Any], credentials: Credentials, *, is_dialer: bool) -> Link[Any]:
    link._cluster_token = credentials.cluster_token
    link._is_dialer = is_dialer
    return link


def require_tls_outside_loopback(address: str, credentials: Credentials) -> None:
    if credentials.server_context is None and not is_loopback(address):
        raise ConfigError(f"address {address} is outside loopback, which requires security.tls")


async def accept_links(
    address: str, credentials: Credentials, create_link: Callable[[], Link[Any]]
) -> asyncio.Server:
    require_tls_outside_loopback(address, credentials)
    with explain_listen_error(address):
        return await asyncio.get_running_loop().create_server(
            lambda: prepare_link(create_link(), credentials, is_dialer=False),
            list_listen_hosts(address),
            split_address(address)[1],
            ssl=credentials.server_context,
            backlog=ACCEPT_QUEUE_LENGTH,
        )


async def open_link(address: str, credentials: Credentials, link: Link[Any]) -> None:
    """Connect the link, or raise OSError."""
    require_tls_outside_loopback(address, credentials)
    host, port = split_address(address)

    async def connect(ip_address: str) -> None:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            await asyncio.get_running_loop().create_connection(
                lambda: prepare_link(link, credentials, is_dialer=True),
                ip_address,
                port,
                ssl=credentials.client_context,
                server_hostname=INTERNAL_SERVER_NAME if credentials.client_context else None,
            )

    async with asyncio.timeout(CONNECT_TIMEOUT_S):
        *first_addresses, last_address = await resolve_host(host)
    for ip_address in first_addresses:
        try:
            await connect(ip_address)
            return
        except OSError:
            # The timeout can expire just as the link opens, and a link takes only one connection.
            if link.is_open or link.closed.is_set():
                raise
    await connect(last_address)


async def attach_link(
    connected: socket.socket, credentials: Credentials, link: Link[Any], *, is_dialer: bool
) -> None:
    """Run the link over one end of a socket pair."""
    await asyncio.get_running_loop().create_unix_connection(
        lambda: prepare_link(link, credentials, is_dialer=is_dialer), sock=connected
    )


async def maintain_link(
    address: str,
    credentials: Credentials,
    create_link: Callable[[], Link[Any]],
    retry_interval_s: float = 1.0,
) -> None:
    """Keep one link open to address, until cancelled.

    A timeout may mean that the peer is busy with thousands of handshakes, so it lengthens the next delay.
    """
    backoff_factor = 1
    while True:
        link = create_link()
        try:
            await open_link(address, credentials, link)
            backoff_factor = 1
            await link.closed.wait()
        except OSError as error:
            logger.debug("cannot connect to %s: %r", address, error)
            backoff_factor = (
                min(2 * backoff_factor, MAX_BACKOFF_FACTOR) if isinstance(error, TimeoutError) else 1
            )
        finally:
            if link.is_open:
                link.close()
        await asyncio.sleep(retry_interval_s * backoff_factor * random.uniform(0.5, 1.5))
