"""What one process knows of a shard's log: the applied batches, the log time and the watermark.

Only a recovery or a fence stores a clock reading, and only a recovery lowers the watermark. All clocks may
have been slow at that moment, so a cloud's clock counts too (cloud_clock.py). While the recovery's batch is
retained, its time is also derived from the latest clock and the log time that has passed.
"""

import math
import random

from msgspec.structs import replace

from spotmesh.ledger.admitted_ids import AdmittedIds
from spotmesh.ledger.clocks import Clock, WallClocks
from spotmesh.ledger.confirmations import Tokens, UnconfirmedCommits, split_bitmap_rows
from spotmesh.ledger.format import (
    Header,
    Records,
)
from spotmesh.ledger.index import Index
from spotmesh.ledger.layout import IMPORTING
from spotmesh.ledger.retention import RetainedBatches
from spotmesh.protocol.ledger import (
    MAX_ID_LEAD_MS,
    Checkpoint,
    ClockState,
)

MAX_WATERMARK_LEAD_MS = 15 * 60_000
"""For how long a doubt about the clocks may keep current UUIDv7 IDs refused after a recovery."""


class LogView:
    """Performs no I/O."""

    def __init__(
        self, shard_index: int, shard_count: int, retention_s: float, clock: Clock, rng: random.Random
    ) -> None:
        self.retention_ms = round(retention_s * 1000)
        self.configured_shard_count = shard_count
        self.wall_clocks = WallClocks(clock)
        self.has_seen_disputed_id = False
        self._empty_head = Header(shard_index, shard_count)
        self._clock = clock
        self._rng = rng
        self._reset(epoch=0)

    def _reset(self, epoch: int) -> None:
        self.head = self._empty_head
        self.index = Index(self.retention_ms, self._rng.getrandbits(64))
        self.batches = RetainedBatches()
        self.unconfirmed = UnconfirmedCommits()
        self.admitted_ids = AdmittedIds()
        self.is_loaded = False
        self.is_current = False
        """False after a conflict or a failed call, until a read has reached the head."""
        self.halt_reason: str | None = None
        self.last_commit: Checkpoint | None = None
        """The last batch with an ID."""
        self.commit_time_s = -math.inf
        """The monotonic time of last_commit, if it was appended after this process had loaded the log."""
        self.import_end_position = 0
        """Importers wrote the batches up to this one."""
        self.epoch = epoch
        self._first_undeleted_position = 0
        self._expired_end_position = 0
        self._recovery_read_ms = 0
        """The monotonic time at which this process applied the last recovery's batch."""
        self._log_time_offset_ms = -self._get_monotonic_ms()

    @property
    def is_prefix_missing(self) -> bool:
        """Whether the head counts batches as retained that this process could not read."""
        return self.head.first_position < self.batches.first_position

    def is_awaiting_expiry(self) -> bool:
        """Return whether missing batches may hold retained IDs, so that nothing can be appended yet."""
        is_unexplained = self.is_prefix_missing and self._expired_end_position < self.batches.first_position
        return is_unexplained and not self.batches.has_prefix_expired(
            self.get_log_time_ms(), self.retention_ms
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
            self.has_seen_disputed_id = False
            return ClockState.CURRENT
        return ClockState.DISPUTED if self.has_seen_disputed_id else ClockState.BEHIND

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

    def is_watermark_ahead(self) -> bool:
        """Return whether it is further ahead than a recovery with a correct clock leaves it."""
        return self.get_watermark_ms() > self.wall_clocks.get_median_ms() + 2 * MAX_ID_LEAD_MS

    def get_log_time_ms(self) -> int:
        return self._get_monotonic_ms() + self._log_time_offset_ms

    def get_idle_s(self) -> float:
        return (self.get_log_time_ms() - self.head.log_time_ms) / 1000

    def add_idle_time(self, checkpoint: Checkpoint, idle_ms: int) -> None:
        """Advance the log time, given that checkpoint was committed at least idle_ms ago."""
        if checkpoint == self.head.get_checkpoint():
            self._log_time_offset_ms += max(0, self.head.log_time_ms + idle_ms - self.get_log_time_ms())

    def contains(self, checkpoint: Checkpoint) -> bool:
        """Return whether the checkpoint is applied, trimmed, or from before a recovery."""
        if checkpoint.epoch != self.epoch:
            return checkpoint.epoch < self.epoch
        if checkpoint.position < self.batches.first_position:
            return True
        return self.batches.get_nonce(checkpoint.position) == checkpoint.nonce

    def _apply_batch(self, header: Header, rows: Records) -> None:
        records, bitmap_rows = split_bitmap_rows(rows)
        self._index_records(
            header, records, self.unconfirmed.apply_batch(header.position, records, bitmap_rows)
        )
        if header.shard_count == IMPORTING:
            self.import_end_position = header.position + 1
        self.batches.append(header)
        self.batches.drop_before(header.first_position)
        self.head = header
        if self.is_watermark_provisional:
            self._recovery_read_ms = self._get_monotonic_ms()
            self.admitted_ids = AdmittedIds()  # Lost batches may have completed them.
        if len(records):
            self.last_commit = header.get_checkpoint()
            if self.is_loaded:
                self.commit_time_s = self._clock.get_monotonic_s()

    def _index_records(self, header: Header, records: Records, settled_tokens: Tokens) -> None:
        self.index.insert(records, header.position, header.log_time_ms)
        self.index.drop_before(header.first_position)
        # An indexed ID counts as confirmed unless it is marked, and the index keeps IDs after their trim.
        self.unconfirmed.drop_before(self.index.get_first_position(default=header.first_position))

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

    def _get_monotonic_ms(self) -> int:
        return int(self._clock.get_monotonic_s() * 1000)


def compute_loss_watermark_ms(head: Header, wall_time_ms: int) -> int:
    """Return a watermark above every UUIDv7 that a batch lost before wall_time_ms could have held."""
    return max(head.max_id_time_ms, wall_time_ms + MAX_ID_LEAD_MS) + 1


def halt_head(head: Header, wall_time_ms: int) -> Header:
    watermark_ms = max(head.watermark_ms, compute_loss_watermark_ms(head, wall_time_ms))
    return replace(head, is_halted=True, watermark_ms=watermark_ms)
