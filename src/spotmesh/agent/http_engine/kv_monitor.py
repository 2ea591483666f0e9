"""Learns the size and the use of the server's KV memory, from its metrics or from its errors."""

import asyncio
import contextlib
import re
import time
from collections.abc import Collection
from dataclasses import dataclass, field

from spotmesh.agent.answer.errors import (
    EngineError,
    EngineUnavailableError,
    ReplyTooLargeError,
    RequestRejectedError,
)
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.probe_requests import generate_plain_answer

METRICS_TIMEOUT_S = 1.0
"""A later reply describes streams that have since changed."""
OVERFLOW_MESSAGE = "Context size has been exceeded"
"""llama.cpp fails every running request with this when slots that share one context have filled it."""
ABORT_WINDOW_S = 0.25
"""An error that ends all of a server's answers reaches them within this time."""
SURVIVAL_TIMEOUT_S = 2.0
INFERRED_CAPACITY_STEP_S = 600.0
"""A size that only an abort suggests doubles after each such interval, in case it was wrong."""
MAX_CAPACITY_DOUBLINGS = 16
_NUMBER = rb"(?:\{.*\})? +(\d+(?:\.\d*)?(?:[eE][-+]?\d{1,2})?)(?:\s|$)"
_find_shares = re.compile(
    rb"^(?:vllm:kv_cache_usage_perc|vllm:gpu_cache_usage_perc|sglang:token_usage)" + _NUMBER, re.MULTILINE
).findall
_find_sglang_sizes = re.compile(rb"^sglang:max_total_num_tokens" + _NUMBER, re.MULTILINE).findall
_find_vllm_configs = re.compile(rb"^vllm:cache_config_info\{(.*)\}", re.MULTILINE).findall
_find_integer_labels = re.compile(rb'(\w+)="(\d{1,15})"').findall


def parse_kv_share(metrics: bytes) -> float | None:
    """Data-parallel engines have a cache each. Their server balances them, so the mean counts."""
    shares = [float(text) for text in _find_shares(metrics)]
    return sum(shares) / len(shares) if shares else None


def parse_kv_capacity(metrics: bytes) -> int | None:
    """Return the tokens that the server's caches hold together, if its metrics say."""
    # SGLang repeats the size of one cache for each tensor-parallel rank.
    token_count = max([int(float(text)) for text in _find_sglang_sizes(metrics)], default=0)
    for text in _find_vllm_configs(metrics):
        labels = {name: int(value) for name, value in _find_integer_labels(text)}
        block_token_count = labels.get(b"num_gpu_blocks", 0) * labels.get(b"block_size", 0)
        token_count += labels.get(b"kv_cache_size_tokens", block_token_count)
    return token_count or None


@dataclass
class _Abort:
    """The generations that a server has failed with one message, at about the same time."""

    running: list[Generation]
    """When the first failed, in the order of their start."""
    failed: set[Generation] = field(default_factory=set)
    verdict: "asyncio.Task[bool]" = field(init=False)


class KvMonitor:
    def __init__(self, client: ServerClient) -> None:
        self._declared_tokens: int | None = None
        self._inferred_tokens: int | None = None
        self._inferred_at = 0.0
        self._aborts_by_message: dict[str, _Abort] = {}
        self._client = client
        self._has_metrics = False
        self._overflowed: set[Generation] = set()

    @property
    def capacity_tokens(self) -> int | None:
        if self._declared_tokens or not self._inferred_tokens:
            return self._declared_tokens
        step_count = int((time.monotonic() - self._inferred_at) / INFERRED_CAPACITY_STEP_S)
        return self._inferred_tokens << min(step_count, MAX_CAPACITY_DOUBLINGS)

    async def find_source(self) -> None:
        """Call when the server has started."""
        metrics = await self._fetch_metrics(timeout_s=None)
        self._has_metrics = parse_kv_share(metrics) is not None
        self._declared_tokens, self._inferred_tokens = parse_kv_capacity(metrics), None

    def close(self) -> None:
        for abort in self._aborts_by_message.values():
            abort.verdict.cancel()

    async def fetch_used_share(self) -> float | None:
        return parse_kv_share(await self._fetch_metrics(METRICS_TIMEOUT_S)) if self._has_metrics else None

    def record_error(
        self,
        generation: Generation,
        error: Exception,
        others: Collection[Generation],
        context_size: int | None,
    ) -> bool:
        """Return whether generation failed only because it shared the memory with others, which still run.

        No endpoint says whether llama.cpp's slots share their context, so the first overflow shows it.
        """
        if not isinstance(error, EngineError) or OVERFLOW_MESSAGE not in error.engine_message:
            return False
        is_shared = bool(others) or generation in self._overflowed
        self._overflowed = set(others)
        if is_shared:
            self._declared_tokens = self._declared_tokens or context_size
        return is_shared

    async def detect_shared_abort(
        self,
        generation: Generation,
        error: EngineError,
        running: Collection[Generation],
        context_size: int | None,
    ) -> bool:
        """Return whether the server has failed most of its answers alike, and still generates.

        Nothing then sets one request apart. Other servers than llama.cpp do that when their memory is full.
        """
        message = error.engine_message
        if not message or OVERFLOW_MESSAGE in message or isinstance(error, EngineUnavailableError):
            return False
        if (abort := self._aborts_by_message.get(message)) is None:
            if len(running) < 2:
                return False
            abort = self._aborts_by_message[message] = _Abort(list(running))
            abort.verdict = asyncio.create_task(self._assess_abort(abort, context_size))
            abort.verdict.add_done_callback(lambda _: self._aborts_by_message.pop(message))
        abort.failed.add(generation)
        return await asyncio.shield(abort.verdict)

    async def _assess_abort(self, abort: _Abort, context_size: int | None) -> bool:
        await asyncio.sleep(ABORT_WINDOW_S)
        # Invalid requests get one message too, but before their first token.
        if 2 * len(abort.failed) <= len(abort.running) or not any(each.has_token for each in abort.failed):
            return False
        try:
            async with asyncio.timeout(SURVIVAL_TIMEOUT_S):
                await generate_plain_answer(self._client)
        except (EngineError, ReplyTooLargeError, RequestRejectedError, TimeoutError):
            return False
        token_counts = [each.request.workload.prompt_token_count for each in abort.running]
        # The memory holds at least one context. Outputs are not counted, and prompts only estimated.
        if context_size and not self._has_metrics and 2 * sum(token_counts) >= context_size:
            self._inferred_tokens, self._inferred_at = (
                max(context_size, sum(token_counts[:-1])),
                time.monotonic(),
            )
        return True

    async def _fetch_metrics(self, timeout_s: float | None) -> bytes:
        with contextlib.suppress(EngineError, ReplyTooLargeError, RequestRejectedError, TimeoutError):
            async with asyncio.timeout(timeout_s):
                return await self._client.fetch_metrics(time.monotonic())
        return b""
