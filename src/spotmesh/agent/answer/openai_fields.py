"""Rewrites the parts of OpenAI's requests that an engine would ignore or misread, or refuses them by name.

journal/decisions/request-fields.md has the review.
"""

import itertools
from typing import Any

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import create_parameter_error
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.protocol.load import Endpoint

SERVICE_FIELDS = ("web_search_options", "moderation", "context_management", "image")
"""These ask for a service of OpenAI's platform, which a model server does not have."""
_LLAMA_CPP_GAPS = ("functions", "function_call", "audio")
_RESULT_TYPES = ("function_call_output", "custom_tool_call_output")


def translate_openai_fields(fields: JsonObject, endpoint: Endpoint, traits: EngineTraits) -> None:
    """Raise RequestRejectedError if fields asks for something that the engine would silently omit."""
    names = (
        *SERVICE_FIELDS,
        *(("prompt",) if endpoint == "responses" else ()),
        *(_LLAMA_CPP_GAPS if traits.has_timings else ()),
    )
    for name in names:
        if fields.get(name) not in (None, [], "none") and name not in traits.allowed_fields:
            raise create_parameter_error(name, "is not supported by this service", "unsupported_parameter")
    prompt_name = "input" if endpoint == "responses" else "messages"
    if isinstance(fields.get(prompt_name), list):
        fields[prompt_name] = _sort_results(fields[prompt_name])
    if traits.has_timings:
        restrict_tools(fields)
        _translate_output_format(fields)


def restrict_tools(fields: JsonObject) -> None:
    """llama.cpp takes a tool_choice that is an object for `auto`. Declare only the tools that it permits."""
    choice = fields.get("tool_choice")
    if not isinstance(choice, dict):
        return
    match choice:
        case {"type": "auto" | "none" | "required" as mode}:
            fields["tool_choice"] = mode
            return
        case {"allowed_tools": {"mode": mode, "tools": list(tools)}} | {"mode": mode, "tools": list(tools)}:
            pass
        case _:
            mode, tools = "required", [choice]
    names = set(map(_get_function_name, tools))
    declared = fields["tools"] if isinstance(fields.get("tools"), list) else []
    permitted = {name: tool for tool in declared if (name := _get_function_name(tool))}
    if not permitted.keys() >= names:
        raise create_parameter_error("tool_choice", "must name functions that are in tools", "invalid_value")
    fields["tools"], fields["tool_choice"] = [permitted[name] for name in permitted if name in names], mode


def _get_function_name(tool: object) -> str | None:
    match tool:
        case {"function": {"name": str(name)}} | {"type": "function", "name": str(name)}:
            return name
    return None


def _translate_output_format(fields: JsonObject) -> None:
    """llama.cpp reads only response_format, also on /v1/responses, and applies it only with a schema."""
    match fields.get("text"):
        case {"format": {"type": "json_schema"} as output_format}:
            fields["response_format"] = {"type": "json_schema", "json_schema": output_format}
        case {"format": {"type": "json_object"}}:
            fields["response_format"] = {"type": "json_object"}
    if fields.get("response_format") == {"type": "json_object"}:
        fields["response_format"] = {"type": "json_object", "schema": {"type": "object"}}


def _sort_results(items: list[Any]) -> list[Any]:
    """Most templates render no IDs, so the model pairs a result with the call at the same index."""
    sorted_items: list[Any] = []
    earlier_run: list[Any] = []
    for is_result, group in itertools.groupby(items, _is_result):
        run = list(group)
        if is_result and len(run) > 1:
            call_ids = [call_id for item in earlier_run for call_id in _list_call_ids(item)]
            indexes_by_id = {call_id: index for index, call_id in enumerate(call_ids)}
            indexes = [indexes_by_id.get(str(each.get("tool_call_id", each.get("call_id")))) for each in run]
            # Without distinct IDs, the client's order is the only pairing.
            if None not in indexes and len(set(indexes)) == len(run):
                run = [result for _, result in sorted(zip(indexes, run, strict=True))]
        sorted_items += run
        earlier_run = run
    return sorted_items


def _is_result(item: object) -> bool:
    return isinstance(item, dict) and (item.get("role") == "tool" or item.get("type") in _RESULT_TYPES)


def _list_call_ids(item: object) -> list[str]:
    match item:
        case {"tool_calls": list(calls)}:
            return [str(call.get("id")) for call in calls if isinstance(call, dict)]
        case {"call_id": call_id}:
            return [str(call_id)]
    return []
