"""The sleeping engine's steps, each of which gives one token to every stream that has had its first."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from zlib import crc32

from spotmesh.sim.engine_stream import EngineStream
from spotmesh.sim.records.engine_log import EngineLogWriter
from spotmesh.sim.tokens import TOKEN_ENDS, TOKEN_STARTS

MAX_CATCH_UP_S = 0.5
"""A late timer makes up for this much. A longer delay was a pause of the process, and the time is lost."""
MAX_BATCH_S = 0.1
"""Below the agent's sample interval, so that every sample still sees tokens of every stream."""


class Decoder:
    """Times are in engine time. emit_tokens takes the tokens that end one of a stream's phases."""

    def __init__(self, log: EngineLogWriter, emit_tokens: Callable[[EngineStream, int], None]) -> None:
        self.next_step_time = math.inf
        self._log = log
        self._emit_tokens = emit_tokens
        self._step = 0
        self._due_streams: defaultdict[int, list[EngineStream]] = defaultdict(list)
        """By the step at which each next passes its tokens on."""

    def add_stream(self, stream: EngineStream, first_token_time: float, interval_s: float) -> None:
        # It skips a step that is already scheduled, which is less than one interval away.
        stream.emitted_step = self._step + (self.next_step_time < math.inf)
        self._due_streams[stream.emitted_step + 1].append(stream)
        if self.next_step_time == math.inf:
            self.next_step_time = first_token_time + interval_s

    def clear(self) -> None:
        self._due_streams.clear()
        self.next_step_time = math.inf

    def run_steps(self, now: float, interval_s: float, *, is_batching: bool) -> None:
        step_time = max(self.next_step_time, now - MAX_CATCH_UP_S)
        step_count = 1 + int((now - step_time) / interval_s)
        first_step, self._step = self._step + 1, self._step + step_count
        self.next_step_time = step_time + step_count * interval_s
        batch_sizes = _BatchSizes(interval_s, is_batching)
        for step in range(first_step, self._step + 1):
            self._emit_due_tokens(self._due_streams.pop(step, ()), batch_sizes)
        if not self._due_streams:
            self.next_step_time = math.inf

    def _emit_due_tokens(self, streams: Iterable[EngineStream], batch_sizes: "_BatchSizes") -> None:
        step, due_streams, total_count = self._step, self._due_streams, 0
        for stream in streams:
            token_count = step - stream.emitted_step
            remaining_count = stream.remaining_count - token_count
            if remaining_count > 0:
                # EngineStream.emit_tokens() inside one phase, inlined: this is the hot path.
                state, text = stream.state, b""
                for _ in range(token_count):
                    token = TOKEN_STARTS[state >> 8 & 0xFF] + TOKEN_ENDS[state & 0xFF]
                    state = crc32(token, state)
                    text += token
                stream.state, stream.remaining_count = state, remaining_count
                total_count += token_count
                stream.sink.add_text(stream.label, text.decode(), token_count)
            else:
                self._emit_tokens(stream, token_count)
                if not (remaining_count := stream.remaining_count):
                    continue
            stream.emitted_step = step
            batch_size = batch_sizes[stream.flush_interval_s]
            if batch_size > 1 and stream.needs_single_tokens:
                batch_size = 1
            due_streams[step + (batch_size if batch_size < remaining_count else remaining_count)].append(
                stream
            )
        self._log.add_tokens(total_count)


class _BatchSizes(dict[float, int]):
    """By flush interval, the steps whose tokens a stream passes on at once, since the agent would hold them.

    Every flush still has output of the stream, and its last token keeps its time.
    """

    def __init__(self, step_interval_s: float, is_batching: bool) -> None:
        self._step_interval_s = step_interval_s
        self._max_batch_s = MAX_BATCH_S if is_batching else 0.0

    def __missing__(self, flush_interval_s: float) -> int:
        step_s = self._step_interval_s
        size = int(min(self._max_batch_s, flush_interval_s - step_s) / step_s + 0.01)
        size = self[flush_interval_s] = max(1, size)
        return size
