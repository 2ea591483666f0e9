"""A defect in one stream's handling ends at most that stream, and never completes a wrong answer."""

import asyncio
import contextlib
import math
import time

import pytest

from spotmesh.agent.admission.capacity import Capacity
from spotmesh.agent.answer.output import AnswerOutput
from spotmesh.agent.session import WorkerSession
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.agent.streams.outbox import Outbox
from spotmesh.agent.streams.recorder import Recorder
from spotmesh.agent.streams.retention import AnswerStore
from spotmesh.protocol.frames import AgentFrame, Finish
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.dispatch.resumption import Resumer
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.receipt import ReceiptStream
from spotmesh.router.streams.resumable import ResumableStream
from spotmesh.router.streams.stream import Stream
from tests.support.counting_answers import CountingAnswers, RecordedCall, create_plain_client, start_neighbor
from tests.support.data_plane import wait_until
from tests.support.router_pair import start_router_pair
from tests.support.scripted_engine import NO_STALL_OPTIONS

VICTIM_ID = "victim"


class Scenario:
    """The victim lies between two plain streams of another key, in every batch."""

    def __init__(self, pair, answers):
        self.pair, self.answers, self.dispatcher = pair, answers, pair.first.dispatcher
        self.neighbors, self.victim = [], None

    async def start_calls(self, plain_client, victim_client, **fields):
        self.neighbors.append(start_neighbor(plain_client, "before"))
        await wait_until(self.answers.list_generations)
        self.victim = RecordedCall(victim_client, VICTIM_ID, **fields)
        await wait_until(lambda: len(self.answers.list_generations()) == 2 or self.victim.task.done())
        self.neighbors.append(start_neighbor(plain_client, "after"))
        await self.wait_for_generations()

    async def wait_for_generations(self):
        await wait_until(lambda: len(self.answers.list_generations()) == 3 - self.victim.task.done())

    async def add_tokens(self, count):
        for _ in range(count):
            self.answers.add_token()
            await wait_until(lambda: all(call.text == self.answers.text for call in self.neighbors))

    def get_victim_stream(self):
        return next((each for each in self.dispatcher.streams if each.request_id == VICTIM_ID.encode()), None)

    async def hand_over_streams(self):
        previous = self.pair.plane.replicas[-1]
        await self.pair.plane.add_replica(self.answers.create_engine())
        previous.agent._hand_over_streams()
        previous.replica.is_draining = True
        await self.wait_for_generations()

    async def kill_replica(self):
        previous = self.pair.plane.replicas[-1]
        await self.pair.plane.add_replica(self.answers.create_engine())
        previous.kill()
        await wait_until(lambda: not previous.replica.sessions)
        previous.replica.cut_streams("engine_failure")
        await self.wait_for_generations()

    async def cut_victim(self):
        if stream := self.get_victim_stream():
            stream._connection.close()
            await wait_until(lambda: self.victim.task.done() or self._is_victim_attached())

    def _is_victim_attached(self):
        return (stream := self.get_victim_stream()) and stream.link and not stream.is_awaiting_replica

    async def finish_calls(self):
        self.answers.finish()
        await asyncio.wait_for(asyncio.gather(*(call.task for call in (*self.neighbors, self.victim))), 60)
        expected = (self.answers.text, True, None)
        assert [(call.text, call.is_complete, call.error) for call in self.neighbors] == [expected] * 2
        if self.victim.is_complete:
            assert self.victim.text == self.answers.text
        else:
            assert self.victim.error and self.answers.text.startswith(self.victim.text)
        await wait_until(lambda: not self.dispatcher.streams)
        await wait_until(lambda: not any(link.streams for link in self.dispatcher.links))
        await wait_until(lambda: not any(each.replica.stream_count for each in self.pair.plane.replicas))
        assert not any(task.done() for task in self.pair.plane._tasks)


@contextlib.asynccontextmanager
async def start_scenario(directory, *, has_transport, **fields):
    answers = CountingAnswers()
    async with start_router_pair(directory, engines=[answers.create_engine()], **NO_STALL_OPTIONS) as pair:
        pair.urls = pair.urls[:1]
        async with create_plain_client(pair.plane.address) as plain_client, pair.create_client() as client:
            scenario = Scenario(pair, answers)
            await scenario.start_calls(plain_client, client if has_transport else plain_client, **fields)
            yield scenario
            await scenario.finish_calls()


def is_victim(value):
    request = getattr(getattr(value, "generation", value), "request", value)
    request_ids = (getattr(value, "request_id", None), getattr(request, "request_id", None))
    return VICTIM_ID in request_ids or VICTIM_ID.encode() in request_ids


def inject_exception(monkeypatch, owner, name, is_selected=is_victim):
    """The first call with a selected argument raises. Return a list that then has an element."""
    method, calls = getattr(owner, name), []

    def raise_once(*arguments, **options):
        if not calls and any(map(is_selected, arguments)):
            calls.append(name)
            raise ZeroDivisionError
        return method(*arguments, **options)

    monkeypatch.setattr(owner, name, raise_once)
    return calls


async def run_every_event(scenario):
    dispatcher = scenario.dispatcher
    dispatcher._send_overdue_heads(math.inf)
    dispatcher._handle_ledger_outage()
    await scenario.add_tokens(3)
    for _ in range(3):
        dispatcher._send_keep_alives()
        dispatcher._heartbeats._checked_at = dispatcher._heartbeats._renewal_at = 0.0
        dispatcher._heartbeats.run_tick(time.monotonic(), 0.1, 0.0)
    handle = scenario.pair.plane.replicas[-1]
    stalls = [(each.generation, 0.0) for each in scenario.answers.list_generations()]
    handle.replica.meter.list_stalls = lambda *_: stalls
    handle.agent._report_stalls(0.0)
    del handle.replica.meter.list_stalls
    handle.replica.answers._sweep_answers()
    await scenario.add_tokens(1)
    await scenario.cut_victim()
    await scenario.add_tokens(2)
    await scenario.hand_over_streams()
    await scenario.add_tokens(2)
    await scenario.kill_replica()
    await scenario.add_tokens(2)


ROUTER_SITES = [
    (ResumableStream, name)
    for name in [
        "attach",
        "attach_retained",
        "accept_replay",
        "write_output",
        "send_overdue_head",
        "send_keep_alive",
        "send_heartbeat",
        "renew_cursor_if_due",
        "handle_ledger_outage",
        "record_cut",
        "prepare_resume",
        "count_lost_replica",
        "log_event",
        "commit",
        "_handle_claim_verdict",
        "_send_head",
        "_count_end",
    ]
] + [
    (ReceiptStream, "_handle_commit_verdict"),
    (Resumer, "_start_resume"),
    (Balancer, "handle_start"),
    (Balancer, "handle_end"),
    (ReplicaLink, "start_stream"),
]
AGENT_SITES = [
    (WorkerSession, "start_stream"),
    (WorkerSession, "handle_first_token"),
    (WorkerSession, "handle_end"),
    (Capacity, "record_usage"),
    (AnswerStore, "add_answer"),
    (AnswerStore, "detach_answer"),
    (AnswerStore, "_move_answer"),
    (AnswerStore, "_update_size"),
    (AnswerStore, "_handle_end"),
    (ForwardedGeneration, "record_start"),
    (ForwardedGeneration, "report_stall"),
    (ForwardedGeneration, "cut"),
    (ForwardedGeneration, "finish"),
]


@pytest.mark.parametrize(
    ("owner", "name"), ROUTER_SITES + AGENT_SITES, ids=lambda value: getattr(value, "__name__", value)
)
async def test_exception_at_a_call_site_harms_no_other_stream(tmp_path, monkeypatch, owner, name):
    calls = inject_exception(monkeypatch, owner, name)
    async with start_scenario(tmp_path, has_transport=True) as scenario:
        await run_every_event(scenario)
    assert calls


@pytest.mark.parametrize("name", ["write_output", "send_keep_alive", "_handle_commit_verdict", "_count_end"])
async def test_exception_in_a_plain_stream_harms_no_other_stream(tmp_path, monkeypatch, name):
    calls = inject_exception(monkeypatch, Stream, name)
    async with start_scenario(tmp_path, has_transport=False) as scenario:
        scenario.dispatcher._send_overdue_heads(math.inf)
        await scenario.add_tokens(3)
    assert calls and not scenario.victim.is_complete


async def test_exception_in_a_direct_send_harms_no_other_stream(tmp_path):
    async with start_scenario(tmp_path, has_transport=False) as scenario:
        scenario.dispatcher._send_keep_alives = lambda: None
        await scenario.add_tokens(3)
        stream = scenario.get_victim_stream()
        stream.link._senders[stream.stream_id] = lambda data: 1 / 0
        await scenario.add_tokens(3)
    assert scenario.victim.error == "internal_error"


@pytest.mark.parametrize("is_last_token", [False, True])
@pytest.mark.parametrize(("owner", "has_transport"), [(AnswerOutput, False), (Recorder, True)])
async def test_exception_that_loses_output_in_a_flush_fails_only_its_stream(
    tmp_path, monkeypatch, owner, has_transport, is_last_token
):
    def lose_output(source):
        output = take_output(source)
        if source is victim_source:
            monkeypatch.undo()
            raise ZeroDivisionError
        return output

    take_output = owner.take_output
    async with start_scenario(tmp_path, has_transport=has_transport) as scenario:
        await scenario.add_tokens(3)
        victim_source = next(filter(is_victim, scenario.answers.list_generations())).generation._source
        monkeypatch.setattr(owner, "take_output", lose_output)
        if is_last_token:
            scenario.answers.add_token()
            scenario.answers.finish()
        else:
            await scenario.add_tokens(3)
    assert not scenario.victim.is_complete


def drop_in_router(monkeypatch, stream):
    def queue_outputs(outputs):
        if outputs.pop(stream_id, None):
            monkeypatch.undo()
        ReplicaLink._queue_outputs(link, outputs)

    link, stream_id = stream.link, stream.stream_id
    monkeypatch.setattr(link, "_queue_outputs", queue_outputs)


def drop_in_agent(monkeypatch, stream):
    def build_other_outputs(outbox, outputs, *arguments):
        outputs = list(outputs)
        if len(kept := [output for output in outputs if not is_victim(output[3])]) < len(outputs):
            monkeypatch.undo()
        return build_frame(outbox, kept, *arguments)

    build_frame = Outbox._build_frame
    monkeypatch.setattr(Outbox, "_build_frame", build_other_outputs)


@pytest.mark.parametrize("next_event", ["finish", "token", "hand_over_streams", "kill_replica", "cut_victim"])
@pytest.mark.parametrize("has_transport", [False, True])
@pytest.mark.parametrize("drop_chunk", [drop_in_router, drop_in_agent])
async def test_dropped_chunk_leaves_no_gap_in_any_answer(
    tmp_path, monkeypatch, caplog, drop_chunk, has_transport, next_event
):
    async with start_scenario(tmp_path, has_transport=has_transport) as scenario:
        scenario.dispatcher.admission.capacity.update = lambda *_, **__: None
        scenario.dispatcher.admission.capacity.flush_interval_s = 0.0
        scenario.dispatcher.set_flush_interval(0.0)
        await scenario.add_tokens(4)
        drop_chunk(monkeypatch, scenario.get_victim_stream())
        await scenario.add_tokens(1)
        if next_event not in ("finish", "token"):
            await getattr(scenario, next_event)()
        await scenario.add_tokens(0 if next_event == "finish" else 2)
    # A transport continues from its own text.
    assert scenario.victim.is_complete or not has_transport
    if next_event in ("finish", "token"):
        assert "but slot-0 reported" in caplog.text


async def test_reply_does_not_resume_from_a_transcript_with_a_gap(tmp_path):
    async with start_scenario(tmp_path, has_transport=False, stream=False) as scenario:
        await scenario.add_tokens(1)
        stream = scenario.get_victim_stream()
        await wait_until(lambda: stream.link.update_transcripts() or stream.transcript)
        stream.transcript.clear()
        await scenario.add_tokens(1)
        await scenario.hand_over_streams()
    assert scenario.victim.error == "internal_error"


async def test_answers_of_an_agent_that_reports_no_sizes_complete(tmp_path, monkeypatch):
    def remove_sizes(link, frame: AgentFrame):
        frame.output_sizes = frame.transcript_sizes = []
        for message in frame.messages:
            if isinstance(message, Finish):
                message.output_size = None
        handle_message(link, frame)

    handle_message = ReplicaLink.handle_message
    monkeypatch.setattr(ReplicaLink, "handle_message", remove_sizes)
    async with start_scenario(tmp_path, has_transport=True) as scenario:
        await run_every_event(scenario)
    assert scenario.victim.is_complete
