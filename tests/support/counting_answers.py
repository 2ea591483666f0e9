"""Engines whose answers count upwards as far as a test allows, and clients that record what they get."""

import asyncio
import json

import httpx2

from tests.support.data_plane import API_KEY, MODEL, OTHER_API_KEY
from tests.support.scripted_engine import ScriptedEngine


def format_count(token_count):
    return "".join(f"<{index}>" for index in range(token_count))


class CountingAnswers:
    """All answers have the same text. One that starts or resumes catches up with the others."""

    def __init__(self):
        self.engines = []
        self.token_count = 0
        self._is_finished = False
        self._token_counts = {}

    def create_engine(self):
        self.engines.append(ScriptedEngine(self._advance_generation))
        return self.engines[-1]

    @property
    def text(self):
        return format_count(self.token_count)

    def list_generations(self):
        return [each for engine in self.engines for each in engine.generations if each.is_registered]

    def add_token(self):
        self.token_count += 1
        for generation in self.list_generations():
            self._advance_generation(generation)

    def finish(self):
        self._is_finished = True
        for generation in self.list_generations():
            self._advance_generation(generation)

    def _advance_generation(self, generation):
        """Like the product's engines, it ends a generation whose call raises."""
        with generation.isolate_errors():
            first_index = self._token_counts.get(generation, generation.prefix.count("<"))
            self._token_counts[generation] = self.token_count
            for index in range(first_index, self.token_count):
                generation.add_text(f"<{index}>")
            if self._is_finished and generation.is_registered:
                generation.finish()


class RecordedCall:
    def __init__(self, client, request_id, api_key=API_KEY, **fields):
        self.text, self.is_complete, self.error = "", False, None
        headers = {"Authorization": f"Bearer {api_key}", "Idempotency-Key": request_id}
        body = {"model": MODEL, "prompt": request_id, "max_tokens": 1000, "stream": True} | fields
        self.task = asyncio.create_task(self._run_call(client, headers, body))

    async def _run_call(self, client, headers, body):
        try:
            async with client.stream("POST", "/v1/completions", headers=headers, json=body) as response:
                if response.status_code != 200 or not body["stream"]:
                    self._read_event(await response.aread())
                    self.is_complete = response.status_code == 200
                    return
                async for line in response.aiter_lines():
                    if line.startswith("data: {"):
                        self._read_event(line.removeprefix("data: "))
                    self.is_complete |= line == "data: [DONE]"
        except httpx2.TransportError as error:
            self.error = self.error or type(error).__name__

    def _read_event(self, data):
        event = json.loads(data)
        self.text += "".join(choice["text"] for choice in event.get("choices", ()))
        self.error = event.get("error", {}).get("code")


def create_plain_client(address):
    transport = httpx2.AsyncHTTPTransport(verify=False)
    return httpx2.AsyncClient(base_url=f"http://{address}", timeout=60, transport=transport)


def start_neighbor(client, name):
    return RecordedCall(client, name, OTHER_API_KEY)
