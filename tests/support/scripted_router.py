"""An HTTP server that answers in a router's wire format, or misbehaves as a test tells it to."""

import asyncio
import contextlib
import json
import math
import time
import zlib
from dataclasses import dataclass

STREAM_HEAD = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
FINAL_CHUNK = b"0\r\n\r\n"
DONE_EVENT = b"data: [DONE]\n\n"


def generate_reference_tokens(prompt, max_tokens):
    """The simulated model, written independently of the product's."""
    state = zlib.crc32(prompt.encode())
    for _ in range(max_tokens):
        token = f" {state & 0xFFFF:04x}"
        state = zlib.crc32(token.encode(), state)
        yield token


def encode_event(payload):
    return b"data: " + json.dumps(payload, separators=(",", ":")).encode() + b"\n\n"


def encode_http_chunk(data):
    return b"%x\r\n%b\r\n" % (len(data), data)


def create_usage(prompt, max_tokens):
    return {"prompt_tokens": math.ceil(len(prompt.encode()) / 4), "completion_tokens": max_tokens}


def create_events(prompt, max_tokens, is_chat=True):
    """Return the token events, and the three events of the marker."""

    def encode_choice(text, finish_reason):
        content = {"delta": {"content": text}} if is_chat else {"text": text}
        return encode_event({"id": "c", "choices": [{"index": 0, **content, "finish_reason": finish_reason}]})

    usage_event = encode_event({"choices": [], "usage": create_usage(prompt, max_tokens)})
    tokens = generate_reference_tokens(prompt, max_tokens)
    return [encode_choice(token, None) for token in tokens], [
        encode_choice("", "length"),
        usage_event,
        DONE_EVENT,
    ]


@dataclass
class Call:
    time: float
    request_id: str
    attempt_index: int
    body: dict
    writer: asyncio.StreamWriter

    @property
    def prompt(self):
        return self.body["messages"][0]["content"] if "messages" in self.body else self.body["prompt"]

    def create_events(self):
        return create_events(self.prompt, self.body["max_tokens"], "messages" in self.body)

    def send_events(self, events):
        self.writer.write(encode_http_chunk(b"".join(events)))

    def send_json(self, status, payload, headers=""):
        body = json.dumps(payload)
        self.writer.write(
            f"HTTP/1.1 {status} X\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )

    async def stream_answer(self, token_interval_s=0.0):
        token_events, marker_events = self.create_events()
        self.writer.write(STREAM_HEAD)
        for event in token_events:
            self.send_events([event])
            await self.writer.drain()
            await asyncio.sleep(token_interval_s)
        self.send_events(marker_events)
        self.writer.write(FINAL_CHUNK)


class ScriptedRouter:
    """An asynchronous context manager that awaits respond(call) for each request."""

    def __init__(self, respond=Call.stream_answer):
        self.calls = []
        self.connection_count = 0
        self._respond = respond

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._serve_connection, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self._server.close()

    async def _serve_connection(self, reader, writer):
        self.connection_count += 1
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                headers = dict(line.split(": ") for line in lines[1:-2])
                body = json.loads(await reader.readexactly(int(headers["Content-Length"])))
                request_id = headers["Idempotency-Key"]
                attempt_index = sum(call.request_id == request_id for call in self.calls)
                self.calls.append(Call(time.time(), request_id, attempt_index, body, writer))
                await self._respond(self.calls[-1])
