"""Prints one answer's text, with an official SDK and the spotmesh transport.

Usage: SPOTMESH_API_KEY=... python resuming_client.py API REQUEST_JSON ROUTER_URL...
"""

import json
import os
import sys
import uuid

import anthropic
import openai

from spotmesh.client.transport import ResumingTransport

api, request, router_urls = sys.argv[1], json.loads(sys.argv[2]), sys.argv[3:]
sdk = anthropic if api == "messages" else openai
options = {"api_key": os.environ["SPOTMESH_API_KEY"], "max_retries": 0}
# With its own ID, the answer ends with a receipt. The Node client leaves the ID to the transport.
options["default_headers"] = {"Idempotency-Key": str(uuid.uuid4())}
options["http_client"] = sdk.DefaultHttpxClient(transport=ResumingTransport(router_urls))

if api == "messages":
    client = anthropic.Anthropic(base_url=router_urls[0], **options)
    with client.messages.stream(**request) as stream:
        print(stream.get_final_text())
elif api == "responses":
    client = openai.OpenAI(base_url=f"{router_urls[0]}/v1", **options)
    events = client.responses.create(**request, stream=True)
    print("".join(event.delta for event in events if event.type == "response.output_text.delta"))
elif api == "chat":
    client = openai.OpenAI(base_url=f"{router_urls[0]}/v1", **options)
    events = client.chat.completions.create(**request, stream=True)
    print("".join(event.choices[0].delta.content or "" for event in events))
else:
    client = openai.OpenAI(base_url=f"{router_urls[0]}/v1", **options)
    print(client.completions.create(**request).choices[0].text)
