"""What an API key has left of its limits per minute. No I/O.

Every worker and every supervisor has a copy. Workers report their usage to their supervisor, supervisors pass
it to each other, and each returns the resulting levels to its workers. No process owns a part of a limit, so
none has to be reclaimed when it dies. journal/decisions/rate-limits.md has the alternatives.
"""

import math

from spotmesh.protocol.key_usage import KeyUsage
from spotmesh.runtime.token_bucket import TokenBucket

SYNC_INTERVAL_S = 0.1
URGENT_SYNC_INTERVAL_S = 0.02
"""A process passes usage on within one of these. At the second, messages take 4% of a router's CPU time."""
URGENT_SHARE = 0.01
ATTEMPT_MEMORY_S = 1.0


def is_urgent(usage: KeyUsage) -> bool:
    """Return whether the other copies would be wrong by over URGENT_SHARE of a limit without usage."""
    return (
        usage.request_count > URGENT_SHARE * usage.requests_per_minute > 0
        or usage.token_count > URGENT_SHARE * usage.tokens_per_minute > 0
    )


def get_sync_interval_s(usages: dict[int, KeyUsage]) -> float:
    return URGENT_SYNC_INTERVAL_S if any(map(is_urgent, usages.values())) else SYNC_INTERVAL_S


def _create_bucket(limit: int) -> TokenBucket:
    return TokenBucket(limit / 60, limit) if limit else TokenBucket(math.inf, math.inf)


class Allowance:
    """A bucket holds one minute's limit. Usage beyond it is a debt, so the average is exact."""

    def __init__(self, requests_per_minute: int, tokens_per_minute: int) -> None:
        self.limits = requests_per_minute, tokens_per_minute
        self.requests = _create_bucket(requests_per_minute)
        self.tokens = _create_bucket(tokens_per_minute)
        self._attempts_per_s = self._attempted_at = 0.0
        self._excesses: tuple[TokenBucket | None, ...] = (None, None)
        """Each has a debt of the usage that a lowered limit did not take over."""

    def set_limits(self, requests_per_minute: int, tokens_per_minute: int, now: float) -> None:
        """What was used stays used, but a lowered limit takes no longer to refill than the old one would.

        The excess counts again if the limit rises, as it does with each message while routers disagree.
        """
        old_states = zip(self.limits, (self.requests, self.tokens), self._excesses, strict=True)
        self.limits = requests_per_minute, tokens_per_minute
        self.requests, self.tokens = buckets = tuple(map(_create_bucket, self.limits))
        excesses: list[TokenBucket | None] = []
        for (old_limit, old_bucket, old_excess), limit, bucket in zip(
            old_states, self.limits, buckets, strict=True
        ):
            used_count = old_limit - old_bucket.get_token_count(now) if old_limit else 0.0
            excess = None
            if 0 < limit < old_limit:
                excess = TokenBucket((old_limit - limit) / 60, 0)
                kept_count = max(min(used_count, limit), used_count * limit / old_limit)
                excess.borrow_tokens(used_count - kept_count, now)
                used_count = kept_count
            elif old_excess and limit == old_limit:
                excess = old_excess
            elif old_excess:
                used_count -= old_excess.get_token_count(now)
            bucket.borrow_tokens(used_count, now)
            excesses.append(excess)
        self._excesses = tuple(excesses)

    def add_attempts(self, count: int, now: float) -> float:
        """Return the recent attempts per second."""
        decay = math.exp((self._attempted_at - now) / ATTEMPT_MEMORY_S)
        self._attempts_per_s, self._attempted_at = (
            self._attempts_per_s * decay + count / ATTEMPT_MEMORY_S,
            now,
        )
        return self._attempts_per_s

    def is_full(self, now: float) -> bool:
        levels = self.requests.get_token_count(now), self.tokens.get_token_count(now)
        return levels[0] >= self.limits[0] and levels[1] >= self.limits[1]
