"""The judge accepts the usage that real routers and agents report after a continuation and later moves."""

import unittest.mock

import pytest

from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.protocol.frames import Start
from spotmesh.protocol.load import Workload
from spotmesh.sim.records.history import Outcome
from spotmesh.sim.traffic.exchange import count_tokens
from spotmesh.sim.traffic.judge import ExpectedAnswer, Flag, Kind, judge_response
from spotmesh.sim.traffic.requests import _KIND_FIELDS
from tests.support.data_plane import wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import ScriptedEngine

TOKEN_COUNT = 400
FIELDS = {
    "messages": [{"role": "user", "content": "hello"}],
    "max_tokens": TOKEN_COUNT,
    "stream": True,
    "stream_options": {"include_usage": True},
}


@pytest.mark.parametrize("kind", [Kind.TEXT, Kind.REASONING])
@pytest.mark.parametrize("faults", [("both", "client", "replica"), ("replica", "both", "both")])
async def test_usage_after_a_continuation_and_further_faults_is_judged_correct(tmp_path, kind, faults):
    """A fault ends the client's connection, the replica, or both."""
    async with start_router_pair(tmp_path, 4) as pair:
        client = ManualClient(FIELDS | _KIND_FIELDS[kind], path="/v1/chat/completions")
        exchange, held_counts, replicas = client.start_exchange(pair.first), (), list(pair.plane.replicas)
        for fault in faults:
            min_count = count_tokens(client.events) + 15
            await wait_until(lambda min_count=min_count: count_tokens(client.events) > min_count)
            replica = next(each for each in replicas if each.replica.stream_count)
            if fault != "replica":
                next(iter(pair.first.dispatcher.streams)).cut_exchange()
            if fault != "client":
                replica.kill()
                replicas.remove(replica)
            if fault != "replica":
                await exchange
                held_counts += (count_tokens(client.events),)
                exchange = client.start_exchange(pair.first)
        await exchange
        expected = ExpectedAnswer(b"hello", TOKEN_COUNT, is_chat=True, is_streaming=True, kind=kind)
        judgement = judge_response(200, client.events, Outcome.CLEAN_END, expected, held_counts)
        assert judgement[:2] == (Outcome.COMPLETE, Flag.MARKED_COMPLETE)
        assert client.list_events()[-1]["usage"]["completion_tokens"] == TOKEN_COUNT


@pytest.mark.parametrize(
    ("first_count", "later_count", "expected_count"), [(8, 0, 8), (0, 11, 0), (None, 11, 10)]
)
async def test_move_does_not_change_a_continuations_cached_tokens(
    tmp_path, first_count, later_count, expected_count
):
    counts = [(10, 0), (11, first_count), (12, later_count)]

    def write_answer(generation):
        generation.answer.plan_from_text()
        generation.answer.record_prompt(*counts.pop(0))
        generation.add_text(" one")
        if not counts:
            generation.finish()

    async with start_router_pair(tmp_path, engines=[ScriptedEngine(write_answer) for _ in counts]) as pair:
        client = ManualClient(FIELDS, path="/v1/chat/completions")
        await client.run_exchange(pair.first, lambda: b"one" in client.events)
        pair.first.kill()
        (first_replica := pair.plane.get_busy_replica()).kill()
        exchange = client.start_exchange(pair.second)
        await wait_until(lambda: client.events.count(b"one") == 2)
        next(
            each for each in pair.plane.replicas if each.replica.stream_count and each is not first_replica
        ).kill()
        await exchange
    usage = client.list_events()[-1]["usage"]
    assert (usage["prompt_tokens"], usage["prompt_tokens_details"]["cached_tokens"]) == (10, expected_count)


@pytest.mark.parametrize("changes_router", [False, True])
async def test_cached_tokens_survive_moves_although_the_transcript_lacks_them(tmp_path, changes_router):
    cached_counts = [4, 0, 8]

    def write_answer(generation):
        generation.answer.plan_from_text()
        if len(cached_counts) == 3:
            generation.answer.save_cached_tokens(cached_counts[0])
        cached_count = cached_counts.pop(0)
        generation.answer.record_prompt(12 - len(cached_counts), None if cached_counts else cached_count)
        generation.add_text(" one")
        if not cached_counts:
            generation.finish()

    engines = [ScriptedEngine(write_answer) for _ in cached_counts]
    async with start_router_pair(tmp_path, engines=engines) as pair:
        client, router = ManualClient(FIELDS, path="/v1/chat/completions"), pair.first
        if changes_router:
            await client.run_exchange(router, lambda: b"one" in client.events)
            router.kill()
            router = pair.second
        exchange, replicas = client.start_exchange(router), list(pair.plane.replicas)
        await wait_until(lambda: not changes_router or router.dispatcher.counters.totals["replays"])
        for text_count in (1, 2):
            await wait_until(lambda text_count=text_count: client.events.count(b"one") == text_count)
            replicas.remove(replica := next(each for each in replicas if each.replica.stream_count))
            replica.kill()
        await exchange
    assert client.list_events()[-1]["usage"]["prompt_tokens_details"] == {"cached_tokens": 4}


def test_agent_sends_prompt_details_only_to_a_worker_that_decodes_them():
    for first_details, expected_count in [(None, 0), (b"", 1)]:
        start = Start(1, "id", "chat", b"{}", Workload(1), "id", 0, first_prompt_details=first_details)
        outbox = unittest.mock.Mock()
        ForwardedGeneration(start, outbox, None, None).save_prompt_details(b'{"cached_tokens":1}')
        assert outbox.send_messages.call_count == expected_count
