"""The compare-and-set log of completed IDs: the state machine that enforces one completion per ID.

1. An append is one transaction, conditional on the head being the last batch that this process applied.
2. A batch enters the index only once it is committed, so an append succeeds only if its IDs were
   looked up in the whole retained log.
3. An attempt is granted only if the committed record carries its token.
4. An ID is appended again only if the attempt in its latest record is revoked. A revocation stays true, and
   names one attempt, so a late or repeated one cannot free the ID of a later attempt.

Any number of processes may append at once, and none of these steps involves a lease or a clock. They
assume that the store never loses a commit; where it evidently has, the log halts.
"""

import functools
import itertools
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from spotmesh.ledger.confirmations import NO_TOKENS, Tokens
from spotmesh.ledger.format import (
    DIGEST_HIGH,
    HEAD_KEY,
    NEEDS_CONFIRMATION,
    RECOVERY_PENDING_KEY,
    SEAL_KEY,
    TIME_MS,
    TOKEN,
    TRIMS_RECORDED_KEY,
    Records,
    add_checksum,
    build_records,
    encode_batch,
    encode_header,
    get_batch_key,
)
from spotmesh.ledger.log_reader import LogReader
from spotmesh.ledger.log_view import compute_loss_watermark_ms
from spotmesh.ledger.retention import MAX_TRIMMED_BATCHES
from spotmesh.ledger.verdicts import PendingCommits, PendingConfirmations, judge_records
from spotmesh.protocol.ledger import (
    REVOCATION_BIT,
    Verdict,
)
from spotmesh.protocol.ledger_checksum import CHECKSUM_WRITER_ID
from spotmesh.store.base import Compare, Delete, Put, Store, StoreFullError


class RequestLog(LogReader):
    """A reader that can append."""

    conflict_count = 0

    @functools.cached_property
    def _writer_id(self) -> int:
        return CHECKSUM_WRITER_ID | self._rng.getrandbits(63) | 1

    @property
    def is_writer(self) -> bool:
        """Whether this process wrote the last batch that it has seen."""
        return self.head.writer_id == self._writer_id

    async def commit_records(
        self, records: Records, pending_commits: PendingCommits = (), confirmations: PendingConfirmations = ()
    ) -> NDArray[np.uint8]:
        """Try once to append a batch, even an empty one. An UNAVAILABLE record needs a retry."""
        if not self.is_current or self.is_prefix_missing:
            await self.catch_up()
        if self.halt_reason or self.is_prefix_missing:
            if not self.halt_reason:
                await self.append_batch(records[:0])
            return np.full(len(records), Verdict.UNAVAILABLE, np.uint8)
        verdicts = judge_records(self, records, pending_commits, confirmations)
        rows = np.flatnonzero(verdicts == Verdict.UNAVAILABLE)
        # Of several attempts at one ID, the first is appended, and the retry finds the ID completed.
        rows = rows[np.unique(records[rows, DIGEST_HIGH] >> np.uint64(1), return_index=True)[1]]
        if await self.append_batch(records[rows], join_tokens(confirmations)):
            verdicts[rows] = Verdict.GRANTED
        return verdicts

    async def append_fence(self) -> bool:
        """Try once to make the watermark provisional, as a recovery does. Return whether that succeeded."""
        return await self.append_batch(build_records([], []), is_fence=True)

    async def append_seal(self) -> bool:
        """Try once to release the IDs of the added shards. Return whether that succeeded."""
        return await self.append_batch(
            build_records([], []), shard_count=self.configured_shard_count, extra_writes=[Put(SEAL_KEY, b"")]
        )

    async def append_batch(
        self,
        records: Records,
        confirmations: Tokens = NO_TOKENS,
        *,
        is_fence: bool = False,
        shard_count: int | None = None,
        min_watermark_ms: int = 0,
        extra_writes: Sequence[Put] = (),
    ) -> bool:
        """Try once, without judging records. shard_count replaces that of the head."""
        if self.is_awaiting_expiry() or self.is_awaiting_clocks():
            return False
        head, log_time_ms = self.head, self.get_log_time_ms()
        wall_time_ms = self.wall_clocks.get_earliest_ms()
        first_position, watermark_ms = self.batches.plan_trim(
            self._get_expiry_log_time_ms(), wall_time_ms, self.retention_ms
        )
        if self.is_watermark_provisional:
            watermark_ms = max(watermark_ms, self.get_watermark_ms())
        if self.is_prefix_missing:
            watermark_ms = max(watermark_ms, self.batches.get_prefix_watermark_ms())
        if is_fence:
            watermark_ms = max(watermark_ms, compute_loss_watermark_ms(head, wall_time_ms))
        header = replace(
            head,
            shard_count=shard_count or head.shard_count,
            position=head.position + 1,
            nonce=self._rng.getrandbits(64),
            previous_nonce=head.nonce,
            writer_id=0 if is_fence else self._writer_id,
            first_position=first_position,
            log_time_ms=log_time_ms,
            max_id_time_ms=int(records[:, TIME_MS].max(initial=head.max_id_time_ms)),
            watermark_ms=max(head.watermark_ms, watermark_ms, min_watermark_ms),
        )
        tokens = records[:, TOKEN]
        is_revocation = tokens >= REVOCATION_BIT
        bitmap_rows = self.unconfirmed.build_bitmap_rows(
            header.position,
            np.flatnonzero((records[:, NEEDS_CONFIRMATION] > 0) & ~is_revocation),
            np.concatenate([confirmations, tokens[is_revocation] ^ np.uint64(REVOCATION_BIT)]),
        )
        rows = np.concatenate([records[:, :TIME_MS], bitmap_rows])
        header = add_checksum(header, rows)
        writes: list[Put | Delete] = [
            Put(HEAD_KEY, encode_header(header)),
            Put(get_batch_key(header.position), encode_batch(header, rows)),
            *extra_writes,
        ]
        if first_position > head.first_position:
            writes.append(Delete(get_batch_key(head.first_position), get_batch_key(first_position)))
        if first_position > head.first_position or not self.is_writer:
            writes.append(Put(TRIMS_RECORDED_KEY, b""))
        compare = Compare(HEAD_KEY, encode_header(head) if head.position else None)
        self.is_current = False
        try:
            revision = await self._store.commit([compare, Compare(RECOVERY_PENDING_KEY, None)], writes)
        except StoreFullError:
            await self._delete_expired_batches(compare)
            raise
        if revision is None:
            self.conflict_count += 1
            return False
        self.is_current = True
        self._apply_batch(header, rows)
        return True

    async def _delete_expired_batches(self, compare: Compare) -> None:
        """Keep the last expired batch, which shows a reader that the deleted ones have expired."""
        count = self.batches.count_expired(
            self._get_expiry_log_time_ms(), self.wall_clocks.get_earliest_ms(), self.retention_ms
        )
        start = max(self._first_undeleted_position, self.batches.first_position)
        end = min(self.batches.first_position + count - 1, start + MAX_TRIMMED_BATCHES)
        if start < end and await delete_batches(self._store, compare, start, end, Delete(TRIMS_RECORDED_KEY)):
            self._first_undeleted_position = end


def join_tokens(token_lists: Iterable[list[int]]) -> Tokens:
    return np.fromiter(itertools.chain.from_iterable(token_lists), np.uint64)


async def delete_batches(store: Store, compare: Compare, start: int, end: int, *deletions: Delete) -> bool:
    """Delete positions [start, end), lowest first, and apply deletions. Return False if compare fails.

    On a full disk even a deletion needs space, so it is split until the parts fit.
    """
    try:
        return (
            await store.commit([compare], [Delete(get_batch_key(start), get_batch_key(end)), *deletions])
            is not None
        )
    except StoreFullError:
        if end - start < 2:
            raise
    middle = (start + end) // 2
    for part in ((start, middle), (middle, end)):
        if not await delete_batches(store, compare, *part, *deletions):
            return False
    return True
