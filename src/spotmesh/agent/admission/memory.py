"""Estimates the use and the size of the engine's KV memory. No I/O.

The use is the agent's own count of prompts and outputs, so it changes with every admission. The size is in
the same unit, routers' estimated tokens. The engine's reports correct it, so it also absorbs the tokenizer's
ratio and the prefixes that streams share.
"""

import math
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from spotmesh.protocol.load import MemoryLoad, Workload

MIN_SAMPLE_SHARE = 0.25
"""A smaller use is mostly the rounding to blocks and the template, which would understate the size."""
MEAN_WEIGHT = 1 / 16
"""Of one answer, in the means of the output length and of the tokenizer's ratio."""


@dataclass(slots=True)
class _Allocation:
    prompt_token_count: int
    output_token_count: int = 0
    is_evictable: bool = False

    @property
    def token_count(self) -> int:
        return self.prompt_token_count + self.output_token_count


class KvMemory:
    def __init__(self) -> None:
        self.capacity_tokens = math.inf
        self.used_tokens = 0
        """By the streams that are running or queued for prefill."""
        self.evictable_tokens = 0
        self._allocations: dict[Hashable, _Allocation] = {}
        self._waiting: dict[Hashable, int] = {}
        """The prompt tokens of each admitted resume that has no memory yet, oldest first."""
        self._answer_count = 0
        self._mean_output_tokens = 0.0
        self._mean_estimated_tokens = self._mean_engine_tokens = 1.0

    @property
    def growth_tokens(self) -> int:
        """The reserve for outputs. Endings offset the streams' growth, except for a standard deviation."""
        return round(self._mean_output_tokens * math.sqrt(len(self._allocations)))

    def has_room(self, workload: Workload) -> bool:
        """A request whose rejection would come late may use the reserve for outputs."""
        if self.capacity_tokens == math.inf:
            return True
        used_count = self._count_held_tokens() + sum(self._waiting.values())
        if not workload.has_share:
            used_count += self.evictable_tokens
        elif (workload.is_far or workload.kind == "committed") and not workload.is_resume and used_count:
            used_count -= self.growth_tokens
        return not used_count or used_count + workload.prompt_token_count <= self.capacity_tokens

    def report_load(self, received_token_count: int) -> MemoryLoad | None:
        if self.capacity_tokens == math.inf:
            return None
        used_count = self._count_held_tokens() + sum(self._waiting.values())
        return MemoryLoad(
            max(1, int(self.capacity_tokens)), used_count, self.evictable_tokens, received_token_count
        )

    def add_waiting_stream(self, key: Hashable, prompt_token_count: int) -> None:
        self._waiting[key] = prompt_token_count

    def take_waiting_stream(self) -> Hashable | None:
        """Return the oldest waiting stream if it now fits. The caller then calls add_stream()."""
        if (key := next(iter(self._waiting), None)) is None:
            return None
        if (held_count := self._count_held_tokens()) and held_count + self._waiting[
            key
        ] > self.capacity_tokens:
            return None
        del self._waiting[key]
        return key

    def add_stream(self, key: Hashable, prompt_token_count: int) -> None:
        self._allocations[key] = _Allocation(prompt_token_count)
        self.used_tokens += prompt_token_count

    def mark_evictable(self, key: Hashable) -> None:
        allocation = self._allocations[key]
        allocation.is_evictable = True
        self.evictable_tokens += allocation.token_count

    def remove_stream(self, key: Hashable) -> None:
        self._waiting.pop(key, None)
        if allocation := self._allocations.pop(key, None):
            self.used_tokens -= allocation.token_count
            self.evictable_tokens -= allocation.token_count * allocation.is_evictable

    def record_answer(self, estimated_count: int, prompt_token_count: int, output_token_count: int) -> None:
        """estimated_count is the router's figure for prompt_token_count, which is 0 if unknown."""
        self._answer_count += 1
        weight = max(MEAN_WEIGHT, 1 / self._answer_count)
        self._mean_output_tokens += weight * (output_token_count - self._mean_output_tokens)
        if prompt_token_count:
            estimated_count += output_token_count
            engine_count = prompt_token_count + output_token_count
            self._mean_estimated_tokens += weight * (estimated_count - self._mean_estimated_tokens)
            self._mean_engine_tokens += weight * (engine_count - self._mean_engine_tokens)

    def update_outputs(self, count_output_tokens: Callable[[Hashable], int]) -> None:
        for key, allocation in self._allocations.items():
            added_count = count_output_tokens(key) - allocation.output_token_count
            allocation.output_token_count += added_count
            self.used_tokens += added_count
            self.evictable_tokens += added_count * allocation.is_evictable

    def update_capacity(self, declared_tokens: int | None, used_share: float | None) -> None:
        """Take the engine's own figures, as far as it has any. Call update_outputs() first."""
        if declared_tokens and (not used_share or self.capacity_tokens == math.inf):
            self.capacity_tokens = declared_tokens * self._mean_estimated_tokens / self._mean_engine_tokens
        if not used_share or not self.used_tokens:
            return
        # A stream with output holds its memory. One without may still be queued, and hold none.
        held_count = sum([each.token_count for each in self._allocations.values() if each.output_token_count])
        self.capacity_tokens = max(self.capacity_tokens, held_count / used_share)
        if used_share >= MIN_SAMPLE_SHARE:
            self.capacity_tokens = min(self.capacity_tokens, self.used_tokens / used_share)

    def _count_held_tokens(self) -> int:
        """Count the reserve for outputs, and no evictable stream."""
        held_count = self.used_tokens - self.evictable_tokens
        return held_count and held_count + self.growth_tokens
