"""A coding assistant's kinds of request, and the check of an answer that was continued."""

import json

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
OPENING_LENGTH = 16


def build_chat(question, **fields):
    return {"messages": [{"role": "user", "content": question}], "max_tokens": 200, **fields}


def build_prefilled_chat(question, prefill, **fields):
    request = build_chat(question, continue_final_message=True, add_generation_prompt=False, **fields)
    request["messages"].append({"role": "assistant", "content": prefill})
    return request


REQUESTS = {
    "code": build_chat(
        "Write a Python function for the factorial. Code only.", **NO_REASONING, max_tokens=40
    ),
    "text, then calls": build_chat(
        'Say "I will now open both files to look for the bug." and then call read_file on a.py and on b.py.',
        tools=TOOLS,
        **NO_REASONING,
    ),
    "reasoning": build_chat("What is 17 + 25?"),
    "reasoning, then a call": build_chat("Read the file src/app.py.", tools=TOOLS),
    "stop": build_chat(
        "Count from one to twenty in lowercase words, separated by commas.",
        stop=["ten, eleven"],
        **NO_REASONING,
    ),
    "tools and an unmatched stop": build_chat(
        'Do not call a tool. Repeat exactly: "If a<b and b < c, then a<c. 世界 🦀 done."',
        tools=TOOLS,
        stop="done!",
        **NO_REASONING,
    ),
    "completion with stop": {
        "prompt": "def is_even(number):\n    ",
        "stop": ["\ndef ", "\n#"],
        "max_tokens": 32,
    },
    "schema": build_chat("Describe Python as JSON.", response_format=SCHEMA_FORMAT, **NO_REASONING),
    "prefill": build_prefilled_chat(
        "List the eight planets on one line.", "The planets are Mercury,", **NO_REASONING, max_tokens=40
    ),
}


def find_defect(request, message, uncut_message):
    """Return what is wrong with message, or None. Its wording may differ from that of the uncut answer."""
    if message.keys() != uncut_message.keys() or message.get("role") != uncut_message.get("role"):
        return "other fields"
    stop = request.get("stop", [])
    for label in message.keys() - {"role", "tool_calls"}:
        text, uncut_text = message[label], uncut_message[label]
        if any(part in text for part in (*MARKUP, *([stop] if isinstance(stop, str) else stop))):
            return "markup or a stop string in the text"
        opening = uncut_text.strip()[:OPENING_LENGTH]
        if opening and text.count(opening) > uncut_text.count(opening):
            return "the text starts again"
    try:
        if _decode_calls(message) != _decode_calls(uncut_message):
            return "other calls"
        if (
            "response_format" in request
            and list(json.loads(message["content"])) != LANGUAGE_SCHEMA["required"]
        ):
            return "the JSON does not match the schema"
    except json.JSONDecodeError:
        return "invalid JSON"
    return None


def _decode_calls(message):
    return [(call["name"], json.loads(call["arguments"])) for call in message.get("tool_calls", [])]
