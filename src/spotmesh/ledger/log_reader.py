"""Reads a shard's log from its store, and halts the log where the store has evidently lost a commit.

A full store refuses the append that would record a trim, so expired batches are deleted together with
TRIMS_RECORDED_KEY. A process that finds the oldest batches missing for any other cause appends no ID until
they have expired.
"""

import logging
import random
from collections.abc import Iterable

from msgspec.structs import replace

from spotmesh.ledger.clocks import SYSTEM_CLOCK, Clock
from spotmesh.ledger.format import (
    HEAD_KEY,
    TRIMS_RECORDED_KEY,
    Header,
    decode_batch,
    decode_header,
    encode_header,
    get_batch_key,
)
from spotmesh.ledger.layout import check_layout
from spotmesh.ledger.log_view import LogView, halt_head
from spotmesh.protocol.ledger import (
    RECOVERY_COMMAND,
    Checkpoint,
)
from spotmesh.protocol.ledger_checksum import CHECKSUM_WRITER_ID, has_wrong_checksum
from spotmesh.store.base import Compare, Put, Store, StoreUnavailableError, read_value

TAIL_BATCH_COUNT = 32
PAGE_BYTES = 4 << 20
MAX_PAGE_BATCH_COUNT = 1000

logger = logging.getLogger(__name__)


class _RollbackError(Exception):
    pass


class LogReader(LogView):
    """Only one coroutine may run at a time.

    Every coroutine may raise StoreUnavailableError, after which any call is safe.
    """

    def __init__(
        self,
        store: Store,
        shard_index: int,
        shard_count: int,
        retention_s: float,
        clock: Clock = SYSTEM_CLOCK,
        rng: random.Random | None = None,
    ) -> None:
        super().__init__(shard_index, shard_count, retention_s, clock, rng or random.SystemRandom())
        self._store = store
        self._page_batch_count = TAIL_BATCH_COUNT

    async def catch_up(self, checkpoints: Iterable[Checkpoint] = ()) -> None:
        """Apply every batch committed before this call. Halt if that leaves one of checkpoints missing."""
        checkpoints = list(checkpoints)
        if not self.halt_reason:
            try:
                await self._read_to_head()
                for checkpoint in checkpoints:
                    if not self.contains(checkpoint):
                        self.epoch = max(self.epoch, checkpoint.epoch)
                        raise _RollbackError(
                            f"a router, an agent or the control store has seen {checkpoint}, "
                            "which the store lacks"
                        )
            except _RollbackError as error:
                await self.halt(str(error))
        else:
            await self._persist_halt()

    async def halt(self, cause: str) -> None:
        option = f" --shard {self.head.shard_index}" if self.configured_shard_count > 1 else ""
        self.halt_reason = f"the log is halted: {cause}. To resume, run `{RECOVERY_COMMAND}{option}`"
        logger.critical("%s", self.halt_reason)
        await self._persist_halt()

    async def _read_to_head(self) -> None:
        self.is_current = False
        while True:
            position = self.batches.next_position
            tail = await self._store.read_range(get_batch_key(position), HEAD_KEY + "\0", TAIL_BATCH_COUNT)
            values = {entry.key: entry.value for entry in tail.entries}
            is_complete = HEAD_KEY in values or len(values) < TAIL_BATCH_COUNT
            head_value = (
                values.pop(HEAD_KEY, None) if is_complete else await read_value(self._store, HEAD_KEY)
            )
            stored_head = self._decode_head(head_value)
            if stored_head.epoch > self.epoch:
                self._reset(stored_head.epoch)
                continue
            if stored_head.is_halted:
                raise _RollbackError("the store has lost a commit, or two shards own the same IDs")
            if stored_head.first_position > position:
                self.batches.drop_before(stored_head.first_position)
                continue
            if (
                values
                and get_batch_key(position) not in values
                and not await self._has_batch_before(position)
            ):
                first_position = decode_header(next(iter(values.values()))).position
                # A recovery and releases up to ce442ee do not write the key.
                if (
                    stored_head.writer_id > CHECKSUM_WRITER_ID
                    and await read_value(self._store, TRIMS_RECORDED_KEY) is None
                ):
                    self._expired_end_position = first_position
                self.batches.drop_before(first_position)
            self._apply_stored_batches(values.values())
            if is_complete and self.head == stored_head and stored_head.epoch == self.epoch:
                self.is_loaded = self.is_current = True
                return
            if is_complete or self.batches.next_position == position:
                raise _RollbackError(
                    f"the store's head, at position {stored_head.position}, "
                    f"is not connected to batch {self.head.position}"
                )
            await self._read_pages(stored_head.position)

    def _apply_stored_batches(self, values: Iterable[bytes]) -> None:
        """Apply values up to the first gap."""
        for value in values:
            if has_wrong_checksum(value):
                # No halt: other members may hold the batch intact, and other servers may have applied it.
                raise StoreUnavailableError(
                    f"batch {self.batches.next_position} has a wrong checksum; restart the store's leader, "
                    f"or, if no member has an intact copy, run `{RECOVERY_COMMAND} --discard-log`"
                )
            header, records = decode_batch(value)
            if header.position != self.batches.next_position:
                return
            if self.batches.get_nonce(header.position - 1) not in (None, header.previous_nonce):
                raise _RollbackError(f"batch {header.position} does not follow the batch seen before it")
            self._apply_batch(header, records)
            self._log_time_offset_ms = header.log_time_ms - self._get_monotonic_ms()

    async def _has_batch_before(self, position: int) -> bool:
        return bool((await self._store.read_range(get_batch_key(0), get_batch_key(position), 1)).entries)

    async def _read_pages(self, last_position: int) -> None:
        """Read up to last_position or a gap. Ranges are bounded because etcd scans all keys of a range."""
        while (position := self.batches.next_position) <= last_position:
            end_key = get_batch_key(position + self._page_batch_count)
            try:
                page = await self._store.read_range(get_batch_key(position), end_key)
            except StoreUnavailableError:
                self._page_batch_count = max(1, self._page_batch_count // 4)
                raise
            self._apply_stored_batches(entry.value for entry in page.entries)
            if self.batches.next_position == position:
                return
            fitting_count = PAGE_BYTES // max(len(entry.value) for entry in page.entries)
            self._page_batch_count = max(1, min(fitting_count, 2 * len(page.entries), MAX_PAGE_BATCH_COUNT))

    async def _persist_halt(self) -> None:
        """Mark the head, which fails every server's compare, or resume if the log has been recovered."""
        value = await read_value(self._store, HEAD_KEY)
        stored_head = self._decode_head(value)
        if stored_head.epoch > self.epoch:
            self._reset(stored_head.epoch)
        elif not stored_head.is_halted:
            halted_head = halt_head(replace(stored_head, epoch=self.epoch), self.wall_clocks.get_latest_ms())
            await self._store.commit([Compare(HEAD_KEY, value)], [Put(HEAD_KEY, encode_header(halted_head))])

    def _decode_head(self, value: bytes | None) -> Header:
        head = decode_header(value) if value is not None else self._empty_head
        if head.position:  # Otherwise it only marks an empty store as halted.
            check_layout(head, self._empty_head.shard_index, self._empty_head.shard_count)
        return head
