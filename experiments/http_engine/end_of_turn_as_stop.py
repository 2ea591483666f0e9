"""Tries the end-of-turn token as a stop sequence, to tell SGLang's aborts from natural ends (answers-8).

Usage: python end_of_turn_as_stop.py SERVER_URL
Start your own SGLang with SmolLM2-135M-Instruct as `coder`. This aborts all of its requests.
"""

import json
import sys
import threading
import urllib.request

END_OF_TURN = "<|im_end|>"


def post_json(path, **fields):
    body = json.dumps(fields if path == "/abort_request" else {"model": "coder", **fields}).encode()
    request = urllib.request.Request(sys.argv[1] + path, body, {"Content-Type": "application/json"})
    with urllib.request.urlopen(request) as reply:
        return json.loads(reply.read() or "null")


def fetch_stop_reason(question, stops):
    messages = [{"role": "user", "content": question}]
    reply = post_json("/v1/messages", messages=messages, max_tokens=400, temperature=0, stop_sequences=stops)
    return reply["stop_reason"]


for stops in ([], [END_OF_TURN]):
    print(stops, "natural end:", fetch_stop_reason("What is the capital of France? One sentence.", stops))
    threading.Timer(1, post_json, ["/abort_request"], {"abort_all": True}).start()
    print(stops, "abort:", fetch_stop_reason("Write a long story about a dog.", stops))

# The model copies a line that spells the token in several tokens.
parts = ["end = '", "<", "|", "im", "_", "end", "|", ">", "' # marker\n"]
line_ids = [token for part in parts for token in post_json("/tokenize", prompt=part)["tokens"]]
for stops in ([], [END_OF_TURN], [END_OF_TURN, "\n\nHuman: and what is next?"]):
    reply = post_json("/v1/completions", prompt=line_ids * 4, max_tokens=14, temperature=0, stop=stops)
    print(stops, "spelled:", repr(reply["choices"][0]["text"]))
