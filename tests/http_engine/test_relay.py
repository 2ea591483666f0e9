import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from spotmesh.agent.http_engine.errors import UpstreamError
from spotmesh.agent.http_engine.sse import MAX_EVENT_BYTES, EventParser
from tests.http_engine.harness import CHAT_BODY, open_engine, run_generation
from tests.support.model_server import ANSWER, build_event, format_events

IDENTITY = {"id": "cmpl-1", "created": 1234, "model": "coder"}
ROLE_EVENT = build_event({"role": "assistant", "content": None})
TEXT_EVENT = build_event({"content": "Hi"})
TOOL_EVENT = build_event({"tool_calls": [{"index": 0, "function": {"name": "f", "arguments": "{"}}]})
USAGE = {"prompt_tokens": 7, "completion_tokens": 2, "total_tokens": 9, "prompt_tokens_details": {"a": 1}}
USAGE_EVENT = build_event({}) | {"choices": [], "usage": USAGE, "timings": {"prompt_ms": 3}}


async def relay_reply(status, reply, body=CHAT_BODY):
    async with open_engine() as (server, engine):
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
        [build_event({}, "abort"), USAGE_EVENT, "[DONE]"],
        [build_event({}, "error"), "[DONE]"],
        [build_event({}, "server_interrupted"), "[DONE]"],
        [{"error": {"message": "engine died", "code": 500}}, "[DONE]"],
        [build_event({}, "stop"), {"object": "error", "message": "engine died"}, "[DONE]"],
        [build_event({}, "stop"), USAGE_EVENT],
        ["[DONE]"],
        ["{not json"],
        [{"choices": "text"}],
    ],
)
async def test_abort_that_looks_like_success_is_a_cut(ending):
    """vLLM issue 57082: a shutdown ends streams with status 200, finish_reason abort and [DONE]."""
    generation, outcome = await relay_reply(200, [TEXT_EVENT, *ending])
    assert (outcome, generation.text, generation.events) == ("engine_failure", "Hi", [])


async def test_finish_and_usage_events_are_held_for_the_marker_with_their_unknown_fields():
    finish_event = build_event({"content": "!"}, "stop", system_fingerprint="x", extra=1)
    generation, outcome = await relay_reply(
        200, [ROLE_EVENT, TEXT_EVENT, finish_event, USAGE_EVENT, "[DONE]"]
    )
    assert (outcome, generation.text, generation.events) == (("stop", 7, 2), "Hi!", [])
    assert generation.marker == [
        build_event({}, "stop", system_fingerprint="x", extra=1) | IDENTITY,
        USAGE_EVENT | IDENTITY,
    ]


async def test_usage_is_withheld_from_a_client_that_did_not_ask():
    async with open_engine() as (_, engine):
        generation, _ = await run_generation(engine, CHAT_BODY | {"stream_options": None})
    assert len(generation.marker) == 1 and "usage" not in generation.marker[0]


async def test_client_that_asks_for_continuous_usage_gets_it():
    options = {"include_usage": True, "continuous_usage_stats": True}
    async with open_engine(answer="a b") as (_, engine):
        generation, _ = await run_generation(engine, CHAT_BODY | {"stream_options": options})
    assert [event["usage"]["completion_tokens"] for event in generation.events] == [0, 1, 2]


@pytest.mark.parametrize(
    "event",
    [TOOL_EVENT, build_event({"reasoning_content": "Hm"}), build_event({"content": "a"}, citations=[1])],
)
async def test_events_pass_through_whole_from_the_first_that_is_more_than_text(event):
    finish_event = build_event({}, "tool_calls")
    generation, outcome = await relay_reply(
        200, [ROLE_EVENT, event, TEXT_EVENT, finish_event, USAGE_EVENT, "[DONE]"]
    )
    assert (outcome, generation.chunks) == (("tool_calls", 7, 2), b"")
    assert generation.events == [sent | IDENTITY for sent in (ROLE_EVENT, event, TEXT_EVENT)]
    assert generation.marker == [finish_event | IDENTITY, USAGE_EVENT | IDENTITY]


async def test_answer_with_two_choices_is_whole_only_when_both_have_finished():
    """Dynamo pull request 7930: such answers must end in an explicit error when they are cut."""
    events = [
        build_event({"content": "a"}, index=1),
        build_event({}, "stop"),
        build_event({"content": "b"}, index=1),
    ]
    _, outcome = await relay_reply(200, [*events, "[DONE]"])
    assert outcome == "engine_failure"
    generation, outcome = await relay_reply(
        200, [*events, build_event({}, "length", index=1), USAGE_EVENT, "[DONE]"]
    )
    assert outcome == ("stop", 7, 2)
    assert generation.events == [events[0] | IDENTITY, events[2] | IDENTITY]
    assert [event["choices"][0]["finish_reason"] for event in generation.marker[:2]] == ["stop", "length"]


async def test_non_streaming_reply_passes_through_whole():
    async with open_engine() as (_, engine):
        _, (status, reply) = await run_generation(
            engine, {"model": "coder", "messages": CHAT_BODY["messages"]}
        )
    assert (status, reply["choices"][0]["message"]["content"]) == (200, ANSWER)
    assert reply.items() >= IDENTITY.items()


@pytest.mark.parametrize("finish_reason", ["abort", None])
async def test_unfinished_non_streaming_reply_is_a_cut(finish_reason):
    reply = {"choices": [{"message": {"content": "Hi"}, "finish_reason": finish_reason}]}
    _, outcome = await relay_reply(200, json.dumps(reply).encode(), CHAT_BODY | {"stream": False})
    assert outcome == "engine_failure"


@pytest.mark.parametrize(
    ("status", "reply"),
    [
        (400, b'{"error": {"message": "too long"}}'),
        (400, b'{"object": "error", "message": "too long"}'),
        (400, b"too long"),
        (200, [{"error": {"message": "too long", "code": 400}}, "[DONE]"]),
    ],
)
async def test_rejection_reaches_the_client_in_openais_error_shape(status, reply):
    _, (relayed_status, body) = await relay_reply(status, reply)
    assert (relayed_status, body["error"]["message"]) == (400, "too long")


@pytest.mark.parametrize("status", [307, 401, 429, 500, 503])
async def test_status_that_blames_the_replica_is_a_cut_and_logs_no_body(status, caplog):
    _, outcome = await relay_reply(status, b"secret prompt")
    assert outcome == "engine_failure"
    assert f"status {status}" in caplog.text and "secret" not in caplog.text


@given(
    payloads=st.lists(st.text(st.characters(codec="utf-8", exclude_characters="\r"))),
    line_end=st.sampled_from(["\n", "\r\n"]),
    read_size=st.integers(1, 40),
)
def test_parser_returns_the_same_events_however_the_bytes_are_split(payloads, line_end, read_size):
    events = [
        ": comment\nevent: x\ndata: " + payload.replace("\n", "\ndata: ") + "\n\n" for payload in payloads
    ]
    stream = ("".join(events) + "data: unterminated\n").replace("\n", line_end).encode()
    parser = EventParser()
    parts = [stream[offset : offset + read_size] for offset in range(0, len(stream), read_size)]
    assert [event.decode() for part in parts for event in parser.parse_bytes(part)] == payloads


def test_parser_bounds_an_unterminated_event():
    with pytest.raises(UpstreamError, match="exceeds"):
        EventParser().parse_bytes(b"data: " + b"x" * MAX_EVENT_BYTES)
