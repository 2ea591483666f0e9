"""An OpenAI-compatible server whose tokens a test releases, so that it knows what each party has.

A token is a word. The answer is " t0 t1 ...", or the same words as the arguments of a tool call.
"""

import asyncio
import contextlib
import json
import re

from aiohttp import web

MARKER = "STEPPED"
"""Only requests whose prompt has this word wait for release_tokens(). The agent's probes do not."""
TURN_TOKEN_COUNT = 5
find_tokens = re.compile(r" t\d+").findall


def _get_text(content):
    return content if isinstance(content, str) else "".join(part.get("text", "") for part in content or ())


class SteppedServer:
    def __init__(self, answer_length, suffix=""):
        """suffix ends each token."""
        self.answer_length, self.suffix = answer_length, suffix
        self.released_count = 0
        self.has_usage = True
        self.requests = []
        self.changed = asyncio.Condition()

    async def release_tokens(self, count):
        """Let answers grow to count tokens. One more than answer_length ends them."""
        async with self.changed:
            self.released_count = count
            self.changed.notify_all()

    async def handle_request(self, request):
        if request.method == "GET":
            return web.json_response({})
        if not request.path.endswith(("/completions", "/responses")):
            return web.json_response({}, status=404)
        body = await request.json()
        self.requests.append(body)
        generation = _Generation(self, body)
        if body.get("stream"):
            generation.stream = web.StreamResponse()
            await generation.stream.prepare(request)
        with contextlib.suppress(ConnectionError):
            reply = await (generation.run_response() if "input" in body else generation.run_completion())
            if generation.stream is None:
                return web.json_response(reply)
        return generation.stream


class _Generation:
    def __init__(self, server, body):
        self.server, self.body, self.stream = server, body, None
        prompt = body.get("messages") or body.get("input") or body["prompt"]
        items = [{"content": prompt}] if isinstance(prompt, str) else prompt
        texts = [_get_text(item.get("content")) for item in items]
        is_continued = bool(body.get("continue_final_message") or items[-1].get("status") == "in_progress")
        self.first_index = len(find_tokens(texts[-1]))
        self.prompt_count = sum(len(text.split()) for text in texts)
        self.prompt_count += TURN_TOKEN_COUNT * (len(texts) - is_continued)
        self.limit = body.get("max_tokens") or body.get("max_output_tokens")
        self.is_stepped = MARKER in texts[0] and self.limit != 1
        self.text, self.token_count, self.reason = "", 0, "stop"

    async def send_event(self, event_type=None, **fields):
        if self.stream is not None:
            head = f"event: {event_type}\n" if event_type else ""
            fields |= {"type": event_type} if event_type else {}
            await self.stream.write(f"{head}data: {json.dumps(fields)}\n\n".encode())

    async def generate_tokens(self):
        server = self.server
        for index in range(self.first_index, server.answer_length + 1):
            async with server.changed:
                await server.changed.wait_for(
                    lambda i=index: i < server.released_count or not self.is_stepped
                )
            if self.token_count == self.limit:
                self.reason = "length"
            if self.token_count == self.limit or index == server.answer_length:
                return
            token = f" t{index}{server.suffix}"
            self.text, self.token_count = self.text + token, self.token_count + 1
            yield token

    def build_usage(self, choice_count=1):
        usage = {"prompt_tokens": self.prompt_count, "completion_tokens": self.token_count * choice_count}
        return usage | {"total_tokens": sum(usage.values())} if self.server.has_usage else None

    async def run_completion(self):
        is_chat, options = "messages" in self.body, self.body.get("stream_options") or {}
        indexes = range(self.body.get("n") or 1)

        async def send_chunks(delta, reason=None):
            output = {"delta": delta} if is_chat else {"text": delta.get("content", "")}
            usage = {"usage": self.build_usage()} if options.get("continuous_usage_stats") else {}
            for index in indexes:
                await self.send_event(choices=[{"index": index, "finish_reason": reason, **output}], **usage)

        is_call = self.is_stepped and self.body.get("tools")
        async for token in self.generate_tokens():
            call = {"index": 0, "function": {"arguments": token}}
            if self.token_count == 1:
                call = {"index": 0, "id": "call_1", "function": {"name": "f", "arguments": '{"a":"' + token}}
            if self.token_count == self.server.answer_length:
                call["function"]["arguments"] += '"}'
            await send_chunks({"tool_calls": [call]} if is_call else {"content": token})
        await send_chunks({}, "tool_calls" if is_call else self.reason)
        await self.send_event(choices=[], usage=self.build_usage(len(indexes)))
        if self.stream is not None:
            await self.stream.write(b"data: [DONE]\n\n")
        output = {"message": {"role": "assistant", "content": self.text}} if is_chat else {"text": self.text}
        choices = [{"index": index, "finish_reason": self.reason, **output} for index in indexes]
        return {"choices": choices, "usage": self.build_usage(len(indexes))}

    async def run_response(self):
        response = {"id": "resp_1", "object": "response", "status": "in_progress", "output": []}
        item = {"id": "msg_1", "type": "message", "role": "assistant", "content": [], "status": "in_progress"}
        part = {"type": "output_text", "text": "", "annotations": []}
        position = {"item_id": item["id"], "output_index": 0, "content_index": 0}
        await self.send_event("response.created", response=response)
        async for token in self.generate_tokens():
            if self.token_count == 1:
                await self.send_event("response.output_item.added", output_index=0, item=item)
                await self.send_event("response.content_part.added", part=part, **position)
            await self.send_event("response.output_text.delta", delta=token, logprobs=[], **position)
        status = "incomplete" if self.reason == "length" else "completed"
        if self.text:
            part["text"] = self.text
            response["output"] = [item | {"content": [part], "status": status}]
            await self.send_event("response.output_text.done", text=self.text, logprobs=[], **position)
            await self.send_event("response.content_part.done", part=part, **position)
            await self.send_event("response.output_item.done", output_index=0, item=response["output"][0])
        usage = {"input_tokens": self.prompt_count, "output_tokens": self.token_count}
        response |= {"status": status, "usage": usage | {"total_tokens": sum(usage.values())}}
        await self.send_event(f"response.{status}", response=response)
        return response


@contextlib.asynccontextmanager
async def serve_stepped_model(answer_length, suffix=""):
    server = SteppedServer(answer_length, suffix)
    runner = web.ServerRunner(web.Server(server.handle_request, handler_cancellation=True, access_log=None))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    server.url = f"http://127.0.0.1:{runner.addresses[0][1]}"
    try:
        yield server
    finally:
        await runner.cleanup()
