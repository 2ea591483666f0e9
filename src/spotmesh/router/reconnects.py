"""Limits how many refusals close their connection.

A refusal frees its connection at once, while a stream holds one for seconds. So a client's pool always has an
idle connection to a worker that refuses, and opens none to the workers with room. Closing it ends that.

If no worker has room, the clients come back, and each close only costs a handshake. So the limit is a budget
of new connections: it rises while the clients go elsewhere, and falls to zero while many connect anyway.
"""

ACCEPTS_PER_UPDATE = 50
"""At 10 updates per second, these take about 5% of a core."""


class ReconnectLimiter:
    def __init__(self, *, has_tls: bool) -> None:
        # With TLS, the handshakes would delay a slow worker's refusals by seconds (journal/slow-worker.md).
        self._accept_budget = self._limit = 0 if has_tls else ACCEPTS_PER_UPDATE
        self._close_count = 0
        self._accept_count = 0

    def record_accept(self) -> None:
        self._accept_count += 1

    def acquire_close(self) -> bool:
        if self._close_count >= self._limit:
            return False
        self._close_count += 1
        return True

    def update_limit(self) -> None:
        self._limit = self._accept_budget + self._close_count - self._accept_count
        self._close_count = self._accept_count = 0
