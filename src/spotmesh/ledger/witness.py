"""A copy of the shard's checkpoint in the control store, which shows a rollback after all processes stopped.

The shard depends on it only when no server and no router has stayed up.
"""

import asyncio
import contextlib
import logging
import os

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.ledger.log import RequestLog
from spotmesh.protocol.ledger import Checkpoint
from spotmesh.store.base import Compare, Delete, Put, Store, StoreUnavailableError, get_prefix_end, read_value
from spotmesh.store.factory import open_store
from spotmesh.store.sqlite import SqliteStore

INTERVAL_S = 1.0
FLUSH_TIMEOUT_S = 2.0
RECORD_KEY_PREFIX = "ledger-checkpoint/"

logger = logging.getLogger(__name__)


def _get_witness_file(config: SqliteConfig) -> str:
    """It is a separate file, because a server that is paused in a commit blocks all writers."""
    return f"{config.database_file}.checkpoints"


def open_witness_store(config: ServiceConfig) -> Store:
    if isinstance(config.control_store, SqliteConfig):
        return SqliteStore(_get_witness_file(config.control_store), change_log_bytes=0)
    return open_store(config.control_store, config.security)


class WitnessRecord(msgspec.Struct, array_like=True, frozen=True):
    epoch: int = 0
    position: int = 0
    nonce: int = 0
    max_id_time_ms: int = 0
    """Header.max_id_time_ms, which protects lost UUIDv7 IDs from a recovery whose clocks are all slow."""

    def get_checkpoint(self) -> Checkpoint:
        return Checkpoint(self.epoch, self.position, self.nonce)


def _get_record_key(shard_index: int, shard_count: int) -> str:
    return f"{RECORD_KEY_PREFIX}{shard_index}-of-{shard_count}"


async def _read_record(store: Store, shard_index: int, shard_count: int) -> WitnessRecord:
    key = _get_record_key(shard_index, shard_count)
    return _decode_record(key, await read_value(store, key))


def _decode_record(key: str, value: bytes | None) -> WitnessRecord:
    try:
        return msgspec.json.decode(value, type=WitnessRecord) if value else WitnessRecord()
    except msgspec.DecodeError as error:
        logger.warning("ignoring %s in the control store: %s", key, error)
        return WitnessRecord()


async def read_max_id_time_ms(config: ServiceConfig, shard_index: int) -> int:
    """Return 0 without a record."""
    if not _has_witness_store(config):
        return 0
    store = open_witness_store(config)
    try:
        records = await _read_shard_records(store, shard_index, len(config.ledger.shards))
    finally:
        await store.close()
    return max((record.max_id_time_ms for record in records.values()), default=0)


async def delete_records(config: ServiceConfig, shard_index: int) -> None:
    """Delete the records from which read_max_id_time_ms() reads."""
    if not _has_witness_store(config):
        return
    store = open_witness_store(config)
    try:
        for key in await _read_shard_records(store, shard_index, len(config.ledger.shards)):
            await store.commit([], [Delete(key)])
    finally:
        await store.close()


def _has_witness_store(config: ServiceConfig) -> bool:
    """A command must not create the file, because the servers may run as another user."""
    store_config = config.control_store
    return not isinstance(store_config, SqliteConfig) or os.path.exists(_get_witness_file(store_config))


async def _read_shard_records(store: Store, shard_index: int, shard_count: int) -> dict[str, WitnessRecord]:
    """Return the shard's record, and those of other layouts, whose IDs may have moved to it."""
    other_keys = {_get_record_key(index, shard_count) for index in range(shard_count) if index != shard_index}
    entries = (await store.read_range(RECORD_KEY_PREFIX, get_prefix_end(RECORD_KEY_PREFIX))).entries
    return {item.key: _decode_record(item.key, item.value) for item in entries if item.key not in other_keys}


class Witness:
    def __init__(self, store: Store, log: RequestLog, is_required: bool) -> None:
        self.is_required = is_required
        """An etcd store can return later than the shard's. A SQLite file that fails to open will not."""
        self.checkpoints: list[Checkpoint] = []
        """The stored checkpoint, if there is one and it has been read."""
        self.is_pending = True
        """The first read has neither returned nor failed."""
        self._store = store
        self._log = log
        self._layout = (log.head.shard_index, log.head.shard_count)
        self._stored: Checkpoint | None = None

    @property
    def is_read(self) -> bool:
        return self._stored is not None

    @property
    def has_failed(self) -> bool:
        return not (self.is_pending or self.is_read)

    async def run(self) -> None:
        """Read the checkpoint once, then advance it after commits of IDs, until cancelled."""
        while True:
            await (self._try_read() if self._stored is None else self._try_write())
            await asyncio.sleep(INTERVAL_S)

    async def flush(self) -> None:
        """Record the last commits before the server exits."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._try_write(), FLUSH_TIMEOUT_S)

    async def _try_read(self) -> None:
        try:
            stored = (await _read_record(self._store, *self._layout)).get_checkpoint()
        except StoreUnavailableError as error:
            if self.is_pending:
                logger.warning("cannot yet compare the log with the control store: %s", error)
        else:
            self._stored, self.checkpoints = stored, [stored] if stored.position else []
        self.is_pending = False

    async def _try_write(self) -> None:
        log, stored, checkpoint = self._log, self._stored, self._log.last_commit
        if stored and checkpoint and checkpoint > stored and log.is_writer and log.contains(stored):
            record = WitnessRecord(
                checkpoint.epoch, checkpoint.position, checkpoint.nonce, log.head.max_id_time_ms
            )
            with contextlib.suppress(StoreUnavailableError):
                if await self._advance_record(record):
                    self._stored = checkpoint

    async def _advance_record(self, record: WitnessRecord) -> bool:
        """Return False on a conflict. A server that was paused may not know that it has a successor."""
        key = _get_record_key(*self._layout)
        value = await read_value(self._store, key)
        if _decode_record(key, value).get_checkpoint() >= record.get_checkpoint():
            return True
        writes = [Put(key, msgspec.json.encode(record))]
        return await self._store.commit([Compare(key, value)], writes) is not None
