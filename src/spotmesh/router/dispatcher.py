"""Admits requests, and keeps every open stream on a working replica until it ends."""

import time

from spotmesh.config.service import ServiceConfig
from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.frames import SetFlushInterval
from spotmesh.protocol.ledger import RequestKey
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors, health
from spotmesh.router.admission_pacer import AdmissionPacer
from spotmesh.router.balancer import Balancer
from spotmesh.router.counters import Counters
from spotmesh.router.replica_link import ReplicaLink
from spotmesh.router.send_queue import SendQueue
from spotmesh.router.shedding import LoadShedder
from spotmesh.router.stream import Stream

MAX_FAILURES_PER_STREAM = 3
"""A request that crashes engines is resumed at most this many times."""
UNSERVED_RESUME_WEIGHT = 0.125
"""Replicas die together, so a resume may choose one whose death is not known yet. That counts for less."""
RESUME_BUDGET_PER_ADMISSION = 0.5
RESUME_BUDGET_PER_S = 20.0
MIN_RESUME_BUDGET_LIMIT = 100


class Dispatcher:
    def __init__(self, config: ServiceConfig, ledger: LedgerClient) -> None:
        self.ledger = ledger
        self.bounds = derive_replica_bounds(config)
        self.max_unread_bytes = config.limits.max_unread_bytes
        self.counters = Counters()
        self.send_queue = SendQueue()
        self.balancer = Balancer(config, self.bounds)
        self.shedder = LoadShedder()
        self.links: set[ReplicaLink] = set()
        self.streams: set[Stream] = set()
        self.flush_interval_s = 0.0
        self.backlog_s = 0.0
        self._config = config
        self._pacer = AdmissionPacer()
        self._resume_queue: dict[Stream, bool] = {}
        """In order of arrival. The value says whether the resume is charged to the budget."""
        self._resume_budget = float(MIN_RESUME_BUDGET_LIMIT)

    def choose_link(
        self, request: CompletionRequest, tenant: int, key: RequestKey | None
    ) -> ReplicaLink | ApiError:
        """Return the replica for a new request, or its refusal."""
        if self.shedder.is_worker_overloaded:
            return errors.ROUTER_OVERLOADED
        if self.shedder.pressure and self.shedder.is_over_fair_share(tenant, self._is_overdue(key)):
            return errors.OVER_FAIR_SHARE
        if not self._pacer.admit_request(now := time.monotonic(), self.send_queue.get_wait_s(now)):
            return errors.ROUTER_OVERLOADED
        if link := self.balancer.choose_for_request(request):
            return link
        self.shedder.record_capacity_refusal(tenant)
        return errors.OVER_CAPACITY if self.balancer.links else errors.NO_REPLICAS

    def add_stream(self, stream: Stream, link: ReplicaLink) -> None:
        self.streams.add(stream)
        self.shedder.add_stream(stream.tenant)
        self._resume_budget += RESUME_BUDGET_PER_ADMISSION
        link.start_stream(stream)

    def remove_stream(self, stream: Stream) -> None:
        self.streams.remove(stream)
        self.shedder.remove_stream(stream.tenant)
        self._resume_queue.pop(stream, None)
        if stream.link is not None:
            stream.link.cancel_stream(stream)

    def count_generating_streams(self) -> int:
        return sum([len(link.streams) for link in self.links]) + len(self._resume_queue)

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
            is_unserved = stream.is_resume and len(stream.text) == stream.started_size
            stream.failure_count += UNSERVED_RESUME_WEIGHT * is_unserved
            self._resume_stream(stream, link, is_failure=not is_unserved)

    def handle_cut(self, stream: Stream, link: ReplicaLink, cause: str) -> None:
        if cause == "not_resumable":
            stream.fail(errors.REPLICA_FAILED)
        elif cause == "rejected" and not stream.is_resume:
            self._redirect_rejected_stream(stream)
        elif cause == "rejected":
            # Wait for the next tick, by which time the load reports have changed.
            stream.failed_link = link
            self._resume_queue[stream] = False
        else:
            if cause == "engine_failure":
                health.record_failure(link)
            self._resume_stream(stream, link, is_failure=cause == "engine_failure")

    def run_tick(self, interval_s: float, loop_lag_s: float) -> None:
        if loop_lag_s > health.AGENT_LINK_TIMEOUT_S:
            self._close_all_links()
        health.update_ejections(self.links, interval_s)
        self._update_balancer()
        self.backlog_s = max(loop_lag_s, self.send_queue.measure_backlog_s())
        self.shedder.update_reservation(*self.balancer.count_free_and_total_streams())
        self.shedder.update_pressure(*self.balancer.get_utilization(), self.backlog_s)
        self._resume_budget = min(
            self._resume_budget + RESUME_BUDGET_PER_S * interval_s,
            MIN_RESUME_BUDGET_LIMIT + len(self.streams),
        )
        self._retry_queued_resumes()
        for link in [link for link in self.links if link.is_ejected and link.streams]:
            self._evacuate_link(link)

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
                self._move_stream(stream, link)

    def _is_overdue(self, key: RequestKey | None) -> bool:
        """Return whether the time in a UUIDv7 request ID leaves less than half of the TTFT target."""
        return key is not None and 0 < key.time_ms / 1000 < time.time() - self._config.ttft_target_s / 2

    def _close_all_links(self) -> None:
        """After a long pause of this process, so that no stream is sent from one dead link to the next."""
        for link in self.links:
            link.is_ready = False
        for link in list(self.links):
            link.close()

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

    def _evacuate_link(self, link: ReplicaLink) -> None:
        moves_all = health.requires_evacuation(link)
        is_stalled = health.is_stalled(link)
        for stream in list(link.streams.values()):
            # Moving a stream that has no token yet loses no work, and its TTFT target leaves no time to wait.
            awaits_first_token = stream.request.is_streaming and not (stream.text or stream.event_count)
            if (moves_all or (awaits_first_token and link.lost_s)) and self._is_resumable(stream):
                self._move_stream(stream, link)
            if stream.link is link and is_stalled and link.lost_s >= self._config.limits.stall_timeout_s:
                stream.fail(errors.STREAM_STALLED)

    def _move_stream(self, stream: Stream, link: ReplicaLink) -> None:
        """Leave a replica that may yet recover, but only if another can take the stream now."""
        if self._resume_budget >= 1 and stream.failure_count < MAX_FAILURES_PER_STREAM:
            stream.failed_link = link
            if self.balancer.choose_for_resume(stream) not in (None, link):
                link.cancel_stream(stream)
                self._resume_stream(stream, link, is_failure=True)

    def _is_resumable(self, stream: Stream) -> bool:
        return not stream.has_begun or (stream.request.is_plain_text and not stream.event_count)

    def _resume_stream(self, stream: Stream, link: ReplicaLink, *, is_failure: bool) -> None:
        stream.failure_count += is_failure
        if not self._is_resumable(stream) or stream.failure_count > MAX_FAILURES_PER_STREAM:
            stream.fail(errors.REPLICA_FAILED)
            return
        if stream.event_count or not stream.request.is_plain_text:
            stream.discard_output()
        if not stream.has_begun:
            stream.silent_s = 0.0
        stream.is_resume, stream.failed_link = True, link
        self.counters.totals["resumes" if is_failure else "handovers"] += 1
        if not self._start_resume(stream, is_charged=is_failure):
            self._resume_queue[stream] = is_failure

    def _start_resume(self, stream: Stream, *, is_charged: bool) -> bool:
        if is_charged and self._resume_budget < 1:
            return False
        link = self.balancer.choose_for_resume(stream)
        if link is None:
            return False
        self._resume_budget -= is_charged
        link.start_stream(stream)
        return True

    def _retry_queued_resumes(self) -> None:
        expired_before = time.monotonic() - self._config.ttft_target_s
        has_room = True
        for stream, is_charged in list(self._resume_queue.items()):
            if has_room and self._start_resume(stream, is_charged=is_charged):
                del self._resume_queue[stream]
                continue
            if has_room:
                has_room = any(link.stream_count < self.bounds.max_streams for link in self.balancer.links)
            if stream.request.is_streaming and not stream.has_begun and stream.admitted_at < expired_before:
                stream.fail(errors.REPLICA_FAILED)
