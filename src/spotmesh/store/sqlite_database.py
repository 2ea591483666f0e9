"""The SQLite backend's schema and blocking transactions."""

import contextlib
import os
import secrets
import shutil
import sqlite3
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from spotmesh.store.base import (
    Change,
    Compare,
    Delete,
    Entry,
    Put,
    RangeResult,
    StoreUnavailableError,
    WatchInterruptedError,
    get_delete_end,
)

T = TypeVar("T")

LOCK_TIMEOUT_S = 3.0
LOCK_RETRY_INTERVAL_S = 0.002
CHANGE_OVERHEAD_BYTES = 64
LOW_SPACE_BYTES = 64 << 20
"""With less free disk space, each write is checkpointed. A checkpoint that cannot grow the database never
resets the write-ahead log, and then even deletions fail."""
RESERVED_BYTES = 2 << 20
"""The database leaves this much of the disk to the write-ahead log."""
FULL_CHANGE_LOG_BYTES = 64 << 10
"""The change log's size limit from the first write that does not fit, until space is no longer low."""
MAX_PAGE_COUNT = 2**32 - 2

# Keys are BLOBs, so that they sort by their UTF-8 bytes as in etcd and may contain NUL.
# changes.end_offset is the cumulative size of the change log: it orders the rows and bounds the table.
# leases.renewed_at is on the monotonic clock, which all processes of a machine share.
_SCHEMA = (
    "CREATE TABLE entries (key BLOB UNIQUE, revision INTEGER, lease_id INTEGER, value BLOB)",
    "CREATE INDEX entries_by_lease ON entries (lease_id) WHERE lease_id IS NOT NULL",
    "CREATE TABLE changes (end_offset INTEGER PRIMARY KEY, revision INTEGER, key BLOB, value BLOB)",
    "CREATE INDEX changes_by_revision ON changes (revision)",
    "CREATE TABLE leases (lease_id INTEGER PRIMARY KEY, ttl_s REAL, renewed_at REAL)",
    "CREATE TABLE counters (revision INTEGER, compacted_revision INTEGER, end_offset INTEGER)",
    "INSERT INTO counters VALUES (1, 0, 0)",
    "PRAGMA user_version = 1",
)

_Modification = tuple[bytes, bytes | None]


def _stat_same_file(path: Path, expected: os.stat_result) -> os.stat_result | None:
    """Return None if path is missing or names another file."""
    try:
        stat = path.stat()
    except FileNotFoundError:
        return None
    return stat if os.path.samestat(stat, expected) else None


def _retry_while_busy(operation: Callable[[], T]) -> T:
    # SQLite's own busy handler backs off to 100 ms, which starves a writer behind a busy one.
    deadline = time.monotonic() + LOCK_TIMEOUT_S
    while True:
        try:
            return operation()
        except sqlite3.OperationalError as error:
            if not error.sqlite_errorname.startswith("SQLITE_BUSY") or time.monotonic() > deadline:
                raise
        time.sleep(LOCK_RETRY_INTERVAL_S)


def _require_no_connections(path: Path) -> bool:
    """Raise SQLITE_BUSY while a connection could still use a deleted -wal or -shm file.

    Connections with different versions of those files would corrupt the database.
    """
    with contextlib.closing(sqlite3.connect(path, timeout=0, isolation_level=None)) as connection:
        connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        return bool(connection.execute("PRAGMA user_version").fetchall())


class Database:
    def __init__(self, database_file: str, change_log_bytes: int) -> None:
        self._change_log_bytes = change_log_bytes
        path = Path(database_file)
        # In this order, the checks cannot take a concurrent creator's file for a deleted database's.
        if (shm_path := Path(f"{path}-shm")).exists() and not path.exists():
            shm_path.unlink(missing_ok=True)
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            # mknod opens no descriptor: closing one would release this process's locks on the file.
            with contextlib.suppress(FileExistsError):
                os.mknod(path, 0o600)
        self._path = path.resolve()
        self._wal_path = Path(f"{self._path}-wal")
        self._file_stat = self._path.stat()
        self._has_been_full = False
        wal_paths = (self._wal_path, Path(f"{self._path}-shm"))
        _retry_while_busy(lambda: all(map(Path.exists, wal_paths)) or _require_no_connections(path))
        self._connection = sqlite3.connect(path, timeout=0, isolation_level=None)
        try:
            self._execute("PRAGMA journal_mode = WAL")
            self._execute("PRAGMA synchronous = FULL")
            self._execute("PRAGMA secure_delete = OFF")
            self._execute(f"PRAGMA journal_size_limit = {change_log_bytes}")
            if not self._has_schema():
                with self._transaction("IMMEDIATE"):
                    for statement in () if self._has_schema() else _SCHEMA:
                        self._execute(statement)
            self._page_bytes = int(self._execute("PRAGMA page_size").fetchone()[0])
            self._wal_stats = {item: item.stat() for item in wal_paths}
        except (sqlite3.Error, OSError):
            self._connection.close()
            raise

    def close(self) -> None:
        if not self._wal_path.exists() and self._has_database_file():
            # Only this descriptor still reaches the commits in a deleted write-ahead log.
            with contextlib.suppress(sqlite3.Error):
                self._execute("PRAGMA wal_checkpoint(TRUNCATE)")
        self._connection.close()

    def is_replaced(self) -> bool:
        """Return whether a process that opened the path now would miss this connection's commits."""
        return not self._has_database_file() or not all(
            _stat_same_file(path, stat) for path, stat in self._wal_stats.items()
        )

    def _has_database_file(self) -> bool:
        stat = _stat_same_file(self._path, self._file_stat)
        if stat is None or stat.st_size < self._file_stat.st_size:
            return False
        self._file_stat = stat
        return True

    def read_range(self, start_key: str, end_key: str, limit: int) -> RangeResult:
        with self._read_transaction():
            rows = self._execute(
                "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
                (start_key.encode(), end_key.encode(), limit or -1),
            )
            entries = [Entry(key.decode(), value, revision) for key, value, revision in rows]
            return RangeResult(entries, self._get_revision())

    def read_changes(self, start_key: str, end_key: str, after_revision: int) -> tuple[list[Change], int]:
        """Return the changes after after_revision, and the revision up to which they are complete."""
        with self._read_transaction():
            revision, compacted_revision, _ = self._execute("SELECT * FROM counters").fetchone()
            if not compacted_revision <= after_revision <= revision:
                raise WatchInterruptedError(
                    f"{after_revision=} is outside the change log, from {compacted_revision} to {revision}"
                )
            rows = self._execute(
                "SELECT key, value, revision FROM changes WHERE revision > ? AND key >= ? AND key < ?"
                " ORDER BY revision, end_offset",
                (after_revision, start_key.encode(), end_key.encode()),
            )
            return [Change(row[0].decode(), row[1], row[2]) for row in rows], revision

    def commit(self, compares: Sequence[Compare], writes: Sequence[Put | Delete]) -> int | None:
        put_bytes = sum(len(write.key) + len(write.value) for write in writes if isinstance(write, Put))
        with self._write_transaction(put_bytes):
            for compare in compares:
                rows = self._execute("SELECT value FROM entries WHERE key = ?", (compare.key.encode(),))
                if next(rows, (None,))[0] != compare.value:
                    return None
            revision = self._get_revision() + 1
            modifications: list[_Modification] = []
            for write in writes:
                if isinstance(write, Put):
                    modifications.append(self._put_entry(write, revision))
                else:
                    bounds = (write.key.encode(), get_delete_end(write).encode())
                    modifications += self._delete_entries("key >= ? AND key < ?", bounds)
            self._append_changes(modifications)
            return self._get_revision()

    def grant_lease(self, ttl_s: float) -> int:
        lease_id = secrets.randbits(62) + 1
        with self._write_transaction():
            self._execute("INSERT INTO leases VALUES (?, ?, ?)", (lease_id, ttl_s, time.monotonic()))
        return lease_id

    def renew_lease(self, lease_id: int) -> bool:
        with self._write_transaction():
            statement = "UPDATE leases SET renewed_at = ? WHERE lease_id = ?"
            return self._execute(statement, (time.monotonic(), lease_id)).rowcount == 1

    def revoke_lease(self, lease_id: int) -> None:
        with self._write_transaction():
            self._delete_lease(lease_id)

    def _execute(self, statement: str, parameters: Sequence[object] = ()) -> sqlite3.Cursor:
        return _retry_while_busy(lambda: self._connection.execute(statement, parameters))

    @contextlib.contextmanager
    def _transaction(self, mode: str) -> Iterator[None]:
        self._execute(f"BEGIN {mode}")
        with self._connection:
            yield

    @contextlib.contextmanager
    def _write_transaction(self, put_bytes: int = 0) -> Iterator[None]:
        with self._reserve_space(put_bytes), self._transaction("IMMEDIATE"):
            for lease_id in self._find_expired_leases():
                self._delete_lease(lease_id)
            yield

    @contextlib.contextmanager
    def _reserve_space(self, put_bytes: int) -> Iterator[None]:
        """On a nearly full disk, let the database grow only as far as a checkpoint can follow."""
        free_bytes = shutil.disk_usage(self._path).free
        if free_bytes >= LOW_SPACE_BYTES:
            self._has_been_full = False
            yield
            return
        # A value is written to entries and to changes. A deletion may use half of the reserve.
        wal_bytes = RESERVED_BYTES + 2 * put_bytes if put_bytes else RESERVED_BYTES // 2
        spare_bytes = free_bytes - max(0, wal_bytes - self._wal_path.stat().st_size)
        page_count = max(1, (self._path.stat().st_size + spare_bytes) // self._page_bytes)
        self._execute(f"PRAGMA max_page_count = {page_count}")
        try:
            yield
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode == sqlite3.SQLITE_FULL:
                self._shrink_change_log()
                self._has_been_full = True
            raise
        finally:
            self._execute(f"PRAGMA max_page_count = {MAX_PAGE_COUNT}")
            self._try_checkpoint()

    def _try_checkpoint(self) -> None:
        with contextlib.suppress(sqlite3.OperationalError):
            self._execute("PRAGMA wal_checkpoint(PASSIVE)")

    def _shrink_change_log(self) -> None:
        """Trim it to FULL_CHANGE_LOG_BYTES, in transactions that need little of the write-ahead log."""
        start, end = self._execute("SELECT min(end_offset), max(end_offset) FROM changes").fetchone()
        for offset in reversed(range((end or 0) - FULL_CHANGE_LOG_BYTES, start or 0, -FULL_CHANGE_LOG_BYTES)):
            self._try_checkpoint()
            with self._transaction("IMMEDIATE"):
                self._trim_changes(offset)

    def _trim_changes(self, end_offset: int) -> None:
        rows = self._execute("DELETE FROM changes WHERE end_offset < ? RETURNING revision", (end_offset,))
        if revisions := rows.fetchall():
            self._execute("UPDATE counters SET compacted_revision = ?", max(revisions))

    @contextlib.contextmanager
    def _read_transaction(self) -> Iterator[None]:
        # No process runs a timer for leases: the first call after an expiry deletes the lease's keys.
        with self._write_transaction() if self._find_expired_leases() else self._transaction("DEFERRED"):
            yield

    def _has_schema(self) -> bool:
        # A database that was restored from an SQL dump has no user_version.
        return bool(self._execute("SELECT 1 FROM sqlite_master WHERE name = 'counters'").fetchall())

    def _get_revision(self) -> int:
        return int(self._execute("SELECT revision FROM counters").fetchone()[0])

    def _find_expired_leases(self) -> list[int]:
        rows = self._execute("SELECT * FROM leases").fetchall()
        now = time.monotonic()
        # A renewal in the future was made before the machine restarted.
        return [lease_id for lease_id, ttl_s, renewed_at in rows if not 0 <= now - renewed_at <= ttl_s]

    def _put_entry(self, put: Put, revision: int) -> _Modification:
        if put.lease_id is not None:
            rows = self._execute("SELECT 1 FROM leases WHERE lease_id = ?", (put.lease_id,))
            if rows.fetchone() is None:
                raise StoreUnavailableError(f"lease {put.lease_id} of key {put.key!r} has expired")
        key = put.key.encode()
        self._execute("REPLACE INTO entries VALUES (?, ?, ?, ?)", (key, revision, put.lease_id, put.value))
        return key, put.value

    def _delete_entries(self, condition: str, parameters: Sequence[object]) -> list[_Modification]:
        rows = self._execute(f"DELETE FROM entries WHERE {condition} RETURNING key", parameters)
        return [(key, None) for (key,) in sorted(rows)]

    def _delete_lease(self, lease_id: int) -> None:
        self._execute("DELETE FROM leases WHERE lease_id = ?", (lease_id,))
        self._append_changes(self._delete_entries("lease_id = ?", (lease_id,)))

    def _append_changes(self, modifications: Sequence[_Modification]) -> None:
        """Record modifications as one new revision, and trim the change log to its size limit."""
        if not modifications:
            return
        revision, _, end_offset = self._execute("SELECT * FROM counters").fetchone()
        revision += 1
        self._trim_changes(
            end_offset - (FULL_CHANGE_LOG_BYTES if self._has_been_full else self._change_log_bytes)
        )
        for key, value in modifications:
            end_offset += len(key) + len(value or b"") + CHANGE_OVERHEAD_BYTES
            self._execute("INSERT INTO changes VALUES (?, ?, ?, ?)", (end_offset, revision, key, value))
        self._execute("UPDATE counters SET revision = ?, end_offset = ?", (revision, end_offset))
