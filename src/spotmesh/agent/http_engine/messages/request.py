"""Translates a Messages request into a chat request. Performs no I/O."""

import itertools
import json

import msgspec

from spotmesh.agent.answer.client_fields import decode_fields, remove_controls
from spotmesh.agent.answer.continuation import NO_THINKING_OPTIONS, THINKING_OPTIONS
from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.answer.openai_fields import restrict_tools
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.messages import schema
from spotmesh.agent.http_engine.messages.prompt import list_blocks, translate_prompt
from spotmesh.protocol.frames import Start

_COPIED_FIELDS = ("model", "max_tokens", "stream", "temperature", "top_p", "top_k", "cache_salt")
_TOOL_CHOICES = {"auto": "auto", "any": "required", "none": "none"}


def translate_request(body: bytes, traits: EngineTraits) -> JsonObject:
    """Raise RequestRejectedError if the request is invalid, or has a part that no chat can express."""
    try:
        request = msgspec.convert(
            remove_controls(decode_fields(body), traits.allowed_fields), schema.MessagesRequest
        )
    except msgspec.ValidationError as error:
        raise RequestRejectedError(400, f"The request has an invalid or unsupported value: {error}") from None
    fields = {name: getattr(request, name) for name in _COPIED_FIELDS}
    fields |= (
        translate_prompt(request) | _translate_tools(request, traits) | _translate_thinking(request, traits)
    )
    if traits.ignores_prefill and fields.get("continue_final_message"):
        raise RequestRejectedError(400, "This engine cannot continue a trailing assistant message (prefill).")
    fields["stop"] = request.stop_sequences
    fields["stream_options"] = {"include_usage": True} if request.stream else None
    if output_format := (request.output_config and request.output_config.format) or request.output_format:
        json_schema = {"name": "response", "schema": output_format.schema}
        fields["response_format"] = {"type": "json_schema", "json_schema": json_schema}
    return _remove_nulls(fields)


def replace_with_chat(start: Start, fields: JsonObject) -> Start:
    return msgspec.structs.replace(start, endpoint="chat", body=msgspec.json.encode(fields))


def _remove_nulls(fields: JsonObject) -> JsonObject:
    return {name: value for name, value in fields.items() if value is not None}


def _list_tools(request: schema.MessagesRequest) -> list[schema.Tool]:
    """Return the tools in effect at the end of the conversation. A chat cannot defer one."""
    tools, removed_names = {tool.name: tool for tool in request.tools or ()}, set[str]()
    for block in itertools.chain.from_iterable(list_blocks(message.content) for message in request.messages):
        match block:
            case schema.ToolAddition(schema.ToolDefinition(tool)):
                tools[tool.name] = tool
                removed_names.discard(tool.name)
            case schema.ToolAddition(schema.ToolReference() as reference):
                removed_names.discard(reference.name or reference.tool_name)
            case schema.ToolRemoval(reference):
                removed_names.add(reference.name or reference.tool_name)
    return [tool for name, tool in tools.items() if name not in removed_names]


def _translate_tools(request: schema.MessagesRequest, traits: EngineTraits) -> JsonObject:
    tools, choice = _list_tools(request), request.tool_choice or schema.ToolChoice("auto")
    tool_choice: object = _TOOL_CHOICES.get(choice.type)
    if choice.type == "tool":
        if all(tool.name != choice.name for tool in tools):
            raise RequestRejectedError(
                400, f"tool_choice names {choice.name[:100]!r}, which is not in tools."
            )
        tool_choice = {"type": "function", "function": {"name": choice.name}}
    if not tools:
        if choice.type == "any":
            raise RequestRejectedError(400, "tool_choice 'any' requires tools.")
        return {}
    fields = {
        "tools": list(map(_translate_tool, tools)),
        "tool_choice": tool_choice,
        "parallel_tool_calls": False if choice.disable_parallel_tool_use else None,
    }
    if traits.has_timings:
        # Also for count_tokens, which does not take the path of a chat.
        restrict_tools(fields)
    return fields


def _translate_tool(tool: schema.Tool) -> JsonObject:
    if tool.input_schema is None:
        message = f"The tool {tool.name[:100]!r} has no input_schema. Built-in tools are not supported."
        raise RequestRejectedError(400, message)
    if "direct" not in (tool.allowed_callers or ["direct"]):
        raise RequestRejectedError(
            400, f"allowed_callers of the tool {tool.name[:100]!r} must have 'direct'."
        )
    examples = [
        f"Example input: {json.dumps(each, ensure_ascii=False)}" for each in tool.input_examples or ()
    ]
    description = "\n".join(filter(None, [tool.description, *examples])) if examples else tool.description
    function = {"name": tool.name, "description": description, "parameters": tool.input_schema}
    return {"type": "function", "function": _remove_nulls(function | {"strict": tool.strict})}


def _translate_thinking(request: schema.MessagesRequest, traits: EngineTraits) -> JsonObject:
    thinking, options = request.thinking, request.chat_template_kwargs
    turn_configs = [each.output_config for each in request.messages if isinstance(each, schema.SystemMessage)]
    efforts = [config.effort for config in (request.output_config, *turn_configs) if config and config.effort]
    fields: JsonObject = {"reasoning_effort": efforts[-1] if efforts else None}
    if thinking is None:
        return fields | {"chat_template_kwargs": options}
    # SGLang reads `thinking` in a chat too.
    fields["thinking"] = {"type": thinking.type}
    if thinking.type == "disabled":
        # vLLM and SGLang take any effort for a request to reason.
        del fields["reasoning_effort"]
        if traits.accepts_template_options:
            options = NO_THINKING_OPTIONS | (options or {})
    else:
        # Without a reasoning parser, the reasoning would arrive as text.
        if traits.reasons_on_request:
            options = THINKING_OPTIONS | (options or {})
        if traits.accepts_thinking_budget:
            fields[traits.thinking_budget_field] = thinking.budget_tokens
    return fields | {"chat_template_kwargs": options}
