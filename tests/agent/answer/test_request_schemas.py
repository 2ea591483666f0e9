"""No field of the SDKs' request types is lost without a decision."""

import itertools
import json
import typing

import msgspec
import pytest
import typing_extensions
from anthropic.types.beta import message_create_params
from openai.types import completion_create_params
from openai.types.chat import completion_create_params as chat_create_params
from openai.types.responses import response_create_params

from spotmesh.agent.answer.client_fields import decode_client_fields
from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.answer.openai_fields import SERVICE_FIELDS
from spotmesh.agent.answer.reviewed_fields import ANSWER_FIELDS
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.messages import schema
from spotmesh.protocol.frames import Start
from spotmesh.protocol.load import Workload
from spotmesh.protocol.request_bodies import ResponsesBody

VLLM = EngineTraits(server_name="vllm")
LLAMA_CPP = EngineTraits(server_name="llamacpp", has_timings=True)
SCHEMA = {"type": "object", "required": ["city"]}
IGNORED_OPENAI_FIELDS = {
    *("prediction", "prompt_cache_options", "prompt_cache_retention"),  # They change only the speed.
    *("access_programs", "storage_routing", "background_options"),  # They concern OpenAI's platform.
    "verbosity",  # A hint that only OpenAI's models read.
}
IGNORED_ANTHROPIC_FIELDS = {
    *("cache_control", "diagnostics", "metadata", "service_tier", "speed", "server_timeout_minutes"),
    *("billing_policy", "fallbacks", "fallback_credit_token", "betas", "user_profile_id", "workspace_id"),
    *("signature", "block_binding", "caller", "toolset_name", "eager_input_streaming"),
    *("Text.citations", "RedactedThinking.data", "TextSource.media_type"),
    *("defer_loading", "display"),  # docs/reference/engines.md lists these differences.
}


def decode_request(endpoint, traits, **fields):
    return decode_client_fields(
        Start(1, "", endpoint, json.dumps(fields).encode(), Workload(9), "", 0), traits
    )


@pytest.mark.parametrize(
    "request_type",
    [
        chat_create_params.CompletionCreateParamsStreaming,
        completion_create_params.CompletionCreateParamsStreaming,
        response_create_params.ResponseCreateParamsStreaming,
    ],
)
def test_every_field_of_openais_requests_is_passed_refused_or_known_to_be_inert(request_type):
    refused_names = {*SERVICE_FIELDS, *ResponsesBody.stateful_fields}
    assert (
        request_type.__annotations__.keys() - ANSWER_FIELDS - refused_names - IGNORED_OPENAI_FIELDS == set()
    )


def list_members(annotation, is_member):
    if is_member(annotation):
        return [annotation]
    return [each for argument in typing.get_args(annotation) for each in list_members(argument, is_member)]


def is_struct(annotation):
    return isinstance(annotation, type) and issubclass(annotation, msgspec.Struct)


def list_unread_fields(sdk_type, struct):
    """Follow each of the SDK's types that the schema admits. Decoding refuses all others."""
    own_hints, tag_field = typing.get_type_hints(struct), struct.__struct_config__.tag_field
    for name, sdk_hint in typing_extensions.get_type_hints(sdk_type).items():
        if name not in own_hints:
            if name not in (tag_field, "type") and name not in IGNORED_ANTHROPIC_FIELDS:
                yield f"{struct.__name__}.{name}"
            continue
        sdk_members = list_members(sdk_hint, typing_extensions.is_typeddict)
        for sdk_member, member in itertools.product(sdk_members, list_members(own_hints[name], is_struct)):
            if is_admitted(sdk_member, member):
                yield from list_unread_fields(sdk_member, member)


def is_admitted(sdk_type, struct):
    sdk_hints, config = typing_extensions.get_type_hints(sdk_type), struct.__struct_config__
    if struct is schema.Tool:
        return "input_schema" in sdk_hints
    tags = {config.tag} if config.tag else set(typing.get_args(typing.get_type_hints(struct).get("type")))
    return not tags or not tags.isdisjoint(typing.get_args(sdk_hints[config.tag_field or "type"]))


def test_every_field_of_anthropics_request_is_read_refused_or_known_to_be_inert():
    names = set(
        list_unread_fields(message_create_params.MessageCreateParamsStreaming, schema.MessagesRequest)
    )
    assert names == {name for name in IGNORED_ANTHROPIC_FIELDS if "." in name}


@pytest.mark.parametrize(
    ("endpoint", "traits", "name", "value"),
    [
        ("chat", VLLM, "web_search_options", {}),
        ("chat", EngineTraits(), "moderation", {"model": "any"}),
        ("responses", VLLM, "prompt", {"id": "pmpt_1"}),
        ("responses", VLLM, "context_management", [{"type": "compaction"}]),
        ("chat", LLAMA_CPP, "functions", [{"name": "run"}]),
        ("chat", LLAMA_CPP, "audio", {"voice": "any"}),
        ("chat", LLAMA_CPP, "tool_choice", {"type": "function", "function": {"name": "undeclared"}}),
        ("responses", LLAMA_CPP, "tool_choice", {"type": "web_search"}),
    ],
)
def test_field_that_the_engine_would_ignore_is_refused_by_name(endpoint, traits, name, value):
    with pytest.raises(RequestRejectedError) as error:
        decode_request(endpoint, traits, **{name: value})
    assert (error.value.status, json.loads(error.value.body)["error"]["param"]) == (400, name)


def test_output_format_has_the_form_that_llama_cpp_obeys():
    text = {"format": {"type": "json_schema", "name": "city", "schema": SCHEMA}}
    assert (
        decode_request("responses", LLAMA_CPP, text=text)["response_format"]["json_schema"]["schema"]
        == SCHEMA
    )
    assert "response_format" not in decode_request("responses", VLLM, text=text)
    any_object = {"type": "json_object"}
    for endpoint, fields in [
        ("responses", {"text": {"format": any_object}}),
        ("chat", {"response_format": any_object}),
    ]:
        assert decode_request(endpoint, LLAMA_CPP, **fields)["response_format"]["schema"] == {
            "type": "object"
        }


@pytest.mark.parametrize("endpoint", ["chat", "responses"])
def test_tool_choice_has_the_form_that_llama_cpp_obeys(endpoint):
    def build_tool(name):
        return {"type": "function"} | ({"function": {"name": name}} if endpoint == "chat" else {"name": name})

    tools = list(map(build_tool, "abc"))
    allowed = {"mode": "auto", "tools": tools[1:]}
    subset = {"type": "allowed_tools"} | ({"allowed_tools": allowed} if endpoint == "chat" else allowed)
    for choice, expected in [(tools[1], (tools[1:2], "required")), (subset, (tools[1:], "auto"))]:
        fields = decode_request(endpoint, LLAMA_CPP, tools=tools, tool_choice=choice)
        assert (fields["tools"], fields["tool_choice"]) == expected
        assert decode_request(endpoint, VLLM, tools=tools, tool_choice=choice)["tool_choice"] == choice


def build_turn(endpoint, call_ids, result_ids):
    if endpoint == "chat":
        calls = [{"role": "assistant", "tool_calls": [{"id": call_id} for call_id in call_ids]}]
        return calls + [{"role": "tool", "tool_call_id": call_id} for call_id in result_ids]
    calls = [{"type": "function_call", "call_id": call_id} for call_id in call_ids]
    return calls + [{"type": "function_call_output", "call_id": call_id} for call_id in result_ids]


@pytest.mark.parametrize(("endpoint", "name"), [("chat", "messages"), ("responses", "input")])
@pytest.mark.parametrize(
    ("call_ids", "result_ids", "expected_ids"),
    [("bca", "abc", "bca"), ("aba", "aba", "aba"), ("ab", "xa", "xa")],
)
def test_tool_results_have_the_order_of_their_calls(endpoint, name, call_ids, result_ids, expected_ids):
    fields = decode_request(endpoint, VLLM, **{name: build_turn(endpoint, call_ids, result_ids) * 2})
    assert fields[name] == build_turn(endpoint, call_ids, expected_ids) * 2


@pytest.mark.parametrize("mode", ["auto", "none", "required"])
def test_tool_choice_object_that_names_only_a_mode_is_that_mode(mode):
    assert decode_request("chat", LLAMA_CPP, tool_choice={"type": mode})["tool_choice"] == mode
