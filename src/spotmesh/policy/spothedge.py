"""SpotHedge (Mao et al., "SkyServe", EuroSys 2025): fixed spare spot replicas, and on-demand fallback.

For a demand of N and E extra replicas, it runs N + E on spot, outside the zones that failed recently,
and min(N, N + E - ready spot) on demand. Unlike the paper's version, it reacts to notices.
"""

import math
import random
from collections import deque
from typing import Literal, NamedTuple

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Snapshot
from spotmesh.policy.baselines import get_scale_in_margin
from spotmesh.policy.draft import FleetDraft
from spotmesh.policy.forecast import Forecast
from spotmesh.policy.planner import FleetSize, Planner

DEFAULT_EXTRA_SHARE = 0.2
"""E as a share of N, when policy.extra_replicas is not set."""
GROWTH_LOAD_TIMES = 1.1
"""Replicas for growth may take this many load times before on-demand stands in for them."""


class SpotHedgeVariant(NamedTuple):
    """The defaults are the best of the variants compared in journal/decisions/spothedge-baseline.md."""

    placement: Literal["least-loaded", "random"] = "least-loaded"
    """`random` is the paper's rule: an unused zone if there is one, or else any."""
    cooldown_s: float = 7200.0
    """How long a failed zone is excluded. The paper waits until fewer than two zones remain."""


class SpotHedgePolicy(Planner):
    def __init__(self, config: FleetConfig, seed: int, variant: SpotHedgeVariant | None = None) -> None:
        super().__init__(config)
        self._variant = variant or SpotHedgeVariant()
        self._random = random.Random(seed)
        self._failure_times: dict[int, float] = {}
        self._on_demand_target = 0.0
        self._has_started_serving = False
        self._low_targets: deque[tuple[float, int]] = deque()

    def _observe_snapshot(self, snapshot: Snapshot, draft: FleetDraft, forecast: Forecast) -> None:
        for event in snapshot.events:
            pool = self._topology.pool_by_offering[event.offering]
            if self._topology.is_spot(pool) and event.kind != "launched":
                self._failure_times[pool] = event.time
        oldest_time = snapshot.now - self._variant.cooldown_s
        self._failure_times = {zone: time for zone, time in self._failure_times.items() if time > oldest_time}
        if self._topology.spot_pool_count - len(self._failure_times) < 2:
            self._failure_times.clear()

    def _scale_out(self, draft: FleetDraft, forecast: Forecast) -> FleetSize:
        needed = min(math.ceil(forecast.replicas), self._max_size)
        extra_count = self._config.policy.extra_replicas
        if extra_count is None:
            extra_count = math.ceil(DEFAULT_EXTRA_SHARE * needed)
        target = min(needed + extra_count, self._max_size)
        self._launch_spot(draft, target, f"demand of {needed} plus {extra_count} extra replicas")

        # Growth in demand loads on spot ahead of time, and needs a fallback only if spot refuses it.
        if draft.ready.total and (self._forecaster.has_measurement or not draft.starting_replicas):
            self._has_started_serving = True
        due_count = self._get_lowest_recent_target(draft.now, target) if self._has_started_serving else 0
        self._on_demand_target = max(
            0, min(needed, max(due_count - draft.ready.base_units, target - draft.held.base_units))
        )
        reason = f"fallback: {draft.ready.base_units:g} of {target} spot replicas are ready"
        missing_units = self._on_demand_target - draft.held.fallback_units
        draft.launch_capacity(missing_units, self._topology.on_demand_pools, self._get_rank(draft), reason)
        return FleetSize(target, target)

    def _get_lowest_recent_target(self, now: float, target: int) -> int:
        """Return the lowest target within the last load time: the count that should be ready by now."""
        targets = self._low_targets
        while targets and targets[-1][1] >= target:
            targets.pop()
        targets.append((now, target))
        while targets[0][0] < now - GROWTH_LOAD_TIMES * self._config.max_load_time_s:
            targets.popleft()
        return targets[0][1]

    def _launch_spot(self, draft: FleetDraft, target: int, reason: str) -> None:
        if draft.held.base_units >= target:
            return
        zones = [zone for zone in self._topology.spot_pools if zone not in self._failure_times]
        if self._variant.placement == "least-loaded":
            draft.launch_capacity(target - draft.held.base_units, zones, self._get_rank(draft), reason)
            return
        while draft.held.base_units < target and (zones := [zone for zone in zones if draft.is_open(zone)]):
            unused_zones = [zone for zone in zones if not draft.held.by_pool[zone]]
            draft.launch_replica(self._random.choice(unused_zones or zones), reason)

    def _scale_in(self, draft: FleetDraft, size: FleetSize) -> None:
        topology = self._topology
        surplus = draft.held.fallback_units - self._on_demand_target
        self._remove_surplus(draft, surplus, topology.on_demand_pools, 0, "spot replicas are ready again")
        surplus = draft.held.base_units - size.target - get_scale_in_margin(size.target)
        reason = f"above the target of {size.target:g} spot replicas"
        self._remove_surplus(draft, surplus, topology.spot_pools, size.minimum, reason)
