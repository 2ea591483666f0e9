"""Launches and retires a canary's replicas, which run in addition to the fleet that the policy plans.

The stable revision so keeps the floor and the whole demand, and a rollback needs no launch. The canary gets
only what the policy leaves of max_replicas and max_hourly_cost.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.health.boot_failures import SUSPENSION_WARNING, BootFailures
from spotmesh.controller.observation.observer import Observer
from spotmesh.policy.base import Launch, Plan, Replica, Retire, Snapshot
from spotmesh.policy.planner import get_rollout_size
from spotmesh.policy.topology import get_configured_price
from spotmesh.protocol.canary import Canary
from spotmesh.protocol.slots import Offering, SlotRecord

SCALE_IN_MARGIN = 1.25
"""A canary shrinks only to its size for this multiple of the fleet, so that noise replaces no machine."""


def _is_durable(replica: Replica) -> bool:
    return replica.notice_deadline is None and not replica.needs_replacement


def _create_retirement(replica: Replica, reason: str) -> Retire:
    """The policy does not count the replica, so only the floor can require it."""
    return Retire(replica.slot_id, reason, frees_slot=replica.state == "loading", may_leave_shortage=True)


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
        retirements = [
            _create_retirement(item, f"the canary of revision {records[item.slot_id].revision} has ended")
            for item in replicas
            if item.slot_id not in own_ids and item.state != "launching"
        ]
        budget = self._compute_budget(plan, snapshot)
        cost = self._sum_prices(snapshot, [item.offering for item in replicas])
        if canary:
            own = [item for item in replicas if item.slot_id in own_ids]
            retirements += self._select_surplus(canary, plan, snapshot, own, budget)
            # Replicas that do not count may be failing, and each successor of theirs may fail alike.
            max_count = 2 * canary.get_replica_count(plan.target_replicas) - len(own_ids)
            self._launch_missing(canary, plan, snapshot, own, records, offerings, budget - cost, max_count)
            self.warnings += self._boot_failures.list_warnings(canary.revision, canary.revision)
            if self._boot_failures.is_failing(canary.revision):
                self.warnings.append(
                    f"{SUSPENSION_WARNING}, because machines of revision {canary.revision} fail"
                )
        spare_budget = plan.spare_budget * max(0.0, 1 - cost / budget) if budget > 0 else plan.spare_budget
        return replace(plan, retirements=plan.retirements + retirements, spare_budget=spare_budget)

    def _select_surplus(
        self, canary: Canary, plan: Plan, snapshot: Snapshot, replicas: list[Replica], budget: float
    ) -> list[Retire]:
        size = canary.get_replica_count(plan.target_replicas)
        # A new leader's target is too low until it has measured the demand.
        fleet_size = max(plan.target_replicas, len(snapshot.replicas))
        max_count = min(
            canary.get_replica_count(SCALE_IN_MARGIN * (fleet_size + 1)),
            self._config.max_replicas - plan.target_replicas,
        )
        replicas = [item for item in replicas if item.notice_deadline is None]
        replicas.sort(key=lambda item: (item.needs_replacement, item.state != "ready", item.created_at))
        ready_count = sum(item.state == "ready" and _is_durable(item) for item in replicas)
        retirements = []
        for index, replica in enumerate(replicas):
            budget -= self._sum_prices(snapshot, [replica.offering])
            if replica.needs_replacement:
                is_surplus = ready_count >= size or index >= self._config.max_replicas - plan.target_replicas
            else:
                is_surplus = index >= max_count
            if (is_surplus or budget < 0) and replica.state != "launching":
                reason = "it is surplus" if is_surplus else "the fleet costs more than max_hourly_cost"
                retirements.append(_create_retirement(replica, f"canary: {reason}"))
        return retirements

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
    ) -> None:
        held = [item.offering for item in replicas if _is_durable(item)]
        size = canary.get_replica_count(plan.target_replicas)
        if len(held) >= size or snapshot.is_paused:
            return
        allowed_size = min(size, get_rollout_size(self._config) - plan.target_replicas)
        if allowed_size < size:
            self.warnings.append(
                f"the canary needs {size} replicas, and max_replicas ({self._config.max_replicas}) "
                f"leaves room for {max(0, allowed_size)}"
            )
        free_count = snapshot.launch_limit - sum(launch.count for launch in plan.launches)
        count = min(allowed_size - len(held), free_count, max_count)
        offerings = offerings - {item.offering for item in replicas if item.is_reclaim_likely}
        offerings -= self._boot_failures.get_restrictions(
            canary.revision, offerings, records
        ).closed_offerings
        if count > 0 and self._boot_failures.is_failing(canary.revision):
            probe = self._boot_failures.choose_probe_offering(canary.revision, offerings, records)
            offerings, count = {probe} if probe else set(), 1
        fleet = [item.offering for item in snapshot.replicas]
        for _ in range(count if offerings else 0):
            affordable = [item for item in offerings if self._sum_prices(snapshot, [item]) <= budget]
            if not affordable:
                self.warnings.append(f"max_hourly_cost leaves room for {len(held)} of {size} canary replicas")
                return
            held.append(offering := self._choose_offering(affordable, held, fleet))
            budget -= self._sum_prices(snapshot, [offering])
            reason = f"canary: {size} replicas serve {canary.traffic_share:g} of the traffic"
            self._launcher.launch_replicas(Launch(offering, 1, reason), canary.revision)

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

        def get_rank(offering: Offering) -> tuple[bool, bool, bool, float, int, int, float, Offering]:
            geography = regions[offering.region].geography
            return (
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
