"""The behaviour that both backends must have."""

import asyncio

import pytest

from spotmesh.store.base import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Change,
    Compare,
    Delete,
    Entry,
    Put,
    StoreUnavailableError,
    WatchInterruptedError,
    get_prefix_end,
    read_value,
)


async def read_prefix(store, prefix, limit=0):
    return await store.read_range(prefix, get_prefix_end(prefix), limit)


async def collect_changes(store, prefix, after_revision, change_count):
    changes = []
    async with asyncio.timeout(30):
        async for batch in store.watch_range(prefix, get_prefix_end(prefix), after_revision):
            changes += batch
            if len(changes) >= change_count:
                break
    return changes


async def test_range_is_ordered_half_open_and_limited(store, prefix):
    keys = [prefix + suffix for suffix in ("a", "a\0", "b", "é", "😀")]
    revision = await store.commit([], [Put(key, key.encode()) for key in reversed(keys)])
    result = await read_prefix(store, prefix)
    assert result.entries == [Entry(key, key.encode(), revision) for key in keys]
    assert result.revision == revision
    assert (await store.read_range(keys[0], keys[2])).entries == result.entries[:2]
    assert (await read_prefix(store, prefix, limit=3)).entries == result.entries[:3]
    assert (await store.read_range(keys[2], keys[0])).entries == []


async def test_failed_compare_writes_nothing(store, prefix):
    first, second = prefix + "1", prefix + "2"
    await store.commit([Compare(first, None)], [Put(first, b"old")])
    writes = [Put(first, b"new"), Put(second, b"new")]
    assert await store.commit([Compare(first, b"old"), Compare(second, b"old")], writes) is None
    assert [entry.value for entry in (await read_prefix(store, prefix)).entries] == [b"old"]
    assert await store.commit([Compare(first, b"old"), Compare(second, None)], writes)
    assert [entry.value for entry in (await read_prefix(store, prefix)).entries] == [b"new", b"new"]


async def test_empty_value_differs_from_absent_key(store, prefix):
    assert await store.commit([Compare(prefix, b"")], []) is None
    await store.commit([], [Put(prefix, b"")])
    assert await store.commit([Compare(prefix, None)], []) is None
    assert await store.commit([Compare(prefix, b"")], [])
    assert await read_value(store, prefix) == b""


async def test_delete_removes_one_key_or_a_range(store, prefix):
    await store.commit([], [Put(prefix + suffix, b"") for suffix in ("a", "ab", "b", "c", "d")])
    revision = await store.commit([], [Delete(prefix + "a"), Delete(prefix + "b", prefix + "d")])
    assert [item.key for item in (await read_prefix(store, prefix)).entries] == [prefix + "ab", prefix + "d"]
    assert await store.commit([], [Delete(prefix + "a")]) == revision


async def test_concurrent_compare_and_set_loses_no_increment(open_client, prefix):
    async def increment_counter(store):
        for _ in range(10):
            while True:
                value = await read_value(store, prefix)
                if await store.commit([Compare(prefix, value)], [Put(prefix, b"%d" % (int(value or 0) + 1))]):
                    break

    await asyncio.gather(*(increment_counter(open_client()) for _ in range(4)))
    assert await read_value(open_client(), prefix) == b"40"


async def test_range_of_many_keys_and_large_values_is_complete(store, prefix):
    keys = [f"{prefix}{index:05}" for index in range(2500)]
    for start in range(0, len(keys), 125):
        await store.commit([], [Put(key, b"x") for key in keys[start : start + 125]])
    large_value = bytes(MAX_TRANSACTION_BYTES - 100)
    for key in keys[:2]:
        await store.commit([], [Put(key, large_value)])
    entries = (await read_prefix(store, prefix)).entries
    assert [entry.key for entry in entries] == keys
    assert entries[1].value == large_value
    assert len((await read_prefix(store, prefix, limit=1500)).entries) == 1500


@pytest.mark.parametrize(
    "writes",
    [
        [Put(str(index), b"") for index in range(MAX_TRANSACTION_OPERATIONS + 1)],
        [Put("a", bytes(MAX_TRANSACTION_BYTES))],
        [Put("a", b""), Put("a", b"")],
        [Put("b", b""), Delete("a", "c")],
    ],
)
async def test_invalid_transaction_is_rejected(store, writes):
    with pytest.raises(ValueError, match=r"exceed|twice"):
        await store.commit([], writes)


async def test_watch_yields_past_and_future_changes_of_its_range(open_client, prefix):
    writer, key = open_client(), prefix + "a"
    start_revision = await writer.commit([], [Put(key, b"0")])
    first_revision = await writer.commit([], [Put(key, b"1"), Put("outside", b"")])
    watch = asyncio.create_task(collect_changes(open_client(), prefix, start_revision, 3))
    await asyncio.sleep(1.2)  # Long enough for the idle watch to be pinged.
    second_revision = await writer.commit([], [Delete(key), Put(key + "b", b"")])
    assert await watch == [
        Change(key, b"1", first_revision),
        Change(key, None, second_revision),
        Change(key + "b", b"", second_revision),
    ]


async def test_watch_from_a_future_revision_reports_the_rollback(store, prefix):
    revision = (await read_prefix(store, prefix)).revision
    with pytest.raises(WatchInterruptedError):
        await collect_changes(store, prefix, revision + 1000, 1)


async def test_lease_expiry_deletes_its_keys_and_notifies_watches(store, prefix):
    lease_id = await store.grant_lease(2)
    revision = await store.commit([], [Put(prefix, b"", lease_id)])
    (change,) = await collect_changes(store, prefix, revision, 1)
    assert change.value is None
    assert not await store.renew_lease(lease_id)
    with pytest.raises(StoreUnavailableError):
        await store.commit([], [Put(prefix, b"", lease_id)])
    assert await read_value(store, prefix) is None


async def test_renewed_lease_outlives_its_ttl_until_revoked(store, prefix):
    lease_id = await store.grant_lease(2)
    await store.commit([], [Put(prefix + "a", b"", lease_id), Put(prefix + "b", b"", lease_id)])
    await store.commit([], [Put(prefix + "b", b"without a lease")])
    for _ in range(14):
        await asyncio.sleep(0.2)
        assert await store.renew_lease(lease_id)
    assert len((await read_prefix(store, prefix)).entries) == 2
    await store.revoke_lease(lease_id)
    await store.revoke_lease(lease_id)
    assert [entry.key for entry in (await read_prefix(store, prefix)).entries] == [prefix + "b"]


async def test_closed_store_fails_calls_and_watches(store, prefix):
    watch = asyncio.create_task(
        collect_changes(store, prefix, (await read_prefix(store, prefix)).revision, 1)
    )
    await asyncio.sleep(0.2)
    await store.close()
    with pytest.raises(StoreUnavailableError):
        await read_value(store, prefix)
    with pytest.raises(WatchInterruptedError):
        await watch
