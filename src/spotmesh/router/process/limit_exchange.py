"""Passes the usage of keys with limits per minute between a router's workers and the other routers."""

import asyncio
import contextlib
import time
from collections.abc import Callable

import aiohttp
import msgspec
from aiohttp import web

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.key_usage import KeyLevels, KeyUsage, KeyUsages
from spotmesh.router.auth.allowance import URGENT_SYNC_INTERVAL_S, get_sync_interval_s
from spotmesh.router.auth.limit_totals import LimitTotals
from spotmesh.runtime.admin import AdminError, open_admin_socket
from spotmesh.runtime.deadline_timer import DeadlineTimer
from spotmesh.runtime.tasks import start_logged_task

KEY_USAGE_PATH = "/key-usage"
RETRY_INTERVAL_S = 0.5
HEARTBEAT_INTERVAL_S = 2.0
SNAPSHOT_INTERVAL_S = 30.0
"""Workers forget the keys that a snapshot omits."""
MAX_QUEUED_MESSAGES = 100

_DECODER = msgspec.msgpack.Decoder(KeyUsages | KeyLevels)


class LimitExchange:
    def __init__(
        self, config: ServiceConfig, name: str, send_to_workers: Callable[[KeyLevels], None]
    ) -> None:
        self._totals = LimitTotals()
        self._security = config.security
        own_address = config.routers[name].admin_address
        self._peer_addresses = {router.admin_address for router in config.routers.values()} - {own_address}
        self._send_to_workers = send_to_workers
        self._queues: set[asyncio.Queue[bytes]] = set()
        self._timer = DeadlineTimer(self._send_changes)

    def build_snapshot(self) -> KeyLevels:
        return self._totals.build_snapshot(time.monotonic())

    def add_worker_usages(self, usages: dict[int, KeyUsage]) -> None:
        self._totals.add_local_usages(usages, time.monotonic())
        self._timer.schedule_within(get_sync_interval_s(usages))

    async def serve_peer(self, request: web.Request) -> web.StreamResponse:
        socket = web.WebSocketResponse(heartbeat=HEARTBEAT_INTERVAL_S, max_msg_size=0)
        try:
            await socket.prepare(request)
        except ConnectionError:
            return web.Response()
        async for frame in socket:
            if frame.type is aiohttp.WSMsgType.BINARY:
                if isinstance(message := _DECODER.decode(frame.data), KeyUsages):
                    self._totals.add_usages(message.usages, time.monotonic())
                    self._timer.schedule_within(get_sync_interval_s(message.usages))
                else:
                    self._totals.merge_levels(message.levels, time.monotonic())
                    self._timer.schedule_within(URGENT_SYNC_INTERVAL_S)
        return socket

    async def run(self, found_rate_limit: asyncio.Event) -> None:
        """Routers connect to each other only once a key has a limit."""
        await found_rate_limit.wait()
        async with asyncio.TaskGroup() as tasks:
            for address in self._peer_addresses:
                tasks.create_task(self._maintain_peer(address))
            while True:
                await asyncio.sleep(SNAPSHOT_INTERVAL_S)
                self._send_to_workers(self.build_snapshot())

    async def _maintain_peer(self, address: str) -> None:
        while True:
            with contextlib.suppress(AdminError):
                async with open_admin_socket(
                    address, self._security, KEY_USAGE_PATH, HEARTBEAT_INTERVAL_S
                ) as socket:
                    await self._feed_peer(socket)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _feed_peer(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        """Begin with a snapshot, for a peer that has restarted or has missed messages."""
        self._timer.run_if_scheduled()
        queue: asyncio.Queue[bytes] = asyncio.Queue(MAX_QUEUED_MESSAGES)
        queue.put_nowait(msgspec.msgpack.encode(self.build_snapshot()))
        self._queues.add(queue)

        async def send_messages() -> None:
            with contextlib.suppress(OSError):
                while queue in self._queues:
                    await socket.send_bytes(await queue.get())
            await socket.close()

        sender = start_logged_task(send_messages())
        try:
            # The peer sends only heartbeats, which this call answers until the connection ends.
            await socket.receive()
        finally:
            self._queues.discard(queue)
            sender.cancel()

    def _send_changes(self) -> None:
        levels, usages = self._totals.take_changes(time.monotonic())
        self._send_to_workers(levels)
        if usages.usages and self._queues:
            data = msgspec.msgpack.encode(usages)
            self._queues = {queue for queue in self._queues if not queue.full()}
            for queue in self._queues:
                queue.put_nowait(data)
