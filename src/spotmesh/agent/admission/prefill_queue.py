"""Estimates the engine's prefill queue, and corrects the estimate by what the engine does. No I/O.

The model is one FIFO queue. Each first token fixes the time at which a prompt's prefill ended, so an error
lasts only while its prompt is pending. A prompt that ends without a token costs nothing further.
"""

import math
from collections import deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from spotmesh.config.service import ReplicaConfig
from spotmesh.protocol.bounds import BATCH_S

RATE_MEMORY_S = 5.0
"""Of prefill time, so an idle engine keeps its rate. The rated figure counts as a tenth of that."""
MAX_SPEEDUP_PER_SAMPLE = 4.0
"""A prompt that was cached against the prediction must not make cold prompts look free."""
LATENCY_SAMPLE_COUNT = 32
"""The engine's fixed latency is the shortest time to a first token of this many short prompts."""
MAX_EXTRA_LATENCY_S = 0.5
"""A longer delay of every short prompt is taken for a queue."""


@dataclass(slots=True)
class _Prompt:
    token_count: int
    """Predicted to be uncached."""
    cached_token_count: int
    arrived_at: float
    ends_at: float
    is_sampled: bool
    is_backlogged: bool
    """The agent had further prompts, which it kept back by the estimated rate."""
    uncertain_token_count: int
    """Of token_count, those that may be cached after all."""
    is_silent: bool = False
    """No first token will show the end of its prefill."""


class PrefillQueue:
    def __init__(self, replica: ReplicaConfig) -> None:
        self.tokens_per_s = replica.prefill_tokens_per_s
        """Observed. Tokens are the router's estimates, so the rate also absorbs the tokenizer's ratio."""
        self._measured_tokens_per_s = math.inf
        self._first_token_s = replica.first_token_s
        self._prompts: dict[Hashable, _Prompt] = {}
        self._sampled_s = RATE_MEMORY_S / 10
        self._free_at = -math.inf
        """When the engine finished the prompts that have left the queue."""
        self._ends_at = -math.inf
        self._progressed_at = -math.inf
        self._latencies_s: deque[float] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self._extra_latency_s = 0.0
        """Beyond the configured first_token_s."""
        self._agent_delay_s = 0.0
        """The agent's longest recent wait for a CPU. The engine needs that much more work, or it idles."""
        self._agent_delay_updated_at = -math.inf

    def record_agent_delay(self, delay_s: float, now: float) -> None:
        decay = math.exp((self._agent_delay_updated_at - now) / RATE_MEMORY_S)
        self._agent_delay_s, self._agent_delay_updated_at = max(delay_s, decay * self._agent_delay_s), now

    def apply_measured_rate(self, tokens_per_s: float) -> None:
        """Replace the rated figure by the engine's measurement at its start, which is infinite if unknown."""
        if tokens_per_s != self._measured_tokens_per_s:
            self._measured_tokens_per_s = tokens_per_s
            if tokens_per_s < math.inf:
                self.tokens_per_s, self._sampled_s = tokens_per_s, RATE_MEMORY_S / 10

    def get_wait_s(self, now: float) -> float:
        """Return how long a new prompt would queue."""
        self._remove_oldest_prompts(lambda prompt: prompt.is_silent and prompt.ends_at < now)
        for oldest in self._prompts.values():
            # The queue has not advanced while its oldest prompt was overdue, which may need as long again.
            return max(0.0, self._ends_at - now + 2 * self._get_overdue_s(oldest, now))
        return 0.0

    def get_free_time(self, now: float) -> float:
        """Return when the prompts end by their estimates. An overdue one may be withholding its output."""
        # The estimates follow first tokens, so a longer latency would idle the engine. Its first part may be
        # the engine's own queue, which more prompts would only lengthen.
        latency_s = self._extra_latency_s - 1.5 * BATCH_S
        # So would an unpredicted hit, until its first token shows it.
        uncertain_s = sum([each.uncertain_token_count for each in self._prompts.values()]) / self.tokens_per_s
        lead_s = max(latency_s, self._agent_delay_s + min(uncertain_s, self._first_token_s))
        return max(now, self._ends_at - lead_s) if self._prompts else now

    def list_starts_behind_miss(self, min_overdue_s: float, now: float) -> list[tuple[Hashable, float]]:
        """Return the start times that result if the oldest prompt has missed the cache.

        Only those later prompts count that are overdue by min_overdue_s, and that would lose less time by
        giving up their own cache.
        """
        prompts = iter(self._prompts.items())
        _, oldest = next(prompts, (None, None))
        if oldest is None or oldest.is_silent or not self._get_overdue_s(oldest, now):
            return []
        rate = self.tokens_per_s
        miss_s = oldest.cached_token_count / rate
        return [
            (key, prompt.ends_at - prompt.token_count / rate + miss_s)
            for key, prompt in prompts
            if self._get_overdue_s(prompt, now) >= min_overdue_s
            and now + prompt.cached_token_count / rate < oldest.ends_at + miss_s
        ]

    def add_prompt(
        self,
        key: Hashable,
        token_count: int,
        now: float,
        *,
        cached_token_count: int = 0,
        uncertain_token_count: int = 0,
        is_backlogged: bool = False,
    ) -> None:
        """token_count is the part that is predicted to be uncached."""
        # The time of a mostly cached prompt is mostly not prefill.
        is_sampled = token_count >= cached_token_count and not uncertain_token_count
        self._ends_at = (max(now, self._ends_at) if self._prompts else now) + token_count / self.tokens_per_s
        self._prompts[key] = _Prompt(
            token_count,
            cached_token_count,
            now,
            self._ends_at,
            is_sampled,
            is_backlogged,
            uncertain_token_count,
        )

    def record_first_token(self, key: Hashable, now: float) -> None:
        if (prompt := self._prompts.get(key)) is None:
            return
        is_oldest = next(iter(self._prompts)) is key
        del self._prompts[key]
        self.remove_overtaken_prompts(prompt.arrived_at, now)
        self._progressed_at = now
        if is_oldest:
            ended_at = max(now - self._first_token_s, prompt.arrived_at, self._free_at)
            if prompt.token_count <= BATCH_S * self.tokens_per_s:
                self._latencies_s.append(now - prompt.arrived_at)
                extra_s = min(self._latencies_s) - self._first_token_s
                self._extra_latency_s = min(max(0.0, extra_s), MAX_EXTRA_LATENCY_S)
            if prompt.is_sampled:
                self._sample_rate(prompt, ended_at)
            self._free_at = ended_at
        self._update_end_times()

    def remove_prompt(self, key: Hashable, now: float) -> None:
        """Call when a generation ends, whether or not it had a token."""
        is_oldest = next(iter(self._prompts), None) is key
        if (prompt := self._prompts.pop(key, None)) is not None:
            if is_oldest:
                self._free_at = max(self._free_at, now - self._first_token_s, min(now, prompt.ends_at))
            self._update_end_times()

    def expect_silence(self, key: Hashable) -> None:
        """Charge the prompt by its estimate alone."""
        if prompt := self._prompts.get(key):
            prompt.is_silent = True

    def remove_overtaken_prompts(self, arrived_at: float, now: float) -> None:
        """Call when a request that arrived at arrived_at has its first token.

        An earlier prompt that is overdue then blocks nothing: the engine holds its output back, as some do
        with a tool call. Time alone would not tell that from an engine that has become slow.
        """
        due_at = now - self._first_token_s
        self._remove_oldest_prompts(lambda prompt: prompt.arrived_at < arrived_at and prompt.ends_at < due_at)

    def _get_overdue_s(self, prompt: _Prompt, now: float) -> float:
        return max(0.0, now - max(prompt.ends_at + self._first_token_s, self._progressed_at))

    def _remove_oldest_prompts(self, is_finished: Callable[[_Prompt], bool]) -> None:
        while self._prompts:
            key, oldest = next(iter(self._prompts.items()))
            if not is_finished(oldest):
                return
            del self._prompts[key]
            self._free_at = oldest.ends_at
            if self._prompts:
                # When its prefill ended is unknown, so the time of the next one gives no rate.
                next(iter(self._prompts.values())).is_sampled = False

    def _sample_rate(self, prompt: _Prompt, ended_at: float) -> None:
        expected_s = prompt.token_count / self.tokens_per_s
        # A latency above the configured one must not count as prefill, or the rate would fall to the demand.
        arrived_at = prompt.arrived_at + self._extra_latency_s
        # A short prefill that did not wait measures only the latency.
        if max(expected_s, self._free_at - arrived_at) < BATCH_S / 2 and not prompt.is_backlogged:
            return
        service_s = max(ended_at - max(arrived_at, self._free_at), expected_s / MAX_SPEEDUP_PER_SAMPLE)
        history_s = self._sampled_s * math.exp(-max(expected_s, service_s) / RATE_MEMORY_S)
        self._sampled_s = history_s + service_s
        self.tokens_per_s = (history_s * self.tokens_per_s + prompt.token_count) / self._sampled_s

    def _update_end_times(self) -> None:
        ends_at = self._free_at
        for prompt in self._prompts.values():
            ends_at = prompt.ends_at = (
                max(ends_at, prompt.arrived_at) + prompt.token_count / self.tokens_per_s
            )
        self._ends_at = ends_at
