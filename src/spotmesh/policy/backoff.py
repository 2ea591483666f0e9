"""How long an offering is left alone after it refused a launch, or kept reclaiming what it sold."""

import math
from dataclasses import dataclass

from spotmesh.protocol.slots import Offering

MIN_DELAY_S = 20.0
"""Allows 3 launch calls a minute. Also the longest delay while the fleet is below its floor."""
MAX_DELAY_S = 60.0
MIN_USEFUL_SERVICE_S = 300.0
"""A pool that is emptied again within a load time plus this has not served for long enough."""
CHURN_LOSS_COUNT = 3
MAX_CHURN_DOUBLINGS = 3


@dataclass(slots=True)
class _Refusal:
    time: float
    delay_s: float


class OfferingBackoff:
    """Exponential backoff per offering. The controller and the offline simulator share it."""

    def __init__(self) -> None:
        self._refusals: dict[Offering, _Refusal] = {}

    def record_refusal(self, offering: Offering, now: float) -> None:
        refusal = self._refusals.get(offering)
        if refusal is None:
            self._refusals[offering] = _Refusal(now, MIN_DELAY_S)
            return
        # Calls that were in flight together count as one attempt.
        if now - refusal.time >= MIN_DELAY_S:
            refusal.delay_s = min(2 * refusal.delay_s, MAX_DELAY_S)
        refusal.time = now

    def record_success(self, offering: Offering) -> None:
        self._refusals.pop(offering, None)

    def get_unavailable(self, now: float, is_below_floor: bool) -> set[Offering]:
        """Return the offerings that must not be called at `now`."""
        return {
            offering
            for offering, refusal in self._refusals.items()
            if now - refusal.time <= (MIN_DELAY_S if is_below_floor else refusal.delay_s)
        }

    def is_probing(self, offering: Offering) -> bool:
        """Return True if the last outcome was a refusal, so that only one call may be in flight."""
        return offering in self._refusals


@dataclass(slots=True)
class _Churn:
    loss_count: int = 0
    open_at: float = -math.inf
    has_launched: bool = True
    """Since the last loss that was counted, so that the notices of one reclaim count once."""


class ChurnBackoff:
    """Closes a spot pool that repeatedly loses all its replicas soon after they were launched."""

    def __init__(self, load_time_s: float) -> None:
        self._min_lifetime_s = load_time_s + MIN_USEFUL_SERVICE_S
        self._pools: dict[int, _Churn] = {}

    def record_launch(self, pool: int) -> None:
        if pool in self._pools:
            self._pools[pool].has_launched = True

    def record_total_loss(self, pool: int, now: float) -> None:
        """Record a preemption after which `pool` has no ready replica."""
        churn = self._pools.setdefault(pool, _Churn())
        if not churn.has_launched:
            return
        churn.has_launched = False
        churn.loss_count = churn.loss_count + 1 if now - churn.open_at < self._min_lifetime_s else 1
        churn.open_at = now
        if churn.loss_count >= CHURN_LOSS_COUNT:
            doubling_count = min(churn.loss_count - CHURN_LOSS_COUNT, MAX_CHURN_DOUBLINGS)
            churn.open_at += self._min_lifetime_s * 2**doubling_count

    def get_closed_pools(self, now: float) -> list[int]:
        return [
            pool
            for pool, churn in self._pools.items()
            if churn.loss_count >= CHURN_LOSS_COUNT and now < churn.open_at
        ]
