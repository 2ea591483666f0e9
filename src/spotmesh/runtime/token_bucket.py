"""The rate limiter of every role. Callers pass the time."""

import math


class TokenBucket:
    """It starts full. With an infinite rate it stays full."""

    def __init__(self, tokens_per_s: float, capacity: float) -> None:
        self.tokens_per_s = tokens_per_s
        self._capacity = self._token_count = capacity
        self._updated_at = -math.inf

    def get_token_count(self, now: float) -> float:
        # Infinite terms can make the count NaN, which fails the comparison.
        count = self._token_count + (now - self._updated_at) * self.tokens_per_s
        return count if count < self._capacity and self.tokens_per_s < math.inf else self._capacity

    def take_token(self, now: float) -> bool:
        """Return False, and take nothing, if there is no whole token. Rounding errors do not count."""
        self._token_count, self._updated_at = self.get_token_count(now), now
        is_available = self._token_count >= 1 - 1e-9
        self._token_count -= is_available
        return is_available

    def borrow_token(self, count: float = 1) -> None:
        """Take tokens at the time of the last update, even if that leaves a debt."""
        self._token_count -= count

    def borrow_tokens(self, count: float, now: float) -> float:
        """Take count tokens even if that leaves a debt, and return the rest. count may be negative."""
        self._token_count, self._updated_at = self.get_token_count(now) - count, now
        return self._token_count

    def set_rate(self, tokens_per_s: float, max_token_count: float, now: float) -> None:
        """Also discard the tokens above max_token_count."""
        self._token_count = min(self.get_token_count(now), max_token_count)
        self.tokens_per_s, self._updated_at = tokens_per_s, now
