import json

import pytest

from spotmesh.protocol.openai import ApiError, ApiKey, parse_request
from spotmesh.protocol.resumability import GRAMMAR_FIELDS, OPAQUE_FIELDS

QUESTION = {"role": "user", "content": "question"}
IMAGE = {"type": "image", "source": {"data": "A" * 100_000}}


def parse_fields(endpoint, api_key=None, **fields):
    return parse_request(
        endpoint, json.dumps({"model": "m", **fields}).encode(), "m", 100, api_key or ApiKey()
    )


LATER_TURNS = {
    "chat": [
        {"role": "assistant", "content": None, "tool_calls": [{"function": {"arguments": "call"}}]},
        {"role": "tool", "content": [{"type": "text", "text": "result"}, IMAGE]},
    ],
    "messages": [
        {"role": "assistant", "content": [{"type": "tool_use", "input": {"a": "call"}}]},
        {"role": "user", "content": [{"type": "tool_result", "content": [{"text": "result"}, IMAGE]}]},
    ],
    "responses": [
        {"type": "function_call", "arguments": "call"},
        {"type": "function_call_output", "output": [{"type": "input_text", "text": "result"}, IMAGE]},
    ],
}


def parse_conversation(endpoint, messages):
    if endpoint == "responses":
        return parse_fields(endpoint, instructions="system", input=messages)
    if endpoint == "chat":
        return parse_fields(endpoint, messages=[{"role": "system", "content": "system"}, *messages])
    system = [{"text": f"x-anthropic-billing-header: {len(messages)}"}, {"text": "system"}]
    return parse_fields(endpoint, system=system, messages=messages)


@pytest.mark.parametrize("endpoint", LATER_TURNS)
def test_later_turn_extends_the_segments_and_an_image_has_a_fixed_size(endpoint):
    first = parse_conversation(endpoint, [QUESTION])
    later = parse_conversation(endpoint, [QUESTION, *LATER_TURNS[endpoint]])
    assert first.segments == later.segments[: later.opening_count] == [b"system", b"question"]
    assert b"call" in later.segments[2] and later.segments[3].startswith(b"result")
    assert 1000 < later.prompt_token_count < 1100


@pytest.mark.parametrize(
    ("fields", "can_resume"),
    [
        ({"tools": [{}], "stop": ["a"], "top_logprobs": None, "logprobs": False, "n": 1, "unknown": 1}, True),
        ({"n": 2}, False),
        ({"logprobs": 0}, False),
        ({"n": 2, "stream": False}, True),
    ],
)
def test_only_fields_that_constrain_the_output_rule_out_a_resume(fields, can_resume):
    assert parse_fields("chat", **{"messages": [QUESTION], "stream": True, **fields}).can_resume == can_resume


def test_tenant_tier_and_choice_count():
    request = parse_fields("completions", prompt=["a", "b"], n=3, user="u", safety_identifier="s")
    assert (request.user, request.choice_count, request.is_flex) == ("s", 6, False)
    assert parse_fields("messages", messages=[QUESTION], metadata={"user_id": "u"}).user == "u"
    assert parse_fields("responses", input="a", service_tier="flex").is_flex
    assert parse_fields("completions", ApiKey(is_flex=True), prompt="a", service_tier="priority").is_flex


@pytest.mark.parametrize(
    ("messages", "cause"),
    [
        ([{"content": [{}] * 100}] * 100, "not text"),
        ([{"content": [{"text": ""}] * 200}] * 200, "content parts"),
        ([{}] * 600_000, "commas"),
    ],
)
def test_body_that_would_expand_or_block_the_worker_is_refused(messages, cause):
    with pytest.raises(ApiError, match=cause):
        parse_fields("chat", messages=messages)


@pytest.mark.parametrize("name", [*OPAQUE_FIELDS, *GRAMMAR_FIELDS, "tools", "response_format"])
def test_stream_that_an_agent_may_seal_is_not_placed_as_resumable(name):
    value = {"tools": [{"type": "function"}], "response_format": {"type": "json_object"}}.get(name, True)
    body = json.dumps({"model": "m", "messages": [QUESTION], "stream": True, name: value}).encode()
    assert parse_request("chat", body, "m", 100).can_resume == (name not in OPAQUE_FIELDS)
    assert not parse_request("chat", body, "m", 100, withhold=()).can_resume


LONG_TEXT = "word" * 5000


def create_reply(**fields):
    return {"messages": [QUESTION, {"role": "assistant", "content": "ok", **fields}, QUESTION]}


@pytest.mark.parametrize(
    ("endpoint", "fields"),
    [
        ("completions", {"prompt": "a", "suffix": LONG_TEXT}),
        *[("chat", create_reply(**{name: LONG_TEXT})) for name in ("reasoning_content", "reasoning", "name")],
        ("chat", create_reply(reasoning_content=LONG_TEXT, reasoning=LONG_TEXT)),
        ("chat", create_reply(reasoning_content=None, reasoning=LONG_TEXT)),
        ("chat", create_reply(refusal=LONG_TEXT)),
        ("chat", create_reply(function_call={"arguments": LONG_TEXT})),
        ("chat", create_reply(text="", content=LONG_TEXT)),
        ("chat", {"messages": [QUESTION], "documents": [{"text": LONG_TEXT}]}),
        ("chat", {"messages": [QUESTION], "functions": [{"description": LONG_TEXT}]}),
        ("chat", {"messages": [QUESTION], "chat_template_kwargs": {"model_identity": LONG_TEXT}}),
        ("chat", {"messages": [QUESTION], "response_format": {"json_schema": {"description": LONG_TEXT}}}),
        ("messages", create_reply(content=[{"source": {"type": "text", "data": LONG_TEXT}}])),
        ("messages", create_reply(content=[{"source": {"content": [{"text": LONG_TEXT}]}}])),
        ("messages", create_reply(content=[{"source": "a URL", "content": [{"text": LONG_TEXT}]}])),
        ("responses", {"input": [{"summary": [{"text": LONG_TEXT}], "content": [{"text": "a"}]}]}),
        ("responses", {"input": [{"type": "code_interpreter_call", "code": LONG_TEXT}]}),
    ],
)
def test_every_field_that_an_engine_renders_counts_once_as_prompt(endpoint, fields):
    assert 5000 <= parse_fields(endpoint, **fields).prompt_token_count < 5050


def test_template_options_do_not_change_a_conversations_opening():
    request = parse_fields("chat", messages=[QUESTION], chat_template_kwargs={"enable_thinking": False})
    assert request.segments[: request.opening_count] == [b"question"]


@pytest.mark.parametrize("endpoint", ["chat", "messages"])
def test_text_that_begins_with_the_billing_header_is_counted(endpoint):
    text = "x-anthropic-billing-header: cc_version=2;\n" + "word " * 800
    messages = [{"role": "user", "content": [{"type": "text", "text": text}]}]
    assert parse_fields(endpoint, messages=messages).prompt_token_count > 1000
    assert parse_fields("messages", system=[{"text": text}], messages=[QUESTION]).prompt_token_count > 1000
