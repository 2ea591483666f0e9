"""The endpoint of `spotmesh apply`, and the calls that the command makes."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable

import msgspec
from aiohttp import web

from spotmesh.config.base import ConfigError
from spotmesh.config.live import Document, merge_live_settings
from spotmesh.config.service import ServiceConfig
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.store.applied_config import (
    CONFIGURATION_PATH,
    ConfigFollower,
    ConfigReport,
    SupersededSettingsError,
)
from spotmesh.store.base import StoreUnavailableError

CHANGE_TIMEOUT_S = 10.0


class ConfigChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    settings: Document
    base_version: int
    is_dry_run: bool = False


def create_configuration_routes(
    follower: ConfigFollower, check_config: Callable[[ServiceConfig], Awaitable[None]]
) -> list[web.RouteDef]:
    async def serve_report(_: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(follower.build_report()))

    async def change_config(request: web.Request) -> web.Response:
        try:
            change = msgspec.json.decode(await request.read(), type=ConfigChange)
            if not follower.is_current:
                raise web.HTTPServiceUnavailable(text="this controller's settings may be stale\n")
            await check_config(merge_live_settings(follower.config, change.settings))
            if change.is_dry_run:
                await follower.read_newest_settings(change.settings, change.base_version)
                return web.json_response(change.base_version)
            return web.json_response(await follower.store_settings(change.settings, change.base_version))
        except (msgspec.DecodeError, UnicodeDecodeError, ConfigError) as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from None
        except SupersededSettingsError as error:
            raise web.HTTPConflict(text=f"{error}\n") from None
        except StoreUnavailableError as error:
            raise web.HTTPServiceUnavailable(text=f"the control store is unavailable: {error}\n") from None

    return [web.get(CONFIGURATION_PATH, serve_report), web.post(CONFIGURATION_PATH, change_config)]


async def fetch_config_reports(config: ServiceConfig) -> dict[str, ConfigReport | AdminError]:
    """Return the replies by `controller NAME` and `router NAME`."""

    async def fetch_report(address: str) -> ConfigReport | AdminError:
        try:
            body = await call_admin(address, config.security, CONFIGURATION_PATH)
        except AdminError as error:
            return AdminError("its release has no `apply`", 404) if error.status == 404 else error
        return msgspec.json.decode(body, type=ConfigReport)

    addresses = {f"controller {name}": each.admin_address for name, each in config.controllers.items()}
    addresses |= {f"router {name}": each.admin_address for name, each in config.routers.items()}
    return dict(zip(addresses, await asyncio.gather(*map(fetch_report, addresses.values())), strict=True))


async def submit_change(config: ServiceConfig, names: Iterable[str], change: ConfigChange) -> int:
    """Return the version. Each named controller checks the change, and then any one stores it."""

    async def post_change(name: str, body: ConfigChange) -> int | None:
        try:
            reply = await call_admin(
                config.controllers[name].admin_address,
                config.security,
                CONFIGURATION_PATH,
                method="POST",
                json=msgspec.to_builtins(body),
                timeout_s=CHANGE_TIMEOUT_S,
            )
        except AdminError as error:
            if error.status is not None and error.status < 500:
                raise AdminError(f"controller {name}: {error}", error.status) from None
            failures[name] = f"{name}: {error}"
            return None
        return int(reply)

    failures: dict[str, str] = {}
    dry_run = msgspec.structs.replace(change, is_dry_run=True)
    checked_names = [name for name in names if await post_change(name, dry_run) is not None]
    for name in checked_names:
        if (
            version := change.base_version if change.is_dry_run else await post_change(name, change)
        ) is not None:
            return version
    outcome = "it may still take effect, so run this again" if checked_names else "nothing has changed"
    raise AdminError(f"no controller could store the change ({'; '.join(failures.values())}); {outcome}")
