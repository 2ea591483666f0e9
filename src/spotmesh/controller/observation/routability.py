"""Which replicas the routers can send requests to, as far as their own and the agents' reports show."""

import math

from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.unreachable_zones import LINK_TIMEOUT_S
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
        if self.error or estimator.has_unreported_requests:
            self._error_at = now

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
