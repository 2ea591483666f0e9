"""The load thresholds of one replica, on which routers and agents must agree."""

import msgspec

from spotmesh.config.service import FleetConfig

TARGET_UTILIZATION = 1.06
"""Streams share the engine, so 6% more of them make a 30 s answer 2 s late."""
REJECTION_DEADLINE_S = 0.11
"""A rejection that returns this soon after admission leaves time for another replica or for a refusal."""
MAX_SPARE_S = 0.2
DELIVERY_MARGIN_S = 0.07
"""Scheduling and transmission delays of a first token, beyond the configured round trip."""


def meets_deadline(wait_s: float, prefill_s: float, max_delay_s: float, *, is_far: bool) -> bool:
    """Return whether a prompt that queues for wait_s is prefilled within max_delay_s.

    It needs its own time to spare, which leaves the end of a queue to the shortest prompts: the cached ones.
    is_far waives that, since a rejection could come too late for a refusal.
    """
    return wait_s + prefill_s + (0.0 if is_far else min(prefill_s, MAX_SPARE_S)) <= max_delay_s


class ReplicaBounds(msgspec.Struct, frozen=True):
    """Each resource has a target that routers steer by, and higher bounds that the agent enforces.

    Load reports are a round trip old, so workers together overshoot a target. Credit bounds that overshoot,
    and what lies between the credit bound and the hard bound is slack for resumes.
    """

    rated_streams: int
    flex_streams: int
    """Flex requests are admitted up to this: half a standard deviation below the rated streams."""
    eviction_streams: int
    """Flex streams are evicted above this. The gap lets them end by themselves when standard load varies."""
    unevictable_streams: int
    """Flex requests without output cannot be evicted. This many leave standard requests all their credit."""
    target_streams: int
    credit_streams: int
    max_streams: int
    tokens_per_s: float
    prefill_tokens_per_s: float
    idle_prefill_wait_s: float
    """A queue this short takes a prompt of any size, or the largest prompts could never run."""
    target_prefill_wait_s: float
    spare_prefill_wait_s: float
    """Routers warm a successor up to this: enough to keep its prefill busy between two load reports."""
    warm_prefill_wait_s: float
    placement_prefill_wait_s: float
    """A conversation that is not cached joins a shorter queue. The rest is for cached turns."""
    unreserved_prefill_wait_s: float
    """What a prompt without credit can expect: the hard bound less the half of the credit that is granted."""
    credit_prefill_wait_s: float
    max_prefill_wait_s: float
    max_delay_s: float
    """What the TTFT target leaves for round trips, queueing and prefill."""
    max_total_wait_s: float
    """No admitted request spends longer than this in round trips and queues."""
    max_round_trip_s: float

    @property
    def reserves_prefill(self) -> bool:
        """Whether prompts must leave room for other workers' credit, which only far workers depend on."""
        return self.max_round_trip_s > REJECTION_DEADLINE_S


def _derive_stream_bounds(rated_streams: int) -> dict[str, int]:
    target_streams, credit_streams = int(rated_streams * TARGET_UTILIZATION), int(rated_streams * 1.25)
    return {
        "rated_streams": rated_streams,
        "flex_streams": max(1, round(rated_streams - 0.5 * rated_streams**0.5)),
        "eviction_streams": (rated_streams + target_streams + 1) // 2,
        "unevictable_streams": credit_streams - target_streams,
        "target_streams": target_streams,
        "credit_streams": credit_streams,
        "max_streams": max(int(rated_streams * 1.5), rated_streams + 1),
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
    credit_wait_s = max_wait_s * 0.85
    return ReplicaBounds(
        **_derive_stream_bounds(config.replica.rated_streams),
        tokens_per_s=config.replica.tokens_per_s,
        prefill_tokens_per_s=config.replica.prefill_tokens_per_s,
        idle_prefill_wait_s=max_wait_s * 0.1,
        # The rest of the TTFT target covers the request's own prefill and the overshoot.
        target_prefill_wait_s=max_wait_s * 0.45,
        spare_prefill_wait_s=max_wait_s * 0.3,
        warm_prefill_wait_s=max_wait_s * 0.6,
        placement_prefill_wait_s=max_wait_s * 0.8,
        unreserved_prefill_wait_s=max_wait_s - credit_wait_s / 2,
        credit_prefill_wait_s=credit_wait_s,
        max_prefill_wait_s=max_wait_s,
        max_delay_s=config.ttft_target_s - config.replica.first_token_s - DELIVERY_MARGIN_S,
        max_total_wait_s=config.ttft_target_s - DELIVERY_MARGIN_S,
        max_round_trip_s=round_trip_s,
    )
