"""When a client tries again after a failure. No I/O."""

import math
from collections.abc import Mapping

FIRST_BACKOFF_S = 0.5
MAX_BACKOFF_S = 8.0
MAX_RETRY_AFTER_S = 60.0
"""These three are the limits of OpenAI's SDKs."""


def parse_retry_after(headers: Mapping[bytes, bytes], name: bytes = b"retry-after") -> float | None:
    """Return the header's value if it is a finite number that is not negative."""
    try:
        value = float(headers.get(name, b""))
    except ValueError:
        return None
    return value if 0 <= value < math.inf else None


def compute_retry_delay(status: int, headers: Mapping[bytes, bytes], retry_count: int) -> float | None:
    """Return how long a client that honors Retry-After waits, or None if it does not retry this failure."""
    is_client_error = 400 <= status < 500 and status not in (408, 409, 429)
    if is_client_error or headers.get(b"x-should-retry") == b"false":
        return None
    delay_ms = parse_retry_after(headers, b"retry-after-ms")
    delay_s = parse_retry_after(headers) if delay_ms is None else delay_ms / 1000
    if delay_s is None:
        return min(FIRST_BACKOFF_S * 2.0**retry_count, MAX_BACKOFF_S)
    return min(delay_s, MAX_RETRY_AFTER_S)
