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
    prompt_tokens = math.ceil(len(prompt.encode()) / 4)
    total_tokens = prompt_tokens + max_tokens
    return {"prompt_tokens": prompt_tokens, "completion_tokens": max_tokens, "total_tokens": total_tokens}


def get_kind(body):
    kinds = {"tools": "tools", "reasoning_effort": "reasoning", "stop": "stop"}
    return next((kind for field, kind in kinds.items() if field in body), "text")


def get_prompt(body):
    return "".join(item["content"] for item in body["messages"]) if "messages" in body else body["prompt"]


def create_deltas(tokens, kind, tokens_per_event=1):
    def merge_tokens(run):
        return [
            "".join(run[index : index + tokens_per_event]) for index in range(0, len(run), tokens_per_event)
        ]

    first_half, second_half = (
        merge_tokens(tokens[: len(tokens) // 2]),
        merge_tokens(tokens[len(tokens) // 2 :]),
    )
    deltas = [{"reasoning_content" if kind == "reasoning" else "content": text} for text in first_half]
    if kind == "tools":
        second_half[0] = '{"text":"' + second_half[0]
        second_half[-1] += '"}'
        calls = [{"index": 0, "function": {"arguments": text}} for text in second_half]
        calls[0] |= {"id": "call-1", "type": "function"}
        calls[0]["function"]["name"] = "write_file"
        return deltas + [{"tool_calls": [call]} for call in calls]
    return deltas + [{"content": text} for text in second_half]


def create_events(prompt, max_tokens, is_chat=True, kind="text", tokens_per_event=1, finish_reason="length"):
    """Return the token events, and the three events of the marker."""

    def encode_choice(delta, finish_reason):
        content = {"delta": delta} if is_chat else {"text": delta.get("content", "")}
        return encode_event({"id": "c", "choices": [{"index": 0, **content, "finish_reason": finish_reason}]})

    deltas = create_deltas(list(generate_reference_tokens(prompt, max_tokens)), kind, tokens_per_event)
    deltas[0] = {"role": "assistant", **deltas[0]}
    return [encode_choice(delta, None) for delta in deltas], [
        encode_choice({}, "tool_calls" if kind == "tools" else finish_reason),
        encode_event({"choices": [], "usage": create_usage(prompt, max_tokens)}),
        DONE_EVENT,
    ]


@dataclass
class Call:
    time: float
    request_id: str
    attempt_index: int
    body: dict
    writer: asyncio.StreamWriter
    resume_header: str = ""

    @property
    def prompt(self):
        return get_prompt(self.body)

    def create_events(self, tokens_per_event=1):
        is_chat = "messages" in self.body
        answer = self.body.get("simulated_answer")
        token_count = answer["token_count"] if answer else self.body["max_tokens"]
        finish_reason = "stop" if token_count < self.body["max_tokens"] else "length"
        return create_events(
            self.prompt, token_count, is_chat, get_kind(self.body), tokens_per_event, finish_reason
        )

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
        self.is_ready = self.has_ledger = True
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
                if lines[0].startswith("GET /readyz"):
                    is_ready = self.is_ready and (self.has_ledger or "?ledger" not in lines[0])
                    writer.write(b"HTTP/1.1 %d X\r\n\r\n" % (200 if is_ready else 503))
                    return
                headers = dict(line.split(": ") for line in lines[1:-2])
                content = await reader.readexactly(int(headers["Content-Length"]))
                body = json.JSONDecoder().raw_decode(content.decode())[0]
                request_id = headers["Idempotency-Key"]
                attempt_index = sum(call.request_id == request_id for call in self.calls)
                self.calls.append(
                    Call(
                        time.time(),
                        request_id,
                        attempt_index,
                        body,
                        writer,
                        headers.get("Spotmesh-Resume", ""),
                    )
                )
                await self._respond(self.calls[-1])
