"""Translates a Messages request into a chat request. Performs no I/O."""

import itertools
import json
from collections.abc import Iterable, Sequence

import msgspec

from spotmesh.agent.answer.client_fields import decode_fields, remove_controls
from spotmesh.agent.answer.continuation import CONTINUATION_FIELDS, NO_THINKING_OPTIONS
from spotmesh.agent.answer.deltas import REASONING_LABELS, JsonObject
from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.messages import schema
from spotmesh.protocol.frames import Start
from spotmesh.protocol.request_bodies import BILLING_PREFIX

_COPIED_FIELDS = ("model", "max_tokens", "stream", "temperature", "top_p", "top_k", "cache_salt")
_TOOL_CHOICES = {"auto": "auto", "any": "required", "none": "none"}


def translate_request(body: bytes, traits: EngineTraits) -> JsonObject:
    """Raise RequestRejectedError if the request is invalid, or has a part that no chat can express."""
    try:
        request = msgspec.convert(
            remove_controls(decode_fields(body), traits.allowed_fields), schema.MessagesRequest
        )
    except msgspec.ValidationError as error:
        raise RequestRejectedError(400, f"The request body is invalid: {error}") from None
    fields = {name: getattr(request, name) for name in _COPIED_FIELDS}
    fields |= (
        _translate_prompt(request) | _translate_tools(request, traits) | _translate_thinking(request, traits)
    )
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


def _list_blocks(content: str | Sequence[schema.Block] | None) -> Sequence[schema.Block]:
    return [schema.Text(content)] if isinstance(content, str) else content or ()


def _translate_prompt(request: schema.MessagesRequest) -> JsonObject:
    """Many templates require one system message at the start, and then roles that alternate."""
    leading = list(itertools.takewhile(lambda message: message.role == "system", request.messages))
    contents = [request.system, *(message.content for message in leading)]
    system = _join_texts(_translate_content(itertools.chain(*map(_list_blocks, contents))))
    messages: list[JsonObject] = [{"role": "system", "content": system}] if system else []
    turns = itertools.groupby(request.messages[len(leading) :], lambda message: message.role == "assistant")
    for is_assistant, turn in turns:
        blocks = [block for message in turn for block in _list_blocks(message.content)]
        messages += [_translate_assistant_turn(blocks)] if is_assistant else _translate_user_turn(blocks)
    if messages[-1:] == [{"role": "assistant", "content": ""}]:
        messages.pop()
    has_prefill = messages and messages[-1]["role"] == "assistant" and "tool_calls" not in messages[-1]
    return {"messages": messages, **(CONTINUATION_FIELDS if has_prefill else {})}


def _translate_assistant_turn(blocks: list[schema.Block]) -> JsonObject:
    message = {"role": "assistant", "content": _simplify_content(_translate_content(blocks))}
    if reasoning := "".join(block.thinking for block in blocks if isinstance(block, schema.Thinking)):
        message |= dict.fromkeys(REASONING_LABELS, reasoning)
    if calls := [_translate_call(block) for block in blocks if isinstance(block, schema.ToolUse)]:
        message["tool_calls"] = calls
    return message


def _translate_call(block: schema.ToolUse) -> JsonObject:
    # Models write spaces after `:` and `,`, so this form matches the cached tokens of the earlier turn.
    function = {"name": block.name, "arguments": json.dumps(block.input, ensure_ascii=False)}
    return {"id": block.id, "type": "function", "function": function}


def _translate_user_turn(blocks: list[schema.Block]) -> list[JsonObject]:
    """A chat's tool messages follow their calls directly, and hold only text."""
    messages: list[JsonObject] = []
    images = []
    for block in blocks:
        if isinstance(block, schema.ToolResult):
            parts = _translate_content(_list_blocks(block.content))
            messages.append(
                {"role": "tool", "tool_call_id": block.tool_use_id, "content": _join_texts(parts)}
            )
            images += [part for part in parts if "text" not in part]
    if (parts := images + _translate_content(blocks)) or not messages:
        messages.append({"role": "user", "content": _simplify_content(parts)})
    return messages


def _translate_content(blocks: Iterable[schema.Block]) -> list[JsonObject]:
    parts: list[JsonObject] = []
    for block in blocks:
        if isinstance(block, schema.Image):
            url = block.source.url or f"data:{block.source.media_type};base64,{block.source.data}"
            parts.append({"type": "image_url", "image_url": {"url": url}})
        elif text := _get_text(block):
            parts.append({"type": "text", "text": text})
    return parts


def _get_text(block: schema.Block) -> str:
    match block:
        case schema.Text(text):
            return "" if text.startswith(BILLING_PREFIX) else text
        case schema.Document(source):
            if source.type != "text":
                raise RequestRejectedError(400, "A document block is supported only with a text source.")
            return source.data
        case schema.SearchResult(content, title, url):
            return "\n".join(filter(None, [title, url, *(each.text for each in content)]))
        case schema.ToolReference(name, tool_name):
            return name or tool_name
    return ""


def _join_texts(parts: list[JsonObject]) -> str:
    return "\n".join(part["text"] for part in parts if "text" in part)


def _simplify_content(parts: list[JsonObject]) -> object:
    return _join_texts(parts) if all("text" in part for part in parts) else parts


def _list_tools(request: schema.MessagesRequest) -> list[schema.Tool]:
    """Return the tools in effect at the end of the conversation. A chat cannot defer one."""
    tools, removed_names = {tool.name: tool for tool in request.tools or ()}, set[str]()
    for block in itertools.chain.from_iterable(_list_blocks(message.content) for message in request.messages):
        match block:
            case schema.ToolAddition(schema.ToolDefinition(tool)):
                tools[tool.name] = tool
                removed_names.discard(tool.name)
            case schema.ToolAddition(schema.ToolReference() as reference):
                removed_names.discard(_get_text(reference))
            case schema.ToolRemoval(reference):
                removed_names.add(_get_text(reference))
    return [tool for name, tool in tools.items() if name not in removed_names]


def _translate_tools(request: schema.MessagesRequest, traits: EngineTraits) -> JsonObject:
    tools, choice = _list_tools(request), request.tool_choice or schema.ToolChoice("auto")
    tool_choice: object = _TOOL_CHOICES.get(choice.type)
    if choice.type == "tool":
        if not (named_tools := [tool for tool in tools if tool.name == choice.name]):
            raise RequestRejectedError(
                400, f"tool_choice names {choice.name[:100]!r}, which is not in tools."
            )
        tool_choice = {"type": "function", "function": {"name": choice.name}}
        if traits.has_timings:
            # llama.cpp ignores a named choice.
            tools, tool_choice = named_tools, "required"
    if not tools:
        if choice.type == "any":
            raise RequestRejectedError(400, "tool_choice 'any' requires tools.")
        return {}
    return {
        "tools": list(map(_translate_tool, tools)),
        "tool_choice": tool_choice,
        "parallel_tool_calls": False if choice.disable_parallel_tool_use else None,
    }


def _translate_tool(tool: schema.Tool) -> JsonObject:
    if tool.input_schema is None:
        message = f"The tool {tool.name[:100]!r} has no input_schema. Built-in tools are not supported."
        raise RequestRejectedError(400, message)
    function = {"name": tool.name, "description": tool.description, "parameters": tool.input_schema}
    return {"type": "function", "function": _remove_nulls(function | {"strict": tool.strict})}


def _translate_thinking(request: schema.MessagesRequest, traits: EngineTraits) -> JsonObject:
    thinking, options = request.thinking, request.chat_template_kwargs
    fields: JsonObject = {"reasoning_effort": request.output_config and request.output_config.effort}
    if thinking:
        # SGLang reads `thinking` in a chat too. The budget has one name on llama.cpp and another on vLLM.
        fields["thinking"] = {"type": thinking.type}
        fields["thinking_budget_tokens" if traits.has_timings else "thinking_token_budget"] = (
            thinking.budget_tokens
        )
        # Mistral's tokenizers refuse chat_template_kwargs.
        if thinking.type == "disabled" and (traits.reasons_by_default or traits.has_timings):
            options = NO_THINKING_OPTIONS | (options or {})
    return fields | {"chat_template_kwargs": options}
