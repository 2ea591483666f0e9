"""A controller's answer to operators: the merged view that `spotmesh status` shows too."""

import asyncio
from collections.abc import Callable

import msgspec

from spotmesh.controller.admin.client import collect_status
from spotmesh.controller.observation.observer import Observer
from spotmesh.protocol.status import Health, ServiceStatus


class StatusMerger:
    def __init__(self, observer: Observer, get_own_view: Callable[[], ServiceStatus]) -> None:
        self.get_own_view = get_own_view
        self.last_health: Health | None = None
        """Of the last merged status, for callers that cannot wait."""
        self._observer = observer
        self._merging: asyncio.Task[ServiceStatus] | None = None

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
