"""The embedded backend: one SQLite file that the processes of one machine share."""

import asyncio
import contextlib
import sqlite3
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from spotmesh.store.base import (
    Change,
    Compare,
    Delete,
    Put,
    RangeResult,
    StoreFullError,
    StoreUnavailableError,
    WatchInterruptedError,
    validate_transaction,
)
from spotmesh.store.sqlite_database import Database

T = TypeVar("T")

CALL_TIMEOUT_S = 5.0
WATCH_POLL_INTERVAL_S = 0.02
"""SQLite has no notification between processes."""
CHANGE_LOG_BYTES = 32 << 20


class _DatabaseThread:
    """One connection, used only by its own thread."""

    def __init__(self, database_file: str, change_log_bytes: int, on_replaced: Callable[[], None]) -> None:
        self._on_replaced = on_replaced
        self._database_file = database_file
        self._change_log_bytes = change_log_bytes
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._database: Database | None = None
        self._is_closed = False

    async def call(self, operation: Callable[[Database], T]) -> T:
        if self._is_closed:
            raise StoreUnavailableError(f"{self._database_file}: the store is closed")
        try:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                return await asyncio.wrap_future(self._executor.submit(self._execute, operation))
        except (sqlite3.Error, OSError) as error:
            is_full = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_FULL
            error_type = StoreFullError if is_full else StoreUnavailableError
            raise error_type(f"{self._database_file}: {str(error) or 'timeout'}") from None

    async def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            await asyncio.wrap_future(self._executor.submit(self._disconnect))
            self._executor.shutdown(wait=False)

    def schedule_disconnect(self) -> None:
        with contextlib.suppress(RuntimeError):  # The store is closed.
            self._executor.submit(self._disconnect)

    def _execute(self, operation: Callable[[Database], T]) -> T:
        if self._database is None:
            self._database = Database(self._database_file, self._change_log_bytes)
        if not self._database.is_replaced():
            result = operation(self._database)
            if not self._database.is_replaced():
                return result
        self._disconnect()
        self._on_replaced()
        raise StoreUnavailableError(f"{self._database_file}: its files were deleted, replaced or truncated")

    def _disconnect(self) -> None:
        database, self._database = self._database, None
        if database is not None:
            database.close()


class SqliteStore:
    generation: int | None = None

    def __init__(self, database_file: str, change_log_bytes: int = CHANGE_LOG_BYTES) -> None:
        # Reads have their own connection, so that they do not wait behind an fsync or the write lock.
        self._reader = _DatabaseThread(database_file, change_log_bytes, self._disconnect_threads)
        self._writer = _DatabaseThread(database_file, change_log_bytes, self._disconnect_threads)

    def _disconnect_threads(self) -> None:
        """An idle connection to replaced files would keep every process from reopening the database."""
        self._reader.schedule_disconnect()
        self._writer.schedule_disconnect()

    async def read_range(self, start_key: str, end_key: str, limit: int = 0) -> RangeResult:
        return await self._reader.call(lambda database: database.read_range(start_key, end_key, limit))

    async def commit(self, compares: Sequence[Compare], writes: Sequence[Put | Delete]) -> int | None:
        validate_transaction(compares, writes)
        return await self._writer.call(lambda database: database.commit(compares, writes))

    async def watch_range(
        self, start_key: str, end_key: str, after_revision: int
    ) -> AsyncIterator[list[Change]]:
        def read_changes(database: Database) -> tuple[list[Change], int]:
            return database.read_changes(start_key, end_key, after_revision)

        while True:
            try:
                changes, after_revision = await self._reader.call(read_changes)
            except StoreUnavailableError as error:
                raise WatchInterruptedError(str(error)) from None
            if changes:
                yield changes
            await asyncio.sleep(WATCH_POLL_INTERVAL_S)

    async def grant_lease(self, ttl_s: float) -> int:
        return await self._writer.call(lambda database: database.grant_lease(ttl_s))

    async def renew_lease(self, lease_id: int) -> bool:
        return await self._writer.call(lambda database: database.renew_lease(lease_id))

    async def revoke_lease(self, lease_id: int) -> None:
        await self._writer.call(lambda database: database.revoke_lease(lease_id))

    async def close(self) -> None:
        await asyncio.gather(self._reader.close(), self._writer.close())
