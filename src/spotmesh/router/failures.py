"""Decides when a stream has lost too many replicas to be given another. No I/O."""

from dataclasses import dataclass

MAX_FAILURES = 3
MAX_REJECTIONS = 3
UNSERVED_WEIGHT = 0.125
"""Replicas die together, so a stream may go to one whose death is not known yet. That counts for less."""


@dataclass(slots=True)
class FailureHistory:
    weight: float = 0.0
    rejection_count: int = 0
    """An agent that had no room. It did no work, so this is not a failure."""
    is_cause_of_failures: bool = False
    _engine_failed_after_s: float | None = None

    @property
    def is_exhausted(self) -> bool:
        return self.weight > MAX_FAILURES

    def add_failure(self, *, was_served: bool = True) -> None:
        self.weight += 1 if was_served else UNSERVED_WEIGHT

    def add_engine_failure(self, attempt_duration_s: float) -> None:
        """A request that crashes engines does so again about as soon. For others, the time is random."""
        self.add_failure()
        previous_s, self._engine_failed_after_s = self._engine_failed_after_s, attempt_duration_s
        self.is_cause_of_failures = previous_s is not None and attempt_duration_s <= 2 * previous_s + 1

    def add_rejection(self) -> bool:
        """Return whether another agent may be tried."""
        self.rejection_count += 1
        return self.rejection_count <= MAX_REJECTIONS
