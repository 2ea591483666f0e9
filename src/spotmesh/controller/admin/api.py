"""The operator endpoints: /status, /history and /settings. Every controller serves them."""

from collections.abc import Awaitable

import msgspec
from aiohttp import web

from spotmesh.controller.admin.status_merger import StatusMerger
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.settings import (
    InvalidChangeError,
    SupersededChangeError,
    restore_settings,
    store_change,
)
from spotmesh.controller.status.history import StatusHistory
from spotmesh.protocol.replicas import REPLICAS_PATH, create_replica_entry
from spotmesh.protocol.settings import SETTINGS_PATH
from spotmesh.protocol.status import OperatorSettings, SettingsChange
from spotmesh.store.base import Store, StoreUnavailableError


class _SettingsQuery(msgspec.Struct, frozen=True):
    base_version: int | None = None


def create_routes(
    observer: Observer, store: Store, merger: StatusMerger, history: StatusHistory
) -> list[web.AbstractRouteDef]:
    async def serve_status(request: web.Request) -> web.Response:
        if not observer.has_agent_reports():
            raise web.HTTPServiceUnavailable(text="the controller is starting\n")
        is_local = "local" in request.query
        return _create_json_response(merger.get_own_view() if is_local else await merger.fetch_status())

    async def serve_replicas(request: web.Request) -> web.Response:
        if "current" in request.query and not observer.mirror.is_current:
            raise web.HTTPServiceUnavailable(text="the control store is unreachable\n")
        entries = map(create_replica_entry, observer.mirror.records.values())
        return _create_json_response(list(filter(None, entries)))

    async def serve_settings(request: web.Request) -> web.Response:
        if "local" in request.query:
            return _create_json_response(observer.mirror.settings)
        return await respond_with_settings(restore_settings(store, observer.mirror.settings))

    async def change_settings(request: web.Request) -> web.Response:
        try:
            change = msgspec.json.decode(await request.read(), type=SettingsChange)
            query = msgspec.convert(dict(request.query), _SettingsQuery, strict=False)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from None
        return await respond_with_settings(
            store_change(
                store,
                observer.config,
                observer.mirror.settings,
                change,
                base_version=query.base_version,
                recorded_regions={record.offering.region for record in observer.mirror.records.values()},
                recorded_revisions={record.revision for record in observer.mirror.records.values()},
                is_cancelled=lambda: request.transport is None or request.transport.is_closing(),
            )
        )

    async def respond_with_settings(operation: Awaitable[OperatorSettings]) -> web.Response:
        try:
            settings = await operation
        except InvalidChangeError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from None
        except SupersededChangeError as error:
            raise web.HTTPConflict(text=f"{error}\n") from None
        except StoreUnavailableError as error:
            raise web.HTTPServiceUnavailable(text=f"the control store is unavailable: {error}\n") from None
        observer.mirror.apply_settings(settings)
        return _create_json_response(settings)

    return [
        web.get("/status", serve_status),
        web.get(REPLICAS_PATH, serve_replicas),
        create_history_route(history),
        web.get(SETTINGS_PATH, serve_settings),
        web.post(SETTINGS_PATH, change_settings),
    ]


def create_history_route(history: StatusHistory) -> web.RouteDef:
    async def serve_history(request: web.Request) -> web.Response:
        try:
            after_time = float(request.query.get("after", 0))
        except ValueError:
            raise web.HTTPBadRequest(text="`after` must be a Unix time in seconds\n") from None
        return _create_json_response(history.list_samples(after_time))

    return web.get("/history", serve_history)


def _create_json_response(value: object) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(value),
        content_type="application/json",
        headers={"Cache-Control": "no-store"},
    )
