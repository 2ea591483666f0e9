"""An exception or a large reply in one stream affects no other stream, link or replica."""

import asyncio
import json
import random
import tracemalloc

import msgspec
import openai
import pytest

from spotmesh.agent.engine import TokenCounts
from spotmesh.agent.http_engine import client
from spotmesh.agent.http_engine.relay import StreamRelay
from spotmesh.agent.http_engine.replies import parse_reply
from spotmesh.agent.session import WorkerSession
from spotmesh.agent.streams import outbox
from spotmesh.protocol.frames import AgentFrame, Finish, Fragment, Response
from spotmesh.runtime import link
from tests.agent.admission.test_bounds import create_replica, create_start
from tests.agent.http_engine.harness import CHAT_BODY, open_engine, run_generation
from tests.support.data_plane import MODEL, read_text, start_data_plane, wait_until
from tests.support.scripted_engine import ScriptedEngine

STREAM_BODY = b'{"model": "m", "prompt": "hello", "stream": true}'


def raise_defect(*arguments):
    raise ZeroDivisionError


def start_streams(tmp_path, count):
    replica, frames = create_replica(tmp_path), []
    session = WorkerSession(replica, frames.append)
    for stream_id in range(count):
        start = create_start(stream_id, is_resume=True)
        session.start_stream(msgspec.structs.replace(start, body=STREAM_BODY, accepts_fragments=True))
    return session, replica.engine.generations[:], frames


def join_fragments(frames):
    buffers = {}
    for frame in frames:
        if not any(isinstance(message, Fragment) for message in frame.messages):
            yield frame
            continue
        (fragment,) = frame.messages
        buffers[fragment.stream_id] = buffers.get(fragment.stream_id, b"") + fragment.data
        if fragment.is_last:
            yield msgspec.msgpack.decode(buffers.pop(fragment.stream_id), type=AgentFrame)


async def test_body_that_the_agent_cannot_decode_ends_only_its_stream(tmp_path):
    replica, frames = create_replica(tmp_path), []
    session = WorkerSession(replica, frames.append)
    session.start_stream(create_start(1, is_resume=True))
    body = b'{"model": "m", "prompt": "a", "x": %b}' % (b"[" * 100_000 + b"]" * 100_000)
    session.start_stream(msgspec.structs.replace(create_start(2, is_resume=True), body=body))
    session.outbox.flush()
    messages = [(type(message), message.stream_id) for frame in frames for message in frame.messages]
    assert (messages, replica.stream_count) == ([(Response, 2)], 1)


async def test_exception_at_the_start_closes_no_link_and_reaches_no_other_replica(tmp_path):
    engines = [ScriptedEngine(), ScriptedEngine()]
    async with start_data_plane(tmp_path, engines=engines) as plane:
        links = list(plane.worker.dispatcher.balancer.links)
        for engine in engines:
            engine.start = lambda generation, start=engine.start: (
                start if generation.request.request_id == "probe" else raise_defect
            )(generation)
        with pytest.raises(openai.InternalServerError, match="ZeroDivisionError"):
            await plane.open_stream()
        assert all(each.is_open for each in links)
        assert sum(handle.replica.start_counts.total() for handle in plane.replicas) == 1


async def test_exception_in_mid_answer_is_not_a_failure_of_the_engine(monkeypatch):
    async with open_engine() as (_, engine):
        monkeypatch.setattr(StreamRelay, "finish_answer", raise_defect)
        _, outcome = await run_generation(engine, CHAT_BODY)
    assert outcome[0] == 500 and outcome[1]["error"]["code"] == "agent_error"


async def test_reply_larger_than_a_frame_arrives_whole_beside_another_stream(tmp_path, monkeypatch):
    monkeypatch.setattr(link, "MAX_FRAME_BYTES", 2 << 20)
    text, engine = random.Random(1).randbytes(2 << 20).hex(), ScriptedEngine()
    async with start_data_plane(
        tmp_path, engines=[engine], replica={"first_token_s": 30}, ttft_target_s=90
    ) as plane:
        other = asyncio.create_task(plane.open_stream())
        await wait_until(lambda: engine.generations)
        large = asyncio.create_task(
            plane.client.chat.completions.create(model=MODEL, messages=CHAT_BODY["messages"])
        )
        await wait_until(lambda: len(engine.generations) == 2)
        engine.generations[1].generation.finish(json.dumps({"id": text}).encode(), TokenCounts(1, 1, None))
        is_whole = (await asyncio.wait_for(large, 20)).id == text
        engine.generations[0].add_text("other")
        engine.generations[0].finish()
        assert (is_whole, await read_text(await other), len(engine.requests)) == (True, "other", 2)


@pytest.mark.parametrize("seed", range(5))
async def test_frames_are_bounded_and_each_streams_output_stays_in_order(tmp_path, seed):
    rng, (session, generations, frames) = random.Random(seed), start_streams(tmp_path, 4)
    expected_texts, texts = [""] * 4, [""] * 4
    for _ in range(40):
        index, text = rng.randrange(4), rng.choice("abcdef") * rng.choice([1, 1, 400_000, 1_200_000])
        expected_texts[index] += text
        generations[index].add_text(text)
        session.outbox.set_paused(rng.random() < 0.5)
        await asyncio.sleep(rng.choice([0, 0.001]))
    for generation in generations:
        generation.finish()
    session.outbox.flush()
    session.outbox.set_paused(False)
    await wait_until(lambda: not session.outbox.backlog.queues)
    assert max(len(msgspec.msgpack.encode(frame)) for frame in frames) < (1 << 20) + 1000
    whole_ids = []
    for frame in join_fragments(frames):
        for stream_id, output in zip(frame.stream_ids, frame.outputs, strict=True):
            events = [json.loads(line[6:]) for line in output.splitlines() if line.startswith(b"data: ")]
            texts[stream_id] += "".join(event["choices"][0]["text"] for event in events)
        finished_ids = [message.stream_id for message in frame.messages if isinstance(message, Finish)]
        whole_ids += [index for index in finished_ids if texts[index] == expected_texts[index]]
    assert sorted(whole_ids) == [0, 1, 2, 3]


async def test_stream_that_outpaces_its_link_ends_and_does_not_delay_the_others(tmp_path, monkeypatch):
    monkeypatch.setattr(outbox, "MAX_REPLY_BYTES", 4 << 20)
    session, (large, small), frames = start_streams(tmp_path, 2)
    session.outbox.set_paused(True)
    for _ in range(3):
        large.add_text("a" * 1_200_000)
        small.add_text("b")
        session.outbox.flush()
    assert [stream_id for frame in frames for stream_id in frame.stream_ids] == [1, 1, 1]
    assert list(session.generations) == [1]


async def test_reply_over_the_limit_is_an_error_of_its_request(monkeypatch):
    async with open_engine(answer="a" * 20_000) as (_, engine):
        monkeypatch.setattr(client, "MAX_REPLY_BYTES", 10_000)
        _, (status, body) = await run_generation(engine, CHAT_BODY | {"stream": False, "logprobs": True})
    assert (status, body["error"]["code"]) == (400, "reply_too_large")


def test_log_probabilities_of_a_large_reply_pass_through_without_being_decoded():
    logprobs = {"content": [{"token": "é", "logprob": -1.5, "bytes": [195, 169]}] * 10_000}
    body = msgspec.json.encode({"choices": [{"finish_reason": "stop", "logprobs": logprobs}] * 4})
    tracemalloc.start()
    fields, reply = parse_reply(body)
    peak_size = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_size < len(body)
    assert (msgspec.json.encode(fields), reply.choices[3].finish_reason) == (body, "stop")


async def test_flush_that_was_scheduled_before_the_link_closed_does_nothing(tmp_path):
    frames = []
    session = WorkerSession(create_replica(tmp_path), frames.append)
    session.close()
    session.outbox.flush()
    assert frames == []
