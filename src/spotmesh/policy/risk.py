"""The default policy: headroom from learned reclaim hazards, and placement by risk and price."""

import math
import statistics
from collections import deque
from collections.abc import Sequence

from spotmesh.config.service import FleetConfig
from spotmesh.policy.backoff import ChurnBackoff
from spotmesh.policy.base import Overflow, Snapshot
from spotmesh.policy.budget import get_affordable_share
from spotmesh.policy.draft import FleetDraft, PoolRank
from spotmesh.policy.exposure import Exposure
from spotmesh.policy.forecast import Forecast
from spotmesh.policy.hazard import HazardModel
from spotmesh.policy.locality import Locality
from spotmesh.policy.loss_filter import LossFilter
from spotmesh.policy.planner import FleetSize, Planner
from spotmesh.policy.residency import Headroom
from spotmesh.policy.resident_headroom import ResidentHeadroom
from spotmesh.policy.sizing import HeadroomSizer
from spotmesh.policy.state import PolicyState
from spotmesh.policy.storm import StormDetector
from spotmesh.protocol.slots import CapacityType, describe_pool

MAX_SIZING_ROUNDS = 4
RESIZE_CHANGE_SHARE = 0.01
"""Headroom is computed again when the hazards change, or this share of the spot replicas."""
CANARY_MIN_DEMAND_PER_POOL = 3.0
"""A fleet this large keeps a replica in every competitive pool, because only a pool in use shows its age."""
MAX_CANARY_PRICE_FACTOR = 1.5
"""A pool is competitive up to this many times the fleet's mean spot price per unit."""
SCALE_IN_DELAY_S = 30.0
SCALE_IN_MARGIN_SHARE = 0.003
MIN_BILLED_DURATION_S = 60.0
"""EC2 and GCE bill a machine for at least this long."""
MIN_CANCEL_AGE_SHARE = 1 / 6
"""Of the load time. It applies if shorter, so that a surplus load is cancelled long before it is ready."""
MAX_CANCEL_AGE_SHARE = 0.4
"""An on-demand replica that has loaded for longer is not given up for a spot replica that starts later."""
MIN_MOVE_SAVING = 0.2
"""A replica moves when it costs this much more than one elsewhere. A move pays for one load time."""
MOVE_DURATION_LOAD_TIMES = 1.25
MOVE_BACK_DELAY_LOAD_TIMES = 20
"""A pool whose successors of a move were retired as surplus gets no others for this long. Otherwise a move
whose successors sell out halfway repeats for ever: the first ones replace nothing, and are retired."""
MAX_MOVE_SHARE = 0.03
MAX_MOVES_PER_PASS = 20
AVOIDED_POOL_FACTOR = 1e30
"""Ranks a pool behind the others, and keeps the order by price and risk among those that have the factor."""
MAX_UNANSWERED_LAUNCHES = 32
"""About 2.5 s of one pool's launch calls. While most pools drop, further successors go to dropping ones."""
WAVE_GAP_S = 45.0
"""A wave is in progress until no replica has been preempted for this long."""


class RiskPolicy(Planner):
    def __init__(self, config: FleetConfig) -> None:
        super().__init__(config)
        topology = self._topology
        self._hazard = HazardModel(topology)
        self._storm = StormDetector(topology)
        self._loss_filter = LossFilter(topology)
        self._exposure = Exposure(topology, self._hazard)
        self._locality = Locality(config)
        self._churn_backoff = ChurnBackoff(config.max_load_time_s)
        self._sizer = HeadroomSizer(config, topology)
        self._resident_headrooms: dict[frozenset[int], ResidentHeadroom] = {}
        self._sized_units: list[float] | None = None
        self._fallback_price = 0.0
        """The lowest price per unit of the fallback pools that sell."""
        self._predicted_preemptions: dict[int, int] = {}
        self._peak_sizes: deque[tuple[float, float]] = deque()
        self._tolerated_size = 0
        self._has_warm_caches = False
        self._canary_pools: set[int] = set()
        self._move_destinations: set[int] = set()
        """The pools in which the last moves launched several successors for one larger machine."""
        self._move_undone_at: dict[int, float] = {}
        """When scale-in last retired a replica of such a pool."""
        self._overflow: Overflow | None = None
        self._preempted_at = self._launched_at = self._moved_at = -math.inf
        self._surplus_since: dict[CapacityType, float] = {}

    def _get_state(self) -> PolicyState:
        state = super()._get_state()
        state.hazard, state.shortfall_share = self._hazard.state, self._sizer.shortfall_share
        state.storm = self._storm.state
        return state

    def _set_state(self, state: PolicyState) -> None:
        super()._set_state(state)
        self._hazard = HazardModel(self._topology, state.hazard)
        self._storm = StormDetector(self._topology, state.storm)
        self._sizer.shortfall_share = state.shortfall_share or self._sizer.shortfall_share

    def _classify_pools(self, snapshot: Snapshot) -> None:
        """Spot is the base unless on-demand that sells is cheaper. So is on-demand that undercuts spot."""
        topology = self._topology
        prices = list(map(topology.get_unit_price, range(len(topology.prices))))
        mean_spot_price = statistics.fmean(prices[: topology.spot_pool_count])
        selling_prices = [
            prices[pool]
            for pool in topology.on_demand_pools
            if pool not in self._refusing_pools
            and topology.offerings[pool] not in snapshot.unavailable_offerings
        ]
        self._fallback_price = min(
            selling_prices, default=max(prices[pool] for pool in topology.on_demand_pools)
        )
        topology.is_base = [
            price < (self._fallback_price if topology.is_spot(pool) else mean_spot_price)
            for pool, price in enumerate(prices)
        ]
        self._base_pools = [pool for pool, is_base in enumerate(topology.is_base) if is_base]
        self._fallback_pools = [pool for pool, is_base in enumerate(topology.is_base) if not is_base]

    def _observe_snapshot(self, snapshot: Snapshot, draft: FleetDraft, forecast: Forecast) -> None:
        held = draft.held
        for event in snapshot.events:
            pool = self._topology.pool_by_offering[event.offering]
            if event.kind == "launched":
                self._churn_backoff.record_launch(pool)
                if self._topology.is_spot(pool):
                    self._launched_at = snapshot.now
            elif event.kind == "preempted" and self._topology.is_spot(pool):
                self._preempted_at = snapshot.now
                if not draft.ready.by_pool[pool]:
                    self._churn_backoff.record_total_loss(pool, snapshot.now)
        draft.avoided_pools = set(self._churn_backoff.get_closed_pools(snapshot.now))
        events = self._loss_filter.select_events(snapshot.events, held.by_pool)
        self._storm.observe_events(snapshot.now, events, self._hazard, held.spot_units_by_region)
        if self._hazard.observe_events(snapshot.now, events, held.by_pool, self._storm.state.probability):
            self._exposure = Exposure(self._topology, self._hazard)
            self._sized_units = None
        if overflow := snapshot.overflow:
            share = get_affordable_share(self._config, overflow, self._spare_budget)
            overflow = Overflow(share * overflow.stream_count, overflow.price_ratio) if share else None
        if overflow != self._overflow:
            self._overflow, self._sized_units = overflow, None
        # Replicas whose notices are still to come are replaced now.
        self._predicted_preemptions = self._hazard.predict_preemptions(
            snapshot.now, held.by_pool, draft.ready.by_pool
        )
        for pool, count in self._predicted_preemptions.items():
            held.add_replicas(pool, -count)
            draft.ready.add_replicas(pool, -min(count, draft.ready.by_pool[pool]))
        self._update_headroom(draft, forecast)
        if snapshot.demand is not None:
            self._has_warm_caches = snapshot.demand.cached_token_share > 0
            self._locality.observe_demand(snapshot.now, snapshot.demand)
        fleet_units = max(min(forecast.replicas + self._sizer.headroom, self._max_size), held.units)
        self._locality.update_targets(fleet_units)
        local_units = min(forecast.replicas + self._sizer.fallback_headroom, self._max_size)
        self._requirements.required = self._floor + self._locality.build_requirements(local_units, held)

    def _get_resident_headroom(
        self, draft: FleetDraft, regions: frozenset[int], forecast: Forecast
    ) -> Headroom:
        if regions not in self._resident_headrooms:
            self._resident_headrooms[regions] = ResidentHeadroom(self._config, self._topology, regions)
        return self._resident_headrooms[regions].compute_headroom(
            draft.now, self._exposure, self._storm, draft.held, forecast, self._sizer.price_ratio
        )

    def _get_rank(self, draft: FleetDraft) -> PoolRank:
        get_default_rank, count = super()._get_rank(draft), self._topology.spot_pool_count
        return lambda pool: self._get_cost(draft, pool, 1) if pool < count else get_default_rank(pool)

    def _get_cost(self, draft: FleetDraft, pool: int, extra_count: float) -> float:
        """Return the price per unit, with its headroom, of the last machine after `extra_count` more."""
        topology, headroom = self._topology, 0.0
        if topology.is_spot(pool):
            headroom = self._sizer.get_headroom_per_unit(self._exposure, pool, draft.held, extra_count)
        region, extra_units = topology.region_by_pool[pool], extra_count * topology.units[pool]
        price_factor = self._locality.get_price_factor(region, draft.held.units_by_region, extra_units)
        if extra_count:
            price_factor *= self._get_wave_factor(draft, pool)
        price_factor *= self._size_preference.get_price_factor(
            pool, draft.held.total + max(extra_count - 1, 0)
        )
        return topology.get_unit_price(pool) * price_factor * (1 + headroom)

    def _get_wave_factor(self, draft: FleetDraft, pool: int) -> float:
        """Avoid dropping pools, unless the few others would queue all the successors of a wide wave."""
        is_wide_wave = 2 * len(self._predicted_preemptions) > self._topology.spot_pool_count
        if is_wide_wave and draft.unanswered_counts[pool] >= MAX_UNANSWERED_LAUNCHES:
            return AVOIDED_POOL_FACTOR**2
        return AVOIDED_POOL_FACTOR if pool in self._predicted_preemptions else 1.0

    def _scale_out(self, draft: FleetDraft, forecast: Forecast) -> FleetSize:
        held, rank, needed = draft.held, self._get_rank(draft), forecast.replicas
        self._launch_canaries(draft, needed)
        # Headroom depends on the placement, and the placement on the headroom.
        for _ in range(MAX_SIZING_ROUNDS):
            headroom = self._sizer.headroom
            target = min(math.ceil(needed) + headroom, self._max_size)
            reason = f"{self._demand_source} demand of {needed:.1f} replicas, plus headroom of {headroom}"
            if draft.now - self._preempted_at < WAVE_GAP_S:
                reason += ", after preemptions"
            elif draft.outdated_replicas:
                reason += ", to replace outdated, cordoned or unhealthy replicas"
            if not draft.launch_capacity(target - held.base_units, self._base_pools, rank, reason):
                break
            self._update_headroom(draft, forecast)
        minimum = min(math.ceil(needed) + self._sizer.fallback_headroom, target)
        if draft.outdated_replicas:
            # They are retired only above the target, so a successor that spot refuses must be on-demand.
            minimum = max(minimum, min(target, math.ceil(draft.ready.units)))
        reason = f"fallback: spot supplies only {held.base_units:g} of the {minimum} replicas required"
        draft.launch_capacity(minimum - held.units, self._fallback_pools, rank, reason)
        self._update_tolerated_size(
            draft.now, needed + forecast.transient_replicas + headroom, forecast.deviation
        )
        if not self._should_cancel_surplus_loads(draft, minimum):
            self._move_replicas(draft, target)
        return FleetSize(target, minimum)

    def _launch_canaries(self, draft: FleetDraft, needed: float) -> None:
        topology, held = self._topology, draft.held
        max_price = MAX_CANARY_PRICE_FACTOR * self._get_mean_spot_price(held.units_by_pool)
        max_units = (needed - held.firm_units) / CANARY_MIN_DEMAND_PER_POOL
        prices = {pool: topology.get_unit_price(pool) for pool in self._base_pools if topology.is_spot(pool)}
        pools = [pool for pool, price in prices.items() if price <= max_price]
        units = sum(topology.units[pool] for pool in pools)
        # A canary changes the mean price and the firm capacity, so it is kept under wider limits.
        slack = 1 + MIN_MOVE_SAVING
        self._canary_pools = {
            pool
            for pool, price in prices.items()
            if price <= slack * max_price and units <= slack * max_units
        }
        for pool in pools if units <= max_units else ():
            if not held.by_pool[pool] and draft.is_open(pool) and pool not in self._predicted_preemptions:
                draft.launch_replica(pool, "one replica in each zone measures its reclaim hazard")

    def _get_mean_spot_price(self, units_by_pool: Sequence[float]) -> float:
        """Return the price per unit of the spot replicas, or without any that of the spot pools."""
        pools = self._topology.spot_pools
        weights = units_by_pool[: len(pools)]
        return statistics.fmean(map(self._topology.get_unit_price, pools), weights if any(weights) else None)

    def _can_release(self, draft: FleetDraft, pool: int) -> bool:
        is_canary = pool in self._canary_pools and draft.held.by_pool[pool] == 1
        return not is_canary and super()._can_release(draft, pool)

    def _update_headroom(self, draft: FleetDraft, forecast: Forecast) -> None:
        topology, held = self._topology, draft.held
        units = held.units_by_pool[: topology.spot_pool_count]
        # Without a fleet to judge by, assume that the missing replicas spread evenly.
        if held.units < forecast.replicas / 2:
            pools = [
                pool
                for pool in self._base_pools
                if topology.is_spot(pool) and draft.is_open(pool) and not draft.is_refusing(pool)
            ]
            missing_units = min(math.ceil(forecast.replicas), self._max_size) - held.units
            for index, pool in enumerate(pools):
                units[pool] += max(missing_units + index, 0) // len(pools)
        if self._sized_units is not None:
            change = sum(abs(item - sized) for item, sized in zip(units, self._sized_units, strict=True))
            if change <= RESIZE_CHANGE_SHARE * held.spot_units:
                return
        self._sized_units = units
        self._sizer.price_ratio = self._fallback_price / self._get_mean_spot_price(units)
        self._sizer.update_headroom(
            draft.now, self._exposure, self._storm, units, held.firm_units, forecast, self._overflow
        )

    def _update_tolerated_size(self, now: float, size: float, deviation: float) -> None:
        """Tolerate the largest recent `size` plus a margin, so that noise does not restart replicas."""
        predicted_units = sum(
            count * self._topology.units[pool] for pool, count in self._predicted_preemptions.items()
        )
        size += predicted_units
        peaks = self._peak_sizes
        while peaks and (peaks[-1][1] <= size or peaks[-1][0] > now):
            peaks.pop()
        peaks.append((now, size))
        while peaks[0][0] < now - SCALE_IN_DELAY_S:
            peaks.popleft()
        peak = peaks[0][1] - predicted_units
        margin = max(SCALE_IN_MARGIN_SHARE * peak, min(3 * deviation, 1.0))
        self._tolerated_size = min(math.ceil(peak + margin), self._max_size)

    def _move_replicas(self, draft: FleetDraft, target: int) -> None:
        """Launch successors for the costliest replicas. Scale-in retires those once the successors serve."""
        topology, held = self._topology, draft.held
        max_units = max(min(math.ceil(MAX_MOVE_SHARE * target), MAX_MOVES_PER_PASS), topology.max_units)
        # A surplus that is smaller than a machine cannot be retired.
        is_near_target = -topology.max_units < self._tolerated_size - held.base_units < max_units
        if draft.ready.base_units < held.base_units or not is_near_target:
            return
        used_pools = [
            pool for pool, items in enumerate(draft.ready_replicas) if items and topology.is_base[pool]
        ]
        min_time = draft.now - MOVE_BACK_DELAY_LOAD_TIMES * self._config.max_load_time_s
        open_pools = [
            pool
            for pool in self._base_pools
            if not min_time < self._move_undone_at.get(pool, min_time) <= draft.now
        ]
        moved_pools: list[int] = []
        destinations = set()
        launched_units, moved_units = max(held.base_units - self._tolerated_size, 0.0), 0.0
        while moved_units < max_units:
            used_pools = [pool for pool in used_pools if held.by_pool[pool] > (pool in self._canary_pools)]
            open_pools = [pool for pool in open_pools if draft.is_open(pool)]
            if not used_pools or not open_pools:
                break
            worst_cost, worst = max((self._get_cost(draft, pool, 0), pool) for pool in used_pools)
            # Price all the successors that it needs, so that the reverse move cannot look better afterwards.
            missing_units = moved_units + topology.units[worst] - launched_units
            best_cost, best = min(
                (self._get_cost(draft, pool, max(missing_units / topology.units[pool], 1)), pool)
                for pool in open_pools
            )
            if worst_cost <= best_cost * (1 + MIN_MOVE_SAVING) or not self._can_release(draft, worst):
                break
            if missing_units > 0:
                reason = f"costs less for its risk than {describe_pool(topology.offerings[worst])}"
                if draft.launch_replica(best, reason):
                    launched_units += topology.units[best]
                self._moved_at = draft.now
                if topology.units[best] < topology.units[worst]:
                    destinations.add(best)
            if launched_units >= moved_units + topology.units[worst]:
                held.add_replicas(worst, -1)
                moved_pools.append(worst)
                moved_units += topology.units[worst]
        for pool in moved_pools:
            held.add_replicas(pool, 1)
        self._move_destinations = destinations or self._move_destinations

    def _should_cancel_surplus_loads(self, draft: FleetDraft, minimum: float) -> bool:
        """Whether even the successors of moves are cancelled. No move starts meanwhile."""
        return draft.ready.base_units < minimum or self._storm.get_remaining_share(draft.now) > 0

    def _has_recent_launch(self, now: float) -> bool:
        """Whether the last spot machine is within the time that is billed even if it ends now.

        Until then a surplus load is free, and the next notice or silence uses it instead of a new launch.
        """
        min_age_s = min(MIN_BILLED_DURATION_S, MIN_CANCEL_AGE_SHARE * self._config.max_load_time_s)
        return 0 <= now - self._launched_at < min_age_s

    def _scale_in(self, draft: FleetDraft, size: FleetSize) -> None:
        topology, held, ready = self._topology, draft.held, draft.ready
        if held.fallback_units:
            self._release_fallback(draft, size)
        else:
            self._surplus_since.pop("on-demand", None)
        reason = f"above the target of {size.target:g} replicas"
        # A ready replica with a warm cache is worth more than any load but the successor of a move.
        is_moving = 0 <= draft.now - self._moved_at < MOVE_DURATION_LOAD_TIMES * self._config.max_load_time_s
        prefers_ready = self._has_warm_caches and not is_moving
        may_cancel = prefers_ready or self._should_cancel_surplus_loads(draft, size.minimum)
        if may_cancel and not self._has_recent_launch(draft.now):
            self._retirements.cancel_newest(
                draft, held.base_units - self._tolerated_size, topology.spot_pools, reason
            )
        min_ready_units = self._tolerated_size if prefers_ready else size.target
        surplus = min(held.base_units - self._tolerated_size, ready.base_units - min_ready_units)
        if self._should_keep_surplus("spot", surplus, draft.now):
            return
        pools = [
            pool
            for pool, is_base in enumerate(topology.is_base)
            if is_base and pool not in self._predicted_preemptions
        ]
        counts = {pool: ready.by_pool[pool] for pool in self._move_destinations}
        # A move would only buy back a much cheaper replica.
        self._retirements.retire_worst(
            draft, surplus, pools, lambda pool: self._get_cost(draft, pool, 0), reason, 1 + MIN_MOVE_SAVING
        )
        self._move_undone_at |= {pool: draft.now for pool in counts if ready.by_pool[pool] < counts[pool]}

    def _release_fallback(self, draft: FleetDraft, size: FleetSize) -> None:
        held, ready = draft.held, draft.ready
        pools = self._fallback_pools
        minimum = size.minimum
        if held.base_units < minimum:
            minimum += self._tolerated_size - size.target
        reason = "the fleet is large enough without this on-demand replica"
        max_age_s = MAX_CANCEL_AGE_SHARE * self._config.max_load_time_s
        self._retirements.cancel_newest(
            draft, held.units - minimum, pools, reason, math.inf if ready.units >= minimum else max_age_s
        )
        surplus = min(ready.units, held.units) - minimum
        if not self._should_keep_surplus("on-demand", surplus, draft.now):
            self._retirements.retire_worst(draft, surplus, pools, self._get_rank(draft), reason)

    def _should_keep_surplus(self, capacity_type: CapacityType, surplus: float, now: float) -> bool:
        """Keep ready replicas during a wave, unless they have been surplus for a whole load time."""
        if surplus <= 0:
            self._surplus_since.pop(capacity_type, None)
            return True
        duration_s = now - self._surplus_since.setdefault(capacity_type, now)
        return now - self._preempted_at < WAVE_GAP_S and duration_s < self._config.max_load_time_s
