"""The controller process: connects its parts to the store, the markets and the network."""

import asyncio
import contextlib
import functools
import random
import time
from collections.abc import Callable

from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.controller.admin.api import create_routes
from spotmesh.controller.admin.client import fetch_controller_statuses
from spotmesh.controller.admin.cloud_time import create_cloud_time_route
from spotmesh.controller.admin.configuration import create_configuration_routes
from spotmesh.controller.admin.metrics import build_replica_expiry_metric, collect_metrics
from spotmesh.controller.admin.status_merger import StatusMerger
from spotmesh.controller.dashboard.routes import get_routes as get_dashboard_routes
from spotmesh.controller.leader.leadership import Candidate
from spotmesh.controller.observation.links import ReportLink
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.reconfiguration import Reconfigurer, close_providers, create_providers
from spotmesh.controller.status.builder import build_status
from spotmesh.controller.status.history import StatusHistory
from spotmesh.protocol.status import ServiceStatus
from spotmesh.runtime.acceptor import accept_in_batches
from spotmesh.runtime.admin import serve_admin
from spotmesh.runtime.credentials import load_credentials, load_secrets
from spotmesh.runtime.link import accept_links
from spotmesh.runtime.memory import collect_cycles
from spotmesh.runtime.tasks import restart_on_error
from spotmesh.store.applied_config import ConfigFollower
from spotmesh.store.factory import open_store


def create_clock() -> Callable[[], float]:
    """Return Unix time that does not jump when the system clock is set."""
    offset = time.time() - time.monotonic()
    return lambda: time.monotonic() + offset


async def serve_controller(config: ServiceConfig, name: str) -> None:
    """Run until cancelled. A leader resigns on its way out, and leaves every machine running."""
    if name not in config.controllers:
        raise ConfigError(f"no controller is named {name!r}; choose from {', '.join(config.controllers)}")
    credentials = load_credentials(config.security)
    admin_token, *other_tokens = load_secrets(config.security.admin_token_file)
    async with contextlib.AsyncExitStack() as stack:
        store = open_store(config.control_store, config.security)
        stack.push_async_callback(store.close)
        providers = await create_providers(config)
        stack.push_async_callback(close_providers, providers)
        observer = Observer(
            config, store, providers, create_clock(), admin_token, credentials.cluster_token, other_tokens
        )
        observer.get_wall_time = time.time
        peer_names = [peer_name for peer_name in config.controllers if peer_name != name]
        fetch_peer_statuses = functools.partial(fetch_controller_statuses, config, peer_names)
        candidate = Candidate(name, observer, store, random.SystemRandom(), fetch_peer_statuses)

        reconfigurer = Reconfigurer(observer, providers, candidate.run)
        follower = ConfigFollower(config, store, reconfigurer.adopt_config)
        observer.is_config_current = lambda: follower.is_current
        observer.merge_applied_settings = follower.merge_backup

        def build_own_status() -> ServiceStatus:
            status = build_status(observer, name, candidate.summary)
            warnings = [f"controller {name} {follower.error}"] if follower.error else []
            return replace(status, warnings=status.warnings + warnings)

        merger = StatusMerger(observer, build_own_status)

        def get_unready_reason() -> str | None:
            if not observer.mirror.is_current:
                return "the control store is unreachable"
            return None if observer.has_agent_reports() else "the controller is starting"

        history = StatusHistory()
        create_link = functools.partial(ReportLink, observer)
        server = await accept_links(config.controllers[name].address, credentials, create_link)
        stack.callback(server.close)
        stack.enter_context(accept_in_batches(server, credentials, create_link))
        await stack.enter_async_context(
            serve_admin(
                config.controllers[name].admin_address,
                config.security,
                get_unready_reason=get_unready_reason,
                collect_metrics=lambda: [
                    *collect_metrics(
                        merger.get_own_view(),
                        merger.last_health,
                        candidate.counters,
                        observer.mirror.is_current,
                    ),
                    build_replica_expiry_metric(observer.registry.agents.values(), observer.get_time()),
                ],
                routes=[
                    *create_routes(observer, store, merger, history),
                    *create_configuration_routes(follower, reconfigurer.check_config),
                    create_cloud_time_route(providers.values()),
                    *get_dashboard_routes(),
                ],
            )
        )
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(observer.run())
            tasks.create_task(reconfigurer.run_candidate())
            tasks.create_task(restart_on_error(follower.run))
            tasks.create_task(restart_on_error(collect_cycles))
            tasks.create_task(restart_on_error(history.sample_periodically, observer, merger.fetch_status))
            tasks.create_task(
                restart_on_error(history.store_periodically, store, lambda: candidate.summary is not None)
            )
