"""From the first processes to time 0."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable

from spotmesh.config.base import split_address
from spotmesh.controller.admin.client import fetch_status
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.sim.cluster.faults import FaultInjector
from spotmesh.sim.cluster.host import HostProcesses
from spotmesh.sim.cluster.plan import RunPlan
from spotmesh.sim.cluster.processes import ClusterError

POLL_INTERVAL_S = 0.3
CONNECT_TIMEOUT_S = 2.0
TIME_ZERO_LEAD_S = 1.5
"""Between the announcement of time 0 and time 0. Generators and markets need 1 s."""
DISK_COPY_LEAD_S = 5.0

logger = logging.getLogger(__name__)


async def prepare_time_zero(host: HostProcesses, injector: FaultInjector) -> float:
    """Start the controllers, wait for the first fleet, and return time 0."""
    plan, start_time = host.plan, time.time()
    hosts = plan.options.hosts
    if hosts and plan.is_rejoining:
        logger.info("rejoining the run at %.0f s", start_time - hosts.start_time)
        host.start_controllers()
        return hosts.start_time
    deadline = hosts.start_time - DISK_COPY_LEAD_S if hosts else start_time + plan.settings.start_timeout_s

    async def wait_until_ready(
        find_reason: Callable[[RunPlan], Awaitable[str | None]], poll_interval_s: float
    ) -> str | None:
        while (reason := await find_reason(plan)) and time.time() < deadline:
            await asyncio.sleep(min(poll_interval_s, deadline - time.time()))
        return reason

    # Otherwise the first fleet would crowd into the regions whose markets happened to start first.
    market_reason = await wait_until_ready(_find_closed_market, POLL_INTERVAL_S)
    host.start_controllers()
    # Each poll asks the controllers for their status, so all hosts together poll as often as one would.
    service_interval_s = POLL_INTERVAL_S * len(plan.layout.hosts)
    reason = market_reason or await wait_until_ready(_find_unready_service, service_interval_s)
    if reason is None:
        logger.info("the service is ready after %.1f s", time.time() - start_time)
    elif hosts:
        logger.warning("the service is not ready for --start-time: %s", reason)
    else:
        raise ClusterError(
            f"the service was not ready after {plan.settings.start_timeout_s:g} s: {reason}. "
            f"See {plan.directory.path / 'logs'}"
        )
    await injector.save_disks()
    return hosts.start_time if hosts else time.time() + TIME_ZERO_LEAD_S


async def _find_closed_market(plan: RunPlan) -> str | None:
    for market in plan.layout.list_instances("market"):
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                _, writer = await asyncio.open_connection(*split_address(market.get_address()))
        except OSError:
            return f"{market.name} does not listen on {market.get_address()}"
        writer.close()
    return None


async def _find_unready_service(plan: RunPlan) -> str | None:
    for instance in plan.local_instances:
        if instance.endpoint.role in ("store", "ledger_store", "router"):
            try:
                await call_admin(instance.get_address("admin"), plan.config.security, "/readyz")
            except AdminError as error:
                return f"{instance.name} is not ready ({error})"
    status = await fetch_status(plan.config)
    if status.is_initial_fleet_ready:
        return None
    return "; ".join(
        [f"{status.ready_replicas} of {status.target_replicas} replicas are ready", *status.reasons]
    )
