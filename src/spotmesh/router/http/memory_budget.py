"""Bounds the bytes that one worker holds for its clients."""

from weakref import WeakValueDictionary

from spotmesh.config.router import LimitsConfig

MAX_SHARE_OF_FREE = 4
"""One reservation may take a quarter of what is free, so large requests never lock out smaller ones."""
MAX_UPLOAD_SHARE_OF_KEY = 7 / 8


class MemoryBudget:
    __slots__ = ("__weakref__", "_parent", "limit_bytes", "used_bytes")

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


class UploadBudget(MemoryBudget):
    """No API key can take all of it."""

    __slots__ = ("budgets_by_key_id",)

    def __init__(self, limit_bytes: int, parent: MemoryBudget | None = None) -> None:
        super().__init__(limit_bytes, parent)
        self.budgets_by_key_id: WeakValueDictionary[int, MemoryBudget] = WeakValueDictionary()
        """Each lasts as long as a request refers to it."""

    def get_key_budget(self, api_key_id: int) -> MemoryBudget:
        if (budget := self.budgets_by_key_id.get(api_key_id)) is None:
            budget = MemoryBudget(int(self.limit_bytes * MAX_UPLOAD_SHARE_OF_KEY), self)
            self.budgets_by_key_id[api_key_id] = budget
        return budget


class WorkerMemory:
    """Separate parts of max_buffered_bytes_per_worker, so that no kind of client starves another."""

    __slots__ = (
        "keyless_requests",
        "new_requests",
        "open_requests",
        "reconnect_uploads",
        "unread_responses",
        "uploads",
    )

    def __init__(self, limits: LimitsConfig) -> None:
        total_bytes = limits.max_buffered_bytes_per_worker
        self.uploads = uploads = UploadBudget(total_bytes // 16)
        """Requests that are arriving, or are pipelined behind another request."""
        self.keyless_requests = MemoryBudget(total_bytes // 128)
        """Pipelined probes and preflights, and the uploads of removed keys."""
        self.unread_responses = MemoryBudget(total_bytes // 8)
        other_budgets = (uploads, self.keyless_requests, self.unread_responses)
        self.open_requests = MemoryBudget(total_bytes - sum(each.limit_bytes for each in other_budgets))
        """Bodies of the requests being answered, which a resume needs."""
        open_bytes = self.open_requests.limit_bytes
        self.new_requests = MemoryBudget(open_bytes - total_bytes // 16, self.open_requests)
        """Open requests other than reconnects, for which they leave room."""
        self.reconnect_uploads = UploadBudget(open_bytes // 2, self.open_requests)
        """When a router dies, all of its clients upload their requests again at the same time."""
