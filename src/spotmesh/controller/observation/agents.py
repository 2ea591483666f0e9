"""What agents have reported to this controller, and the directives that it owes them. No I/O."""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Protocol

from spotmesh.controller.state.lifecycle import ACTIVE_STATES
from spotmesh.protocol.control import HUNG_SPEED, AgentReport, MachineIdentity, SettingsBackup, SlotDirective
from spotmesh.protocol.slots import SlotRecord

REPORT_TIMEOUT_S = 3.0
"""Three missed reports. It leaves 2 of the 5 s within which status must show a missed floor."""
LOSS_TIMEOUT_S = 5.0
"""A replica that has been silent, hung or restarting its engine for this long gets a successor."""
ESTABLISHED_UPTIME_S = 10.0
"""A younger agent may still be in a handshake with a controller that is busy with a wave."""
SPEED_SMOOTHING_S = 4.0
HUNG_SHARE_SMOOTHING_S = 20.0
MIN_FULL_SPEED = 0.85
"""A healthy engine's smoothed speed stays above this, so the noise of the measurement buys no machines."""
RETENTION_S = 600.0
STABLE_UPTIME_S = 300.0
"""An engine that fails after serving for this long is not in a crash loop."""


class AgentConnection(Protocol):
    def send(self, message: object) -> None: ...


@dataclass(slots=True)
class Agent:
    report: AgentReport
    reported_at: float
    working_at: float
    """The time of the last report that showed no hang, or else of the first report."""
    hung_at: float = -math.inf
    """The time of the last report that showed a hang."""
    long_hang_at: float = -math.inf
    """The same, for a hang that had lasted LOSS_TIMEOUT_S."""
    connection: AgentConnection | None = None
    directive: SlotDirective | None = None
    """The last one sent on this connection."""
    closed_by_peer_at: float | None = None
    """When the agent's end closed the connection. Its process may have ended, or a proxy reset the link."""
    smoothed_speed: float = 1.0
    hung_share: float = 0.0
    """The smoothed share of time for which the engine has been hung. smoothed_speed omits that time."""
    state_since: float = -math.inf
    """When report.state last changed, if this process saw the change."""
    linked_at: float = -math.inf
    """The time of the last report with a router_link_count other than 0."""
    failure_count: int = 0
    """How often the engine has failed since it last served for STABLE_UPTIME_S."""
    failed_uptime_s: float = math.inf
    """How long the engine had served before the last of those failures."""
    has_failed_start: bool = False
    """The engine has reported a new error during its current load."""
    returned_at: float = -math.inf
    """When the agent of a loaded replica last reported after more than REPORT_TIMEOUT_S."""
    silence_s: float = 0.0
    """How long it had been silent then."""

    @property
    def is_crash_looping(self) -> bool:
        return self.failure_count > 1

    @property
    def is_hung(self) -> bool:
        return self.report.state != "loading" and self.report.speed < HUNG_SPEED

    @property
    def capacity(self) -> float:
        """The share of its rated load that the replica can serve."""
        return 1.0 if self.smoothed_speed >= MIN_FULL_SPEED else self.smoothed_speed

    def is_reporting(self, now: float) -> bool:
        return self.connection is not None and now - self.reported_at <= REPORT_TIMEOUT_S

    def is_established(self, now: float) -> bool:
        uptime_s = self.report.uptime_s + now - self.reported_at
        return self.is_reporting(now) and uptime_s >= ESTABLISHED_UPTIME_S

    def is_ready(self, now: float) -> bool:
        """Whether the replica can generate."""
        return self.report.state == "ready" and not self.is_hung and self.is_reporting(now)


class AgentRegistry:
    def __init__(self, get_time: Callable[[], float], on_change: Callable[[], None]) -> None:
        self.agents: dict[tuple[str, str | None], Agent] = {}
        """By slot ID and machine ID."""
        self.reconnected_at = 0.0
        """When the agent of a loaded replica last opened its link."""
        self.settings_backup: SettingsBackup | None = None
        """Sent with each directive."""
        self._get_time = get_time
        self._on_change = on_change

    def get_agent(self, record: SlotRecord) -> Agent | None:
        return self.agents.get((record.slot_id, record.machine_id))

    def record_report(self, connection: AgentConnection, report: AgentReport) -> None:
        now = self._get_time()
        key = (report.identity.slot_id, report.identity.machine_id)
        agent = self.agents.get(key)
        silence_s = report.uptime_s if agent is None else now - agent.reported_at
        if agent is None:
            agent = self.agents[key] = Agent(report, now, now)
        if silence_s > REPORT_TIMEOUT_S and report.state != "loading":
            agent.returned_at, agent.silence_s = now, silence_s
        previous = agent.report
        if (
            agent.connection is not connection
            or previous.state != report.state
            or (previous.speed < HUNG_SPEED) != (report.speed < HUNG_SPEED)
            or (previous.notice_remaining_s is None) != (report.notice_remaining_s is None)
        ):
            self._on_change()
        if agent.connection is not connection:
            if report.state != "loading":
                self.reconnected_at = now
            agent.connection, agent.directive, agent.closed_by_peer_at = connection, None, None
        interval_s = min(now - agent.reported_at, REPORT_TIMEOUT_S)
        weight = -math.expm1(-interval_s / SPEED_SMOOTHING_S)
        hung_weight = -math.expm1(-interval_s / HUNG_SHARE_SMOOTHING_S)
        agent.hung_share += hung_weight * (agent.is_hung - agent.hung_share)
        agent.report, agent.reported_at = report, now
        if report.router_link_count != 0:
            agent.linked_at = now
        if previous.state == "ready":
            uptime_s = now - agent.state_since
            if uptime_s >= STABLE_UPTIME_S:
                agent.failure_count, agent.failed_uptime_s = 0, math.inf
            if report.state == "loading":
                agent.failure_count, agent.failed_uptime_s = agent.failure_count + 1, uptime_s
        if previous.state != report.state:
            agent.state_since, agent.has_failed_start = now, False
        elif report.state == "loading" and report.engine_error not in (None, previous.engine_error):
            agent.has_failed_start = True
        if report.state == "loading":
            agent.working_at, agent.smoothed_speed, agent.hung_share = now, 1.0, 0.0
        elif agent.is_hung:
            agent.hung_at = now
            if now - agent.working_at >= LOSS_TIMEOUT_S:
                agent.long_hang_at = now
        else:
            agent.working_at = now
            agent.smoothed_speed += weight * (report.speed - agent.smoothed_speed)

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
        was_draining = agent.directive is not None and agent.directive.is_draining
        directive = SlotDirective(
            was_draining or record.state not in ACTIVE_STATES,
            self.settings_backup,
            record.state if record.state == "terminating" else None,
        )
        if directive != agent.directive:
            agent.directive = directive
            agent.connection.send(agent.directive)

    def remove_expired(self, records: Mapping[str, SlotRecord]) -> None:
        oldest_time = self._get_time() - RETENTION_S
        for key, agent in list(self.agents.items()):
            if agent.connection is None and agent.reported_at < oldest_time and key[0] not in records:
                del self.agents[key]
