"""Fills an added shard's log from its parent's, before its server answers any worker. See layout.py.

Every server of the child reads the parent, so that any of them can continue the copy at once. Copying a range
again is harmless, because only an ID's last record counts.
"""

import asyncio
import collections
import math
import random
from collections.abc import Awaitable, Callable, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.ledger.clocks import SYSTEM_CLOCK, Clock
from spotmesh.ledger.confirmations import NO_TOKENS, Tokens
from spotmesh.ledger.format import (
    COLUMNS,
    IMPORT_KEY,
    MAX_BATCH_RECORDS,
    NEEDS_CONFIRMATION,
    TIME_MS,
    TOKEN,
    Header,
    Records,
    build_records,
)
from spotmesh.ledger.layout import IMPORTING, ImportRecord, find_owned_rows, read_head, read_import_record
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.log_reader import LogReader
from spotmesh.ledger.ownership import Ownership, read_layout
from spotmesh.ledger.ownership_check import OwnershipState, judge_empty_log
from spotmesh.protocol.ledger import MAX_ID_LEAD_MS, RECOVERY_COMMAND, REVOCATION_BIT
from spotmesh.protocol.ledger_checksum import CHECKSUM_WRITER_ID
from spotmesh.store.base import Put, Store

POLL_INTERVAL_S = 0.05
IDLE_POLL_INTERVAL_S = 0.25
TAKEOVER_TIMEOUT_S = 1.0
"""Times a server's rank, it is how long that server leaves the copy to another one that makes no progress."""
MAX_PENDING_RECORDS = 4 * MAX_BATCH_RECORDS


class _ParentReader(LogReader):
    """Queues the child's records instead of indexing them."""

    child: Ownership
    wait_for_room: Callable[[], Awaitable[None]]

    def _reset(self, epoch: int) -> None:
        super()._reset(epoch)
        self.pending: collections.deque[tuple[Header, Records, Tokens]] = collections.deque()
        """Each batch's header, its records for the child, and the tokens that it has settled."""
        self.dropped_position = 0

    def get_copied_position(self, record: ImportRecord) -> int:
        """A recovery may have replaced batches, so the copy then starts again."""
        return record.checkpoint.position if record.checkpoint.epoch == self.epoch else 0

    def drop_pending(self, position: int) -> None:
        while self.pending and self.pending[0][0].position <= position:
            self.dropped_position = self.pending.popleft()[0].position

    def _index_records(self, header: Header, records: Records, settled_tokens: Tokens) -> None:
        """Drop no unconfirmed token, because the child keeps its copy of a record after the parent's trim."""
        is_owned = find_owned_rows(records, *self.child)
        rows = records[is_owned | (records[:, TOKEN] >= REVOCATION_BIT)]
        copy = np.zeros((len(rows), len(COLUMNS)), np.uint64)
        copy[:, :TIME_MS], copy[:, TIME_MS] = rows, header.max_id_time_ms
        if 0 < header.writer_id <= CHECKSUM_WRITER_ID:  # Its max_id_time_ms may omit a UUIDv7.
            copy[:, TIME_MS] = max(header.max_id_time_ms, self.wall_clocks.get_latest_ms() + MAX_ID_LEAD_MS)
        self.pending.append((header, copy, settled_tokens))

    async def _read_pages(self, last_position: int) -> None:
        await self.wait_for_room()
        await super()._read_pages(self.batches.next_position)


class Importer:
    def __init__(
        self,
        stores: Sequence[Store],
        log: RequestLog,
        rank: int,
        on_progress: Callable[[bool, int | None], None],
        clock: Clock = SYSTEM_CLOCK,
        rng: random.Random | None = None,
        sleep: Callable[[float], Awaitable[None]] = asyncio.sleep,
    ) -> None:
        """stores has every shard's, and rank is the server's index in its shard.

        on_progress gets whether the child can have granted nothing, and its Store.generation before the step.
        """
        self.reason = "loading the log"
        """What the server waits for."""
        self._stores = stores
        self._log = log
        self._shard_index = log.head.shard_index
        self._store = stores[self._shard_index]
        self._takeover_timeout_s = rank * TAKEOVER_TIMEOUT_S
        self._on_progress = on_progress
        self._clock, self._rng, self._sleep = clock, rng, sleep
        self._parent: _ParentReader | None = None
        self._record: ImportRecord | None = None
        self._shard_counts = (0, 0)
        """Those of the record for which _parent was created."""
        self._progress_time = -math.inf
        self._empty_log_state = OwnershipState.PENDING

    async def run_step(self) -> bool:
        """Return whether the log owns its IDs, or is halted. Any call is safe after StoreUnavailableError."""
        if is_finished := await self._advance_import():
            self._parent = self._record = None
        return is_finished

    async def _advance_import(self) -> bool:
        if self._record is None:
            head = await read_head(self._store)
            if head is None:
                return await self._may_own_ids() and await read_head(self._store) is None
            if head.shard_count != IMPORTING:
                return True
        generation = self._store.generation
        record = await self._read_child()
        if record is None:
            return True
        parent = self._parent = self._parent or self._create_parent_reader(record)
        await parent.catch_up([record.checkpoint])
        if not parent.halt_reason:
            self._check_shard_count(record, parent)
        is_unsealed = parent.head.shard_count == record.parent_shard_count and not parent.halt_reason
        self._on_progress(is_unsealed and parent.is_current, generation)
        self.reason = f"importing IDs from shard {parent.head.shard_index}"
        if parent.halt_reason:
            self.reason += f", where {parent.halt_reason}"
        await self._copy_batches(parent)
        self._on_progress(False, generation)
        return self._log.head.shard_count != IMPORTING

    @property
    def is_copying(self) -> bool:
        return self._record is not None

    def get_poll_interval_s(self) -> float:
        return POLL_INTERVAL_S if self.is_copying else IDLE_POLL_INTERVAL_S

    async def _may_own_ids(self) -> bool:
        """Call while the store is empty. Once another shard had the IDs, only a command adds this one."""
        if self._empty_log_state is not OwnershipState.STAGED:
            layout = await read_layout(self._stores, range(len(self._stores)))
            self._empty_log_state, self.reason = judge_empty_log(layout, self._shard_index)
        return self._empty_log_state not in (OwnershipState.STAGED, OwnershipState.STORE_UNREACHABLE)

    async def _read_child(self) -> ImportRecord | None:
        """Return the record, or None if the import is over. It is read last, so it covers the head."""
        log, position = self._log, self._log.head.position
        if self._record is None or not (log.is_writer and log.is_current):
            await log.catch_up()
            log.is_current, is_current = False, log.is_current
            self._record = await read_import_record(self._store)
            log.is_current = is_current
        if log.halt_reason or log.head.shard_count != IMPORTING or self._record is None:
            return None
        counts = (self._record.parent_shard_count, self._record.shard_count)
        if counts != self._shard_counts:  # A recovery has started another import.
            self._parent, self._shard_counts = None, counts
        if log.head.position != position:
            self._progress_time = self._clock.get_monotonic_s()
        return self._record

    def _check_shard_count(self, record: ImportRecord, parent: LogReader) -> None:
        """After the seal, ledger.shards may already list the shards of the next change."""
        count = len(self._stores)
        is_sealed = parent.head.shard_count == record.shard_count
        if count != record.shard_count and not (is_sealed and count % record.shard_count == 0):
            raise ConfigError(
                f"ledger.shards has {count} shards, but this store was being added as one of "
                f"{record.shard_count}. Correct ledger.shards, or run "
                f"`{RECOVERY_COMMAND} --shard {self._shard_index}`"
            )

    def _create_parent_reader(self, record: ImportRecord) -> _ParentReader:
        index, retention_s = self._shard_index % record.parent_shard_count, self._log.retention_ms / 1000
        parent = _ParentReader(
            self._stores[index], index, len(self._stores), retention_s, self._clock, self._rng
        )
        parent.wall_clocks = self._log.wall_clocks
        parent.child = Ownership(self._shard_index, record.shard_count)
        parent.wait_for_room = lambda: self._drain_queue(parent)
        return parent

    async def _drain_queue(self, parent: _ParentReader) -> None:
        while sum(len(records) for _, records, _ in parent.pending) > MAX_PENDING_RECORDS:
            record = await self._read_child()
            if record is None or parent is not self._parent or not parent.contains(record.checkpoint):
                parent.drop_pending(parent.head.position)
            elif not await self._copy_batches(parent):
                await self._sleep(POLL_INTERVAL_S)

    async def _copy_batches(self, parent: _ParentReader) -> bool:
        """Append once, unless that is another server's turn. Return whether a batch was appended."""
        log, record = self._log, self._record
        if (
            record is None
            or parent is not self._parent
            or log.halt_reason
            or log.head.shard_count != IMPORTING
        ):
            return False
        parent.drop_pending(copied_position := parent.get_copied_position(record))
        if parent.dropped_position > copied_position:  # The child's store has lost batches.
            self._parent = None
            return False
        idle_s = self._clock.get_monotonic_s() - self._progress_time
        if parent.halt_reason or not (log.is_writer or idle_s >= self._takeover_timeout_s):
            return False
        if not (log.is_current and parent.contains(record.checkpoint)):
            return False
        parts, token_parts, room = [build_records([], [])], [NO_TOKENS], MAX_BATCH_RECORDS
        for header, records, settled_tokens in parent.pending:
            if (room := room - len(records)) < 0:
                break
            parts.append(records)
            token_parts.append(settled_tokens)
            checkpoint = replace(header.get_checkpoint(), epoch=parent.epoch)
            record = replace(record, checkpoint=checkpoint, log_time_ms=header.log_time_ms)
        is_finished = room >= 0 and _is_sealed(parent)
        if len(parts) == 1 and not is_finished:
            return False
        return await self._append_copy(
            parent,
            np.concatenate(parts),
            np.concatenate(token_parts),
            replace(record, is_finished=is_finished),
        )

    async def _append_copy(
        self, parent: _ParentReader, records: Records, settled_tokens: Tokens, record: ImportRecord
    ) -> bool:
        log = self._log
        records[:, NEEDS_CONFIRMATION] = parent.unconfirmed.contains(records[:, TOKEN])
        is_appended = await log.append_batch(
            records,
            settled_tokens,
            # A child that was recovered during its import may have granted IDs that are now lost.
            is_fence=record.is_finished and log.batches.get_recovery_log_time_ms() is not None,
            shard_count=record.shard_count if record.is_finished else None,
            min_watermark_ms=parent.get_watermark_ms() if record.is_finished else 0,
            extra_writes=[Put(IMPORT_KEY, msgspec.json.encode(record))],
        )
        if is_appended:
            self._record = record
        return is_appended


def _is_sealed(parent: _ParentReader) -> bool:
    """Return whether parent has applied the seal, and its watermark covers every ID that it lacks."""
    is_settled = parent.is_current and not (parent.is_watermark_provisional or parent.is_prefix_missing)
    return is_settled and parent.head.position > 0 and parent.head.shard_count == parent.child.shard_count
