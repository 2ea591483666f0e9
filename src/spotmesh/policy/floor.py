"""Minimum replica counts over sets of regions, which every policy obeys.

The floor is one requirement over all regions, plus one per cloud over the regions outside that cloud.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from spotmesh.config.service import FleetConfig
from spotmesh.policy.draft import FleetDraft, PoolRank
from spotmesh.policy.topology import Topology

FLOOR_SLACK_SHARE = 0.025
"""Covers machines that fail to load or crash while the fleet is at its floor."""


class Shortfall(NamedTuple):
    """What a requirement lacks. A surplus of one count does not make up for the other."""

    replica_count: int = 0
    region_count: int = 0


class Requirement(NamedTuple):
    regions: frozenset[int]
    replica_count: int
    region_count: int
    reason: str

    def get_shortfall(self, counts_by_region: Sequence[int]) -> Shortfall:
        counts = [counts_by_region[region] for region in self.regions if counts_by_region[region] > 0]
        return Shortfall(max(self.replica_count - sum(counts), 0), max(self.region_count - len(counts), 0))

    def get_deficit(self, counts_by_region: Sequence[int]) -> int:
        """Return how many more replicas would meet the requirement."""
        return max(self.get_shortfall(counts_by_region))

    def get_useful_regions(self, counts_by_region: Sequence[int]) -> Iterable[int]:
        """Return the regions in which one more replica helps to meet the requirement."""
        counts = [counts_by_region[region] for region in self.regions]
        if sum(counts) < self.replica_count:
            return self.regions
        if len(counts) - counts.count(0) < self.region_count:
            return [region for region in self.regions if not counts_by_region[region]]
        return ()


def build_floor_requirements(config: FleetConfig, topology: Topology) -> list[Requirement]:
    """Return the floor itself first, then what lets it survive the loss of each cloud."""
    floor = config.min_ready_replicas
    region_count = min(config.min_regions, floor)
    all_regions = frozenset(range(len(topology.regions)))
    replica_count = _get_replica_count(config)
    reason = f"floor: {floor} ready across {region_count} regions"
    requirements = [Requirement(all_regions, replica_count, min(region_count, len(all_regions)), reason)]
    for cloud, name in enumerate(topology.clouds):
        regions = frozenset(region for region in all_regions if topology.cloud_by_region[region] != cloud)
        if regions:
            reason = f"floor: {floor} ready must survive the loss of {name}"
            requirements.append(Requirement(regions, replica_count, min(region_count, len(regions)), reason))
    return requirements


def build_balance_requirements(config: FleetConfig, topology: Topology) -> list[Requirement]:
    """Return each cloud's equal share of the floor. Without it, two clouds would each keep a whole floor."""
    cloud_count = len(topology.clouds)
    if cloud_count < 3:
        return []
    return [
        Requirement(
            frozenset(region for region, index in enumerate(topology.cloud_by_region) if index == cloud),
            _get_replica_count(config) // (cloud_count - 1),
            0,
            "floor: spreading it over all clouds takes the fewest replicas",
        )
        for cloud in range(cloud_count)
    ]


def get_floor_size(config: FleetConfig, topology: Topology) -> int:
    """Return the size of the smallest fleet that has the floor's count after the loss of any cloud."""
    replica_count, cloud_count = _get_replica_count(config), len(topology.clouds)
    return replica_count + (math.ceil(replica_count / (cloud_count - 1)) if cloud_count > 1 else 0)


def _get_replica_count(config: FleetConfig) -> int:
    return config.min_ready_replicas + int(FLOOR_SLACK_SHARE * config.min_ready_replicas)


def meet_requirements(
    draft: FleetDraft,
    requirements: Sequence[Requirement],
    counts_by_region: Sequence[int],
    pools: Iterable[int],
    rank: PoolRank,
    max_cloud_size: float = math.inf,
) -> None:
    """Launch in `pools` until `counts_by_region`, a live view of `draft.held`, meets `requirements`.

    Filling the smallest cloud first gives the smallest fleet that survives the loss of any cloud.
    """
    topology = draft.topology
    while requirements := [item for item in requirements if item.get_deficit(counts_by_region)]:
        reasons = {
            region: requirement.reason
            for requirement in reversed(requirements)
            for region in requirement.get_useful_regions(counts_by_region)
        }
        cloud_sizes = count_by_cloud(topology, counts_by_region)
        free_counts = [max_cloud_size - cloud_sizes[cloud] for cloud in topology.cloud_by_region]
        candidates = [
            pool
            for pool in pools
            if (region := topology.region_by_pool[pool]) in reasons
            and free_counts[region] > 0
            and draft.is_open(pool)
        ]
        if not candidates:
            return
        lacks_regions = any(
            sum(counts_by_region[region] > 0 for region in item.regions) < item.region_count
            for item in requirements
        )
        priorities = [
            (lacks_regions and count > 0, cloud_sizes[topology.cloud_by_region[region]])
            for region, count in enumerate(counts_by_region)
        ]
        best_priority = min(priorities[topology.region_by_pool[pool]] for pool in candidates)
        best_pools = [
            pool for pool in candidates if priorities[topology.region_by_pool[pool]] == best_priority
        ]
        # A batch this small relative to every deficit cannot take a cloud beyond its share.
        deficit = min(item.get_deficit(counts_by_region) for item in requirements)
        count = 1 if lacks_regions else max(deficit // (2 * len(topology.clouds)), 1)
        region = topology.region_by_pool[best_pools[0]]
        draft.launch_replicas(int(min(count, free_counts[region])), best_pools, rank, reasons[region])


def count_by_cloud(topology: Topology, counts_by_region: Sequence[int]) -> list[int]:
    counts = [0] * len(topology.clouds)
    for region, count in enumerate(counts_by_region):
        counts[topology.cloud_by_region[region]] += count
    return counts


def get_shortfalls(requirements: Sequence[Requirement], counts_by_region: Sequence[int]) -> list[Shortfall]:
    return [requirement.get_shortfall(counts_by_region) for requirement in requirements]


def can_remove_replica(
    requirements: Sequence[Requirement],
    counts_by_region: Sequence[int],
    region: int,
    allowed_shortfalls: Sequence[Shortfall] | None = None,
) -> bool:
    """Return True unless one replica less in `region` increases a shortfall beyond `allowed_shortfalls`.

    A shortfall that the removal leaves unchanged, such as another region being empty, does not prevent it.
    """
    reduced_counts = list(counts_by_region)
    reduced_counts[region] -= 1
    for index, requirement in enumerate(requirements):
        if region in requirement.regions and any(shortfall := requirement.get_shortfall(reduced_counts)):
            current = requirement.get_shortfall(counts_by_region)
            allowed = allowed_shortfalls[index] if allowed_shortfalls else Shortfall()
            if any(count > max(limits) for count, *limits in zip(shortfall, current, allowed, strict=True)):
                return False
    return True
