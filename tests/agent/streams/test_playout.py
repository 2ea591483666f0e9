"""An outbox and a worker's link in virtual time: one frame serves several flushes."""

import contextlib
import itertools
import random
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from benchmarks.goodput.loop import VirtualLoop
from spotmesh.agent.engine import TokenCounts
from spotmesh.agent.streams import outbox as outbox_module
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.agent.streams.outbox import MAX_PLAYOUT_STREAMS, Outbox
from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.frames import Stall, Start
from spotmesh.protocol.load import Workload
from spotmesh.router.directory import ReplicaEntry
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.scheduling.playout_buffer import TIMER_SLOT_S
from spotmesh.router.scheduling.send_queue import SendQueue
from tests.support.data_plane import create_config

TOKEN_INTERVAL_S, FLUSH_INTERVAL_S, MAX_PLAYOUT_S = 1 / 30, 2 / 30, 0.155
TOLERANCE_S = TIMER_SLOT_S + 0.002


class StallingLoop(VirtualLoop):
    """The callbacks of one process. Those that are due during its stall run at the stall's end, in order."""

    def __init__(self, loop):
        self._loop, self.stall = loop, (0.0, 0.0)

    def call_later(self, delay_s, callback, *arguments):
        due_at = self._loop.now + max(delay_s, 1e-6)
        if self.stall[0] <= due_at < self.stall[1]:
            due_at = self.stall[1] + (due_at - self.stall[0]) * 1e-6
        return self._loop.call_at(due_at, callback, *arguments)


class Answer:
    """Both ends of one stream: the engine's OutputSource, and the worker's Stream."""

    state = None
    isolate_errors = detach = contextlib.nullcontext

    def __init__(self, loop, stream_id):
        self.stream_id, self._loop = stream_id, loop
        self.generated, self.received, self.transcript = b"", b"", bytearray()
        self.write_times, self.entry_count, self._taken_size, self.is_complete = [], 0, 0, False

    def take_output(self):
        text, self._taken_size = self.generated[self._taken_size :], len(self.generated)
        return text, text

    def write_output(self, data, sent_size=None):
        if data:
            self.received += b"".join(data.split(b"\r\n")[1::2])
            self.write_times.append(self._loop.now)

    def commit(self, finish):
        self.is_complete = True

    def get_longest_gap_s(self):
        return max(later - earlier for earlier, later in itertools.pairwise(self.write_times))


class LinkPair:
    def __init__(self, loop, bounds, max_playout_s):
        self.loop, self.answers, self.frame_times = loop, [], []
        self.agent, self.worker = StallingLoop(loop), StallingLoop(loop)
        self.outbox, self.send_queue = Outbox(self._send_frame, lambda: None), SendQueue(TOKEN_INTERVAL_S)
        owner = Mock(bounds=bounds, send_queue=self.send_queue)
        self.link = ReplicaLink(owner, ReplicaEntry("slot", "r", "127.0.0.1:1"), 0.0)
        self.link.is_open, self.link.send = True, Mock()
        self.outbox._loop = self.agent
        self.send_queue._loop = self.send_queue.playout_clock._loop = self.worker
        self.set_flush_interval(FLUSH_INTERVAL_S, max_playout_s)

    def set_flush_interval(self, interval_s, max_playout_s=MAX_PLAYOUT_S):
        self.send_queue.flush_interval_s = interval_s
        self.outbox.set_flush_interval(interval_s, max_playout_s)

    def add_stream(self, token_times_s):
        self.answers.append(answer := Answer(self.loop, len(self.answers) + 1))
        self.link.streams[answer.stream_id] = answer
        start = Start(answer.stream_id, "id", "chat", b"", Workload(1), "completion", 0)
        meter = Mock(record_start=lambda *_: SimpleNamespace(token_count=0))
        generation = ForwardedGeneration(start, self.outbox, meter, Mock())
        answer.generation = generation
        generation.record_start(0.0)

        def emit_token(index):
            answer.generated += b"<%d>" % index
            generation.record_tokens(1, answer)
            if index == len(token_times_s) - 1:
                generation.finish(b"end", TokenCounts(1, 1, None))

        for index, time_s in enumerate(token_times_s):
            self.agent.call_later(time_s, emit_token, index)

    def add_steady_streams(self, start_times_s, token_count=60):
        for start_s in start_times_s:
            self.add_stream([start_s + index * TOKEN_INTERVAL_S for index in range(token_count)])

    def _send_frame(self, frame):
        self.frame_times.append(self.loop.now)
        self.worker.call_later(0.001, self.link.data_received, self._encode_frame(frame))

    def _encode_frame(self, frame):
        data = msgspec.msgpack.encode(frame)
        return len(data).to_bytes(4, "little") + data


@pytest.fixture
def create_pair(tmp_path, monkeypatch):
    monkeypatch.setattr(outbox_module, "_get_flush_phase_s", lambda: 0.0)
    bounds = derive_replica_bounds(create_config(tmp_path))
    with VirtualLoop(1000.0).activate() as loop:

        def create(max_playout_s=MAX_PLAYOUT_S):
            loop.run_until(int(loop.now) + 10)
            return LinkPair(loop, bounds, max_playout_s)

        yield create


@pytest.mark.parametrize(
    ("max_playout_s", "stream_count", "expected_count"),
    [(MAX_PLAYOUT_S, 6, 5), (0.0, 6, 15), (MAX_PLAYOUT_S, MAX_PLAYOUT_STREAMS + 1, 15)],
)
def test_steady_streams_share_few_frames_and_get_every_flush(
    create_pair, max_playout_s, stream_count, expected_count
):
    pair = create_pair(max_playout_s)
    start_s = pair.loop.now + 1.03
    pair.add_steady_streams([0.01 * index for index in range(stream_count)], token_count=90)
    pair.loop.run_until(start_s + 3)
    assert sum(start_s <= time_s < start_s + 1 for time_s in pair.frame_times) == expected_count
    for answer in pair.answers:
        assert sum(start_s <= time_s < start_s + 1 for time_s in answer.write_times) == 15
        assert answer.get_longest_gap_s() <= FLUSH_INTERVAL_S + TOLERANCE_S


@pytest.mark.parametrize("max_playout_s", [0.0, MAX_PLAYOUT_S])
def test_engine_may_batch_only_after_the_second_token_and_the_ramp(create_pair, max_playout_s):
    pair = create_pair(max_playout_s)
    pair.add_steady_streams([0.01], token_count=90)
    generation, start_s, values = pair.answers[0].generation, pair.loop.now + 0.011, []
    for index in range(60):
        pair.loop.run_until(start_s + index * TOKEN_INTERVAL_S)
        values.append(generation.needs_single_tokens)
    assert (values[0], values[1], values[-1]) == (True, max_playout_s > 0, False)


@pytest.mark.parametrize("process", ["agent", "worker"])
def test_gap_is_at_most_the_stall_and_one_interval_and_the_lead_returns(create_pair, process):
    for stall_ms in range(0, 700, 11):
        pair = create_pair()
        start_s = pair.loop.now
        getattr(pair, process).stall = (start_s + stall_ms / 1000, start_s + stall_ms / 1000 + 0.15)
        pair.add_steady_streams([0.01, 0.05, 0.3], token_count=90)
        pair.loop.run_until(start_s + 4)
        assert max(map(Answer.get_longest_gap_s, pair.answers)) <= 0.15 + FLUSH_INTERVAL_S + TOLERANCE_S
        assert sum(start_s + 1.53 <= time_s < start_s + 2.53 for time_s in pair.frame_times) == 5


@pytest.mark.parametrize("seed", range(60))
def test_client_gets_every_token_once_and_what_the_transcript_describes(create_pair, monkeypatch, seed):
    rng, pair = random.Random(seed), create_pair()
    monkeypatch.setattr(outbox_module, "MAX_SHARED_FRAME_BYTES", rng.choice([40, 1 << 20]))
    for process in pair.agent, pair.worker:
        process.stall = (stall_at := pair.loop.now + rng.uniform(0, 2), stall_at + rng.uniform(0, 0.4))
    for _ in range(rng.choice([2, 6, 2 * MAX_PLAYOUT_STREAMS])):
        gaps_s = rng.choices([0, 0.01, TOKEN_INTERVAL_S, 0.3], [3, 3, 20, 1], k=rng.randint(1, 70))
        pair.add_stream(list(itertools.accumulate(gaps_s, initial=rng.uniform(0, 1))))
    cancelled = []

    def cancel_stream():
        for answer in list(pair.link.streams.values())[:1]:
            pair.link.cancel_stream(answer)
            cancelled.append(answer)

    def send_urgent_message():
        pair.outbox.add_message(Stall(0, 0.0), is_urgent=True)

    pair.worker.call_later(rng.uniform(0, 2), cancel_stream)
    for _ in range(3):
        pair.agent.call_later(rng.uniform(0, 3), send_urgent_message)
        pair.agent.call_later(rng.uniform(0, 3), pair.set_flush_interval, rng.randrange(6) * TOKEN_INTERVAL_S)
    pair.loop.run_until(pair.loop.now + 20)
    for answer in pair.answers:
        if answer in cancelled:
            assert answer.received == answer.transcript == answer.generated[: len(answer.received)]
        else:
            assert (answer.received, answer.is_complete) == (answer.generated, True)
