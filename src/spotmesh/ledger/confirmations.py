"""The commits whose completion marker is not known to have left the router.

A commit precedes its marker, so the log alone cannot show that a client was answered. The worker settles each
commit afterwards, with a confirmation or a revocation. A duplicate is told COMPLETED only after a
confirmation.

The log records this in *bitmap rows*, which follow a batch's records. One row names a *chunk*, which is 64
consecutive records of a batch, and has a bit set for each of them that is still unconfirmed. A record that no
row has named counts as confirmed. Release 0.3.0 writes no bitmap rows, and reads them as unrelated IDs.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from spotmesh.ledger.format import DIGEST_HIGH, DIGEST_LOW, MAX_BATCH_RECORDS, TOKEN, Records

BITMAP_TOKEN = np.uint64(1 << 63)
"""Marks a bitmap row. Tokens of attempts and of revocations are below it."""
CHUNK_RECORDS = 64

_BITMAP, _CHUNK = DIGEST_HIGH, DIGEST_LOW
"""The index of 0.3.0 hashes DIGEST_LOW, so that column holds the value that rarely repeats."""

Tokens = NDArray[np.uint64]
NO_TOKENS: Tokens = np.empty(0, np.uint64)


def split_bitmap_rows(rows: Records) -> tuple[Records, Records]:
    """Return a batch's records and its bitmap rows."""
    record_count = np.count_nonzero(rows[:, TOKEN] != BITMAP_TOKEN)
    return rows[:record_count], rows[record_count:]


def _get_bits(offsets: NDArray[np.int64]) -> NDArray[np.uint64]:
    return np.uint64(1) << (offsets % CHUNK_RECORDS).astype(np.uint64)


def _find_members(values: NDArray[Any], sorted_values: NDArray[Any]) -> NDArray[np.bool_]:
    """Like np.isin(), which costs a sixth of the server's CPU time because it deduplicates both arrays."""
    if not len(sorted_values):
        return np.zeros(len(values), np.bool_)
    return np.asarray(sorted_values.take(sorted_values.searchsorted(values), mode="clip") == values)


def _list_chunks(sorted_offsets: NDArray[np.int64]) -> NDArray[np.int64]:
    chunks = sorted_offsets // CHUNK_RECORDS
    return chunks[np.diff(chunks, prepend=-1) > 0]


class UnconfirmedCommits:
    """A record's *offset* is its batch's position times MAX_BATCH_RECORDS, plus its row."""

    def __init__(self) -> None:
        self._offsets: NDArray[np.int64] = np.empty(0, np.int64)
        """In ascending order."""
        self._tokens = NO_TOKENS
        self._sorted_tokens: Tokens | None = None

    def __len__(self) -> int:
        return len(self._tokens)

    @property
    def tokens(self) -> Tokens:
        return self._tokens

    def contains(self, tokens: Tokens, first_position: int = 0) -> NDArray[np.bool_]:
        """Return for each token whether it has an unconfirmed record at first_position or later."""
        if start := self._offsets.searchsorted(first_position * MAX_BATCH_RECORDS):
            return _find_members(tokens, np.sort(self._tokens[start:]))
        if self._sorted_tokens is None:
            self._sorted_tokens = np.sort(self._tokens)
        return _find_members(tokens, self._sorted_tokens)

    def build_bitmap_rows(
        self, position: int, new_rows: NDArray[np.int64], settled_tokens: Tokens
    ) -> Records:
        """Return rows that add the ascending new_rows of the batch at position, and remove settled_tokens."""
        is_settled = _find_members(self._tokens, np.sort(settled_tokens))
        new_offsets = position * MAX_BATCH_RECORDS + new_rows
        # The limit bounds the transaction's size. Tokens beyond it stay unconfirmed until the next batch.
        settled_chunks = _list_chunks(self._offsets[is_settled])[:MAX_BATCH_RECORDS]
        chunks = np.concatenate([settled_chunks, _list_chunks(new_offsets)])
        offsets = np.concatenate([self._offsets[~is_settled], new_offsets])
        offsets = offsets[_find_members(offsets // CHUNK_RECORDS, chunks)]
        bitmaps = np.zeros(len(chunks), np.uint64)
        np.bitwise_or.at(bitmaps, chunks.searchsorted(offsets // CHUNK_RECORDS), _get_bits(offsets))
        rows = np.empty((len(chunks), TOKEN + 1), np.uint64)
        rows[:, _BITMAP], rows[:, _CHUNK], rows[:, TOKEN] = bitmaps, chunks, BITMAP_TOKEN
        return rows

    def apply_batch(self, position: int, records: Records, bitmap_rows: Records) -> Tokens:
        """Return the tokens of earlier batches that bitmap_rows settle."""
        if not len(bitmap_rows):
            return NO_TOKENS
        chunks, first_offset = bitmap_rows[:, _CHUNK].astype(np.int64), position * MAX_BATCH_RECORDS
        start = self._offsets.searchsorted(chunks[0] * CHUNK_RECORDS)
        offsets = np.concatenate([self._offsets[start:], first_offset + np.arange(len(records))])
        tokens = np.concatenate([self._tokens[start:], records[:, TOKEN]])
        rows = np.minimum(chunks.searchsorted(offsets // CHUNK_RECORDS), len(chunks) - 1)
        is_unconfirmed = np.where(
            chunks[rows] == offsets // CHUNK_RECORDS,
            bitmap_rows[rows, _BITMAP] & _get_bits(offsets) != 0,
            offsets < first_offset,
        )
        self._offsets = np.concatenate([self._offsets[:start], offsets[is_unconfirmed]])
        self._tokens = np.concatenate([self._tokens[:start], tokens[is_unconfirmed]])
        self._sorted_tokens = None
        return tokens[~is_unconfirmed & (offsets < first_offset)]

    def drop_before(self, position: int) -> None:
        if start := self._offsets.searchsorted(position * MAX_BATCH_RECORDS):
            self._offsets, self._tokens = self._offsets[start:], self._tokens[start:]
            self._sorted_tokens = None
