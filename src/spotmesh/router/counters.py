"""What a worker counts between two reports to its supervisor."""

from bisect import bisect_left
from collections import defaultdict

import msgspec

from spotmesh.protocol.control import TTFT_BUCKETS_S


class Counters(msgspec.Struct):
    totals: dict[str, int] = msgspec.field(default_factory=lambda: defaultdict(int))
    errors: dict[str, int] = msgspec.field(default_factory=lambda: defaultdict(int))
    """By error code."""
    ttft_counts: list[int] = msgspec.field(default_factory=lambda: [0] * (len(TTFT_BUCKETS_S) + 1))
    ttft_sum_s: float = 0.0
    sampled_ids: list[int] = []

    def record_ttft(self, ttft_s: float) -> None:
        self.ttft_counts[bisect_left(TTFT_BUCKETS_S, ttft_s)] += 1
        self.ttft_sum_s += ttft_s

    def add(self, other: "Counters") -> None:
        """Add everything but sampled_ids."""
        for own_counts, other_counts in ((self.totals, other.totals), (self.errors, other.errors)):
            for name, count in other_counts.items():
                own_counts[name] += count
        self.ttft_counts = [sum(pair) for pair in zip(self.ttft_counts, other.ttft_counts, strict=True)]
        self.ttft_sum_s += other.ttft_sum_s

    def clear(self) -> None:
        self.totals.clear()
        self.errors.clear()
        self.sampled_ids.clear()
        self.ttft_counts = [0] * len(self.ttft_counts)
        self.ttft_sum_s = 0.0
