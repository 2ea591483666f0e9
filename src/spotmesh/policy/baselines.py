"""The two simplest policies: all on-demand, and spot spread evenly with no fallback."""

import math
from collections.abc import Sequence

from spotmesh.policy.base import Snapshot
from spotmesh.policy.draft import FleetDraft
from spotmesh.policy.forecast import Forecast
from spotmesh.policy.planner import FleetSize, Planner


def get_scale_in_margin(target: float) -> int:
    """Return the surplus that is tolerated, so that noise in the forecast does not restart replicas."""
    return round(0.01 * target)


class OnDemandPolicy(Planner):
    uses_spot = False

    def _scale_out(self, draft: FleetDraft, forecast: Forecast) -> FleetSize:
        extra_count = self._config.policy.extra_replicas
        spare = 3 * forecast.deviation if extra_count is None else extra_count
        target = min(math.ceil(forecast.replicas + spare), self._max_size)
        reason = f"demand of {forecast.replicas:.1f} replicas"
        pools = [*self._base_pools, *self._fallback_pools]
        draft.launch_capacity(
            target - (draft.held.units - draft.held.spot_units), pools, self._get_rank(draft), reason
        )
        return FleetSize(target, target)

    def _scale_in(self, draft: FleetDraft, size: FleetSize) -> None:
        reason = f"above the target of {size.target:g} on-demand replicas"
        self._remove_surplus(draft, draft.held.spot_units, self._topology.spot_pools, size.minimum, reason)
        surplus = draft.held.units - draft.held.spot_units - size.target - get_scale_in_margin(size.target)
        self._remove_surplus(draft, surplus, self._topology.on_demand_pools, size.minimum, reason)


class EvenSpreadPolicy(Planner):
    """Each pool that is not cordoned has an equal quota. Only the floor makes up for what a pool refuses."""

    _pools: Sequence[int] = ()

    def _observe_snapshot(self, snapshot: Snapshot, draft: FleetDraft, forecast: Forecast) -> None:
        self._pools = [
            pool
            for pool in self._topology.spot_pools
            if self._topology.offerings[pool].region not in snapshot.cordoned_regions
        ]

    def _scale_out(self, draft: FleetDraft, forecast: Forecast) -> FleetSize:
        needed = math.ceil(forecast.replicas)
        target = min(needed + (self._config.policy.extra_replicas or 0), self._max_size)
        rank = self._get_rank(draft)
        # Replicas that the floor placed above a pool's quota count towards the target.
        for pool in sorted(self._topology.spot_pools, key=rank):
            missing_units = self._get_quota(draft, pool, target) - draft.held.units_by_pool[pool]
            draft.launch_capacity(
                min(missing_units, target - draft.held.base_units),
                [pool],
                rank,
                f"equal share of {target} replicas",
            )
        return FleetSize(target, min(needed, target))

    def _scale_in(self, draft: FleetDraft, size: FleetSize) -> None:
        self._remove_surplus(
            draft,
            draft.held.fallback_units,
            self._topology.on_demand_pools,
            size.minimum,
            "spot meets the floor",
        )
        tolerated_size = size.target + get_scale_in_margin(size.target)
        for pool in self._topology.spot_pools:
            surplus = draft.held.units_by_pool[pool] - self._get_quota(draft, pool, tolerated_size)
            self._remove_surplus(
                draft, surplus, range(pool, pool + 1), size.minimum, "above the pool's equal share"
            )

    def _get_quota(self, draft: FleetDraft, pool: int, target: float) -> int:
        target = max(math.ceil(target - draft.held.reserved_units), 0)
        return (target + self._pools.index(pool)) // len(self._pools) if pool in self._pools else 0
