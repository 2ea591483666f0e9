"""The router's parent process. It does everything that is not on a request's path."""

import asyncio
import contextlib
import logging
import os
import random
import secrets
import time
from collections.abc import Awaitable, Callable, Iterator
from functools import partial

import msgspec
import uvloop
from aiohttp import web
from prometheus_client import Metric

from spotmesh.config.base import split_address
from spotmesh.config.live import extract_live_settings
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import NO_REPLICA_REASON
from spotmesh.protocol.replicas import REPLICAS_PATH
from spotmesh.protocol.settings import SETTINGS_PATH
from spotmesh.protocol.status import RouterStatus
from spotmesh.protocol.traffic import TrafficWindow, build_router_status
from spotmesh.router.auth.key_reloader import KeyGrants
from spotmesh.router.balancing.cells import CellPlanner
from spotmesh.router.directory import Directory, DirectoryUpdate
from spotmesh.router.process.certificate_expiry import CertificateExpiry
from spotmesh.router.process.controller_links import ControllerLinks
from spotmesh.router.process.isolation_monitor import UPTIMES_PATH, IsolationMonitor
from spotmesh.router.process.limit_exchange import KEY_USAGE_PATH, LimitExchange
from spotmesh.router.process.peer_weights import (
    WEIGHT_PATH,
    PeerWeights,
    RouterLoad,
    fetch_load,
    list_peer_addresses,
)
from spotmesh.router.process.startup_checks import check_worker_cpus, claim_addresses
from spotmesh.router.process.weight_port import (
    DRAIN_ANNOUNCEMENT_S,
    SUCCESSOR_POLL_INTERVAL_S,
    WeightPort,
    is_listening,
)
from spotmesh.router.process.worker_pool import WorkerPool
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.messages import (
    LiveSettings,
    ReloadCertificates,
    SupervisorMessage,
    WorkerReport,
)
from spotmesh.router.telemetry.metrics import collect_router_metrics
from spotmesh.router.telemetry.request_log import RequestLog
from spotmesh.router.telemetry.summary import DRAINING_REASON, RouterSummary
from spotmesh.router.telemetry.usage_collector import UsageCollector
from spotmesh.runtime.admin import serve_admin
from spotmesh.runtime.credentials import load_credentials, load_secrets
from spotmesh.runtime.loaded_certificate import load_certificate
from spotmesh.runtime.process import LoopFactory
from spotmesh.runtime.tasks import restart_on_error
from spotmesh.store.applied_config import CONFIGURATION_PATH, ConfigFollower
from spotmesh.store.factory import open_store

REPORT_INTERVAL_S = 1.0
DEPENDENCY_INTERVAL_S = 0.2

logger = logging.getLogger(__name__)


class Supervisor:
    def __init__(self, config: ServiceConfig, name: str, loop_factory: LoopFactory) -> None:
        self._config = config
        self._name = name
        self._router = config.routers[name]
        load_secrets(config.security.admin_token_file)
        self._certificates = [
            load_certificate(each) for each in (config.security.tls, self._router.tls) if each
        ]
        for certificate in self._certificates:
            certificate.register_reloader(self, Supervisor._send_certificates)
        self._credentials = load_credentials(config.security)
        self._key_grants = KeyGrants(config.security.api_keys_file)
        self._draining = asyncio.Event()
        self._pool = WorkerPool(
            config,
            name,
            self._credentials,
            loop_factory,
            self._get_initial_messages,
            self._add_report,
        )
        self._limits = LimitExchange(config, name, self._pool.broadcast)
        self._pool.on_usages = self._limits.add_worker_usages
        self._store = open_store(config.control_store, config.security)
        self._planner = CellPlanner(config, name)
        self._directory = Directory(self._store, self._publish_update)
        self._follower = ConfigFollower(config, self._store, self._adopt_config)
        self._changes: dict[type, SupervisorMessage] = {}
        """Since this process's start. A worker that is starting gets them when its link opens."""
        self._monitor = IsolationMonitor(config, name, time.monotonic, self._pool.broadcast)
        self._peer_weights = PeerWeights(
            list_peer_addresses(config, name),
            self._get_serving_load,
            partial(fetch_load, config.security),
            self._broadcast_change,
            random.Random(),
        )
        self._controller_links = ControllerLinks(self._credentials)
        self._weight_port = WeightPort(
            self._pool, self._draining, lambda: self._summarize().get_outage_reason()
        )
        self._all_counters = Counters()
        self._recent_counters = Counters()
        self._instance_id = secrets.token_hex(8)
        self._traffic = TrafficWindow()
        self._request_log = RequestLog(name)
        service_id = f"{config.name} {os.path.abspath(config.security.api_keys_file)}"
        self._usage = UsageCollector(config.usage_records, name, service_id) if config.usage_records else None
        self._certificate_expiry = CertificateExpiry(self._router.tls)

    async def run(self) -> None:
        """Serve until cancelled, then wait for the workers to finish their streams."""
        with contextlib.ExitStack() as stack:
            claim_addresses(self._config, self._name, self._credentials.cluster_token, stack)
            check_worker_cpus(self._config, self._name)
            if self._usage:
                stack.enter_context(self._usage.run_in_thread(self._router.worker_count))
            await self._run_tasks()

    def _list_background_loops(self) -> list[Callable[[], Awaitable[None]]]:
        """None is essential: the workers serve on while one restarts."""
        loops: list[Callable[[], Awaitable[None]]] = [
            self._directory.follow_store,
            self._follow_peers,
            self._follower.run,
            self._report_demand,
            self._monitor.run,
            partial(self._limits.run, self._key_grants.found_rate_limit),
            self._peer_weights.run,
            self._track_dependencies,
            partial(self._key_grants.follow_file, self._pool.broadcast),
            self._serve_operators,
        ]
        for name, controller in self._config.controllers.items():
            loops.append(partial(self._controller_links.maintain_link, name, controller.address))
            loops.append(
                partial(self._directory.follow_controller, controller.admin_address, self._config.security)
            )
        return loops

    async def _run_tasks(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            workers = tasks.create_task(self._pool.run())
            background = [tasks.create_task(restart_on_error(run)) for run in self._list_background_loops()]
            try:
                await asyncio.shield(workers)
            except asyncio.CancelledError:
                logger.info("draining: open streams have %g s to finish", self._router.drain_timeout_s)
                self._draining.set()
                self._pool.stop(DRAIN_ANNOUNCEMENT_S if self._router.weight_port else 0.0)
                await asyncio.wait([workers])
                for task in background:
                    task.cancel()
        await self._store.close()

    async def _adopt_config(self, config: ServiceConfig) -> None:
        self._config = config
        self._broadcast_change(LiveSettings(extract_live_settings(config)))
        self._planner.set_config(config, self._name)
        if self._directory.is_loaded:
            self._publish_update(DirectoryUpdate([], []))

    def _broadcast_change(self, message: SupervisorMessage) -> None:
        self._changes[type(message)] = message
        self._pool.broadcast(message)

    def _send_certificates(self) -> None:
        self._broadcast_change(ReloadCertificates([certificate.files for certificate in self._certificates]))

    async def _get_config_report(self, _: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(self._follower.build_report()))

    async def _follow_peers(self) -> None:
        """This router's own address is included, because a predecessor may share it."""
        addresses = [controller.admin_address for controller in self._config.controllers.values()]
        addresses += [router.admin_address for router in self._config.routers.values()]
        await self._directory.follow_peers(addresses, self._config.security)

    async def _track_dependencies(self) -> None:
        while True:
            summary = self._summarize()
            served = set() if self._draining.is_set() else summary.list_served_dependencies()
            self._monitor.update_dependencies(served, summary.list_lacking_dependencies())
            await asyncio.sleep(DEPENDENCY_INTERVAL_S)

    async def _get_uptimes(self, _: web.Request) -> web.Response:
        return web.json_response(self._monitor.get_uptimes_s())

    def _get_serving_load(self) -> RouterLoad:
        """A router that starts, drains or lacks a dependency sends its clients elsewhere in any case."""
        return RouterLoad(1.0) if self._get_unready_reason() else self._pool.get_load()

    async def _get_weight(self, _: web.Request) -> web.Response:
        load = RouterLoad(0.0) if self._get_unready_reason() else self._pool.get_load()
        return web.json_response(msgspec.to_builtins(load))

    async def _list_replicas(self, _: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(list(self._directory.entries.values())))

    async def _get_settings(self, _: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(self._directory.settings))

    async def _serve_operators(self) -> None:
        """Serve the admin and weight ports through a drain, until a successor shares them."""
        async with contextlib.AsyncExitStack() as stack:
            await stack.enter_async_context(
                serve_admin(
                    self._router.admin_address,
                    self._config.security,
                    get_unready_reason=self._get_unready_reason,
                    is_service_outage=self._is_service_outage,
                    collect_metrics=self._collect_metrics,
                    routes=[
                        web.get("/status", self._get_status),
                        web.get(REPLICAS_PATH, self._list_replicas),
                        web.get(SETTINGS_PATH, self._get_settings),
                        web.get(CONFIGURATION_PATH, self._get_config_report),
                        web.get(KEY_USAGE_PATH, self._limits.serve_peer),
                        web.get(UPTIMES_PATH, self._get_uptimes),
                        web.get(WEIGHT_PATH, self._get_weight),
                    ],
                    reuse_port=True,
                    client_port_tls=self._router.tls,
                )
            )
            if (port := self._router.weight_port) is not None:
                await self._weight_port.serve(stack, split_address(self._router.address)[0], port)
            await self._draining.wait()
            while not await self._has_successor():
                await asyncio.sleep(SUCCESSOR_POLL_INTERVAL_S)

    async def _has_successor(self) -> bool:
        """A draining worker has closed its listener, so only another router can accept a connection."""
        if any(report.unready_reason != DRAINING_REASON for report in self._pool.reports.values()):
            return False
        return await is_listening(*split_address(self._router.address))

    def _get_initial_messages(self) -> Iterator[SupervisorMessage]:
        """A worker listens only after the directory has arrived, and so has all keys by then."""
        yield from self._key_grants.build_snapshot()
        yield self._monitor.isolation
        yield self._limits.build_snapshot()
        yield from self._changes.values()
        if self._directory.is_loaded:
            yield msgspec.structs.replace(self._directory.build_snapshot(), cell=self._planner.plan)

    def _publish_update(self, update: DirectoryUpdate) -> None:
        self._pool.broadcast(self._planner.add_plan(update))

    def _add_report(self, report: WorkerReport) -> None:
        self._all_counters.add(report.counters)
        self._recent_counters.add(report.counters)
        self._recent_counters.sampled_ids += report.counters.sampled_ids
        self._recent_counters.body_events += report.counters.body_events
        counters = report.counters
        self._request_log.write_events(counters.events, counters.dropped_event_count, time.monotonic())

    async def _wait_for_worker_reports(self) -> None:
        """Wait for REPORT_INTERVAL_S, and longer while any worker has not reported since the call.

        Controllers thus see a stalled worker as a gap in the reports, and discount its backlog of requests.
        """
        earlier_reports = dict(self._pool.reports)
        await asyncio.sleep(REPORT_INTERVAL_S)
        while any(earlier_reports.get(index) is report for index, report in self._pool.reports.items()):
            await asyncio.sleep(REPORT_INTERVAL_S)

    async def _report_demand(self) -> None:
        while True:
            started_at = time.monotonic()
            await self._wait_for_worker_reports()
            counters, self._recent_counters = self._recent_counters, Counters()
            report = self._summarize().build_demand_report(
                counters, time.monotonic() - started_at, self._instance_id, self._directory.has_recent_entries
            )
            report = msgspec.structs.replace(
                report,
                certificate_error=self._certificate_expiry.get_error(),
                worker_error=self._get_start_error(),
                warnings=self._list_warnings(),
                residency_limits=self._key_grants.list_residency_limits(),
                controller_silences_s=self._controller_links.measure_silences_s(),
            )
            self._traffic.add_report(report, time.monotonic())
            self._controller_links.send_report(report)

    def _summarize(self) -> RouterSummary:
        summary = RouterSummary(self._config, self._name, self._pool.reports.values())
        summary.open_stream_count += self._pool.count_retired_streams()
        return summary

    def _list_file_errors(self) -> list[str]:
        usage_error = self._usage.get_error() if self._usage else None
        geography_error = self._key_grants.find_geography_error(self._config)
        return [*self._key_grants.errors[:1], *filter(None, [geography_error, usage_error])]

    def _list_warnings(self) -> list[str]:
        warnings = [self._follower.error, self._certificate_expiry.get_warning()]
        return [*self._list_file_errors(), *filter(None, warnings)]

    def _get_unready_reason(self) -> str | None:
        if self._draining.is_set():
            return DRAINING_REASON
        return self._get_start_error() or self._summarize().get_unready_reason()

    def _is_service_outage(self, unready_reason: str) -> bool:
        """No router has a replica then, so clients gain a refusal with Retry-After from reaching this one."""
        directory = self._directory
        return unready_reason == NO_REPLICA_REASON and directory.is_current and not directory.entries

    def _get_start_error(self) -> str | None:
        return next(iter(self._pool.start_errors.values()), None)

    def _build_router_status(self) -> RouterStatus:
        return build_router_status(self._router.region, [self._traffic])

    def _get_degraded_reasons(self) -> list[str]:
        errors = [
            *self._list_file_errors(),
            *filter(None, [self._certificate_expiry.get_error(), self._get_start_error()]),
        ]
        reasons = self._summarize().get_degraded_reasons(self._build_router_status().traffic)
        return reasons + [f"router {self._name}: {error}" for error in errors]

    async def _get_status(self, _: web.Request) -> web.Response:
        summary, reasons = self._summarize(), self._get_degraded_reasons()
        return web.json_response(
            {
                "health": "degraded" if reasons else "healthy",
                "reasons": reasons,
                "ready_replicas": summary.ready_replica_count,
                "capacity_streams": summary.estimate_capacity_streams(self._directory.entries.values()),
                "ready_regions": summary.ready_region_count,
                "worker_pids": self._pool.get_pids(),
                "open_streams": summary.open_stream_count,
                "router": msgspec.to_builtins(self._build_router_status()),
            }
        )

    def _collect_metrics(self) -> Iterator[Metric]:
        flags = {
            "ready": ("1 if every worker can serve.", self._get_unready_reason() is None),
            "degraded": ("1 while /status gives a reason.", bool(self._get_degraded_reasons())),
            "draining": ("1 after SIGTERM, while open streams finish.", self._draining.is_set()),
            "ledger_available": (
                "1 while requests with an ID can complete.",
                not self._summarize().ledger_error,
            ),
            "isolated": (
                "1 while this router alone lacks replicas or the ledger, and sends clients elsewhere.",
                bool(self._monitor.isolation.dependencies),
            ),
            "store_connected": ("1 while the slot records are current.", self._directory.is_current),
        }
        self._all_counters.totals["suppressed_log_lines"] = self._request_log.suppressed_count
        if self._usage:
            self._all_counters.totals["usage_records"] = self._usage.written_count
            self._all_counters.totals["lost_usage_records"] = self._usage.lost_count
        return collect_router_metrics(self._all_counters, self._pool.reports, flags)


async def serve_router(
    config: ServiceConfig, name: str, loop_factory: LoopFactory = uvloop.new_event_loop
) -> None:
    await Supervisor(config, name, loop_factory).run()
