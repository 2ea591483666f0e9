"""Which replicas the routers can send requests to, as far as their own and the agents' reports show."""

import math

from spotmesh.controller.demand.estimator import COMPARISON_LENGTH, RECOVERY_S
from spotmesh.controller.observation.agents import Agent
from spotmesh.controller.observation.observer import UPDATE_INTERVAL_S, Observer
from spotmesh.controller.observation.reachability import LINK_TIMEOUT_S
from spotmesh.protocol.slots import SlotRecord

LINK_DELAY_S = 1.5
"""A router that follows the store has linked to a replica this long after its `ready` record was stored."""


class Routability:
    def __init__(self, observer: Observer) -> None:
        self.error: str | None = None
        """Why a router that serves clients may not know the newest replicas."""
        self._observer = observer
        self._error_at = -math.inf
        self._has_serving_router = False
        self._unserved_at = -math.inf
        """When there last was no serving router."""

    def update_routers(self, now: float) -> None:
        reports = [
            item for item in self._observer.routers.list_latest_reports(now) if not item.unready_reason
        ]
        self._has_serving_router, self.error = bool(reports), None
        estimator = self._observer.estimator
        if names := sorted({report.router_name for report in reports if not report.is_directory_current}):
            self.error = f"router {', '.join(names)} cannot read the control store or a controller's copy"
        elif estimator.has_unreported_requests and estimator.is_comparison_complete:
            self.error = "a router that does not report is serving clients"
        if not reports:
            self._unserved_at = now
        agents = self._observer.registry.agents.values()
        is_inconclusive = any(self._may_hide_silent_router(agent, now) for agent in agents)
        if self.error or estimator.has_unreported_requests or is_inconclusive:
            self._error_at = now

    def _may_hide_silent_router(self, agent: Agent, now: float) -> bool:
        """Whether a replica that has just returned may be serving a silent router's clients.

        The estimator's window lacks that replica's requests, so only the part after the return is evidence.
        The same fault may have cut off the router, which then needs RECOVERY_S to link and get its retries.
        """
        elapsed_s, estimator = now - agent.returned_at, self._observer.estimator
        if not estimator.has_silent_router or elapsed_s >= COMPARISON_LENGTH * UPDATE_INTERVAL_S:
            return False
        is_early = elapsed_s < min(agent.silence_s, RECOVERY_S)
        return is_early or estimator.has_recent_unreported_requests(int(elapsed_s / UPDATE_INTERVAL_S))

    def are_routers_current(self, now: float) -> bool:
        return now - self._error_at >= LINK_DELAY_S

    def is_routable(self, record: SlotRecord, now: float) -> bool:
        return self._get_stored_duration(record, now) >= LINK_DELAY_S and not self._lacks_link(record)

    def is_unreachable(self, record: SlotRecord, now: float) -> bool:
        agent = self._observer.registry.get_agent(record)
        if agent is None or not self._lacks_link(record):
            return False
        return (
            min(now - agent.linked_at, now - self._unserved_at, self._get_stored_duration(record, now))
            >= LINK_TIMEOUT_S
        )

    def _get_stored_duration(self, record: SlotRecord, now: float) -> float:
        observation = self._observer.record_times.get_observation(record)
        return now - observation.time if observation else 0.0

    def _lacks_link(self, record: SlotRecord) -> bool:
        agent = self._observer.registry.get_agent(record)
        return self._has_serving_router and agent is not None and agent.report.router_link_count == 0
