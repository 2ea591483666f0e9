"""A transport's connection may close at any moment, and no other stream may notice."""

import asyncio
import copy
import random
from collections import Counter

import pytest

from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams import stream as stream_module
from spotmesh.router.streams.resumable import ResumableStream
from spotmesh.router.streams.stream import State, Stream
from tests.support.counting_answers import CountingAnswers, RecordedCall, create_plain_client, start_neighbor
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


EARLY_POINTS = ["admitted", "STREAMING", "queued"]
"""Every exchange reaches these while its answer runs."""
CUT_POINTS = [*EARLY_POINTS, "HOLDING", "replayed", "COMMITTING", "ENDED"]


class Cutter:
    """Closes each planned exchange once its stream has reached the plan's point."""

    def __init__(self, monkeypatch, plans):
        self.reached_points = set()
        self._plans, self._points, self._exchange_counts = plans, {}, Counter()
        self._add_hook(monkeypatch, Dispatcher, "add_stream", self._handle_admission)
        self._add_hook(monkeypatch, ReplicaLink, "_queue_outputs", self._handle_queued_outputs)
        self._add_hook(monkeypatch, Stream, "_move_to", lambda each, state: self._cut_soon(each, state.name))
        self._add_hook(monkeypatch, ResumableStream, "accept_replay", self._handle_replay)
        claim = Stream.claim

        def claim_without_verdict(stream, key):
            if self._points.get(stream) == "HOLDING":
                stream._is_claim_pending = True
            else:
                claim(stream, key)

        monkeypatch.setattr(Stream, "claim", claim_without_verdict)
        monkeypatch.setattr(stream_module, "CLAIM_TIMEOUT_S", 60)

    @property
    def has_early_cuts_left(self):
        """Stops at a plan's first other point, which the exchange may never reach."""
        points = [plan[self._exchange_counts[key] - 1 :][:1] for key, plan in self._plans.items()]
        return any(point and point[0] in EARLY_POINTS for point in points)

    def _add_hook(self, monkeypatch, owner, name, hook):
        method = getattr(owner, name)

        def call_with_hook(*arguments):
            if is_admission := name == "add_stream":
                hook(*arguments)
            method(*arguments)
            if not is_admission:
                hook(*arguments)

        monkeypatch.setattr(owner, name, call_with_hook)

    def _handle_admission(self, dispatcher, stream, link, key):
        request_id = stream.request_id.decode()
        if remaining_points := self._plans.get(request_id, [])[self._exchange_counts[request_id] :]:
            self._points[stream] = remaining_points[0]
        self._exchange_counts[request_id] += 1
        self._cut_soon(stream, "admitted")

    def _handle_replay(self, stream, attached):
        self._cut_soon(stream, "replayed")

    def _handle_queued_outputs(self, link, outputs):
        for stream in [link.streams[stream_id] for stream_id in outputs if stream_id in link.streams]:
            if self._take_cut(stream, "queued"):
                stream._connection.close()

    def _cut_soon(self, stream, point):
        if self._take_cut(stream, point):
            asyncio.get_running_loop().call_soon(stream._connection.close)

    def _take_cut(self, stream, point):
        if is_due := self._points.get(stream) == point:
            del self._points[stream]
            self.reached_points.add(point)
        return is_due


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("exchange_index", range(3))
async def test_cut_in_any_state_changes_no_answer(tmp_path, monkeypatch, caplog, exchange_index, seed):
    rng, answers = random.Random(seed), CountingAnswers()
    plans = {
        f"{point}-{index}": [*rng.choices(EARLY_POINTS, k=exchange_index), point]
        for index in range(3)
        for point in CUT_POINTS
    }
    cutter = Cutter(monkeypatch, plans)
    options = NO_STALL_OPTIONS | {"replica": NO_STALL_OPTIONS["replica"] | {"rated_streams": 200}}
    async with (
        start_router_pair(tmp_path, engines=[answers.create_engine()], **options) as pair,
        create_plain_client(pair.plane.address) as first_client,
        create_plain_client(pair.second.proxy.address) as second_client,
        pair.create_client() as client,
    ):
        calls = []
        for request_id in plans:
            calls.append(RecordedCall(client, request_id))
            calls.append(start_neighbor(rng.choice([first_client, second_client]), f"beside-{request_id}"))
        async with asyncio.timeout(60):
            while cutter.has_early_cuts_left or not all(call.text for call in calls):
                answers.add_token()
                await asyncio.sleep(0.02)
        answers.finish()
        await asyncio.wait_for(asyncio.gather(*(call.task for call in calls)), 60)
        assert {(call.text, call.is_complete, call.error) for call in calls} == {(answers.text, True, None)}
        assert not any(task.done() for task in pair.plane._tasks)
    assert cutter.reached_points >= set(CUT_POINTS) - {"HOLDING" if exchange_index else "replayed"}
    assert "failed with" not in caplog.text
