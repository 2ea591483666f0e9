"""Probes a router's peers while it lacks replicas or the ledger, and announces whether it is isolated."""

import asyncio
import logging
from collections.abc import Callable, Set

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.router.process.isolation import Contact, Members, Probe, is_own_outage
from spotmesh.router.telemetry.messages import Dependency, Isolation
from spotmesh.runtime.admin import AdminConnectionRefusedError, AdminError, call_admin

UPTIMES_PATH = "/uptimes"
PROBE_INTERVAL_S = 0.8
"""From start to start. The third probe of an outage is the first that can show MIN_OVERLAP_S."""
PROBE_TIMEOUT_S = 2.0
"""A probe takes three round trips."""

logger = logging.getLogger(__name__)


class IsolationMonitor:
    def __init__(
        self,
        config: ServiceConfig,
        name: str,
        get_time: Callable[[], float],
        on_change: Callable[[Isolation], None],
    ) -> None:
        self.isolation = Isolation()
        self._security = config.security
        self._get_time = get_time
        self._on_change = on_change
        self._members = Members(
            config.routers[name].admin_address,
            {router.admin_address for router in config.routers.values()},
            {controller.admin_address for controller in config.controllers.values()},
        )
        self._serving_since: dict[Dependency, float] = {}
        self._lacking_since: dict[Dependency, float] = {}
        self._has_outage = asyncio.Event()
        self._probes: dict[str, Probe] = {}

    def update_dependencies(self, served: Set[Dependency], lacking: Set[Dependency]) -> None:
        """A router that starts or drains has a dependency in neither set."""
        now = self._get_time()
        self._serving_since = {each: self._serving_since.get(each, now) for each in served}
        self._lacking_since = {each: self._lacking_since.get(each, now) for each in lacking}
        if lacking:
            self._has_outage.set()
        else:
            self._has_outage.clear()
        self._update_isolation()

    def get_uptimes_s(self) -> dict[Dependency, float]:
        """Return the reply to a peer's probe."""
        return {each: self._get_time() - since for each, since in self._serving_since.items()}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for address in self._members.peer_addresses:
                tasks.create_task(self._follow_peer(address))

    async def _follow_peer(self, address: str) -> None:
        while True:
            await self._has_outage.wait()
            self._probes[address] = probe = await self._probe_peer(address)
            self._update_isolation()
            await asyncio.sleep(probe.sent_at + PROBE_INTERVAL_S - self._get_time())

    async def _probe_peer(self, address: str) -> Probe:
        """Controllers, and routers of release 0.3.0, answer 404."""
        sent_at = self._get_time()
        try:
            body = await call_admin(address, self._security, UPTIMES_PATH, timeout_s=PROBE_TIMEOUT_S)
            return Probe(sent_at, Contact.REACHED, msgspec.json.decode(body, type=dict[Dependency, float]))
        except (AdminConnectionRefusedError, msgspec.DecodeError):
            return Probe(sent_at, Contact.REACHED, {})
        except AdminError as error:
            return Probe(sent_at, Contact.REACHED if error.status else Contact.SILENT, {})

    def _update_isolation(self) -> None:
        dependencies = frozenset(
            each
            for each, since in self._lacking_since.items()
            if is_own_outage(each, since, self._members, self._probes)
        )
        if dependencies == self.isolation.dependencies:
            return
        if dependencies:
            names = " and the ".join(sorted(dependencies))
            logger.warning("this router is cut off from the %s; it sends clients to other routers", names)
        else:
            logger.info("this router no longer sends clients to other routers")
        self.isolation = Isolation(dependencies)
        self._on_change(self.isolation)
