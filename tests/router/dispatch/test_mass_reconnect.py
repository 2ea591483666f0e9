"""The work of a router that takes over all streams of another."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from spotmesh.protocol.frames import Attach
from spotmesh.protocol.openai import parse_request
from spotmesh.router.dispatch import completion_api
from tests.support.data_plane import wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import ScriptedEngine

FIELDS = {"prompt": "hello", "max_tokens": 100, "stream": True}


async def begin_answers(pair, engine, clients):
    """Give each client "one " through the first router, and kill that router."""
    exchanges = [client.start_exchange(pair.first) for client in clients]
    await wait_until(lambda: len(engine.generations) == len(clients))
    for generation in engine.generations:
        generation.add_text("one ")
        generation.expect_silence()
    await wait_until(lambda: all(client.text for client in clients))
    pair.first.kill()
    await asyncio.gather(*exchanges)


async def test_reconnects_of_one_iteration_share_a_write_and_a_closed_one_is_left_out(tmp_path):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        clients = [ManualClient(FIELDS, f"id-{index}") for index in range(5)]
        await begin_answers(pair, engine, clients)
        dispatcher, deferred_calls = pair.second.dispatcher, []
        dispatcher.admission.poller.call_after_backlog = deferred_calls.append
        exchanges = [client.start_exchange(pair.second) for client in clients]
        await wait_until(lambda: len(deferred_calls) == len(clients))
        (link,) = dispatcher.links
        with patch.object(link, "send_together", wraps=link.send_together) as send_together:
            for call in deferred_calls:
                call()
            next(iter(dispatcher.reconnector.streams)).cut_exchange()
            await wait_until(lambda: link.streams)
        counts = [sum(isinstance(each, Attach) for each in call.args[0]) for call in send_together.mock_calls]
        assert list(filter(None, counts)) == [4]
        for generation in engine.generations:
            generation.finish()
        await asyncio.gather(*exchanges)
        assert sum(client.response.is_complete for client in clients) == 4
        assert {client.text for client in clients} == {"one "} and len(engine.requests) == len(clients)


@pytest.mark.parametrize(
    ("fields", "expected_parse_count"),
    [({"user": "alice", "service_tier": "flex"}, 0), ({"user": "a" * 20_000}, 1), ({"prompt": "a\ud83d"}, 1)],
    ids=["plain", "long user", "repaired body"],
)
async def test_reconnect_gets_the_original_request_usually_without_a_parse(
    tmp_path, fields, expected_parse_count
):
    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        client = ManualClient(FIELDS | {"prompt_cache_key": "conversation"} | fields)
        with patch.object(completion_api, "parse_request", wraps=parse_request) as parse:
            exchange = client.start_exchange(pair.first)
            (generation,) = await wait_until(lambda: engine.generations)
            (original,) = [stream.request for stream in pair.first.dispatcher.streams]
            await wait_until(lambda: client.response.cursor)
            pair.first.kill()
            await exchange
            exchange = client.start_exchange(pair.second)
            (stream,) = await wait_until(lambda: pair.second.dispatcher.streams)
        assert parse.call_count == 1 + expected_parse_count and original.affinity_key
        # Only the balancer's first decision reads these fields.
        unused = {"cache_key": "", "opening_count": 0, "read_wait_s": 0.0}
        assert replace(stream.request, **unused) == replace(original, **unused)
        generation.add_text("one")
        generation.finish()
        await exchange
        assert (client.response.is_complete, client.text) == (True, "one")
