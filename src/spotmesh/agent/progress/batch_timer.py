"""Bounds one step of an engine that reports how far it has read each prompt (llama.cpp)."""

import math
from dataclasses import dataclass

from spotmesh.agent.progress.generation import Progress, get_evidence_timeout_s


@dataclass(slots=True)
class _Reading:
    read_token_count: int
    stepped_at: float
    step_token_count: int = 0
    max_step_s: float = math.inf


class BatchTimer:
    def __init__(self) -> None:
        self._readings: dict[Progress, _Reading] = {}
        self._longest_context_step = 1, math.inf
        """read_token_count and max_step_s of the full batch with the longest context."""

    def record_step(self, prompt: Progress, read_token_count: int, now: float) -> None:
        """Two equal steps of one prompt are full batches, so no later step takes much longer."""
        reading = self._readings.setdefault(prompt, _Reading(read_token_count, now))
        token_count = read_token_count - reading.read_token_count
        if token_count > 0 and reading.stepped_at < now:
            step_s = get_evidence_timeout_s(now - reading.stepped_at)
            if reading.max_step_s < math.inf:
                reading.max_step_s = max(reading.max_step_s, step_s)
            if token_count == reading.step_token_count:
                if reading.max_step_s == math.inf:
                    reading.max_step_s = step_s
                step = read_token_count, reading.max_step_s
                self._longest_context_step = max(self._longest_context_step, step)
            reading.step_token_count = token_count
        reading.read_token_count, reading.stepped_at = read_token_count, now

    def remove_prompt(self, prompt: Progress) -> None:
        self._readings.pop(prompt, None)

    def get_max_step_s(self, prompt: Progress) -> float:
        """The time of a batch grows at most linearly with its context."""
        context_token_count, step_s = self._longest_context_step
        step_s *= max(1.0, prompt.prompt_token_count / context_token_count)
        return min(step_s, self._readings[prompt].max_step_s) if prompt in self._readings else step_s
