"""Calls that operators make to the controllers' admin endpoints."""

import asyncio
import random
import time

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.status import Health, OperatorSettings, ServiceStatus, SettingsChange
from spotmesh.runtime.admin import AdminError, call_admin

STATUS_TIMEOUT_S = 1.5
LEADER_TIMEOUT_S = 0.6
"""After this long without a reply from a leader, any other reply is accepted."""
MAX_QUERIED_ROUTERS = 12
SETTINGS_TIMEOUT_S = 10.0


class _RouterStatus(msgspec.Struct, frozen=True):
    health: Health
    reasons: list[str]
    ready_replicas: int
    ready_regions: int


async def fetch_status(config: ServiceConfig) -> ServiceStatus:
    """Return the leader's status, else a standby's, else a router's, within STATUS_TIMEOUT_S.

    If no process answers, the result has source `none`, and its reasons name each failure.
    """
    start_time = time.monotonic()
    replies: list[ServiceStatus] = []
    failures: list[str] = []

    async def query_controller(name: str) -> None:
        try:
            replies.append(await _fetch_controller_status(config, name))
        except (AdminError, msgspec.DecodeError) as error:
            failures.append(f"controller {name}: {error}")

    async def query_router(name: str) -> None:
        try:
            body = await _get_status_body(config, config.routers[name].admin_address)
            replies.append(
                _convert_router_status(config, name, msgspec.json.decode(body, type=_RouterStatus))
            )
        except (AdminError, msgspec.DecodeError) as error:
            failures.append(f"router {name}: {error}")

    async def wait_for_source(sources: tuple[str, ...], timeout_s: float) -> None:
        while not any(reply.source in sources for reply in replies):
            pending = [task for task in tasks if not task.done()]
            remaining_s = start_time + timeout_s - time.monotonic()
            if not pending or remaining_s <= 0:
                return
            await asyncio.wait(pending, timeout=remaining_s, return_when=asyncio.FIRST_COMPLETED)

    tasks = [asyncio.create_task(query_controller(name)) for name in config.controllers]
    try:
        await wait_for_source(("leader",), LEADER_TIMEOUT_S)
        if not replies:
            names = random.sample(list(config.routers), min(MAX_QUERIED_ROUTERS, len(config.routers)))
            tasks += [asyncio.create_task(query_router(name)) for name in names]
            await wait_for_source(("leader", "standby"), STATUS_TIMEOUT_S)
    finally:
        for task in tasks:
            task.cancel()
        for result in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(result, Exception):
                raise result
    if not replies:
        return _create_empty_status(config, ["no controller or router answered", *failures])
    # A process counts only the replicas that it is linked to, so the highest count is the most accurate.
    ranks = {"leader": 2, "standby": 1}
    return max(replies, key=lambda reply: (ranks.get(reply.source, 0), reply.ready_replicas))


async def fetch_controller_statuses(config: ServiceConfig, names: list[str]) -> list[ServiceStatus]:
    """Return the statuses of those named controllers that answer."""
    results = await asyncio.gather(
        *(_fetch_controller_status(config, name) for name in names), return_exceptions=True
    )
    return [result for result in results if isinstance(result, ServiceStatus)]


async def change_settings(config: ServiceConfig, change: SettingsChange) -> OperatorSettings:
    """Apply the change through any controller that reaches the store, or raise AdminError."""
    failures = []
    for name, controller in config.controllers.items():
        try:
            # The probe keeps the change out of a paused controller's socket, which would apply it much later.
            await call_admin(controller.admin_address, config.security, "/healthz")
            body = await call_admin(
                controller.admin_address,
                config.security,
                "/settings",
                method="POST",
                json=msgspec.to_builtins(change),
                timeout_s=SETTINGS_TIMEOUT_S,
            )
        except AdminError as error:
            if error.status is not None and error.status < 500:
                raise
            failures.append(f"{name}: {error}")
        else:
            return msgspec.json.decode(body, type=OperatorSettings)
    raise AdminError(f"no controller could store the change ({'; '.join(failures)})")


async def _fetch_controller_status(config: ServiceConfig, name: str) -> ServiceStatus:
    body = await _get_status_body(config, config.controllers[name].admin_address)
    return msgspec.json.decode(body, type=ServiceStatus)


async def _get_status_body(config: ServiceConfig, address: str) -> bytes:
    return await call_admin(address, config.security, "/status", timeout_s=STATUS_TIMEOUT_S)


def _create_empty_status(config: ServiceConfig, reasons: list[str]) -> ServiceStatus:
    return ServiceStatus(
        time=time.time(),
        service=config.name,
        source="none",
        health="degraded",
        reasons=reasons,
        min_ready_replicas=config.min_ready_replicas,
        min_regions=config.min_regions,
        max_replicas=config.max_replicas,
    )


def _convert_router_status(config: ServiceConfig, name: str, status: _RouterStatus) -> ServiceStatus:
    return msgspec.structs.replace(
        _create_empty_status(config, status.reasons),
        source="routers",
        source_name=name,
        health=status.health,
        warnings=["no controller answered"],
        ready_replicas=status.ready_replicas,
        ready_regions=status.ready_regions,
    )
