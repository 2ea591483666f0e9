"""Chooses among several routers. Performs no I/O."""

import math
from collections.abc import Sequence, Set

AVOIDANCE_S = 30.0


class RouterPool:
    """Shared by a client's requests, so that only the first ones wait for a router that has failed."""

    def __init__(self, urls: Sequence[str]) -> None:
        """urls are in order of preference."""
        self._failed_at = dict.fromkeys(urls, -math.inf)
        self.unresponsive_urls: set[str] = set()
        """Their last exchange timed out. Asking one costs a timeout, unlike one that refuses connections."""

    def __len__(self) -> int:
        return len(self._failed_at)

    def list_routers(self, now: float) -> list[str]:
        """Return all URLs, with the recent failures last."""
        return sorted(self._failed_at, key=lambda url: max(self._failed_at[url], now - AVOIDANCE_S))

    def choose_router(
        self, now: float, tried_urls: Sequence[str], excluded_urls: Set[str] = frozenset()
    ) -> str:
        """Return the best of the routers that are least often in tried_urls."""
        url = min(
            (each for each in self.list_routers(now) if each not in excluded_urls), key=tried_urls.count
        )
        if self._failed_at[url] > -math.inf:
            # This request is the probe. The others avoid the router until it has succeeded.
            self._failed_at[url] = now
        return url

    def has_alternative(self, url: str, now: float) -> bool:
        """Return whether another router has not failed recently."""
        return any(each != url and now - at > AVOIDANCE_S for each, at in self._failed_at.items())

    def record_failure(self, url: str, now: float) -> None:
        self._failed_at[url] = now

    def record_success(self, url: str) -> None:
        self._failed_at[url] = -math.inf
        self.unresponsive_urls.discard(url)
