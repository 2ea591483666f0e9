"""The order of the steps that all policies share in one planning pass."""

import abc
import logging
import math
from functools import partial
from typing import NamedTuple

import msgspec

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Plan, Snapshot
from spotmesh.policy.budget import compute_spare_budget, is_budget_binding, retire_over_budget
from spotmesh.policy.cloud_reserve import free_slots_for_reserve
from spotmesh.policy.draft import FleetDraft, PoolRank
from spotmesh.policy.floor import (
    get_floor_size,
)
from spotmesh.policy.forecast import DemandForecaster, Forecast
from spotmesh.policy.full_fleet import SlotKeeper
from spotmesh.policy.prices import PriceTracker
from spotmesh.policy.requirements import FleetRequirements, PoolChoice, may_be_met, meet_in_any_pool
from spotmesh.policy.residency import Headroom, ResidentDemand
from spotmesh.policy.retirements import MAX_RETIREMENTS_PER_STEP, RetirementSelector
from spotmesh.policy.schedule import ScheduledDemand
from spotmesh.policy.size_preference import SizePreference, free_slots_for_larger_machines
from spotmesh.policy.state import PolicyState
from spotmesh.policy.topology import Topology

logger = logging.getLogger(__name__)

ROLLOUT_RESERVE_SHARE = 0.05
"""Share of max_replicas that is kept free for successors while replicas need replacement."""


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
        self._requirements = FleetRequirements(config, self._topology, uses_spot=self.uses_spot)
        self._retirements = RetirementSelector(self._topology, self._requirements, self._can_release)
        self._floor = self._requirements.floor
        self._floor_size = get_floor_size(config, self._topology)
        self._size_preference = SizePreference(self._topology, config.max_replicas, self._floor_size)
        reserved_pools = list(self._topology.reserved_counts)
        self._base_pools = [*self._topology.spot_pools, *reserved_pools] if self.uses_spot else reserved_pools
        """Where the policy launches first."""
        self._fallback_pools = list(self._topology.on_demand_pools)
        self._refusing_pools: set[int] = set()
        self._max_size = config.max_replicas
        """The units that max_replicas allows."""
        self._demand = 0.0
        """The larger of the forecast and the schedules."""
        self._demand_source = "forecast"
        self._spare_budget = math.inf
        self._has_inherited_fleet: bool | None = None
        self._slots = SlotKeeper(config, self._topology, self._requirements)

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
        self._spare_budget = compute_spare_budget(
            self._config, self._topology, self._refusing_pools, snapshot.replicas, []
        )
        demand_forecast = self._forecaster.update_forecast(
            snapshot.now, snapshot.demand, snapshot.early_stream_count
        )
        scheduled_replicas = self._schedule.get_replicas(snapshot.wall_time or snapshot.now)
        self._demand = max(demand_forecast.replicas, scheduled_replicas)
        self._demand_source = "scheduled" if 0 < self._demand == scheduled_replicas else "forecast"
        draft = FleetDraft(self._topology, snapshot, self._refusing_pools)
        # A slow replica counts as a whole one in `draft`, so what it lacks is added to the demand.
        forecast = demand_forecast._replace(replicas=self._demand + draft.missing_capacity)
        is_replacing = bool(draft.outdated_replicas) and not snapshot.is_paused
        max_count = get_rollout_size(self._config) if is_replacing else self._config.max_replicas
        self._max_size = self._size_preference.get_max_units(draft, max_count)
        self._size_preference.update_demand(forecast.replicas)

        self._retirements.needed_units = min(self._demand, self._max_size)
        self._requirements.required = self._floor
        self._observe_snapshot(snapshot, draft, forecast)
        if snapshot.demand is not None:
            self._resident_demand.observe_shares(snapshot.now, snapshot.demand.resident_shares, self._demand)
        self._meet_requirements(draft, forecast)
        draft.keep_slots_for(forecast.replicas + 3 * forecast.deviation)
        size = full_size = self._scale_out(draft, forecast)
        if draft.budget < math.inf:
            if not snapshot.is_paused:
                retire_over_budget(draft, self._requirements, MAX_RETIREMENTS_PER_STEP)
            size = self._fit_budget(draft, size)
        is_waiting = draft.held.units < size.minimum
        is_waiting |= any(may_be_met(draft, item) for item in self._requirements.required)
        claimed_slot_count = draft.held.total + min(len(draft.outdated_replicas), draft.surge)
        if not snapshot.is_paused and not self._slots.retire_over_cap(draft, MAX_RETIREMENTS_PER_STEP):
            self._retire_replicas(draft, snapshot, size, size == full_size)
        if draft.outdated_replicas:
            # One slot at a time is enough for a replacement.
            is_waiting = not (draft.starting_replicas or draft.has_unanswered_launches or draft.retirements)
        target_count = max(math.ceil(size.target / draft.held.mean_units), self._floor_size)
        launches = draft.get_launches()
        self._spare_budget = compute_spare_budget(
            self._config, self._topology, self._refusing_pools, snapshot.replicas, launches
        )
        return Plan(
            launches,
            draft.retirements,
            demand_forecast.replicas,
            min(target_count, self._config.max_replicas),
            scheduled_replicas,
            math.ceil(full_size.target - size.target),
            draft.held.mean_units,
            self._spare_budget,
            size.target - draft.missing_capacity,
            claimed_slot_count + (is_waiting and not draft.has_free_slot),
        )

    def _retire_replicas(
        self, draft: FleetDraft, snapshot: Snapshot, size: FleetSize, is_affordable: bool
    ) -> None:
        config, requirements = self._config, self._requirements
        surge_count = config.max_replicas - get_rollout_size(config)
        if draft.outdated_replicas:
            self._retirements.retire_outdated(draft, size.target, snapshot.cordoned_regions)
        # An inherited fleet was sized for a demand that this policy has not seen yet.
        if self._forecaster.has_measurement or not self._has_inherited_fleet:
            self._scale_in(draft, size)
            kept = [self._floor[0], *requirements.resident_minimums]
            free_slots_for_reserve(config, draft, kept, size.target, surge_count)
            self._slots.free_slots_for_residents(draft, surge_count)
            if draft.ready.total >= config.max_replicas and is_affordable:
                free_slots_for_larger_machines(draft, requirements, self._demand, surge_count)
        self._slots.free_slot_for_successor(draft, snapshot, self._demand + draft.missing_capacity)
        self._slots.free_slots_for_regions(draft)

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
        # Until the first measurement, the configuration's initial values apply, which may have changed.
        if state.forecast.first_sample_at is not None:
            self._forecaster.state, self._forecaster.prior_headroom = state.forecast, 0
            if state.resident_shares is not None:
                self._resident_demand.shares = state.resident_shares
        pools = self._topology.pool_by_offering
        self._refusing_pools = {pools[item] for item in state.refusing_offerings if item in pools}
        self._has_inherited_fleet = False
        self._slots.reserves_region_slots = state.reserves_region_slots
        self._price_tracker.restore_prices(state.prices)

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

    def _meet_requirements(self, draft: FleetDraft, forecast: Forecast) -> None:
        pools = PoolChoice(self._base_pools, self._fallback_pools, self._get_rank(draft))
        self._slots.use_reserved_slots(draft, partial(meet_in_any_pool, pools))
        required, self._requirements.resident_shares, preferred = self._resident_demand.build_requirements(
            forecast, draft.held, partial(self._get_resident_headroom, draft)
        )
        self._requirements.required = self._requirements.required + required
        self._requirements.launch_missing(draft, pools, forecast.replicas, preferred)
        # Reservations also take over the demand that other replicas already serve.
        missing_units = math.ceil(self._demand) - draft.held.reserved_units
        draft.launch_capacity(
            missing_units, self._topology.reserved_counts, pools.rank, "the reservation is paid for"
        )

    def _fit_budget(self, draft: FleetDraft, size: FleetSize) -> FleetSize:
        """Return `size`, less what the budget withholds. Otherwise no replica could ever be replaced."""
        units = draft.held.units
        if units < size.minimum and is_budget_binding(draft, [*self._base_pools, *self._fallback_pools]):
            return FleetSize(units, units)
        if units < size.target and is_budget_binding(draft, self._base_pools):
            return FleetSize(units, size.minimum)
        return size

    def _can_release(self, draft: FleetDraft, pool: int) -> bool:
        """Return True if the next pass would not have to launch a replica in its stead."""
        topology = self._topology
        if pool in topology.reserved_counts and draft.held.reserved_units - topology.units[pool] < math.ceil(
            self._demand
        ):
            return False
        return self._requirements.can_release(draft, pool)

    def _remove_surplus(
        self, draft: FleetDraft, units: float, pools: range, minimum_ready: float, reason: str
    ) -> None:
        self._retirements.remove_surplus(draft, units, pools, minimum_ready, self._get_rank(draft), reason)
