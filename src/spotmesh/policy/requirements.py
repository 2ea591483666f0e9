"""What the fleet must have in which regions, and the launches that provide it."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from spotmesh.config.service import FleetConfig
from spotmesh.policy.cloud_reserve import get_max_cloud_size
from spotmesh.policy.draft import FleetDraft, PoolRank
from spotmesh.policy.floor import (
    Requirement,
    build_balance_requirements,
    build_floor_requirements,
    can_remove_replica,
    meet_requirements,
)
from spotmesh.policy.topology import Topology


class PoolChoice(NamedTuple):
    """Where a policy launches in one pass."""

    base_pools: Sequence[int]
    fallback_pools: Sequence[int]
    rank: PoolRank


class FleetRequirements:
    def __init__(self, config: FleetConfig, topology: Topology, *, uses_spot: bool) -> None:
        self.floor = build_floor_requirements(config, topology)
        self.balance = build_balance_requirements(config, topology)
        self.required = self.floor
        """The floor, and what this pass adds for the demand's geographies."""
        self._preferred = self.floor
        """What the policy's preferred capacity type alone should meet."""
        self._config = config
        self._uses_spot = uses_spot

    def launch_missing(
        self, draft: FleetDraft, pools: PoolChoice, demand_replicas: float, preferred: list[Requirement]
    ) -> None:
        """Also set the budget, which applies to every launch but those for the floor itself."""
        config = self._config
        is_floor_binding = demand_replicas < 2 * config.min_ready_replicas * draft.held.mean_units
        balance = self.balance if is_floor_binding else []
        self._preferred = self.required + balance + preferred
        if config.max_hourly_cost is not None:
            self._meet_requirements(draft, pools, self.floor, balance)
            draft.budget = config.max_hourly_cost - config.reserved_hourly_cost
            draft.has_removable_fallback = any(
                can_remove_replica(self.floor, draft.held.by_region, draft.topology.region_by_pool[pool])
                for pool in pools.fallback_pools
                if draft.ready_replicas[pool]
            )
        self._meet_requirements(draft, pools, self.required, balance + preferred)

    def can_release(self, draft: FleetDraft, pool: int) -> bool:
        """Return True if no requirement would launch a replica in the stead of one in `pool`."""
        held, is_base, region = draft.held, draft.topology.is_base[pool], draft.topology.region_by_pool[pool]
        if is_base != self._uses_spot:
            return can_remove_replica(self.required, held.by_region, region)
        return can_remove_replica(self._preferred, held.base_by_region if is_base else held.by_region, region)

    def _meet_requirements(
        self, draft: FleetDraft, pools: PoolChoice, required: list[Requirement], preferred: list[Requirement]
    ) -> None:
        held, (base_pools, fallback_pools, rank) = draft.held, pools
        if not self._uses_spot:
            meet_requirements(
                draft, required + preferred, held.by_region, [*base_pools, *fallback_pools], rank
            )
            return
        # Base pools alone should meet the floor, so that on-demand bought for the floor is replaced too.
        max_cloud_size = get_max_cloud_size(self._config, draft, self.floor[0])
        meet_requirements(draft, required + preferred, held.base_by_region, base_pools, rank, max_cloud_size)
        meet_requirements(draft, required, held.by_region, fallback_pools, rank, max_cloud_size)
        if draft.avoided_pools or max_cloud_size < math.inf:
            meet_in_any_pool(pools, draft, self.floor[0])


def meet_in_any_pool(pools: PoolChoice, draft: FleetDraft, requirement: Requirement) -> None:
    """Launch in the base pools, then in the fallback, and last in those that the policy avoids."""
    counts, avoided_pools = draft.held.by_region, draft.avoided_pools
    meet_requirements(draft, [requirement], counts, pools.base_pools, pools.rank)
    meet_requirements(draft, [requirement], counts, pools.fallback_pools, pools.rank)
    draft.avoided_pools = frozenset()
    meet_requirements(draft, [requirement], counts, sorted(avoided_pools), pools.rank)
    draft.avoided_pools = avoided_pools
