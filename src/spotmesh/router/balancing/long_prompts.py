"""Keeps some replicas free of the prompts that close a replica to all other requests. No I/O."""

import math
import zlib

from spotmesh.router.balancing.sampling import SAMPLE_SIZE
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import NO_NOTICE


def _get_rank(link: ReplicaLink) -> tuple[bool, bool, int]:
    load = link.load
    return load.remaining_s != NO_NOTICE, load.relative_speed < 1, zlib.crc32(link.entry.slot_id.encode())


def assign_prefill_limits(links: list[ReplicaLink], stream_utilization: float) -> None:
    """All workers choose the same replicas, since they learn of each other's requests too late.

    One replica per sample takes no prompt that alone exceeds the TTFT target. A long flex prompt is not
    evicted before its first token, so it may use only half of the replicas that standard streams do not need.
    """
    standard_count = len(links) - len(links) // SAMPLE_SIZE
    flex_count = max(1, round(len(links) * (1 - stream_utilization) / 2))
    for index, link in enumerate(sorted(links, key=_get_rank)):
        load, bounds = link.load, link.load.bounds
        load.max_prefill_s = math.inf if index < standard_count else bounds.max_delay_s
        load.max_flex_prefill_s = math.inf if index < flex_count else 1.5 * bounds.short_prefill_wait_s
