"""The compare-and-set log of completed IDs: the state machine that enforces one completion per ID.

1. An append is one transaction, conditional on the head being the last batch that this process applied.
2. A batch enters the index only once it is committed, so an append succeeds only if its IDs were
   looked up in the whole retained log.
3. An attempt is granted only if the committed record carries its token.
4. An ID is appended again only if the attempt in its latest record is revoked. A revocation stays true, and
   names one attempt, so a late or repeated one cannot free the ID of a later attempt.

Any number of processes may append at once, and none of these steps involves a lease or a clock. They
assume that the store never loses a commit; where it evidently has, the log halts.

A full store refuses the append that would record a trim, so expired batches are deleted together with
TRIMS_RECORDED_KEY. A process that finds the oldest batches missing for any other cause appends no ID until
they have expired.

A UUIDv7 is too old only by both this server's clock and the routers' (clocks.py), and both must agree to trim
it. It is never accepted ahead of this server's clock, because its time ends up in the watermark. Only a
recovery or a fence stores a clock reading, and only a recovery lowers the watermark. All clocks may have been
slow at that moment, so a cloud's clock counts too (cloud_clock.py). While the recovery's batch is retained,
its time is also derived from the latest clock and the log time that has passed.
"""

import itertools
import logging
import math
import random
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from spotmesh.config.base import ConfigError
from spotmesh.ledger.clocks import SYSTEM_CLOCK, Clock, WallClocks
from spotmesh.ledger.confirmations import NO_TOKENS, Tokens, UnconfirmedCommits, split_bitmap_rows
from spotmesh.ledger.format import (
    DIGEST_HIGH,
    HEAD_KEY,
    NEEDS_CONFIRMATION,
    RECOVERY_PENDING_KEY,
    TIME_MS,
    TOKEN,
    TRIMS_RECORDED_KEY,
    Header,
    Records,
    add_checksum,
    build_records,
    decode_batch,
    decode_header,
    encode_batch,
    encode_header,
    get_batch_key,
    list_revocations,
)
from spotmesh.ledger.index import Index
from spotmesh.ledger.retention import MAX_TRIMMED_BATCHES, RetainedBatches
from spotmesh.protocol.ledger import (
    MAX_ID_LEAD_MS,
    RECOVERY_COMMAND,
    REVOCATION_BIT,
    Checkpoint,
    ClockState,
    Verdict,
)
from spotmesh.protocol.ledger_checksum import CHECKSUM_WRITER_ID, has_wrong_checksum
from spotmesh.store.base import Compare, Delete, Put, Store, StoreFullError, StoreUnavailableError, read_value

MAX_WATERMARK_LEAD_MS = 15 * 60_000
"""For how long a doubt about the clocks may keep current UUIDv7 IDs refused after a recovery."""
CONFIRMATION_TIMEOUT_MS = 2000
"""For this long after a commit, a duplicate's verdict waits for the confirmation."""
TAIL_BATCH_COUNT = 32
PAGE_BYTES = 4 << 20
MAX_PAGE_BATCH_COUNT = 1000

PendingCommits = Sequence[dict[int, bytes]]
"""Each worker's unanswered commits, from token to encoded key."""
PendingConfirmations = Sequence[list[int]]
"""Each worker's confirmations that the log may lack."""

logger = logging.getLogger(__name__)


class _RollbackError(Exception):
    pass


class RequestLog:
    """One process's view of a shard's log. Only one coroutine may run at a time.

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
        self._store = store
        self._empty_head = Header(shard_index, shard_count)
        self._retention_ms = round(retention_s * 1000)
        self._clock = clock
        self._rng = rng or random.SystemRandom()
        self._writer_id = CHECKSUM_WRITER_ID | self._rng.getrandbits(63) | 1
        self._page_batch_count = TAIL_BATCH_COUNT
        self.conflict_count = 0
        self.wall_clocks = WallClocks(clock)
        self._has_seen_disputed_id = False
        self._reset(epoch=0)

    def _reset(self, epoch: int) -> None:
        self.head = self._empty_head
        self.index = Index(self._retention_ms, self._rng.getrandbits(64))
        self.batches = RetainedBatches()
        self.unconfirmed = UnconfirmedCommits()
        self.is_loaded = False
        self.is_current = False
        """False after a conflict or a failed call, until a read has reached the head."""
        self.halt_reason: str | None = None
        self.last_commit: Checkpoint | None = None
        """The last batch with an ID."""
        self.commit_time_s = -math.inf
        """The monotonic time of last_commit, if it was appended after this process had loaded the log."""
        self._epoch = epoch
        self._first_undeleted_position = 0
        self._expired_end_position = 0
        self._recovery_read_ms = 0
        """The monotonic time at which this process applied the last recovery's batch."""
        self._log_time_offset_ms = -self._get_monotonic_ms()

    @property
    def is_writer(self) -> bool:
        """Whether this process wrote the last batch that it has seen."""
        return self.head.writer_id == self._writer_id

    @property
    def is_prefix_missing(self) -> bool:
        """Whether the head counts batches as retained that this process could not read."""
        return self.head.first_position < self.batches.first_position

    def is_awaiting_expiry(self) -> bool:
        """Return whether missing batches may hold retained IDs, so that nothing can be appended yet."""
        is_unexplained = self.is_prefix_missing and self._expired_end_position < self.batches.first_position
        return is_unexplained and not self.batches.has_prefix_expired(
            self.get_log_time_ms(), self._retention_ms
        )

    @property
    def is_watermark_provisional(self) -> bool:
        """Whether the head is a recovery's, whose clock nothing has checked."""
        return self.head.position > 0 and self.head.writer_id == 0

    def is_awaiting_clocks(self) -> bool:
        """Return whether the clocks differ too much to replace a provisional watermark."""
        if not self.is_watermark_provisional:
            return False
        own_ms, *router_times_ms = self.wall_clocks.get_times_ms()
        agreements = [abs(time_ms - own_ms) <= MAX_ID_LEAD_MS for time_ms in router_times_ms] or [True]
        # Half of the routers may be far ahead. The watermark follows them only as far as is harmless.
        is_harmless = self.get_watermark_ms() <= self.head.watermark_ms + MAX_WATERMARK_LEAD_MS
        return not (all(agreements) or (any(agreements) and is_harmless))

    def get_clock_state(self) -> ClockState:
        if self.wall_clocks.get_lag_ms() <= MAX_ID_LEAD_MS:
            self._has_seen_disputed_id = False
            return ClockState.CURRENT
        return ClockState.DISPUTED if self._has_seen_disputed_id else ClockState.BEHIND

    def get_watermark_ms(self) -> int:
        """Return the UUIDv7 time below which IDs are refused now. It may exceed the stored watermark."""
        if self.is_watermark_provisional:
            # A majority of the routers may share one slow clock, so a single router counts too.
            limit_ms = self.wall_clocks.get_latest_ms() + MAX_WATERMARK_LEAD_MS
            now_ms = self.wall_clocks.correct_by_cloud(self.wall_clocks.get_latest_below_ms(limit_ms))
            return halt_head(self.head, now_ms).watermark_ms
        if (recovery_log_time_ms := self.batches.get_recovery_log_time_ms()) is None:
            return self.head.watermark_ms
        # Both are lower bounds of the time since the recovery.
        age_ms = max(
            self.get_log_time_ms() - recovery_log_time_ms, self._get_monotonic_ms() - self._recovery_read_ms
        )
        return max(self.head.watermark_ms, self._get_latest_clock_ms() - age_ms + MAX_ID_LEAD_MS)

    def _get_latest_clock_ms(self) -> int:
        """Ignore a clock that is over MAX_WATERMARK_LEAD_MS ahead of this server or a median."""
        return self.wall_clocks.get_latest_below_ms(
            self.wall_clocks.get_earliest_ms() + MAX_WATERMARK_LEAD_MS
        )

    def _get_expiry_log_time_ms(self) -> int:
        """Keep a recovery's batch until the IDs that it lost are too old by the earliest clock too."""
        if self.batches.get_recovery_log_time_ms() is None:
            return self.get_log_time_ms()
        skew_ms = self._get_latest_clock_ms() - self.wall_clocks.get_earliest_ms()
        return self.get_log_time_ms() - (skew_ms if skew_ms > MAX_ID_LEAD_MS else 0)

    def is_watermark_ahead(self) -> bool:
        """Return whether it is further ahead than a recovery with a correct clock leaves it."""
        return self.get_watermark_ms() > self.wall_clocks.get_median_ms() + 2 * MAX_ID_LEAD_MS

    def get_idle_s(self) -> float:
        return (self.get_log_time_ms() - self.head.log_time_ms) / 1000

    def add_idle_time(self, checkpoint: Checkpoint, idle_ms: int) -> None:
        """Advance the log time, given that checkpoint was committed at least idle_ms ago."""
        if checkpoint == self.head.get_checkpoint():
            self._log_time_offset_ms += max(0, self.head.log_time_ms + idle_ms - self.get_log_time_ms())

    def contains(self, checkpoint: Checkpoint) -> bool:
        """Return whether the checkpoint is applied, trimmed, or from before a recovery."""
        if checkpoint.epoch != self._epoch:
            return checkpoint.epoch < self._epoch
        if checkpoint.position < self.batches.first_position:
            return True
        return self.batches.get_nonce(checkpoint.position) == checkpoint.nonce

    def get_verdicts(
        self, records: Records, pending_commits: PendingCommits = (), confirmations: PendingConfirmations = ()
    ) -> NDArray[np.uint8]:
        """Judge by the batches applied so far. UNAVAILABLE means that the ID may be appended.

        confirmations and the revocations in pending_commits count too, even before their append.
        """
        tokens, times_ms = self.index.find_tokens(records), records[:, TIME_MS]
        verdicts = np.full(len(records), Verdict.UNAVAILABLE, np.uint8)
        wall_times_ms, watermark_ms = self.wall_clocks.get_times_ms(), self.get_watermark_ms()
        is_current = np.zeros(len(records), np.bool_)
        for now_ms in {*wall_times_ms, *self.wall_clocks.get_readings_ms()}:
            is_current |= (times_ms >= max(1, now_ms - self._retention_ms)) & (
                times_ms <= now_ms + MAX_ID_LEAD_MS
            )
        verdicts[(times_ms > 0) & (~is_current | (times_ms < watermark_ms))] = Verdict.EXPIRED
        is_disputed = is_current & (times_ms > wall_times_ms[0] + MAX_ID_LEAD_MS)
        self._has_seen_disputed_id |= bool(is_disputed.any())
        if self.is_watermark_ahead():
            is_disputed |= is_current & (times_ms < watermark_ms)
        verdicts[is_disputed] = Verdict.DISPUTED
        if len(rows := np.flatnonzero(tokens)):
            is_revoked = self._find_revoked(records[rows], tokens[rows], pending_commits)
            rows = rows[~is_revoked]
            verdicts[rows] = self._judge_duplicates(tokens[rows], confirmations)
        verdicts[tokens == records[:, TOKEN]] = Verdict.GRANTED
        return verdicts

    def _judge_duplicates(self, tokens: Tokens, confirmations: PendingConfirmations) -> NDArray[np.uint8]:
        """Return the verdict for a duplicate of each committed attempt in tokens."""
        verdicts = np.full(len(tokens), Verdict.COMPLETED, np.uint8)
        if len(rows := np.flatnonzero(self.unconfirmed.contains(tokens))):
            open_tokens = set(tokens[rows].tolist()).difference(*confirmations)
            rows = rows[[token in open_tokens for token in tokens[rows].tolist()]]
            position = self.batches.find_position_after(self.get_log_time_ms() - CONFIRMATION_TIMEOUT_MS)
            is_recent = self.unconfirmed.contains(tokens[rows], position)
            verdicts[rows] = np.where(is_recent, Verdict.PENDING, Verdict.UNCONFIRMED)
        return verdicts

    def _find_revoked(
        self, records: Records, tokens: Records, pending_commits: PendingCommits
    ) -> NDArray[np.bool_]:
        """Return for each record whether the attempt at its ID with the token in that row is revoked."""
        revocations = list_revocations(records, tokens)
        keys, revocation_tokens = zip(*revocations, strict=True)
        stored = build_records(keys, revocation_tokens)
        token_set = set(revocation_tokens)
        pending = {
            (commits[token], token) for commits in pending_commits for token in commits.keys() & token_set
        }
        is_revoked = np.array([revocation in pending for revocation in revocations])
        is_revoked[self.index.find_tokens(stored) == stored[:, TOKEN]] = True
        return is_revoked

    async def commit_records(
        self, records: Records, pending_commits: PendingCommits = (), confirmations: PendingConfirmations = ()
    ) -> NDArray[np.uint8]:
        """Try once to append a batch, even an empty one. An UNAVAILABLE record needs a retry."""
        if not self.is_current or self.is_prefix_missing:
            await self.catch_up()
        if self.halt_reason or self.is_prefix_missing:
            if not self.halt_reason:
                await self._append_batch(records[:0])
            return np.full(len(records), Verdict.UNAVAILABLE, np.uint8)
        verdicts = self.get_verdicts(records, pending_commits, confirmations)
        rows = np.flatnonzero(verdicts == Verdict.UNAVAILABLE)
        # Of several attempts at one ID, the first is appended, and the retry finds the ID completed.
        rows = rows[np.unique(records[rows, DIGEST_HIGH] >> np.uint64(1), return_index=True)[1]]
        if await self._append_batch(records[rows], join_tokens(confirmations)):
            verdicts[rows] = Verdict.GRANTED
        return verdicts

    async def catch_up(self, checkpoints: Iterable[Checkpoint] = ()) -> None:
        """Apply every batch committed before this call. Halt if that leaves one of checkpoints missing."""
        checkpoints = list(checkpoints)
        if not self.halt_reason:
            try:
                await self._read_to_head()
                for checkpoint in checkpoints:
                    if not self.contains(checkpoint):
                        self._epoch = max(self._epoch, checkpoint.epoch)
                        raise _RollbackError(
                            f"a router, an agent or the control store has seen {checkpoint}, "
                            "which the store lacks"
                        )
            except _RollbackError as error:
                await self.halt(str(error))
        else:
            await self._persist_halt()

    async def halt(self, cause: str) -> None:
        self.halt_reason = f"the log is halted: {cause}. To resume, run `{RECOVERY_COMMAND}`"
        logger.critical("%s", self.halt_reason)
        await self._persist_halt()

    async def append_fence(self) -> bool:
        """Try once to make the watermark provisional, as a recovery does. Return whether that succeeded."""
        return await self._append_batch(build_records([], []), is_fence=True)

    async def _append_batch(
        self, records: Records, confirmations: Tokens = NO_TOKENS, *, is_fence: bool = False
    ) -> bool:
        if self.is_awaiting_expiry() or self.is_awaiting_clocks():
            return False
        head, log_time_ms = self.head, self.get_log_time_ms()
        wall_time_ms = self.wall_clocks.get_earliest_ms()
        first_position, watermark_ms = self.batches.plan_trim(
            self._get_expiry_log_time_ms(), wall_time_ms, self._retention_ms
        )
        if self.is_watermark_provisional:
            watermark_ms = max(watermark_ms, self.get_watermark_ms())
        if self.is_prefix_missing:
            watermark_ms = max(watermark_ms, self.batches.get_prefix_watermark_ms())
        if is_fence:
            watermark_ms = max(watermark_ms, compute_loss_watermark_ms(head, wall_time_ms))
        header = replace(
            head,
            position=head.position + 1,
            nonce=self._rng.getrandbits(64),
            previous_nonce=head.nonce,
            writer_id=0 if is_fence else self._writer_id,
            first_position=first_position,
            log_time_ms=log_time_ms,
            max_id_time_ms=int(records[:, TIME_MS].max(initial=head.max_id_time_ms)),
            watermark_ms=max(head.watermark_ms, watermark_ms),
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
            self._get_expiry_log_time_ms(), self.wall_clocks.get_earliest_ms(), self._retention_ms
        )
        start = max(self._first_undeleted_position, self.batches.first_position)
        end = min(self.batches.first_position + count - 1, start + MAX_TRIMMED_BATCHES)
        if start < end and await delete_batches(self._store, compare, start, end, Delete(TRIMS_RECORDED_KEY)):
            self._first_undeleted_position = end

    def _apply_batch(self, header: Header, rows: Records) -> None:
        records, bitmap_rows = split_bitmap_rows(rows)
        self.unconfirmed.apply_batch(header.position, records, bitmap_rows)
        self.unconfirmed.drop_before(header.first_position)
        self.index.insert(records, header.position, header.log_time_ms)
        self.index.drop_before(header.first_position)
        self.batches.append(header)
        self.batches.drop_before(header.first_position)
        self.head = header
        if self.is_watermark_provisional:
            self._recovery_read_ms = self._get_monotonic_ms()
        if len(records):
            self.last_commit = header.get_checkpoint()
            if self.is_loaded:
                self.commit_time_s = self._clock.get_monotonic_s()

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
            if stored_head.epoch > self._epoch:
                self._reset(stored_head.epoch)
                continue
            if stored_head.is_halted:
                raise _RollbackError("a server found that the store had lost a commit")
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
            if is_complete and self.head == stored_head and stored_head.epoch == self._epoch:
                self.is_loaded = self.is_current = True
                return
            if is_complete or self.batches.next_position == position:
                raise _RollbackError(
                    f"the store's head, at position {stored_head.position}, "
                    f"is not connected to batch {self.head.position}"
                )
            await self._read_pages(stored_head.position)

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
        if stored_head.epoch > self._epoch:
            self._reset(stored_head.epoch)
        elif not stored_head.is_halted:
            halted_head = halt_head(replace(stored_head, epoch=self._epoch), self.wall_clocks.get_latest_ms())
            await self._store.commit([Compare(HEAD_KEY, value)], [Put(HEAD_KEY, encode_header(halted_head))])

    def _decode_head(self, value: bytes | None) -> Header:
        head = decode_header(value) if value is not None else self._empty_head
        check_layout(head, self._empty_head.shard_index, self._empty_head.shard_count)
        return head

    def _get_monotonic_ms(self) -> int:
        return int(self._clock.get_monotonic_s() * 1000)

    def get_log_time_ms(self) -> int:
        return self._get_monotonic_ms() + self._log_time_offset_ms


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


def compute_loss_watermark_ms(head: Header, wall_time_ms: int) -> int:
    """Return a watermark above every UUIDv7 that a batch lost before wall_time_ms could have held."""
    return max(head.max_id_time_ms, wall_time_ms + MAX_ID_LEAD_MS) + 1


def halt_head(head: Header, wall_time_ms: int) -> Header:
    watermark_ms = max(head.watermark_ms, compute_loss_watermark_ms(head, wall_time_ms))
    return replace(head, is_halted=True, watermark_ms=watermark_ms)


def check_layout(head: Header, shard_index: int, shard_count: int) -> None:
    """Under another layout, completed IDs would be looked up in shards that never saw them."""
    if (head.shard_index, head.shard_count) != (shard_index, shard_count):
        raise ConfigError(
            f"ledger.shards makes this store shard {shard_index} of {shard_count}, but its log is shard "
            f"{head.shard_index} of {head.shard_count}. Restore ledger.shards, "
            f"or run `{RECOVERY_COMMAND} --discard-log`"
        )
