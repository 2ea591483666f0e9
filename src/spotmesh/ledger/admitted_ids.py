"""Lets a UUIDv7 be committed although it has passed the retention and the watermark during its answer.

The watermark stands in for the trimmed batches. It is not needed for an ID that was free at some position of
the log, while every later batch is still in the index. So a server records that position for the older IDs of
its open claims, and renews it. Another server knows nothing of that, and refuses such a commit.
"""

import numpy as np
from numpy.typing import NDArray

from spotmesh.ledger.format import Records, list_digests

MIN_AGE_SHARE = 0.5
"""Of the retention, the age from which a claimed ID is recorded."""
RENEWAL_INTERVAL_SHARE = 0.25


class AdmittedIds:
    def __init__(self) -> None:
        self._positions: dict[bytes, int] = {}
        """By digest."""

    def add(self, records: Records, position: int) -> None:
        """Record that no attempt had completed the IDs up to the batch at position."""
        self._positions |= dict.fromkeys(list_digests(records), position)

    def contains(self, records: Records, first_position: int) -> NDArray[np.bool_]:
        """Return for each record whether the batches from first_position show any completion of its ID."""
        positions = [self._positions.get(digest, -1) for digest in list_digests(records)]
        return np.array([position >= first_position - 1 for position in positions], np.bool_)

    def drop_before(self, position: int) -> None:
        self._positions = {key: item for key, item in self._positions.items() if item >= position}
