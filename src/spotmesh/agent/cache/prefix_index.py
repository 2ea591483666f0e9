"""Predicts how much of a prompt the engine has cached, from recent prompts and reported usage. No I/O."""

import math
import zlib
from typing import NamedTuple

from spotmesh.agent.cache.retention import RetentionEstimate
from spotmesh.agent.cache.reuse_distance import ReuseDistances

MIN_BLOCK_BYTES = 256
BLOCK_GROWTH_DIVISOR = 16
"""A block is this fraction of the text before it, so a prompt of 1 MB has only about 100 blocks."""
MAX_GENERATION_BLOCKS = 50_000
"""The index keeps two generations of blocks, about 8 MB."""
MIN_EVIDENCE_SHARE = 0.25
"""A smaller part of a prompt is within the error of blocks, templates and token estimates."""


class PrefixMatch(NamedTuple):
    block_hashes: list[int]
    block_sizes: list[int]
    matched_share: float
    """The part of the prompt that began an earlier prompt."""
    age: float
    """The bytes of distinct text that the engine has used since that part. Hits count too, as in any LRU."""
    cached_share: float
    """The part that the engine has probably not evicted."""
    younger_share: float
    """The part that is much younger than age, such as a system prompt. Its hit proves nothing at that age."""


class PrefixIndex:
    def __init__(self) -> None:
        self._distances = ReuseDistances()
        self._retention = RetentionEstimate()
        self._used_at: dict[int, int] = {}
        """By block hash, the number of the last prompt that had the block."""
        self._previous_used_at: dict[int, int] = {}

    def match_prompt(self, prompt: bytes, byte_count: int) -> PrefixMatch:
        """byte_count also counts what follows the prompt: the answer so far, if the request is resumed."""
        view, sizes, hashes, block_sizes = memoryview(prompt), [], [], []
        start, end, checksum = 0, MIN_BLOCK_BYTES, 0
        while end <= len(prompt):
            checksum = zlib.crc32(view[start:end], checksum)
            block_sizes.append(end - start)
            start, end = end, end + max(MIN_BLOCK_BYTES, end // BLOCK_GROWTH_DIVISOR)
            hashes.append(checksum)
            # If this is the last block that matches, the prompts differ somewhere in the next one.
            sizes.append((start + min(end, len(prompt))) // 2)
        matched_share, matched_age, cached_share, younger_share = 0.0, math.inf, 0.0, 0.0
        matched_number = 0
        # From the start, so that a hash collision in a later block is no match.
        for checksum, size in zip(hashes, sizes, strict=True):
            used_at = self._used_at.get(checksum) or self._previous_used_at.get(checksum)
            if used_at is None:
                break
            if used_at != matched_number:
                age = self._distances.get_distance(used_at)
                if age > 2 * matched_age:
                    younger_share = matched_share
                matched_number, matched_age = used_at, age
            matched_share = size / max(len(prompt), byte_count)
            if matched_age <= self._retention.max_age:
                cached_share = matched_share
        return PrefixMatch(hashes, block_sizes, matched_share, matched_age, cached_share, younger_share)

    def is_uncertain(self, match: PrefixMatch) -> bool:
        """Return whether much of the prompt has an age at which the engine has neither hit nor missed."""
        is_unpredicted = match.matched_share - match.cached_share > MIN_EVIDENCE_SHARE
        return is_unpredicted and not self._retention.is_certain_miss(match.age)

    def add_prompt(self, match: PrefixMatch) -> None:
        """Call once the engine has prefilled the prompt."""
        if len(self._used_at) >= MAX_GENERATION_BLOCKS:
            self._previous_used_at, self._used_at = self._used_at, {}
        for checksum, size in zip(match.block_hashes, match.block_sizes, strict=True):
            if used_at := self._used_at.get(checksum) or self._previous_used_at.get(checksum):
                self._distances.remove_bytes(used_at, size)
        prompt_number = self._distances.add_prompt(sum(match.block_sizes))
        self._used_at.update(dict.fromkeys(match.block_hashes, prompt_number))

    def record_usage(self, match: PrefixMatch, cached_share: float | None) -> None:
        """Learn the retention. An engine that reports no cached tokens is assumed to cache, as most do."""
        if match.matched_share - match.younger_share < MIN_EVIDENCE_SHARE:
            return
        if cached_share is None or cached_share > (match.matched_share + match.younger_share) / 2:
            self._retention.record_hit(match.age, sum(match.block_sizes))
        else:
            self._retention.record_miss(match.age)

    def clear(self) -> None:
        """Call when the engine restarts."""
        self._used_at, self._previous_used_at = {}, {}
