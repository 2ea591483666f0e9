"""The judge accepts the usage that real routers and agents report after a continuation and later moves."""

import pytest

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
        assert client.list_events()[-1]["usage"]["completion_tokens"] < TOKEN_COUNT


@pytest.mark.parametrize(
    ("first_count", "later_count", "expected_count"), [(8, 0, 8), (0, 11, 0), (None, 11, 10)]
)
async def test_move_does_not_change_a_continuations_cached_tokens(
    tmp_path, first_count, later_count, expected_count
):
    counts = [(9, 0), (10, first_count), (12, later_count)]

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
