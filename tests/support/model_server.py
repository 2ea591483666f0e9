"""An OpenAI-compatible server with a fixed answer, which can trim, echo, abort and drop connections.

As a program (`model_server.py PORT`) it stands in for a model server that an agent starts.
"""

import asyncio
import contextlib
import json
import re
import socket
import struct
import sys
from dataclasses import dataclass, field

ANSWER = 'def greet(name):\n    if name:\n        return "héllo \\ 世界"\n\n    return None\n'
TURN_TOKEN_COUNT = 5
EMPTY_REASONING_TOKEN_COUNT = 4
PROBE_TOKEN_LIMITS = (1, 2, 3, 8)


def tokenize(text):
    return re.findall(r"\n| {2,}| ?\S+| ", text)


def format_events(events):
    payloads = [
        event if isinstance(event, str) else json.dumps(event, ensure_ascii=False) for event in events
    ]
    return "".join(f"data: {payload}\n\n" for payload in payloads).encode()


def build_event(delta, finish_reason=None, index=0, **fields):
    choice = {"index": index, "delta": delta, "logprobs": None, "finish_reason": finish_reason}
    return {"id": "upstream", "created": 1, "model": "weights.gguf", "choices": [choice], **fields}


@dataclass
class ModelServer:
    answer: str = ANSWER
    continuation: str = "exact"
    """exact, echo, trim, trim_and_echo, reject_whitespace, ignore (opens a new assistant message), or think
    (like Qwen3, puts an empty reasoning block before a continued message)."""
    has_continuous_usage: bool = True
    has_timings: bool = False
    tokens_per_event: int = 1
    token_interval_s: float = 0.0
    scripted_reply: tuple[int, bytes] | None = None
    health_status: int = 200
    cut_offset: int | None = None
    """The reply ends after this many bytes, head included."""
    cuts_by_reset: bool = False
    is_chunked: bool = True
    requests: list = field(default_factory=list)
    heads: list = field(default_factory=list)
    open_request_count: int = 0
    reply_byte_count: int = 0

    async def start(self, port=0):
        self.server = await asyncio.start_server(self._handle_connection, "127.0.0.1", port)
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    async def _handle_connection(self, reader, writer):
        ignored_errors = (ConnectionError, asyncio.IncompleteReadError, asyncio.CancelledError)
        with contextlib.closing(writer), contextlib.suppress(*ignored_errors):
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            if head.startswith("GET"):
                await self._send_reply(writer, self.health_status, [b"{}"])
                return
            request = json.loads(await reader.readexactly(int(re.search(r"(?i)length: (\d+)", head)[1])))
            if not head.split()[1].endswith("/completions") and not self.scripted_reply:
                await self._send_reply(writer, 404, [b'{"detail": "Not Found"}'])
                return
            self.heads.append(head)
            self.requests.append(request)
            if self.scripted_reply:
                status, parts = self.scripted_reply[0], [self.scripted_reply[1]]
            else:
                status, parts = self._generate_reply(request)
            self.open_request_count += 1
            interval_s = self.token_interval_s if request.get("max_tokens") not in PROBE_TOKEN_LIMITS else 0
            tasks = [
                asyncio.create_task(self._send_reply(writer, status, parts, interval_s)),
                asyncio.create_task(reader.read()),
            ]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            self.open_request_count -= 1
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _send_reply(self, writer, status, parts, interval_s=0):
        head = f"HTTP/1.1 {status} X\r\n".encode()
        if self.is_chunked:
            head += b"Transfer-Encoding: chunked\r\n"
            parts = [b"%x\r\n%s\r\n" % (len(part), part) for part in [*parts, b""]]
        parts = [head + b"\r\n", *parts]
        self.reply_byte_count = sum(map(len, parts))
        for part in parts if self.cut_offset is None else [b"".join(parts)[: self.cut_offset]]:
            writer.write(part)
            await asyncio.sleep(interval_s)
        if self.cut_offset is not None and self.cuts_by_reset:
            linger = struct.pack("ii", 1, 0)
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            writer.transport.abort()

    def _read_prompt(self, request):
        """Return the prompt's token count, the answer's start as the model sees it, and the echoed text."""
        if "prompt" in request:
            return len(tokenize(request["prompt"])), request["prompt"].partition("\n")[2], ""
        messages, prefix, echo = request["messages"], "", ""
        if request.get("continue_final_message") and self.continuation != "ignore":
            *messages, last = messages
            prefix = last["content"].strip() if "trim" in self.continuation else last["content"]
            echo = last["content"] if "echo" in self.continuation else ""
        token_count = sum(len(tokenize(message["content"])) + TURN_TOKEN_COUNT for message in messages)
        if self.continuation == "think" and (prefix or "chat_template_kwargs" in request):
            token_count += EMPTY_REASONING_TOKEN_COUNT
        return token_count + len(tokenize(prefix)), prefix, echo

    def _generate_reply(self, request):
        prompt_token_count, prefix, echo = self._read_prompt(request)
        if self.continuation == "reject_whitespace" and prefix != prefix.rstrip():
            return 400, [b'{"object": "error", "message": "substring not found"}']
        remaining_tokens = tokenize(self.answer[len(prefix) :])
        if pattern := request.get("regex"):
            # Like SGLang, for a pattern of the form `(TEXT)+`.
            remaining_tokens = [pattern[1:-2].replace("\\", "")] * 9
        tokens = remaining_tokens[: request.get("max_tokens")]
        reason = "stop" if tokens == remaining_tokens else "length"
        is_chat = "messages" in request

        def build_reply(key, text, token_count, finish_reason=None, role=None):
            content = {key: {"role": role, "content": text}} if is_chat else {"text": text}
            choice = {"index": 0, **content, "logprobs": None, "finish_reason": finish_reason}
            usage = {"prompt_tokens": prompt_token_count, "completion_tokens": token_count}
            usage["total_tokens"] = prompt_token_count + token_count
            has_usage = key == "message" or self.has_continuous_usage
            reply = build_event({}) | {"choices": [choice], "usage": usage if has_usage else None}
            if self.has_timings and (key == "message" or request.get("timings_per_token")):
                reply["timings"] = {"predicted_n": token_count}
            return reply

        # Like llama.cpp, a non-streaming reply always includes the message that it continues.
        whole_reply = build_reply(
            "message", (prefix if is_chat else "") + "".join(tokens), len(tokens), reason, "assistant"
        )
        if not request.get("stream"):
            return 200, [json.dumps(whole_reply).encode()]
        events = [build_reply("delta", "", 0, role="assistant")] if is_chat else []
        events += [build_reply("delta", echo, 0)] if echo else []
        for index in range(0, len(tokens), self.tokens_per_event):
            group = tokens[index : index + self.tokens_per_event]
            events.append(build_reply("delta", "".join(group), index + len(group)))
        events += [build_reply("delta", "", len(tokens), reason), whole_reply | {"choices": []}, "[DONE]"]
        return 200, [format_events([event]) for event in events]


async def serve_model(port):
    server = ModelServer(token_interval_s=0.02)
    await server.start(port)
    await server.server.serve_forever()


if __name__ == "__main__":
    asyncio.run(serve_model(int(sys.argv[1])))
