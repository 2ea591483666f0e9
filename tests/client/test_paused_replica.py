"""A client reconnects while the only replica that can deliver its answer is paused."""

import asyncio

from tests.client.test_fetch import join_text
from tests.client.test_partial_partition import cut_streams
from tests.client.test_transport import LONG_TIMEOUTS, REQUEST
from tests.support.data_plane import wait_until
from tests.support.router_pair import start_router_pair
from tests.support.scripted_engine import ScriptedEngine

PAUSED_RECONNECT_COUNT = 5


async def pause_until_reconnects(pair, replica, fetching):
    """Cut the client's connection, and resume the replica after more refusals than would end a call."""
    reconnectors = [router.dispatcher.reconnector for router in (pair.first, pair.second)]

    def has_enough_reconnects():
        numbers = [stream.reconnect.attach_number for stream in seen_streams]
        return fetching.done() or max(numbers, default=0) > PAUSED_RECONNECT_COUNT

    seen_streams = []
    for reconnector in reconnectors:

        def attach_stream(stream, entry, attach=reconnector.attach_stream):
            seen_streams.append(stream)
            attach(stream, entry)

        reconnector.attach_stream = attach_stream
    replica.proxy.is_forwarding.clear()
    cut_streams(pair.first)
    await wait_until(has_enough_reconnects)
    replica.proxy.is_forwarding.set()


async def read_stream(pair, texts):
    async with (
        pair.create_client(**LONG_TIMEOUTS) as client,
        client.stream("POST", "/v1/chat/completions", json=REQUEST | {"stream": True}) as reply,
    ):
        async for text in reply.aiter_text():
            texts.append(text)
        return {"status": reply.status_code, "text": "".join(texts)}


async def test_answer_that_cannot_move_arrives_after_the_pause(tmp_path, monkeypatch):
    def write_answer(generation):
        if generation.request.transcript:
            generation.cut("not_resumable")
        else:
            generation.add_text("one")

    monkeypatch.setattr("spotmesh.agent.streams.retention.RECONNECT_GRACE_S", 1000)
    engines = [ScriptedEngine(write_answer), ScriptedEngine(write_answer)]
    async with start_router_pair(tmp_path, engines=engines) as pair:
        texts = []
        fetching = asyncio.create_task(read_stream(pair, texts))
        # Until the client has output, the answer may start again on the other replica.
        await wait_until(lambda: "one" in "".join(texts))
        (generation,) = engines[0].generations or engines[1].generations
        await pause_until_reconnects(pair, pair.plane.get_busy_replica(), fetching)
        generation.finish()
        assert join_text(await fetching) == "one"
