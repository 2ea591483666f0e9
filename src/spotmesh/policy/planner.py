"""The steps that all policies share: forecast, floor, replacement of outdated replicas and scale-in."""

import abc
import heapq
import itertools
import logging
import math
from collections import deque
from collections.abc import Container, Iterable, Sequence
from functools import partial
from typing import NamedTuple

import msgspec

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Launch, Plan, Retire, Snapshot
from spotmesh.policy.budget import compute_spare_budget, is_budget_binding, retire_over_budget
from spotmesh.policy.cloud_reserve import free_slots_for_reserve, get_max_cloud_size
from spotmesh.policy.counts import Counts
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
from spotmesh.policy.full_fleet import SlotKeeper
from spotmesh.policy.hazard import HazardState, Ratio
from spotmesh.policy.prices import AcceptedPrice, PriceTracker
from spotmesh.policy.residency import Headroom, ResidentDemand
from spotmesh.policy.schedule import ScheduledDemand
from spotmesh.policy.size_preference import SizePreference, free_slots_for_larger_machines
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


class PolicyState(msgspec.Struct):
    forecast: ForecastState
    refusing_offerings: list[Offering]
    hazard: HazardState | None = None
    shortfall_share: Ratio | None = None
    storm: StormState | None = None
    reserves_region_slots: bool = False
    prices: list[AcceptedPrice] = []
    resident_shares: dict[str, float] | None = None


class FleetSize(NamedTuple):
    """In units of capacity."""

    target: float
    minimum: float
    """Below this, on-demand is bought, and no ready replica is retired."""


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
        self._schedule = ScheduledDemand(config)
        self._resident_demand = ResidentDemand(config)
        self._price_tracker = PriceTracker(self._topology)
        self._floor = build_floor_requirements(config, self._topology)
        self._requirements: list[Requirement] = self._floor
        self._floor_size = get_floor_size(config, self._topology)
        self._size_preference = SizePreference(self._topology, config.max_replicas, self._floor_size)
        self._balance = build_balance_requirements(config, self._topology)
        self._preferred_requirements = self._floor
        """What the policy's preferred capacity type alone should meet."""
        reserved_pools = list(self._topology.reserved_counts)
        self._base_pools = [*self._topology.spot_pools, *reserved_pools] if self.uses_spot else reserved_pools
        """Where the policy launches first."""
        self._fallback_pools = list(self._topology.on_demand_pools)
        self._refusing_pools: set[int] = set()
        self._max_size = config.max_replicas
        """The units that max_replicas allows."""
        self._demand = 0.0
        """The larger of the forecast and the schedules."""
        self._spare_budget = math.inf
        self._has_inherited_fleet: bool | None = None
        self._slots = SlotKeeper(config, self._topology, self._floor)

    def plan(self, snapshot: Snapshot) -> Plan:
        if self._has_inherited_fleet is None:
            self._has_inherited_fleet = bool(snapshot.replicas)
            if self._has_inherited_fleet:
                self._forecaster.prior_headroom = 0
        for event in snapshot.events:
            pool = self._topology.pool_by_offering[event.offering]
            if event.kind == "refused":
                self._refusing_pools.add(pool)
            elif event.kind == "launched":
                self._refusing_pools.discard(pool)
        self._price_tracker.apply_prices(snapshot.prices)
        self._classify_pools(snapshot)
        self._update_spare_budget(snapshot, [])
        demand_forecast = self._forecaster.update_forecast(
            snapshot.now, snapshot.demand, snapshot.early_stream_count
        )
        scheduled_replicas = self._schedule.get_replicas(snapshot.now)
        self._demand = max(demand_forecast.replicas, scheduled_replicas)
        draft = FleetDraft(self._topology, snapshot, self._refusing_pools)
        # A slow replica counts as a whole one in `draft`, so what it lacks is added to the demand.
        forecast = demand_forecast._replace(replicas=self._demand + draft.missing_capacity)
        is_replacing = bool(draft.outdated_replicas) and not snapshot.is_paused
        max_count = get_rollout_size(self._config) if is_replacing else self._config.max_replicas
        self._max_size = self._size_preference.get_max_units(draft, max_count)
        self._size_preference.update_demand(forecast.replicas)

        self._requirements = self._floor
        self._observe_snapshot(snapshot, draft, forecast)
        if snapshot.demand is not None:
            self._resident_demand.observe_shares(snapshot.now, snapshot.demand.resident_shares, self._demand)
        self._slots.use_reserved_slots(draft, self._meet_in_any_pool)
        self._fill_reservations(draft)
        self._meet_floor(draft, forecast)
        draft.keep_slots_for(forecast.replicas + 3 * forecast.deviation)
        size = full_size = self._scale_out(draft, forecast)
        if draft.budget < math.inf:
            size = self._fit_budget(draft, size, snapshot.is_paused)
        if is_replacing:
            self._retire_outdated(draft, size, snapshot.cordoned_regions)
        # An inherited fleet was sized for a demand that this policy has not seen yet.
        is_demand_known = self._forecaster.has_measurement or not self._has_inherited_fleet
        if not snapshot.is_paused:
            if is_demand_known:
                self._scale_in(draft, size)
                surge_count = self._config.max_replicas - get_rollout_size(self._config)
                free_slots_for_reserve(self._config, draft, self._floor, size.target, surge_count)
                if draft.ready.total >= self._config.max_replicas and size == full_size:
                    free_slots_for_larger_machines(draft, self._floor, self._demand, surge_count)
            self._slots.free_slot_for_successor(draft, self._requirements)
            self._slots.free_slots_for_regions(draft)
        target_count = max(math.ceil(size.target / draft.held.mean_units), self._floor_size)
        self._update_spare_budget(snapshot, launches := draft.get_launches())
        return Plan(
            launches,
            draft.retirements,
            demand_forecast.replicas,
            min(target_count, self._config.max_replicas),
            scheduled_replicas,
            math.ceil(full_size.target - size.target),
            draft.held.mean_units,
            self._spare_budget,
        )

    def _update_spare_budget(self, snapshot: Snapshot, launches: list[Launch]) -> None:
        """Probes are left out, because most are refused."""
        pools, refusing_pools = self._topology.pool_by_offering, self._refusing_pools
        offerings = itertools.chain(
            (
                item.offering
                for item in snapshot.replicas
                if item.state != "launching" or pools[item.offering] not in refusing_pools
            ),
            (
                item.offering
                for item in launches
                if pools[item.offering] not in refusing_pools
                for _ in range(item.count)
            ),
        )
        self._spare_budget = compute_spare_budget(self._config, self._topology, offerings)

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
            self._forecaster.state,
            refusing_offerings,
            reserves_region_slots=self._slots.reserves_region_slots,
            prices=self._price_tracker.export_prices(),
            resident_shares=self._resident_demand.shares,
        )

    def _set_state(self, state: PolicyState) -> None:
        if state.forecast.first_sample_at is not None:
            self._forecaster.state, self._forecaster.prior_headroom = state.forecast, 0
        pools = self._topology.pool_by_offering
        self._refusing_pools = {pools[item] for item in state.refusing_offerings if item in pools}
        self._has_inherited_fleet = False
        self._slots.reserves_region_slots = state.reserves_region_slots
        self._price_tracker.restore_prices(state.prices)
        if state.resident_shares is not None:
            self._resident_demand.shares = state.resident_shares

    def _classify_pools(self, snapshot: Snapshot) -> None:  # noqa: B027
        """Update the base and fallback pools, before the replicas are counted."""

    def _observe_snapshot(self, snapshot: Snapshot, draft: FleetDraft, forecast: Forecast) -> None:  # noqa: B027
        """Learn from `snapshot`, before any decision."""

    def _get_resident_headroom(
        self, draft: FleetDraft, regions: frozenset[int], forecast: Forecast
    ) -> Headroom:
        """Return the headroom for a demand that can use only `regions`."""
        return Headroom(self._config.policy.extra_replicas or 0, 0)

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
                return held.units_by_pool[pool]
            if pool in topology.reserved_counts:
                return -1.0
            region = topology.region_by_pool[pool]
            fallback_count = held.by_region[region] - held.base_by_region[region]
            price = topology.get_unit_price(pool) * self._size_preference.get_price_factor(pool, held.total)
            return price * (1 + 1e-3 * fallback_count + 1e-6 * held.by_pool[pool])

        return get_pool_rank

    def _fill_reservations(self, draft: FleetDraft) -> None:
        """They are paid for, so they also take over the demand that other replicas already serve."""
        missing_units = math.ceil(self._demand) - draft.held.reserved_units
        pools = self._topology.reserved_counts
        draft.launch_capacity(missing_units, pools, self._get_rank(draft), "the reservation is paid for")

    def _meet_floor(self, draft: FleetDraft, forecast: Forecast) -> None:
        """Also set the budget, which applies to every launch but those for the floor itself."""
        is_floor_binding = forecast.replicas < 2 * self._config.min_ready_replicas * draft.held.mean_units
        balance = self._balance if is_floor_binding else []
        required, preferred = self._resident_demand.build_requirements(
            forecast, draft.held, partial(self._get_resident_headroom, draft)
        )
        self._requirements = self._requirements + required
        self._preferred_requirements = self._requirements + balance + preferred
        if self._config.max_hourly_cost is not None:
            self._meet_requirements(draft, self._floor, balance)
            draft.budget = self._config.max_hourly_cost - self._config.reserved_hourly_cost
            draft.has_removable_fallback = any(
                can_remove_replica(self._floor, draft.held.by_region, self._topology.region_by_pool[pool])
                for pool in self._fallback_pools
                if draft.ready_replicas[pool]
            )
        self._meet_requirements(draft, self._requirements, balance + preferred)

    def _meet_requirements(
        self, draft: FleetDraft, requirements: list[Requirement], balance: list[Requirement]
    ) -> None:
        held, rank = draft.held, self._get_rank(draft)
        if not self.uses_spot:
            pools = [*self._base_pools, *self._fallback_pools]
            meet_requirements(draft, requirements + balance, held.by_region, pools, rank)
            return
        # Base pools alone should meet the floor, so that on-demand bought for the floor is replaced too.
        max_cloud_size = get_max_cloud_size(self._config, draft, self._floor[0])
        meet_requirements(
            draft, requirements + balance, held.base_by_region, self._base_pools, rank, max_cloud_size
        )
        meet_requirements(draft, requirements, held.by_region, self._fallback_pools, rank, max_cloud_size)
        if draft.avoided_pools or max_cloud_size < math.inf:
            self._meet_in_any_pool(draft, self._floor[0])

    def _meet_in_any_pool(self, draft: FleetDraft, requirement: Requirement) -> None:
        """Launch in the base pools, then in the fallback, and last in those that the policy avoids."""
        counts, rank, avoided_pools = draft.held.by_region, self._get_rank(draft), draft.avoided_pools
        meet_requirements(draft, [requirement], counts, self._base_pools, rank)
        meet_requirements(draft, [requirement], counts, self._fallback_pools, rank)
        draft.avoided_pools = frozenset()
        meet_requirements(draft, [requirement], counts, sorted(avoided_pools), rank)
        draft.avoided_pools = avoided_pools

    def _fit_budget(self, draft: FleetDraft, size: FleetSize, is_paused: bool) -> FleetSize:
        """Return `size`, less what the budget withholds. Otherwise no replica could ever be replaced."""
        if not is_paused:
            retire_over_budget(draft, self._floor, self._floor + self._balance, MAX_RETIREMENTS_PER_STEP)
        units = draft.held.units
        if units < size.minimum and is_budget_binding(draft, [*self._base_pools, *self._fallback_pools]):
            return FleetSize(units, units)
        if units < size.target and is_budget_binding(draft, self._base_pools):
            return FleetSize(units, size.minimum)
        return size

    def _retire_outdated(self, draft: FleetDraft, size: FleetSize, cordoned_regions: Sequence[str]) -> None:
        """Retire replicas that need replacement, as far as their successors are ready."""
        # A cordon may leave no way to survive the loss of a cloud. The floor itself still holds.
        cordon_shortfalls = [Shortfall(), *get_shortfalls(self._requirements[1:], draft.held.by_region)]
        replaced_replicas = sorted(draft.outdated_replicas[: draft.surge], key=lambda item: item[1].capacity)
        units = self._topology.units
        surplus = draft.ready.units - size.target
        surplus -= sum((1 - item.capacity) * units[pool] for pool, item in replaced_replicas)
        for pool, replica in replaced_replicas:
            if surplus < replica.capacity * units[pool] - 1e-9:
                return
            region = self._topology.region_by_pool[pool]
            allowed_shortfalls = cordon_shortfalls if replica.offering.region in cordoned_regions else None
            if can_remove_replica(self._requirements, draft.ready.by_region, region, allowed_shortfalls):
                cause = f" at {replica.capacity:.0%} of its rated speed" if replica.capacity < 1 else ""
                reason = f"replaced{cause}: the other ready replicas meet the target of {size.target:g}"
                draft.retirements.append(Retire(replica.slot_id, reason))
                surplus -= replica.capacity * units[pool]
                draft.ready.add_replicas(pool, -1)

    def _can_release(self, draft: FleetDraft, pool: int) -> bool:
        """Return True if the next pass would not have to launch a replica in its stead."""
        topology, held = self._topology, draft.held
        is_base, region = topology.is_base[pool], topology.region_by_pool[pool]
        if pool in topology.reserved_counts and held.reserved_units - topology.units[pool] < math.ceil(
            self._demand
        ):
            return False
        if is_base != self.uses_spot:
            return can_remove_replica(self._requirements, held.by_region, region)
        counts = held.base_by_region if is_base else held.by_region
        return can_remove_replica(self._preferred_requirements, counts, region)

    def _cancel_newest(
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
                and in_time.units - topology.units[pool] >= min(self._demand, self._max_size)
                and self._can_release(draft, pool)
                and can_remove_replica(self._floor, in_time.by_region, topology.region_by_pool[pool])
            ):
                draft.cancel_starting(pool, replica, reason)
                cancelled_ids.add(replica.slot_id)
                cancelled_units += topology.units[pool]
                in_time.add_replicas(pool, -1)
        return cancelled_units

    def _retire_worst(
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
                    self._requirements, draft.ready.by_region, self._topology.region_by_pool[pool]
                )
            ):
                heapq.heappop(heap)
            elif self._topology.units[pool] > units:
                min_rank = max(min_rank, -key[1] / max_rank_ratio)
                heapq.heappop(heap)
            else:
                draft.retire_ready(pool, reason)
                count, units = count - 1, units - self._topology.units[pool]

    def _remove_surplus(
        self, draft: FleetDraft, units: float, pools: range, minimum_ready: float, reason: str
    ) -> None:
        """Remove up to `units` of capacity from `pools`, the replicas that are not ready first."""
        if draft.has_unanswered_launches:
            # These cannot be cancelled yet, and no ready replica should go in their stead.
            units -= sum(self._topology.units[pool] for pool, _ in draft.starting_replicas if pool in pools)
        units -= self._cancel_newest(draft, units, pools, reason)
        self._retire_worst(
            draft, min(units, draft.ready.units - minimum_ready), pools, self._get_rank(draft), reason
        )
