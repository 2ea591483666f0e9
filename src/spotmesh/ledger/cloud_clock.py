"""Dates a recovery or a fence by a cloud's API, whose clock is independent of the service's.

If every clock in the service is slow, nothing inside it shows how late a lost UUIDv7 can be. Controllers
reach the clouds, so the server asks them.
"""

import asyncio

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.ledger.format import TRUSTED_CLOCKS_KEY
from spotmesh.ledger.log import RequestLog
from spotmesh.protocol.ledger import CLOUD_TIME_PATH, CLOUD_TIME_TIMEOUT_S, Checkpoint
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.store.base import Store, StoreUnavailableError, read_value

POLL_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 1.0


class CloudClock:
    def __init__(self, config: ServiceConfig, store: Store, log: RequestLog) -> None:
        self._config = config
        self._store = store
        self._log = log
        self._dated_head: Checkpoint | None = None
        self._failed_head: Checkpoint | None = None

    @property
    def is_pending(self) -> bool:
        """The next append would store the watermark, and must wait."""
        return self._log.is_watermark_provisional and self._dated_head != self._log.head.get_checkpoint()

    @property
    def has_failed(self) -> bool:
        return self.is_pending and self._failed_head == self._log.head.get_checkpoint()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(RETRY_INTERVAL_S if self.has_failed else POLL_INTERVAL_S)
            if self.is_pending:
                head = self._log.head.get_checkpoint()
                if await self._ask_controllers() or await self._are_clocks_trusted(head):
                    self._dated_head = head
                else:
                    self._failed_head = head

    async def _ask_controllers(self) -> bool:
        """Return whether one has reported the time, or that no cloud has a clock."""
        controllers = self._config.controllers.values()
        calls = [asyncio.create_task(self._ask_controller(item.admin_address)) for item in controllers]
        try:
            for call in asyncio.as_completed(calls):
                if await call:
                    return True
            return not calls
        finally:
            for call in calls:
                call.cancel()

    async def _ask_controller(self, address: str) -> bool:
        try:
            reply = await call_admin(
                address, self._config.security, CLOUD_TIME_PATH, timeout_s=2 * CLOUD_TIME_TIMEOUT_S
            )
        except AdminError as error:
            return error.status == 404
        self._log.wall_clocks.set_cloud_time(msgspec.json.decode(reply, type=float))
        return True

    async def _are_clocks_trusted(self, head: Checkpoint) -> bool:
        try:
            return await read_value(self._store, TRUSTED_CLOCKS_KEY) == b"%d" % head.nonce
        except StoreUnavailableError:
            return False
