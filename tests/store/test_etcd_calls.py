"""A call runs in its caller's task, because each iteration of a busy event loop takes long."""

import asyncio

import pytest
from aetcd import rpc

from spotmesh.store.base import StoreUnavailableError


@pytest.fixture
async def store(etcd_cluster):
    store = etcd_cluster.open_store()
    yield store
    await store.close()


async def start_commit(store, receive_response):
    """Return the task of a commit that has been sent, and whose call awaits receive_response()."""
    is_sent = asyncio.Event()

    async def send_transaction(*_, **__):
        is_sent.set()
        return await receive_response()

    store._endpoints[0].kv.Txn = send_transaction
    commit = asyncio.create_task(store.commit([], []))
    await asyncio.wait_for(is_sent.wait(), 60)
    return commit


async def test_commit_returns_in_the_iteration_after_its_response(store):
    response = asyncio.Future()
    commit = await start_commit(store, lambda: response)
    response.set_result(rpc.TxnResponse(header={"revision": 7}, succeeded=True))
    await asyncio.sleep(0)
    assert commit.done()
    assert commit.result() == 7


async def test_call_that_grpc_cancels_fails_without_cancelling_its_caller(store):
    response = asyncio.Future()
    commit = await start_commit(store, lambda: response)
    response.cancel()
    with pytest.raises(StoreUnavailableError):
        await commit


async def test_cancellation_survives_a_call_that_raises_another_error(store):
    async def replace_cancellation():
        try:
            await asyncio.Future()
        except asyncio.CancelledError:
            raise asyncio.InvalidStateError("the call has finished") from None

    commit = await start_commit(store, replace_cancellation)
    commit.cancel()
    await asyncio.wait([commit])
    assert commit.cancelled()
