"""One pass of the leader: observe, call the policy, record. The launcher and the terminator then act."""

import math
from collections import Counter

from spotmesh.controller.boot_failures import BootFailures, Restrictions
from spotmesh.controller.health import Assessment, HealthMonitor
from spotmesh.controller.launcher import Launcher
from spotmesh.controller.observer import Observer
from spotmesh.controller.sweep import Sweeper
from spotmesh.controller.table import SlotTable
from spotmesh.controller.terminator import Terminator
from spotmesh.policy.base import Launch, MarketEvent, Plan, Policy, Replica, Retire, Snapshot
from spotmesh.protocol.slots import CAPACITY_TYPES, Offering, SlotRecord

ROLLOUT_SURGE_SHARE = 0.25
"""The share of the fleet that a rollout replaces at a time, which bounds its cost and a bad revision's."""


class Reconciler:
    def __init__(
        self,
        observer: Observer,
        table: SlotTable,
        policy: Policy,
        events: list[MarketEvent],
        boot_failures: BootFailures,
        launcher: Launcher,
        terminator: Terminator,
        sweeper: Sweeper,
    ) -> None:
        self.plan: Plan | None = None
        self.offerings_in_backoff: set[Offering] = set()
        self._observer = observer
        self._config = observer.config
        self._table = table
        self._policy = policy
        self._events = events
        self._boot_failures = boot_failures
        self._launch_revision = observer.revision
        self._launcher = launcher
        self._terminator = terminator
        self._sweeper = sweeper
        self._health = HealthMonitor(observer)
        self._offerings = {
            Offering(name, zone, capacity_type)
            for name, region in self._config.regions.items()
            for zone in region.zones
            for capacity_type in CAPACITY_TYPES
        }

    def list_warnings(self) -> list[str]:
        return [
            *self._boot_failures.list_warnings(self._observer.revision, self._launch_revision),
            *self._launcher.list_warnings(self._observer.get_time()),
            *list(self._terminator.errors.values())[:1],
        ]

    def run_pass(self) -> None:
        now = self._observer.get_time()
        self._sweeper.apply_observations(now)
        reachable_regions = {name for name, market in self._observer.markets.items() if market.is_reachable}
        assessment = self._health.assess_replicas(self._table.records, reachable_regions, now)
        for record in assessment.lost:
            self._sweeper.record_loss(record)
        for record, cause in assessment.failed_boots:
            self._boot_failures.record_failure(record, cause)
        for record, reason in assessment.expired:
            self._terminator.terminate_slot(record, reason)
        for region in assessment.regions_to_list:
            self._observer.markets[region].request_listing()
        self._boot_failures.record_successes(self._table.records, self._observer.registry)
        is_teardown = self._observer.mirror.settings.mode == "teardown"
        for record in list(self._table.records.values()):
            if record.offering.region not in self._config.regions:
                continue
            if record.state == "draining":
                self._terminator.advance_drain(record, now)
            elif is_teardown and record.state in ("loading", "ready"):
                if self._is_working(record):
                    self._terminator.retire_slot(record, "teardown")
                else:
                    self._terminator.terminate_slot(record, "teardown")
        if is_teardown:
            self._events.clear()
            self.plan = Plan([], [], 0.0, 0)
        elif self._observer.has_inventory():
            self._launch_revision = self._boot_failures.choose_revision(
                self._observer.revision, self._table.records
            )
            snapshot, restrictions = self._build_snapshot(assessment, reachable_regions, now)
            self.plan = self._policy.plan(snapshot)
            self._apply_launches(self.plan.launches, snapshot, restrictions)
            self._apply_retirements(self.plan.retirements, snapshot)
            self._probe_failing_revision(snapshot)

    def _build_snapshot(
        self, assessment: Assessment, reachable_regions: set[str], now: float
    ) -> tuple[Snapshot, Restrictions]:
        settings, records = self._observer.mirror.settings, self._table.records
        usable_regions = reachable_regions.difference(settings.cordoned_regions)
        usable_offerings = {offering for offering in self._offerings if offering.region in usable_regions}
        usable_offerings -= self._launcher.get_unresolved_offerings(now).keys()
        restrictions = self._boot_failures.get_restrictions(
            self._launch_revision, usable_offerings - self._launcher.refusal_times.keys(), records
        )
        replicas = self._list_replicas(assessment, restrictions, reachable_regions)
        is_below_floor = not self._holds_floor(_count_durable_replicas(replicas))
        self.offerings_in_backoff = (
            self._launcher.backoff.get_unavailable(now, is_below_floor)
            | restrictions.closed_offerings
            | assessment.offerings_at_risk
        )
        events = [event for event in self._events if event.offering in self._offerings]
        self._events.clear()
        launch_limit = min(max(self._config.max_replicas - len(records), 0), restrictions.launch_limit)
        snapshot = Snapshot(
            now=now,
            replicas=replicas,
            demand=self._observer.estimator.demand,
            events=events,
            unavailable_offerings=self.offerings_in_backoff | (self._offerings - usable_offerings),
            launch_limit=launch_limit if settings.mode == "running" else 0,
            is_paused=settings.mode != "running",
        )
        return snapshot, restrictions

    def _list_replicas(
        self, assessment: Assessment, restrictions: Restrictions, reachable_regions: set[str]
    ) -> list[Replica]:
        cordoned_regions, revision = self._observer.mirror.settings.cordoned_regions, self._observer.revision
        is_rollout_suspended = revision != self._launch_revision
        uncounted_ids = assessment.missing | restrictions.probe_slot_ids
        if restrictions.fails_everywhere:
            uncounted_ids -= assessment.restarting
        replicas, outdated_replicas = [], []
        for record in self._table.records.values():
            offering, state = record.offering, record.state
            if state == "draining" or state == "terminating" or record.slot_id in uncounted_ids:
                continue
            if is_rollout_suspended and record.revision == revision:
                continue
            if state == "ready" and record.address is None:
                # Adopted from a listing. It prevents a second launch, but must not justify a retirement.
                state = "loading"
            if state == "launching" and offering.region not in reachable_regions:
                continue
            needs_replacement = offering.region in cordoned_regions or record.slot_id in assessment.replaced
            if offering not in self._offerings:
                if offering.region not in self._config.regions:
                    continue
                # The zone was removed from the configuration, so the policy does not know it.
                zone = self._config.regions[offering.region].zones[0]
                offering, needs_replacement = Offering(offering.region, zone, offering.capacity_type), True
            replica = Replica(record.slot_id, offering, state, record.created_at, record.notice_deadline)
            replica.needs_replacement = needs_replacement
            replica.capacity = assessment.capacities.get(record.slot_id, 1.0)
            replicas.append(replica)
            if record.revision != revision and not is_rollout_suspended:
                outdated_replicas.append(replica)
        # The order is stable, so the same replicas stay selected until they are retired.
        outdated_replicas.sort(key=lambda replica: (replica.state == "ready", replica.slot_id))
        fleet_size = self.plan.target_replicas if self.plan else len(replicas)
        for replica in outdated_replicas[: max(1, math.ceil(ROLLOUT_SURGE_SHARE * fleet_size))]:
            replica.needs_replacement = True
        return replicas

    def _apply_launches(self, launches: list[Launch], snapshot: Snapshot, restrictions: Restrictions) -> None:
        remaining_count, closed_offerings = snapshot.launch_limit, set(snapshot.unavailable_offerings)
        for launch in launches:
            offering, count = launch.offering, min(launch.count, remaining_count)
            if count <= 0 or offering in closed_offerings:
                continue
            if offering in restrictions.probed_offerings:
                closed_offerings.add(offering)
                count = 1
            remaining_count -= count
            self._launcher.launch_replicas(Launch(offering, count, launch.reason), self._launch_revision)

    def _probe_failing_revision(self, snapshot: Snapshot) -> None:
        """Keep trying a suspended rollout's revision, one machine at a time."""
        revision, records = self._observer.revision, self._table.records
        can_launch = snapshot.launch_limit > 0 and len(records) < self._config.max_replicas
        if can_launch and revision != self._launch_revision:
            offerings = self._offerings - snapshot.unavailable_offerings
            if offering := self._boot_failures.choose_probe_offering(revision, offerings, records):
                reason = f"tests whether revision {revision} becomes ready"
                self._launcher.launch_replicas(Launch(offering, 1, reason), revision)

    def _apply_retirements(self, retirements: list[Retire], snapshot: Snapshot) -> None:
        """Skip what is unsafe now. The policy asks again in a later pass."""
        if not retirements:
            return
        ready_counts = _count_durable_replicas(
            [
                replica
                for replica in snapshot.replicas
                if self._is_working(self._table.records[replica.slot_id])
            ]
        )
        # Below the floor, the oldest loading replicas are the fastest way back to it.
        loading_replicas = sorted(
            (item for item in snapshot.replicas if item.state == "loading" and item.notice_deadline is None),
            key=lambda replica: replica.created_at,
        )
        deficit = max(self._config.min_ready_replicas - ready_counts.total(), 0)
        protected_ids = {item.slot_id for item in loading_replicas[:deficit] if not item.needs_replacement}
        for retirement in retirements:
            record = self._table.records[retirement.slot_id]
            if record.state not in ("loading", "ready") or record.slot_id in protected_ids:
                continue
            if record.state == "ready":
                # An agent that does not report cannot be drained, and may be serving.
                if not self._is_working(record):
                    continue
                if record.notice_deadline is None:
                    remaining_counts = ready_counts - Counter([record.offering.region])
                    if not self._holds_floor(remaining_counts):
                        continue
                    ready_counts = remaining_counts
            self._terminator.retire_slot(record, retirement.reason)

    def _is_working(self, record: SlotRecord) -> bool:
        agent = self._observer.registry.get_agent(record)
        return agent is not None and not agent.is_hung and agent.is_reporting(self._observer.get_time())

    def _holds_floor(self, ready_counts: Counter[str]) -> bool:
        floor = self._config.min_ready_replicas
        return ready_counts.total() >= floor and len(ready_counts) >= min(self._config.min_regions, floor)


def _count_durable_replicas(replicas: list[Replica]) -> Counter[str]:
    """Count, by region, the replicas that are ready and not under notice."""
    return Counter(
        replica.offering.region
        for replica in replicas
        if replica.state == "ready" and replica.notice_deadline is None
    )
