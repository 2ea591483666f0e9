import json

import pytest

from spotmesh.agent.answer.transcript import decode_transcript
from tests.agent.http_engine.harness import CHAT_BODY, open_engine, run_generation
from tests.support.model_server import ANSWER, build_event, format_events

IDENTITY = {"id": "cmpl-1", "created": 1234, "model": "coder"}
ROLE_EVENT = build_event({"role": "assistant", "content": None})
TEXT_EVENT = build_event({"content": "Hi"})
USAGE = {"prompt_tokens": 7, "completion_tokens": 2, "total_tokens": 9}
USAGE["prompt_tokens_details"] = {"cached_tokens": 4, "a": 1}
USAGE_EVENT = build_event({}) | {"choices": [], "usage": USAGE, "timings": {"prompt_ms": 3}}


def build_call_event(index, **function):
    return build_event({"tool_calls": [{"index": index, "id": f"call-{index}", "function": function}]})


def build_ending(finish_reason="stop"):
    return [build_event({}, finish_reason), USAGE_EVENT, "[DONE]"]


CALL_EVENTS = [
    build_call_event(0, name="f", arguments="{"),
    build_call_event(1, name="g"),
    build_call_event(0, arguments="}"),
    build_call_event(1, arguments="[]"),
]
CALLS = [{"name": "f", "arguments": "{}"}, {"name": "g", "arguments": "[]"}]


async def relay_reply(status, reply, body=CHAT_BODY, **options):
    async with open_engine(**options) as (server, engine):
        server.scripted_reply = (status, format_events(reply) if isinstance(reply, list) else reply)
        return await run_generation(engine, body)


async def test_unknown_request_fields_reach_the_server():
    body = CHAT_BODY | {"top_k": 5, "chat_template_kwargs": {"a": [1.5, None, "é"]}, "seed": 2**63 - 1}
    async with open_engine() as (server, engine):
        await run_generation(engine, body)
    assert server.requests == [
        body | {"stream_options": {"include_usage": True, "continuous_usage_stats": True}}
    ]


@pytest.mark.parametrize(
    "ending",
    [
        build_ending("abort"),
        build_ending("error"),
        build_ending("server_interrupted"),
        [{"error": {"message": "engine died", "code": 500}}, "[DONE]"],
        [build_event({}, "stop"), {"object": "error", "message": "engine died"}, "[DONE]"],
        [build_event({}, "stop"), USAGE_EVENT],
        ["[DONE]"],
        ["{not json"],
        [{"choices": "text"}],
        [build_event({"content": ["a"]}), *build_ending()],
    ],
)
async def test_abort_that_looks_like_success_is_a_cut(ending):
    """vLLM issue 57082: a shutdown ends streams with status 200, finish_reason abort and [DONE]."""
    generation, outcome = await relay_reply(200, [TEXT_EVENT, *ending])
    assert (outcome, generation.text, generation.is_sealed) == ("engine_failure", "Hi", False)


async def test_finish_reason_eos_completes():
    generation, _ = await relay_reply(200, [TEXT_EVENT, *build_ending("eos")])
    assert generation.ending == ("eos", 7, 2)


async def test_finish_and_usage_events_keep_their_unknown_fields():
    finish_event = build_event({"content": "!"}, "stop", system_fingerprint="x", extra=1)
    generation, _ = await relay_reply(200, [ROLE_EVENT, TEXT_EVENT, finish_event, USAGE_EVENT, "[DONE]"])
    assert (generation.text, generation.counts) == ("Hi!", (7, 2, 4))
    *_, finish, usage = generation.marker
    assert finish.items() >= {"system_fingerprint": "x", "extra": 1}.items()
    assert usage.items() >= (USAGE_EVENT | IDENTITY).items()
    assert all(event.items() >= IDENTITY.items() for event in generation.events + generation.marker)


async def test_usage_is_withheld_from_a_client_that_did_not_ask():
    async with open_engine() as (_, engine):
        generation, _ = await run_generation(engine, CHAT_BODY | {"stream_options": None})
    assert not any("usage" in event for event in generation.events + generation.marker)


@pytest.mark.parametrize(
    "events", [[], [TEXT_EVENT], [build_event({"reasoning": "Hm"}), TEXT_EVENT], CALL_EVENTS]
)
async def test_role_is_sent_once_and_first(events):
    """llama.cpp repeats the role in each event of prefill progress."""
    generation, _ = await relay_reply(200, [ROLE_EVENT, ROLE_EVENT, *events, *build_ending()])
    assert generation.message["role"] == "assistant"
    assert "role" in (generation.events + generation.marker)[0]["choices"][0]["delta"]


async def test_calls_and_later_text_wait_for_the_marker_but_count_as_progress():
    events = [TEXT_EVENT, *CALL_EVENTS, build_event({"content": " there"}), *build_ending("tool_calls")]
    generation, _ = await relay_reply(200, events)
    assert [event["choices"][0]["delta"] for event in generation.events] == [
        {"role": "assistant", "content": "Hi"}
    ]
    assert generation.message == {"role": "assistant", "content": "Hi there", "tool_calls": CALLS}
    assert generation.marker[1]["choices"][0]["delta"]["tool_calls"][0]["id"] == "call-0"
    assert (len(generation.token_times), generation.is_sealed) == (6, False)


async def test_live_arguments_arrive_at_once_and_are_never_continued():
    async with open_engine(withhold=()) as (server, engine):
        server.scripted_reply = (200, format_events([TEXT_EVENT, *CALL_EVENTS]))
        cut, _ = await run_generation(engine, CHAT_BODY)
        assert (cut.message["tool_calls"], cut.is_sealed) == (CALLS, True)
        assert (await run_generation(engine, CHAT_BODY, cut))[1] == "not_resumable"


async def test_unknown_event_fields_reach_the_client_without_sealing():
    generation, _ = await relay_reply(200, [build_event({"content": "a"}, citations=[1]), *build_ending()])
    assert (generation.events[0]["citations"], generation.is_sealed) == ([1], False)


async def test_comments_pings_and_prefill_progress_are_activity_and_not_output(caplog):
    progress = build_event(
        {"role": "assistant"}, prompt_progress={"processed": 5}, timings={"predicted_n": 0}
    )
    reply = b": ping\n\nevent: ping\ndata: alive\n\ndata:\n\n" + format_events([progress])
    generation, _ = await relay_reply(200, reply, has_timings=True)
    assert generation.activity_count and (generation.outputs, generation.token_times) == ([], [])
    assert "ended before" in caplog.text


async def test_event_of_twenty_megabytes_arrives_whole():
    text = "x" * 20_000_000
    generation, _ = await relay_reply(200, [build_event({"content": text}), *build_ending()])
    assert len(generation.text) == len(text)


async def test_answer_with_two_choices_is_whole_only_when_both_have_finished():
    """Dynamo pull request 7930: such answers must end in an explicit error when they are cut."""
    body = CHAT_BODY | {"n": 2}
    events = [
        build_event({"content": "a"}, index=1),
        build_event({}, "stop"),
        build_event({"content": "b"}, index=1),
    ]
    generation, outcome = await relay_reply(200, [*events, "[DONE]"], body)
    assert (outcome, generation.is_sealed) == ("engine_failure", True)
    generation, _ = await relay_reply(
        200, [*events, build_event({}, "length", index=1), USAGE_EVENT, "[DONE]"], body
    )
    assert generation.events == [events[0] | IDENTITY, events[2] | IDENTITY]
    assert [event["choices"][0]["finish_reason"] for event in generation.marker[:2]] == ["stop", "length"]
    assert generation.marker[2] == USAGE_EVENT | IDENTITY


async def test_non_streaming_reply_is_assembled_from_a_stream_that_shows_progress():
    events = [ROLE_EVENT, build_event({"reasoning": "Hm\n"}), *CALL_EVENTS, *build_ending("tool_calls")]
    generation, _ = await relay_reply(200, events, CHAT_BODY | {"stream": False}, withhold=())
    reply = json.loads(generation.end)
    assert (generation.events, len(generation.token_times)) == ([], 5)
    assert reply.items() >= (IDENTITY | {"object": "chat.completion", "usage": USAGE}).items()
    calls = [{"id": f"call-{index}", "function": call} for index, call in enumerate(CALLS)]
    message = {"role": "assistant", "content": None, "reasoning": "Hm\n", "tool_calls": calls}
    assert reply["choices"] == [
        {"index": 0, "message": message, "logprobs": None, "finish_reason": "tool_calls"}
    ]


async def test_non_streaming_reply_with_logprobs_passes_through_whole():
    async with open_engine() as (server, engine):
        generation, _ = await run_generation(engine, CHAT_BODY | {"stream": False, "logprobs": True})
    reply = json.loads(generation.end)
    assert reply["choices"][0]["message"]["content"] == ANSWER and reply.items() >= IDENTITY.items()
    assert generation.is_silent and not server.requests[0]["stream"]


@pytest.mark.parametrize("finish_reason", ["abort", None])
async def test_unfinished_non_streaming_reply_is_a_cut(finish_reason):
    reply = {"choices": [{"message": {"content": "Hi"}, "finish_reason": finish_reason}]}
    _, outcome = await relay_reply(200, json.dumps(reply).encode(), CHAT_BODY | {"stream": False, "n": 2})
    assert outcome == "engine_failure"


@pytest.mark.parametrize(
    ("status", "reply"),
    [
        (400, b'{"error": {"message": "too long"}}'),
        (400, b'{"object": "error", "message": "too long"}'),
        (400, b"too long"),
        (200, [{"error": {"message": "too long", "code": 400}}, "[DONE]"]),
        (200, [ROLE_EVENT, {"error": {"message": "too long", "code": "400"}}]),
        (200, [{"error": {"message": "too long", "type": "invalid_request_error", "code": "too_long"}}]),
        (200, b'event: error\ndata: {"message": "too long", "code": 400}\n\n'),
    ],
)
async def test_rejection_reaches_the_client_in_openais_error_shape(status, reply):
    _, (relayed_status, body) = await relay_reply(status, reply)
    assert (relayed_status, body["error"]["message"]) == (400, "too long")


@pytest.mark.parametrize(
    ("status", "reply"),
    [
        (500, b'{"error": {"message": "secret reason"}}'),
        (500, b"secret reason"),
        (200, [{"error": {"message": "secret reason", "code": "bad_grammar"}}]),
        (200, [{"error": "secret reason"}]),
        (200, [TEXT_EVENT, {"error": {"message": "secret reason", "code": 400}}]),
    ],
)
async def test_engines_reason_for_a_failure_goes_to_the_router_and_not_to_the_log(status, reply, caplog):
    generation, outcome = await relay_reply(status, reply)
    assert (outcome, generation.cut_message) == ("engine_failure", "secret reason")
    assert "cutting a stream" in caplog.text and "secret" not in caplog.text


@pytest.mark.parametrize("status", [401, 429, 503])
async def test_status_that_blames_the_replica_is_not_held_against_the_request(status):
    assert (await relay_reply(status, b"busy"))[1] == "unavailable"


async def test_counts_in_llama_cpps_prefill_progress_belong_to_an_earlier_request():
    stale = {"cache_n": 1, "prompt_n": 20, "predicted_n": 33}
    events = [
        build_event({"role": "assistant"}, prompt_progress={"processed": 0}, timings=stale),
        build_event({"content": "Hi"}, timings={"cache_n": 4, "prompt_n": 3, "predicted_n": 1}),
    ]
    generation, _ = await relay_reply(200, events, has_timings=True)
    prefix = decode_transcript(generation.outputs[0][1])
    assert (prefix.prompt_tokens, prefix.token_count) == (7, 1)


@pytest.mark.parametrize("stream", [True, False])
async def test_relayed_chat_has_no_reasoning_that_the_client_excluded(stream):
    deltas = [
        {},
        {"reasoning_content": "secret"},
        {"reasoning_details": [{"text": "secret"}]},
        {"content": "So"},
    ]
    choices = [{"delta": delta, "logprobs": {"token": delta.get("content", "secret")}} for delta in deltas]
    events = [{"choices": [choice]} for choice in choices] + [build_event({}, "stop"), "[DONE]"]
    message = {name: value for delta in deltas for name, value in delta.items()}
    reply = {"choices": [{"message": message, "logprobs": {"token": "secret"}, "finish_reason": "stop"}]}
    body = CHAT_BODY | {"stream": stream, "logprobs": True, "include_reasoning": False}
    async with open_engine() as (server, engine):
        server.scripted_reply = 200, format_events(events) if stream else json.dumps(reply).encode()
        generation, outcome = await run_generation(engine, body)
    output = b"".join(data for data, _ in generation.outputs) + generation.end
    assert outcome == "finished" and b'"content":"So"' in output and b"secret" not in output
    assert (b'"token":"So"' in output) == stream
