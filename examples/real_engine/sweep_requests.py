"""A coding assistant's kinds of request, and the check of an answer that was continued."""

import json
import re

NO_REASONING = {"chat_template_kwargs": {"enable_thinking": False}}
PATH_SCHEMA = {"type": "object", "properties": {"path": {"type": "string"}}, "required": ["path"]}
TOOLS = [{"type": "function", "function": {"name": "read_file", "parameters": PATH_SCHEMA}}]
LANGUAGE_SCHEMA = {
    "type": "object",
    "properties": {"name": {"type": "string"}, "year": {"type": "integer"}, "designer": {"type": "string"}},
    "required": ["name", "year", "designer"],
    "additionalProperties": False,
}
SCHEMA_FORMAT = {"type": "json_schema", "json_schema": {"name": "language", "schema": LANGUAGE_SCHEMA}}
MARKUP = ("<think>", "</think>", "<tool_call>", "</tool_call>", "<|im_", "\ufffd")
REASONING_MARKUP = ("<think>", "</think>", "<tool_call>\n{", "<|im_", "\ufffd")
"""The model mentions the tags of a call while it plans one."""
OPENING_LENGTH = 16


def build_chat(question, system=None, **fields):
    messages = [{"role": "system", "content": system}] if system else []
    return {"messages": [*messages, {"role": "user", "content": question}], "max_tokens": 400, **fields}


def build_prefilled_chat(question, prefill, **fields):
    request = build_chat(question, continue_final_message=True, add_generation_prompt=False, **fields)
    request["messages"].append({"role": "assistant", "content": prefill})
    return request


REQUESTS = {
    "code": build_chat(
        "Write a Python function for the factorial. Code only.", **NO_REASONING, max_tokens=40
    ),
    "text, then calls": build_chat(
        "Use read_file on a.py and b.py to find the bug.",
        "Before each tool call, tell the user in one sentence what you are about to do.",
        tools=TOOLS,
        **NO_REASONING,
    ),
    "reasoning": build_chat("What is the capital of France?"),
    "reasoning, then a call": build_chat("Read the file src/app.py.", tools=TOOLS),
    "stop": build_chat(
        "List the twelve months on one line, separated by commas.", stop=["September, Oct"], **NO_REASONING
    ),
    "tools and an unmatched stop": build_chat(
        "Is it true that a<b and b<c imply a<c? One sentence, then say 你好 🦀",
        "Answer in plain text. Use no tool.",
        tools=TOOLS,
        stop="done!",
        **NO_REASONING,
    ),
    "completion with stop": {
        "prompt": "def is_even(number):\n    ",
        "stop": ["\ndef ", "\n#"],
        "max_tokens": 32,
    },
    "schema": build_chat("Describe the C language as JSON.", response_format=SCHEMA_FORMAT, **NO_REASONING),
    "prefill": build_prefilled_chat(
        "List the eight planets on one line.", "The planets are Mercury,", **NO_REASONING, max_tokens=40
    ),
}


def find_defect(request, message, uncut_message):
    """Return what is wrong with message, or None. Its wording may differ from that of the uncut answer."""
    if message.get("role") != uncut_message.get("role"):
        return "another role"
    stop = request.get("stop", [])
    for label in message.keys() - {"role", "tool_calls"}:
        text, uncut_text = message[label], uncut_message.get(label, "")
        markup = MARKUP if label == "content" else REASONING_MARKUP
        if any(part in text for part in (*markup, *([stop] if isinstance(stop, str) else stop))):
            return "markup or a stop string in the text"
        opening = uncut_text.strip()[:OPENING_LENGTH]
        if opening and text.count(opening) > uncut_text.count(opening):
            return "the text starts again"
    try:
        is_same_text = message | {"tool_calls": None} == uncut_message | {"tool_calls": None}
        if _decode_calls(message) != _decode_calls(uncut_message) and is_same_text:
            return "other calls after the same text"
        if (
            "response_format" in request
            and list(json.loads(message["content"])) != LANGUAGE_SCHEMA["required"]
        ):
            return "the JSON does not match the schema"
    except json.JSONDecodeError:
        return "invalid JSON"
    return None


def find_corrupted_word(prefix_message, message, uncut_message):
    """At temperature 0, a word that the cut interrupts or follows must be that of the uncut answer."""
    for label in prefix_message.keys() - {"role"}:
        if partial_word := re.search(r"\w+\Z", prefix_message[label], re.ASCII):
            word, uncut_word = (
                re.match(r"\w*", each.get(label, "")[partial_word.start() :], re.ASCII)[0]
                for each in (message, uncut_message)
            )
            if word != uncut_word:
                return f"the cut turned {uncut_word!r} into {word!r}"
    return None


def _decode_calls(message):
    return [(call["name"], json.loads(call["arguments"])) for call in message.get("tool_calls", [])]
