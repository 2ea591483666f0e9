"""Learns the size and the use of the server's KV memory, from its metrics or from its errors."""

import asyncio
import contextlib
import re
import time
from collections.abc import Collection

from spotmesh.agent.answer.errors import EngineError, ReplyTooLargeError, RequestRejectedError
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import ServerClient

METRICS_TIMEOUT_S = 1.0
"""A later reply describes streams that have since changed."""
OVERFLOW_MESSAGE = "Context size has been exceeded"
"""llama.cpp fails every running request with this when slots that share one context have filled it."""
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


class KvMonitor:
    def __init__(self, client: ServerClient) -> None:
        self.capacity_tokens: int | None = None
        self._client = client
        self._has_metrics = False
        self._overflowed: set[Generation] = set()

    async def find_source(self) -> None:
        """Call when the server has started."""
        metrics = await self._fetch_metrics(timeout_s=None)
        self._has_metrics = parse_kv_share(metrics) is not None
        self.capacity_tokens = parse_kv_capacity(metrics)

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
            self.capacity_tokens = self.capacity_tokens or context_size
        return is_shared

    async def _fetch_metrics(self, timeout_s: float | None) -> bytes:
        with contextlib.suppress(EngineError, ReplyTooLargeError, RequestRejectedError, TimeoutError):
            async with asyncio.timeout(timeout_s):
                return await self._client.fetch_metrics(time.monotonic())
        return b""
