"""Selects every machine that is drained or terminated, except in a teardown. No I/O.

A replica that may serve goes only through the retirement gate. Removals for poor health share one budget.
"""

import math
from collections.abc import Mapping, Set
from typing import NamedTuple

from spotmesh.controller.health.model import Assessment, Health, Removal, get_disruption_limit
from spotmesh.controller.health.retirement_gate import RetirementGate
from spotmesh.controller.observation.observer import Observer
from spotmesh.policy.base import Plan, Retire, Snapshot
from spotmesh.protocol.slots import SlotRecord
from spotmesh.runtime.token_bucket import TokenBucket

BUDGET_PERIOD_S = 60.0


class SlotShortage(NamedTuple):
    """The successors that can start only if a machine in one of `regions` ends."""

    regions: Set[str] = frozenset()
    target_count: int = 0
    floor_count: int = 0
    """Disconnected replicas release this many slots whatever the budget."""
    can_probe: bool = False
    """All slots are ready, and a successor could go where no network fault is known."""
    is_quota: bool = False
    """Another service may take what a removal frees, so the next one waits until successors have started."""


class RemovalSelector:
    def __init__(self, observer: Observer) -> None:
        self.gate = RetirementGate(observer)
        self.slow_ids: set[str] = set()
        """The slow replicas that the policy is to replace. Each has been charged to the budget."""
        self._observer = observer
        self._size_before_removal = 0
        self._budget = TokenBucket(math.inf, math.inf)

    def select_removals(
        self,
        assessment: Assessment,
        snapshot: Snapshot,
        plan: Plan,
        shortage: SlotShortage,
        records: Mapping[str, SlotRecord],
        verified_ids: Set[str],
        launch_revision: str,
    ) -> list[Retire]:
        """Call it in every planning pass."""
        now, limit = snapshot.now, get_disruption_limit(len(assessment.slots))
        self._budget.set_rate(limit / BUDGET_PERIOD_S, limit, now)
        unavailable = [item for item in assessment.slots.values() if not item.availability]
        if len(unavailable) < len(assessment.slots):
            shortage = shortage._replace(can_probe=False)
        if shortage.is_quota and len(assessment.slots) < self._size_before_removal:
            shortage = SlotShortage()
        removals = self._select_unreplaced(unavailable, shortage, snapshot.is_paused, now)
        if not unavailable or (removals and shortage.is_quota):
            self._size_before_removal = len(assessment.slots) if removals else 0
        requests, charged_ids = list(plan.retirements), set()
        for health in unavailable:
            record = health.record
            is_old = record.revision != launch_revision and not self._observer.is_canary(record)
            is_outdated = is_old or record.offering.region in snapshot.cordoned_regions
            if is_outdated and record.state == "ready":
                requests.append(Retire(record.slot_id, "needs replacement, and is unavailable"))
            elif Removal.ONCE_REPLACED in health.removal:
                requests.append(Retire(record.slot_id, health.reason))
                charged_ids.add(record.slot_id)
        requests = [item for item in requests if item.slot_id not in removals]
        for retirement in self.gate.select_retirements(requests, plan, snapshot, records, verified_ids):
            if retirement.slot_id not in charged_ids or self._budget.take_token(now):
                removals[retirement.slot_id] = retirement
        self.slow_ids = {
            slot_id
            for slot_id, health in assessment.slots.items()
            if health.is_slow and (slot_id in self.slow_ids or self._budget.take_token(now))
        }
        return list(removals.values())

    def _select_unreplaced(
        self, unavailable: list[Health], shortage: SlotShortage, is_paused: bool, now: float
    ) -> dict[str, Retire]:
        """Select those that go without a successor, the most hopeless first."""
        removals: dict[str, Retire] = {}
        for health in sorted(unavailable, key=lambda item: -item.removal.value):
            slot_id, region, reason = health.record.slot_id, health.record.offering.region, health.reason
            # During a pause no successor starts, so a failed engine's recovery is the only way back.
            if not self._observer.markets[region].is_reachable or (is_paused and health.is_reporting):
                continue
            is_slot_needed = region in shortage.regions and len(removals) < shortage.target_count
            if Removal.GONE in health.removal:
                is_selected = True
            elif Removal.FOR_SLOT in health.removal and is_slot_needed:
                reason += ", and its successor needs the slot"
                is_exempt = health.is_disconnected and len(removals) < shortage.floor_count
                is_selected = is_exempt or self._budget.take_token(now)
            elif Removal.AS_PROBE in health.removal and is_slot_needed and shortage.can_probe:
                reason += ", like the whole fleet; its successor tests whether a new machine works"
                is_selected = not removals and self._budget.take_token(now)
            else:
                is_selected = Removal.EXPIRED in health.removal and self._budget.take_token(now)
            if is_selected:
                removals[slot_id] = Retire(slot_id, reason)
        return removals
