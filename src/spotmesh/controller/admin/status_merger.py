"""A controller's answer to operators: the merged view that `spotmesh status` shows too."""

import asyncio
from collections.abc import Callable

import msgspec

from spotmesh.controller.admin.client import collect_status
from spotmesh.controller.observation.observer import Observer
from spotmesh.protocol.status import Health, ServiceStatus

MIN_REUSED_VIEW_SLOTS = 1000
MAX_VIEW_AGE_S = 1.0
"""A view takes 20 ms per 1,000 slots, and every controller asks every other one for it. With the agents'
REPORT_TIMEOUT_S, this age leaves 1 of the 5 s within which status must show a missed floor."""


class StatusMerger:
    def __init__(self, observer: Observer, build_own_view: Callable[[], ServiceStatus]) -> None:
        self.last_health: Health | None = None
        """Of the last merged status, for callers that cannot wait."""
        self._observer = observer
        self._build_own_view = build_own_view
        self._own_view: ServiceStatus | None = None
        self._merging: asyncio.Task[ServiceStatus] | None = None

    def get_own_view(self) -> ServiceStatus:
        """An operator's command shows at once, also in a fleet that is large enough to reuse a view."""
        view, mirror = self._own_view, self._observer.mirror
        if (
            view is None
            or len(mirror.records) < MIN_REUSED_VIEW_SLOTS
            or self._observer.get_time() - view.time > MAX_VIEW_AGE_S
            or view.settings != mirror.settings
        ):
            self._own_view = self._build_own_view()
            return self._own_view
        # The leader compares these with its own. Old counts of a shrinking fleet would make it step down.
        return msgspec.structs.replace(
            view,
            reporting_agents=self._observer.count_reporting_agents(),
            established_agents=self._observer.count_established_agents(),
        )

    async def fetch_status(self) -> ServiceStatus:
        """Concurrent callers share one round of queries, so open dashboards do not multiply them."""
        if self._merging is None or self._merging.done():
            self._merging = asyncio.create_task(self._merge_views())
        return await asyncio.shield(self._merging)

    async def _merge_views(self) -> ServiceStatus:
        own_view = self.get_own_view()
        status, self._observer.routers.stopped_names = await collect_status(self._observer.config, own_view)
        self.last_health, warnings = status.health, status.warnings
        if status.source == "routers":
            warnings = [*warnings, f"the figures are those of router {status.source_name}"]
        # Programs find the leader by asking each controller, so `source` stays the one that answers.
        return msgspec.structs.replace(
            status,
            source=own_view.source,
            source_name=own_view.source_name,
            controller_urls=own_view.controller_urls,
            warnings=warnings,
        )
