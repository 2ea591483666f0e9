"""A store for occasional use, which holds no file or connection between uses."""

from collections.abc import AsyncIterator, Callable, Sequence

from spotmesh.store.base import Change, Compare, Delete, Put, RangeResult, Store


class ReopeningStore:
    """Opens its store at the first call, and again at the first call after each close()."""

    generation: int | None = None

    def __init__(self, open_store: Callable[[], Store]) -> None:
        self._open_store = open_store
        self._store: Store | None = None

    async def read_range(self, start_key: str, end_key: str, limit: int = 0) -> RangeResult:
        return await self._get_store().read_range(start_key, end_key, limit)

    async def commit(self, compares: Sequence[Compare], writes: Sequence[Put | Delete]) -> int | None:
        return await self._get_store().commit(compares, writes)

    def watch_range(self, start_key: str, end_key: str, after_revision: int) -> AsyncIterator[list[Change]]:
        return self._get_store().watch_range(start_key, end_key, after_revision)

    async def grant_lease(self, ttl_s: float) -> int:
        return await self._get_store().grant_lease(ttl_s)

    async def renew_lease(self, lease_id: int) -> bool:
        return await self._get_store().renew_lease(lease_id)

    async def revoke_lease(self, lease_id: int) -> None:
        await self._get_store().revoke_lease(lease_id)

    async def close(self) -> None:
        store, self._store = self._store, None
        if store is not None:
            await store.close()

    def _get_store(self) -> Store:
        if self._store is None:
            self._store = self._open_store()
        return self._store
