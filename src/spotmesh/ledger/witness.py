"""A copy of the shard's checkpoint in the control store, which shows a rollback after all processes stopped.

The shard depends on it only when no server and no router has stayed up, or when the store of another shard
is unreachable (ownership.py). A record's key has the configured shard count, but the log stays the same when
that count changes. So every record with the shard's index applies.
"""

import asyncio
import contextlib
import logging
import os
from collections.abc import AsyncIterator, Mapping
from typing import NamedTuple

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.ledger.layout import IMPORTING
from spotmesh.ledger.log import RequestLog
from spotmesh.protocol.ledger import Checkpoint
from spotmesh.store.base import Compare, Delete, Put, Store, StoreUnavailableError, get_prefix_end, read_value
from spotmesh.store.factory import open_store
from spotmesh.store.sqlite import SqliteStore

INTERVAL_S = 1.0
FLUSH_TIMEOUT_S = 2.0
READ_TIMEOUT_S = 2.0
RECORD_KEY_PREFIX = "ledger-checkpoint/"
STALL_KEY_PREFIX = "ledger-stall/"
"""Followed by a shard's index. A full store cannot record the time that has passed since its last batch."""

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
    shard_count: int = 0
    """Header.shard_count. 0 if unknown: in 0.4.0, and in a child's record from before its parent's seal."""

    def get_checkpoint(self) -> Checkpoint:
        return Checkpoint(self.epoch, self.position, self.nonce)


class Stall(NamedTuple):
    """The arguments of LogView.add_idle_time()."""

    checkpoint: Checkpoint
    idle_ms: int


WitnessRecords = Mapping[tuple[int, int], WitnessRecord]
"""By shard index and configured shard count."""


def _get_record_key(shard_index: int, shard_count: int) -> str:
    return f"{RECORD_KEY_PREFIX}{shard_index}-of-{shard_count}"


def _decode_record(key: str, value: bytes | None) -> WitnessRecord:
    try:
        return msgspec.json.decode(value, type=WitnessRecord) if value else WitnessRecord()
    except msgspec.DecodeError as error:
        logger.warning("ignoring %s in the control store: %s", key, error)
        return WitnessRecord()


async def read_records(store: Store) -> WitnessRecords:
    records = {}
    for entry in (await store.read_range(RECORD_KEY_PREFIX, get_prefix_end(RECORD_KEY_PREFIX))).entries:
        index, _, count = entry.key.removeprefix(RECORD_KEY_PREFIX).partition("-of-")
        records[int(index), int(count)] = _decode_record(entry.key, entry.value)
    return records


def select_latest_records(records: WitnessRecords) -> dict[int, WitnessRecord]:
    """Return one record by shard index."""
    return {
        index: record for (index, _), record in sorted(records.items(), key=lambda x: x[1].get_checkpoint())
    }


async def delete_records(store: Store, records: WitnessRecords) -> None:
    for layout in records:
        await store.commit([], [Delete(_get_record_key(*layout))])


async def create_record(store: Store, shard_index: int, shard_count: int) -> None:
    """Record that an added shard may come to own IDs. An existing record is kept."""
    key = _get_record_key(shard_index, shard_count)
    await store.commit([Compare(key, None)], [Put(key, msgspec.json.encode(WitnessRecord()))])


@contextlib.asynccontextmanager
async def open_existing_witness_store(config: ServiceConfig) -> AsyncIterator[Store | None]:
    """For commands. They must not create a SQLite file, because the servers may run as another user."""
    store_config = config.control_store
    if isinstance(store_config, SqliteConfig) and not os.path.exists(_get_witness_file(store_config)):
        yield None
        return
    store = open_witness_store(config)
    try:
        yield store
    finally:
        await store.close()


class Witness:
    def __init__(self, store: Store, log: RequestLog, is_required: bool) -> None:
        self.is_required = is_required
        """An etcd store can return later than the shard's. A SQLite file that fails to open will not."""
        self.checkpoints: list[Checkpoint] = []
        """The shard's stored checkpoints, once they have been read."""
        self.is_pending = True
        """The first read has neither returned nor failed."""
        self.stall: Stall | None = None
        """The stored one, once it has been read."""
        self._unwritten_stall: Stall | None = None
        self._stall_key = f"{STALL_KEY_PREFIX}{log.head.shard_index}"
        self._store = store
        self._log = log
        self._layout = (log.head.shard_index, log.head.shard_count)
        self._stored: WitnessRecord | None = None
        """Under the configured shard count."""

    @property
    def is_read(self) -> bool:
        return self._stored is not None

    @property
    def has_failed(self) -> bool:
        return not (self.is_pending or self.is_read)

    async def run(self) -> None:
        """Read the checkpoints once, then record each commit of IDs, epoch and seal, until cancelled."""
        while True:
            await (self._try_read() if self._stored is None else self._try_write())
            await self._try_write_stall()
            await asyncio.sleep(INTERVAL_S)

    def record_stall(self) -> None:
        """Call while the shard's store is full. run() stores how long the log has been idle."""
        self._unwritten_stall = Stall(self._log.head.get_checkpoint(), int(self._log.get_idle_s() * 1000))

    async def read_latest_records(self) -> dict[int, WitnessRecord]:
        """Return the record of each shard, or none if the control store is unavailable."""
        try:
            return select_latest_records(await asyncio.wait_for(read_records(self._store), READ_TIMEOUT_S))
        except (StoreUnavailableError, TimeoutError):
            return {}

    async def flush(self) -> None:
        """Record the last commits before the server exits."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._try_write(), FLUSH_TIMEOUT_S)

    async def _try_read(self) -> None:
        try:
            records = await read_records(self._store)
            stall = await read_value(self._store, self._stall_key)
        except StoreUnavailableError as error:
            if self.is_pending:
                logger.warning("cannot yet compare the log with the control store: %s", error)
        else:
            with contextlib.suppress(msgspec.DecodeError):  # It only shortens a wait.
                self.stall = msgspec.json.decode(stall or b"", type=Stall)
            self._stored = records.get(self._layout, WitnessRecord())
            self.checkpoints = [
                record.get_checkpoint()
                for (index, _), record in records.items()
                if index == self._layout[0] and record.position
            ]
        self.is_pending = False

    async def _try_write(self) -> None:
        log, head, stored = self._log, self._log.head, self._stored
        if stored is None or not log.is_writer or head.shard_count == IMPORTING:
            return
        is_same_layout = (stored.epoch, stored.shard_count) == (head.epoch, head.shard_count)
        checkpoint = log.last_commit if is_same_layout else head.get_checkpoint()
        if checkpoint and checkpoint > stored.get_checkpoint() and all(map(log.contains, self.checkpoints)):
            record = WitnessRecord(
                checkpoint.epoch, checkpoint.position, checkpoint.nonce, head.max_id_time_ms, head.shard_count
            )
            with contextlib.suppress(StoreUnavailableError):
                if log.contains(stored.get_checkpoint()) and await self._advance_record(record):
                    self._stored = record

    async def _try_write_stall(self) -> None:
        if self._unwritten_stall and self.is_read:
            stall, self._unwritten_stall = self._unwritten_stall, None
            with contextlib.suppress(StoreUnavailableError):
                await self._store.commit([], [Put(self._stall_key, msgspec.json.encode(stall))])

    async def _advance_record(self, record: WitnessRecord) -> bool:
        """Return False on a conflict. A server that was paused may not know that it has a successor."""
        key = _get_record_key(*self._layout)
        value = await read_value(self._store, key)
        if _decode_record(key, value).get_checkpoint() >= record.get_checkpoint():
            return True
        writes = [Put(key, msgspec.json.encode(record))]
        return await self._store.commit([Compare(key, value)], writes) is not None
