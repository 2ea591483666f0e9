"""The load thresholds of one replica, on which routers and agents must agree."""

import msgspec

from spotmesh.config.service import FleetConfig

BURST_SHARE = 0.25
"""Of the rated streams. Routers exceed those by at most this, and agents by twice this, for resumes."""
MAX_SLOWDOWN_S = 2.0
"""An answer may end this much later than at the rated speed, after a first token at the TTFT target."""
REFUSAL_DEADLINE_S = 0.15
"""After this, a refusal might not reach the client within the promised 200 ms if the worker is busy."""
DELIVERY_MARGIN_S = 0.07
"""Scheduling and transmission delays of a first token, beyond the configured round trip."""
BATCH_S = 0.1
"""An engine is given prompts while it has less prefill work than this, so that its batches stay full.
A queue below it counts as idle, and takes a prompt of any size."""
SHORT_QUEUE_SHARE = 0.3
"""Of the longest prefill wait. ReplicaBounds has the multiples at which each kind of prompt is excluded."""


def meets_deadline(wait_s: float, prefill_s: float, max_delay_s: float, *, is_far: bool) -> bool:
    """Return whether a prompt that queues for wait_s is prefilled within max_delay_s.

    It needs its own time to spare, up to two batches, which leaves the end of a queue to the shortest
    prompts: the cached ones. is_far waives that, since a rejection could come too late for a refusal.
    """
    return wait_s + prefill_s + (0.0 if is_far else min(prefill_s, 2 * BATCH_S)) <= max_delay_s


class ReplicaBounds(msgspec.Struct, frozen=True):
    """Each resource has a limit that routers steer by, and a higher one that the agent enforces.

    Load reports are a round trip old, so workers together overshoot their limit. The gap takes that
    overshoot, the resumes, and the requests that are too old to refuse.
    """

    rated_streams: int
    flex_streams: int
    """Flex requests are admitted up to this: half a standard deviation below the rated streams."""
    eviction_streams: int
    """Flex streams are evicted above this. The gap lets them end by themselves when standard load varies."""
    burst_streams: int
    max_streams: int
    tokens_per_s: float
    prefill_tokens_per_s: float
    short_prefill_wait_s: float
    """Optional moves need a queue below this, and a cache miss one below 1 to 3 times this."""
    max_prefill_wait_s: float
    """It leaves time for one rejection by the farthest replica."""
    max_delay_s: float
    """What the TTFT target leaves for round trips, queueing and prefill."""
    max_total_wait_s: float
    """No admitted request spends longer than this in round trips and queues."""
    max_round_trip_s: float

    @property
    def warm_prefill_wait_s(self) -> float:
        """Warming, and moves from a stalled replica, fill a queue up to this."""
        return 2 * self.short_prefill_wait_s


def _derive_stream_bounds(rated_streams: int) -> dict[str, int]:
    return {
        "rated_streams": rated_streams,
        "flex_streams": max(1, round(rated_streams - 0.5 * rated_streams**0.5)),
        "eviction_streams": round(rated_streams * (1 + BURST_SHARE / 8)),
        "burst_streams": int(rated_streams * (1 + BURST_SHARE)),
        "max_streams": max(int(rated_streams * (1 + 2 * BURST_SHARE)), rated_streams + 1),
    }


def resize_replica_bounds(bounds: ReplicaBounds, rated_streams: int, tokens_per_s: float) -> ReplicaBounds:
    """Return the bounds of a replica with other rated figures. The deadlines are those of the service."""
    return msgspec.structs.replace(bounds, tokens_per_s=tokens_per_s, **_derive_stream_bounds(rated_streams))


def derive_replica_bounds(config: FleetConfig) -> ReplicaBounds:
    round_trips_ms = [value for row in config.round_trip_ms.values() for value in row.values()]
    round_trip_s = max(round_trips_ms, default=0.0) / 1000
    # The longest wait still meets the target from the farthest router. After a rejection, which costs
    # a second round trip, it still keeps the time in queues within the target.
    overhead_s = round_trip_s + max(config.replica.first_token_s, round_trip_s) + DELIVERY_MARGIN_S
    max_wait_s = max(config.ttft_target_s - overhead_s, config.ttft_target_s / 2)
    return ReplicaBounds(
        **_derive_stream_bounds(config.replica.rated_streams),
        tokens_per_s=config.replica.tokens_per_s,
        prefill_tokens_per_s=config.replica.prefill_tokens_per_s,
        short_prefill_wait_s=max_wait_s * SHORT_QUEUE_SHARE,
        max_prefill_wait_s=max_wait_s,
        max_delay_s=config.ttft_target_s - config.replica.first_token_s - DELIVERY_MARGIN_S,
        max_total_wait_s=config.ttft_target_s - DELIVERY_MARGIN_S,
        max_round_trip_s=round_trip_s,
    )
