"""The agent process: loading, confirmation by a controller, notices and shutdown."""

import asyncio
import contextlib
import itertools
import logging
import os
import time

from spotmesh.agent.engine import Engine, MonitoredEngine
from spotmesh.agent.links import ControllerLink, WorkerLink
from spotmesh.agent.probe import Prober
from spotmesh.agent.progress import SAMPLE_INTERVAL_S
from spotmesh.agent.replica import Replica
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.config.base import ConfigError, split_address
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import HUNG_SPEED, AgentReport, SettingsBackup, SlotDirective
from spotmesh.protocol.frames import RECONNECT_GRACE_S
from spotmesh.providers.base import SLOT_CREDENTIAL_VARIABLE, LocalMachine, ReclaimForecast
from spotmesh.runtime.certificate_checks import get_first_expiry_times
from spotmesh.runtime.credentials import load_credentials, load_secrets
from spotmesh.runtime.link import Link, accept_links, maintain_link
from spotmesh.runtime.loaded_certificate import load_certificate
from spotmesh.runtime.log_output import flush_logs
from spotmesh.runtime.tasks import restart_on_error, start_logged_task

CONFIRMATION_TIMEOUT_S = 45.0
"""Leaves 15 s for the termination, so that no machine runs untracked for 60 s."""
HANDOVER_MARGIN_S = 2.0
"""How long before the machine's death the remaining streams move. Covers a notice that was read late."""
FINAL_POLL_TIMEOUT_S = 0.25
SHUTDOWN_TIMEOUT_S = 20.0
REPORT_INTERVAL_S = 1.0
TICKS_PER_STALL_CHECK = 4
WORK_POLL_INTERVAL_S = 0.25

logger = logging.getLogger(__name__)


class Agent:
    def __init__(self, config: ServiceConfig, machine: LocalMachine, replica: Replica) -> None:
        self._config = config
        self._machine = machine
        self._replica = replica
        self._address = machine.address
        self._controller_links: set[Link[SlotDirective]] = set()
        self._settings_backup: SettingsBackup | None = None
        self._started_at = time.monotonic()
        self._confirmed = asyncio.Event()
        self._terminating = asyncio.Event()
        self._notice_deadline: float | None = None
        self._final_poll: asyncio.Task[None] | None = None

    async def run(self) -> None:
        """Serve until cancelled, then let the open streams finish."""
        serving = asyncio.create_task(self._serve())
        try:
            await asyncio.shield(serving)
        finally:
            try:
                if not serving.done():
                    await self._poll_for_notice()
                    await self._drain_for_shutdown()
            finally:
                serving.cancel()
                if self._final_poll is not None:
                    self._final_poll.cancel()
                await asyncio.wait([serving])
                await self._replica.engine.close()

    async def _serve(self) -> None:
        credentials = load_credentials(self._config.security)
        server = await accept_links(self._address, credentials, lambda: WorkerLink(self._replica))
        host, _ = split_address(self._address)
        self._address = f"{host}:{server.sockets[0].getsockname()[1]}"
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(server.close)
            if self._config.agent_admin_port is not None:
                await stack.enter_async_context(self._serve_admin(f"{host}:{self._config.agent_admin_port}"))
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            for controller in self._config.controllers.values():
                tasks.create_task(
                    restart_on_error(
                        maintain_link, controller.address, credentials, self._create_controller_link
                    )
                )
            tasks.create_task(self._await_confirmation())
            tasks.create_task(self._supervise_engine())
            if self._replica.monitored_engine:
                tasks.create_task(restart_on_error(self._watch_work, self._replica.monitored_engine))
            tasks.create_task(restart_on_error(self._await_notice))
            tasks.create_task(restart_on_error(self._replica.watch_memory))
            tasks.create_task(restart_on_error(self._report_periodically))

    def _serve_admin(self, address: str) -> contextlib.AbstractAsyncContextManager[None]:
        # Imported here because aiohttp and prometheus_client add about 20 MB to the process.
        from spotmesh.agent.metrics import collect_agent_metrics
        from spotmesh.runtime.admin import serve_admin

        try:
            admin_tokens = load_secrets(self._config.security.admin_token_file)
        except ConfigError as error:
            # A replica must not have the operators' token, so its host may have none.
            logger.warning("/metrics refuses every request, because the agent has no token: %s", error)
            admin_tokens = []
        replica = self._replica
        return serve_admin(
            address,
            self._config.security,
            get_unready_reason=lambda: None if replica.state == "ready" else replica.state,
            collect_metrics=lambda: collect_agent_metrics(replica),
            admin_tokens=admin_tokens,
        )

    def _create_controller_link(self) -> ControllerLink:
        return ControllerLink(self._controller_links, self._build_report, self._apply_directive)

    def _build_report(self) -> AgentReport:
        replica, deadline, monitored = self._replica, self._notice_deadline, self._replica.monitored_engine
        # Controllers terminate a draining machine without streams, on which a worker may still resume some.
        may_be_redialed = time.monotonic() - replica.streams_lost_at < self._config.limits.stall_timeout_s
        is_needed = may_be_redialed or replica.answers.delays_drain
        return AgentReport(
            identity=replica.identity,
            address=self._address,
            state=replica.state,
            stream_count=replica.stream_count or int(replica.is_draining and is_needed),
            speed=replica.meter.speed,
            notice_remaining_s=None if deadline is None else deadline - time.monotonic(),
            uptime_s=time.monotonic() - self._started_at,
            router_link_count=len(replica.sessions),
            engine_error=replica.engine.last_error,
            unresumable_endpoints=monitored.list_unresumable_endpoints() if monitored else [],
            is_reclaim_likely=isinstance(self._machine, ReclaimForecast) and self._machine.is_reclaim_likely,
            request_count=sum(len(session.generations) for session in replica.sessions),
            rated_streams=self._config.replica.rated_streams,
            tokens_per_s=self._config.replica.tokens_per_s,
            prefill_tokens_per_s=self._config.replica.prefill_tokens_per_s,
            settings_backup=self._settings_backup,
            slot_credential=replica.slot_credential,
            certificate_expires_at=self._get_certificate_expiry_time(),
        )

    def _get_certificate_expiry_time(self) -> float | None:
        tls = self._config.security.tls
        return min(get_first_expiry_times(load_certificate(tls).files).values()) if tls else None

    def _report_to_controllers(self) -> None:
        for link in self._controller_links:
            link.send(self._build_report())

    def _announce_change(self) -> None:
        self._report_to_controllers()
        for session in self._replica.sessions:
            session.outbox.schedule_status()

    def _apply_directive(self, directive: SlotDirective) -> None:
        self._confirmed.set()
        if directive.slot_state == "terminating":
            self._terminating.set()
        backups = filter(None, (directive.settings_backup, self._settings_backup))
        self._settings_backup = max(backups, key=lambda backup: backup.version, default=None)
        if directive.is_draining and not self._replica.is_draining:
            logger.info("draining at the controller's request")
            self._replica.is_draining = True
            self._announce_change()

    async def _await_confirmation(self) -> None:
        try:
            async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
                await self._confirmed.wait()
        except TimeoutError:
            logger.error("no controller confirmed the slot within %g s; terminating", CONFIRMATION_TIMEOUT_S)
        else:
            # A provider reports a machine as gone once the configuration no longer leads to it.
            await self._terminating.wait()
            await asyncio.sleep(CONFIRMATION_TIMEOUT_S)
            logger.error("the slot has been `terminating` for %g s; terminating", CONFIRMATION_TIMEOUT_S)
        flush_logs()
        await self._machine.terminate()

    async def _supervise_engine(self) -> None:
        replica = self._replica
        while True:
            await replica.engine.wait_until_ready()
            logger.info("engine is ready")
            replica.is_engine_ready = True
            replica.meter.reset_speed()
            replica.meter.probed_prefill_tokens_per_s = replica.engine.prefill_tokens_per_s
            self._announce_change()
            ticks = start_logged_task(restart_on_error(self._run_ticks))
            try:
                logger.error("engine failed: %s", await replica.engine.wait_until_failed())
            finally:
                ticks.cancel()
            replica.is_engine_ready = False
            replica.cut_streams("engine_failure")
            self._announce_change()

    async def _watch_work(self, engine: MonitoredEngine) -> None:
        replica, meter = self._replica, self._replica.meter
        while True:
            await asyncio.sleep(WORK_POLL_INTERVAL_S)
            meter.has_work_reports = engine.reports_work
            is_needed = replica.is_engine_ready and meter.needs_work_report
            if is_needed and await engine.detect_work(replica.is_full_of_silent_streams):
                meter.record_work(time.monotonic())

    async def _await_notice(self) -> None:
        remaining_s = await self._machine.wait_for_notice()
        logger.warning("preemption notice: %.1f s remain", remaining_s)
        serving_s = max(0.0, remaining_s - HANDOVER_MARGIN_S)
        self._notice_deadline = time.monotonic() + remaining_s
        self._replica.handover_at = time.monotonic() + serving_s
        self._announce_change()
        await asyncio.sleep(serving_s)
        self._hand_over_streams()

    def _hand_over_streams(self) -> None:
        self._replica.has_handed_over = True
        self._replica.cut_streams("handover")

    async def _poll_for_notice(self) -> None:
        """A cloud may shut the machine down together with its notice, and so before the next regular poll."""
        if self._notice_deadline is None:
            # The task is not cancelled at the timeout, since a provider may share one future between calls.
            self._final_poll = start_logged_task(self._await_notice())
            await asyncio.wait([self._final_poll], timeout=FINAL_POLL_TIMEOUT_S)

    async def _drain_for_shutdown(self) -> None:
        self._replica.is_draining = True
        self._announce_change()
        deadline = time.monotonic() + SHUTDOWN_TIMEOUT_S
        replica = self._replica
        while time.monotonic() < deadline and (
            replica.stream_count
            or replica.has_backlog
            or time.monotonic() < replica.answers.finished_at + RECONNECT_GRACE_S
        ):
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        self._hand_over_streams()
        for session in self._replica.sessions:
            session.outbox.flush()
        await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def _run_ticks(self) -> None:
        replica, meter, prober = self._replica, self._replica.meter, Prober(self._replica, self._config.model)
        try:
            for tick_count in itertools.count():
                await asyncio.sleep(SAMPLE_INTERVAL_S)
                now, was_hung = time.monotonic(), meter.speed < HUNG_SPEED
                meter.update_speed(replica.stream_count, now)
                if (meter.speed < HUNG_SPEED) != was_hung:
                    self._announce_change()
                prober.run_tick(now)
                replica.evict_flex_streams()
                replica.report_blocked_streams(now)
                if tick_count % TICKS_PER_STALL_CHECK == 0:
                    self._report_stalls(now)
                for session in replica.sessions:
                    session.outbox.send_heartbeat_if_due(now)
        finally:
            prober.cancel()

    def _report_stalls(self, now: float) -> None:
        limits = self._config.limits
        stalls = self._replica.meter.list_stalls(limits.stall_timeout_s / 2, limits.opaque_timeout_s, now)
        for generation, duration_s in stalls:
            if isinstance(generation, ForwardedGeneration):
                with generation.isolate_errors():
                    generation.report_stall(duration_s)

    async def _report_periodically(self) -> None:
        while True:
            await asyncio.sleep(REPORT_INTERVAL_S)
            self._report_to_controllers()


async def serve_agent(config: ServiceConfig, machine: LocalMachine, engine: Engine) -> None:
    # The model server inherits the environment, and has no use for the credential.
    slot_credential = os.environ.pop(SLOT_CREDENTIAL_VARIABLE, "")
    await Agent(config, machine, Replica(config, machine.identity, engine, slot_credential)).run()
