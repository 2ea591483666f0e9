"""Workers rarely run a full collection, so an ended stream and its prompt must be in no reference cycle."""

import asyncio
import gc

import pytest

from spotmesh.router.http.request_reader import HttpRequest
from spotmesh.router.streams.stream import Stream
from tests.router.dispatch.test_receipts import time_out_commits
from tests.support.data_plane import format_request, wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import ScriptedEngine


@pytest.fixture
def list_cyclic_requests():
    def list_garbage():
        gc.set_debug(gc.DEBUG_SAVEALL)
        gc.collect()
        return [each for each in gc.garbage if isinstance(each, Stream | HttpRequest)]

    # An earlier test's objects may lose their last reference during this one.
    gc.freeze()
    gc.disable()
    yield list_garbage
    gc.set_debug(0)
    gc.garbage.clear()
    gc.unfreeze()
    gc.enable()


def write_answer(generation):
    """The request's ID names its ending."""
    ending, is_resume = generation.request.request_id.partition(":")[0], generation.request.is_resume
    if ending == "rejected":
        generation.respond(400, b'{"error":{"message":"no"}}')
        return
    generation.add_text("a")
    if ending == "failed" or (ending == "moved" and not is_resume):
        generation.cut("unavailable")
    elif ending == "lost":
        generation.cut("not_resumable")
    elif ending != "open":
        generation.finish()


async def test_ended_streams_are_freed_without_the_collector(tmp_path, list_cyclic_requests):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine(write_answer)]) as pair:
        for is_streaming in (True, False):
            fields = {"prompt": "a", "stream": is_streaming}
            for ending in ("completed", "completed", "rejected", "failed", "moved", "lost"):
                await ManualClient(fields, f"{ending}:{is_streaming}").run_exchange(pair.first)
                headers = f"Idempotency-Key: {ending}:plain-{is_streaming}\r\n"
                await pair.plane.exchange(format_request(fields, headers=headers))

            client = ManualClient(fields, f"open:{is_streaming}")
            await client.run_exchange(pair.first, lambda client=client: client.response.cursor)
            exchange = client.start_exchange(pair.second)
            await wait_until(lambda: any(stream.is_served for stream in pair.second.dispatcher.streams))
            engine.generations[-1].finish()
            await exchange

            _, writer = await pair.plane.connect()
            writer.write(format_request(fields, headers=f"Idempotency-Key: open:plain-{is_streaming}\r\n"))
            await wait_until(lambda: pair.first.dispatcher.streams)
            writer.transport.abort()
            await wait_until(lambda: not pair.first.dispatcher.streams)
        time_out_commits(pair.first)
        await ManualClient({"prompt": "a"}, "completed:late").run_exchange(pair.first)
        await asyncio.sleep(0)
        assert list_cyclic_requests() == []
