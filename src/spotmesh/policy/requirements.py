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
        self.bare_floor = self.floor[0]._replace(replica_count=config.min_ready_replicas)
        self.required = self.floor
        """The floor, and what this pass adds for the demand's geographies."""
        self.resident_shares: list[Requirement] = []
        """For each residency limit, the part of its requirement that is its share of max_replicas."""
        self._preferred = self.floor
        """What the policy's preferred capacity type alone should meet."""
        self._config = config
        self._uses_spot = uses_spot

    @property
    def resident_minimums(self) -> list[Requirement]:
        return [item._replace(replica_count=1) for item in self.resident_shares]

    def launch_missing(
        self, draft: FleetDraft, pools: PoolChoice, demand_replicas: float, preferred: list[Requirement]
    ) -> None:
        """Also set the budget, which applies to every launch but those for the floor itself."""
        config = self._config
        is_floor_binding = demand_replicas < 2 * config.min_ready_replicas * draft.held.mean_units
        balance = self.balance if is_floor_binding else []
        self._preferred = self.required + balance + preferred
        max_cost = config.max_hourly_cost
        budget = math.inf if max_cost is None else max_cost - config.reserved_hourly_cost
        draft.budget = budget
        unmet_minimums = _meet_each(pools, draft, self.resident_minimums)
        draft.budget = math.inf
        if unmet_minimums:
            meet_in_any_pool(pools, draft, self.bare_floor)
            draft.reserve_slots(len(unmet_minimums))
        if max_cost is not None or self.resident_shares:
            self._meet_requirements(draft, pools, self.floor, balance)
        if max_cost is not None:
            draft.budget = budget
            draft.has_removable_fallback = any(
                can_remove_replica(self.floor, draft.held.by_region, draft.topology.region_by_pool[pool])
                for pool in pools.fallback_pools
                if draft.ready_replicas[pool]
            )
        # Only a launch call shows whether a geography sells again, and each call needs a slot.
        draft.reserve_slots(len(_meet_each(pools, draft, self.resident_shares)) - len(unmet_minimums))
        self._meet_requirements(draft, pools, self.required, balance + preferred)

    def can_release(self, draft: FleetDraft, pool: int) -> bool:
        """Return True if no requirement would launch a replica in the stead of one in `pool`."""
        return self._can_remove(draft, pool, self.required, self._preferred)

    def is_needed_by_floor(self, draft: FleetDraft, pool: int) -> bool:
        """Whether the smallest fleet that has the floor and its reserve needs a replica in `pool`."""
        return not self._can_remove(draft, pool, self.floor, self.floor + self.balance)

    def _can_remove(
        self, draft: FleetDraft, pool: int, required: list[Requirement], preferred: list[Requirement]
    ) -> bool:
        held, is_base, region = draft.held, draft.topology.is_base[pool], draft.topology.region_by_pool[pool]
        if not self._uses_spot:
            return can_remove_replica(preferred, held.by_region, region)
        if is_base:
            return can_remove_replica(preferred, held.base_by_region, region)
        return can_remove_replica(required, held.by_region, region)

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


def may_be_met(draft: FleetDraft, requirement: Requirement) -> bool:
    """Whether the requirement has a deficit, and a pool in its regions that may sell."""
    return requirement.get_deficit(draft.held.by_region) > 0 and any(
        region in requirement.regions and draft.may_sell(pool)
        for pool, region in enumerate(draft.topology.region_by_pool)
    )


def _meet_each(pools: PoolChoice, draft: FleetDraft, requirements: list[Requirement]) -> list[Requirement]:
    """Return those that may still be met."""
    for requirement in requirements:
        meet_in_any_pool(pools, draft, requirement)
    return [item for item in requirements if may_be_met(draft, item)]


def meet_in_any_pool(pools: PoolChoice, draft: FleetDraft, requirement: Requirement) -> None:
    """Launch in the base pools, then in the fallback, and last in those that the policy avoids."""
    counts, avoided_pools = draft.held.by_region, draft.avoided_pools
    meet_requirements(draft, [requirement], counts, pools.base_pools, pools.rank)
    meet_requirements(draft, [requirement], counts, pools.fallback_pools, pools.rank)
    draft.avoided_pools = frozenset()
    meet_requirements(draft, [requirement], counts, sorted(avoided_pools), pools.rank)
    draft.avoided_pools = avoided_pools
