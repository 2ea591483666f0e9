"""Calls that operators make to the controllers' admin endpoints."""

import asyncio
import random
import time
from collections.abc import Callable, Set
from http import HTTPStatus
from typing import NamedTuple

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.controller.status.merge import get_reported_routers, has_router_reports, merge_statuses
from spotmesh.protocol.status import (
    Health,
    OperatorSettings,
    RouterStatus,
    ServiceStatus,
    SettingsChange,
)
from spotmesh.runtime.admin import AdminConnectionRefusedError, AdminError, call_admin

STATUS_TIMEOUT_S = 1.5
CONTROLLER_TIMEOUT_S = 0.6
"""After this long without a reply from a healthy leader, any other reply is accepted."""
SILENT_ROUTER_TIMEOUT_S = 0.9
"""How long a router that reports to no controller delays a status that is otherwise complete."""
MAX_QUERIED_ROUTERS = 64
SETTINGS_TIMEOUT_S = 10.0


class _RouterStatus(msgspec.Struct, frozen=True):
    health: Health
    reasons: list[str]
    ready_replicas: int
    ready_regions: int
    router: RouterStatus
    capacity_streams: int = 0
    """0 from a router of 0.3.0, which has one machine type."""


class StatusResult(NamedTuple):
    status: ServiceStatus
    stopped_router_names: Set[str]
    """The silent routers whose hosts refused the caller's own connection."""


async def fetch_status(config: ServiceConfig) -> ServiceStatus:
    return (await collect_status(config, None)).status


async def collect_status(config: ServiceConfig, own_view: ServiceStatus | None) -> StatusResult:
    """Merge the views of the controllers, and of the routers that they lack, within STATUS_TIMEOUT_S.

    A controller passes `own_view` instead of calling itself. If no process answers, the status has source
    `none`, and its reasons name each failure. Raise AdminError if those that answer reject the admin token.
    """
    start_time = time.monotonic()
    replies = [own_view] if own_view else []
    stopped_names: set[str] = set()
    failures: dict[str, Exception] = {}

    async def query_controller(name: str) -> None:
        try:
            replies.append(await _fetch_controller_status(config, name))
        except (AdminError, msgspec.DecodeError) as error:
            failures[f"controller {name}"] = error

    async def query_router(name: str) -> None:
        try:
            body = await _get_status_body(config, config.routers[name].admin_address)
            replies.append(_convert_router_status(config, name, body))
        except (AdminError, msgspec.DecodeError) as error:
            failures[f"router {name}"] = error
            if isinstance(error, AdminConnectionRefusedError):
                stopped_names.add(name)

    def get_silent_routers() -> set[str]:
        return set(config.routers).difference(*map(get_reported_routers, replies))

    def list_silent_controllers() -> list[str]:
        names = {reply.source_name for reply in replies if reply.source != "routers"}
        return [name for name in config.controllers if name not in names]

    def has_complete_view() -> bool:
        is_healthy = any((reply.source, reply.health) == ("leader", "healthy") for reply in replies)
        return is_healthy and not get_silent_routers()

    async def wait_for_replies(is_sufficient: Callable[[], bool], timeout_s: float) -> None:
        while not is_sufficient():
            pending = [task for task in tasks if not task.done()]
            remaining_s = start_time + timeout_s - time.monotonic()
            if not pending or remaining_s <= 0:
                return
            await asyncio.wait(pending, timeout=remaining_s, return_when=asyncio.FIRST_COMPLETED)

    tasks = [asyncio.create_task(query_controller(name)) for name in list_silent_controllers()]
    try:
        await wait_for_replies(has_complete_view, CONTROLLER_TIMEOUT_S)
        names = sorted(get_silent_routers())
        router_tasks = [
            asyncio.create_task(query_router(name))
            for name in random.sample(names, min(MAX_QUERIED_ROUTERS, len(names)))
        ]
        tasks += router_tasks
        await wait_for_replies(
            lambda: all(task.done() for task in router_tasks),
            min(time.monotonic() - start_time + SILENT_ROUTER_TIMEOUT_S, STATUS_TIMEOUT_S),
        )
        await wait_for_replies(lambda: any(map(has_router_reports, replies)), STATUS_TIMEOUT_S)
    finally:
        for task in tasks:
            task.cancel()
        for result in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(result, Exception):
                raise result
    if replies:
        status = merge_statuses(replies, config.routers, stopped_names)
        is_complete = (status.source, status.health) == ("leader", "healthy")
        silent_names = [] if is_complete else list_silent_controllers()
        return StatusResult(msgspec.structs.replace(status, silent_controllers=silent_names), stopped_names)
    for name, error in failures.items():
        if isinstance(error, AdminError) and error.status == 401:
            raise _create_token_error(config, name)
    causes = [f"{name}: {error}" for name, error in failures.items()]
    reasons = ["no controller or router answered", *causes]
    return StatusResult(_create_empty_status(config, reasons), stopped_names)


def _create_token_error(config: ServiceConfig, process_name: str) -> AdminError:
    return AdminError(f"{process_name} rejected the admin token in {config.security.admin_token_file}", 401)


async def fetch_controller_statuses(config: ServiceConfig, names: list[str]) -> list[ServiceStatus]:
    """Return the own views of those named controllers that answer."""
    results = await asyncio.gather(
        *(_fetch_controller_status(config, name) for name in names), return_exceptions=True
    )
    return [result for result in results if isinstance(result, ServiceStatus)]


async def change_settings(config: ServiceConfig, change: SettingsChange) -> OperatorSettings:
    """Apply the change through any controller that reaches the store, or raise AdminError.

    Every copy that may still take effect names the same base_version, so the change applies at most once,
    and never after a later command for the same field.
    """
    failures = []
    base_version = None
    for name, controller in config.controllers.items():
        address = controller.admin_address
        try:
            # The probe skips a paused controller sooner than SETTINGS_TIMEOUT_S.
            await call_admin(address, config.security, "/healthz")
            if base_version is not None:
                return await _post_change(config, address, change, base_version)
            while True:
                base_version = await _fetch_settings_version(config, address)
                try:
                    return await _post_change(config, address, change, base_version)
                except AdminError as error:
                    # After a 409, the only copy has had no effect, so it can follow the concurrent command.
                    if error.status != HTTPStatus.CONFLICT:
                        raise
        except AdminError as error:
            if error.status == 401:
                raise _create_token_error(config, f"controller {name}") from None
            if error.status is not None and error.status < 500:
                raise
            failures.append(f"{name}: {error}")
    outcome = "" if base_version is None else "; it may still take effect, so repeat or revert the command"
    raise AdminError(f"no controller could store the change ({'; '.join(failures)}){outcome}")


async def _fetch_settings_version(config: ServiceConfig, address: str) -> int:
    body = await call_admin(address, config.security, "/settings", timeout_s=SETTINGS_TIMEOUT_S)
    return msgspec.json.decode(body, type=OperatorSettings).version


async def _post_change(
    config: ServiceConfig, address: str, change: SettingsChange, base_version: int
) -> OperatorSettings:
    body = await call_admin(
        address,
        config.security,
        f"/settings?base_version={base_version}",
        method="POST",
        json=msgspec.to_builtins(change),
        timeout_s=SETTINGS_TIMEOUT_S,
    )
    return msgspec.json.decode(body, type=OperatorSettings)


async def _fetch_controller_status(config: ServiceConfig, name: str) -> ServiceStatus:
    body = await _get_status_body(config, config.controllers[name].admin_address)
    return msgspec.json.decode(body, type=ServiceStatus)


async def _get_status_body(config: ServiceConfig, address: str) -> bytes:
    return await call_admin(address, config.security, "/status?local", timeout_s=STATUS_TIMEOUT_S)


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
        unknown_figures=["replicas", "slots", "traffic"],
    )


def _convert_router_status(config: ServiceConfig, name: str, body: bytes) -> ServiceStatus:
    status = msgspec.json.decode(body, type=_RouterStatus)
    return msgspec.structs.replace(
        _create_empty_status(config, status.reasons),
        source="routers",
        source_name=name,
        health=status.health,
        ready_replicas=status.ready_replicas,
        ready_regions=status.ready_regions,
        routers={name: status.router},
        unknown_figures=["slots"],
        traffic=msgspec.structs.replace(
            status.router.traffic,
            capacity_streams=status.capacity_streams or status.ready_replicas * config.replica.rated_streams,
        ),
    )
