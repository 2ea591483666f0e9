"""A token bucket for admissions, whose rate changes with every tick."""

import math


class AdmissionCredit:
    def __init__(self, reserve_s: float) -> None:
        """Pressure rises as the credit falls below what accrues in reserve_s."""
        self._reserve_s = reserve_s
        self._rate = math.inf
        self._credit = 0.0
        self._updated_at = 0.0

    def set_rate(self, rate: float, max_credit: float, now: float) -> None:
        credit = math.inf if self._rate == math.inf else self._get_credit(now)
        self._rate, self._credit, self._updated_at = rate, min(credit, max_credit), now

    def consume_credit(self) -> None:
        self._credit -= 1

    def get_pressure(self, now: float) -> float:
        """Return 0 with ample credit, and 1 with none."""
        if self._rate == math.inf:
            return 0.0
        credit = self._get_credit(now)
        return max(0.0, 1 - credit / (self._reserve_s * self._rate)) if credit > 0 and self._rate else 1.0

    def _get_credit(self, now: float) -> float:
        return self._credit + self._rate * (now - self._updated_at)
