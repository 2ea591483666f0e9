"""The fields of a streamed message, and how a client accumulates them."""

from typing import Any

import msgspec

JsonObject = dict[str, Any]

CONTENT = "content"
REASONING_LABELS = ("reasoning_content", "reasoning")
TEXT_LABELS = frozenset({CONTENT, *REASONING_LABELS})
"""The fields of a delta that an engine can continue. A completion's text counts as content."""
CALL_FIELDS = frozenset({"tool_calls", "function_call"})
OUTPUT_FIELDS = TEXT_LABELS | CALL_FIELDS
"""The fields of a delta that the agent interprets. Any other is delivered with the next text."""
REASONING_FIELDS = (*REASONING_LABELS, "reasoning_details")
"""What `include_reasoning: false` removes. Hosted endpoints repeat the reasoning in the last."""

_IDENTIFYING_FIELDS = frozenset({"id", "type"})


def build_arguments_delta(call_index: int, text: str) -> JsonObject:
    return {"tool_calls": [{"index": call_index, "function": {"arguments": text}}]}


def list_arguments(delta: JsonObject) -> list[tuple[int, str]]:
    """Return the call's index and the text of each part of arguments in delta."""
    parts = []
    for call in calls if isinstance(calls := delta.get("tool_calls"), list) else ():
        match call:
            case {"index": int(index), "function": {"arguments": str(text)}}:
                parts.append((index, text))
    return parts


def is_json(text: str) -> bool:
    try:
        msgspec.json.decode(text, type=msgspec.Raw)
    except (msgspec.DecodeError, RecursionError):
        return False
    return True


def merge_delta(message: JsonObject, delta: JsonObject) -> None:
    """Concatenate strings, merge objects, and merge the items of arrays by `index`. Takes over delta."""
    for name, value in delta.items():
        current = message.get(name)
        if isinstance(value, str) and isinstance(current, str):
            message[name] = (current or value) if name in _IDENTIFYING_FIELDS else current + value
        elif isinstance(value, dict) and isinstance(current, dict):
            merge_delta(current, value)
        elif isinstance(value, list):
            message[name] = current if isinstance(current, list) else []
            _merge_items(message[name], value)
        elif value is not None:
            message[name] = value


def _merge_items(items: list[Any], additions: list[Any]) -> None:
    for addition in additions:
        index = addition.get("index") if isinstance(addition, dict) else None
        for item in reversed(items) if index is not None else ():
            if isinstance(item, dict) and item.get("index") == index:
                merge_delta(item, addition)
                break
        else:
            items.append(addition)
