"""Counts of replicas by region, and what the floor lacks of them."""

from collections import Counter
from collections.abc import Iterable

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Replica


def count_durable_replicas(replicas: Iterable[Replica]) -> Counter[str]:
    """Count, by region, those that are not under notice."""
    return Counter(replica.offering.region for replica in replicas if replica.notice_deadline is None)


def get_region_deficit(config: FleetConfig, counts: Counter[str]) -> int:
    return max(min(config.min_regions, config.min_ready_replicas) - len(counts), 0)


def get_floor_deficit(config: FleetConfig, counts: Counter[str]) -> int:
    return max(config.min_ready_replicas - counts.total(), get_region_deficit(config, counts))
