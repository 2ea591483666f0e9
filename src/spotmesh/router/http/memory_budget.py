"""Bounds the bytes that one worker holds for its clients."""

from collections import defaultdict

from spotmesh.config.router import LimitsConfig

MAX_SHARE_OF_FREE = 4
"""One reservation may take a quarter of what is free, so large requests never lock out smaller ones."""
MAX_UPLOAD_SHARE_OF_KEY = 7 / 8


class MemoryBudget:
    __slots__ = ("_parent", "limit_bytes", "used_bytes")

    def __init__(self, limit_bytes: int, parent: "MemoryBudget | None" = None) -> None:
        """Each reservation is also one of parent."""
        self.limit_bytes = limit_bytes
        self.used_bytes = 0
        self._parent = parent

    def reserve(self, size: int) -> bool:
        """Return whether size was added to used_bytes, until release()."""
        if self.used_bytes and self.used_bytes + MAX_SHARE_OF_FREE * size > self.limit_bytes:
            return False
        if self._parent is not None and not self._parent.reserve(size):
            return False
        self.used_bytes += size
        return True

    def release(self, size: int) -> None:
        self.used_bytes -= size
        if self._parent is not None:
            self._parent.release(size)


class WorkerMemory:
    """Separate parts of max_buffered_bytes_per_worker, so that no kind of client starves another."""

    __slots__ = ("keyless_requests", "open_requests", "unread_responses", "uploads", "uploads_by_key_id")

    def __init__(self, limits: LimitsConfig) -> None:
        total_bytes = limits.max_buffered_bytes_per_worker
        self.uploads = uploads = MemoryBudget(total_bytes // 16)
        """Requests that are arriving, or are pipelined behind another request."""
        self.uploads_by_key_id: defaultdict[int, MemoryBudget] = defaultdict(
            lambda: MemoryBudget(int(uploads.limit_bytes * MAX_UPLOAD_SHARE_OF_KEY), uploads)
        )
        self.keyless_requests = MemoryBudget(total_bytes // 128)
        """Pipelined probes and preflights."""
        self.unread_responses = MemoryBudget(total_bytes // 8)
        other_budgets = (uploads, self.keyless_requests, self.unread_responses)
        self.open_requests = MemoryBudget(total_bytes - sum(each.limit_bytes for each in other_budgets))
        """Bodies of the requests being answered, which a resume needs."""
