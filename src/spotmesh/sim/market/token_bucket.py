"""API rate limits."""

import math


class TokenBucket:
    def __init__(self, tokens_per_s: float, burst: float) -> None:
        self._tokens_per_s = tokens_per_s
        self._burst = burst
        self._token_count = burst
        self._updated_at = -math.inf

    def take_token(self, now: float) -> bool:
        self._token_count = min(
            self._burst, self._token_count + (now - self._updated_at) * self._tokens_per_s
        )
        self._updated_at = now
        if self._token_count < 1 - 1e-9:
            return False
        self._token_count -= 1
        return True
