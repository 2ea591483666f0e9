"""TCP proxies that put gRPC clients and etcd, which do not use our event loop, on the emulated network."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from functools import partial
from typing import cast

from spotmesh.config.base import split_address
from spotmesh.sim.network.loop import EmulatedLoop
from spotmesh.sim.network.socket_owner import SocketAddress
from spotmesh.sim.network.topology import Endpoint, Route

SourceFinder = Callable[[Route, SocketAddress], Endpoint]


class _Relay(asyncio.Protocol):
    """One half of a proxied connection."""

    def __init__(self, on_connected: Callable[["_Relay"], None]) -> None:
        self._on_connected = on_connected
        self.transport: asyncio.Transport
        self.peer: _Relay | None = None
        self.early_data = bytearray()
        self.closed = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._on_connected(self)

    def data_received(self, data: bytes) -> None:
        if self.peer is None:
            self.early_data += data
        elif not self.peer.transport.is_closing():
            self.peer.transport.write(data)

    def pause_writing(self) -> None:
        if self.peer and not self.peer.transport.is_closing():
            self.peer.transport.pause_reading()

    def resume_writing(self) -> None:
        if self.peer and not self.peer.transport.is_closing():
            self.peer.transport.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
        if self.peer:
            self.peer.transport.close()


async def _connect_target(route: Route, client: _Relay, find_source: SourceFinder) -> None:
    def pair_relays(target: _Relay) -> None:
        client.peer, target.peer = target, client
        target.transport.write(bytes(client.early_data))

    try:
        source = route.source or find_source(route, client.transport.get_extra_info("peername"))
        await cast(EmulatedLoop, asyncio.get_running_loop()).connect_endpoints(
            source, route.destination, partial(_Relay, pair_relays), *split_address(route.target_address)
        )
    except OSError:
        client.transport.abort()


async def serve_proxies(routes: Iterable[Route], find_source: SourceFinder) -> None:
    """Relay connections until cancelled. The running loop must be an EmulatedLoop."""

    async def relay_connection(route: Route, client: _Relay) -> None:
        connect_task = tasks.create_task(_connect_target(route, client, find_source))
        await client.closed.wait()
        connect_task.cancel()

    def accept_connection(route: Route, client: _Relay) -> None:
        tasks.create_task(relay_connection(route, client))

    loop = asyncio.get_running_loop()
    async with asyncio.TaskGroup() as tasks:
        with contextlib.ExitStack() as servers:
            for route in routes:
                create_relay = partial(_Relay, partial(accept_connection, route))
                server = await loop.create_server(create_relay, *split_address(route.listen_address))
                servers.callback(server.close)
            await asyncio.Future()
