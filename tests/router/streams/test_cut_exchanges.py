"""A transport's connection may close at any moment, and no other stream may notice."""

import copy

from spotmesh.router.streams.stream import State
from tests.support.data_plane import wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import NO_STALL_OPTIONS, ScriptedEngine

FIELDS = {"prompt": "hello", "max_tokens": 100, "stream": True}


async def test_reconnect_that_closes_before_its_head_with_queued_output_ends(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as pair:
        client = ManualClient(FIELDS)
        first_exchange = client.start_exchange(pair.first)
        (generation,) = await wait_until(lambda: engine.generations)
        for text in ("one ", "two ", "three "):
            generation.add_text(text)
            await wait_until(lambda text=text: client.text.endswith(text))
        dispatcher = pair.second.dispatcher
        dispatcher._heartbeats.run_tick = dispatcher.send_queue.add_sender = lambda *_: None
        dispatcher._send_overdue_heads = lambda _: None
        second_exchange = copy.deepcopy(client).start_exchange(pair.second)
        await wait_until(lambda: dispatcher.counters.totals["replays"] or first_exchange.done())
        (stream,), (link,) = dispatcher.streams, dispatcher.links
        generation.add_text("four")
        await wait_until(lambda: link._queued_outputs)
        stream._connection.close()
        assert (stream.state, link.streams, dispatcher.streams) == (State.ENDED, {}, set())
        await second_exchange
        await wait_until(lambda: pair.plane.replicas[0].replica.answers.generations)
