"""Judges clients whose output is waiting, by progress alone: the bytes that their TCP has acknowledged."""

from collections.abc import Iterator, Mapping
from typing import TypeVar

from spotmesh.router.http.memory_budget import MemoryBudget

Reader = TypeVar("Reader")


class ReadProgress:
    __slots__ = ("_acknowledged_size", "_budget", "advanced_at", "unread_size")

    def __init__(self, budget: MemoryBudget, now: float) -> None:
        self.advanced_at = now
        self.unread_size = 0
        """The bytes that this reader holds of `budget`."""
        self._acknowledged_size = 0
        self._budget = budget

    def record_acknowledged(self, size: int, now: float) -> None:
        if size != self._acknowledged_size:
            self._acknowledged_size, self.advanced_at = size, now

    def set_unread_size(self, size: int) -> None:
        self._budget.used_bytes += size - self.unread_size
        self.unread_size = size


def select_readers_to_disconnect(
    readers: Mapping[Reader, ReadProgress], budget: MemoryBudget, tolerated_size: int
) -> Iterator[Reader]:
    """Yield until the budget is met: first those above tolerated_size, by their time without progress."""
    for reader, progress in sorted(
        readers.items(), key=lambda item: (item[1].unread_size <= tolerated_size, item[1].advanced_at)
    ):
        if progress.unread_size and budget.used_bytes > budget.limit_bytes:
            yield reader
