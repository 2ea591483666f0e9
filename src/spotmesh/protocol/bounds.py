"""The load thresholds of one replica, on which routers and agents must agree."""

import msgspec

from spotmesh.config.service import FleetConfig


class ReplicaBounds(msgspec.Struct, frozen=True):
    """Each resource has a target that routers steer by, and higher bounds that the agent enforces.

    Load reports are a round trip old, so workers together overshoot a target. Credit bounds that overshoot,
    and what lies between the credit bound and the hard bound is slack for resumes.
    """

    rated_streams: int
    target_streams: int
    credit_streams: int
    max_streams: int
    prefill_tokens_per_s: float
    target_prefill_wait_s: float
    credit_prefill_wait_s: float
    max_prefill_wait_s: float


def derive_replica_bounds(config: FleetConfig) -> ReplicaBounds:
    rated_streams = config.replica.rated_streams
    max_wait_s = max(config.ttft_target_s - config.replica.first_token_s, config.ttft_target_s / 2)
    return ReplicaBounds(
        rated_streams=rated_streams,
        # Streams share the engine, so 6% more of them make a 30 s answer 2 s late.
        target_streams=int(rated_streams * 1.06),
        credit_streams=int(rated_streams * 1.25),
        max_streams=max(int(rated_streams * 1.5), rated_streams + 1),
        prefill_tokens_per_s=config.replica.prefill_tokens_per_s,
        # The rest of the TTFT target covers the round trip, the request's own prefill and the overshoot.
        target_prefill_wait_s=max_wait_s * 0.45,
        credit_prefill_wait_s=max_wait_s * 0.85,
        max_prefill_wait_s=max_wait_s,
    )
