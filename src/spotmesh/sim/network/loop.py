"""An event loop whose outgoing connections cross the emulated network.

Product code dials through loop.create_connection and so needs no branch for simulation. The dialing side
delays and cuts both directions, which leaves listeners untouched. See journal/decisions/network-emulation.md.
"""

import asyncio
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import uvloop

from spotmesh.sim.network.capture import RequestCapture
from spotmesh.sim.network.channel import Channel, DelayQueue
from spotmesh.sim.network.connection import EmulatedConnection
from spotmesh.sim.network.topology import Endpoint, Partition, Topology
from spotmesh.sim.records.stall_log import LinkMonitor, StallLog


class EmulatedLoop(uvloop.Loop):
    def __init__(
        self,
        topology: Topology,
        endpoint: Endpoint,
        capture_file: Path | None = None,
        stall_log: StallLog | None = None,
    ) -> None:
        super().__init__()
        self._capture_file = capture_file
        self._stall_log = stall_log
        self._topology = topology
        self._endpoint = endpoint
        self._partitions: Sequence[Partition] = ()
        self._partitions_changed = asyncio.Event()
        self._delay_queues: dict[float, DelayQueue] = {}
        self._connections: dict[EmulatedConnection, tuple[Endpoint, Endpoint]] = {}

    def set_partitions(self, partitions: Sequence[Partition]) -> None:
        if partitions != self._partitions:
            self._partitions = partitions
            self._partitions_changed.set()
            self._partitions_changed.clear()
            for connection, (source, destination) in list(self._connections.items()):
                self._apply_partitions(connection, source, destination)

    async def create_connection(
        self, protocol_factory: Callable[[], Any], host: Any = None, port: Any = None, **options: Any
    ) -> tuple[Any, Any]:
        # aiohttp connects a socket first, and passes it instead of host and port.
        socket = options.get("sock")
        destination = self._topology.find_endpoint(*(socket.getpeername()[:2] if socket else (host, port)))
        return await self.connect_endpoints(
            self._endpoint, destination, protocol_factory, host, port, **options
        )

    async def connect_endpoints(
        self,
        source: Endpoint,
        destination: Endpoint | None,
        protocol_factory: Callable[[], Any],
        host: Any,
        port: Any,
        **options: Any,
    ) -> tuple[Any, Any]:
        """Like create_connection(), with the delay and the partitions between source and destination."""
        delay_s = self._topology.get_one_way_delay_s(source, destination) if destination else 0.0
        capture = monitor = None
        if destination and destination.role == "replica":
            capture = RequestCapture(self._capture_file, destination.name) if self._capture_file else None
            monitor = LinkMonitor(self._stall_log, destination.name) if self._stall_log else None
        if destination is None or not (delay_s or self._topology.has_partitions or capture or monitor):
            return await super().create_connection(protocol_factory, host, port, **options)

        try:
            while self._is_cut(source, destination) or self._is_cut(destination, source):
                await self._partitions_changed.wait()
            # The handshakes of TCP and of TLS 1.3 take one round trip each.
            await asyncio.sleep(2 * delay_s * (2 if options.get("ssl") else 1))
        except asyncio.CancelledError:
            if options.get("sock"):
                options["sock"].close()
            raise

        if delay_s and delay_s not in self._delay_queues:
            self._delay_queues[delay_s] = DelayQueue(self, delay_s)
        queue = self._delay_queues.get(delay_s)
        connection = EmulatedConnection(
            protocol_factory(), Channel(queue), Channel(queue), self._forget_connection, capture, monitor
        )
        try:
            await super().create_connection(lambda: connection, host, port, **options)
        except asyncio.CancelledError:
            connection.abandon()
            raise
        if self._topology.has_partitions and not connection.is_closing():
            self._connections[connection] = source, destination
            self._apply_partitions(connection, source, destination)
        return connection, connection.get_protocol()

    def _forget_connection(self, connection: EmulatedConnection) -> None:
        self._connections.pop(connection, None)

    def _is_cut(self, sender: Endpoint, receiver: Endpoint) -> bool:
        return any(partition.is_cut(sender, receiver) for partition in self._partitions)

    def _apply_partitions(
        self, connection: EmulatedConnection, source: Endpoint, destination: Endpoint
    ) -> None:
        connection.set_cuts(
            is_outgoing_cut=self._is_cut(source, destination),
            is_incoming_cut=self._is_cut(destination, source),
        )
