"""Serves /v1/messages and /v1/responses from a chat's events, as llama.cpp and vLLM do."""

import contextlib
import itertools
import json

STOP_REASONS = {
    "stop": "end_turn",
    "length": "max_tokens",
    "tool_calls": "tool_use",
    "stop_sequence": "stop_sequence",
}
PART_TYPES = {"text": "output_text", "thinking": "reasoning_text", "call": "function_call_arguments"}


def convert_typed_request(fields, reasoning_label):
    question, *items = fields.get("messages") or fields["input"]
    message = {"role": "assistant", "content": ""}
    for part in (part for item in items for part in item["content"]):
        label = "content" if part["type"] in ("text", "output_text") else reasoning_label
        message[label] = part.get("text") or part["thinking"]
    return {
        "messages": [question, message] if items else [question],
        "continue_final_message": bool(items),
        "max_tokens": fields.get("max_tokens") or fields.get("max_output_tokens"),
        "stop": fields.get("stop_sequences") or fields.get("stop"),
        "stream": fields.get("stream"),
    } | {name: fields[name] for name in fields.keys() & {"repetition_penalty"}}


def list_blocks(chat_events):
    """Return each block's kind, its name if it is a call, and its deltas."""
    parts, names = [], {}
    for delta in (event["choices"][0]["delta"] for event in chat_events[:-1]):
        texts = {
            "thinking": delta.get("reasoning") or delta.get("reasoning_content"),
            "text": delta.get("content"),
        }
        parts += [((kind, None), text) for kind, text in texts.items() if text]
        for call in delta.get("tool_calls", ()):
            names.setdefault(call["index"], call["function"].get("name"))
            parts.append((("call", call["index"]), call["function"].get("arguments", "")))
    groups = itertools.groupby(parts, lambda part: part[0])
    return [(kind, names.get(index), [text for _, text in group]) for (kind, index), group in groups]


def format_typed_answer(path, chat_events, is_streaming, *, reports_limit):
    blocks, reason = list_blocks(chat_events), chat_events[-2]["choices"][0]["finish_reason"]
    counts = chat_events[-1]["usage"]
    usage = {"input_tokens": counts["prompt_tokens"], "output_tokens": counts["completion_tokens"]}
    if path == "/v1/responses":
        if details := counts.get("prompt_tokens_details"):
            usage["input_tokens_details"] = details
        status = "incomplete" if reason == "length" and reports_limit else "completed"
        events = format_response_events(blocks, status, usage)
        return events if is_streaming else events[-1]["response"]
    if chat_events[-2]["choices"][0]["stop_reason"]:
        reason = "stop_sequence"
    if is_streaming:
        return format_message_events(blocks, STOP_REASONS.get(reason), usage)
    if reason == "abort" and blocks and blocks[-1][0] == "call":
        reason = "tool_calls"
    content = [format_message_block(kind, name, "".join(texts)) for kind, name, texts in blocks]
    return {"content": content, "stop_reason": STOP_REASONS.get(reason), "usage": usage}


def format_message_block(kind, name, text):
    arguments = {}
    with contextlib.suppress(ValueError):
        arguments = json.loads(text)
    return {"type": "tool_use", "name": name, "input": arguments} if name else {"type": kind, kind: text}


def format_message_events(blocks, stop_reason, usage):
    events = [{"type": "message_start", "message": {"usage": usage | {"output_tokens": 0}}}]
    for index, (kind, name, texts) in enumerate(blocks):
        events.append(
            {
                "type": "content_block_start",
                "index": index,
                "content_block": format_message_block(kind, name, ""),
            }
        )
        for text in texts:
            delta = (
                {"type": "input_json_delta", "partial_json": text}
                if name
                else {"type": f"{kind}_delta", kind: text}
            )
            events.append({"type": "content_block_delta", "index": index, "delta": delta})
        events.append({"type": "content_block_stop", "index": index})
    ending = {"type": "message_delta", "delta": {"stop_reason": stop_reason}, "usage": usage}
    return [*events, ending, {"type": "message_stop"}]


def format_response_events(blocks, status, usage):
    events, items = [{"type": "response.created", "response": {}}], []
    for index, (kind, name, texts) in enumerate(blocks):
        item_type = {"text": "message", "thinking": "reasoning", "call": "function_call"}[kind]
        item = {"id": f"item-{index}", "type": item_type, "name": name}
        events.append({"type": "response.output_item.added", "item": item})
        events += [
            {
                "type": f"response.{PART_TYPES[kind]}.delta",
                "item_id": item["id"],
                "output_index": index,
                "delta": text,
            }
            for text in texts
        ]
        output = {"arguments": "".join(texts)} if name else {"content": [{"text": "".join(texts)}]}
        items.append(item | output | {"status": "completed"})
        events.append({"type": "response.output_item.done", "item": items[-1]})
    return [
        *events,
        {"type": f"response.{status}", "response": {"status": status, "output": items, "usage": usage}},
    ]
