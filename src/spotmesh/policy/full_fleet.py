"""Frees and keeps slots at max_replicas, for the regions that the floor lacks and for successors."""

from collections.abc import Callable, Sequence

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Retire
from spotmesh.policy.draft import FleetDraft
from spotmesh.policy.floor import Requirement, can_remove_replica
from spotmesh.policy.topology import Topology

FULL_FLEET_DELAY_S = 5.0
"""A fleet frees slots for the floor once it has been full for this long. A refusal may free one sooner."""


class SlotKeeper:
    def __init__(self, config: FleetConfig, topology: Topology, floor: list[Requirement]) -> None:
        self._config = config
        self._topology = topology
        self._floor = floor
        self._region_floor = self._floor[0]._replace(replica_count=0)
        self._bare_floor = self._floor[0]._replace(replica_count=config.min_ready_replicas)
        self.reserves_region_slots = False
        """Slots were freed for the regions that the floor lacks, and stay free until those have replicas."""
        self._full_since: float | None = None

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
                draft.cancel_starting(pool, replica, reason, frees_slot=True)
            elif pools:
                pool = max(pools, key=lambda pool: (counts[regions[pool]], self._topology.prices[pool]))
                draft.retire_ready(pool, reason, frees_slot=True)

    def free_slot_for_successor(self, draft: FleetDraft, all_requirements: Sequence[Requirement]) -> None:
        """Continue a replacement at max_replicas when a requirement needs each of the outdated replicas."""
        if not draft.outdated_replicas or draft.retirements or draft.ready.total < self._config.max_replicas:
            return
        reason, regions = "frees a slot at max_replicas for a successor", self._topology.region_by_pool
        current = [(pool, items[-1]) for pool, items in enumerate(draft.ready_replicas) if items]
        for requirements, candidates in (
            (all_requirements, draft.outdated_replicas),
            # A current replica's slot helps only if the successor can start beside an outdated replica.
            (self._floor, draft.outdated_replicas + (current if self._list_blocked_regions(draft) else [])),
            # max_replicas may leave no slot beyond the floor's slack and its reserve for the loss of a cloud.
            ([self._bare_floor], draft.outdated_replicas + current),
        ):
            for pool, replica in candidates:
                if can_remove_replica(requirements, draft.ready.by_region, regions[pool]):
                    draft.retirements.append(Retire(replica.slot_id, reason))
                    self.reserves_region_slots = True
                    return
