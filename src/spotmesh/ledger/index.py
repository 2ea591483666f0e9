"""The in-memory map from a completed ID to the token that completed it.

The index is a list of fixed-size hash tables, the *generations*. Each covers a run of log positions and is
freed as a whole, so no entry is ever deleted or rehashed. The next generation is sized from the current load.

A slot stores one half of the digest, and the other half selects the bucket. A new ID matches a stored one
with probability below 1e-17. That would refuse the ID, never grant it.
"""

import numpy as np
from numpy.typing import NDArray

from spotmesh.ledger.format import DIGEST_HIGH, DIGEST_LOW, TOKEN, Records

BUCKET_SLOTS = 16
LOAD_FACTOR = 0.65
"""At capacity, 6% of the buckets are full and send a lookup on to the next one."""
GENERATIONS_PER_RETENTION = 4
MIN_CAPACITY = 32_768
MAX_CAPACITY = 100_000_000
MAX_GROWTH_FACTOR = 8
"""Bounds the memory that a short burst can cause to be allocated."""
PREFAULT_START, PREFAULT_END = 0.8, 0.98
"""The shares of a generation's life between which the pages of its successor are touched."""
MAX_PREFAULT_BUCKETS_PER_INSERT = 32_768


class _Generation:
    """Open addressing over buckets, with linear probing."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.record_count = 0
        self.start_time_ms = 0
        self.first_position = self.last_position = 0
        self._bucket_count = int(capacity / LOAD_FACTOR / BUCKET_SLOTS) + 1
        self._digests = np.zeros((self._bucket_count, BUCKET_SLOTS), np.uint64)
        self._tokens = np.zeros((self._bucket_count, BUCKET_SLOTS), np.uint64)
        self._fill_counts = np.zeros(self._bucket_count, np.uint8)
        self._prefaulted_bucket_count = 0

    def get_byte_count(self) -> int:
        return self._digests.nbytes + self._tokens.nbytes + self._fill_counts.nbytes

    def prefault_pages(self, share: float, record_count: int) -> None:
        """Touch part of the empty table. The first inserts would otherwise take all its page faults."""
        start = self._prefaulted_bucket_count
        limit = start + max(MAX_PREFAULT_BUCKETS_PER_INSERT, 8 * record_count)
        end = self._prefaulted_bucket_count = max(start, min(int(share * self._bucket_count), limit))
        self._digests[start:end] = self._tokens[start:end] = 0

    def find_tokens(self, digests: Records, hashes: NDArray[np.int64], tokens: Records) -> None:
        """Write the token of every digest that is present into tokens."""
        buckets = (hashes * self._bucket_count) >> 32
        rows = np.arange(len(digests))
        while len(rows):
            matches = (self._digests.take(buckets, axis=0) == digests[:, None]).ravel().nonzero()[0]
            if len(matches):
                match_rows, slots = np.divmod(matches, BUCKET_SLOTS)
                tokens[rows[match_rows]] = self._tokens[buckets[match_rows], slots]
            overflow = (self._fill_counts.take(buckets) == BUCKET_SLOTS).nonzero()[0]
            rows, digests = rows[overflow], digests[overflow]
            buckets = (buckets[overflow] + 1) % self._bucket_count

    def insert(self, digests: Records, hashes: NDArray[np.int64], tokens: Records) -> None:
        self.record_count += len(digests)
        buckets = (hashes * self._bucket_count) >> 32
        while len(buckets):
            order = buckets.argsort(kind="stable")  # Of two records of one ID, lookups find the later.
            buckets = buckets[order]
            # Records of one bucket are adjacent now, and take consecutive slots.
            slots = np.arange(len(buckets)) - buckets.searchsorted(buckets) + self._fill_counts.take(buckets)
            fits = slots < BUCKET_SLOTS
            rows, target_buckets = order[fits], buckets[fits]
            flat_slots = target_buckets * BUCKET_SLOTS + slots[fits]
            self._digests.put(flat_slots, digests[rows])
            self._tokens.put(flat_slots, tokens[rows])
            np.add.at(self._fill_counts, target_buckets, np.uint8(1))
            rows = order[~fits]
            digests, tokens, buckets = digests[rows], tokens[rows], (buckets[~fits] + 1) % self._bucket_count


class Index:
    def __init__(self, retention_ms: int, hash_seed: int, min_capacity: int = MIN_CAPACITY) -> None:
        """hash_seed must be secret: a client can compute its own digests and could fill one bucket."""
        self._generation_ms = max(1, retention_ms // GENERATIONS_PER_RETENTION)
        self._multiplier = np.uint64(hash_seed | 1)
        self._min_capacity = min_capacity
        self._generations: list[_Generation] = []
        self._successor: _Generation | None = None

    def __len__(self) -> int:
        return sum(generation.record_count for generation in self._generations)

    def get_byte_count(self) -> int:
        return sum(table.get_byte_count() for table in (*self._generations, self._successor) if table)

    def get_first_position(self, default: int) -> int:
        """Return the position of the oldest record, or default if the index is empty."""
        return self._generations[0].first_position if self._generations else default

    def find_tokens(self, records: Records) -> Records:
        """Return the latest token stored for each record's ID, or 0."""
        digests, hashes = self._split_digests(records)
        tokens = np.zeros(len(records), np.uint64)
        for generation in self._generations:
            generation.find_tokens(digests, hashes, tokens)
        return tokens

    def insert(self, records: Records, position: int, time_ms: int) -> None:
        """Add the records of the batch at position. Positions and times must not decrease."""
        while len(records):
            generation = self._open_generation(time_ms)
            free_count = generation.capacity - generation.record_count
            part, records = records[:free_count], records[free_count:]
            generation.insert(*self._split_digests(part), part[:, TOKEN])
            generation.first_position, generation.last_position = (
                generation.first_position or position,
                position,
            )
            progress = self._get_progress(generation, time_ms)
            if progress > PREFAULT_START:
                share = min(1.0, (progress - PREFAULT_START) / (PREFAULT_END - PREFAULT_START))
                self._allocate_successor(time_ms).prefault_pages(share, len(part))

    def drop_before(self, position: int) -> None:
        """Free the generations that hold only batches below position."""
        while self._generations and self._generations[0].last_position < position:
            del self._generations[0]
        if not self._generations:
            self._successor = None

    def _split_digests(self, records: Records) -> tuple[Records, NDArray[np.int64]]:
        """Return the stored half, which is never 0 as an empty slot is, and a 32-bit hash of the other."""
        hashes = (records[:, DIGEST_LOW] * self._multiplier) >> np.uint64(32)
        return records[:, DIGEST_HIGH] | np.uint64(1), hashes.view(np.int64)

    def _get_progress(self, generation: _Generation, time_ms: int) -> float:
        age_share = (time_ms - generation.start_time_ms) / self._generation_ms
        return max(generation.record_count / generation.capacity, age_share)

    def _open_generation(self, time_ms: int) -> _Generation:
        if not self._generations or self._get_progress(self._generations[-1], time_ms) >= 1:
            generation, self._successor = self._allocate_successor(time_ms), None
            generation.start_time_ms = time_ms
            self._generations.append(generation)
        return self._generations[-1]

    def _allocate_successor(self, time_ms: int) -> _Generation:
        if self._successor is None:
            capacity = 0
            if self._generations:
                current = self._generations[-1]
                rate = current.record_count / max(1, time_ms - current.start_time_ms)
                capacity = min(int(rate * self._generation_ms), MAX_GROWTH_FACTOR * len(self), MAX_CAPACITY)
            self._successor = _Generation(max(capacity, self._min_capacity))
        return self._successor
