"""The steps that all policies share: forecast, floor, replacement of outdated replicas and scale-in."""

import abc
import heapq
import logging
from collections import deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Plan, Retire, Snapshot
from spotmesh.policy.draft import FleetDraft, PoolRank
from spotmesh.policy.floor import (
    Requirement,
    Shortfall,
    build_balance_requirements,
    build_floor_requirements,
    can_remove_replica,
    get_floor_size,
    get_shortfalls,
    meet_requirements,
)
from spotmesh.policy.forecast import DemandForecaster, Forecast, ForecastState
from spotmesh.policy.hazard import HazardState, Ratio
from spotmesh.policy.storm import StormState
from spotmesh.policy.topology import Topology
from spotmesh.protocol.slots import Offering

logger = logging.getLogger(__name__)

ROLLOUT_RESERVE_SHARE = 0.05
"""Share of max_replicas that is kept free for successors while replicas need replacement."""
MAX_CANCEL_DELAY_S = 10.0
"""A loading replica that is needed may be exchanged for one that started at most this much later."""
MAX_RETIREMENTS_PER_STEP = 50
"""Bounds the duration of a pass. The next pass continues."""
FULL_FLEET_DELAY_S = 5.0
"""A fleet frees slots for the floor once it has been full for this long. A refusal may free one sooner."""


class PolicyState(msgspec.Struct):
    forecast: ForecastState
    refusing_offerings: list[Offering]
    hazard: HazardState | None = None
    shortfall_share: Ratio | None = None
    storm: StormState | None = None
    reserves_region_slots: bool = False


class FleetSize(NamedTuple):
    target: int
    minimum: int
    """Below this count, on-demand is bought, and no ready replica is retired."""


def get_rollout_size(config: FleetConfig) -> int:
    """Return the largest fleet that leaves slots for successors."""
    return config.max_replicas - max(1, int(ROLLOUT_RESERVE_SHARE * config.max_replicas))


class Planner(abc.ABC):
    """Implements `Policy`. A subclass says how large the fleet is and where it runs."""

    uses_spot = True

    def __init__(self, config: FleetConfig) -> None:
        self._config = config
        self._topology = Topology(config)
        self._forecaster = DemandForecaster(config)
        self._floor = build_floor_requirements(config, self._topology)
        self._requirements: list[Requirement] = self._floor
        self._floor_size = get_floor_size(config, self._topology)
        self._balance = build_balance_requirements(config, self._topology)
        self._preferred_requirements = self._floor
        """What the policy's preferred capacity type alone should meet."""
        self._spot_pools: Iterable[int] = self._topology.spot_pools if self.uses_spot else ()
        self._fallback_pools: Iterable[int] = self._topology.on_demand_pools
        self._refusing_pools: set[int] = set()
        self._max_size = config.max_replicas
        self._has_inherited_fleet: bool | None = None
        self._region_floor = self._floor[0]._replace(replica_count=0)
        self._bare_floor = self._floor[0]._replace(replica_count=config.min_ready_replicas)
        self._reserves_region_slots = False
        """Slots were freed for the regions that the floor lacks, and stay free until those have replicas."""
        self._full_since: float | None = None

    def plan(self, snapshot: Snapshot) -> Plan:
        if self._has_inherited_fleet is None:
            self._has_inherited_fleet = bool(snapshot.replicas)
        for event in snapshot.events:
            pool = self._topology.pool_by_offering[event.offering]
            if event.kind == "refused":
                self._refusing_pools.add(pool)
            elif event.kind == "launched":
                self._refusing_pools.discard(pool)
        demand_forecast = self._forecaster.update_forecast(snapshot.now, snapshot.demand)
        draft = FleetDraft(self._topology, snapshot, self._refusing_pools, self._config.replica.load_time_s)
        # A slow replica counts as a whole one in `draft`, so what it lacks is added to the demand.
        forecast = demand_forecast._replace(replicas=demand_forecast.replicas + draft.missing_capacity)
        is_replacing = bool(draft.outdated_replicas) and not snapshot.is_paused
        self._max_size = get_rollout_size(self._config) if is_replacing else self._config.max_replicas

        self._observe_snapshot(snapshot, draft, forecast)
        self._use_reserved_slots(draft)
        self._meet_floor(draft, forecast)
        size = self._scale_out(draft, forecast)
        if is_replacing:
            self._retire_outdated(draft, size, snapshot.cordoned_regions)
        # An inherited fleet was sized for a demand that this policy has not seen yet.
        is_demand_known = self._forecaster.has_measurement or not self._has_inherited_fleet
        if not snapshot.is_paused:
            if is_demand_known:
                self._scale_in(draft, size)
            self._free_slot_for_successor(draft)
            self._free_slots_for_regions(draft)
        target = min(max(size.target, self._floor_size), self._config.max_replicas)
        return Plan(draft.get_launches(), draft.retirements, demand_forecast.replicas, target)

    def export_state(self) -> bytes:
        return msgspec.json.encode(self._get_state())

    def restore_state(self, state: bytes) -> None:
        try:
            self._set_state(msgspec.json.decode(state, type=PolicyState))
        except msgspec.DecodeError as error:
            logger.warning("starting from priors, because the stored policy state is invalid: %s", error)

    def _get_state(self) -> PolicyState:
        refusing_offerings = [self._topology.offerings[pool] for pool in sorted(self._refusing_pools)]
        return PolicyState(
            self._forecaster.state, refusing_offerings, reserves_region_slots=self._reserves_region_slots
        )

    def _set_state(self, state: PolicyState) -> None:
        if state.forecast.first_sample_at is not None:
            self._forecaster.state = state.forecast
        pools = self._topology.pool_by_offering
        self._refusing_pools = {pools[item] for item in state.refusing_offerings if item in pools}
        self._has_inherited_fleet = False
        self._reserves_region_slots = state.reserves_region_slots

    def _observe_snapshot(self, snapshot: Snapshot, draft: FleetDraft, forecast: Forecast) -> None:  # noqa: B027
        """Learn from `snapshot`, before any decision."""

    @abc.abstractmethod
    def _scale_out(self, draft: FleetDraft, forecast: Forecast) -> FleetSize:
        """Launch what demand requires, and return the size that was aimed for."""

    @abc.abstractmethod
    def _scale_in(self, draft: FleetDraft, size: FleetSize) -> None: ...

    def _get_rank(self, draft: FleetDraft) -> PoolRank:
        """Prefer the emptiest spot zone, and the cheapest on-demand pool in the emptiest region."""
        topology, held = self._topology, draft.held

        def get_pool_rank(pool: int) -> float:
            if topology.is_spot(pool):
                return held.by_pool[pool]
            region = topology.region_by_pool[pool]
            on_demand_count = held.by_region[region] - held.spot_by_region[region]
            return topology.prices[pool] * (1 + 1e-3 * on_demand_count + 1e-6 * held.by_pool[pool])

        return get_pool_rank

    def _meet_floor(self, draft: FleetDraft, forecast: Forecast) -> None:
        held, rank = draft.held, self._get_rank(draft)
        is_floor_binding = forecast.replicas < 2 * self._config.min_ready_replicas
        self._preferred_requirements = self._requirements + (self._balance if is_floor_binding else [])
        if not self.uses_spot:
            meet_requirements(draft, self._preferred_requirements, held.by_region, self._fallback_pools, rank)
            return
        # Spot alone should meet the floor, so that on-demand bought for the floor is replaced too.
        meet_requirements(draft, self._preferred_requirements, held.spot_by_region, self._spot_pools, rank)
        meet_requirements(draft, self._requirements, held.by_region, self._fallback_pools, rank)
        if draft.avoided_pools:
            self._meet_in_any_pool(draft, self._floor[0])

    def _meet_in_any_pool(self, draft: FleetDraft, requirement: Requirement) -> None:
        """Launch on spot, then on the fallback, and last in the zones that the policy avoids."""
        counts, rank, avoided_pools = draft.held.by_region, self._get_rank(draft), draft.avoided_pools
        meet_requirements(draft, [requirement], counts, self._spot_pools, rank)
        meet_requirements(draft, [requirement], counts, self._fallback_pools, rank)
        draft.avoided_pools = frozenset()
        meet_requirements(draft, [requirement], counts, sorted(avoided_pools), rank)
        draft.avoided_pools = avoided_pools

    def _use_reserved_slots(self, draft: FleetDraft) -> None:
        if self._reserves_region_slots:
            self._meet_in_any_pool(draft, self._region_floor)
            draft.reserve_slots(self._region_floor.get_deficit(draft.held.by_region))
            if not draft.starting_replicas and not draft.has_unanswered_launches:
                regions = self._list_blocked_regions(draft)
                count = sum(draft.held.by_region[region] for region in regions) + bool(regions)
                reason = "floor: an outdated replica needs a successor in its region"
                self._meet_in_any_pool(draft, Requirement(regions, count, 0, reason))
            lacks_region = self._region_floor.get_deficit(draft.ready.by_region) > 0
            self._reserves_region_slots = lacks_region or bool(draft.outdated_replicas)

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
            if region in outdated_regions and draft.is_available(pool) and not draft.is_refusing(pool)
        )

    def _free_slots_for_regions(self, draft: FleetDraft) -> None:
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
        self._reserves_region_slots = True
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

    def _free_slot_for_successor(self, draft: FleetDraft) -> None:
        """Continue a replacement at max_replicas when a requirement needs each of the outdated replicas."""
        if not draft.outdated_replicas or draft.retirements or draft.ready.total < self._config.max_replicas:
            return
        reason, regions = "frees a slot at max_replicas for a successor", self._topology.region_by_pool
        current = [(pool, items[-1]) for pool, items in enumerate(draft.ready_replicas) if items]
        for requirements, candidates in (
            (self._requirements, draft.outdated_replicas),
            # A current replica's slot helps only if the successor can start beside an outdated replica.
            (self._floor, draft.outdated_replicas + (current if self._list_blocked_regions(draft) else [])),
            # max_replicas may leave no slot beyond the floor's slack and its reserve for the loss of a cloud.
            ([self._bare_floor], draft.outdated_replicas + current),
        ):
            for pool, replica in candidates:
                if can_remove_replica(requirements, draft.ready.by_region, regions[pool]):
                    draft.retirements.append(Retire(replica.slot_id, reason))
                    self._reserves_region_slots = True
                    return

    def _retire_outdated(self, draft: FleetDraft, size: FleetSize, cordoned_regions: Sequence[str]) -> None:
        """Retire replicas that need replacement, as far as their successors are ready."""
        # A cordon may leave no way to survive the loss of a cloud. The floor itself still holds.
        cordon_shortfalls = [Shortfall(), *get_shortfalls(self._requirements[1:], draft.held.by_region)]
        replaced_replicas = sorted(draft.outdated_replicas[: draft.surge], key=lambda item: item[1].capacity)
        surplus = draft.ready.total - size.target - sum(1 - item.capacity for _, item in replaced_replicas)
        for pool, replica in replaced_replicas:
            if surplus < replica.capacity - 1e-9:
                return
            region = self._topology.region_by_pool[pool]
            allowed_shortfalls = cordon_shortfalls if replica.offering.region in cordoned_regions else None
            if can_remove_replica(self._requirements, draft.ready.by_region, region, allowed_shortfalls):
                reason = f"replaced: the other ready replicas meet the target of {size.target}"
                draft.retirements.append(Retire(replica.slot_id, reason))
                surplus -= replica.capacity
                draft.ready.add_replicas(pool, -1)

    def _can_release(self, draft: FleetDraft, pool: int) -> bool:
        """Return True if the next pass would not have to launch a replica for the floor instead."""
        is_spot, region = self._topology.is_spot(pool), self._topology.region_by_pool[pool]
        if is_spot != self.uses_spot:
            return can_remove_replica(self._requirements, draft.held.by_region, region)
        counts = draft.held.spot_by_region if is_spot else draft.held.by_region
        return can_remove_replica(self._preferred_requirements, counts, region)

    def _cancel_newest(
        self, draft: FleetDraft, count: int, pools: range, reason: str, max_age_s: float = float("inf")
    ) -> int:
        """Cancel up to `count` loading replicas, and return how many.

        A replica stays if the floor or the demand would otherwise wait for replicas that started later.
        """
        # An unanswered launch counts in `held`, but may yet be refused.
        if count <= 0 or draft.has_unanswered_launches:
            return 0
        newest_first = sorted(draft.starting_replicas, key=lambda item: -item[1].created_at)
        later_replicas = deque(newest_first)
        counts_in_time, cancelled_ids = list(draft.held.by_region), set[str]()
        for pool, replica in newest_first:
            if len(cancelled_ids) == count or draft.now - replica.created_at > max_age_s:
                break
            while later_replicas[0][1].created_at > replica.created_at + MAX_CANCEL_DELAY_S:
                later_pool, later_replica = later_replicas.popleft()
                if later_replica.slot_id not in cancelled_ids:
                    counts_in_time[self._topology.region_by_pool[later_pool]] -= 1
            region = self._topology.region_by_pool[pool]
            if (
                pool in pools
                and replica.state == "loading"
                and sum(counts_in_time) - 1 >= min(self._forecaster.state.replicas, self._max_size)
                and self._can_release(draft, pool)
                and can_remove_replica(self._floor, counts_in_time, region)
            ):
                draft.cancel_starting(pool, replica, reason)
                cancelled_ids.add(replica.slot_id)
                counts_in_time[region] -= 1
        return len(cancelled_ids)

    def _retire_worst(
        self, draft: FleetDraft, count: int, pools: Iterable[int], rank: PoolRank, reason: str
    ) -> None:
        """Retire up to `count` ready replicas: the slowest first, then from the pool of highest `rank`."""
        count = min(count, MAX_RETIREMENTS_PER_STEP)
        if count <= 0:
            return

        def get_key(pool: int) -> tuple[float, float]:
            replicas = draft.ready_replicas[pool]
            return replicas[-1].capacity if replicas else 1.0, -rank(pool)

        # A retirement never lowers a pool's key, so stale heap entries are only too low.
        heap = [(get_key(pool), pool) for pool in pools if draft.ready_replicas[pool]]
        heapq.heapify(heap)
        while heap and count:
            previous_key, pool = heap[0]
            if (key := get_key(pool)) > previous_key:
                heapq.heapreplace(heap, (key, pool))
            elif (
                draft.ready_replicas[pool]
                and self._can_release(draft, pool)
                and can_remove_replica(
                    self._requirements, draft.ready.by_region, self._topology.region_by_pool[pool]
                )
            ):
                draft.retire_ready(pool, reason)
                count -= 1
            else:
                heapq.heappop(heap)

    def _remove_surplus(
        self, draft: FleetDraft, count: int, pools: range, minimum_ready: int, reason: str
    ) -> None:
        """Remove up to `count` replicas from `pools`, those not ready first."""
        if draft.has_unanswered_launches:
            # These cannot be cancelled yet, and no ready replica should go in their stead.
            count -= sum(pool in pools for pool, _ in draft.starting_replicas)
        count -= self._cancel_newest(draft, count, pools, reason)
        self._retire_worst(
            draft, min(count, draft.ready.total - minimum_ready), pools, self._get_rank(draft), reason
        )
