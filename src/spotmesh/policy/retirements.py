"""Selects the replicas that a policy gives up: outdated ones, surplus loads and surplus ready ones."""

import heapq
import math
from collections import deque
from collections.abc import Callable, Container, Iterable, Sequence

from spotmesh.policy.base import Retire
from spotmesh.policy.counts import Counts
from spotmesh.policy.draft import FleetDraft, PoolRank
from spotmesh.policy.floor import Shortfall, can_remove_replica, get_shortfalls
from spotmesh.policy.requirements import FleetRequirements
from spotmesh.policy.topology import Topology

MAX_CANCEL_DELAY_S = 10.0
"""A loading replica that is needed may be exchanged for one that started at most this much later."""
MAX_RETIREMENTS_PER_STEP = 50
"""Bounds the duration of a pass. The next pass continues."""


class RetirementSelector:
    def __init__(
        self,
        topology: Topology,
        requirements: FleetRequirements,
        can_release: Callable[[FleetDraft, int], bool],
    ) -> None:
        """`can_release` returns False for a pool in which the next pass would launch the replica again."""
        self.needed_units = 0.0
        """The demand of the current pass, as far as max_replicas allows."""
        self._topology = topology
        self._requirements = requirements
        self._can_release = can_release

    def retire_outdated(self, draft: FleetDraft, target: float, cordoned_regions: Sequence[str]) -> None:
        """Retire replicas that need replacement, as far as their successors are ready."""
        # A cordon may leave no way to survive the loss of a cloud. The floor itself still holds.
        cordon_shortfalls = [
            Shortfall(),
            *get_shortfalls(self._requirements.required[1:], draft.held.by_region),
        ]
        replaced_replicas = sorted(draft.outdated_replicas[: draft.surge], key=lambda item: item[1].capacity)
        units = self._topology.units
        surplus = draft.ready.units - target
        surplus -= sum((1 - item.capacity) * units[pool] for pool, item in replaced_replicas)
        for pool, replica in replaced_replicas:
            if surplus < replica.capacity * units[pool] - 1e-9:
                return
            region = self._topology.region_by_pool[pool]
            allowed_shortfalls = cordon_shortfalls if replica.offering.region in cordoned_regions else None
            if can_remove_replica(
                self._requirements.required, draft.ready.by_region, region, allowed_shortfalls
            ):
                cause = f" at {replica.capacity:.0%} of its rated speed" if replica.capacity < 1 else ""
                reason = f"replaced{cause}: the other ready replicas meet the target of {target:g}"
                draft.retirements.append(Retire(replica.slot_id, reason))
                surplus -= replica.capacity * units[pool]
                draft.ready.add_replicas(pool, -1)

    def cancel_newest(
        self, draft: FleetDraft, units: float, pools: Container[int], reason: str, max_age_s: float = math.inf
    ) -> float:
        """Cancel loading replicas with a capacity of up to `units`, and return that capacity.

        A replica stays if the floor or the demand would otherwise wait for replicas that started later.
        """
        # An unanswered launch counts in `held`, but may yet be refused.
        if units <= 0 or draft.has_unanswered_launches:
            return 0.0
        topology, cancelled_units = self._topology, 0.0
        newest_first = sorted(draft.starting_replicas, key=lambda item: -item[1].created_at)
        later_replicas, cancelled_ids = deque(newest_first), set[str]()
        in_time = Counts(topology, draft.held.by_pool)
        for pool, replica in newest_first:
            if cancelled_units >= units or draft.now - replica.created_at > max_age_s:
                break
            while later_replicas[0][1].created_at > replica.created_at + MAX_CANCEL_DELAY_S:
                later_pool, later_replica = later_replicas.popleft()
                if later_replica.slot_id not in cancelled_ids:
                    in_time.add_replicas(later_pool, -1)
            if (
                pool in pools
                and replica.state == "loading"
                and cancelled_units + topology.units[pool] <= units
                and in_time.units - topology.units[pool] >= self.needed_units
                and self._can_release(draft, pool)
                and can_remove_replica(
                    self._requirements.floor, in_time.by_region, topology.region_by_pool[pool]
                )
            ):
                draft.cancel_starting(pool, replica, reason)
                cancelled_ids.add(replica.slot_id)
                cancelled_units += topology.units[pool]
                in_time.add_replicas(pool, -1)
        return cancelled_units

    def retire_worst(
        self,
        draft: FleetDraft,
        units: float,
        pools: Iterable[int],
        rank: PoolRank,
        reason: str,
        max_rank_ratio: float = math.inf,
    ) -> None:
        """Retire ready replicas of up to `units`: the slowest first, then from the pool of highest `rank`.

        If a replica is too large for `units`, none whose rank is lower by over max_rank_ratio goes instead.
        """
        if units <= 0:
            return
        count, min_rank = MAX_RETIREMENTS_PER_STEP, -math.inf

        def get_key(pool: int) -> tuple[float, float]:
            replicas = draft.ready_replicas[pool]
            return replicas[-1].capacity if replicas else 1.0, -rank(pool)

        # A retirement never lowers a pool's key, so stale heap entries are only too low.
        heap = [(get_key(pool), pool) for pool in pools if draft.ready_replicas[pool]]
        heapq.heapify(heap)
        while heap and count and units:
            previous_key, pool = heap[0]
            if (key := get_key(pool)) > previous_key:
                heapq.heapreplace(heap, (key, pool))
            elif -key[1] < min_rank:
                return
            elif not (
                draft.ready_replicas[pool]
                and self._can_release(draft, pool)
                and can_remove_replica(
                    self._requirements.required, draft.ready.by_region, self._topology.region_by_pool[pool]
                )
            ):
                heapq.heappop(heap)
            elif self._topology.units[pool] > units:
                min_rank = max(min_rank, -key[1] / max_rank_ratio)
                heapq.heappop(heap)
            else:
                draft.retire_ready(pool, reason)
                count, units = count - 1, units - self._topology.units[pool]

    def remove_surplus(
        self, draft: FleetDraft, units: float, pools: range, minimum_ready: float, rank: PoolRank, reason: str
    ) -> None:
        """Remove up to `units` of capacity from `pools`, the replicas that are not ready first."""
        if draft.has_unanswered_launches:
            # These cannot be cancelled yet, and no ready replica should go in their stead.
            units -= sum(self._topology.units[pool] for pool, _ in draft.starting_replicas if pool in pools)
        units -= self.cancel_newest(draft, units, pools, reason)
        self.retire_worst(draft, min(units, draft.ready.units - minimum_ready), pools, rank, reason)
