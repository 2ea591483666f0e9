"""Streams one request with OpenAI's Python SDK and prints each event as a line of JSON.

Usage: OPENAI_BASE_URL=... OPENAI_API_KEY=... python client.py REQUEST_JSON
"""

import json
import sys

from openai import OpenAI

request = json.loads(sys.argv[1])
client = OpenAI(max_retries=0)
endpoint = client.chat.completions if "messages" in request else client.completions
for event in endpoint.create(**request):
    print(event.model_dump_json(), flush=True)
