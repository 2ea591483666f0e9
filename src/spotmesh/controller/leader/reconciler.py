"""One pass of the leader: observe, call the policy, record. The launcher and the terminator then act."""

from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.actuation.sweep import Sweeper
from spotmesh.controller.actuation.terminator import Terminator
from spotmesh.controller.demand.sizing_log import SizingLog
from spotmesh.controller.health.boot_failures import BootFailures, Restrictions
from spotmesh.controller.health.model import MAX_DOWNTIME_S, Assessment
from spotmesh.controller.health.monitor import HealthMonitor
from spotmesh.controller.health.removals import RemovalSelector, SlotShortage
from spotmesh.controller.health.verification import WorkingSlots, list_working_slots
from spotmesh.controller.leader.canary import CanaryFleet
from spotmesh.controller.leader.floor_counts import count_durable_replicas, get_floor_deficit
from spotmesh.controller.leader.launches import LaunchDispatcher
from spotmesh.controller.leader.slot_limit import SlotLimit
from spotmesh.controller.leader.snapshot import PassInputs, SnapshotBuilder
from spotmesh.controller.leader.stalls import StallDetector
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.outages import OutageHistory
from spotmesh.controller.state.table import SlotTable
from spotmesh.policy.base import MarketEvent, Plan, Policy, Snapshot
from spotmesh.protocol.slots import Offering, SlotRecord
from spotmesh.providers.base import QuotaExceededError


class Reconciler:
    def __init__(
        self,
        observer: Observer,
        table: SlotTable,
        policy: Policy,
        events: list[MarketEvent],
        boot_failures: BootFailures,
        outages: OutageHistory,
        launcher: Launcher,
        terminator: Terminator,
        sweeper: Sweeper,
        slot_limit: SlotLimit,
    ) -> None:
        self.plan: Plan | None = None
        self.slot_limit = slot_limit
        self.snapshots = SnapshotBuilder(
            observer, table, boot_failures, launcher, slot_limit, uses_spot=policy.uses_spot
        )
        self._observer = observer
        self._config = observer.config
        self._table = table
        self._policy = policy
        self._events = events
        self._boot_failures = boot_failures
        self._launcher = launcher
        self._terminator = terminator
        self._sweeper = sweeper
        self._health = HealthMonitor(observer, outages)
        self._launches = LaunchDispatcher(observer, table, boot_failures, launcher, slot_limit)
        self._canary = CanaryFleet(observer, boot_failures, launcher)
        self._removals = RemovalSelector(observer)
        self._sizing_log = SizingLog()
        self._stalls = StallDetector(observer.config)
        table.records = {
            slot_id: observer.record_times.convert_times(record) for slot_id, record in table.records.items()
        }

    def list_warnings(self) -> list[str]:
        return [
            *self._boot_failures.list_warnings(self._observer.revision, self._launches.launch_revision),
            *self._launcher.list_warnings(self._observer.get_time()),
            *self._removals.gate.list_warnings(self._table.records.values(), self._observer.get_time()),
            *self._list_budget_warnings(),
            *self._canary.warnings,
            *self._stalls.warnings,
            *list(self._terminator.errors.values())[:1],
        ]

    def _list_budget_warnings(self) -> list[str]:
        if self.plan is None or not self.plan.unaffordable_replicas:
            return []
        return [
            f"max_hourly_cost ({self._config.max_hourly_cost:g}) withholds "
            f"{self.plan.unaffordable_replicas:g} replicas of the target"
        ]

    def run_pass(self) -> None:
        now = self._observer.get_time()
        self._sweeper.apply_observations(now)
        self._close_unconfigured_slots(now)
        reachable_regions = {name for name, market in self._observer.markets.items() if market.is_reachable}
        records = self._list_configured_records()
        assessment = self._health.assess_replicas(
            records, reachable_regions, self.snapshots.has_stable_zone, now
        )
        for health in assessment.slots.values():
            if health.has_exited:
                self._sweeper.record_loss(health.record)
            if health.boot_failure:
                self._boot_failures.record_failure(health.record, health.boot_failure)
        working = list_working_slots(self._observer, self._table.records, assessment.unavailable_ids, now)
        self._boot_failures.record_successes(self._table.records, working.stable_slot_ids)
        is_teardown = self._observer.mirror.settings.mode == "teardown"
        for record in records:
            if record.state == "draining":
                self._terminator.advance_drain(record, now)
            elif is_teardown and record.state in ("loading", "ready"):
                self._tear_down_slot(record, record.slot_id in assessment.unavailable_ids, now)
        if is_teardown:
            self._events.clear()
            self._stalls.warnings = []
            self._boot_failures.fallback_revision = None
            self.plan = Plan([], [], 0.0, 0)
        elif self._observer.has_inventory():
            self._apply_policy(assessment, working, reachable_regions, now)

    def _apply_policy(
        self, assessment: Assessment, working: WorkingSlots, reachable_regions: set[str], now: float
    ) -> None:
        unplanned_revisions = self._canary.list_unplanned_revisions()
        self._launches.update_revision(assessment, working.stable_slot_ids, self.plan, unplanned_revisions)
        revision, removals, records = self._launches.launch_revision, self._removals, self._table.records
        inputs = PassInputs(
            now,
            assessment,
            reachable_regions,
            working.stable_slot_ids,
            removals.slow_ids,
            revision,
            self.plan,
            unplanned_revisions,
        )
        snapshot, restrictions = self.snapshots.build_snapshot(inputs, self._events)
        self._events.clear()
        self.plan = plan = self._policy.plan(snapshot)
        self._sizing_log.record_plan(snapshot.demand, plan)
        working_regions = reachable_regions - assessment.silent_regions
        self._launches.start_launches(plan, snapshot, restrictions, working_regions)
        offerings = self._list_canary_offerings(snapshot, restrictions, working_regions)
        self.plan = plan = self._canary.run_pass(
            plan, snapshot, self.snapshots.unplanned_replicas, records, offerings
        )
        shortage = self._measure_slot_shortage(snapshot, plan, reachable_regions)
        self._stalls.update_warnings(snapshot, plan, records.values())
        for removal in removals.select_removals(
            assessment, snapshot, plan, shortage, records, working.verified_slot_ids, revision
        ):
            record, health = records[removal.slot_id], assessment.slots.get(removal.slot_id)
            if health is None or health.availability or (health.agent and health.agent.is_ready(now)):
                self._terminator.retire_slot(record, removal.reason)
            else:
                self._terminator.terminate_slot(record, removal.reason)

    def _list_canary_offerings(
        self, snapshot: Snapshot, restrictions: Restrictions, working_regions: set[str]
    ) -> set[Offering]:
        """The probes of doubtful offerings are for the policy's fleet."""
        if self._observer.mirror.settings.canary is None:
            return set()
        doubtful_offerings = self.snapshots.suspect_offerings | restrictions.probed_offerings
        regions = working_regions - restrictions.probed_regions
        return {
            item
            for item in self.snapshots.offerings - snapshot.unavailable_offerings - doubtful_offerings
            if item.region in regions and (self._policy.uses_spot or item.capacity_type != "spot")
        }

    def _measure_slot_shortage(
        self, snapshot: Snapshot, plan: Plan, reachable_regions: set[str]
    ) -> SlotShortage:
        """Count the successors that max_replicas or a cloud's quota withholds."""
        errors = self._launcher.refusals.get_recent_errors(snapshot.now)
        over_quota = {offering for offering, error in errors.items() if isinstance(error, QuotaExceededError)}
        is_full = not snapshot.launch_limit and not self.slot_limit.count_free_slots(snapshot.now)
        if snapshot.is_paused or not (is_full or (over_quota and not plan.launches)):
            return SlotShortage()
        records, get_agent = self._list_configured_records(), self._observer.registry.get_agent
        closing_count = sum(
            record.state == "terminating"
            or (
                record.state == "draining"
                and not ((agent := get_agent(record)) and agent.report.stream_count)
            )
            for record in records
            if record.offering.region in reachable_regions
        )
        counts = count_durable_replicas(snapshot.replicas)
        outdated_count = sum(
            item.needs_replacement and item.notice_deadline is None for item in snapshot.replicas
        )
        floor_count = get_floor_deficit(self._config, counts) - closing_count
        target_count = plan.target_replicas - counts.total() + outdated_count - closing_count
        open_offerings = (self.snapshots.offerings - snapshot.unavailable_offerings) | over_quota
        return SlotShortage(
            reachable_regions if is_full else {offering.region for offering in over_quota},
            max(target_count, floor_count),
            floor_count if is_full else 0,
            all(item.state == "ready" for item in records)
            and bool(open_offerings - self.snapshots.suspect_offerings),
            is_quota=not is_full,
        )

    def _close_unconfigured_slots(self, now: float) -> None:
        """No market can confirm that such a machine is gone, so the operator does, with a cordon."""
        observer = self._observer
        regions = set(observer.mirror.settings.cordoned_regions) - self._config.regions.keys()
        for record in [item for item in self._table.records.values() if item.offering.region in regions]:
            agent = observer.registry.get_agent(record)
            reported_at = max(agent.reported_at if agent else 0.0, observer.get_observation_start())
            if now - reported_at >= MAX_DOWNTIME_S:
                self._terminator.abandon_slot(
                    record, "its agent is silent, and its region is cordoned and unconfigured"
                )

    def _list_configured_records(self) -> list[SlotRecord]:
        return [item for item in self._table.records.values() if item.offering.region in self._config.regions]

    def _tear_down_slot(self, record: SlotRecord, is_unavailable: bool, now: float) -> None:
        """Skip the drain only if the replica has no answer to finish. Wait while that is unknown."""
        agent = self._observer.registry.get_agent(record)
        has_answers = agent is not None and agent.report.stream_count > 0 and not agent.is_hung
        if record.state == "loading" or has_answers or (agent is not None and agent.is_ready(now)):
            self._terminator.retire_slot(record, "teardown")
        elif is_unavailable:
            self._terminator.terminate_slot(record, "teardown")
