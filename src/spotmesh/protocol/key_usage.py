"""The messages by which routers and their workers share the usage of keys with limits per minute."""

import msgspec


class KeyUsage(msgspec.Struct, array_like=True, gc=False):
    """Since the sender's previous message. A limit of 0 is none."""

    requests_per_minute: int
    tokens_per_minute: int
    attempt_count: int = 0
    request_count: int = 0
    token_count: float = 0.0
    """Negative if reservations were larger than the answers."""


class KeyLevel(msgspec.Struct, array_like=True, gc=False):
    requests_per_minute: int
    tokens_per_minute: int
    remaining_requests: float
    remaining_tokens: float
    attempts_per_s: float
    """At all routers."""
    measured_at: float
    """On the monotonic clock of the sender's host."""


class KeyUsages(msgspec.Struct, tag=True):
    usages: dict[int, KeyUsage]
    """By key ID."""


class KeyLevels(msgspec.Struct, tag=True):
    levels: dict[int, KeyLevel]
    is_snapshot: bool = False
    """The keys that it omits have their whole limits."""
