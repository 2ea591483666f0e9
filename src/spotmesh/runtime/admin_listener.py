"""Accepts an admin port's connections, so that peers without a token cannot exhaust the descriptors."""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
from collections.abc import Callable, Iterator

from spotmesh.runtime.sockets import list_listen_addresses
from spotmesh.runtime.tasks import start_logged_task

MAX_ANONYMOUS_CONNECTIONS = 1024
MAX_DESCRIPTOR_SHARE = 0.25
ACCEPT_QUEUE_LENGTH = 128
ACCEPT_RETRY_DELAY_S = 0.2

logger = logging.getLogger(__name__)


class AdminListener:
    """Above the limit, it closes the oldest connection without a token. Probes and operators still get in."""

    def __init__(self, context: ssl.SSLContext | None) -> None:
        self._context = context
        self._anonymous: dict[asyncio.BaseProtocol, socket.socket] = {}
        self._handshakes: set[asyncio.Task[None]] = set()
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_count = min(MAX_ANONYMOUS_CONNECTIONS, int(descriptor_limit * MAX_DESCRIPTOR_SHARE))

    def exempt_connection(self, protocol: asyncio.BaseProtocol) -> None:
        self._anonymous.pop(protocol, None)

    @contextlib.contextmanager
    def listen(
        self, address: str, create_protocol: Callable[[], asyncio.BaseProtocol], *, reuse_port: bool
    ) -> Iterator[None]:
        """Raise OSError if address cannot be bound."""
        loop = asyncio.get_running_loop()
        with contextlib.ExitStack() as stack:
            stack.callback(self._cancel_handshakes)
            for family, socket_address in list_listen_addresses(address):
                listener = stack.enter_context(
                    socket.create_server(
                        socket_address, family=family, backlog=ACCEPT_QUEUE_LENGTH, reuse_port=reuse_port
                    )
                )
                listener.setblocking(False)
                self._start_accepting(listener, create_protocol)
                stack.callback(loop.remove_reader, listener)
            yield

    def _cancel_handshakes(self) -> None:
        for task in self._handshakes:
            task.cancel()

    def _start_accepting(
        self, listener: socket.socket, create_protocol: Callable[[], asyncio.BaseProtocol]
    ) -> None:
        if listener.fileno() >= 0:
            asyncio.get_running_loop().add_reader(listener, self._accept, listener, create_protocol)

    def _accept(self, listener: socket.socket, create_protocol: Callable[[], asyncio.BaseProtocol]) -> None:
        loop = asyncio.get_running_loop()
        try:
            connected, _ = listener.accept()
        except (BlockingIOError, ConnectionError):
            return
        except OSError as error:
            logger.warning("the admin port cannot accept a connection: %s", error.strerror)
            loop.remove_reader(listener)
            loop.call_later(ACCEPT_RETRY_DELAY_S, self._start_accepting, listener, create_protocol)
            return
        self._anonymous[protocol := create_protocol()] = connected
        self._handshakes.add(task := start_logged_task(self._open_connection(protocol, connected)))
        task.add_done_callback(self._handshakes.discard)
        # The event loop closes `connected` together with its transport, after which its fileno() is -1.
        self._anonymous = {key: each for key, each in self._anonymous.items() if each.fileno() >= 0}
        if len(self._anonymous) > self._max_count:
            with contextlib.suppress(OSError):
                self._anonymous.pop(next(iter(self._anonymous))).shutdown(socket.SHUT_RDWR)

    async def _open_connection(self, protocol: asyncio.BaseProtocol, connected: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: protocol, connected, ssl=self._context
            )
