"""Decides which batches may be trimmed.

Ages are measured in *log time*, which the wall clock cannot move. A writer advances it by its own monotonic
clock, and a new writer continues from the last header that it read. So the difference between two batches'
log times is at most the real time between their constructions. A batch may commit long after it was
constructed, but always before its successor is constructed, so its age counts from the successor's log time.
"""

import bisect
from array import array

from spotmesh.ledger.format import Header
from spotmesh.protocol.ledger import MAX_ID_LEAD_MS
from spotmesh.protocol.ledger_checksum import CHECKSUM_WRITER_ID

MIN_TRIM_INTERVAL_MS = 1000
MAX_TRIMMED_BATCHES = 1000
"""Bounds the time for which one deletion stalls the store."""


class RetainedBatches:
    """What a server remembers about each batch in [first_position, next_position)."""

    def __init__(self, first_position: int = 1) -> None:
        self.first_position = first_position
        self._nonces = array("Q")
        self._log_times_ms = array("Q")
        self._max_id_times_ms = array("Q")
        self._undated_end_position = 0
        """Earlier batches may be of 8852ef3, which left a quoted UUIDv7 out of max_id_time_ms."""
        self._recovery_position = 0

    def __len__(self) -> int:
        return len(self._nonces)

    @property
    def next_position(self) -> int:
        return self.first_position + len(self)

    def get_nonce(self, position: int) -> int | None:
        is_retained = self.first_position <= position < self.next_position
        return self._nonces[position - self.first_position] if is_retained else None

    def get_log_time_ms(self, position: int) -> int:
        """A trimmed batch counts as the first retained one."""
        return self._log_times_ms[max(0, position - self.first_position)]

    def get_recovery_log_time_ms(self) -> int | None:
        """Return the log time of the last recovery's batch, if it is retained."""
        index = self._recovery_position - self.first_position
        return self._log_times_ms[index] if index >= 0 else None

    def append(self, header: Header) -> None:
        if header.writer_id == 0:
            self._recovery_position = self.next_position
        self._nonces.append(header.nonce)
        self._log_times_ms.append(header.log_time_ms)
        self._max_id_times_ms.append(header.max_id_time_ms)
        if 0 < header.writer_id <= CHECKSUM_WRITER_ID:
            self._undated_end_position = self.next_position

    def drop_before(self, position: int) -> None:
        if position > self.first_position:
            for column in (self._nonces, self._log_times_ms, self._max_id_times_ms):
                del column[: position - self.first_position]
            self.first_position = position

    def count_expired(self, log_time_ms: int, wall_time_ms: int, retention_ms: int) -> int:
        """Count the first batches whose commit and whose IDs' times are all retention_ms old."""
        count = self._count_committed_by(log_time_ms - retention_ms)
        # A UUIDv7 without a recorded time can be dated up to MAX_ID_LEAD_MS after its commit.
        undated_count = self._count_committed_by(log_time_ms - retention_ms - MAX_ID_LEAD_MS)
        if self.first_position + undated_count < self._undated_end_position:
            count = undated_count
        return min(count, bisect.bisect_right(self._max_id_times_ms, max(0, wall_time_ms - retention_ms - 1)))

    def _count_committed_by(self, log_time_ms: int) -> int:
        return max(0, bisect.bisect_right(self._log_times_ms, log_time_ms) - 1)

    def find_position_after(self, log_time_ms: int) -> int:
        """Return the position of the first batch that was constructed after log_time_ms."""
        return self.first_position + bisect.bisect_right(self._log_times_ms, log_time_ms)

    def has_prefix_expired(self, log_time_ms: int, retention_ms: int) -> bool:
        """Return whether all batches before first_position were committed retention_ms ago."""
        return len(self) > 0 and self._log_times_ms[0] + retention_ms <= log_time_ms

    def get_prefix_watermark_ms(self) -> int:
        """Return a watermark above every UUIDv7 in the batches before first_position."""
        return self._max_id_times_ms[0] + 1

    def plan_trim(self, log_time_ms: int, wall_time_ms: int, retention_ms: int) -> tuple[int, int]:
        """Return the first position to keep, and a watermark above every UUIDv7 in the batches before it.

        The watermark derives from the trimmed IDs, so a wall clock that jumps ahead does not raise it.
        """
        if len(self) < 2 or self._log_times_ms[1] + retention_ms + MIN_TRIM_INTERVAL_MS > log_time_ms:
            return self.first_position, 0
        batch_count = min(self.count_expired(log_time_ms, wall_time_ms, retention_ms), MAX_TRIMMED_BATCHES)
        watermark_ms = self._max_id_times_ms[batch_count - 1] + 1 if batch_count else 0
        return self.first_position + batch_count, watermark_ms
