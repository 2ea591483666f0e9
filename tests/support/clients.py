"""Clients that check every answer, and that send each ID more than once."""

import asyncio
import collections
import contextlib
import json
import random
import time

import aiohttp

from spotmesh.sim.tokens import generate_answer
from spotmesh.sim.traffic.requests import create_request_id
from tests.support.service import API_KEY, MODEL

REQUESTS_PER_S = 25
TOKEN_COUNT = 40
MAX_ATTEMPTS = 3
"""As in OpenAI's SDKs."""


def create_mixed_request_id(rng):
    uuid7 = create_request_id(time.time(), rng.getrandbits(62))
    return rng.choice([uuid7, f'"{uuid7}"', f"opaque-{rng.getrandbits(62)}"])


class Clients:
    def __init__(self, session, base_urls):
        self.base_urls = list(base_urls)
        """The load balancer's rotation."""
        self.is_stopping = False
        self.completion_counts = collections.Counter()
        self.result_counts = collections.Counter()
        self.request_ids, self.wrong_answers = [], []
        self._session, self._rng = session, random.Random(1)

    async def run(self):
        """Send new IDs, concurrent duplicates and replays of earlier IDs until is_stopping."""
        rng = self._rng
        async with asyncio.TaskGroup() as tasks:
            while not self.is_stopping:
                self.request_ids.append(request_id := create_mixed_request_id(rng))
                for _ in range(rng.choices([1, 2], [9, 1])[0]):
                    tasks.create_task(self.send_request(request_id))
                tasks.create_task(self.send_request(rng.choice(self.request_ids)))
                await asyncio.sleep(1 / REQUESTS_PER_S)

    async def send_request(self, request_id):
        for attempt_index in range(MAX_ATTEMPTS):
            result = "cut"
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                result = await self.send_attempt(request_id)
            self.result_counts[result] += 1
            if result in ("complete", "request_completed"):
                break
            await asyncio.sleep(0.5 * 2**attempt_index)
        return result

    async def send_attempt(self, request_id):
        body = {"model": MODEL, "prompt": request_id, "max_tokens": TOKEN_COUNT, "stream": True}
        headers = {"Authorization": f"Bearer {API_KEY}", "Idempotency-Key": request_id}
        url = f"{self._rng.choice(self.base_urls)}/v1/completions"
        expected_text, text = generate_answer(request_id.encode(), TOKEN_COUNT).decode(), ""
        async with self._session.post(url, json=body, headers=headers) as response:
            if not response.ok:
                return (await response.json())["error"]["code"]
            async for line in response.content:
                if line.startswith(b"data: [DONE]"):
                    self.completion_counts[request_id] += 1
                    if text == expected_text:
                        return "complete"
                elif line.startswith(b"data: "):
                    event = json.loads(line.removeprefix(b"data: "))
                    if "error" in event:
                        return event["error"]["code"]
                    text += "".join(choice["text"] for choice in event["choices"])
                    if not expected_text.startswith(text):
                        break
        self.wrong_answers.append(request_id)
        return "wrong answer"

    def list_failures(self):
        counts = self.completion_counts
        return [
            *(f"{request_id} got a wrong or silently truncated answer" for request_id in self.wrong_answers),
            *(f"{key} completed {counts[key]} times" for key in self.request_ids if counts[key] != 1),
        ]
