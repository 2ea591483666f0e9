"""Sets of time intervals."""

from collections.abc import Iterable

Interval = tuple[float, float]


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    """Return the union as disjoint intervals in order of time."""
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        elif start < end:
            merged.append((start, end))
    return merged


def intersect_intervals(first: Iterable[Interval], second: Iterable[Interval]) -> list[Interval]:
    second = list(second)
    return merge_intervals(
        (max(start, other_start), min(end, other_end))
        for start, end in first
        for other_start, other_end in second
    )


def find_gaps(covered: Iterable[Interval], start: float, end: float) -> list[Interval]:
    """Return the parts of [start, end] that no interval covers."""
    gaps = []
    for covered_start, covered_end in merge_intervals(covered):
        gaps.append((start, min(covered_start, end)))
        start = max(start, covered_end)
    return merge_intervals([*gaps, (start, end)])
