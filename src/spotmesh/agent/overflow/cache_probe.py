"""Tests whether a request with one cache_salt can tell that another salt has sent its prompt."""

import random
import secrets
import time
from typing import NamedTuple

from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.probe import COLD_PROMPT_WORDS
from spotmesh.agent.http_engine.probe_requests import run_probe

WORD_COUNT = 1536
"""Some endpoints cache no prompt below 1,024 tokens."""
MIN_WORD_COUNT = 96
REPEAT_COUNT = 15
"""Behind a load balancer with up to this many servers, one of them gets the prompt twice."""
FASTER_ROUND_COUNT = 6
"""Chance makes a repeat faster now and then, but not this often in a row."""
MIN_SAVED_S = 0.05


class _Sample(NamedTuple):
    is_reported_cached: bool
    duration_s: float


async def detect_shared_cache(client: ServerClient, *, is_chat: bool) -> bool:
    """Raise EngineError or RequestRejectedError if the endpoint fails a request."""
    word_count = WORD_COUNT
    while True:
        try:
            return await _compare_repeats(client, word_count, is_chat=is_chat)
        except RequestRejectedError:
            # The prompt may exceed the model's context.
            if (word_count := word_count // 2) < MIN_WORD_COUNT:
                raise


async def _compare_repeats(client: ServerClient, word_count: int, *, is_chat: bool) -> bool:
    def create_text() -> str:
        return " ".join(random.choices(COLD_PROMPT_WORDS, k=word_count))

    text = create_text()
    first = await _send_prompt(client, text, is_chat=is_chat)
    for _ in range(REPEAT_COUNT):
        repeat = await _send_prompt(client, text, is_chat=is_chat)
        if repeat.is_reported_cached and not first.is_reported_cached:
            return True
    for _ in range(FASTER_ROUND_COUNT):
        cold, repeat = [await _send_prompt(client, each, is_chat=is_chat) for each in (create_text(), text)]
        if repeat.duration_s >= min(cold.duration_s / 2, cold.duration_s - MIN_SAVED_S):
            return False
    return True


async def _send_prompt(client: ServerClient, text: str, *, is_chat: bool) -> _Sample:
    """Each request has a new salt."""
    fields = {"messages": [{"role": "user", "content": text}]} if is_chat else {"prompt": text}
    started_at = time.monotonic()
    result = await run_probe(client, {**fields, "cache_salt": secrets.token_hex()})
    return _Sample(2 * result.cached_token_count > result.prompt_token_count, time.monotonic() - started_at)
