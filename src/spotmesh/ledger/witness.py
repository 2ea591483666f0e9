"""A copy of the shard's checkpoint in the control store, which shows a rollback after all processes stopped.

The shard never depends on it: without the control store, only running processes can show a rollback.
"""

import asyncio
import contextlib
import logging

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.ledger.log import RequestLog
from spotmesh.protocol.ledger import Checkpoint
from spotmesh.store.base import Put, Store, StoreUnavailableError, read_value
from spotmesh.store.factory import open_store
from spotmesh.store.sqlite import SqliteStore

INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


def open_witness_store(config: ServiceConfig) -> Store:
    """On SQLite it is a separate file, because a server that is paused in a commit blocks all writers."""
    if isinstance(config.control_store, SqliteConfig):
        return SqliteStore(f"{config.control_store.database_file}.checkpoints", change_log_bytes=0)
    return open_store(config.control_store, config.security)


class Witness:
    def __init__(self, store: Store, log: RequestLog) -> None:
        self.checkpoints: list[Checkpoint] = []
        """The stored checkpoint, if there is one and it has been read."""
        self.is_pending = True
        """The first read has neither returned nor failed."""
        self._store = store
        self._log = log
        self._key = f"ledger-checkpoint/{log.head.shard_index}-of-{log.head.shard_count}"

    async def run(self) -> None:
        """Read the checkpoint once, then advance it after commits of IDs, until cancelled."""
        log = self._log
        stored = await self._read_checkpoint()
        self.checkpoints, self.is_pending = [stored] if stored.position else [], False
        while True:
            await asyncio.sleep(INTERVAL_S)
            checkpoint = log.last_commit
            if checkpoint and checkpoint > stored and log.is_writer and log.contains(stored):
                with contextlib.suppress(StoreUnavailableError):
                    await self._store.commit([], [Put(self._key, msgspec.json.encode(checkpoint))])
                    stored = checkpoint

    async def _read_checkpoint(self) -> Checkpoint:
        while True:
            try:
                value = await read_value(self._store, self._key)
                return msgspec.json.decode(value, type=Checkpoint) if value else Checkpoint()
            except msgspec.DecodeError as error:
                logger.warning("ignoring %s in the control store: %s", self._key, error)
                return Checkpoint()
            except StoreUnavailableError as error:
                if self.is_pending:
                    logger.warning("cannot yet compare the log with the control store: %s", error)
                self.is_pending = False
            await asyncio.sleep(INTERVAL_S)
