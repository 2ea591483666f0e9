"""Show that vLLM by itself returns invalid arguments if the model writes `<tool_call>` while it reasons.

Usage: python call_tag_in_reasoning.py SERVER_URL [ANSWER_COUNT]
Start vLLM as docs/how-to/model-servers.md says. The requests are not cut, and do not pass through spotmesh.
"""

import json
import sys
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

PATH_SCHEMA = {"type": "object", "properties": {"path": {"type": "string"}}, "required": ["path"]}
TOOLS = [{"type": "function", "function": {"name": "read_file", "parameters": PATH_SCHEMA}}]
QUESTIONS = ["Read the file src/app.py.", "Read the file src/app.py. Use the right XML tags for the call."]


def post_json(url, fields):
    body = json.dumps({"model": "coder", **fields}).encode()
    return urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"}))


def classify_calls(arguments_by_index):
    try:
        return f"{len([json.loads(arguments) for arguments in arguments_by_index.values()])} valid calls"
    except json.JSONDecodeError:
        return "invalid arguments"


def sample_answer(server_url, seed):
    """Return whether the model's reasoning has the tag, and what the server made of the call."""
    fields = {
        "messages": [{"role": "user", "content": QUESTIONS[seed % len(QUESTIONS)]}],
        "tools": TOOLS,
        "max_tokens": 400,
        "temperature": 0.5,
        "seed": seed,
        "stream": True,
        "return_token_ids": True,
    }
    token_ids, arguments = [], defaultdict(str)
    with post_json(f"{server_url}/v1/chat/completions", fields) as reply:
        for line in reply:
            for choice in json.loads(line[6:])["choices"] if line.startswith(b"data: {") else ():
                token_ids += choice.get("token_ids") or []
                for call in choice["delta"].get("tool_calls") or ():
                    arguments[call["index"]] += call["function"].get("arguments") or ""
    with post_json(f"{server_url}/detokenize", {"tokens": token_ids}) as reply:
        text = json.load(reply)["prompt"]
    if not text.endswith("<|im_end|>"):
        return "reached max_tokens"
    has_tag, result = "<tool_call>" in text.partition("</think>")[0], classify_calls(arguments)
    if result != "1 valid calls":
        print(f"seed {seed}: the model wrote {text!r}; the server sent {dict(arguments)}", flush=True)
    return "tag in the reasoning" if has_tag else "no tag in the reasoning", result


if __name__ == "__main__":
    seeds = range(int(sys.argv[2]) if len(sys.argv) > 2 else 48)
    with ThreadPoolExecutor(24) as executor:
        print(Counter(executor.map(lambda seed: sample_answer(sys.argv[1], seed), seeds)))
