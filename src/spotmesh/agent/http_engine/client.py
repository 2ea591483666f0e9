"""HTTP requests to the model server."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextvars import ContextVar

import aiohttp
import msgspec

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import (
    MAX_REPLY_BYTES,
    EngineError,
    EngineUnreachableError,
    ReplyTooLargeError,
)
from spotmesh.agent.answer.request import TOKEN_LIMIT_FIELDS
from spotmesh.agent.http_engine.large_json import run_step
from spotmesh.agent.http_engine.replies import create_reply_error, get_payload, parse_reply
from spotmesh.agent.http_engine.sse import DONE_PAYLOAD, EventParser, ServerEvent
from spotmesh.agent.http_engine.unsalted_cache import UnsaltedCache

CHAT_PATH = "/v1/chat/completions"
COMPLETIONS_PATH = "/v1/completions"

current_traceparent = ContextVar("traceparent", default="")
"""Set in the task of a generation, so that each of its requests belongs to the client's trace."""

ReplyHook = Callable[[], Awaitable[object]]
"""on_head is awaited between the head of a reply and its body, and on_read after the events of one read."""


class _Detokenized(msgspec.Struct):
    prompt: str = ""
    content: str = ""
    """llama.cpp's name for it."""


async def _read_body(response: aiohttp.ClientResponse) -> bytes:
    body = bytearray()
    async for data in response.content.iter_any():
        body += data
        if len(body) > MAX_REPLY_BYTES:
            raise ReplyTooLargeError
    return await run_step(lambda: bytes(body))


class ServerClient:
    """Methods raise EngineError or RequestRejectedError. Cancelling one closes its connection."""

    def __init__(self, url: str, model: str, api_key: str | None) -> None:
        self.url = url
        self.model = model
        self.unsalted_cache: UnsaltedCache | None = None
        self.end_token_ids: set[int] = set()
        """Those at which the server has been seen to end an answer."""
        self._metrics_lock = asyncio.Lock()
        self._metrics, self._metrics_requested_at = b"", -math.inf
        headers = {"Content-Type": "application/json", "Accept-Encoding": "identity"}
        if api_key:
            headers["Authorization"] = f"Bearer {api_key}"
        # A reused connection may be one that the server is closing, which would look like a failure.
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),
            headers=headers,
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    async def fetch_body(
        self, path: str, fields: JsonObject | None = None, on_head: ReplyHook | None = None
    ) -> bytes:
        """POST fields, or GET if there are none."""
        async with self._open_reply(path, fields, on_head) as response:
            return await _read_body(response)

    async def fetch_metrics(self, not_before: float) -> bytes:
        """Return a reply of /metrics that was requested after not_before. Callers share replies."""
        async with self._metrics_lock:
            if self._metrics_requested_at <= not_before:
                now = time.monotonic()
                self._metrics, self._metrics_requested_at = await self.fetch_body("/metrics"), now
            return self._metrics

    async def read_events(
        self,
        path: str,
        fields: JsonObject,
        handle_event: Callable[[ServerEvent], bool],
        record_activity: Callable[[], None] = lambda: None,
        on_head: ReplyHook | None = None,
        on_read: ReplyHook | None = None,
    ) -> None:
        """Pass on events until handle_event returns True. Bytes that complete no event are activity."""
        parser = EventParser()
        async with self._open_reply(path, fields, on_head) as response:
            async for data in response.content.iter_any():
                if not (events := parser.parse_bytes(data)):
                    record_activity()
                elif any(map(handle_event, events)):
                    return
                elif on_read:
                    await on_read()
        raise EngineError("the stream ended before its last event")

    async def read_payloads(
        self,
        path: str,
        fields: JsonObject,
        handle_payload: Callable[[bytes], None],
        record_activity: Callable[[], None] = lambda: None,
        on_head: ReplyHook | None = None,
        on_read: ReplyHook | None = None,
    ) -> None:
        """Pass on the JSON of each event that precedes [DONE]."""

        def handle_event(event: ServerEvent) -> bool:
            payload = get_payload(event)
            if not payload:
                record_activity()
            elif payload != DONE_PAYLOAD:
                handle_payload(payload)
            return payload == DONE_PAYLOAD

        await self.read_events(path, fields, handle_event, record_activity, on_head, on_read)

    async def fetch_prompt_ids(self, fields: JsonObject) -> list[int]:
        """Return the token IDs of a chat's prompt, or none if the server does not report them.

        /tokenize would ignore fields that change the prompt, such as reasoning_effort and tool_choice. This
        request generates one token instead, and leaves the prompt in the prefix cache for the continuation.
        """
        payloads = await self.generate_one_token(CHAT_PATH, fields | {"return_token_ids": True})
        token_ids = parse_reply(payloads[0])[0].get("prompt_token_ids") if payloads else None
        return token_ids if isinstance(token_ids, list) else []

    async def fetch_prompt_count(self, path: str, fields: JsonObject) -> int:
        payloads = await self.generate_one_token(path, fields | {"stream_options": {"include_usage": True}})
        usages = [parse_reply(payload)[1].usage for payload in payloads]
        return max((usage.prompt_tokens for usage in usages if usage), default=0)

    async def fetch_first_token_ids(self, fields: JsonObject) -> list[int]:
        """Return the ID of a completion's first token, or none if the server does not report it."""
        payloads = await self.generate_one_token(COMPLETIONS_PATH, fields | {"return_token_ids": True})
        choices = [choice for payload in payloads for choice in parse_reply(payload)[1].choices or ()]
        return [token_id for choice in choices for token_id in choice.token_ids or ()]

    async def fetch_token_text(self, token_ids: list[int]) -> str:
        body = await self.fetch_body("/detokenize", {"model": self.model, "tokens": token_ids})
        try:
            reply = msgspec.json.decode(body, type=_Detokenized)
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise EngineError("the reply of /detokenize is malformed") from None
        return reply.prompt or reply.content

    async def generate_one_token(
        self, path: str, fields: JsonObject, on_head: ReplyHook | None = None
    ) -> list[bytes]:
        fields = {
            name: value for name, value in fields.items() if name not in ("min_tokens", *TOKEN_LIMIT_FIELDS)
        }
        payloads: list[bytes] = []
        await self.read_payloads(
            path, fields | {"stream": True, "max_tokens": 1}, payloads.append, on_head=on_head
        )
        return payloads

    @contextlib.asynccontextmanager
    async def _open_reply(
        self, path: str, fields: JsonObject | None, on_head: ReplyHook | None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        if fields and "model" in fields:
            # A client may have used an alias.
            fields = fields | {"model": self.model}
        if fields and self.unsalted_cache:
            fields = self.unsalted_cache.restrict_reuse(fields)
        method, data = ("GET", None) if fields is None else ("POST", msgspec.json.encode(fields))
        headers = {"traceparent": traceparent} if (traceparent := current_traceparent.get()) else None
        try:
            async with self.session.request(
                method, self.url + path, data=data, headers=headers, allow_redirects=False
            ) as reply:
                if on_head:
                    await on_head()
                if reply.status != 200:
                    raise create_reply_error(reply.status, await _read_body(reply))
                yield reply
        except aiohttp.ClientConnectorError as error:
            raise EngineUnreachableError(f"cannot connect to {self.url}: {error.strerror}") from None
        except aiohttp.ClientError as error:
            # aiohttp's messages may quote the bytes of a reply.
            raise EngineError(f"the connection to the server failed ({type(error).__name__})") from None
