"""Keeps slots for the floor's reserve against the loss of a cloud, where max_replicas leaves few to spare.

The floor survives that loss only while the largest cloud holds at most max_replicas minus the floor.
"""

import math
from collections.abc import Callable, Sequence

from spotmesh.config.service import FleetConfig
from spotmesh.policy.draft import FleetDraft
from spotmesh.policy.floor import Requirement, can_remove_replica, count_by_cloud


def get_max_cloud_size(config: FleetConfig, draft: FleetDraft, floor: Requirement) -> float:
    """Return the size at which a cloud leaves the others their share of `floor`, and one slot if possible."""
    spare_count = config.max_replicas - floor.replica_count - 1
    if spare_count >= floor.replica_count:
        return math.inf
    cloud_count = len(_list_clouds(draft, draft.is_selling))
    if cloud_count < 2:
        return math.inf
    if floor.replica_count * cloud_count > config.max_replicas * (cloud_count - 1):
        # These clouds cannot hold the reserve, so those that refuse keep a slot in which to be tried again.
        spare_count = (config.max_replicas - 1) // cloud_count
        cloud_count = len(_list_clouds(draft, draft.may_sell))
    return max(spare_count, math.ceil(floor.replica_count / (cloud_count - 1)))


def free_slots_for_reserve(
    config: FleetConfig, draft: FleetDraft, kept: Sequence[Requirement], min_units: float, max_count: int
) -> None:
    """In a full fleet without the reserve, retire replicas of the largest cloud that the demand can spare.

    `kept` starts with the floor, and has the requirements that take precedence over the reserve.
    """
    topology, ready = draft.topology, draft.ready
    if ready.total < config.max_replicas or draft.retirements or draft.outdated_replicas:
        return
    sizes = count_by_cloud(topology, ready.by_region)
    largest = sizes.index(max(sizes))
    deficit = kept[0].replica_count - (ready.total - sizes[largest])
    max_size = get_max_cloud_size(config, draft, kept[0])
    if deficit <= 0 or all(sizes[cloud] >= max_size for cloud in _list_clouds(draft, draft.is_available)):
        return
    excess_count = sizes[largest] - max_size
    reason = (
        f"frees a slot at max_replicas, because the floor must survive the loss of {topology.clouds[largest]}"
    )
    for pool in sorted(range(len(topology.prices)), key=topology.get_unit_price, reverse=True):
        region = topology.region_by_pool[pool]
        while (
            topology.cloud_by_region[region] == largest
            and len(draft.retirements) < min(deficit, excess_count, max_count)
            and draft.ready_replicas[pool]
            and ready.units - topology.units[pool] >= min_units
            and can_remove_replica(kept, ready.by_region, region)
        ):
            draft.retire_ready(pool, reason)


def _list_clouds(draft: FleetDraft, has_property: Callable[[int], bool]) -> set[int]:
    topology = draft.topology
    return {
        topology.cloud_by_region[region]
        for pool, region in enumerate(topology.region_by_pool)
        if has_property(pool)
    }
