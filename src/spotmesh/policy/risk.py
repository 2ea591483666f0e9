"""The default policy: headroom from learned reclaim hazards, and placement by risk and price."""

import math
from collections import deque
from typing import NamedTuple

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Snapshot
from spotmesh.policy.draft import FleetDraft, PoolRank
from spotmesh.policy.exposure import Exposure
from spotmesh.policy.forecast import Forecast
from spotmesh.policy.hazard import HazardModel, HazardPriors
from spotmesh.policy.headroom import compute_expected_shortfalls, compute_loss_distribution, find_headroom
from spotmesh.policy.locality import Locality
from spotmesh.policy.planner import FleetSize, Planner, PolicyState

MAX_SIZING_ROUNDS = 4


class RiskTuning(NamedTuple):
    priors: HazardPriors = HazardPriors()
    budget_share: float = 1.0
    tilt: float = 9.0
    anticipates: bool = True
    weighs_locality: bool = True
    canary_min_replicas_per_zone: float = 3.0
    spot_margin_share: float = 0.003
    scale_in_delay_s: float = 20.0
    on_demand_margin_share: float = 0.003
    cancel_age_share: float = 0.4
    max_headroom_share: float = 0.7
    rebalance_gain: float = 1.0
    rebalance_share: float = 0.03
    on_demand_budget_factor: float = 1.0


class RiskPolicy(Planner):
    def __init__(self, config: FleetConfig, tuning: RiskTuning | None = None) -> None:
        super().__init__(config)
        self._tuning = tuning or RiskTuning()
        topology = self._topology
        self._hazard = HazardModel(topology, self._tuning.priors)
        self._exposure = Exposure(config, topology, self._hazard, 0.0)
        on_demand_price = min(topology.prices[topology.zone_count :])
        self._spot_pools = [zone for zone in topology.spot_pools if topology.prices[zone] < on_demand_price]
        self._price_ratio = (
            on_demand_price * topology.zone_count / sum(topology.prices[: topology.zone_count])
        )
        self._predicted_preemptions: dict[int, int] = {}
        self._headroom = self._fallback_headroom = 0
        self._sized_counts: list[int] | None = None
        self._tilt = 1.0
        self._peak_sizes: deque[tuple[float, float]] = deque()
        self._tolerated_size = 0
        self._locality = Locality(config)
        self._price_factors = [1.0] * len(topology.regions)

    def _get_state(self) -> PolicyState:
        state = super()._get_state()
        state.hazard = self._hazard.state
        return state

    def _set_state(self, state: PolicyState) -> None:
        super()._set_state(state)
        self._hazard = HazardModel(self._topology, self._tuning.priors, state.hazard)

    def _observe_snapshot(self, snapshot: Snapshot, draft: FleetDraft, forecast: Forecast) -> None:
        hazard, tuning = self._hazard, self._tuning
        if hazard.observe_events(snapshot.now, snapshot.events, draft.held.by_pool):
            lead_s = hazard.get_drop_duration_s() / 2 * tuning.anticipates
            self._exposure = Exposure(self._config, self._topology, hazard, lead_s)
            self._sized_counts = None
        self._predicted_preemptions = hazard.predict_preemptions(snapshot.now, draft.held.by_pool)
        if tuning.anticipates:
            for zone, count in self._predicted_preemptions.items():
                draft.held.add_replicas(zone, -count)
                draft.ready.add_replicas(zone, -min(count, draft.ready.by_pool[zone]))
        if snapshot.demand is not None and tuning.weighs_locality:
            self._locality.observe_shares(snapshot.now, snapshot.demand.geography_shares)
        self._price_factors = self._locality.get_price_factors(draft.held.by_region)
        local_count = min(forecast.replicas + self._fallback_headroom, self._max_size)
        self._requirements = self._floor + self._locality.build_requirements(local_count)
        fleet_size = max(forecast.replicas, self._config.min_ready_replicas)
        self._tilt = tuning.tilt / max(self._headroom, 0.1 * fleet_size, 1.0)

    def _get_rank(self, draft: FleetDraft) -> PoolRank:
        get_default_rank = super()._get_rank(draft)
        zone_count = self._topology.zone_count
        return lambda pool: self._get_cost(draft, pool, 1) if pool < zone_count else get_default_rank(pool)

    def _get_cost(self, draft: FleetDraft, zone: int, extra_count: int) -> float:
        """Return the price per unit of dependable capacity of the last replica in `zone`."""
        odds = self._exposure.get_risk_odds(zone, draft.held.by_pool, extra_count, self._tilt)
        if extra_count and zone in self._predicted_preemptions:
            odds += 1e30
        price_factor = self._price_factors[self._topology.region_by_pool[zone]]
        return self._topology.prices[zone] * price_factor * (1 + odds)

    def _scale_out(self, draft: FleetDraft, forecast: Forecast) -> FleetSize:
        held, rank = draft.held, self._get_rank(draft)
        needed = forecast.replicas
        if needed >= self._tuning.canary_min_replicas_per_zone * self._topology.zone_count:
            for zone in self._spot_pools:
                if not held.by_pool[zone] and draft.is_open(zone) and zone not in self._predicted_preemptions:
                    draft.launch_replica(zone, "one replica in each zone measures its hazard")
        # Headroom depends on the placement, and the placement on the headroom.
        for _ in range(MAX_SIZING_ROUNDS):
            self._update_headroom(draft, forecast)
            target = min(math.ceil(needed) + self._headroom, self._max_size)
            reason = f"demand of {needed:.0f} plus headroom of {self._headroom} for reclaims"
            if not draft.launch_replicas(target - held.spot, self._spot_pools, rank, reason):
                break
        minimum = min(math.ceil(needed) + self._fallback_headroom, target)
        reason = f"fallback: spot supplies {held.spot} of the {minimum} replicas required"
        draft.launch_replicas(minimum - held.total, self._topology.on_demand_pools, rank, reason)
        self._update_tolerated_size(draft.now, needed + self._headroom)
        self._rebalance_spot(draft, target)
        return FleetSize(target, minimum)

    def _update_headroom(self, draft: FleetDraft, forecast: Forecast) -> None:
        counts = draft.held.by_pool[: self._topology.zone_count]
        if self._sized_counts is not None:
            change = sum(abs(count - sized) for count, sized in zip(counts, self._sized_counts, strict=True))
            if change <= 0.01 * draft.held.spot:
                return
        self._sized_counts = counts
        needed, tuning = forecast.replicas, self._tuning
        extra_count = self._config.policy.extra_replicas
        if extra_count is not None or needed <= 0:
            self._headroom = self._fallback_headroom = extra_count or 0
            return
        distribution = compute_loss_distribution(self._exposure.get_loss_sources(counts), draft.held.spot)
        shortfalls = compute_expected_shortfalls(distribution, forecast.deviation)
        budget = tuning.budget_share * (1 - self._config.policy.availability_target) * needed
        max_headroom = math.ceil(tuning.max_headroom_share * needed)
        self._headroom = min(max(find_headroom(shortfalls, budget), 1), max_headroom)
        fallback_budget = budget * self._price_ratio * tuning.on_demand_budget_factor
        self._fallback_headroom = min(find_headroom(shortfalls, fallback_budget), self._headroom)

    def _rebalance_spot(self, draft: FleetDraft, target: int) -> None:
        """Launch successors for the costliest replicas. Scale-in retires those later."""
        tuning, held = self._tuning, draft.held
        if draft.ready.spot < held.spot or held.spot > self._tolerated_size:
            return
        used_zones = [zone for zone in self._topology.spot_pools if draft.ready_replicas[zone]]
        open_zones = [zone for zone in self._spot_pools if draft.is_open(zone)]
        moved_zones: list[int] = []
        while used_zones and len(moved_zones) < math.ceil(tuning.rebalance_share * target):
            open_zones = [zone for zone in open_zones if draft.is_open(zone)]
            if not open_zones:
                break
            worst_cost, worst = max((self._get_cost(draft, zone, 0), zone) for zone in used_zones)
            best_cost, best = min((self._get_cost(draft, zone, 1), zone) for zone in open_zones)
            if worst_cost < best_cost * (1 + tuning.rebalance_gain) or not self._can_release(draft, worst):
                break
            offering = self._topology.offerings[worst]
            if draft.launch_replica(best, f"costs less for its risk than {offering.region}/{offering.zone}"):
                held.add_replicas(worst, -1)
                moved_zones.append(worst)
        for zone in moved_zones:
            held.add_replicas(zone, 1)

    def _update_tolerated_size(self, now: float, size: float) -> None:
        """Tolerate the largest recent `size` plus a margin, so that noise does not restart replicas."""
        peaks = self._peak_sizes
        while peaks and peaks[-1][1] <= size:
            peaks.pop()
        peaks.append((now, size))
        while peaks[0][0] < now - self._tuning.scale_in_delay_s:
            peaks.popleft()
        peak = peaks[0][1]
        margin = self._tuning.spot_margin_share * peak + min(0.2, 0.05 * peak)
        self._tolerated_size = min(math.ceil(peak + margin), self._max_size)

    def _scale_in(self, draft: FleetDraft, size: FleetSize) -> None:
        topology, tuning, held, ready = self._topology, self._tuning, draft.held, draft.ready
        max_age_s = tuning.cancel_age_share * self._config.replica.load_time_s
        if held.on_demand:
            minimum = size.minimum + (
                round(tuning.on_demand_margin_share * size.minimum) if held.spot < size.minimum else 0
            )
            reason = "spot covers the demand again"
            pools = topology.on_demand_pools
            age_limit_s = math.inf if ready.total >= minimum else max_age_s
            self._cancel_newest(draft, held.total - minimum, pools, reason, age_limit_s)
            self._retire_worst(
                draft, min(ready.total, held.total) - minimum, pools, self._get_rank(draft), reason
            )
        tolerated_size = self._tolerated_size
        reason = f"above the target of {size.target} replicas"
        if ready.spot < size.minimum:
            self._cancel_newest(draft, held.spot - tolerated_size, topology.spot_pools, reason)
        surplus = min(held.spot - tolerated_size, ready.spot - size.target)
        zones = [zone for zone in topology.spot_pools if zone not in self._predicted_preemptions]
        self._retire_worst(draft, surplus, zones, lambda zone: self._get_cost(draft, zone, 0), reason)
