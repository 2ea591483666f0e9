"""Launches and retires a canary's replicas, which run in addition to the fleet that the policy plans.

The stable revision so keeps the floor and the whole demand, and a rollback needs no launch. The canary gets
only what the policy leaves of max_replicas, max_hourly_cost and the reservations.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence, Set

from msgspec.structs import replace

from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.health.boot_failures import SUSPENSION_WARNING, BootFailures
from spotmesh.controller.leader.slot_limit import count_free_reserved_slots
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.lifecycle import ACTIVE_STATES
from spotmesh.policy.base import Launch, Plan, Replica, Retire, Snapshot
from spotmesh.policy.planner import get_rollout_size
from spotmesh.policy.precedence import Guarantee
from spotmesh.policy.topology import can_buy_machines, get_configured_price
from spotmesh.protocol.canary import Canary
from spotmesh.protocol.slots import Offering, SlotRecord

SCALE_IN_MARGIN = 1.25
"""A canary shrinks only to its size for this multiple of the fleet, so that noise replaces no machine."""


def _is_durable(replica: Replica) -> bool:
    return replica.notice_deadline is None and not replica.needs_replacement


def _get_rank(replica: Replica) -> tuple[bool, bool, float]:
    """The replicas to keep come first."""
    return replica.needs_replacement, replica.state != "ready", replica.created_at


class CanaryFleet:
    def __init__(self, observer: Observer, boot_failures: BootFailures, launcher: Launcher) -> None:
        self.warnings: list[str] = []
        self._observer = observer
        self._config = observer.config
        self._boot_failures = boot_failures
        self._launcher = launcher

    def list_unplanned_revisions(self) -> set[str]:
        """Return the canary's and the withdrawn ones, less any that the policy's own launches may use."""
        settings = self._observer.mirror.settings
        revisions = {*settings.withdrawn_revisions, *([settings.canary.revision] if settings.canary else [])}
        return revisions - {self._observer.revision, self._boot_failures.fallback_revision}

    def run_pass(
        self,
        plan: Plan,
        snapshot: Snapshot,
        replicas: Sequence[Replica],
        records: Mapping[str, SlotRecord],
        offerings: set[Offering],
    ) -> Plan:
        """Launch in `offerings`, and return `plan` with the retirements and the cost of `replicas`.

        `replicas` are those of list_unplanned_revisions().
        """
        canary, self.warnings = self._observer.mirror.settings.canary, []
        if canary and canary.revision not in self.list_unplanned_revisions():
            canary = None
        if not (canary or replicas):
            return plan
        own_ids = {key for key, record in records.items() if canary and record.revision == canary.revision}
        reasons = {
            item.slot_id: f"the canary of revision {records[item.slot_id].revision} has ended"
            for item in replicas
            if item.slot_id not in own_ids
        }
        budget = self._compute_budget(plan, snapshot)
        cost = self._sum_prices(snapshot, [item.offering for item in replicas])
        claimed_count = max(plan.target_replicas, plan.claimed_slot_count)
        obstructing_ids = self._select_obstructing(plan, snapshot, replicas, own_ids, records, claimed_count)
        if canary:
            own = [item for item in replicas if item.slot_id in own_ids]
            size = canary.get_replica_count(plan.target_replicas)
            allowed_size = self._fit_size(size, claimed_count, snapshot)
            # Replicas that do not count may be failing, and each successor of theirs may fail alike.
            max_count = min(2 * size - len(own_ids), allowed_size - sum(map(_is_durable, own)))
            held_count = self._launch_missing(
                canary, plan, snapshot, own, records, offerings, budget - cost, max_count
            )
            own = [item for item in own if item.slot_id not in obstructing_ids]
            reasons |= self._select_surplus(canary, plan, snapshot, own, budget, allowed_size, held_count)
            self.warnings += self._boot_failures.list_warnings(canary.revision, canary.revision)
            if self._boot_failures.is_failing(canary.revision):
                self.warnings.append(
                    f"{SUSPENSION_WARNING}, because machines of revision {canary.revision} fail"
                )
        reasons = dict.fromkeys(obstructing_ids, "canary: the stable revision needs its slot") | reasons
        # While the floor is missed, these replicas may be all that serves. So they go one at a time, each
        # once the slot of the previous one has a ready replica.
        is_changing = any(item.state != "ready" for item in snapshot.replicas) or any(
            item.state not in ACTIVE_STATES and not self._observer.is_termination_overdue(item)
            for item in records.values()
        )
        forced_ids = [] if is_changing else obstructing_ids[-1:]
        retirements = [
            Retire(item.slot_id, reason, Guarantee.NONE if item.slot_id in forced_ids else Guarantee.FLOOR)
            for item in replicas
            if (reason := reasons.get(item.slot_id)) and item.state != "launching"
        ]
        spare_budget = plan.spare_budget * max(0.0, 1 - cost / budget) if budget > 0 else plan.spare_budget
        return replace(plan, retirements=plan.retirements + retirements, spare_budget=spare_budget)

    def _select_obstructing(
        self,
        plan: Plan,
        snapshot: Snapshot,
        replicas: Sequence[Replica],
        own_ids: Set[str],
        records: Mapping[str, SlotRecord],
        claimed_count: int,
    ) -> list[str]:
        """Return the slots that the policy needs, within max_replicas or in a reservation, the worst last."""
        is_overdue = self._observer.is_termination_overdue
        used_count = sum(item.state in ("loading", "ready") or is_overdue(item) for item in records.values())
        if used_count < self._config.max_replicas:
            # The policy has slots to try, and they stay free if nothing is on sale.
            claimed_count = 0
        free_count = self._config.max_replicas - claimed_count
        counted_ids = {item.slot_id for item in (*snapshot.replicas, *replicas)}
        lost = [
            item
            for item in records.values()
            if item.slot_id not in counted_ids and (item.state == "ready" or is_overdue(item))
        ]
        free_reserved_counts = count_free_reserved_slots(self._config, [*snapshot.replicas, *lost])
        is_closing = any(
            item.state not in ACTIVE_STATES and not is_overdue(item) for item in records.values()
        )
        if 0 < len(snapshot.replicas) < plan.target_replicas and not is_closing:
            # After a refusal, the machines that seem free are down. So the canary keeps one less than it has.
            for event in snapshot.events:
                if event.kind == "refused" and event.offering in free_reserved_counts:
                    held_count = sum(item.offering == event.offering for item in replicas)
                    free_reserved_counts[event.offering] = min(
                        free_reserved_counts[event.offering], held_count - 1
                    )
        for launch in plan.launches:
            if launch.offering in free_reserved_counts:
                free_reserved_counts[launch.offering] -= launch.count
        slot_ids = []
        for replica in sorted(replicas, key=lambda item: (item.slot_id not in own_ids, _get_rank(item))):
            if replica.notice_deadline is not None:
                continue
            if min(free_count, free_reserved_counts.get(replica.offering, 1)) <= 0:
                slot_ids.append(replica.slot_id)
                continue
            free_count -= 1
            if replica.offering in free_reserved_counts:
                free_reserved_counts[replica.offering] -= 1
        return slot_ids

    def _fit_size(self, size: int, claimed_count: int, snapshot: Snapshot) -> int:
        """Return the part of `size` that fits beside the policy's claimed_count machines."""
        config = self._config
        limit, free_count = f"max_replicas ({config.max_replicas})", get_rollout_size(config) - claimed_count
        if not can_buy_machines(config, snapshot.cordoned_regions):
            counts = count_free_reserved_slots(config, snapshot.replicas)
            reserved_count = sum(
                count for item, count in counts.items() if item.region not in snapshot.cordoned_regions
            )
            if reserved_count < free_count:
                limit, free_count = "the size of the reservations", reserved_count
        if free_count < size and not snapshot.is_paused:
            self.warnings.append(
                f"the canary needs {size} replicas, and {limit} leaves room for {max(0, free_count)}"
            )
        return min(size, free_count)

    def _select_surplus(
        self,
        canary: Canary,
        plan: Plan,
        snapshot: Snapshot,
        replicas: list[Replica],
        budget: float,
        allowed_size: int,
        held_count: int,
    ) -> dict[str, str]:
        """Return the reasons by slot ID. A cordon waits only for the held_count replicas that could start."""
        # A new leader's target is too low until it has measured the demand.
        fleet_size = max(plan.target_replicas, len(snapshot.replicas))
        max_count = canary.get_replica_count(SCALE_IN_MARGIN * (fleet_size + 1))
        replicas = sorted((item for item in replicas if item.notice_deadline is None), key=_get_rank)
        ready_count = sum(item.state == "ready" and _is_durable(item) for item in replicas)
        reasons = {}
        for index, replica in enumerate(replicas):
            budget -= self._sum_prices(snapshot, [replica.offering])
            if replica.offering.region in snapshot.cordoned_regions:
                is_surplus = ready_count >= min(allowed_size, held_count)
            else:
                is_surplus = ready_count >= allowed_size if replica.needs_replacement else index >= max_count
            if is_surplus or (budget < 0 and not replica.offering.reservation_id):
                reason = "it is surplus" if is_surplus else "the fleet costs more than max_hourly_cost"
                reasons[replica.slot_id] = f"canary: {reason}"
        return reasons

    def _launch_missing(
        self,
        canary: Canary,
        plan: Plan,
        snapshot: Snapshot,
        replicas: list[Replica],
        records: Mapping[str, SlotRecord],
        offerings: set[Offering],
        budget: float,
        max_count: int,
    ) -> int:
        """Launch up to max_count replicas, and return how many durable ones the canary then has."""
        held = [item.offering for item in replicas if _is_durable(item)]
        size = canary.get_replica_count(plan.target_replicas)
        count = min(snapshot.launch_limit - sum(launch.count for launch in plan.launches), max_count)
        # `records` also has the launches of this pass that are not in the plan, such as a rollout's probe.
        count = min(count, self._config.max_replicas - len(records))
        if count <= 0:
            return len(held)
        offerings = offerings - {item.offering for item in replicas if item.is_reclaim_likely}
        offerings -= {launch.offering for launch in plan.launches if launch.offering.reservation_id}
        offerings -= self._boot_failures.get_restrictions(
            canary.revision, offerings, records
        ).closed_offerings
        free_counts = count_free_reserved_slots(self._config, records.values())
        offerings = {item for item in offerings if free_counts.get(item, 1) > 0}
        if self._boot_failures.is_failing(canary.revision):
            probe = self._boot_failures.choose_probe_offering(canary.revision, offerings, records)
            offerings, count = {probe} if probe else set(), 1
        fleet = [item.offering for item in snapshot.replicas]
        while count and offerings:
            affordable = [item for item in offerings if self._sum_prices(snapshot, [item]) <= max(budget, 0)]
            if not affordable:
                self.warnings.append(f"max_hourly_cost leaves room for {len(held)} of {size} canary replicas")
                break
            held.append(offering := self._choose_offering(affordable, held, fleet))
            budget, count = budget - self._sum_prices(snapshot, [offering]), count - 1
            reason = f"canary: {size} replicas serve {canary.traffic_share:g} of the traffic"
            self._launcher.launch_replicas(Launch(offering, 1, reason), canary.revision)
            if offering in free_counts:
                free_counts[offering] -= 1
                offerings -= set() if free_counts[offering] else {offering}
        return len(held)

    def _choose_offering(
        self, offerings: list[Offering], held: list[Offering], fleet: list[Offering]
    ) -> Offering:
        """Follow the fleet's geographies, which reflect the residency limits, and spread within them."""
        regions = self._config.regions
        held_geographies, fleet_geographies = (
            Counter(regions[item.region].geography for item in items) for items in (held, fleet)
        )
        region_counts, held_counts = Counter(item.region for item in held), Counter(held)
        machine_types = {item.machine_type for item in fleet}

        def get_rank(offering: Offering) -> tuple[bool, bool, bool, bool, float, int, int, float, Offering]:
            geography = regions[offering.region].geography
            return (
                bool(offering.reservation_id),
                offering.capacity_type != "spot",
                offering.machine_type not in machine_types,
                0 < region_counts[offering.region] == len(held),
                (held_geographies[geography] + 0.5) / (fleet_geographies[geography] or 1e-9),
                region_counts[offering.region],
                held_counts[offering],
                get_configured_price(self._config, offering),
                offering,
            )

        return min(offerings, key=get_rank)

    def _compute_budget(self, plan: Plan, snapshot: Snapshot) -> float:
        """Return what the policy's fleet leaves of max_hourly_cost."""
        if (max_cost := self._config.max_hourly_cost) is None:
            return math.inf
        offerings = [item.offering for item in snapshot.replicas]
        offerings += [launch.offering for launch in plan.launches for _ in range(launch.count)]
        return max_cost - self._config.reserved_hourly_cost - self._sum_prices(snapshot, offerings)

    def _sum_prices(self, snapshot: Snapshot, offerings: Iterable[Offering]) -> float:
        return sum(snapshot.prices.get(item, get_configured_price(self._config, item)) for item in offerings)
