"""The sleeping engine on a loop whose clock skips every wait."""

import asyncio
import math
import selectors
import subprocess
import sys

import pytest

from spotmesh.agent.answer.transcript import Entry, encode_entry
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.sim.engine import SleepingEngine
from spotmesh.sim.records.engine_log import HEADER, RECORD, EngineEvent, compute_request_key
from tests.support.recorded_generation import RecordedGeneration, assemble_message
from tests.support.recorded_run import create_scenario
from tests.support.scripted_router import generate_reference_tokens

SPEC = create_scenario().replica
MESSAGES = [{"role": "user", "content": "abcd"}]
TOOLS = [{"type": "function", "function": {"name": "write_file"}}]
KINDS = {
    "text": {"messages": MESSAGES},
    "stop": {"prompt": "abcd", "stop": ["\n\n###", "a!"]},
    "tools": {"messages": MESSAGES, "tools": TOOLS, "tool_choice": "auto"},
    "reasoning": {"messages": MESSAGES, "reasoning_effort": "low"},
}


class SkippingSelector(selectors.DefaultSelector):
    time = 0.0

    def select(self, timeout=None):
        self.time += timeout
        return []


class Replica:
    def __init__(self, log_file, load_time_s=0.0):
        self.selector = SkippingSelector()
        self.loop = asyncio.SelectorEventLoop(self.selector)
        self.loop.time = lambda: self.selector.time
        self.errors = []
        self.loop.set_exception_handler(lambda _, context: self.errors.append(context))
        self.log_file = log_file
        self.engine = SleepingEngine(SPEC, log_file, load_time_s, cache_tokens=1000)

    def run(self, awaitable):
        return self.loop.run_until_complete(awaitable)

    def advance(self, duration_s):
        self.run(asyncio.sleep(duration_s))

    def call(self, function, *arguments):
        self.loop.call_soon(function, *arguments)
        self.advance(0)

    def start(self, body=None, after=None, output_count=None, *, max_tokens=31, **fields):
        body = {"prompt": "abcd", "max_tokens": max_tokens} if body is None else body
        if isinstance(body, dict):
            body = {"stream": True, "stream_options": {"include_usage": True}} | body
        generation = RecordedGeneration(body, after, output_count, loop=self.loop, **fields)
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
    generation = replica.start({"messages": messages})
    replica.advance(2)
    assert generation.text == "".join(generate_reference_tokens("abcde", 16))
    assert generation.ending == ("length", 2, 16)


@pytest.mark.parametrize("max_tokens", [1, 2, 9])
@pytest.mark.parametrize("kind", KINDS)
def test_each_kind_labels_the_same_tokens_and_continues_after_any_output(replica, kind, max_tokens):
    tokens = list(generate_reference_tokens("abcd", max_tokens))
    first, second = "".join(tokens[: max_tokens // 2]), "".join(tokens[max_tokens // 2 :])
    expected = {"role": "assistant" * (kind != "stop"), "content": first + second}
    if kind == "tools":
        expected |= {
            "content": first,
            "tool_calls": [{"name": "write_file", "arguments": f'{{"text":"{second}"}}'}],
        }
    elif kind == "reasoning":
        expected |= {"reasoning_content": first, "content": second}
    body = KINDS[kind] | {"max_tokens": max_tokens}
    uncut = replica.start(body)
    replica.advance(2)
    assert "tool_calls" not in assemble_message(uncut.events)
    for count in range(len(uncut.outputs) + 1):
        resumed = replica.start(body, uncut, count)
        replica.advance(2)
        assert resumed.message == uncut.message == {name: value for name, value in expected.items() if value}
        assert (
            resumed.ending == uncut.ending == ("tool_calls" if kind == "tools" else "length", 1, max_tokens)
        )
        assert len(resumed.token_times) <= max_tokens - count


@pytest.mark.parametrize(("flush_interval_s", "batch_size"), [(0, 1), (2 / 30, 1), (0.1, 2), (1, 3)])
def test_tokens_are_batched_only_within_a_flush_and_the_answer_ends_on_time(
    replica, flush_interval_s, batch_size
):
    class FlushedGeneration(RecordedGeneration, ForwardedGeneration):
        received_at = 0.0

        @property
        def needs_single_tokens(self):
            return len(self.token_times) < 3

    FlushedGeneration.flush_interval_s = flush_interval_s
    generation = FlushedGeneration({"prompt": "abcd", "max_tokens": 31, "stream": True}, loop=replica.loop)
    replica.call(replica.engine.start, generation)
    replica.advance(2)
    times = generation.token_times
    assert generation.text == "".join(generate_reference_tokens("abcd", 31))
    assert max(map(times.count, times)) == batch_size
    assert [*times[:3], times[-1]] == pytest.approx([0.201, 0.234, 0.268, 1.201], abs=0.002)
    is_logged = EngineEvent.SLOW_FLUSH in [record[0] for record in replica.read_log()[1]]
    assert is_logged == (flush_interval_s > 0.2)


def test_late_timer_crosses_from_content_into_a_call(replica):
    body = KINDS["tools"] | {"max_tokens": 8}
    punctual = replica.start(body)
    replica.advance(2)
    late = replica.start(body)
    replica.advance(0.25)
    replica.selector.time += 0.4
    replica.advance(0.001)
    assert late.message == punctual.message
    assert [record[0] for record in replica.read_log()[1]].count(EngineEvent.CALL) == 2


def test_cached_prefix_shortens_the_prefill_and_shows_in_usage(replica):
    body = {"prompt": "a" * 1930, "max_tokens": 1}
    generations = [replica.start(body), replica.start(body)]
    replica.advance(2)
    assert [item.token_times[0] for item in generations] == pytest.approx([0.683, 0.686], abs=0.002)
    details = [item.marker[-1]["usage"]["prompt_tokens_details"] for item in generations]
    assert details == [{"cached_tokens": 0}, {"cached_tokens": 480}]


def test_cancelled_request_leaves_the_prefill_queue(replica):
    long, short = replica.start({"prompt": "a" * 40_000}), replica.start()
    replica.advance(1)
    replica.call(replica.engine.cancel, long)
    replica.advance(2)
    assert short.token_times[0] == pytest.approx(1.201, abs=0.002)


@pytest.mark.parametrize(
    "body", [b"{", b"\xff", b'{"prompt":"\xff"}', {}, {"prompt": [1]}, {"prompt": "a", "max_tokens": 0}]
)
def test_unreadable_body_gets_400(replica, body):
    generation = replica.start(body)
    replica.advance(0)
    status, reply = generation.outcome.result()
    assert status == 400 and reply["error"]["message"]


def test_prefill_is_a_queue_and_first_tokens_do_not_wait_for_a_step(replica):
    generations = [replica.start({"prompt": str(length)[-1] * length}) for length in (2000, 43, 444)]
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
    assert rejected.outcome.result() == "unavailable"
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
    assert (generation.text, generation.outcome.done()) == (text, False)
    assert not [timer for timer in replica.loop._scheduled if not timer.cancelled()]


def test_log_is_exact_without_closing_the_engine(replica):
    generations = [replica.start(), replica.start(is_resume=True)]
    replica.advance(0.7)
    replica.call(replica.engine.cancel, generations[0])
    token_count, records = replica.read_log()
    assert token_count == sum(len(item.token_times) for item in generations) > 0
    request_key = compute_request_key("request-1")
    assert [(record[0], record[2]) for record in records] == [
        (EngineEvent.LOAD, 0),
        (EngineEvent.READY, 0),
        (EngineEvent.START, request_key),
        (EngineEvent.RESUME, request_key),
        (EngineEvent.FIRST_TOKEN, request_key),
        (EngineEvent.FIRST_TOKEN, request_key),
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


@pytest.mark.parametrize(("token_count", "limit"), [(1, 50), (9, 50), (9, 9), (9, 4)])
@pytest.mark.parametrize("kind", KINDS)
def test_hidden_length_ends_the_answer_also_after_a_resume(replica, kind, token_count, limit):
    expected_count = min(token_count, limit)
    revealed = replica.start(KINDS[kind] | {"max_tokens": expected_count})
    length = {"token_count": token_count, "prompt_bytes": 4}
    body = KINDS[kind] | {"max_tokens": limit, "simulated_answer": length}
    uncut = replica.start(body)
    replica.advance(2)
    finish_reason = "tool_calls" if kind == "tools" else "stop" if token_count < limit else "length"
    for count in range(len(uncut.outputs) + 1):
        resumed = replica.start(body, uncut, count)
        replica.advance(2)
        assert resumed.message == uncut.message == revealed.message
        assert resumed.ending == uncut.ending == (finish_reason, 1, expected_count)


def test_prefix_of_an_engine_without_running_counts_is_counted_again(replica):
    tokens = list(generate_reference_tokens("abcd", 31))
    cut = replica.start()
    replica.advance(2)
    cut.outputs = [(b"", encode_entry(Entry(1, "".join(tokens[:10]), prompt_tokens=1, lacks_counts=True)))]
    resumed = replica.start(after=cut)
    replica.advance(2)
    assert resumed.message["content"] == "".join(tokens[10:])
    assert resumed.ending == ("length", 1, 31)


def test_requests_wait_in_order_for_kv_memory_and_running_streams_grow_past_it(replica):
    engine = replica.engine
    engine.kv_capacity_tokens = 120
    first, cancelled, large, small = (
        replica.start({"prompt": f"{prompt_tokens:4}" * prompt_tokens, "max_tokens": 31})
        for prompt_tokens in (100, 110, 50, 1)
    )
    assert (engine.kv_used_tokens, engine.waiting_count) == (100, 3)
    replica.call(engine.cancel, cancelled)
    replica.advance(1.28)
    assert (engine.kv_used_tokens, engine.waiting_count) == (130, 2)
    replica.advance(3)
    assert first.token_times[-1] == pytest.approx(1.3, abs=0.003)
    assert [large.token_times[0], small.token_times[0]] == pytest.approx([1.55, 1.551], abs=0.003)
    assert (engine.kv_used_tokens, engine.waiting_count, cancelled.token_times) == (0, 0, [])
    waits_s = [wait_s for kind, _, _, wait_s in replica.read_log()[1] if kind == EngineEvent.KV_WAIT]
    assert waits_s == pytest.approx([1.3, 1.35], abs=0.003)


def test_cancelled_stream_frees_its_kv_memory_at_once(replica):
    replica.engine.kv_capacity_tokens = 20
    running = replica.start(KINDS["reasoning"] | {"max_tokens": 100})
    replica.advance(1)
    waiting = replica.start({"prompt": "abcd" * 20, "max_tokens": 1})
    replica.call(replica.engine.cancel, running)
    assert replica.engine.kv_used_tokens == 20
    replica.advance(1)
    assert waiting.ending == ("length", 20, 1)


def test_log_has_the_stalls_of_the_process_and_the_slowdown_of_each_answer(replica):
    replica.start()
    replica.advance(0.5)
    replica.selector.time += 0.3
    replica.advance(0.1)
    replica.call(replica.engine.set_speed, 0.5)
    replica.advance(2)
    delays_s = {kind: delay_s for kind, _, _, delay_s in replica.read_log()[1]}
    assert delays_s[EngineEvent.STALL] == pytest.approx(0.3, abs=0.04)
    assert delays_s[EngineEvent.FINISH] == pytest.approx(0.3, abs=0.01)
