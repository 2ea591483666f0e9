"""Frees and keeps slots at max_replicas, and in full reservations. See precedence.py."""

import math
from collections.abc import Callable

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Replica, Retire, Snapshot
from spotmesh.policy.draft import FleetDraft
from spotmesh.policy.floor import Requirement, can_remove_replica, count_by_cloud
from spotmesh.policy.precedence import Guarantee
from spotmesh.policy.requirements import FleetRequirements, may_be_met
from spotmesh.policy.topology import Topology, can_buy_machines

FULL_FLEET_DELAY_S = 5.0
"""A fleet frees slots for the floor once it has been full for this long. A refusal may free one sooner."""


def _count_reserved_replicas(snapshot: Snapshot) -> int:
    return sum(item.state == "ready" for item in snapshot.replicas if item.offering.reservation_id)


class SlotKeeper:
    def __init__(self, config: FleetConfig, topology: Topology, requirements: FleetRequirements) -> None:
        self._config = config
        self._topology = topology
        self._requirements = requirements
        self._floor = requirements.floor
        self._region_floor = self._floor[0]._replace(replica_count=0)
        self.reserves_region_slots = False
        """Slots were freed for the regions that the floor lacks, and stay free until those have replicas."""
        self._full_since: float | None = None
        self._reserved_count_before_retirement = 0
        """The ready replicas in reservations when a replacement last retired one."""

    def use_reserved_slots(
        self, draft: FleetDraft, meet_requirement: Callable[[FleetDraft, Requirement], None]
    ) -> None:
        if self.reserves_region_slots:
            meet_requirement(draft, self._region_floor)
            draft.reserve_slots(self._region_floor.get_deficit(draft.held.by_region))
            if not draft.starting_replicas and not draft.has_unanswered_launches:
                regions = self._list_blocked_regions(draft)
                count = sum(draft.held.by_region[region] for region in regions) + bool(regions)
                reason = "floor: an outdated replica needs a successor in its region"
                meet_requirement(draft, Requirement(regions, count, 0, reason))
            lacks_region = self._region_floor.get_deficit(draft.ready.by_region) > 0
            self.reserves_region_slots = lacks_region or bool(draft.outdated_replicas)

    def _list_blocked_regions(self, draft: FleetDraft) -> frozenset[int]:
        """If the floor is met only with every outdated replica, return those of their regions that sell."""
        counts, regions = draft.ready.by_region, self._topology.region_by_pool
        outdated_regions = {regions[pool] for pool, _ in draft.outdated_replicas}
        if any(item.get_deficit(counts) for item in self._floor) or any(
            can_remove_replica(self._floor, counts, region) for region in outdated_regions
        ):
            return frozenset()
        return frozenset(
            region
            for pool, region in enumerate(regions)
            if region in outdated_regions and draft.is_selling(pool)
        )

    def free_slots_for_regions(self, draft: FleetDraft) -> None:
        """At max_replicas, give up replicas of the fullest regions for the regions that the floor lacks.

        Only a launch call shows whether a region sells, and each call needs a slot.
        """
        counts, regions = draft.held.by_region, self._topology.region_by_pool
        deficit = self._region_floor.get_deficit(counts)
        slot_count = min(deficit, draft.held.total + deficit - self._config.max_replicas)
        if slot_count <= 0:
            self._full_since = None
            return
        if self._full_since is None:
            self._full_since = draft.now
        if draft.now - self._full_since < FULL_FLEET_DELAY_S or not any(
            draft.is_available(pool) and not counts[region] for pool, region in enumerate(regions)
        ):
            return
        self.reserves_region_slots = True
        reason = f"frees a slot at max_replicas for the {self._region_floor.reason}"
        for _ in range(slot_count):
            loading_replicas = [
                (pool, replica)
                for pool, replica in draft.starting_replicas
                if replica.state == "loading" and counts[regions[pool]] > 1
            ]
            pools = [
                pool for pool, items in enumerate(draft.ready_replicas) if items and counts[regions[pool]] > 1
            ]
            if loading_replicas:
                pool, replica = max(loading_replicas, key=lambda item: item[1].created_at)
                draft.cancel_starting(pool, replica, reason, Guarantee.REGIONS)
            elif pools:
                pool = max(pools, key=lambda pool: (counts[regions[pool]], self._topology.prices[pool]))
                draft.retire_ready(pool, reason, Guarantee.REGIONS)

    def free_slot_for_successor(self, draft: FleetDraft, snapshot: Snapshot, demand_units: float) -> None:
        """Continue a replacement for which max_replicas or a full reservation leaves no slot."""
        if not draft.outdated_replicas:
            self._reserved_count_before_retirement = 0
            return
        if not draft.retirements:
            self._retire_for_successor(draft, snapshot, demand_units)
        if draft.retirements:
            self._reserved_count_before_retirement = _count_reserved_replicas(snapshot)

    def _retire_for_successor(self, draft: FleetDraft, snapshot: Snapshot, demand_units: float) -> None:
        if draft.ready.total >= self._config.max_replicas:
            reason, outdated = "frees a slot at max_replicas for a successor", draft.outdated_replicas
            current = [(pool, items[-1]) for pool, items in enumerate(draft.ready_replicas) if items]
        else:
            reason, current = "frees a slot in its reservation for a successor", []
            outdated = self._list_confined_replicas(draft, snapshot, demand_units)
        regions = self._topology.region_by_pool
        for requirements, candidates in (
            (self._requirements.required, outdated),
            # A current replica's slot helps only if the successor can start beside an outdated replica.
            (self._floor, outdated + (current if self._list_blocked_regions(draft) else [])),
            # The limit may leave no slot beyond the floor's slack and its reserve for the loss of a cloud.
            ([self._requirements.bare_floor], outdated + current),
        ):
            for pool, replica in candidates:
                if can_remove_replica(requirements, draft.ready.by_region, regions[pool]):
                    draft.retirements.append(Retire(replica.slot_id, reason, Guarantee.REMAINDER))
                    self.reserves_region_slots = True
                    return

    def _list_confined_replicas(
        self, draft: FleetDraft, snapshot: Snapshot, demand_units: float
    ) -> list[tuple[int, Replica]]:
        """Return the outdated replicas whose successors can start only on their own reserved machines.

        The demand gives way only if no region has other machines, since a stockout will end.
        """
        topology = self._topology
        if draft.starting_replicas or draft.has_unanswered_launches:
            return []
        offerings = snapshot.full_reservations
        if _count_reserved_replicas(snapshot) >= self._reserved_count_before_retirement:
            # The launches may fail on any machine, so only one is given up to find out.
            offerings = offerings | snapshot.failing_reservations
        can_buy = can_buy_machines(self._config, snapshot.cordoned_regions)
        spare_units = draft.ready.units - demand_units if can_buy else math.inf
        return [
            (pool, replica)
            for pool, replica in draft.outdated_replicas
            if replica.offering in offerings and topology.units[pool] <= spare_units
        ]

    def free_slots_for_residents(self, draft: FleetDraft, max_count: int) -> None:
        """In a full fleet, retire replicas outside a geography that lacks its share of the slots."""
        if draft.ready.total < self._config.max_replicas or draft.retirements or draft.outdated_replicas:
            return
        requirements, regions = self._requirements, self._topology.region_by_pool
        minimums, shares = requirements.resident_minimums, requirements.resident_shares
        for kept, goals in (
            ([*self._floor, *shares], shares),
            ([requirements.bare_floor, *minimums], minimums),
        ):
            for goal in (item for item in goals if may_be_met(draft, item)):
                is_selling = any(
                    draft.is_selling(pool) for pool, region in enumerate(regions) if region in goal.regions
                )
                count = min(goal.get_deficit(draft.held.by_region), max_count if is_selling else 1)
                for pool in sorted(range(len(regions)), key=self._topology.get_unit_price, reverse=True):
                    while (
                        len(draft.retirements) < count
                        and draft.ready_replicas[pool]
                        and can_remove_replica(kept, draft.ready.by_region, regions[pool])
                        and (goals is minimums or not requirements.is_needed_by_floor(draft, pool))
                    ):
                        draft.retire_ready(
                            pool, f"frees a slot at max_replicas for {goal.reason}", Guarantee.REMAINDER
                        )
                if draft.retirements:
                    return

    def retire_over_cap(self, draft: FleetDraft, max_count: int) -> bool:
        """Shrink to a lowered max_replicas, and return whether that retires a replica.

        `draft` does not count these retirements, so no other step may follow them.
        """
        topology, requirements = self._topology, self._requirements
        loading = [item for item in draft.starting_replicas if item[1].state == "loading"]
        ready = [(pool, item) for pool, items in enumerate(draft.ready_replicas) for item in items]
        excess_count = len(loading) + len(draft.outdated_replicas) + len(ready) - self._config.max_replicas
        if excess_count <= 0:
            return False
        # By the order of retirement among equals, and by pool.
        candidates: dict[tuple[int, int], list[Replica]] = {}
        counts, ready_counts = [0] * len(topology.regions), [0] * len(topology.regions)
        for order, items in enumerate([loading, draft.outdated_replicas, ready]):
            for pool, replica in items:
                candidates.setdefault((order, pool), []).append(replica)
                counts[topology.region_by_pool[pool]] += 1
                ready_counts[topology.region_by_pool[pool]] += replica.state == "ready"
        floor = [requirements.bare_floor]
        tiers = [requirements.required, self._floor, floor + requirements.resident_minimums]

        def get_rank(key: tuple[int, int]) -> tuple[list[bool], int, float, int, float]:
            (order, pool), region = key, topology.region_by_pool[key[1]]
            harms = [not can_remove_replica(tier, counts, region) for tier in reversed(tiers)]
            cloud_size = count_by_cloud(topology, counts)[topology.cloud_by_region[region]]
            return harms, order, topology.units[pool], -cloud_size, -topology.prices[pool]

        def keeps_floor(key: tuple[int, int]) -> bool:
            region = topology.region_by_pool[key[1]]
            views = [counts, ready_counts] if candidates[key][-1].state == "ready" else [counts]
            return all(can_remove_replica(floor, view, region) for view in views)

        reason, initial_count = "the fleet exceeds max_replicas", len(draft.retirements)
        for _ in range(min(excess_count, max_count)):
            keys = [key for key, items in candidates.items() if items and keeps_floor(key)]
            if not keys:
                break
            key = min(keys, key=get_rank)
            replica, region = candidates[key].pop(), topology.region_by_pool[key[1]]
            draft.retirements.append(Retire(replica.slot_id, reason, Guarantee.FLOOR))
            counts[region] -= 1
            ready_counts[region] -= replica.state == "ready"
        return len(draft.retirements) > initial_count
