"""Bounds the bytes that one worker holds for its clients."""

from spotmesh.config.router import LimitsConfig

MAX_SHARE_OF_FREE = 4
"""One reservation may take a quarter of what is free, so large requests never lock out smaller ones."""


class MemoryBudget:
    __slots__ = ("limit_bytes", "used_bytes")

    def __init__(self, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self.used_bytes = 0

    def reserve(self, size: int) -> bool:
        """Return whether size was added to used_bytes. The caller subtracts it again."""
        if self.used_bytes and self.used_bytes + MAX_SHARE_OF_FREE * size > self.limit_bytes:
            return False
        self.used_bytes += size
        return True


class WorkerMemory:
    """Three separate parts of max_buffered_bytes_per_worker, so that no kind of client starves another."""

    __slots__ = ("open_requests", "unread_responses", "uploads")

    def __init__(self, limits: LimitsConfig) -> None:
        total_bytes = limits.max_buffered_bytes_per_worker
        self.uploads = MemoryBudget(total_bytes // 16)
        """Bodies that are arriving, or are pipelined behind another request."""
        self.unread_responses = MemoryBudget(total_bytes // 8)
        self.open_requests = MemoryBudget(total_bytes - total_bytes // 16 - total_bytes // 8)
        """Bodies of the requests being answered, which a resume needs."""
