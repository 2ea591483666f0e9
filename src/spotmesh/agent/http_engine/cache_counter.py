"""Learns a request's cached_tokens at its start, from a server that reports them only at its end.

A counting request has the same prompt, and ends after one token. It runs just ahead of the answer, so it
meets the same cache, and the answer then reuses its prefill (journal/bugs/engines/user-3.md).
"""

import asyncio
import contextlib
import functools
import random
import re
import time
from collections.abc import AsyncIterator, Callable, Coroutine

import msgspec

from spotmesh.agent.answer.billing import lacks_prompt_details, save_cached_tokens
from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import EngineError, ReplyTooLargeError, RequestRejectedError
from spotmesh.agent.answer.request import TOKEN_LIMIT_FIELDS
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import CHAT_PATH, COMPLETIONS_PATH, ReplyHook, ServerClient
from spotmesh.agent.http_engine.probe import COLD_PROMPT_WORDS
from spotmesh.agent.http_engine.probe_requests import QUESTION, try_request
from spotmesh.agent.http_engine.relay import COUNTING_OPTIONS
from spotmesh.agent.http_engine.replies import parse_reply
from spotmesh.agent.http_engine.responses import events
from spotmesh.agent.http_engine.responses.probe import generate_one_token
from spotmesh.protocol.resumability import CHOICE_COUNT_FIELDS

MIN_BLOCK_TOKENS = 64
"""The probe's prompt has two blocks of the cache. Servers that do not list their size have smaller ones."""
_OMITTED_FIELDS = frozenset({"min_tokens", *TOKEN_LIMIT_FIELDS, *CHOICE_COUNT_FIELDS})
_find_block_sizes = re.compile(rb'^vllm:cache_config_info.*\bblock_size="(\d{1,5})"', re.MULTILINE).findall


class CacheCounter:
    def __init__(self, client: ServerClient) -> None:
        self.has_running_count = False
        """A chat's or a completion's stream has cached_tokens from its first token on."""
        self._client = client
        self._paths: set[str] = set()
        """Where an answer has been seen to reuse the prefill of its counting request."""
        self._is_cache_disabled = self._has_slots = False

    async def probe_server(self, traits: EngineTraits) -> None:
        """Call when the server has started."""
        metrics, self._paths, self._has_slots = b"", set(), traits.has_timings
        with contextlib.suppress(EngineError, ReplyTooLargeError, RequestRejectedError):
            metrics = await self._client.fetch_metrics(time.monotonic())
        self._is_cache_disabled = b'enable_prefix_caching="False"' in metrics
        self.has_running_count = traits.has_timings or bool(
            await try_request(self._client, self._detect_running_count)
        )
        word_count = 2 * max([MIN_BLOCK_TOKENS, *map(int, _find_block_sizes(metrics))])
        if await self._detect_reuse(CHAT_PATH, word_count):
            self._paths |= {CHAT_PATH, COMPLETIONS_PATH}
        if await self._detect_reuse(events.PATH, word_count):
            self._paths.add(events.PATH)

    @contextlib.asynccontextmanager
    async def count_prompt(
        self, generation: Generation, path: str, fields: JsonObject
    ) -> AsyncIterator[ReplyHook | None]:
        """Send the answer's request inside, with the yielded hook. That returns once the count is saved."""
        unsalted_cache = self._client.unsalted_cache
        sent_fields = unsalted_cache.restrict_reuse(fields) if unsalted_cache else {}
        if self._is_cache_disabled or sent_fields.get("cache_prompt") is False:
            save_cached_tokens(generation, 0)
        if path not in self._paths or not lacks_prompt_details(generation.request):
            yield None
            return

        async def save_details(on_head: ReplyHook) -> JsonObject:
            if details := await self._fetch_details(path, fields, on_head):
                generation.save_prompt_details(msgspec.json.encode(details))
            return details

        async with self._start_count(save_details) as count:
            yield lambda: asyncio.wait([count])

    @contextlib.asynccontextmanager
    async def _start_count(
        self, run_count: Callable[[ReplyHook], Coroutine[None, None, JsonObject]]
    ) -> AsyncIterator[asyncio.Task[JsonObject]]:
        """Enter when a later request cannot overtake the counting request."""
        is_queued = asyncio.Event()

        async def handle_head() -> None:
            # vLLM sends the head once it has tokenized the prompt, so both requests share one wait in its
            # queue. llama.cpp would give them a slot each, and read the prompt twice.
            if not self._has_slots:
                is_queued.set()

        count = asyncio.create_task(run_count(handle_head))
        count.add_done_callback(lambda _: is_queued.set())
        try:
            await is_queued.wait()
            yield count
        finally:
            count.cancel()

    async def _fetch_details(self, path: str, fields: JsonObject, on_head: ReplyHook | None) -> JsonObject:
        """Return the usage's details of the prompt, or none. The answer's own request reports any error."""
        details = None
        fields = {name: value for name, value in fields.items() if name not in _OMITTED_FIELDS}
        with contextlib.suppress(EngineError, ReplyTooLargeError, RequestRejectedError):
            if path == events.PATH:
                reply = (await generate_one_token(self._client, fields, on_head)).reply
                details = (reply.get("usage") or {}).get("input_tokens_details")
            else:
                for payload in await self._client.generate_one_token(
                    path, fields | {"stream_options": {"include_usage": True}}, on_head
                ):
                    details = (parse_reply(payload)[0].get("usage") or {}).get(
                        "prompt_tokens_details"
                    ) or details
        return details if isinstance(details, dict) and isinstance(details.get("cached_tokens"), int) else {}

    async def _detect_running_count(self) -> bool:
        fields = {"model": self._client.model, "messages": [QUESTION], "stream_options": COUNTING_OPTIONS}
        replies = [
            parse_reply(payload)[1] for payload in await self._client.generate_one_token(CHAT_PATH, fields)
        ]
        return any(
            reply.choices and reply.usage and reply.usage.cached_tokens is not None for reply in replies
        )

    async def _detect_reuse(self, path: str, word_count: int) -> bool:
        messages = [{"role": "user", "content": " ".join(random.choices(COLD_PROMPT_WORDS, k=word_count))}]
        fields: JsonObject = {"model": self._client.model}
        fields |= (
            {"input": messages, **events.FIXED_FIELDS} if path == events.PATH else {"messages": messages}
        )
        async with self._start_count(functools.partial(self._fetch_details, path, fields)) as count:
            later_details, first_details = await self._fetch_details(path, fields, None), await count
        if not (first_details and later_details):
            return False
        return bool(later_details["cached_tokens"] - first_details["cached_tokens"] >= word_count / 4)
