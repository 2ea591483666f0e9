"""How long and how much an agent retains, in simulated time."""

import json

import pytest

from spotmesh.agent.session import WorkerSession
from spotmesh.agent.streams import retention
from spotmesh.agent.streams.endings import ENDING_RETENTION_S
from spotmesh.protocol.envelope import RECONNECT_TIMEOUT_S, SILENCE_TIMEOUT_S
from spotmesh.protocol.frames import (
    RECONNECT_GRACE_S,
    RETENTION_S,
    Attach,
    Attached,
    Cut,
    Finish,
    Start,
)
from spotmesh.protocol.load import Workload
from tests.support.simulated_data_plane import simulate_data_plane

SWEEP_S = 2 * retention.SWEEP_INTERVAL_S


class Worker:
    def __init__(self, plane):
        self.plane, self.frames = plane, []
        self.session = WorkerSession(plane.replicas[0], self.frames.append)

    def start_answer(self, handle, token_count, **fields):
        body = {
            "model": "m",
            "messages": [{"role": "user", "content": "a"}],
            "max_tokens": token_count,
            "stream": True,
        }
        stream_id = len(self.session.generations) + 1
        start = Start(
            stream_id, "id", "chat", json.dumps(body | fields).encode(), Workload(1, "committed"), "c", 0
        )
        start.handle, start.is_streaming = handle, fields.get("stream", True)
        self.session.start_stream(start)

    def attach_answer(self, handle, attach_number=1, offset=0, is_recent=False):
        self.frames.clear()
        self.session.attach_stream(Attach(100 + attach_number, handle, offset, attach_number, is_recent))
        self.plane.loop.run_for(0.01)
        return self.list_messages()[0]

    def list_messages(self):
        return [message for frame in self.frames for message in frame.messages]


@pytest.fixture
def plane(tmp_path):
    with simulate_data_plane(tmp_path, 1, rated_streams=4) as plane:
        yield plane


@pytest.mark.parametrize("is_worker_lost", [True, False])
@pytest.mark.parametrize(
    ("kind", "is_busy", "grace_s"),
    [
        ("text", False, RETENTION_S),
        ("text", True, RECONNECT_GRACE_S),
        ("reply", True, RECONNECT_GRACE_S),
        ("sealed", True, RETENTION_S),
        ("private", True, RECONNECT_GRACE_S),
    ],
)
def test_answer_without_a_client_generates_only_for_its_grace_period(
    plane, is_worker_lost, kind, is_busy, grace_s
):
    worker, other_worker, replica = Worker(plane), Worker(plane), plane.replicas[0]
    worker.start_answer(b"a", 20_000, stream=kind != "reply", include_reasoning=kind != "private")
    if kind == "sealed":
        worker.session.generations[1].seal()
    for _ in range(3 * is_busy):
        other_worker.start_answer(b"", 20_000)
    plane.loop.run_for(retention.CURSOR_DELIVERY_S + 0.1)
    worker.session.close() if is_worker_lost else worker.session.detach_stream(1, is_worker_lost=False)
    plane.loop.run_for(grace_s - 0.1)
    assert replica.stream_count == 1 + 3 * is_busy
    plane.loop.run_for(SWEEP_S)
    assert (replica.stream_count, len(replica.answers), replica.answers.size) == (3 * is_busy, 0, 0)


@pytest.mark.parametrize(
    ("age_s", "is_resume", "is_sealed", "is_attached", "is_stopped"),
    [
        (0.5, False, False, False, True),
        (0.5, False, True, False, True),
        (0.5, False, True, True, False),
        (10, True, False, False, True),
        (10, True, False, True, False),
        (10, True, True, False, False),
    ],
)
def test_answer_stops_soon_if_its_client_may_have_closed_without_its_cursor(
    plane, age_s, is_resume, is_sealed, is_attached, is_stopped
):
    worker = Worker(plane)
    worker.start_answer(b"a", 20_000)
    generation = worker.session.generations[1]
    generation.request.is_resume = is_resume
    if is_sealed:
        generation.seal()
    plane.loop.run_for(age_s)
    if is_attached:
        worker.attach_answer(b"a")
    worker.session.detach_stream(generation.request.stream_id, is_worker_lost=False)
    plane.loop.run_for(RECONNECT_GRACE_S + SWEEP_S)
    assert plane.replicas[0].stream_count == (not is_stopped)


def test_moved_answer_without_a_stream_keeps_generating_for_an_absent_client(plane):
    worker = Worker(plane)
    worker.start_answer(b"a", 20_000, stream=False)
    worker.session.generations[1].request.is_resume = True
    plane.loop.run_for(10)
    worker.session.detach_stream(1, is_worker_lost=False)
    plane.loop.run_for(RECONNECT_GRACE_S + SWEEP_S)
    assert plane.replicas[0].stream_count == 1


def test_attach_ends_the_grace_period(plane):
    worker, other_worker = Worker(plane), Worker(plane)
    worker.start_answer(b"a", 2000)
    worker.session.close()
    other_worker.attach_answer(b"a")
    plane.loop.run_for(25)
    assert other_worker.list_messages()[-1].completion_tokens == 2000


def test_handover_ends_the_answers_that_have_no_worker(plane):
    worker, replica = Worker(plane), plane.replicas[0]
    worker.start_answer(b"a", 2000)
    worker.session.close()
    replica.cut_streams("handover")
    assert (replica.stream_count, len(replica.answers)) == (0, 0)


def test_finished_answer_expires_after_the_retention(plane):
    worker, answers = Worker(plane), plane.replicas[0].answers
    worker.start_answer(b"a", 5)
    plane.loop.run_for(RETENTION_S)
    assert isinstance(worker.attach_answer(b"a"), Attached) and isinstance(worker.list_messages()[1], Finish)
    assert worker.attach_answer(b"a", 2, offset=1 << 20) == Cut(102, "expired")
    plane.loop.run_for(SWEEP_S)
    assert (worker.attach_answer(b"a", 3), answers.size) == (Cut(103, "expired"), 0)


def test_finished_answer_outlasts_the_reconnect_timeout_but_delays_a_drain_less(plane):
    worker, answers = Worker(plane), plane.replicas[0].answers
    worker.start_answer(b"a", 5)
    plane.loop.run_for(retention.DRAIN_RETENTION_S)
    assert answers.delays_drain
    plane.loop.run_for(RECONNECT_TIMEOUT_S + 8 * SILENCE_TIMEOUT_S - retention.DRAIN_RETENTION_S)
    assert isinstance(worker.attach_answer(b"a"), Attached) and not answers.delays_drain


def test_answer_that_no_worker_could_commit_may_be_continued_after_the_retention(plane):
    worker, other_worker = Worker(plane), Worker(plane)
    worker.start_answer(b"a", 50)
    worker.session.close()
    plane.loop.run_for(RETENTION_S + 2 * SWEEP_S)
    assert other_worker.attach_answer(b"a").cause == "not_retained"


def test_memory_cap_evicts_finished_answers_before_running_ones(plane):
    worker, answers = Worker(plane), plane.replicas[0].answers
    answers._max_bytes = 40_000
    for handle, token_count in ((b"long", 2000), (b"old", 5), (b"new", 10)):
        worker.start_answer(handle, token_count)
    plane.loop.run_for(0.5)
    assert len(answers) == 3
    sizes = []
    while len(answers) > 1:
        plane.loop.run_for(retention.SWEEP_INTERVAL_S)
        sizes.append(answers.size)
    assert [worker.attach_answer(handle).cause for handle in (b"old", b"new")] == ["not_retained"] * 2
    while len(answers):
        plane.loop.run_for(retention.SWEEP_INTERVAL_S)
        sizes.append(answers.size)
    assert max(sizes) <= 40_000 and answers.size == 0
    assert worker.list_messages()[-1].completion_tokens == 2000


def test_cancelled_answer_is_discarded_although_it_has_finished(plane):
    worker, answers = Worker(plane), plane.replicas[0].answers
    worker.start_answer(b"a", 5)
    plane.loop.run_for(1)
    answers.abandon_answer(b"a")
    assert (worker.attach_answer(b"a", is_recent=True).cause, len(answers), answers.size) == ("expired", 0, 0)


def test_hidden_reasoning_reaches_no_client_through_the_transcript(plane):
    worker = Worker(plane)
    worker.start_answer(b"a", 20, reasoning_effort="low", include_reasoning=False)
    plane.loop.run_for(1)
    attached = worker.attach_answer(b"a")
    assert b"reasoning" in attached.transcript and b"reasoning" not in attached.output


def test_cursor_allows_one_first_continuation_and_only_of_an_answer_that_the_service_lost(plane):
    worker, replica = Worker(plane), plane.replicas[0]
    for handle in (b"cancelled", b"lost", b"lost long ago", b"lost before a slow reconnect"):
        worker.start_answer(handle, 2000)
    replica.answers.abandon_answer(b"cancelled")
    replica.cut_streams("engine_failure")
    plane.loop.run_for(0.1)

    def list_causes(handle, is_recent):
        return [worker.attach_answer(handle, number, is_recent=is_recent).cause for number in (1, 2)]

    assert list_causes(b"lost", False) == list_causes(b"never arrived", True) == ["not_retained", "continued"]
    assert list_causes(b"cancelled", True) == ["expired"] * 2
    plane.loop.run_for(ENDING_RETENTION_S - 1)
    assert list_causes(b"lost before a slow reconnect", False) == ["not_retained", "continued"]
    plane.loop.run_for(1)
    assert list_causes(b"lost long ago", False) == ["expired"] * 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="cuts-1: an early reset looks like a cancellation"
)
def test_answer_that_cannot_move_survives_an_outage_at_its_start(plane):
    worker = Worker(plane)
    worker.start_answer(b"a", 20_000)
    worker.session.generations[1].seal()
    plane.loop.run_for(1)
    worker.session.detach_stream(1, is_worker_lost=False)
    plane.loop.run_for(6)
    assert isinstance(worker.attach_answer(b"a"), Attached)
