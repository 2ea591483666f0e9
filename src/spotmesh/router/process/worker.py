"""One worker process: serves clients on one core, and passes them to siblings when it is busy."""

import asyncio
import gc
import itertools
import logging
import math
import socket
import sys
import time
from functools import partial

import msgspec

from spotmesh.config.live import merge_live_settings
from spotmesh.config.service import ServiceConfig
from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.control import HUNG_SPEED
from spotmesh.protocol.key_usage import KeyLevels, KeyUsages
from spotmesh.router import errors
from spotmesh.router.admission.cost_meter import TICK_INTERVAL_S
from spotmesh.router.auth.rate_limiter import RateLimiter
from spotmesh.router.dispatch.api import Api
from spotmesh.router.dispatch.checkpoint_backups import CheckpointBackups
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.dispatch.overflow_links import maintain_overflow_links
from spotmesh.router.dispatch.resident_streams import count_resident_streams
from spotmesh.router.dispatch.subset import LinkSubset
from spotmesh.router.http.tls_handshake import ClientTls
from spotmesh.router.process.listener import Listener
from spotmesh.router.process.siblings import SiblingGroup
from spotmesh.router.replicas import health
from spotmesh.router.scheduling.poll_pacer import POLL_INTERVAL_S
from spotmesh.router.streams.cursor import CursorCodec
from spotmesh.router.streams.usage_recorder import UsageRecorder
from spotmesh.router.telemetry.messages import (
    ApiKeys,
    Isolation,
    LiveSettings,
    PeerRoom,
    ReloadCertificates,
    SupervisorMessage,
    WorkerReport,
)
from spotmesh.router.telemetry.usage_buffer import create_buffer
from spotmesh.runtime.credentials import load_credentials, load_secrets
from spotmesh.runtime.deadline_timer import DeadlineTimer
from spotmesh.runtime.link import Link, attach_link
from spotmesh.runtime.loaded_certificate import adopt_certificate
from spotmesh.runtime.log_output import flush_logs
from spotmesh.runtime.tasks import restart_on_error

REVOCATION_TIMEOUT_S = 3.0
"""Covers a failover of the ledger."""
TICKS_PER_REPORT = 2
TICKS_PER_SWEEP = 5
FULL_COLLECTION_INTERVAL_S = 3 * 3600.0
"""A full collection stalls every stream. It is rare, since streams and connections break their own cycles."""
START_TIMEOUT_S = 3.0
"""A worker listens once it is ready, so that a restart refuses nothing, or this long after it got
the slot records."""
DRAIN_IDLE_S = 6.0
"""OpenAI's SDKs stop reusing a connection after 4 to 5 s, so a close after this races with no request."""

logger = logging.getLogger(__name__)


class _SupervisorLink(Link[SupervisorMessage]):
    decoder = msgspec.msgpack.Decoder(SupervisorMessage)
    max_silent_intervals = sys.maxsize

    def __init__(
        self,
        config: ServiceConfig,
        api: Api,
        subset: LinkSubset,
        limiter: RateLimiter,
    ) -> None:
        super().__init__()
        self._limiter = limiter
        limiter.schedule_report = DeadlineTimer(self._send_usages).schedule_within
        self._config = config
        self._api = api
        self._subset = subset
        self.has_directory = False
        self.isolation = Isolation()
        self.demand_share = 1.0

    def handle_message(self, message: SupervisorMessage) -> None:
        if isinstance(message, KeyLevels):
            self._limiter.set_levels(message)
        elif isinstance(message, ApiKeys):
            self._api.set_keys(message)
        elif isinstance(message, Isolation):
            self.isolation = message
        elif isinstance(message, PeerRoom):
            self._api.completions.has_peer_room = message.has_room
            self.demand_share = message.demand_share
        elif isinstance(message, LiveSettings):
            config = merge_live_settings(self._config, message.settings)
            self._api.set_config(config)
            self._subset.set_config(config)
        elif isinstance(message, ReloadCertificates):
            for files in message.certificates:
                for error in adopt_certificate(files):
                    logger.error("SIGHUP: %s did not reach this worker's %s", files.paths[0], error)
        else:
            self.has_directory = True
            self._subset.apply_update(message)

    def _send_usages(self) -> None:
        self.send(KeyUsages(self._limiter.take_usages(time.monotonic())))


class Worker:
    def __init__(
        self,
        config: ServiceConfig,
        name: str,
        index: int,
        group: SiblingGroup | None = None,
    ) -> None:
        self._router = router = config.routers[name]
        self._credentials = load_credentials(config.security)
        self._tls = ClientTls(router.tls) if router.tls else None
        self.dispatcher = Dispatcher(config, LedgerClient(config.ledger, self._credentials, name))
        self.dispatcher.residency.router_region = router.region
        if config.usage_records is not None:
            self.dispatcher.usage_recorder = UsageRecorder(create_buffer(config.usage_records, name))
        admin_tokens = load_secrets(config.security.admin_token_file)
        self._backups = CheckpointBackups(
            self.dispatcher.ledger, self.dispatcher.links, config.name, admin_tokens
        )
        self.dispatcher.on_link_ready = self._backups.handle_link_ready
        self._admission = self.dispatcher.admission
        # Polling in batches delays tokens too, and the setting bounds the sum.
        poll_delay_s = min(POLL_INTERVAL_S, router.max_flush_interval_s / 2)
        self._admission.capacity.smooth_interval_s = router.max_flush_interval_s - poll_delay_s
        self._api = Api(config, self.dispatcher, CursorCodec(admin_tokens, self._credentials.cluster_token))
        self._api.completions.is_behind_balancer = router.weight_port is not None
        self._subset = LinkSubset(config, (name, index), self._credentials, self.dispatcher)
        self._supervisor = _SupervisorLink(config, self._api, self._subset, self.dispatcher.rate_limiter)
        self._maintain_overflow_links = partial(
            maintain_overflow_links, config, name, self._credentials, self.dispatcher
        )
        self._index = index
        self._group = group or SiblingGroup(router.address, router.worker_count)
        self._listener: Listener | None = None

    async def run(self, supervisor_socket: socket.socket) -> None:
        """Serve until cancelled or until the supervisor is gone, then finish the open streams."""
        await attach_link(supervisor_socket, self._credentials, self._supervisor, is_dialer=True)
        background = [
            asyncio.create_task(restart_on_error(self.dispatcher.ledger.run)),
            asyncio.create_task(self._run_ticks()),
            asyncio.create_task(restart_on_error(self._maintain_overflow_links)),
        ]
        supervisor_closed = asyncio.create_task(self._supervisor.closed.wait())
        try:
            # Without the slot records, this worker would only take connections from a healthy predecessor.
            while not self._supervisor.has_directory and not supervisor_closed.done():
                await asyncio.sleep(TICK_INTERVAL_S)
            deadline = time.monotonic() + START_TIMEOUT_S
            ledger = self.dispatcher.ledger
            while (self._api.get_unready_reason() or not ledger.is_available) and time.monotonic() < deadline:
                await asyncio.sleep(TICK_INTERVAL_S)
            self._listener = listener = Listener(
                self._group, self._index, self._admission.poller, self._tls, self._api
            )
            self.dispatcher.on_pause = partial(self._handle_pause, listener)
            self.dispatcher.on_wake_up = listener.defer_waiting_clients
            try:
                done, _ = await asyncio.wait(
                    [*background, supervisor_closed], return_when=asyncio.FIRST_COMPLETED
                )
                done.pop().result()
            except asyncio.CancelledError:
                pass
            listener.close()
            self._listener = None  # This worker's replacement publishes its state under the same index.
            await self._drain_connections()
        except Exception:
            # The supervisor kills a worker whose link closes, which is before the interpreter would print it.
            logger.exception("the worker failed")
            flush_logs()
            raise
        finally:
            for stream in list(self.dispatcher.streams):
                with stream.isolate_errors():
                    stream.fail(errors.ROUTER_STOPPED)
            for task in (*background, supervisor_closed):
                task.cancel()
            self._group.close()
            await self._subset.close()

    async def _drain_connections(self) -> None:
        self._api.is_draining = True
        deadline = time.monotonic() + self._router.drain_timeout_s
        while self._api.connections and time.monotonic() < deadline:
            await asyncio.sleep(0.5)
            for connection in [each for each in self._api.connections if each.get_idle_s() > DRAIN_IDLE_S]:
                connection.close()
        deadline = min(deadline, time.monotonic() + REVOCATION_TIMEOUT_S)
        while self.dispatcher.ledger.has_pending_revocations and time.monotonic() < deadline:
            await asyncio.sleep(TICK_INTERVAL_S)

    async def _wait_for_tick(self) -> float:
        """Return the event loop's longest delay.

        One timer per tick falls into step with a periodic stall, such as a CPU quota's, and then shows no
        delay. So a worker whose weight depends on it takes a sample at every poll.
        """
        step_s = POLL_INTERVAL_S if self._router.weight_port else TICK_INTERVAL_S
        now = time.monotonic()
        last_start_at, lag_s = now + TICK_INTERVAL_S - step_s / 2, 0.0
        while now < last_start_at:
            due_at = now + step_s
            await asyncio.sleep(step_s)
            now = time.monotonic()
            lag_s = max(lag_s, now - due_at)
        return lag_s

    async def _run_ticks(self) -> None:
        for tick_count in itertools.count():
            loop_lag_s = await self._wait_for_tick()
            now = time.monotonic()
            self.dispatcher.run_tick(TICK_INTERVAL_S, loop_lag_s=loop_lag_s)
            self._apply_isolation()
            self._adapt_to_load()
            self._backups.run_tick()
            if tick_count % TICKS_PER_REPORT == 0:
                self._subset.update_links()
                self._send_report()
                if recorder := self.dispatcher.usage_recorder:
                    recorder.restore_buffer()
            if tick_count % TICKS_PER_SWEEP == 0:
                for connection in [each for each in self._api.connections if each.deadline < now]:
                    try:
                        connection.handle_deadline()
                    except Exception as error:
                        errors.log_internal_error(error)
                        connection.handle_internal_error()

    def _handle_pause(self, listener: Listener) -> None:
        """The links are about to be closed, so siblings should take the requests until new ones are open."""
        listener.run_tick(math.inf, 0.0)

    def _apply_isolation(self) -> None:
        """This worker's own links are more recent than the supervisor's decision, so they overrule it."""
        dispatcher, dependencies = self.dispatcher, self._supervisor.isolation.dependencies
        dispatcher.is_isolated_from_ledger = "ledger" in dependencies
        is_withdrawn = "replicas" in dependencies and not (
            dispatcher.balancer.links or dispatcher.overflow.links
        )
        if self._listener is not None:
            self._listener.set_suspended(is_withdrawn)
        if is_withdrawn:
            dispatcher.end_streams_without_replica()
            for connection in [each for each in self._api.connections if each.get_idle_s()]:
                connection.close()

    def _adapt_to_load(self) -> None:
        admission, listener = self._admission, self._listener
        self.dispatcher.set_flush_interval(admission.capacity.flush_interval_s)
        if listener is not None:
            stream_count = len(self.dispatcher.streams) - admission.committing_count
            mean_count = self._group.exchange_stream_count(self._index, stream_count)
            admission.mean_stream_count = mean_count * self._supervisor.demand_share
            load = admission.get_handoff_load() if self.dispatcher.balancer.links else math.inf
            listener.run_tick(load, admission.get_weight(), accepts_handoffs=admission.accepts_handoffs)
            admission.prefers_sibling = self._tls is not None and listener.handoff_target is not None
            self.dispatcher.counters.totals["handoffs"] += listener.handoff_count
            listener.handoff_count = 0

    def _send_report(self) -> None:
        dispatcher = self.dispatcher
        ready_links = [
            link
            for link in dispatcher.links
            if link.is_ready
            and not link.is_overflow
            and link.health.silent_s < health.SILENCE_EVACUATION_S
            and link.load.speed >= HUNG_SPEED
        ]
        self._supervisor.send(
            WorkerReport(
                counters=dispatcher.counters,
                unready_reason=self._api.get_unready_reason()
                or (None if self._listener else "not listening yet"),
                ledger_error=dispatcher.ledger.unavailable_reason,
                stream_count=len(dispatcher.streams),
                flex_stream_count=dispatcher.flex_stream_count,
                committing_count=self._admission.committing_count,
                connection_count=len(self._api.connections),
                ready_link_count=len(ready_links),
                ready_replica_count=self._subset.estimate_ready_replicas(len(ready_links)),
                ready_region_count=len({link.entry.region for link in ready_links}),
                ejected_link_count=sum(link.is_ejected for link in dispatcher.links),
                backlog_s=self._admission.backlog_s,
                load=self._admission.capacity.load,
                pressure=self._admission.get_pressure(),
                flush_interval_s=dispatcher.flush_interval_s,
                cpu_s=time.process_time(),
                is_listening=self._listener is not None,
                is_ledger_responsive=dispatcher.ledger.is_responsive(),
                overflow_stream_count=sum(len(link.streams) for link in dispatcher.links if link.is_overflow),
                overflow_stream_limit=dispatcher.overflow.stream_limit,
                resident_stream_counts=count_resident_streams(dispatcher),
            )
        )
        dispatcher.counters.clear()


def collect_garbage() -> None:
    """Collect now and once per tick, instead of automatically.

    The collector's own trigger is allocations minus deallocations, which stays near 0 under a steady load.
    The young generation would grow to hold every open stream, and its collection would stall them for 40 ms.
    In a surge, that trigger would start full collections.
    """
    gc.disable()
    is_full = gc.get_count()[2] * TICK_INTERVAL_S > FULL_COLLECTION_INTERVAL_S
    gc.collect(2 if is_full else 1)
    asyncio.get_running_loop().call_later(TICK_INTERVAL_S, collect_garbage)
