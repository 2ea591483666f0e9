"""Decides which agents' reports count. The link proves only that the sender is some replica. No I/O."""

from collections import Counter
from collections.abc import Callable, Mapping

from spotmesh.controller.observation.agents import AgentRegistry
from spotmesh.controller.observation.markets import Market
from spotmesh.controller.state.keys import LeaderSummary
from spotmesh.controller.state.mirror import StoreMirror
from spotmesh.controller.state.record_times import RecordTimes
from spotmesh.controller.state.slot_ids import SlotIds
from spotmesh.protocol.control import AgentReport, MachineIdentity
from spotmesh.protocol.slot_credentials import PREFIX_LENGTH, is_slot_credential

REJECTION_RETENTION_S = 300.0
"""Outlasts the backoff between the launches of a revision that does not boot."""


class ReportAuthenticator:
    def __init__(
        self,
        slot_ids: SlotIds,
        mirror: StoreMirror,
        record_times: RecordTimes,
        registry: AgentRegistry,
        markets: Mapping[str, Market],
        get_time: Callable[[], float],
    ) -> None:
        self._slot_ids = slot_ids
        self._mirror = mirror
        self._record_times = record_times
        self._registry = registry
        self._markets = markets
        self._get_time = get_time
        self._rejection_times: dict[str, float] = {}
        """By the revision in the slot's record, when a report last lacked the credential."""

    def authenticate_report(self, report: AgentReport) -> bool:
        """Whether the sender has the slot's credential, and a controller or the cloud confirms the slot."""
        is_authentic = self._check_report(report)
        market = self._markets.get(report.identity.offering.region)
        if not is_authentic and market is not None and not self._is_listed(report.identity):
            # The sender may be a real machine, which a newer listing confirms or has terminated.
            market.request_listing()
        return is_authentic

    def _check_report(self, report: AgentReport) -> bool:
        identity = report.identity
        observation = self._record_times.observations.get(identity.slot_id)
        record = self._mirror.records.get(identity.slot_id) or (observation.record if observation else None)
        if not is_slot_credential(identity.slot_id, report.slot_credential):
            if record is not None:
                self._rejection_times[record.revision] = self._get_time()
            return False
        if record is not None and record.machine_id is not None:
            return record.machine_id == identity.machine_id or self._is_listed(identity)
        if (identity.slot_id, identity.machine_id) in self._registry.agents or self._is_listed(identity):
            return True
        is_confirmed = record is not None or self._slot_ids.is_issued(identity.slot_id)
        return is_confirmed and not self._is_contested(identity)

    def supports_credentials(self, revision: str, current_revision: str) -> bool:
        """A revision that 0.3.0 launched may still have that release's image, whose agent sends none."""
        identities = (agent.report.identity for agent in self._registry.agents.values())
        revisions = self.list_uncredentialed_revisions(self._mirror.summary, current_revision)
        return revision not in revisions and not any(
            item.revision == revision and len(item.slot_id) == PREFIX_LENGTH for item in identities
        )

    def list_uncredentialed_revisions(self, summary: LeaderSummary, current_revision: str) -> tuple[str, ...]:
        """The summary remembers them, because a revision can return after its last replica has ended."""
        revisions = {*summary.uncredentialed_revisions, *self._count_slots_without_credential()}
        if summary.decisions and summary.scheduled_replicas is None:
            revisions.add(current_revision)
        return tuple(sorted(revisions))

    def list_warnings(self) -> list[str]:
        oldest_time = self._get_time() - REJECTION_RETENTION_S
        warnings = [
            f"reports for slots of revision {revision} lack the slot's credential, and are ignored; "
            "check that the image and the provider are later than 0.3.0"
            for revision, rejected_at in self._rejection_times.items()
            if rejected_at > oldest_time
        ]
        return warnings + [
            f"{count} replicas of revision {revision} have no slot credential; roll out a new revision"
            for revision, count in self._count_slots_without_credential().items()
        ]

    def _count_slots_without_credential(self) -> Counter[str]:
        records = self._mirror.records.values()
        return Counter(record.revision for record in records if len(record.slot_id) == PREFIX_LENGTH)

    def _is_listed(self, identity: MachineIdentity) -> bool:
        market = self._markets.get(identity.offering.region)
        machines = market.listing.machines if market and market.listing else []
        key = (identity.slot_id, identity.machine_id)
        return any((item.identity.slot_id, item.identity.machine_id) == key for item in machines)

    def _is_contested(self, identity: MachineIdentity) -> bool:
        """A credential proves no machine ID, so a slot must not claim two machines, or another's."""
        return any(slot_id == identity.slot_id for slot_id, _ in self._registry.agents) or any(
            record.machine_id == identity.machine_id for record in self._mirror.records.values()
        )
