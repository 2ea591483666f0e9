"""Admits requests, and tracks links and open streams. A stream that loses its replica goes to the Resumer."""

import math
import time
from collections.abc import Callable

from spotmesh.config.service import ServiceConfig
from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.frames import SetFlushInterval
from spotmesh.protocol.ledger import RequestKey
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors, health
from spotmesh.router.balancer import Balancer
from spotmesh.router.counters import Counters
from spotmesh.router.replica_link import ReplicaLink
from spotmesh.router.resumption import MAX_FAILURES_PER_STREAM, Resumer
from spotmesh.router.send_queue import SendQueue
from spotmesh.router.shedding import LoadShedder
from spotmesh.router.stream import Stream


class Dispatcher:
    def __init__(self, config: ServiceConfig, ledger: LedgerClient) -> None:
        self.ledger = ledger
        self.bounds = derive_replica_bounds(config)
        self.max_unread_bytes = config.limits.max_unread_bytes
        self.counters = Counters()
        self.send_queue = SendQueue()
        self.balancer = Balancer(config, self.bounds)
        self.shedder = LoadShedder()
        self.resumer = Resumer(config, self.bounds, self.balancer, self.counters)
        self.links: set[ReplicaLink] = set()
        self.streams: set[Stream] = set()
        self.flush_interval_s = 0.0
        self.backlog_s = 0.0
        self.on_pause: Callable[[], object] = lambda: None
        """Called first when this process continues after a long pause."""
        self._pause_deadline = math.inf
        self._config = config

    def choose_link(
        self, request: CompletionRequest, tenant: int, key: RequestKey | None
    ) -> ReplicaLink | ApiError:
        """Return the replica for a new request, or its refusal."""
        if self.shedder.is_worker_overloaded:
            return errors.ROUTER_OVERLOADED
        if self.shedder.pressure and self.shedder.is_over_fair_share(tenant, self._is_overdue(key)):
            return errors.OVER_FAIR_SHARE
        if link := self.balancer.choose_for_request(request):
            return link
        self.shedder.record_capacity_refusal(tenant)
        return errors.OVER_CAPACITY if self.balancer.links else errors.NO_REPLICAS

    def add_stream(self, stream: Stream, link: ReplicaLink) -> None:
        self.streams.add(stream)
        self.shedder.add_stream(stream.tenant)
        self.resumer.record_admission()
        link.start_stream(stream)

    def remove_stream(self, stream: Stream) -> None:
        self.streams.remove(stream)
        self.shedder.remove_stream(stream.tenant)
        self.resumer.discard_stream(stream)
        if stream.link is not None:
            stream.link.cancel_stream(stream)

    def count_generating_streams(self) -> int:
        return sum([len(link.streams) for link in self.links]) + self.resumer.queued_count

    def set_flush_interval(self, interval_s: float) -> None:
        if interval_s != self.flush_interval_s:
            self.flush_interval_s = interval_s
            for link in self.links:
                link.send(SetFlushInterval(interval_s))

    def handle_link_ready(self, link: ReplicaLink) -> None:
        self.links.add(link)
        link.send(SetFlushInterval(self.flush_interval_s))
        self._update_balancer()

    def handle_link_closed(self, link: ReplicaLink) -> None:
        self.links.discard(link)
        self._update_balancer()
        for stream in list(link.streams.values()):
            link.cancel_stream(stream)
            self.resumer.resume_after_link_loss(stream, link)

    def handle_cut(self, stream: Stream, link: ReplicaLink, cause: str) -> None:
        if cause == "not_resumable":
            stream.fail(errors.REPLICA_FAILED)
        elif cause == "rejected" and not stream.is_resume:
            self._redirect_rejected_stream(stream)
        elif cause == "rejected":
            self.resumer.queue_rejected_resume(stream, link)
        elif cause == "engine_failure":
            health.record_failure(link)
            self.resumer.resume_after_failure(stream, link)
        else:
            self.resumer.resume_after_handover(stream, link)

    def check_pause(self) -> None:
        """Close all links if this process was paused for so long that the agents have closed them.

        Their stale frames would delay new requests, and streams would move from one dead link to the next.
        """
        if time.monotonic() > self._pause_deadline:
            self._pause_deadline = math.inf
            self.on_pause()
            for link in self.links:
                link.is_ready = False
            for link in list(self.links):
                link.close()

    def run_tick(self, interval_s: float, loop_lag_s: float) -> None:
        self.check_pause()
        self._pause_deadline = time.monotonic() + interval_s + health.AGENT_LINK_TIMEOUT_S
        health.update_ejections(self.links, interval_s)
        self._update_balancer()
        self.backlog_s = max(loop_lag_s, self.send_queue.measure_backlog_s())
        self.shedder.committing_count = len(self.streams) - self.count_generating_streams()
        self.shedder.update_reservation(*self.balancer.count_free_and_total_streams())
        self.shedder.update_pressure(*self.balancer.get_utilization(), self.backlog_s)
        self.resumer.run_tick(interval_s, len(self.streams))
        for link in [link for link in self.links if link.is_ejected and link.streams]:
            self.resumer.evacuate_link(link)

    def check_stalls(self, interval_s: float) -> None:
        """Move or fail the streams that make no progress, even where their replica's other streams do."""
        limits = self._config.limits
        stalled_streams = []
        for stream in self.streams:
            size = len(stream.text) + stream.event_count
            if size != stream.checked_size:
                stream.checked_size, stream.silent_s = size, 0.0
            elif not stream.is_committing:
                stream.silent_s += interval_s
                stalled_streams.append(stream)
        for stream in stalled_streams:
            request, link = stream.request, stream.link
            emits_tokens = bool(stream.text) or (request.is_streaming and request.is_plain_text)
            is_opaque = not (emits_tokens and request.is_plain_text) or stream.event_count > 0
            if stream.silent_s >= (limits.opaque_timeout_s if is_opaque and link else limits.stall_timeout_s):
                stream.fail(errors.STREAM_STALLED if link else errors.REPLICA_FAILED)
            elif link and not is_opaque and 0 <= stream.silent_s - limits.stall_timeout_s / 2 < interval_s:
                self.resumer.move_stream(stream, link)

    def _is_overdue(self, key: RequestKey | None) -> bool:
        """Return whether the time in a UUIDv7 request ID leaves less than half of the TTFT target."""
        return key is not None and 0 < key.time_ms / 1000 < time.time() - self._config.ttft_target_s / 2

    def _update_balancer(self) -> None:
        links = [link for link in self.links if link.is_ready and not link.is_ejected]
        self.balancer.set_links([link for link in links if not link.is_retiring] or links)

    def _redirect_rejected_stream(self, stream: Stream) -> None:
        self.counters.totals["rejections"] += 1
        stream.failure_count += 1
        link = self.balancer.choose_after_rejection(stream)
        if link is not None and stream.failure_count <= MAX_FAILURES_PER_STREAM:
            link.start_stream(stream)
        else:
            self.counters.totals["late_refusals"] += 1
            self.counters.totals["refused"] += 1
            stream.fail(errors.OVER_CAPACITY)
