"""Brings slot records in line with agents' reports and markets' listings.

Both sources prove that a machine exists, and only a market proves that it is gone. A machine that a listing
omits is looked up, and a stopped one is terminated.
A machine without a record is adopted, which is also how a lost or rolled-back store is rebuilt.
"""

import asyncio

from msgspec.structs import replace

from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.actuation.lookups import MachineLookups
from spotmesh.controller.actuation.terminator import Terminator
from spotmesh.controller.health.boot_failures import has_never_loaded
from spotmesh.controller.observation.agents import Agent
from spotmesh.controller.observation.markets import LISTING_INTERVAL_S, MAX_LISTING_DELAY_S, Listing
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.decisions import DecisionLog
from spotmesh.controller.state.table import SlotTable
from spotmesh.policy.base import MarketEvent
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import SlotRecord, SlotState
from spotmesh.providers.base import LaunchRefusedError, Machine

MIN_PROVISIONING_TIMEOUT_S = 20.0
"""The timeout is the load time, which is measured from the launch, or this if that is shorter."""


class Sweeper:
    def __init__(
        self,
        observer: Observer,
        table: SlotTable,
        decisions: DecisionLog,
        events: list[MarketEvent],
        launcher: Launcher,
        terminator: Terminator,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.has_found_lost_record = False
        self._observer = observer
        self._table = table
        self._decisions = decisions
        self._events = events
        self._launcher = launcher
        self._terminator = terminator
        self._lookups = MachineLookups(observer, table, tasks, self._apply_machine)
        self._applied_listings: dict[str, Listing] = {}
        self._lost_slot_ids: set[str] = set()
        """Open slots whose loss the policy has been told of."""

    def record_loss(self, record: SlotRecord) -> None:
        """Tell the policy, once, that a machine ended without a notice."""
        if record.notice_deadline is None and record.slot_id not in self._lost_slot_ids:
            self._lost_slot_ids.add(record.slot_id)
            self._record_preemption(record, "the machine ended without a notice")

    def apply_observations(self, now: float) -> None:
        self._lost_slot_ids = {slot_id for slot_id in self._lost_slot_ids if slot_id in self._table.records}
        for agent in self._observer.registry.agents.values():
            if agent.is_reporting(now):
                self._apply_report(agent)
        for region, market in self._observer.markets.items():
            listing = market.listing
            if listing is None or listing is self._applied_listings.get(region):
                continue
            self._applied_listings[region] = listing
            is_recent = self._observer.is_recent_listing(listing, now)
            for machine in listing.machines:
                # A machine stays gone, but an old listing is no evidence that one still runs.
                if machine.is_terminated or (is_recent and not self._observer.is_foreign_machine(machine)):
                    self._apply_machine(machine)
            self._lookups.start_lookups(region, listing, self._launcher.provisioning_since.keys())
        for record in self._launcher.list_provisioning_slots():
            self._observer.markets[record.offering.region].request_listing()

    def _apply_report(self, agent: Agent) -> None:
        report = agent.report
        record = self._table.records.get(report.identity.slot_id)
        if record is None or record.machine_id != report.identity.machine_id:
            is_launching = record is not None and record.state == "launching"
            if not is_launching and self._observer.conflicts_with_listing(report.identity):
                return
            launched_at = agent.reported_at
            if report.state != "loading":
                launched_at -= self._observer.config.get_replica_config(
                    report.identity.offering.machine_type
                ).load_time_s
            record = self._track_machine(report.identity, report.state, launched_at)
        if record is None or record.state not in ("loading", "ready"):
            return
        self._launcher.complete_provisioning(record)
        if report.notice_remaining_s is not None and record.notice_deadline is None:
            deadline = agent.reported_at + report.notice_remaining_s
            record = self._table.update(record.slot_id, notice_deadline=deadline)
            self._record_preemption(record, "preemption notice")
        if report.state == "draining":
            # An agent under notice also drains when it shuts down, which needs no decision of its own.
            if record.notice_deadline is None:
                self._decisions.record(
                    "retire", "its agent is draining", record.offering, slot_id=record.slot_id
                )
            self._table.update(record.slot_id, state="draining")
        elif report.state != record.state or (report.state == "ready" and report.address != record.address):
            self._table.update(record.slot_id, state=report.state, address=report.address)

    def _apply_machine(self, machine: Machine) -> None:
        identity, now = machine.identity, self._observer.get_time()
        if machine.is_terminated:
            self._apply_terminated_machine(machine)
            return
        if self._observer.closed_slots.has_machine(identity.slot_id, identity.machine_id):
            return
        # An old machine whose agent is silent may be serving, so it must not fall under the load timeout.
        load_time_s = self._observer.config.get_replica_config(identity.offering.machine_type).load_time_s
        is_old = now - machine.launched_at > load_time_s
        state: SlotState = "ready" if is_old and not machine.is_provisioning else "loading"
        record = self._track_machine(
            identity, "terminating" if machine.is_stopped else state, machine.launched_at
        )
        if record is None or record.state == "terminating":
            return
        if machine.is_stopped:
            self._terminate_stopped_machine(record, machine)
        elif not machine.is_provisioning:
            self._launcher.complete_provisioning(record)
        elif has_never_loaded(record) and self._observer.registry.get_agent(record) is None:
            self._launcher.provisioning_since.setdefault(record.slot_id, record.created_at)
            timeout_s = max(load_time_s, MIN_PROVISIONING_TIMEOUT_S)
            if now - max(record.state_changed_at, self._observer.started_at) > timeout_s:
                message = f"no machine was provisioned within {timeout_s:.0f} s; see replica.load_time_s"
                self._terminate_stopped_machine(record, replace(machine, refusal=LaunchRefusedError(message)))

    def _terminate_stopped_machine(self, record: SlotRecord, machine: Machine) -> None:
        self._record_end(record, machine)
        self._terminator.terminate_slot(
            record, "its launch was refused" if machine.refusal else "its machine has stopped"
        )

    def _record_end(self, record: SlotRecord, machine: Machine) -> None:
        # A machine whose agent never reported may have been terminated by a former leader.
        agent = self._observer.registry.get_agent(record)
        has_failed = machine.failure is not None or machine.refusal is not None
        if record.state in ("loading", "ready") and agent is not None and not has_failed:
            self.record_loss(record)
        elif record.state == "ready" and not has_failed and record.notice_deadline is None:
            # The policy is not told, because it would take losses of unknown times for one wave.
            reason = "the machine ended before it reported to this controller"
            self._decisions.record("preempted", reason, record.offering, slot_id=record.slot_id)
        self._launcher.record_end(record, machine)

    def _apply_terminated_machine(self, machine: Machine) -> None:
        identity = machine.identity
        record = self._table.records.get(identity.slot_id)
        if record is None or record.offering.region != identity.offering.region:
            return
        if record.state == "launching":
            record = self._launcher.confirm_launch(record.slot_id, identity.machine_id)
        if record.machine_id == identity.machine_id:
            self._record_end(record, machine)
            self._terminator.close_slot(record)

    def _track_machine(
        self, identity: MachineIdentity, state: SlotState, launched_at: float
    ) -> SlotRecord | None:
        """Return the record that names the machine, creating it if needed. None if it must not have one."""
        slot_id, machine_id = identity.slot_id, identity.machine_id
        record = self._table.records.get(slot_id)
        if record is not None and record.machine_id == machine_id:
            return record
        if identity.offering.region not in self._observer.markets:
            return None
        if record is not None and record.state == "launching":
            if record.offering == identity.offering:
                return self._launcher.confirm_launch(slot_id, machine_id)
            if record.offering.region in self._observer.markets.keys() - {identity.offering.region}:
                # Regions that share an API may list each other's machines. The launch's outcome decides.
                return None
        reason = f"a {'stopped' if state == 'terminating' else 'running'} machine had no record"
        if record is not None:
            # A cloned machine, or a provider that ignored the idempotency token.
            slot_id, state, reason = f"{slot_id}-{machine_id}", "terminating", "another machine has its slot"
        elif state == "loading" and self._is_fleet_full():
            state, reason = "terminating", "a machine without a record exceeds max_replicas"
        if slot_id in self._table.records or self._terminator.gone_machines.has_machine(slot_id, machine_id):
            return None
        record = self._table.create(
            SlotRecord(
                slot_id=slot_id,
                offering=identity.offering,
                revision=identity.revision,
                state=state,
                created_at=launched_at,
                machine_id=machine_id,
            )
        )
        if state == "terminating":
            self._terminator.resume_termination(record)
            self._decisions.record("terminate", reason, record.offering, slot_id=slot_id)
        else:
            self.has_found_lost_record = True
            self._decisions.record("adopt", reason, record.offering, slot_id=slot_id)
        return record

    def _is_fleet_full(self) -> bool:
        """Count only machines that are known to exist. A restored backup may have records of many others."""
        observer, records = self._observer, self._table.records
        if len(records) < observer.config.max_replicas:
            return False
        now = observer.get_time()
        listings = [market.listing for market in observer.markets.values() if market.listing]
        slot_ids = {
            machine.identity.slot_id
            for listing in listings
            for machine in listing.machines
            if not machine.is_terminated
        }
        slot_ids.update(key[0] for key, agent in observer.registry.agents.items() if agent.is_reporting(now))
        # A listing omits recent launches.
        oldest_time = now - MAX_LISTING_DELAY_S - LISTING_INTERVAL_S
        count = sum(
            slot_id in slot_ids or record.created_at >= oldest_time for slot_id, record in records.items()
        )
        return count >= observer.config.max_replicas

    def _record_preemption(self, record: SlotRecord, reason: str) -> None:
        if record.offering.capacity_type == "spot":
            has_notice = record.notice_deadline is not None
            self._events.append(
                MarketEvent(self._observer.get_time(), record.offering, "preempted", has_notice)
            )
        self._decisions.record("preempted", reason, record.offering, slot_id=record.slot_id)
