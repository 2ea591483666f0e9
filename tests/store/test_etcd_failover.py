import asyncio
from functools import partial

import pytest
from aetcd import rpc

from spotmesh.store import etcd as etcd_module
from spotmesh.store.base import Put, StoreUnavailableError, WatchInterruptedError, read_value
from spotmesh.store.etcd import EtcdStore
from tests.support.etcd import EtcdCluster, reserve_address


async def test_calls_and_watches_leave_a_paused_leader(tmp_path, monkeypatch):
    monkeypatch.setenv("grpc_proxy", f"http://{reserve_address()}")  # Nothing listens there.
    monkeypatch.delenv("no_proxy", raising=False)
    with EtcdCluster(tmp_path, 3) as cluster:
        store = cluster.open_store(burst_bytes=1 << 20)
        revision = await store.commit([], [Put("key", b"1")])
        watch = store.watch_range("key", "kez", revision - 1)
        assert (await anext(watch))[0].value == b"1"
        for name in cluster.names:
            cluster.pause_member(name)
        with pytest.raises(WatchInterruptedError):
            await anext(watch)
        for name in cluster.names:
            cluster.resume_member(name)
        leader = cluster.wait_for_leader()
        assert await read_value(store, "key") == b"1"
        cluster.pause_member(leader)
        assert await read_value(store, "key") == b"1"
        assert await store.commit([], [Put("key", b"2")])
        assert (await anext(store.watch_range("key", "kez", revision)))[0].value == b"2"
        await store.close()


async def test_call_leaves_a_leader_that_only_its_followers_reach(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_module, "PAGE_TIMEOUT_S", 20)

    async def drop_call(*_, **__):
        await asyncio.Event().wait()

    with EtcdCluster(tmp_path, 3) as cluster:
        store = cluster.open_store()
        await store.commit([], [Put("key", b"1")])
        endpoint = store._endpoints[cluster.names.index(cluster.wait_for_leader())]
        endpoint.kv.Range = endpoint.maintenance.Status = drop_call
        assert await read_value(store, "key") == b"1"
        await store.close()


async def test_call_leaves_a_hung_leader_that_answers_probes_first(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_module, "PAGE_TIMEOUT_S", 20)

    async def call_later(call, *arguments, **options):
        await asyncio.sleep(0.05)
        return await call(*arguments, **options)

    with EtcdCluster(tmp_path, 3) as cluster:
        store, leader = cluster.open_store(), cluster.wait_for_leader()
        await store.commit([], [Put("key", b"1")])
        hung = store._endpoints[cluster.names.index(leader)]
        status = await hung.maintenance.Status(rpc.StatusRequest())
        for endpoint in store._endpoints:
            endpoint.maintenance.Status = partial(call_later, endpoint.maintenance.Status)
        hung.maintenance.Status = lambda *_, **__: asyncio.sleep(0, status)
        hung.kv.Range = lambda *_, **__: asyncio.Event().wait()
        cluster.pause_member(leader)
        assert await read_value(store, "key") == b"1"
        assert (await store._search_route()).endpoint is not hung
        await store.close()


async def test_idle_watch_leaves_a_member_that_answers_only_progress_requests(
    etcd_cluster, prefix, monkeypatch
):
    store = etcd_cluster.open_store()
    revision = await store.commit([], [Put(prefix, b"")])
    watch = store.watch_range(prefix, prefix + "\0", revision - 1)
    await anext(watch)
    monkeypatch.setattr(etcd_module, "WATCH_TIMEOUT_S", 1)
    for endpoint in store._endpoints:
        endpoint.kv.Range = lambda *_, **__: asyncio.Event().wait()
    with pytest.raises(WatchInterruptedError):
        await asyncio.wait_for(anext(watch), 10)
    await store.close()


async def test_watch_from_a_compacted_revision_is_interrupted(etcd_cluster, prefix):
    store = etcd_cluster.open_store()
    revisions = [await store.commit([], [Put(prefix, b"")]) for _ in range(3)]
    etcd_cluster.call_member(etcd_cluster.names[0], "kv/compaction", {"revision": revisions[-1]})
    with pytest.raises(WatchInterruptedError, match="compacted"):
        await anext(store.watch_range(prefix, prefix + "\0", revisions[0]))
    await store.close()


async def test_unreachable_store_fails_with_its_addresses(etcd_cluster):
    address = reserve_address()
    store = EtcdStore([address], etcd_cluster.tls)
    calls = [read_value(store, "key"), store.commit([], []), anext(store.watch_range("a", "b", 1))]
    for error in await asyncio.gather(*calls, return_exceptions=True):
        assert isinstance(error, StoreUnavailableError)
        assert address in str(error)
    await store.close()
