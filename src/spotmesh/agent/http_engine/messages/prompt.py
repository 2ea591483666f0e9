"""Translates the system prompt and the messages of a Messages request into those of a chat. No I/O."""

import itertools
import json
from collections.abc import Iterable, Sequence

from spotmesh.agent.answer.continuation import CONTINUATION_FIELDS
from spotmesh.agent.answer.deltas import REASONING_LABELS, JsonObject
from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.http_engine.messages import schema
from spotmesh.protocol.request_bodies import remove_billing_header

FAILED_CALL_NOTE = "The tool call failed."


def list_blocks(content: str | Sequence[schema.Block] | None) -> Sequence[schema.Block]:
    return [schema.Text(content)] if isinstance(content, str) else content or ()


def translate_prompt(request: schema.MessagesRequest) -> JsonObject:
    """Many templates require one system message at the start, and then roles that alternate."""
    system_blocks = list(list_blocks(request.system))
    if system_blocks and isinstance(first_block := system_blocks[0], schema.Text):
        system_blocks[0] = schema.Text(remove_billing_header(first_block.text))
    shown = _list_shown_messages(request.messages)
    leading = list(itertools.takewhile(_is_system_text, shown))
    system = _join_texts(_translate_content(system_blocks + _join_blocks(leading)))
    messages: list[JsonObject] = [{"role": "system", "content": system}] if system else []
    calls: list[schema.ToolUse] = []
    turns = itertools.groupby(shown[len(leading) :], lambda each: isinstance(each, schema.AssistantMessage))
    for is_assistant, turn in turns:
        blocks = _join_blocks(turn)
        if is_assistant:
            calls = [block for block in blocks if isinstance(block, schema.ToolUse)]
            messages.append(_translate_assistant_turn(blocks, calls))
        else:
            messages += _translate_user_turn(blocks, calls)
    if messages[-1:] == [{"role": "assistant", "content": ""}]:
        messages.pop()
    for edit in request.context_management.edits if request.context_management else ():
        _clear_thinking(messages, edit)
    has_prefill = messages and messages[-1]["role"] == "assistant" and "tool_calls" not in messages[-1]
    return {"messages": messages, **(CONTINUATION_FIELDS if has_prefill else {})}


def _is_system_text(message: schema.Message) -> bool:
    """A chat's system message holds only text."""
    return isinstance(message, schema.SystemMessage) and all(
        isinstance(block, schema.Text | schema.ToolAddition | schema.ToolRemoval)
        for block in list_blocks(message.content)
    )


def _list_shown_messages(messages: list[schema.Message]) -> list[schema.Message]:
    user_indexes = (index for index, each in enumerate(messages) if isinstance(each, schema.UserMessage))
    last_user_index = max(user_indexes, default=0)
    return [
        message
        for index, message in enumerate(messages)
        if not isinstance(message, schema.SystemMessage)
        or (message.content and (message.clear_at != "next_user_message" or index >= last_user_index))
    ]


def _clear_thinking(messages: list[JsonObject], edit: schema.ClearThinking) -> None:
    """A turn lasts from one user message to the next, so it includes its calls and their results."""
    keep = edit.keep or schema.KeptTurns("thinking_turns")
    if keep == "all" or keep.type == "all":
        return
    turns = (list(turn) for _, turn in itertools.groupby(messages, lambda message: message["role"] == "user"))
    thinking_turns = [turn for turn in turns if any(REASONING_LABELS[0] in message for message in turn)]
    for message, label in itertools.product(
        itertools.chain(*thinking_turns[: -keep.value]), REASONING_LABELS
    ):
        message.pop(label, None)


def _join_blocks(messages: Iterable[schema.Message]) -> list[schema.Block]:
    return [block for message in messages for block in list_blocks(message.content)]


def _translate_assistant_turn(blocks: list[schema.Block], calls: list[schema.ToolUse]) -> JsonObject:
    message = {"role": "assistant", "content": _simplify_content(_translate_content(blocks))}
    if reasoning := "".join(block.thinking for block in blocks if isinstance(block, schema.Thinking)):
        message |= dict.fromkeys(REASONING_LABELS, reasoning)
    if calls:
        message["tool_calls"] = list(map(_translate_call, calls))
    return message


def _translate_call(block: schema.ToolUse) -> JsonObject:
    # Models write spaces after `:` and `,`, so this form matches the cached tokens of the earlier turn.
    function = {"name": block.name, "arguments": json.dumps(block.input, ensure_ascii=False)}
    return {"id": block.id, "type": "function", "function": function}


def _translate_user_turn(blocks: list[schema.Block], calls: list[schema.ToolUse]) -> list[JsonObject]:
    """A chat's tool messages follow their calls directly, and hold only text."""
    messages: list[JsonObject] = []
    image_parts: list[JsonObject] = []
    results = _sort_results([block for block in blocks if isinstance(block, schema.ToolResult)], calls)
    for number, result in enumerate(results, 1):
        notes = [schema.Text(FAILED_CALL_NOTE)] if result.is_error or result.status == "failed" else []
        parts = _translate_content([*notes, *list_blocks(result.content)])
        messages.append({"role": "tool", "tool_call_id": result.tool_use_id, "content": _join_texts(parts)})
        if images := [part for part in parts if "text" not in part]:
            image_parts += [{"type": "text", "text": f"Images in the result of tool call {number}:"}, *images]
    if (parts := image_parts + _translate_content(blocks)) or not messages:
        messages.append({"role": "user", "content": _simplify_content(parts)})
    return messages


def _sort_results(results: list[schema.ToolResult], calls: list[schema.ToolUse]) -> list[schema.ToolResult]:
    """Most templates render no IDs, so the model pairs a result with the call at the same index."""
    if not (results and calls):
        return results
    call_ids = [call.id for call in calls]
    result_ids = [result.tool_use_id for result in results]
    if sorted(call_ids) != sorted(result_ids):
        unpaired_id = min(set(call_ids).symmetric_difference(result_ids), default=result_ids[0])
        message = f"Each tool_use needs one tool_result in the next turn. Check {unpaired_id[:100]!r}."
        raise RequestRejectedError(400, message)
    if call_ids == result_ids:
        # This order may be the only pairing, since some clients give all calls one ID.
        return results
    indexes_by_id = {call_id: index for index, call_id in enumerate(call_ids)}
    return sorted(results, key=lambda result: indexes_by_id[result.tool_use_id])


def _translate_content(blocks: Iterable[schema.Block]) -> list[JsonObject]:
    return [part for block in blocks for part in _translate_block(block)]


def _translate_block(block: schema.Block) -> list[JsonObject]:
    match block:
        case schema.Text(text) | schema.ToolReference("", text) | schema.ToolReference(text):
            return [{"type": "text", "text": text}] if text else []
        case schema.Image(schema.UrlSource(url)):
            return [{"type": "image_url", "image_url": {"url": url}}]
        case schema.Image(schema.EncodedSource(data, media_type)):
            return [{"type": "image_url", "image_url": {"url": f"data:{media_type};base64,{data}"}}]
        case (
            schema.Document(citations=schema.Citations(True))
            | schema.SearchResult(citations=schema.Citations(True))
        ):
            raise RequestRejectedError(400, "citations.enabled is not supported.")
        case schema.Document(schema.TextSource(content) | schema.ContentSource(content), title, context):
            return _translate_content(
                [schema.Text(title or ""), schema.Text(context or ""), *list_blocks(content)]
            )
        case schema.Document():
            raise RequestRejectedError(
                400, "A document block is supported only with a text or content source."
            )
        case schema.SearchResult(texts, title, url):
            return _translate_content([schema.Text(title), schema.Text(url), *texts])
    return []


def _join_texts(parts: list[JsonObject]) -> str:
    return "\n".join(part["text"] for part in parts if "text" in part)


def _simplify_content(parts: list[JsonObject]) -> object:
    return _join_texts(parts) if all("text" in part for part in parts) else parts
