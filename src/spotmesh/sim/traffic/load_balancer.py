"""The load balancer of weighted clients. It follows deploy/haproxy.cfg."""

import asyncio
import contextlib
import random
import ssl
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from spotmesh.sim.records import RouterEndpoint

CHECK_INTERVAL_S = 1.0
DOWN_CHECK_INTERVAL_S = 0.02
WEIGHT_INTERVAL_S = 0.5
CONNECT_TIMEOUT_S = 1.0
REPLY_TIMEOUT_S = 1.0
FAILED_CHECK_LIMIT = 2
LEDGER_TARGET, READY_TARGET = b"/readyz?ledger", b"/readyz"
_UNAVAILABLE_WORDS = frozenset({b"drain", b"maint", b"down", b"fail", b"stopped"})


@dataclass(slots=True)
class _Backend:
    router: RouterEndpoint
    is_backup: bool
    failed_check_counts: Counter[bytes] = field(default_factory=Counter)
    """By target, in a row."""
    weight_share: float = 1.0
    """As the router last reported it. 0 while it drains."""
    credit: float = 0.0
    """Of the smooth weighted round robin."""

    def get_share(self, target: bytes) -> float:
        return self.weight_share if self.failed_check_counts[target] < FAILED_CHECK_LIMIT else 0.0

    def get_weight(self, target: bytes) -> float:
        return self.router.worker_count * self.get_share(target)


class LoadBalancer:
    """Like HAProxy, it takes every router for ready until a check says otherwise.

    Each generator has its own, so it polls the routers of backup_indexes only while no other one is ready.
    All host_count hosts together check a router that is down as often as one would.
    """

    def __init__(
        self,
        routers: Sequence[RouterEndpoint],
        ca_file: str | None,
        rng: random.Random,
        backup_indexes: Collection[int] = (),
        host_count: int = 1,
    ) -> None:
        self._backends = [_Backend(router, index in backup_indexes) for index, router in enumerate(routers)]
        self._tls_context = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self._rng = rng
        self._down_interval_s = min(CHECK_INTERVAL_S, DOWN_CHECK_INTERVAL_S * host_count)

    def choose_router(self, indexes: Sequence[int], preferred_index: int | None = None) -> int | None:
        """Return the next of indexes in weighted round robin, or None if none of them is ready.

        Every request has an ID, so a router without the ledger is ready only if no router has it.
        preferred_index is returned as often as its weight allows. If it was drawn in proportion to the
        routers' workers, each router's share is still that of its weight.
        """
        has_ledger = any(backend.get_weight(LEDGER_TARGET) for backend in self._backends)
        target = LEDGER_TARGET if has_ledger else READY_TARGET
        if preferred_index is not None and preferred_index in indexes:
            max_share = max(self._backends[index].get_share(target) for index in indexes)
            if self._rng.random() * max_share < self._backends[preferred_index].get_share(target):
                return preferred_index
        chosen_index, max_credit, total_weight = None, 0.0, 0.0
        for index in indexes:
            backend = self._backends[index]
            if weight := backend.get_weight(target):
                backend.credit += weight
                total_weight += weight
                if chosen_index is None or backend.credit > max_credit:
                    chosen_index, max_credit = index, backend.credit
        if chosen_index is not None:
            self._backends[chosen_index].credit -= total_weight
        return chosen_index

    async def poll_routers(self) -> None:
        """Run until cancelled. Random delays spread the checks of all generators over their intervals."""
        async with asyncio.TaskGroup() as tasks:
            for backend in self._backends:
                delay_s = self._rng.random() * CHECK_INTERVAL_S
                for target in (LEDGER_TARGET, READY_TARGET):
                    tasks.create_task(self._poll_readiness(backend, target, delay_s))
                if port := backend.router.weight_port:
                    tasks.create_task(
                        self._poll_weight(backend, port, self._rng.random() * WEIGHT_INTERVAL_S)
                    )

    async def _poll_readiness(self, backend: _Backend, target: bytes, delay_s: float) -> None:
        url = urlsplit(backend.router.url)
        request = b"GET %b HTTP/1.1\r\nHost: %b\r\nConnection: close\r\n\r\n" % (target, url.netloc.encode())
        while True:
            await self._wait_for_check(backend, delay_s)
            status_line = await _fetch_line(url.hostname, url.port, request, self._tls_context)
            is_ready = status_line.partition(b" ")[2].startswith(b"2")
            counts = backend.failed_check_counts
            counts[target] = 0 if is_ready else counts[target] + 1
            is_down = counts[target] >= FAILED_CHECK_LIMIT
            delay_s = self._down_interval_s if is_down else CHECK_INTERVAL_S

    async def _poll_weight(self, backend: _Backend, port: int, delay_s: float) -> None:
        """Speak HAProxy's agent-check protocol. A missing reply leaves the weight as it is."""
        while True:
            await self._wait_for_check(backend, delay_s)
            for word in (await _fetch_line(urlsplit(backend.router.url).hostname, port, b"", None)).split():
                if word in _UNAVAILABLE_WORDS:
                    backend.weight_share = 0.0
                    break
                if word.endswith(b"%") and word[:-1].isdigit():
                    backend.weight_share = int(word[:-1]) / 100
            delay_s = WEIGHT_INTERVAL_S

    async def _wait_for_check(self, backend: _Backend, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        while backend.is_backup and any(
            item.get_weight(LEDGER_TARGET) for item in self._backends if not item.is_backup
        ):
            await asyncio.sleep(CHECK_INTERVAL_S)


async def _fetch_line(
    host: str | None, port: int | None, request: bytes, tls_context: ssl.SSLContext | None
) -> bytes:
    """Return the first line of the reply on a new connection, or no bytes after a failure or a timeout."""
    with contextlib.suppress(OSError, ValueError):
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(host, port, ssl=tls_context)
        with contextlib.closing(writer):
            writer.write(request)
            async with asyncio.timeout(REPLY_TIMEOUT_S):
                return await reader.readline()
    return b""
