"""The default policy: headroom from learned reclaim hazards, and placement by risk and price."""

import math
from collections import deque

from spotmesh.config.service import FleetConfig
from spotmesh.policy.backoff import ChurnBackoff
from spotmesh.policy.base import Snapshot
from spotmesh.policy.draft import FleetDraft, PoolRank
from spotmesh.policy.exposure import Exposure
from spotmesh.policy.forecast import Forecast
from spotmesh.policy.hazard import HazardModel
from spotmesh.policy.locality import Locality
from spotmesh.policy.planner import FleetSize, Planner, PolicyState
from spotmesh.policy.sizing import HeadroomSizer
from spotmesh.policy.storm import StormDetector
from spotmesh.protocol.slots import CapacityType

MAX_SIZING_ROUNDS = 4
RESIZE_CHANGE_SHARE = 0.01
"""Headroom is computed again when the hazards change, or this share of the spot replicas."""
CANARY_MIN_DEMAND_PER_ZONE = 3.0
"""A fleet this large keeps a replica in every zone, because only a zone in use shows its age."""
SCALE_IN_DELAY_S = 30.0
SCALE_IN_MARGIN_SHARE = 0.003
MAX_CANCEL_AGE_SHARE = 0.4
"""An on-demand replica that has loaded for longer is not given up for a spot replica that starts later."""
MIN_MOVE_SAVING = 0.2
"""A replica moves when it costs this much more than one elsewhere. A move pays for one load time."""
MAX_MOVE_SHARE = 0.03
MAX_MOVES_PER_PASS = 20
DROPPING_ZONE_COST = 1e30
WAVE_GAP_S = 45.0
"""A wave is in progress until no replica has been preempted for this long."""


class RiskPolicy(Planner):
    def __init__(self, config: FleetConfig) -> None:
        super().__init__(config)
        topology = self._topology
        self._hazard = HazardModel(topology)
        self._storm = StormDetector(topology)
        self._exposure = Exposure(config, topology, self._hazard)
        self._locality = Locality(config)
        self._churn_backoff = ChurnBackoff(config.replica.load_time_s)
        on_demand_price = min(topology.prices[pool] for pool in topology.on_demand_pools)
        self._spot_pools = [zone for zone in topology.spot_pools if topology.prices[zone] < on_demand_price]
        self._fallback_pools = [
            pool for pool, price in enumerate(topology.prices) if price >= on_demand_price
        ]
        mean_spot_price = sum(topology.prices[: topology.zone_count]) / topology.zone_count
        self._sizer = HeadroomSizer(config, topology, on_demand_price / mean_spot_price)
        self._sized_counts: list[int] | None = None
        self._predicted_preemptions: dict[int, int] = {}
        self._price_factors = [1.0] * len(topology.regions)
        self._peak_sizes: deque[tuple[float, float]] = deque()
        self._tolerated_size = 0
        self._keeps_canaries = False
        self._preempted_at = -math.inf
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

    def _observe_snapshot(self, snapshot: Snapshot, draft: FleetDraft, forecast: Forecast) -> None:
        for event in snapshot.events:
            pool = self._topology.pool_by_offering[event.offering]
            if event.kind == "launched":
                self._churn_backoff.record_launch(pool)
            elif event.kind == "preempted" and self._topology.is_spot(pool):
                self._preempted_at = snapshot.now
                if not draft.ready.by_pool[pool]:
                    self._churn_backoff.record_total_loss(pool, snapshot.now)
        draft.avoided_pools = set(self._churn_backoff.get_closed_zones(snapshot.now))
        self._storm.observe_events(snapshot.now, snapshot.events, self._hazard, draft.held.spot_by_region)
        if self._hazard.observe_events(
            snapshot.now, snapshot.events, draft.held.by_pool, self._storm.state.probability
        ):
            self._exposure = Exposure(self._config, self._topology, self._hazard)
            self._sized_counts = None
        # Replicas whose notices are still to come are replaced now.
        self._predicted_preemptions = self._hazard.predict_preemptions(snapshot.now, draft.held.by_pool)
        for zone, count in self._predicted_preemptions.items():
            draft.held.add_replicas(zone, -count)
            draft.ready.add_replicas(zone, -min(count, draft.ready.by_pool[zone]))
        self._update_headroom(draft, forecast)
        if snapshot.demand is not None:
            self._locality.observe_shares(snapshot.now, snapshot.demand.geography_shares)
        self._price_factors = self._locality.get_price_factors(draft.held.by_region)
        local_count = min(forecast.replicas + self._sizer.fallback_headroom, self._max_size)
        self._requirements = self._floor + self._locality.build_requirements(local_count)

    def _get_rank(self, draft: FleetDraft) -> PoolRank:
        get_default_rank = super()._get_rank(draft)
        zone_count = self._topology.zone_count
        return lambda pool: self._get_cost(draft, pool, 1) if pool < zone_count else get_default_rank(pool)

    def _get_cost(self, draft: FleetDraft, zone: int, extra_count: int) -> float:
        """Return the price, with the headroom that it needs, of the last replica after `extra_count` more."""
        headroom = self._sizer.get_headroom_per_replica(self._exposure, zone, draft.held, extra_count)
        if extra_count and zone in self._predicted_preemptions:
            headroom += DROPPING_ZONE_COST
        price_factor = self._price_factors[self._topology.region_by_pool[zone]]
        return self._topology.prices[zone] * price_factor * (1 + headroom)

    def _scale_out(self, draft: FleetDraft, forecast: Forecast) -> FleetSize:
        held, rank, needed = draft.held, self._get_rank(draft), forecast.replicas
        self._keeps_canaries = needed >= CANARY_MIN_DEMAND_PER_ZONE * self._topology.zone_count
        if self._keeps_canaries:
            for zone in self._spot_pools:
                if not held.by_pool[zone] and draft.is_open(zone) and zone not in self._predicted_preemptions:
                    draft.launch_replica(zone, "one replica in each zone measures its reclaim hazard")
        # Headroom depends on the placement, and the placement on the headroom.
        for _ in range(MAX_SIZING_ROUNDS):
            headroom = self._sizer.headroom
            target = min(math.ceil(needed) + headroom, self._max_size)
            reason = f"forecast demand of {needed:.1f} replicas, plus headroom of {headroom}"
            if not draft.launch_replicas(target - held.spot, self._spot_pools, rank, reason):
                break
            self._update_headroom(draft, forecast)
        minimum = min(math.ceil(needed) + self._sizer.fallback_headroom, target)
        if draft.outdated_replicas:
            # They are retired only above the target, so a successor that spot refuses must be on-demand.
            minimum = max(minimum, min(target, draft.ready.total))
        reason = f"fallback: spot supplies only {held.spot} of the {minimum} replicas required"
        draft.launch_replicas(minimum - held.total, self._fallback_pools, rank, reason)
        self._update_tolerated_size(draft.now, needed + headroom, forecast.deviation)
        self._move_replicas(draft, target)
        return FleetSize(target, minimum)

    def _can_release(self, draft: FleetDraft, pool: int) -> bool:
        is_canary = self._keeps_canaries and draft.held.by_pool[pool] == 1 and pool in self._spot_pools
        return not is_canary and super()._can_release(draft, pool)

    def _update_headroom(self, draft: FleetDraft, forecast: Forecast) -> None:
        counts = draft.held.by_pool[: self._topology.zone_count]
        # Without a fleet to judge by, assume that the missing replicas spread evenly.
        if draft.held.total < forecast.replicas / 2:
            zones = [zone for zone in self._spot_pools if draft.is_open(zone) and not draft.is_refusing(zone)]
            missing_count = min(math.ceil(forecast.replicas), self._max_size) - draft.held.total
            for index, zone in enumerate(zones):
                counts[zone] += max(missing_count + index, 0) // len(zones)
        if self._sized_counts is not None:
            change = sum(abs(count - sized) for count, sized in zip(counts, self._sized_counts, strict=True))
            if change <= RESIZE_CHANGE_SHARE * draft.held.spot:
                return
        self._sized_counts = counts
        self._sizer.update_headroom(draft.now, self._exposure, self._storm, counts, forecast)

    def _update_tolerated_size(self, now: float, size: float, deviation: float) -> None:
        """Tolerate the largest recent `size` plus a margin, so that noise does not restart replicas."""
        predicted_count = sum(self._predicted_preemptions.values())
        size += predicted_count
        peaks = self._peak_sizes
        while peaks and (peaks[-1][1] <= size or peaks[-1][0] > now):
            peaks.pop()
        peaks.append((now, size))
        while peaks[0][0] < now - SCALE_IN_DELAY_S:
            peaks.popleft()
        peak = peaks[0][1] - predicted_count
        margin = max(SCALE_IN_MARGIN_SHARE * peak, min(3 * deviation, 1.0))
        self._tolerated_size = min(math.ceil(peak + margin), self._max_size)

    def _move_replicas(self, draft: FleetDraft, target: int) -> None:
        """Launch successors for the costliest replicas. Scale-in retires those once the successors serve."""
        held = draft.held
        max_count = min(math.ceil(MAX_MOVE_SHARE * target), MAX_MOVES_PER_PASS)
        if draft.ready.spot < held.spot or not 0 <= self._tolerated_size - held.spot < max_count:
            return
        used_zones = [zone for zone in self._topology.spot_pools if draft.ready_replicas[zone]]
        open_zones = self._spot_pools
        moved_zones: list[int] = []
        while len(moved_zones) < max_count:
            used_zones = [zone for zone in used_zones if held.by_pool[zone] > int(self._keeps_canaries)]
            open_zones = [zone for zone in open_zones if draft.is_open(zone)]
            if not used_zones or not open_zones:
                break
            worst_cost, worst = max((self._get_cost(draft, zone, 0), zone) for zone in used_zones)
            best_cost, best = min((self._get_cost(draft, zone, 1), zone) for zone in open_zones)
            if worst_cost < best_cost * (1 + MIN_MOVE_SAVING) or not self._can_release(draft, worst):
                break
            offering = self._topology.offerings[worst]
            if draft.launch_replica(best, f"costs less for its risk than {offering.region}/{offering.zone}"):
                held.add_replicas(worst, -1)
                moved_zones.append(worst)
        for zone in moved_zones:
            held.add_replicas(zone, 1)

    def _scale_in(self, draft: FleetDraft, size: FleetSize) -> None:
        held, ready = draft.held, draft.ready
        if held.on_demand:
            self._release_on_demand(draft, size)
        else:
            self._surplus_since.pop("on-demand", None)
        reason = f"above the target of {size.target} replicas"
        # Otherwise the loading replicas above the target are the successors of moves.
        if ready.spot < size.minimum or self._storm.get_remaining_share(draft.now):
            self._cancel_newest(draft, held.spot - self._tolerated_size, self._topology.spot_pools, reason)
        surplus = min(held.spot - self._tolerated_size, ready.spot - size.target)
        if self._should_keep_surplus("spot", surplus, draft.now):
            return
        zones = [zone for zone in self._topology.spot_pools if zone not in self._predicted_preemptions]
        self._retire_worst(draft, surplus, zones, lambda zone: self._get_cost(draft, zone, 0), reason)

    def _release_on_demand(self, draft: FleetDraft, size: FleetSize) -> None:
        held, ready, pools = draft.held, draft.ready, self._topology.on_demand_pools
        minimum = size.minimum
        if held.spot < minimum:
            minimum += self._tolerated_size - size.target
        reason = "the fleet is large enough without this on-demand replica"
        max_age_s = MAX_CANCEL_AGE_SHARE * self._config.replica.load_time_s
        self._cancel_newest(
            draft, held.total - minimum, pools, reason, math.inf if ready.total >= minimum else max_age_s
        )
        surplus = min(ready.total, held.total) - minimum
        if not self._should_keep_surplus("on-demand", surplus, draft.now):
            self._retire_worst(draft, surplus, pools, self._get_rank(draft), reason)

    def _should_keep_surplus(self, capacity_type: CapacityType, surplus: int, now: float) -> bool:
        """Keep ready replicas during a wave, unless they have been surplus for a whole load time."""
        if surplus <= 0:
            self._surplus_since.pop(capacity_type, None)
            return True
        duration_s = now - self._surplus_since.setdefault(capacity_type, now)
        return now - self._preempted_at < WAVE_GAP_S and duration_s < self._config.replica.load_time_s
