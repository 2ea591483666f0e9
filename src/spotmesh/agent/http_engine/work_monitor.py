"""Asks the server whether its model is running, while no stream shows that."""

import asyncio
import contextlib
import re
import string
import time

import msgspec

from spotmesh.agent.answer.errors import EngineError, ReplyTooLargeError, RequestRejectedError
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.protocol.frames import Start
from spotmesh.protocol.openai import BYTES_PER_TOKEN

REPLY_TIMEOUT_S = 300.0
"""llama.cpp answers /slots between two steps of its model, which can take minutes on a CPU."""
MAX_SAMPLE_AGE_S = 1.0
_SAMPLED_BYTE_COUNT = 4096
_WORD_BYTES = (string.ascii_letters + " ").encode()
_REQUEST_ERRORS = (
    EngineError,
    ReplyTooLargeError,
    RequestRejectedError,
    TimeoutError,
    msgspec.DecodeError,
    UnicodeDecodeError,
)
_find_counters = re.compile(
    rb"^vllm:(?:generation_tokens_total|prompt_tokens_total|kv_cache_usage_perc)\b.*", re.MULTILINE
).findall


class _Slot(msgspec.Struct):
    is_processing: bool
    id_task: int = -1
    """Of its latest request."""


def estimate_max_prompt_tokens(request: Start) -> int:
    """Routers assume prose. A digit, a punctuation mark or a byte of another script can be a token."""
    sample = request.body[:: len(request.body) // _SAMPLED_BYTE_COUNT + 1]
    dense_share = len(sample.translate(None, _WORD_BYTES)) / max(1, len(sample))
    return round(request.workload.prompt_token_count * (1 + (BYTES_PER_TOKEN - 1) * dense_share))


class WorkMonitor:
    def __init__(self, client: ServerClient, health_path: str) -> None:
        self._client = client
        self._health_path = health_path
        self._has_slots = False
        self._counters: list[bytes] = []
        self._sampled_at = 0.0

    @property
    def has_source(self) -> bool:
        return self._has_slots or bool(self._counters)

    async def find_source(self) -> None:
        self._has_slots, self._counters = False, []
        with contextlib.suppress(*_REQUEST_ERRORS):
            self._has_slots = bool(await self._fetch_slots())
        with contextlib.suppress(*_REQUEST_ERRORS):
            await self._update_counters()

    async def detect_unused_server(self) -> bool:
        """Return True only if llama.cpp's slots show that it has run no request since its start."""
        with contextlib.suppress(*_REQUEST_ERRORS):
            return {slot.id_task for slot in await self._fetch_slots()} == {-1}
        return False

    async def detect_work(self, is_full: bool) -> bool:
        with contextlib.suppress(*_REQUEST_ERRORS):
            async with asyncio.timeout(REPLY_TIMEOUT_S):
                if self._has_slots:
                    return any(slot.is_processing for slot in await self._fetch_slots())
                if self._counters:
                    return await self._update_counters()
                if is_full:
                    with contextlib.suppress(RequestRejectedError):
                        await self._client.fetch_body(self._health_path)
                    return True
        return False

    async def _fetch_slots(self) -> list[_Slot]:
        return msgspec.json.decode(await self._client.fetch_body("/slots"), type=list[_Slot])

    async def _update_counters(self) -> bool:
        """Return whether they have changed since a recent sample."""
        previous, is_recent = self._counters, time.monotonic() - self._sampled_at < MAX_SAMPLE_AGE_S
        self._counters = _find_counters(await self._client.fetch_body("/metrics"))
        self._sampled_at = time.monotonic()
        return is_recent and self._counters != previous
