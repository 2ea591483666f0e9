"""How full a worker's replicas are as a whole. No I/O."""

from spotmesh.router.replicas.load import NO_NOTICE, ReplicaLoad

SLOW_RELATIVE_SPEED = 0.8
"""Above this share of the fast replicas' speed, a difference may be noise."""


def update_relative_speeds(loads: list[ReplicaLoad]) -> None:
    """Compare with the fast replicas, so that a wrong rated figure makes none look slow."""
    fast_speed = min(1.0, sorted([load.speed for load in loads])[len(loads) * 9 // 10])
    for load in loads:
        is_slow = load.speed < SLOW_RELATIVE_SPEED * fast_speed
        load.relative_speed = max(0.01, load.speed / fast_speed) if is_slow else 1.0


def update_excess_stalls(loads: list[ReplicaLoad]) -> None:
    """Compare with the median, so that no conversation moves for stalls of this worker or of most agents."""
    median_s = sorted([load.recent_silence_s for load in loads])[(len(loads) - 1) // 2]
    for load in loads:
        load.excess_stall_s = max(0.0, load.recent_silence_s - median_s)


def compute_quartile_wait_s(loads: list[ReplicaLoad]) -> float:
    """Return the lower quartile: while some replicas are free, long queues on others are no shortage."""
    return sorted([load.prefill_wait_s for load in loads])[len(loads) // 4]


def can_absorb_handovers(loads: list[ReplicaLoad]) -> bool:
    """Return whether the replicas without a notice have the slack to continue all streams."""
    lasting_loads = [load for load in loads if load.remaining_s == NO_NOTICE]
    max_count = sum([load.bounds.burst_streams for load in lasting_loads])
    max_tokens = sum([load.memory_capacity_tokens for load in lasting_loads])
    return (
        sum([load.stream_count for load in loads]) < max_count
        and sum([load.memory_tokens for load in loads]) < max_tokens
    )


def compute_stream_utilization(loads: list[ReplicaLoad]) -> float:
    """Return standard streams over rated streams.

    A slow replica counts in proportion to its speed, and full KV memory as the rated streams.
    """
    stream_count = usable_count = 0.0
    for load in [load for load in loads if load.remaining_s == NO_NOTICE] or loads:
        # What a slow replica or a request with many choices adds beyond this takes no room from the others.
        bounds, is_slow = load.bounds, load.relative_speed < 1
        stream_count += min(
            max(load.stream_count, min(1.0, load.memory_utilization) * bounds.rated_streams),
            bounds.rated_streams * load.relative_speed if is_slow else bounds.burst_streams,
        )
        usable_count += bounds.rated_streams * load.relative_speed
    return stream_count / usable_count if usable_count else 0.0
