"""Keeps a burst of admissions from taking the CPU time that the open streams need.

The event loop handles every waiting request before the next sends, and an admission costs as much as 20
sends. StreamLimit cannot prevent that: it reacts after several ticks, and streams that began together end
together, which frees room for the next burst.
"""

import math

MAX_SEND_WAIT_S = 0.03
RATE_MARGIN = 2.0
MIN_RATE_PER_S = 200.0
RATE_TIME_CONSTANT_S = 4.0
BURST_DURATION_S = 0.5
"""The budget covers the requests that arrive during a stall of RATE_MARGIN times this duration."""


class AdmissionPacer:
    """A token bucket that refills at a multiple of the recent rate, and is enforced only while sends wait."""

    def __init__(self) -> None:
        self._rate_per_s = 0.0
        self._budget = 0.0
        self._updated_at = -math.inf

    def admit_request(self, now: float, send_wait_s: float) -> bool:
        elapsed_s, self._updated_at = now - self._updated_at, now
        self._rate_per_s *= math.exp(-elapsed_s / RATE_TIME_CONSTANT_S)
        refill_per_s = RATE_MARGIN * self._rate_per_s + MIN_RATE_PER_S
        self._budget = min(self._budget + refill_per_s * elapsed_s, refill_per_s * BURST_DURATION_S)
        if self._budget < 1 and send_wait_s > MAX_SEND_WAIT_S:
            return False
        self._budget = max(0.0, self._budget - 1)
        self._rate_per_s += 1 / RATE_TIME_CONSTANT_S
        return True
