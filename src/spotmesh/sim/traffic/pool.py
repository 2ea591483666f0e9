"""Keep-alive connections to one router."""

import asyncio
import contextlib
import errno
import socket
import ssl
from time import monotonic
from urllib.parse import urlsplit

from spotmesh.sim.records.history import Outcome
from spotmesh.sim.traffic.exchange import Exchange

IDLE_TIMEOUT_S = 30.0
"""Below a router's own idle timeout, so that no request races with the router's close."""
IP_BIND_ADDRESS_NO_PORT = 24
_LOCAL_ERRORS = frozenset({errno.EMFILE, errno.ENFILE, errno.EADDRNOTAVAIL, errno.ENOBUFS, errno.ENOMEM})


class _IdleProtocol(asyncio.Protocol):
    def __init__(self, transport: asyncio.Transport, idle: dict[asyncio.Transport, float]) -> None:
        self._transport = transport
        self._idle = idle

    def data_received(self, data: bytes) -> None:
        self._transport.abort()

    def connection_lost(self, error: Exception | None) -> None:
        self._idle.pop(self._transport, None)


class ConnectionPool:
    def __init__(
        self, url: str, ca_file: str | None, *, reuses_connections: bool, source_address: str
    ) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or not parts.port:
            raise ValueError(f"router url {url!r} is not http(s)://HOST:PORT")
        self.authority = parts.netloc.encode()
        self.local_error_count = 0
        self._host = parts.hostname
        self._port = parts.port
        self._source_address = source_address
        self._tls_context = ssl.create_default_context(cafile=ca_file) if parts.scheme == "https" else None
        self.has_tls = self._tls_context is not None
        self._reuses_connections = reuses_connections
        self._idle: dict[asyncio.Transport, float] = {}
        """The time of release, oldest first."""
        self._connecting: dict[Exchange, asyncio.Task[None]] = {}

    def send(self, exchange: Exchange) -> None:
        if exchange.ending is not None:
            return
        while self._idle:
            transport, _ = self._idle.popitem()
            if not transport.is_closing():
                transport.set_protocol(exchange)
                exchange.connection_made(transport)
                return
        exchange.handshake_count = 2 if self._tls_context else 1
        self._connecting[exchange] = asyncio.create_task(self._connect(exchange))

    def release(self, exchange: Exchange) -> None:
        """Take back the connection of an exchange that has ended."""
        task = self._connecting.pop(exchange, None)
        transport = exchange.transport
        if transport is None:
            if task is not None:
                task.cancel()
        elif exchange.is_reusable and self._reuses_connections:
            transport.set_protocol(_IdleProtocol(transport, self._idle))
            self._idle[transport] = monotonic()
        else:
            transport.abort()

    def close_idle(self, idle_timeout_s: float = IDLE_TIMEOUT_S) -> None:
        oldest_time = monotonic() - idle_timeout_s
        for transport in [transport for transport, time in self._idle.items() if time <= oldest_time]:
            del self._idle[transport]
            transport.abort()

    async def _connect(self, exchange: Exchange) -> None:
        loop = asyncio.get_running_loop()
        try:
            with contextlib.ExitStack() as stack:
                client_socket = stack.enter_context(socket.socket())
                client_socket.setblocking(False)
                # Otherwise bind() would take a port away from every other source address.
                client_socket.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
                client_socket.bind((self._source_address, 0))
                await loop.sock_connect(client_socket, (self._host, self._port))
                await loop.create_connection(
                    lambda: exchange,
                    sock=client_socket,
                    ssl=self._tls_context,
                    server_hostname=self._host if self._tls_context else None,
                )
                stack.pop_all()
        except OSError as error:
            self.local_error_count += error.errno in _LOCAL_ERRORS
            exchange.end(Outcome.CONNECT_FAILED)
