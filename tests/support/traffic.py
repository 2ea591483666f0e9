"""Streams from a service whose engines are tests/support/model_server.py."""

import asyncio
import contextlib
import json
import uuid
from collections import Counter

from tests.support.model_server import ANSWER

CLIENT_COUNT = 4


async def _stream_answer(session, model):
    body = {"model": model, "stream": True, "messages": [{"role": "user", "content": uuid.uuid4().hex}]}
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    async with session.post("/v1/chat/completions", json=body, headers=headers) as response:
        text = await response.text()
    if response.status in (429, 503) and "Retry-After" in response.headers:
        await asyncio.sleep(0.2)
        return "refused"
    *events, last_event = [
        line.removeprefix("data: ") for line in text.splitlines() if line.startswith("data: ")
    ] or [""]
    choices = [choice for event in events for choice in json.loads(event).get("choices", [])]
    answer = "".join(choice["delta"].get("content") or "" for choice in choices)
    return (
        "complete"
        if (answer, last_event) == (ANSWER, "[DONE]")
        else f"status {response.status}: {text[-300:]}"
    )


@contextlib.asynccontextmanager
async def send_traffic(session, model):
    """Yield the counts of `complete`, of `refused`, and of the text of each other outcome."""
    outcomes, is_stopped = Counter(), asyncio.Event()

    async def run_client():
        while not is_stopped.is_set():
            outcomes.update([await _stream_answer(session, model)])

    async with asyncio.TaskGroup() as tasks:
        for _ in range(CLIENT_COUNT):
            tasks.create_task(run_client())
        yield outcomes
        is_stopped.set()
