"""Answers HAProxy's agent-check, on a port that a router shares with its successor during a restart."""

import asyncio
import contextlib
from collections.abc import Callable

from spotmesh.router.process.worker_pool import WorkerPool
from spotmesh.runtime.sockets import explain_listen_error, list_listen_hosts

SUCCESSOR_POLL_INTERVAL_S = 0.2
DRAIN_ANNOUNCEMENT_S = 1.0
"""Two of HAProxy's agent-checks. Closing a listener resets the connections that are not accepted yet, so the
workers listen for this long after weight_port has begun to answer "drain"."""


async def is_listening(host: str, port: int) -> bool:
    try:
        _, writer = await asyncio.open_connection(host, port)
    except OSError:
        return False
    writer.close()
    return True


class WeightPort:
    def __init__(
        self, pool: WorkerPool, draining: asyncio.Event, get_outage_reason: Callable[[], str | None]
    ) -> None:
        self._pool = pool
        self._draining = draining
        self._get_outage_reason = get_outage_reason

    async def serve(self, stack: contextlib.AsyncExitStack, host: str, port: int) -> None:
        """Return at the drain. A copy that starts or drains leaves the port to another copy, if there is one.

        Its "drain" would otherwise take that copy out of the load balancer too.
        """

        async def start_server() -> asyncio.Server:
            with explain_listen_error(f"{host}:{port}"):
                hosts = list_listen_hosts(f"[{host}]:{port}")
                server = await asyncio.start_server(self.write_weight, hosts, port, reuse_port=True)
            stack.callback(server.close)
            return server

        while self._get_outage_reason() and await is_listening(host, port):
            await asyncio.sleep(SUCCESSOR_POLL_INTERVAL_S)
        server = await start_server()
        await self._draining.wait()
        server.close()
        if not (self._pool.has_successor() or await is_listening(host, port)):
            await start_server()

    def write_weight(self, _: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Until a worker listens, the health check excludes this router. "drain" would outlast its start."""
        has_listener = any(report.is_listening for report in self._pool.reports.values())
        if self._draining.is_set() and self._pool.has_successor():
            writer.write(b"ready\n")
        elif self._draining.is_set() or (has_listener and self._get_outage_reason()):
            writer.write(b"drain\n")
        else:
            writer.write(b"ready up %d%%\n" % max(1, round(100 * self._pool.get_weight())))
        writer.close()
