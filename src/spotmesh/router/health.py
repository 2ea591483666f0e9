"""Judges replicas by token progress. Times are sums of ticks, so a paused worker blames no replica."""

import statistics
from collections.abc import Collection

from spotmesh.router.replica_link import ReplicaLink

SILENCE_TIMEOUT_S = 0.65
"""Two missed heartbeats. With the round trip, this is below the lifetime of credit."""
SILENCE_EVACUATION_S = 1.1
AGENT_LINK_TIMEOUT_S = ReplicaLink.heartbeat_interval_s * (ReplicaLink.max_silent_intervals + 1)
"""By this time an agent has closed the link of a silent worker."""
STALLED_SPEED = 0.1
SLOW_RELATIVE_SPEED = 0.7
"""Relative to the median, so that a wrong rated figure or a fleet-wide slowdown ejects nothing."""
EVACUATION_LOST_S = 0.6
"""Streams move once they have lost this much time on an ejected replica; a shorter pause costs no prefill."""
MAX_EJECTED_SHARE = 1 / 3
MAX_CONSECUTIVE_FAILURES = 3
FAILURE_PENALTY_S = 2.0


def record_failure(link: ReplicaLink) -> None:
    """Count an engine failure. After its penalty, a replica is tried again until the next failure."""
    link.failure_count += 1
    if link.failure_count >= MAX_CONSECUTIVE_FAILURES:
        link.penalty_s = FAILURE_PENALTY_S


def is_stalled(link: ReplicaLink) -> bool:
    return link.silent_s > SILENCE_TIMEOUT_S or link.speed < STALLED_SPEED


def update_ejections(links: Collection[ReplicaLink], interval_s: float) -> None:
    """Set is_ejected and lost_s. A silent or stalled replica is always ejected, others only up to a bound."""
    median_speed = statistics.median_high([link.speed for link in links] or [1.0])
    slow_speed = SLOW_RELATIVE_SPEED * min(1.0, median_speed)
    suspects = []
    for link in links:
        link.silent_s += interval_s
        link.is_ejected = is_stalled(link)
        if link.penalty_s > 0:
            link.penalty_s -= interval_s
        if link.is_ejected:
            link.lost_s += interval_s
        elif link.speed < slow_speed or link.penalty_s > 0:
            suspects.append(link)
        else:
            link.lost_s = 0.0
    suspects.sort(key=lambda link: (-link.failure_count, link.speed))
    for link in suspects[: min(len(links) - 1, max(1, int(len(links) * MAX_EJECTED_SHARE)))]:
        link.is_ejected = True
        if link.speed < slow_speed:
            link.lost_s += interval_s * (1 - link.speed)


def requires_evacuation(link: ReplicaLink) -> bool:
    return link.is_ejected and (link.lost_s > EVACUATION_LOST_S or link.silent_s > SILENCE_EVACUATION_S)
