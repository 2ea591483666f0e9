"""When this worker first refused a request ID, by its own clock. No I/O."""

from collections import OrderedDict

MAX_REFUSAL_COUNT = 8192
"""Several seconds of refusals at a worker's rated load, which covers the delay in Retry-After."""


class RefusalHistory:
    def __init__(self) -> None:
        self._refused_at: OrderedDict[bytes, float] = OrderedDict()

    def record_refusal(self, digest: bytes, now: float) -> None:
        self._refused_at.setdefault(digest, now)
        if len(self._refused_at) > MAX_REFUSAL_COUNT:
            self._refused_at.popitem(last=False)

    def get_age_s(self, digest: bytes, now: float) -> float:
        """Return 0 for a request that is not known to have been refused."""
        return now - self._refused_at.get(digest, now)
