"""The prefill queue of an endpoint that reads its prompts in parallel: it is always empty."""

from collections.abc import Hashable

from spotmesh.agent.admission.prefill_queue import PrefillQueue

PREFILL_TOKENS_PER_S = 1e12
"""For admission only. A prompt's deadline follows from the engine's prefill_tokens_per_s."""


class ParallelPrefill(PrefillQueue):
    def apply_measured_rate(self, tokens_per_s: float) -> None:
        """That is the rate of one prompt."""

    def add_prompt(self, key: Hashable, token_count: int, now: float, **_: int) -> None:
        """A prompt delays no other, however long it takes."""
