"""The scenarios' engine without tokens: one FIFO prefill queue, an LRU prefix cache, and shared decoding."""

import heapq
import itertools
import math
from collections import OrderedDict, deque

from spotmesh.agent.engine import TokenCounts
from spotmesh.sim.prefill_queue import BLOCK_TOKENS
from spotmesh.sim.tokens import PROMPT_BYTES_PER_TOKEN, TOKEN_BYTES

OUTPUT_PROMPT_TOKENS = TOKEN_BYTES / PROMPT_BYTES_PER_TOKEN
"""What one generated token adds to the prompt of a resume."""


class SegmentCache:
    """Holds whole segments instead of blocks. A prompt is a list of (key, token count), and keys chain."""

    def __init__(self, capacity_tokens):
        self._capacity_tokens = capacity_tokens
        self._token_counts = OrderedDict()
        self._used_count = 0

    def count_cached_tokens(self, segments):
        cached_count = 0
        for key, token_count in segments:
            held_count = self._token_counts.get(key, 0)
            if held_count < token_count:
                return cached_count + held_count
            cached_count += token_count
        return cached_count

    def add_prompt(self, segments):
        token_counts = self._token_counts
        # The end of a prompt is evicted first.
        for key, token_count in reversed(segments):
            held_count = token_counts.pop(key, 0)
            if held_count < token_count:
                self._used_count += token_count - held_count
                held_count = token_count
            token_counts[key] = held_count
        while self._used_count > self._capacity_tokens:
            self._used_count -= token_counts.popitem(last=False)[1]

    def clear(self):
        self._token_counts.clear()
        self._used_count = 0


class _Sequence:
    def __init__(self, generation):
        self.generation, self.attempt = generation, generation.request.body.attempt
        self.done_count = self.attempt.done_count
        self.prompt_count = self.attempt.call.arrival.prompt_tokens
        if generation.request.is_resume:
            self.prompt_count += int(self.done_count * OUTPUT_PROMPT_TOKENS)
        self.start_position = None


class TokenFreeEngine:
    """Implements spotmesh.agent.engine.Engine. Only a stream's first token and its end reach the agent."""

    can_resume = True
    max_model_len = last_error = None
    prefill_tokens_per_s = math.inf

    def __init__(self, spec, loop, totals):
        self.cache = SegmentCache(spec.cache_tokens)
        self.kv_capacity_tokens = spec.kv_tokens
        self.speed = 1.0
        self.position = 0.0
        """The tokens that a stream which had always run would have. All streams advance alike."""
        self.call_agent = None
        """Runs a function as soon as the agent has a CPU."""
        self._spec, self._loop, self._totals = spec, loop, totals
        self._sequences = {}
        self._queue = deque()
        self._prefill_timer = None
        self._endings = []
        self._serial_numbers = itertools.count()

    def start(self, generation):
        sequence = self._sequences[generation] = _Sequence(generation)
        self._queue.append(sequence)
        sequence.queued_at = self._loop.now
        if len(self._queue) == 1:
            self._start_prefill()

    def cancel(self, generation):
        sequence = self._sequences.pop(generation, None)
        if self._queue and self._queue[0] is sequence:
            self._prefill_timer.cancel()
            self._queue.popleft()
            self._start_prefill()
        elif sequence is not None and sequence.start_position is None and sequence in self._queue:
            self._queue.remove(sequence)

    def count_output_tokens(self, generation):
        position = self._sequences[generation].start_position if generation in self._sequences else None
        return 0 if position is None else 1 + max(0, int(self.position - position))

    async def fetch_kv_share(self):
        if not self.kv_capacity_tokens:
            return None
        counts = [each.prompt_count + self.count_output_tokens(key) for key, each in self._sequences.items()]
        return sum(counts) / self.kv_capacity_tokens

    def take_output(self):
        return b"token", b"token"

    def advance(self, interval_s):
        spec, endings = self._spec, self._endings
        share = min(1.0, spec.rated_streams / max(1, len(self._sequences)))
        self.position += interval_s * spec.tokens_per_s * share * self.speed
        while endings and endings[0][0] <= self.position:
            sequence = heapq.heappop(endings)[2]
            if self._sequences.get(sequence.generation) is sequence:
                del self._sequences[sequence.generation]
                output_count = sequence.attempt.call.output_count - sequence.done_count
                counts = TokenCounts(sequence.prompt_count, output_count, sequence.cached_count)
                sequence.generation.finish(b"end", counts)

    def _start_prefill(self):
        if not self._queue:
            return
        sequence, totals = self._queue[0], self._totals
        attempt, request = sequence.attempt, sequence.generation.request
        sequence.cached_count = (
            self.cache.count_cached_tokens(attempt.call.segments) // BLOCK_TOKENS * BLOCK_TOKENS
        )
        self.cache.add_prompt(attempt.call.segments)
        token_count = max(0, sequence.prompt_count - sequence.cached_count)
        prefill_s = token_count / self._spec.prefill_tokens_per_s / self.speed
        if request.workload.kind == "warm":
            totals["warming_s"] += prefill_s
        elif request.is_resume:
            totals["resume_prefill_s"] += prefill_s
        else:
            totals["prefill_s"] += prefill_s
            totals["prompt_tokens"] += sequence.prompt_count
            totals["cached_tokens"] += sequence.cached_count
            totals["starts"] += 1
            totals["engine_queue_s"] += self._loop.now - sequence.queued_at
            attempt.record_wait(self._loop.now)
        self._prefill_timer = self._loop.call_later(prefill_s, self._end_prefill)

    def _end_prefill(self):
        delay_s = self._spec.first_token_s / self.speed
        self._loop.call_later(delay_s, self.call_agent, self._emit_first_token, self._queue.popleft())
        self._start_prefill()

    def _emit_first_token(self, sequence):
        generation, attempt = sequence.generation, sequence.attempt
        if self._sequences.get(generation) is not sequence:
            return
        sequence.start_position = self.position
        if generation.request.workload.kind != "warm":
            attempt.engine, attempt.origin_position = self, self.position - sequence.done_count
            # advance() runs at intervals, which delays this position and the ending alike.
            end_position = attempt.origin_position + attempt.call.output_count - 1
            heapq.heappush(self._endings, (end_position, next(self._serial_numbers), sequence))
        generation.record_tokens(1, self)
