"""Passes a request to a generator on the host of the router that the load balancer chose for it.

Its stream then stays on that host, as a static client's does. A virtual machine's network may carry fewer
packets than its router sends (journal/measurements/agents-full-scale.md).
"""

import asyncio
import contextlib
import hmac
from collections.abc import Callable, Iterable
from time import monotonic
from urllib.parse import urlsplit

import msgspec

from spotmesh.sim.records import RouterEndpoint, RunMetadata
from spotmesh.sim.traffic.arrivals import Arrival

DIAL_INTERVAL_S = 0.5
MAX_TRANSIT_S = 2.0
"""For this long after the schedule's end, a generator takes forwarded requests."""


class ArrivalForwarder:
    """Each line carries an arrival and its lag, not its due time, because the hosts' clocks differ."""

    def __init__(self, metadata: RunMetadata, zero_time: float) -> None:
        self._metadata = metadata
        self._zero_time = zero_time
        self._greeting = metadata.api_key.encode() + b"\n"
        self._writers: dict[int, asyncio.StreamWriter] = {}
        self._decoder = msgspec.json.Decoder(tuple[Arrival, float])
        self.forwarded_count = 0
        """Arrivals sent, less those received."""

    def forward_arrival(self, arrival: Arrival) -> bool:
        """Return whether another host will send it."""
        writer = self._writers.get(arrival.router_index)
        if writer is None:
            return False
        lag_s = monotonic() - self._zero_time - arrival.due_s
        writer.write(msgspec.json.encode((arrival, lag_s)) + b"\n")
        self.forwarded_count += 1
        return True

    async def run(self, router_indexes: Iterable[int], start_request: Callable[[Arrival], None]) -> None:
        """Run until cancelled. Requests for router_indexes on other hosts are forwarded."""

        async def receive_arrivals(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            # Python 3.11 logs an error for a connection handler that ends cancelled.
            with contextlib.closing(writer), contextlib.suppress(OSError, ValueError, asyncio.CancelledError):
                if not hmac.compare_digest(await reader.readline(), self._greeting):
                    return
                async for line in reader:
                    arrival, lag_s = self._decoder.decode(line)
                    self.forwarded_count -= 1
                    start_request(arrival._replace(due_s=max(0.0, monotonic() - self._zero_time - lag_s)))

        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            for index in router_indexes:
                router = self._metadata.routers[index]
                if router.forwarding_port is None:
                    continue
                if router.host == self._metadata.host:
                    address = urlsplit(router.url).hostname, router.forwarding_port
                    stack.callback(
                        (await asyncio.start_server(receive_arrivals, *address, reuse_port=True)).close
                    )
                else:
                    tasks.create_task(self._keep_connection(index, router))
            await asyncio.Future()

    async def _keep_connection(self, index: int, router: RouterEndpoint) -> None:
        while True:
            with contextlib.suppress(OSError):
                address = urlsplit(router.url).hostname, router.forwarding_port
                reader, writer = await asyncio.open_connection(*address)
                try:
                    writer.write(self._greeting)
                    self._writers[index] = writer
                    await reader.read()
                finally:
                    del self._writers[index]
                    writer.close()
            await asyncio.sleep(DIAL_INTERVAL_S)
