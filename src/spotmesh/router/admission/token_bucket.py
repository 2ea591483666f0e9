"""A token bucket for admissions, whose rate changes with every tick."""

import math

from spotmesh.runtime.token_bucket import TokenBucket


class AdmissionCredit(TokenBucket):
    """Only set_rate() limits the credit, so it keeps accruing while a tick is late."""

    def __init__(self, reserve_s: float) -> None:
        """Pressure rises as the credit falls below what accrues in reserve_s."""
        super().__init__(tokens_per_s=math.inf, capacity=math.inf)
        self._reserve_s = reserve_s

    def get_pressure(self, now: float) -> float:
        """Return 0 with ample credit, and 1 with none."""
        if (rate := self.tokens_per_s) == math.inf:
            return 0.0
        credit = self.get_token_count(now)
        return max(0.0, 1 - credit / (self._reserve_s * rate)) if credit > 0 and rate else 1.0
