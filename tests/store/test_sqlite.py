import asyncio
import contextlib
import itertools
import os
import shutil
import sqlite3
import sys

import pytest

from spotmesh.store import sqlite_database
from spotmesh.store.base import Put, StoreUnavailableError, WatchInterruptedError, read_value
from spotmesh.store.sqlite import SqliteStore
from tests.support.data_plane import wait_until

INCREMENT_SCRIPT = """
import asyncio, os, sys
from spotmesh.store.base import Compare, Put, read_value
from spotmesh.store.sqlite import SqliteStore

async def increment_counter(store, count):
    while count:
        value = await read_value(store, "counter")
        new_value = b"%d" % (int(value or 0) + 1)
        count -= bool(await store.commit([Compare("counter", value)], [Put("counter", new_value)]))
    os._exit(0)

asyncio.run(increment_counter(SqliteStore(sys.argv[1]), 25))
"""


async def test_processes_that_exit_without_closing_lose_no_increment(tmp_path):
    path = tmp_path / "new" / "store.db"
    command = [sys.executable, "-c", INCREMENT_SCRIPT, path]
    processes = [await asyncio.create_subprocess_exec(*command) for _ in range(4)]
    assert [await process.wait() for process in processes] == [0] * 4
    store = SqliteStore(str(path))
    assert await read_value(store, "counter") == b"100"
    assert path.stat().st_mode & 0o777 == 0o600
    await store.close()


async def test_change_log_is_bounded_and_a_lagging_watch_is_interrupted(tmp_path):
    store = SqliteStore(str(tmp_path / "store.db"), change_log_bytes=100_000)
    revisions = [await store.commit([], [Put("key", bytes(10_000))]) for _ in range(200)]
    with pytest.raises(WatchInterruptedError):
        await anext(store.watch_range("a", "z", revisions[0]))
    changes = await anext(store.watch_range("a", "z", revisions[-6]))
    assert [change.revision for change in changes] == revisions[-5:]
    await store.close()
    assert (tmp_path / "store.db").stat().st_size < 300_000


async def test_held_write_lock_blocks_neither_reads_nor_the_event_loop(tmp_path):
    store = SqliteStore(str(tmp_path / "store.db"))
    await store.commit([], [Put("key", b"1")])
    other_connection = sqlite3.connect(tmp_path / "store.db", isolation_level=None)
    other_connection.execute("BEGIN IMMEDIATE")
    commit = asyncio.create_task(store.commit([], [Put("key", b"2")]))
    assert await read_value(store, "key") == b"1"
    other_connection.close()
    assert await commit
    await store.close()


async def test_file_that_is_no_database_is_named(tmp_path):
    (tmp_path / "store.db").write_text("x" * 1000)
    store = SqliteStore(str(tmp_path / "store.db"))
    with pytest.raises(StoreUnavailableError, match=r"store\.db: file is not a database"):
        await read_value(store, "key")
    await store.close()


@pytest.mark.parametrize(
    "fault", ["store.db*", "store.db", "store.db-wal", "store.db-shm", "store.db-*", "truncate"]
)
async def test_no_write_is_acknowledged_into_deleted_files(tmp_path, fault):
    path = tmp_path / "store.db"
    store = SqliteStore(str(path))
    await store.commit([], [Put("before", b"1")])
    assert await read_value(store, "before") == b"1"
    if fault == "truncate":
        os.truncate(path, 0)
    for deleted_path in list(tmp_path.glob(fault)):
        deleted_path.unlink()
    with pytest.raises(StoreUnavailableError, match="deleted, replaced or truncated"):
        await store.commit([], [Put("refused", b"1")])
    with contextlib.suppress(StoreUnavailableError):
        await read_value(store, "before")
    await store.commit([], [Put("after", b"1")])
    expected_keys = ["after"] if fault in ("store.db*", "store.db") else ["after", "before"]
    # The copy holds what a crash would leave.
    copy = SqliteStore(str(shutil.copytree(tmp_path, tmp_path / "copy") / "store.db"))
    for reader in (store, copy):
        assert [entry.key for entry in (await reader.read_range("a", "z")).entries] == expected_keys
        await reader.close()


@pytest.mark.xfail(reason="known-24", raises=StoreUnavailableError, strict=True)
async def test_writer_that_stalls_inside_a_transaction_does_not_block_the_others(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_database, "LOCK_TIMEOUT_S", 0.2)
    store = SqliteStore(str(tmp_path / "store.db"))
    await store.commit([], [Put("key", b"1")])
    with contextlib.closing(sqlite3.connect(tmp_path / "store.db", isolation_level=None)) as stalled:
        stalled.execute("BEGIN IMMEDIATE")
        try:
            assert await store.commit([], [Put("key", b"2")])
        finally:
            await store.close()


async def test_database_restored_from_an_sql_dump_opens(tmp_path):
    store = SqliteStore(str(tmp_path / "store.db"))
    await store.commit([], [Put("key", b"1")])
    await store.close()
    source, target = (sqlite3.connect(tmp_path / name) for name in ("store.db", "restored.db"))
    with contextlib.closing(source), contextlib.closing(target):
        target.executescript("\n".join(source.iterdump()))
    store = SqliteStore(str(tmp_path / "restored.db"))
    assert await read_value(store, "key") == b"1"
    await store.close()


@pytest.mark.parametrize("pattern", ["*-shm", "*-wal", "*.db-*"])
async def test_database_reopens_only_after_every_user_of_the_deleted_files_has_left(
    tmp_path, monkeypatch, pattern
):
    stores = [SqliteStore(str(tmp_path / "store.db")) for _ in range(2)]
    for store in stores:
        await store.commit([], [Put("before", b"1")])
        await read_value(store, "before")
    for path in list(tmp_path.glob(pattern)):
        path.unlink()
    with monkeypatch.context() as patch:
        patch.setattr(sqlite_database, "LOCK_TIMEOUT_S", 0.2)
        for store, message in ((stores[0], "deleted"), (stores[0], "is locked"), (stores[1], "deleted")):
            with pytest.raises(StoreUnavailableError, match=message):
                await read_value(store, "before")
    for store in stores:
        assert await store.commit([], [Put("after", b"1")])
        assert await read_value(store, "before") == b"1"
        await store.close()


async def test_backup_by_the_runbooks_steps_under_load_restores(tmp_path):
    store, keys = SqliteStore(str(tmp_path / "store.db")), []

    async def write_keys():
        for index in itertools.count():
            await store.commit([], [Put(f"key/{index:08}", bytes(50_000))])
            keys.append(f"key/{index:08}")

    def copy_database():
        with contextlib.closing(sqlite3.connect(tmp_path / "store.db")) as connection:
            connection.execute("VACUUM INTO ?", [str(tmp_path / "copy.db")])

    async with asyncio.TaskGroup() as group:
        writer = group.create_task(write_keys())
        await wait_until(lambda: len(keys) > 100)
        expected_keys = list(keys)
        await asyncio.to_thread(copy_database)
        writer.cancel()
    await store.close()
    store = SqliteStore(str((tmp_path / "copy.db").replace(tmp_path / "store.db")))
    restored_keys = [entry.key for entry in (await store.read_range("key/", "key0")).entries]
    assert restored_keys[: len(expected_keys)] == expected_keys
    assert await store.commit([], [Put("new", b"1")])
    await store.close()
