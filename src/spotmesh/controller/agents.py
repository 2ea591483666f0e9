"""What agents have reported to this controller, and the directives that it owes them. No I/O."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Protocol

from spotmesh.controller.lifecycle import ACTIVE_STATES
from spotmesh.protocol.control import AgentReport, MachineIdentity, SlotDirective
from spotmesh.protocol.slots import SlotRecord

REPORT_TIMEOUT_S = 3.0
"""Three missed reports. It leaves 2 of the 5 s within which status must show a missed floor."""
SLOW_SPEED = 0.5
MAX_SLOW_DURATION_S = 120.0
RETENTION_S = 600.0


class AgentConnection(Protocol):
    def send(self, message: object) -> None: ...


@dataclass(slots=True)
class Agent:
    report: AgentReport
    reported_at: float
    connection: AgentConnection | None = None
    directive: SlotDirective | None = None
    """The last one sent on this connection."""
    closed_by_peer_at: float | None = None
    """When the agent's end closed the connection. Unlike silence, this shows that its process ended."""
    slow_duration_s: float = 0.0
    """Rises while speed is below SLOW_SPEED and falls otherwise."""

    def is_reporting(self, now: float) -> bool:
        return self.connection is not None and now - self.reported_at <= REPORT_TIMEOUT_S

    def is_ready(self, now: float) -> bool:
        return self.report.state == "ready" and self.is_reporting(now)


class AgentRegistry:
    def __init__(self, get_time: Callable[[], float], on_change: Callable[[], None]) -> None:
        self.agents: dict[tuple[str, str | None], Agent] = {}
        """By slot ID and machine ID."""
        self.reconnected_at = 0.0
        """When an agent last returned after closing its link."""
        self._get_time = get_time
        self._on_change = on_change

    def get_agent(self, record: SlotRecord) -> Agent | None:
        return self.agents.get((record.slot_id, record.machine_id))

    def record_report(self, connection: AgentConnection, report: AgentReport) -> None:
        now = self._get_time()
        key = (report.identity.slot_id, report.identity.machine_id)
        agent = self.agents.get(key)
        if agent is None:
            agent = self.agents[key] = Agent(report, now)
        previous = agent.report
        if (
            agent.connection is not connection
            or previous.state != report.state
            or (previous.notice_remaining_s is None) != (report.notice_remaining_s is None)
        ):
            self._on_change()
        if agent.connection is not connection:
            if agent.closed_by_peer_at is not None:
                self.reconnected_at = now
            agent.connection, agent.directive, agent.closed_by_peer_at = connection, None, None
        interval_s = min(now - agent.reported_at, REPORT_TIMEOUT_S)
        if report.state == "ready" and report.speed < SLOW_SPEED:
            agent.slow_duration_s = min(agent.slow_duration_s + interval_s, MAX_SLOW_DURATION_S)
        elif agent.slow_duration_s:
            agent.slow_duration_s = max(agent.slow_duration_s - interval_s, 0.0)
        agent.report, agent.reported_at = report, now

    def record_close(
        self, connection: AgentConnection, identity: MachineIdentity, *, is_timeout: bool
    ) -> None:
        agent = self.agents.get((identity.slot_id, identity.machine_id))
        if agent is not None and agent.connection is connection:
            agent.connection = None
            agent.closed_by_peer_at = None if is_timeout else self._get_time()
            self._on_change()

    def send_directive(self, record: SlotRecord) -> None:
        """Confirm a stored record to the agent of the machine that it names.

        A `launching` record confirms nobody: this copy of it may be stale, and a paused former leader may
        have launched the slot after it was closed.
        """
        agent = self.get_agent(record)
        if agent is None or agent.connection is None:
            return
        is_draining = record.state not in ACTIVE_STATES
        if agent.directive is None or (is_draining and not agent.directive.is_draining):
            agent.directive = SlotDirective(is_draining)
            agent.connection.send(agent.directive)

    def remove_expired(self, records: Mapping[str, SlotRecord]) -> None:
        oldest_time = self._get_time() - RETENTION_S
        for key, agent in list(self.agents.items()):
            if agent.connection is None and agent.reported_at < oldest_time and key[0] not in records:
                del self.agents[key]
