"""Measures the figures of the configuration's `replica` section on a server that has no other clients."""

import asyncio
import contextlib
import math
import random
import statistics
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

from spotmesh.agent.answer.errors import EngineError, RequestRejectedError
from spotmesh.agent.http_engine.client import CHAT_PATH, ServerClient
from spotmesh.agent.http_engine.probe import COLD_PROMPT_WORDS
from spotmesh.agent.http_engine.replies import parse_reply

REQUIRED_SLOT_RATIO = 1.5
"""An agent starts up to this many times rated_streams."""
RESOLUTION = 1.1
TIMING_COUNT = 3
REQUESTS_PER_CLIENT = 2
TTFT_QUANTILE = 0.9
REQUEST_TIMEOUT_S = 600.0


class ProfileError(Exception):
    """The server cannot be rated. The message says why."""


class Targets(NamedTuple):
    min_tokens_per_s: float
    ttft_target_s: float
    max_streams: int


class LoadPoint(NamedTuple):
    tokens_per_s: float
    """The median over the streams, including the pauses for other streams' prompts."""
    ttft_s: float

    def meets_targets(self, targets: Targets) -> bool:
        return self.tokens_per_s >= targets.min_tokens_per_s and self.ttft_s <= targets.ttft_target_s


@dataclass
class _Timing:
    ttft_s: float = math.inf
    duration_s: float = math.inf
    token_count: int = 0


class Profiler:
    """Prompts are random, so no cache helps. Each word is one token, and one token by a router's estimate."""

    def __init__(
        self, client: ServerClient, prompt_tokens: int, output_tokens: int, rng: random.Random
    ) -> None:
        self._client = client
        self._prompt_tokens = prompt_tokens
        self._output_tokens = output_tokens
        self._rng = rng
        self._prefill_s = 0.0

    async def measure_idle_figures(self) -> tuple[float, float]:
        """Return first_token_s and prefill_tokens_per_s."""
        first_token_s, long_prompt_s = [
            statistics.median([(await self._time_request(size, 1)).ttft_s for _ in range(TIMING_COUNT)])
            for size in (1, self._prompt_tokens)
        ]
        # Noise must not make the rate negative or infinite.
        self._prefill_s = max(long_prompt_s - first_token_s, long_prompt_s / 10)
        return first_token_s, self._prompt_tokens / self._prefill_s

    async def measure_load(self, stream_count: int) -> LoadPoint:
        """Clients send requests back to back. The first ones differ in length, which spreads their ends."""
        timings: list[_Timing] = []
        pending_indexes, finished = set(range(stream_count)), asyncio.Event()

        async def send_requests(index: int) -> None:
            await asyncio.sleep(index * self._prefill_s)
            await self._time_request(self._prompt_tokens, 1 + self._output_tokens * index // stream_count)
            for _ in range(REQUESTS_PER_CLIENT):
                timings.append(await self._time_request(self._prompt_tokens, self._output_tokens))
            pending_indexes.remove(index)
            while pending_indexes:
                await self._time_request(self._prompt_tokens, self._output_tokens)
            finished.set()

        await _run_until_set(finished, [send_requests(index) for index in range(stream_count)])
        if 2 * statistics.median(timing.token_count for timing in timings) < self._output_tokens:
            raise ProfileError(f"the server ends most answers far before {self._output_tokens} tokens")
        speeds = [(each.token_count - 1) / max(1e-6, each.duration_s - each.ttft_s) for each in timings]
        ttfts_s = sorted(timing.ttft_s for timing in timings)
        return LoadPoint(statistics.median(speeds), ttfts_s[int(TTFT_QUANTILE * (len(ttfts_s) - 1))])

    async def can_run_together(self, stream_count: int) -> bool:
        """Return whether all streams begin before any ends. Short prompts make this a test of the slots."""
        started_indexes, decided = set(), asyncio.Event()
        results = []

        def record_result(result: bool) -> None:
            results.append(result)
            decided.set()

        async def send_request(index: int) -> None:
            def record_token() -> None:
                started_indexes.add(index)
                if len(started_indexes) == stream_count:
                    record_result(True)

            with contextlib.suppress(EngineError):
                await self._time_request(1, self._output_tokens + stream_count, record_token)
            record_result(False)

        await _run_until_set(decided, [send_request(index) for index in range(stream_count)])
        return results[0]

    async def _time_request(
        self, prompt_tokens: int, max_tokens: int, on_token: Callable[[], None] = lambda: None
    ) -> _Timing:
        timing, started_at = _Timing(), time.monotonic()

        def handle_payload(payload: bytes) -> None:
            reply = parse_reply(payload)[1]
            if any(choice.get_output() or choice.finish_reason for choice in reply.choices or ()):
                timing.duration_s = time.monotonic() - started_at
                timing.ttft_s = min(timing.ttft_s, timing.duration_s)
                timing.token_count += 1
                on_token()
            timing.token_count = reply.get_generated_token_count() or timing.token_count

        prompt = " ".join(self._rng.choices(COLD_PROMPT_WORDS, k=prompt_tokens))
        fields = {"model": self._client.model, "messages": [{"role": "user", "content": prompt}]}
        options = {"ignore_eos": True, "stream": True, "stream_options": {"include_usage": True}}
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                await self._client.read_payloads(
                    CHAT_PATH, {**fields, **options, "max_tokens": max_tokens}, handle_payload
                )
        except RequestRejectedError as error:
            message = f"the server rejected a prompt of {prompt_tokens} tokens: {error.engine_message}"
            raise ProfileError(message) from None
        except TimeoutError:
            raise EngineError(f"a request took over {REQUEST_TIMEOUT_S:g} s") from None
        return timing


async def _run_until_set(event: asyncio.Event, calls: list[Awaitable[None]]) -> None:
    """Raise the first error of any call."""
    tasks = list(map(asyncio.ensure_future, calls))
    try:
        for next_result in asyncio.as_completed(tasks):
            await next_result
            if event.is_set():
                return
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def search_stream_count(is_acceptable: Callable[[int], Awaitable[bool]], max_count: int) -> int:
    """Return the largest acceptable count within RESOLUTION, or 0. Counts double, and are then bisected."""
    accepted_count, rejected_count = 0, max_count + 1
    while rejected_count > accepted_count + 1:
        if rejected_count > max_count:
            count = min(max_count, max(1, 2 * accepted_count))
        elif rejected_count > RESOLUTION * accepted_count:
            count = (accepted_count + rejected_count) // 2
        else:
            break
        if await is_acceptable(count):
            accepted_count = count
        else:
            rejected_count = count
    return accepted_count


class Rating(NamedTuple):
    stream_count: int
    points: dict[int, LoadPoint]
    limit: str
    """Why the next count that was tried is not rated."""


async def rate_streams(profiler: Profiler, targets: Targets, on_step: Callable[[str], None]) -> Rating:
    points: dict[int, LoadPoint] = {}
    limits = ["--max-streams was reached"]

    async def is_acceptable(count: int) -> bool:
        on_step(f"{count} concurrent streams")
        if not await profiler.can_run_together(slot_count := math.ceil(REQUIRED_SLOT_RATIO * count)):
            limits.append(
                f"a rating of {count} needs {slot_count} streams at once, and the server runs fewer"
            )
            return False
        try:
            point = points[count] = await profiler.measure_load(count)
        except EngineError as error:
            limits.append(f"at {count} streams, {error}")
            return False
        if not point.meets_targets(targets):
            limits.append(
                f"at {count} streams it gives {point.tokens_per_s:.1f} tokens/s and a TTFT of "
                f"{point.ttft_s:.2f} s, against targets of {targets.min_tokens_per_s:g} and "
                f"{targets.ttft_target_s:g} s"
            )
        return point.meets_targets(targets)

    if not (stream_count := await search_stream_count(is_acceptable, targets.max_streams)):
        raise ProfileError(f"the server cannot be rated: {limits[-1]}")
    return Rating(stream_count, points, limits[-1])
