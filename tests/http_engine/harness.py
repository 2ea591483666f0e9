import asyncio
import contextlib
import json

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.config.engine import EngineConfig
from spotmesh.protocol.frames import Start, decode_chunks
from tests.support.model_server import ModelServer

CHAT_BODY = {
    "model": "coder",
    "messages": [{"role": "user", "content": "Write a function."}],
    "stream": True,
    "stream_options": {"include_usage": True},
}
COMPLETION_BODY = {"model": "coder", "prompt": "# Write a function.\n", "stream": True, "max_tokens": 100}


class RecordedGeneration:
    def __init__(self, body, prefix="", prefix_token_count=0):
        endpoint = "chat" if "messages" in body else "completions"
        self.request = Start(
            1, "request-1", endpoint, json.dumps(body).encode(), 99, "cmpl-1", 1234,
            prefix=prefix, prefix_token_count=prefix_token_count,
        )  # fmt: skip
        self.chunks = b""
        self.token_count = 0
        self.token_totals = []
        self.token_surplus = 0
        self.events = []
        self.marker = []
        self.outcome = asyncio.get_running_loop().create_future()

    @property
    def text(self):
        return self.request.prefix + decode_chunks(self.chunks)

    def add_chunks(self, chunks, token_count):
        assert not self.events and not self.outcome.done()
        self.chunks += chunks
        self.token_count += token_count
        self.token_totals.append(self.token_count)

    def add_token_surplus(self, token_count):
        self.token_surplus += token_count

    def add_event(self, payload):
        assert b"\n" not in payload and not self.outcome.done()
        self.events.append(json.loads(payload))

    def finish(self, finish_reason, prompt_tokens, completion_tokens, marker_events=()):
        self.marker = [json.loads(event) for event in marker_events]
        self.outcome.set_result((finish_reason, prompt_tokens, completion_tokens))

    def respond(self, status, body):
        self.outcome.set_result((status, json.loads(body)))

    def cut(self, cause):
        self.outcome.set_result(cause)


@contextlib.asynccontextmanager
async def open_engine(**server_options):
    server = ModelServer(**server_options)
    await server.start()
    engine = HttpEngine(EngineConfig(url=server.url), "coder", "1")
    try:
        await asyncio.wait_for(engine.wait_until_ready(), 30)
        server.requests.clear()
        yield server, engine
    finally:
        await engine.close()
        server.server.close()


async def run_generation(engine, body, prefix="", prefix_token_count=0):
    generation = RecordedGeneration(body, prefix, prefix_token_count)
    engine.start(generation)
    await asyncio.wait([generation.outcome], timeout=30)
    return generation, generation.outcome.result()


async def wait_until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)
