"""A stream that passes through unread resumes if the engine repeats the events that the client has."""

import pytest

from spotmesh.agent.answer import event_replay
from tests.http_engine.fidelity import build_body, check_every_cut, open_server, run_attempts
from tests.http_engine.harness import CHAT_BODY, open_engine, run_generation
from tests.support.model_server import build_event, format_events

BODY = CHAT_BODY | {"n": 2, "seed": 1}


def format_choices(order, texts=("abc", "xyz")):
    """Each character of texts is an event. order holds the index of each event's choice."""
    iterators = [iter(text) for text in texts]
    events = [build_event({"content": next(iterators[index])}, index=index) for index in order]
    return 200, format_events([*events, *(build_event({}, "stop", index) for index in range(2)), "[DONE]"])


def get_texts(generation):
    choices = [event["choices"][0] for event in generation.events]
    return [
        "".join(each["delta"]["content"] for each in choices if each["index"] == index) for index in (0, 1)
    ]


@pytest.mark.parametrize("output_count", range(1, 7))
async def test_choices_are_whole_after_two_cuts_although_they_interleave_differently(output_count):
    async with open_engine() as (server, engine):
        generation = None
        for order in ([0, 1, 0, 1, 0, 1], [1, 1, 1, 0, 0, 0], [0, 0, 1, 1, 1, 0]):
            server.scripted_reply, output_count = format_choices(order), output_count + (order[1] == 0)
            generation, outcome = await run_generation(engine, BODY, generation, output_count)
            assert (outcome, get_texts(generation)) == ("finished", ["abc", "xyz"])
    assert (generation.is_pinned, generation.is_sealed) == (True, False)


@pytest.mark.parametrize(("order", "texts"), [([0, 1, 0, 1], ("ab", "xq")), ([0, 1, 0], ("ab", "x"))])
async def test_replay_that_differs_or_ends_early_is_an_error(order, texts):
    async with open_engine() as (server, engine):
        server.scripted_reply = format_choices([0, 1, 0, 1, 0, 1])
        cut, _ = await run_generation(engine, BODY)
        server.scripted_reply = format_choices(order, texts)
        resumed, outcome = await run_generation(engine, BODY, cut, 4)
    assert (outcome, get_texts(resumed)) == ("not_resumable", ["ab", "xy"])


async def test_transcript_of_events_and_one_of_text_never_resume_each_other():
    async with open_engine() as (_, engine):
        for first, second in [(BODY, CHAT_BODY), (CHAT_BODY, BODY)]:
            cut, _ = await run_generation(engine, first)
            assert (await run_generation(engine, second, cut, 2))[1] == "not_resumable"


async def test_stream_with_too_many_events_is_sealed(monkeypatch):
    monkeypatch.setattr(event_replay, "MAX_EVENT_COUNT", 3)
    async with open_server(is_vllm=True, script="a b c d e") as (_, engine):
        assert (await run_attempts(engine, "chat", build_body("chat", logprobs=True, seed=1))).is_sealed


@pytest.mark.parametrize("is_vllm", [False, True])
async def test_log_probabilities_resume_after_any_cut(is_vllm):
    async with open_server(is_vllm=is_vllm, script="<think>a\n</think>So it<call>run {}</call>") as (
        server,
        engine,
    ):
        await check_every_cut(server, engine, "chat", build_body("chat", logprobs=True, temperature=0))


async def test_replay_gets_no_limit_that_the_server_rejected_for_the_first_attempt():
    options = {"script": "a b c d", "max_model_len": 55, "engine_options": {"max_tokens": 50}}
    async with open_server(is_vllm=True, **options) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", logprobs=True, seed=1))
