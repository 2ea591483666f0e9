"""Tells a lasting lack of CPU time, in this worker or in its agents, from a single stall. No I/O."""

from spotmesh.protocol.bounds import REFUSAL_DEADLINE_S

DELAY_MEMORY_S = 5.0
"""A stall of a second then raises the mean to less than REFUSAL_DEADLINE_S."""


class SlownessDetector:
    """After a single stall, a request that is too old to refuse is served from the slack.

    If most requests are that old, they would fill every queue with cache misses, and must be refused anyway.
    """

    def __init__(self) -> None:
        self._mean_delay_s = self._max_delay_s = 0.0

    @property
    def is_slow(self) -> bool:
        return self._mean_delay_s > REFUSAL_DEADLINE_S

    def record_delay(self, delay_s: float) -> None:
        """delay_s is a request's wait to be read, or that of a rejection beyond its round trip."""
        self._max_delay_s = max(self._max_delay_s, delay_s)

    def run_tick(self, interval_s: float) -> None:
        self._mean_delay_s += (self._max_delay_s - self._mean_delay_s) * interval_s / DELAY_MEMORY_S
        self._max_delay_s = 0.0
