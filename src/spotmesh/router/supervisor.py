"""The router's parent process. It does everything that is not on a request's path."""

import asyncio
import logging
import os
import time
from collections.abc import Iterator

import msgspec
import uvloop
from aiohttp import web
from prometheus_client import Metric

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import DemandReport
from spotmesh.router.counters import Counters
from spotmesh.router.directory import Directory
from spotmesh.router.listener import bind_socket
from spotmesh.router.messages import ApiKeys, SupervisorMessage, WorkerReport
from spotmesh.router.metrics import collect_router_metrics
from spotmesh.router.request_log import RequestLog
from spotmesh.router.worker_pool import WorkerPool
from spotmesh.runtime.admin import serve_admin
from spotmesh.runtime.credentials import create_tls_context, load_credentials, read_secrets
from spotmesh.runtime.link import Link, TrackedLink, maintain_link
from spotmesh.runtime.process import LoopFactory
from spotmesh.store.factory import open_store

REPORT_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


class _ControllerLink(TrackedLink[None]):
    decoder = msgspec.msgpack.Decoder(None)


class Supervisor:
    def __init__(self, config: ServiceConfig, name: str, loop_factory: LoopFactory) -> None:
        self._config = config
        self._name = name
        self._router = config.routers[name]
        self._credentials = load_credentials(config.security)
        self._api_keys = self._read_api_keys()
        self._pool = WorkerPool(
            config, name, self._credentials, loop_factory, self._get_initial_messages, self._add_report
        )
        self._store = open_store(config.control_store, config.security)
        self._directory = Directory(self._store, self._pool.broadcast)
        self._controller_links: set[Link[None]] = set()
        self._all_counters = Counters()
        self._recent_counters = Counters()
        self._request_log = RequestLog(name)

    async def run(self) -> None:
        """Serve until cancelled, then wait for the workers to finish their streams."""
        self._check_listener()
        self._check_worker_cpus()
        async with asyncio.TaskGroup() as tasks:
            background = [tasks.create_task(self._directory.follow_store())]
            background.append(tasks.create_task(self._report_demand()))
            background.append(tasks.create_task(self._reload_api_keys()))
            for controller in self._config.controllers.values():
                link = maintain_link(
                    controller.address, self._credentials, lambda: _ControllerLink(self._controller_links)
                )
                background.append(tasks.create_task(link))
            workers = tasks.create_task(self._pool.run())
            try:
                async with serve_admin(
                    self._router.admin_address,
                    self._config.security,
                    get_unready_reason=self._get_unready_reason,
                    collect_metrics=self._collect_metrics,
                    routes=[web.get("/status", self._get_status)],
                    reuse_port=True,
                ):
                    await asyncio.shield(workers)
            except asyncio.CancelledError:
                logger.info("draining: open streams have %g s to finish", self._router.drain_timeout_s)
                self._pool.stop()
                await asyncio.wait([workers])
                for task in background:
                    task.cancel()
        await self._store.close()

    def _check_listener(self) -> None:
        """Fail here, with the cause, instead of in every worker."""
        if self._router.tls:
            create_tls_context(self._router.tls, is_server=True)
        try:
            bind_socket(self._router.address).close()
        except OSError as error:
            raise ConfigError(f"router {self._name} cannot bind {self._router.address}: {error}") from None

    def _check_worker_cpus(self) -> None:
        """Try each CPU, because a worker may use one outside this process's own affinity."""
        for cpu in self._router.worker_cpus:
            own_cpus = os.sched_getaffinity(0)
            try:
                os.sched_setaffinity(0, {cpu})
            except OSError:
                raise ConfigError(f"routers.{self._name}.worker_cpus: CPU {cpu} is not available") from None
            os.sched_setaffinity(0, own_cpus)

    def _read_api_keys(self) -> ApiKeys:
        return ApiKeys(frozenset(key.encode() for key in read_secrets(self._config.security.api_keys_file)))

    def _get_initial_messages(self) -> list[SupervisorMessage]:
        if not self._directory.is_loaded:
            return [self._api_keys]
        return [self._api_keys, self._directory.build_snapshot()]

    def _add_report(self, report: WorkerReport) -> None:
        self._all_counters.add(report.counters)
        self._recent_counters.add(report.counters)
        self._recent_counters.sampled_ids += report.counters.sampled_ids
        counters = report.counters
        self._request_log.write_events(counters.events, counters.dropped_event_count, time.monotonic())

    async def _reload_api_keys(self) -> None:
        last_error = ""
        while True:
            await asyncio.sleep(REPORT_INTERVAL_S)
            try:
                api_keys = self._read_api_keys()
            except ConfigError as error:
                if str(error) != last_error:
                    logger.error("keeping the previous API keys: %s", error)
                last_error = str(error)
                continue
            last_error = ""
            if api_keys != self._api_keys:
                logger.info("loaded %d API keys", len(api_keys.keys))
                self._api_keys = api_keys
                self._pool.broadcast(api_keys)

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
            totals = counters.totals
            report = DemandReport(
                router_name=self._name,
                region=self._router.region,
                interval_s=time.monotonic() - started_at,
                open_stream_count=sum(
                    each.stream_count - each.committing_count for each in self._pool.reports.values()
                ),
                attempt_count=totals["attempts"],
                admitted_count=max(0, totals["admitted"] - totals["duplicates"] - totals["late_refusals"]),
                refused_count=totals["refused"],
                prompt_token_count=totals["prompt_tokens"],
                sampled_ids=counters.sampled_ids,
                ttft_counts=counters.ttft_counts,
            )
            for link in self._controller_links:
                link.send(report)

    def _count_open_streams(self) -> int:
        return sum(report.stream_count for report in self._pool.reports.values())

    def _get_unready_reason(self) -> str | None:
        if len(self._pool.reports) < self._router.worker_count:
            return "workers are starting"
        return next(
            (each.unready_reason for each in self._pool.reports.values() if each.unready_reason), None
        )

    def _count_reachable_replicas(self) -> tuple[int, int]:
        """Return estimates of the ready replicas and their regions, which are exact near the floor."""
        reports = self._pool.reports.values()
        return (
            max((report.ready_replica_count for report in reports), default=0),
            max((report.ready_region_count for report in reports), default=0),
        )

    def _get_degraded_reasons(self) -> list[str]:
        replica_count, region_count = self._count_reachable_replicas()
        config, reasons = self._config, []
        if replica_count < config.min_ready_replicas or region_count < config.min_regions:
            reasons.append(
                f"router {self._name} reaches {replica_count} ready replicas in {region_count} regions; "
                f"the floor is {config.min_ready_replicas} in {config.min_regions}"
            )
        if reason := self._get_unready_reason():
            reasons.append(f"router {self._name} is not ready: {reason}")
        return reasons

    async def _get_status(self, _: web.Request) -> web.Response:
        replica_count, region_count = self._count_reachable_replicas()
        reasons = self._get_degraded_reasons()
        return web.json_response(
            {
                "health": "degraded" if reasons else "healthy",
                "reasons": reasons,
                "ready_replicas": replica_count,
                "ready_regions": region_count,
                "worker_pids": self._pool.get_pids(),
                "open_streams": self._count_open_streams(),
            }
        )

    def _collect_metrics(self) -> Iterator[Metric]:
        flags = {
            "ready": ("1 if every worker can serve.", self._get_unready_reason() is None),
            "degraded": ("1 if this router cannot confirm the floor.", bool(self._get_degraded_reasons())),
            "store_connected": ("1 while the slot records are current.", self._directory.is_current),
        }
        return collect_router_metrics(self._all_counters, self._pool.reports, flags)


async def serve_router(
    config: ServiceConfig, name: str, loop_factory: LoopFactory = uvloop.new_event_loop
) -> None:
    await Supervisor(config, name, loop_factory).run()
