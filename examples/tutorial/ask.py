"""Asks the service of docs/tutorial.md one question, and prints the answer as it arrives.

Usage: python ask.py [COMMAND]
COMMAND is run by the shell in the middle of the answer. $REGION is the region of the answering replica.
"""

import os
import subprocess
import sys
from pathlib import Path

import openai

from spotmesh.client.transport import ResumingTransport

ROUTER_URLS = ["http://127.0.0.1:8400", "http://127.0.0.1:8408"]
COMMAND_OFFSET_CHARACTERS = 50

client = openai.OpenAI(
    base_url=f"{ROUTER_URLS[0]}/v1",
    api_key=Path("secrets/api-keys").read_text().split()[0],
    http_client=openai.DefaultHttpxClient(transport=ResumingTransport(ROUTER_URLS)),
)
stream = client.chat.completions.create(
    model="smollm",
    messages=[{"role": "user", "content": "Write a Python class for a stack, and explain it."}],
    max_tokens=120,
    temperature=0,
    stream=True,
)
command = sys.argv[1] if len(sys.argv) > 1 else None
answer = ""
for event in stream:
    text = event.choices[0].delta.content or ""
    print(text, end="", flush=True)
    answer += text
    if command and len(answer) >= COMMAND_OFFSET_CHARACTERS:
        print(f"[running: {command}]", end="", file=sys.stderr, flush=True)
        environment = os.environ | {"REGION": stream.response.headers["spotmesh-region"]}
        subprocess.run(command, shell=True, check=True, env=environment, stdout=sys.stderr)
        command = None
print()
