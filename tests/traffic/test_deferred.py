import asyncio
from functools import partial

from spotmesh.sim.traffic.deferred import MAX_PENDING_COUNT, DeferredQueue
from tests.support.data_plane import wait_until


async def test_full_queue_runs_its_oldest_callback_and_the_rest_follow_in_order():
    queue, indexes = DeferredQueue(), []
    callback_count = MAX_PENDING_COUNT + 2
    for index in range(callback_count):
        queue.add_callback(partial(indexes.append, index))
    assert indexes == [0, 1]
    await wait_until(lambda: len(indexes) >= callback_count)
    assert indexes == list(range(callback_count))


async def test_failing_callback_does_not_stop_the_queue():
    errors, indexes = [], []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context["exception"]))
    queue = DeferredQueue()
    queue.add_callback(indexes.pop)
    queue.add_callback(partial(indexes.append, 1))
    await wait_until(lambda: indexes == [1])
    assert [type(error) for error in errors] == [IndexError]
