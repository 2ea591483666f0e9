"""A model server that sleeps instead of computing.

All work is scheduled in engine time, so a slow or hung replica needs no other code.
One timer serves every stream, and none runs while the engine is idle.
"""

import asyncio
import math
import time
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol

from spotmesh.agent.answer.answer import Answer, Ending
from spotmesh.agent.answer.errors import (
    EngineUnavailableError,
    NotResumableError,
    RequestRejectedError,
    end_with_error,
)
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.config.engine import WITHHELD_OUTPUTS, WithheldOutput
from spotmesh.protocol.openai import parse_segments
from spotmesh.sim.engine_clock import EngineClock
from spotmesh.sim.engine_decoder import Decoder
from spotmesh.sim.engine_request import parse_engine_request
from spotmesh.sim.engine_stream import EngineStream
from spotmesh.sim.prefill_queue import PrefillQueue
from spotmesh.sim.records.engine_log import RESIDENCY_FIELD, EngineEvent, EngineLogWriter, compute_request_key
from spotmesh.sim.tokens import TOKEN_BYTES, count_prompt_tokens

UNHEALTHY_LOAD = 1.5
CRASH_LOAD = 2.0
CRASH_DELAY_S = 10.0
SLOW_FLUSH_S = 0.2
"""With a longer flush interval, a token gap may exceed 250 ms although no process stalls."""
_FLUSH_SCAN_INTERVAL_S = 0.25
TRAITS = EngineTraits(
    continues_messages=True, keeps_trailing_whitespace=True, continues_reasoning=True, keeps_reasoning=True
)


class EngineSpec(Protocol):
    """The `replica` section of a scenario. A protocol, so that a replica need not import the loader."""

    @property
    def load_time_s(self) -> float: ...
    @property
    def rated_streams(self) -> int: ...
    @property
    def tokens_per_s(self) -> float: ...
    @property
    def first_token_s(self) -> float: ...
    @property
    def prefill_tokens_per_s(self) -> float: ...


class _WaitingRequest(NamedTuple):
    stream: EngineStream
    prompt: bytes
    arrival_time: float


class SleepingEngine:
    """Implements spotmesh.agent.engine.Engine. load_time_s is for the first load; infinity fails it."""

    can_resume = True
    max_model_len = None
    prefill_tokens_per_s = math.inf
    last_error = None

    def __init__(
        self,
        spec: EngineSpec,
        log_file: Path,
        load_time_s: float,
        cache_tokens: int = 0,
        withheld: Collection[WithheldOutput] = WITHHELD_OUTPUTS,
        kv_tokens: int | None = None,
    ) -> None:
        self.kv_capacity_tokens = kv_tokens
        self._withheld = withheld
        self._spec = spec
        self._cache_tokens = cache_tokens
        self._log = EngineLogWriter(log_file)
        self._load_time_s = load_time_s
        self._is_ready = False
        self._is_overloaded = False
        self._is_closed = False
        self._crashed = asyncio.Event()
        self._streams: dict[Generation, EngineStream] = {}
        """Running, or in the prefill queue. They hold KV memory."""
        self._waiting: dict[Generation, _WaitingRequest] = {}
        """For KV memory, in order of arrival."""
        self._kv_offset = 0
        """Added to the count of all generated tokens, this gives kv_used_tokens."""
        self._ending: set[Generation] = set()
        self._prefill = PrefillQueue[EngineStream](spec.prefill_tokens_per_s, cache_tokens)
        self._decoder = Decoder(self._log, self._emit_tokens)
        self._clock = EngineClock(self._log, self._run_due_work)
        self._flush_scan_time = 0.0
        self._crash_timer: asyncio.TimerHandle | None = None

    @property
    def is_healthy(self) -> bool:
        """Whether the health check answers. A slow or hung engine looks healthy."""
        return self._is_ready and not self._is_overloaded

    @property
    def kv_used_tokens(self) -> int:
        """The prompts and the outputs so far of the running streams. It may exceed kv_capacity_tokens."""
        return self._kv_offset + self._log.token_count

    @property
    def waiting_count(self) -> int:
        """Requests that wait for KV memory."""
        return len(self._waiting)

    async def fetch_kv_share(self) -> float | None:
        return self.kv_used_tokens / self.kv_capacity_tokens if self.kv_capacity_tokens else None

    async def count_tokens(self, body: bytes) -> int:
        return count_prompt_tokens(sum(map(len, parse_segments("messages", body))))

    def set_speed(self, speed: float) -> None:
        """Run at speed times the normal rate. 0 hangs the engine."""
        self._clock.set_speed(speed)
        self._schedule_timer()

    async def wait_until_ready(self) -> None:
        if self._is_ready:
            return
        self._log.write(EngineEvent.LOAD)
        if self._load_time_s == math.inf:
            await asyncio.Future()
        await asyncio.sleep(self._load_time_s)
        self._load_time_s = self._spec.load_time_s
        self._crashed.clear()
        self._is_ready = True
        self._log.write(EngineEvent.READY)

    async def wait_until_failed(self) -> str:
        await self._crashed.wait()
        return f"more than {CRASH_LOAD:g} x rated_streams for {CRASH_DELAY_S:g} s"

    def start(self, generation: Generation) -> None:
        request = generation.request
        if request.body.startswith(RESIDENCY_FIELD):
            index = int(request.body[len(RESIDENCY_FIELD) : request.body.index(b",")])
            self._log.write(EngineEvent.RESIDENT_PROMPT, compute_request_key(request.request_id), index)
        try:
            if not self._is_ready:
                raise EngineUnavailableError("the engine is loading")
            answer = Answer(generation, TRAITS, self._withheld)
            if answer.prefix.lacks_counts:
                answer.prefix.token_count = sum(map(len, answer.prefix.texts.values())) // TOKEN_BYTES
            if answer.is_at_limit:
                prompt = parse_engine_request(answer.request.fields, answer.request.is_chat).prompt
                answer.set_prompt_count(count_prompt_tokens(len(prompt)))
                self._end_soon(generation, partial(answer.finish, Ending("length", 0)))
                return
            engine_request = parse_engine_request(answer.plan_from_text(), answer.request.is_chat)
            if count_prompt_tokens(len(engine_request.prompt)) > (self.kv_capacity_tokens or math.inf):
                raise RequestRejectedError(400, f"The prompt exceeds {self.kv_capacity_tokens} tokens.")
        except (EngineUnavailableError, NotResumableError, RequestRejectedError) as error:
            self._end_soon(generation, partial(end_with_error, generation, error))
            return
        if not engine_request.phases:
            self._end_soon(generation, partial(answer.finish, Ending(engine_request.finish_reason, 0)))
            return
        stream = EngineStream(generation, answer, engine_request, self._log)
        if isinstance(generation, ForwardedGeneration):
            stream.agent_wait_s = time.monotonic() - generation.received_at
            stream.flush_interval_s = generation.flush_interval_s
        now, wait_s = self._clock.get_time(), 0.0
        if self._waiting or not self._has_memory(stream):
            self._waiting[generation] = _WaitingRequest(stream, engine_request.prompt, now)
        else:
            wait_s = self._start_prefill(stream, engine_request.prompt, now)
        kind = EngineEvent.RESUME if request.is_resume else EngineEvent.START
        self._log.write(kind, stream.request_key, wait_s)
        self._update_load()
        if len(self._prefill.entries) == 1:
            self._schedule_timer()

    def cancel(self, generation: Generation) -> None:
        self._ending.discard(generation)
        if stream := self._streams.get(generation):
            self._remove_stream(stream)
            self._prefill.cancel_prompt(stream, self._clock.get_time())
        elif self._waiting.pop(generation, None) is None:
            return
        self._log.write(EngineEvent.CANCEL, compute_request_key(generation.request.request_id))
        self._start_waiting_requests()
        self._update_load()
        self._schedule_timer()

    async def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._stop(EngineEvent.STOP)
            self._log.close()

    def _has_memory(self, stream: EngineStream) -> bool:
        return self.kv_used_tokens + stream.prompt_tokens <= (self.kv_capacity_tokens or math.inf)

    def _start_prefill(self, stream: EngineStream, prompt: bytes, now: float) -> float:
        """Return the time that the prompt will wait in the prefill queue."""
        self._streams[stream.generation] = stream
        self._kv_offset += stream.prompt_tokens
        salt = stream.answer.request.fields.get("cache_salt", "")
        return self._prefill.add_prompt(stream, prompt, now, salt).starts_at - now

    def _start_waiting_requests(self) -> None:
        while self._waiting and self._has_memory((first := next(iter(self._waiting.values()))).stream):
            generation, now = first.stream.generation, self._clock.get_time()
            del self._waiting[generation]
            wait_s = now - first.arrival_time + self._start_prefill(first.stream, first.prompt, now)
            self._log.write(EngineEvent.KV_WAIT, first.stream.request_key, wait_s)

    def _remove_stream(self, stream: EngineStream) -> None:
        del self._streams[stream.generation]
        self._kv_offset -= stream.prompt_tokens + stream.count_generated_tokens()
        stream.remaining_count = 0

    def _end_soon(self, generation: Generation, end: Callable[[], None]) -> None:
        """Call end() after start() has returned, unless the generation is cancelled first."""

        def end_unless_cancelled() -> None:
            if generation in self._ending:
                self._ending.remove(generation)
                end()

        self._ending.add(generation)
        asyncio.get_running_loop().call_soon(end_unless_cancelled)

    def _get_step_interval(self) -> float:
        return max(1.0, len(self._streams) / self._spec.rated_streams) / self._spec.tokens_per_s

    def _get_first_token_time(self) -> float:
        entries = self._prefill.entries
        return entries[0].ends_at + self._spec.first_token_s if entries else math.inf

    def _schedule_timer(self) -> None:
        self._clock.set_timer(min(self._decoder.next_step_time, self._get_first_token_time()))

    def _run_due_work(self, now: float) -> None:
        loop_time = asyncio.get_running_loop().time()
        if loop_time >= self._flush_scan_time:
            self._flush_scan_time = loop_time + _FLUSH_SCAN_INTERVAL_S
            self._read_flush_intervals()
        if self._decoder.next_step_time <= now:
            # A slowed engine's steps may already be further apart than a flush.
            is_batching = self._clock.speed >= 1
            self._decoder.run_steps(now, self._get_step_interval(), is_batching=is_batching)
        while (first_token_time := self._get_first_token_time()) <= now:
            prefill = self._prefill.entries.popleft()
            stream = prefill.owner
            if not stream.remaining_count:
                continue
            stream.first_token_time = loop_time
            self._log.write(EngineEvent.FIRST_TOKEN, stream.request_key, stream.agent_wait_s)
            self._log.add_prompt_tokens(stream.prompt_tokens, prefill.cached_tokens)
            prompt_tokens = stream.reported_prompt_tokens
            stream.answer.record_prompt(prompt_tokens, min(prefill.cached_tokens, prompt_tokens))
            self._emit_tokens(stream, 1)
            if stream.remaining_count:
                self._decoder.add_stream(stream, first_token_time, self._get_step_interval())
        self._start_waiting_requests()
        self._update_load()
        self._schedule_timer()

    def _read_flush_intervals(self) -> None:
        for generation, stream in self._streams.items():
            if isinstance(generation, ForwardedGeneration):
                stream.flush_interval_s = generation.flush_interval_s
                if stream.flush_interval_s > SLOW_FLUSH_S:
                    self._log.write(EngineEvent.SLOW_FLUSH, stream.request_key, stream.flush_interval_s)

    def _emit_tokens(self, stream: EngineStream, token_count: int) -> None:
        stream.emit_tokens(token_count)
        if not stream.remaining_count and stream.generation in self._streams:
            self._remove_stream(stream)
            rated_s = (stream.count_generated_tokens() - 1) / self._spec.tokens_per_s
            slowdown_s = asyncio.get_running_loop().time() - stream.first_token_time - rated_s
            self._log.write(EngineEvent.FINISH, stream.request_key, slowdown_s)
            stream.finish()

    def _update_load(self) -> None:
        load = (len(self._streams) + len(self._waiting)) / self._spec.rated_streams
        if (load > UNHEALTHY_LOAD) != self._is_overloaded:
            self._is_overloaded = not self._is_overloaded
            self._log.write(EngineEvent.UNHEALTHY if self._is_overloaded else EngineEvent.HEALTHY)
        if load > CRASH_LOAD and self._crash_timer is None:
            self._crash_timer = asyncio.get_running_loop().call_later(CRASH_DELAY_S, self._crash)
        elif load <= CRASH_LOAD and self._crash_timer is not None:
            self._crash_timer.cancel()
            self._crash_timer = None

    def _crash(self) -> None:
        self._stop(EngineEvent.CRASH)
        self._crashed.set()

    def _stop(self, cause: EngineEvent) -> None:
        self._is_ready = False
        for stream in self._streams.values():
            stream.remaining_count = 0
        self._streams.clear()
        self._waiting.clear()
        self._kv_offset = -self._log.token_count
        self._ending.clear()
        self._prefill = PrefillQueue(self._spec.prefill_tokens_per_s, self._cache_tokens)
        self._decoder.clear()
        self._update_load()
        self._schedule_timer()
        self._log.write(cause)
