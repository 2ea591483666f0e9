"""Runs each generation as one HTTP request, and watches the server's health."""

import asyncio
import contextlib
import functools
import logging
import math
import socket
from dataclasses import replace

import aiohttp

from spotmesh.agent.answer.client_fields import decode_fields
from spotmesh.agent.answer.continuation import find_obstacle
from spotmesh.agent.answer.deltas import CONTENT, TEXT_LABELS
from spotmesh.agent.answer.errors import (
    ContinuationRejectedError,
    EngineError,
    EngineUnavailableError,
    EngineUnreachableError,
    NotResumableError,
    ReplyTooLargeError,
    RequestRejectedError,
    end_with_error,
)
from spotmesh.agent.answer.request import TOKEN_LIMIT_FIELDS, parse_answer_request
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.cache_counter import CacheCounter
from spotmesh.agent.http_engine.call_draft import create_call_draft
from spotmesh.agent.http_engine.client import ServerClient, current_traceparent
from spotmesh.agent.http_engine.endings import probe_ending_evidence
from spotmesh.agent.http_engine.exchange import Exchange
from spotmesh.agent.http_engine.kv_monitor import KvMonitor
from spotmesh.agent.http_engine.messages.generation import MessagesGeneration
from spotmesh.agent.http_engine.messages.probe import probe_translation
from spotmesh.agent.http_engine.messages.request import replace_with_chat, translate_request
from spotmesh.agent.http_engine.messages.token_count import fetch_token_count
from spotmesh.agent.http_engine.probe import (
    fetch_max_model_len,
    measure_prefill_rate,
    probe_server,
)
from spotmesh.agent.http_engine.probe_requests import generate_plain_answer
from spotmesh.agent.http_engine.responses.events import LIMIT_FIELD
from spotmesh.agent.http_engine.responses.exchange import ResponseExchange, can_continue
from spotmesh.agent.http_engine.responses.probe import probe_response_traits, probe_resumability, probe_shapes
from spotmesh.agent.http_engine.responses.relay import Shape
from spotmesh.agent.http_engine.server_process import ServerProcess
from spotmesh.agent.http_engine.unsalted_cache import UnsaltedCache
from spotmesh.agent.http_engine.work_monitor import WorkMonitor, estimate_max_prompt_tokens
from spotmesh.config.engine import PORT_PLACEHOLDER, EngineConfig
from spotmesh.protocol.frames import Start
from spotmesh.runtime.credentials import read_secrets

POLL_INTERVAL_S = 0.5
MAX_RESTART_DELAY_S = 30.0
HEALTH_TIMEOUT_S = 2.0
PROBE_TIMEOUT_S = 300.0
MAX_CONSECUTIVE_HEALTH_ERRORS = 3
MAX_CONSECUTIVE_GENERATION_ERRORS = 8

logger = logging.getLogger(__name__)


def _find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def _may_omit_limit(request: Start, max_tokens: int) -> bool:
    """A server also rejects a limit below min_tokens, which must not lift it."""
    fields = decode_fields(request.body)
    limit_fields = (LIMIT_FIELD,) if request.endpoint == "responses" else TOKEN_LIMIT_FIELDS
    exceeds_limit = isinstance(minimum := fields.get("min_tokens"), int) and minimum > max_tokens
    return not (exceeds_limit or any(map(fields.get, limit_fields)))


class HttpEngine:
    client_type = ServerClient

    def __init__(
        self, config: EngineConfig, model: str, revision: str, max_tokens: int | None = None
    ) -> None:
        """max_tokens bounds the answers of requests that have no token limit."""
        self._max_tokens = max_tokens
        self._config = config
        self._model = model
        port = str(_find_free_port())
        self._url = config.url.rstrip("/").replace(PORT_PLACEHOLDER, port)
        self._process = ServerProcess(
            [word.replace("{revision}", revision).replace(PORT_PLACEHOLDER, port) for word in config.command]
        )
        self.traits = EngineTraits()
        self.response_shapes: frozenset[Shape] = frozenset()
        """The prefixes that the server continues on /v1/responses."""
        self.resumable_typed_endpoints: list[str] = []
        self.max_model_len: int | None = None
        self.prefill_tokens_per_s = math.inf
        self.last_error: str | None = None
        self._connection_failed = asyncio.Event()
        self._has_failed_generation = self._has_finished_generation = False
        self._tasks: dict[Generation, asyncio.Task[None]] = {}
        api_key = read_secrets(config.api_key_file)[0] if config.api_key_file else None
        self._client = self.client_type(self._url, model, api_key)
        self._unsalted_cache = UnsaltedCache()
        self._cache_counter = CacheCounter(self._client)
        self._kv_monitor = KvMonitor(self._client)
        self._monitor = WorkMonitor(self._client, config.health_path)

    @property
    def client(self) -> ServerClient:
        return self._client

    @property
    def can_resume(self) -> bool:
        return self.traits.continues_messages or self.traits.continues_token_ids

    @property
    def reports_work(self) -> bool:
        return self._monitor.has_source

    @property
    def kv_capacity_tokens(self) -> int | None:
        return self._kv_monitor.capacity_tokens

    async def fetch_kv_share(self) -> float | None:
        return await self._kv_monitor.fetch_used_share()

    async def detect_work(self, is_full: bool) -> bool:
        return await self._monitor.detect_work(is_full)

    async def count_tokens(self, body: bytes) -> int:
        return await fetch_token_count(self._client, body, self.traits)

    def list_unresumable_endpoints(self) -> list[str]:
        traits = self.traits
        keeps_reasoning = not traits.reasons_by_default or (
            traits.continues_reasoning and traits.keeps_reasoning
        )
        continues_text = traits.continues_messages and keeps_reasoning and not traits.has_raw_reasoning
        if continues_text or traits.continues_token_ids or not traits.serves_chats:
            return []
        return ["responses"] if traits.has_random_seed else ["chat", "messages", "responses"]

    def estimate_max_prompt_tokens(self, request: Start) -> int:
        return estimate_max_prompt_tokens(request)

    def count_unresumable_tokens(self, request: Start) -> int:
        if request.endpoint == "messages":
            request = replace_with_chat(request, translate_request(request.body, self.traits))
        if request.endpoint == "responses":
            fields = decode_fields(request.body)
            is_resumable = can_continue(fields, self.traits)
            token_limit = fields.get(LIMIT_FIELD) or self._max_tokens
        else:
            parsed = parse_answer_request(request, self.traits, self._max_tokens)
            has_reasoning = parsed.is_chat and self.traits.reasons_by_default
            label_sets = (TEXT_LABELS - {CONTENT}, TEXT_LABELS) if has_reasoning else ({CONTENT},)
            is_resumable = not (
                parsed.needs_replay
                or any(find_obstacle(parsed, self.traits, labels) for labels in label_sets)
            )
            token_limit = parsed.get_token_limit()
        return 0 if is_resumable else token_limit or 0

    async def wait_until_ready(self) -> None:
        await self._process.restart()
        restart_delay_s = POLL_INTERVAL_S
        previous_cause = None
        while True:
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    if self._config.command or await self._monitor.detect_unused_server():
                        self._unsalted_cache.reset()
                    await self._probe_resumption()
                    await self._cache_counter.probe_server(self.traits)
                    self.max_model_len = await fetch_max_model_len(self._client)
                    self.prefill_tokens_per_s = await measure_prefill_rate(self._client)
                    await self._monitor.find_source()
                    await self._kv_monitor.find_source()
            except (EngineError, RequestRejectedError, TimeoutError) as error:
                cause = str(error) or type(error).__name__
            else:
                logger.info("the server at %s is ready: %s", self._url, self.traits)
                self._client.unsalted_cache = self._unsalted_cache if self.traits.has_timings else None
                self.last_error = None
                return
            if cause != previous_cause:
                logger.info("waiting for model %r at %s: %s", self._model, self._url, cause)
                previous_cause = cause
            if (exit_code := self._process.get_exit_code()) is not None:
                self.last_error = f"engine.command exited with code {exit_code} before the server was ready"
                logger.error("%s", self.last_error)
                await asyncio.sleep(restart_delay_s)
                restart_delay_s = min(2 * restart_delay_s, MAX_RESTART_DELAY_S)
                await self._process.restart()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _probe_resumption(self) -> None:
        client = self._client
        traits = await probe_ending_evidence(client, await probe_server(client))
        traits = await probe_translation(client, traits)
        traits = replace(traits, allowed_fields=frozenset(self._config.allowed_fields))
        self.traits = await probe_response_traits(client, traits)
        self.response_shapes = await probe_shapes(client, self.traits)
        self.resumable_typed_endpoints = ["messages"] if self.can_resume else []
        if await probe_resumability(client, self.response_shapes):
            self.resumable_typed_endpoints.append("responses")

    async def wait_until_failed(self) -> str:
        self._has_failed_generation = False
        watches = [asyncio.create_task(self._watch_health()), asyncio.create_task(self._watch_generations())]
        try:
            done, _ = await asyncio.wait(watches, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for watch in watches:
                watch.cancel()
        self.last_error = cause = done.pop().result()
        return cause

    async def _watch_generations(self) -> str:
        """A server may fail every generation, and still answer health_path."""
        error_count, earlier_generations = 0, set[Generation]()
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if not (self._has_failed_generation or error_count):
                continue
            self._has_failed_generation = False
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    await generate_plain_answer(self._client)
            except TimeoutError:
                error_count = 0
            except (EngineError, ReplyTooLargeError, RequestRejectedError) as error:
                if self._has_finished_generation or not error_count:
                    error_count, earlier_generations = 0, set(self._tasks)
                self._has_finished_generation = False
                error_count += 1
                # A server that is still running earlier answers, or has finished one, may only be full.
                is_idle = earlier_generations.isdisjoint(self._tasks)
                if is_idle and error_count >= MAX_CONSECUTIVE_GENERATION_ERRORS:
                    return f"a request for one token failed {error_count} times in a row: {error}"
            else:
                error_count = 0

    async def _watch_health(self) -> str:
        error_count = 0
        timeout = aiohttp.ClientTimeout(total=HEALTH_TIMEOUT_S)
        while error_count < MAX_CONSECUTIVE_HEALTH_ERRORS:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(POLL_INTERVAL_S):
                    await self._connection_failed.wait()
            self._connection_failed.clear()
            if (exit_code := self._process.get_exit_code()) is not None:
                return f"engine.command exited with code {exit_code}"
            try:
                async with self._client.session.get(
                    self._url + self._config.health_path, timeout=timeout
                ) as reply:
                    error_count = error_count + 1 if reply.status >= 500 else 0
            except TimeoutError:
                # A busy server is slow, not dead. The agent detects a hung one by its token progress.
                continue
            except aiohttp.ClientConnectorError as error:
                return f"cannot connect to {self._url}: {error.strerror}"
            except aiohttp.ClientError:
                error_count += 1
        return f"{self._config.health_path} failed {error_count} times in a row"

    def start(self, generation: Generation) -> None:
        task = self._tasks[generation] = asyncio.create_task(self._run_generation(generation))
        task.add_done_callback(functools.partial(self._handle_task_end, generation))

    def cancel(self, generation: Generation) -> None:
        """Closing the connection is what makes a server stop generating."""
        if task := self._tasks.pop(generation, None):
            task.cancel()

    async def close(self) -> None:
        tasks = list(self._tasks.values())
        for generation in list(self._tasks):
            self.cancel(generation)
        await asyncio.gather(*tasks, return_exceptions=True)
        self._kv_monitor.close()
        await self._client.session.close()
        await self._process.stop()

    async def _run_generation(self, generation: Generation) -> None:
        try:
            await self._run_within_limit(generation)
        except EngineError as error:
            # llama.cpp names its overflow, and an overflow endpoint's memory is not the agent's to manage.
            if not (
                self.traits.has_timings or self.traits.is_hosted
            ) and await self._kv_monitor.detect_shared_abort(
                generation, error, self._tasks, self.max_model_len
            ):
                raise EngineUnavailableError(f"{error}, as in most answers", error.engine_message) from None
            raise

    async def _run_within_limit(self, generation: Generation) -> None:
        """vLLM rejects a token limit that exceeds the rest of its context, which then bounds the answer."""
        current_traceparent.set(generation.request.traceparent)
        is_bounded = self._max_tokens is None or (self.max_model_len or math.inf) <= self._max_tokens
        # A default limit of the server would end such a response as `completed`.
        needs_limit = self.traits.hides_truncation and generation.request.endpoint == "responses"
        max_tokens = None if is_bounded and not needs_limit else self._max_tokens
        # Only a rejection that repeats can be that of the limit.
        for _ in range(1 if is_bounded else 2):
            try:
                await self._run_exchange(generation, max_tokens)
                return
            except (RequestRejectedError, ContinuationRejectedError):
                if max_tokens is None or not _may_omit_limit(generation.request, max_tokens):
                    raise
        await self._run_exchange(generation, None)

    async def _run_exchange(self, generation: Generation, max_tokens: int | None) -> None:
        if generation.request.endpoint == "messages":
            generation = MessagesGeneration(generation, self.traits)
        if self.traits.has_timings and (draft := create_call_draft(generation)):
            await self._run_exchange(draft, max_tokens)
            if draft.is_delivered:
                return
        client, traits, withheld = self._client, self.traits, self._config.withhold
        if generation.request.endpoint == "responses":
            exchange = ResponseExchange(client, generation, traits, self.max_model_len, max_tokens)
            await exchange.run(self._cache_counter, self.response_shapes, withheld)
            return
        await Exchange(client, generation, traits, withheld, max_tokens, self.max_model_len).run(
            self._cache_counter
        )

    def _handle_task_end(self, generation: Generation, task: asyncio.Task[None]) -> None:
        error = None if task.cancelled() else task.exception()
        self._has_finished_generation |= not (task.cancelled() or error)
        if self._tasks.pop(generation, None) is None or not isinstance(error, Exception):
            return
        if self._kv_monitor.record_error(generation, error, self._tasks, self.max_model_len):
            generation.cut("handover")
            return
        self._has_failed_generation |= isinstance(error, EngineError | RequestRejectedError)
        if isinstance(error, EngineUnreachableError):
            self._connection_failed.set()
        if not isinstance(error, RequestRejectedError | ReplyTooLargeError):
            is_expected = isinstance(error, EngineError | NotResumableError)
            logger.warning(
                "cutting a stream: %s",
                error if is_expected else type(error).__name__,
                extra={"request_id": generation.request.request_id},
                exc_info=None if is_expected else error,
            )
        self._end_with_error(generation, error)

    def _end_with_error(self, generation: Generation, error: Exception) -> None:
        end_with_error(generation, error)
