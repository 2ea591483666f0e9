"""The sleeping engine on a loop whose clock skips every wait."""

import asyncio
import json
import math
import selectors
import subprocess
import sys

import pytest

from spotmesh.protocol.frames import Start, decode_chunks
from spotmesh.sim.engine import SleepingEngine
from spotmesh.sim.records.engine_log import HEADER, RECORD, EngineEvent, compute_request_key
from tests.support.recorded_run import create_scenario
from tests.support.scripted_router import generate_reference_tokens

SPEC = create_scenario().replica


class SkippingSelector(selectors.DefaultSelector):
    time = 0.0

    def select(self, timeout=None):
        self.time += timeout
        return []


class RecordedGeneration:
    def __init__(self, loop, request):
        self.request = request
        self.text = ""
        self.token_times = []
        self.ending = None
        self._loop = loop

    def add_chunks(self, chunks, token_count):
        assert self.ending is None
        assert chunks.count(b"\n") == token_count
        self.text += decode_chunks(chunks)
        self.token_times += [self._loop.time()] * token_count

    def finish(self, *arguments):
        assert self.ending is None
        self.ending = arguments

    respond = cut = finish


class Replica:
    def __init__(self, log_file, load_time_s=0.0):
        self.selector = SkippingSelector()
        self.loop = asyncio.SelectorEventLoop(self.selector)
        self.loop.time = lambda: self.selector.time
        self.errors = []
        self.loop.set_exception_handler(lambda _, context: self.errors.append(context))
        self.log_file = log_file
        self.engine = SleepingEngine(SPEC, log_file, load_time_s)

    def run(self, awaitable):
        return self.loop.run_until_complete(awaitable)

    def advance(self, duration_s):
        self.run(asyncio.sleep(duration_s))

    def call(self, function, *arguments):
        self.loop.call_soon(function, *arguments)
        self.advance(0)

    def start(self, body=None, endpoint="completions", *, max_tokens=31, **fields):
        body = {"prompt": "abcd", "max_tokens": max_tokens} if body is None else body
        encoded = body if isinstance(body, bytes) else json.dumps(body).encode()
        generation = RecordedGeneration(self.loop, Start(1, "id", endpoint, encoded, 1, "c", 0, **fields))
        self.call(self.engine.start, generation)
        return generation

    def read_log(self):
        data = self.log_file.read_bytes()
        return HEADER.unpack_from(data)[0], list(RECORD.iter_unpack(data[HEADER.size :]))


@pytest.fixture
def replica(tmp_path):
    replica = Replica(tmp_path / "engine.bin")
    replica.run(replica.engine.wait_until_ready())
    yield replica
    replica.run(replica.engine.close())
    replica.loop.close()
    assert replica.errors == []


def test_answer_has_the_specified_tokens_and_timing(replica):
    generation = replica.start({"prompt": "é" * 199, "max_tokens": 31})
    replica.advance(2)
    assert generation.text == "".join(generate_reference_tokens("é" * 199, 31))
    assert generation.ending == ("length", 100, 31)
    assert generation.token_times == pytest.approx([0.3 + index / 30 for index in range(31)], abs=0.002)


def test_chat_prompt_joins_all_contents_and_max_tokens_defaults_to_16(replica):
    messages = [{"content": "ab"}, {"content": None}, {"content": [{"type": "text", "text": "cde"}]}]
    generation = replica.start({"messages": messages}, "chat")
    replica.advance(2)
    assert generation.text == "".join(generate_reference_tokens("abcde", 16))
    assert generation.ending == ("length", 2, 16)


@pytest.mark.parametrize("prefix_count", [1, 30, 31])
def test_continuation_gives_the_same_answer_and_usage(replica, prefix_count):
    tokens = list(generate_reference_tokens("abcd", 31))
    generation = replica.start(
        prefix="".join(tokens[:prefix_count]), prefix_token_count=prefix_count, is_resume=True
    )
    replica.advance(2)
    assert generation.text == "".join(tokens[prefix_count:])
    assert generation.ending == ("length", 1, 31)


@pytest.mark.parametrize(
    "body", [b"{", b"\xff", b'{"prompt":"\xff"}', {}, {"prompt": [1]}, {"prompt": "a", "max_tokens": 0}]
)
def test_unreadable_body_gets_400(replica, body):
    generation = replica.start(body)
    replica.advance(0)
    assert generation.ending[0] == 400
    assert json.loads(generation.ending[1])["error"]["message"]


def test_prefill_is_a_queue_and_first_tokens_do_not_wait_for_a_step(replica):
    generations = [replica.start({"prompt": "a" * length}) for length in (2000, 44, 444)]
    replica.advance(2)
    assert [item.token_times[0] for item in generations] == pytest.approx([0.7, 0.711, 0.822], abs=0.002)
    assert all(item.token_times[1] - item.token_times[0] >= 1 / 30 - 0.002 for item in generations)


@pytest.mark.parametrize(("stream_count", "tokens_per_s"), [(10, 30), (15, 20)])
def test_streams_above_the_rating_share_the_speed(replica, stream_count, tokens_per_s):
    generations = [replica.start(max_tokens=1000) for _ in range(stream_count)]
    replica.advance(10.2)
    assert [len(item.token_times) for item in generations] == pytest.approx(
        [tokens_per_s * 10] * stream_count, abs=2
    )
    assert replica.engine.is_healthy


def test_health_check_stops_above_one_and_a_half_times_the_rating(replica):
    generations = [replica.start() for _ in range(16)]
    assert not replica.engine.is_healthy
    replica.call(replica.engine.cancel, generations[0])
    assert replica.engine.is_healthy


def test_ten_seconds_above_twice_the_rating_crash_the_engine_and_it_reloads(replica):
    generations = [replica.start(max_tokens=1000) for _ in range(21)]
    replica.advance(9)
    replica.call(replica.engine.cancel, generations[0])
    replica.start(max_tokens=1000)
    replica.run(replica.engine.wait_until_failed())
    assert replica.loop.time() == pytest.approx(19)
    rejected = replica.start()
    replica.run(replica.engine.wait_until_ready())
    assert replica.loop.time() == pytest.approx(19 + SPEC.load_time_s)
    assert rejected.ending == ("engine_failure",)
    assert generations[1].token_times[-1] <= 19
    generation = replica.start()
    replica.advance(2)
    assert generation.ending == ("length", 1, 31)


@pytest.mark.parametrize(("speed", "token_count"), [(0.0, 0), (0.2, 60)])
def test_slow_engine_looks_healthy_and_recovers(replica, speed, token_count):
    generation = replica.start(max_tokens=200)
    replica.advance(1)
    earlier_count = len(generation.token_times)
    replica.call(replica.engine.set_speed, speed)
    replica.advance(10)
    assert len(generation.token_times) - earlier_count == pytest.approx(token_count, abs=1)
    assert replica.engine.is_healthy
    replica.call(replica.engine.set_speed, 1.0)
    replica.advance(6)
    assert generation.text == "".join(generate_reference_tokens("abcd", 200))


@pytest.mark.parametrize(("delay_s", "token_count"), [(0.3, 9), (20.0, 16)])
def test_late_timer_catches_up_but_a_paused_process_does_not(replica, delay_s, token_count):
    generation = replica.start(max_tokens=1000)
    replica.advance(1)
    earlier_count = len(generation.token_times)
    replica.selector.time += delay_s
    replica.advance(0.001)
    assert len(generation.token_times) - earlier_count == pytest.approx(token_count, abs=1)
    assert generation.text == "".join(generate_reference_tokens("abcd", len(generation.token_times)))


@pytest.mark.parametrize("delay_s", [0.1, 0.5])
def test_cancelled_generation_gets_no_further_call_and_the_engine_goes_idle(replica, delay_s):
    generation = replica.start()
    replica.advance(delay_s)
    replica.call(replica.engine.cancel, generation)
    text = generation.text
    replica.advance(2)
    assert (generation.text, generation.ending) == (text, None)
    assert not [timer for timer in replica.loop._scheduled if not timer.cancelled()]


def test_log_is_exact_without_closing_the_engine(replica):
    generations = [replica.start(), replica.start(is_resume=True)]
    replica.advance(0.7)
    replica.call(replica.engine.cancel, generations[0])
    token_count, records = replica.read_log()
    assert token_count == sum(len(item.token_times) for item in generations) > 0
    request_key = compute_request_key("id")
    assert [(record[0], record[2]) for record in records] == [
        (EngineEvent.LOAD, 0),
        (EngineEvent.READY, 0),
        (EngineEvent.START, request_key),
        (EngineEvent.RESUME, request_key),
        (EngineEvent.CANCEL, request_key),
    ]


def test_failed_load_never_ends(tmp_path):
    replica = Replica(tmp_path / "engine.bin", math.inf)
    with pytest.raises(TimeoutError):
        replica.run(asyncio.wait_for(replica.engine.wait_until_ready(), 10_000))
    replica.run(replica.engine.close())
    replica.loop.close()


def test_engine_does_not_import_numpy():
    code = "import sys, spotmesh.sim.engine; sys.exit('numpy' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
