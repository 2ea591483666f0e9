"""How many streams the endpoint is sent: what it has lately accepted, up to the configured limit. No I/O."""

import math

HOLD_S = 2.0
RECOVERY_S = 20.0
"""After HOLD_S without a refusal, the limit grows linearly, by the configured limit in this time."""


class StreamLimit:
    """A refusal takes a round trip to the endpoint, and may then be too late to pass on to the client."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._accepted_count = max_count
        self._refused_at = -math.inf

    def record_refusal(self, open_count: int, now: float) -> None:
        """open_count excludes the refused stream."""
        self._accepted_count, self._refused_at = min(open_count, self.get_count(now)), now

    def get_count(self, now: float) -> int:
        recovered_share = min(max(now - self._refused_at - HOLD_S, 0.0) / RECOVERY_S, 1.0)
        return min(self._accepted_count + int(recovered_share * self._max_count), self._max_count)
