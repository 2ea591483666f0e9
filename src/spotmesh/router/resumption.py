"""Continues a stream on another replica, within a limit per stream and a budget per worker."""

import time

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.bounds import ReplicaBounds
from spotmesh.router import errors, health
from spotmesh.router.balancer import Balancer
from spotmesh.router.counters import Counters
from spotmesh.router.replica_link import ReplicaLink
from spotmesh.router.stream import Stream

MAX_FAILURES_PER_STREAM = 3
"""A request that crashes engines is resumed at most this many times."""
UNSERVED_RESUME_WEIGHT = 0.125
"""Replicas die together, so a resume may choose one whose death is not known yet. That counts for less."""
RESUME_BUDGET_PER_ADMISSION = 0.5
RESUME_BUDGET_PER_S = 20.0
MIN_RESUME_BUDGET_LIMIT = 100


def _is_resumable(stream: Stream) -> bool:
    return not stream.has_begun or (stream.request.is_plain_text and not stream.event_count)


class Resumer:
    def __init__(
        self, config: ServiceConfig, bounds: ReplicaBounds, balancer: Balancer, counters: Counters
    ) -> None:
        self._config = config
        self._bounds = bounds
        self._balancer = balancer
        self._counters = counters
        self._queue: dict[Stream, bool] = {}
        """In order of arrival. The value says whether the resume is charged to the budget."""
        self._budget = float(MIN_RESUME_BUDGET_LIMIT)

    @property
    def queued_count(self) -> int:
        return len(self._queue)

    def record_admission(self) -> None:
        self._budget += RESUME_BUDGET_PER_ADMISSION

    def discard_stream(self, stream: Stream) -> None:
        self._queue.pop(stream, None)

    def run_tick(self, interval_s: float, open_count: int) -> None:
        self._budget = min(
            self._budget + RESUME_BUDGET_PER_S * interval_s, MIN_RESUME_BUDGET_LIMIT + open_count
        )
        self._retry_queued_resumes()

    def resume_after_handover(self, stream: Stream, link: ReplicaLink) -> None:
        self._resume_stream(stream, link, "handovers", failure_weight=0)

    def resume_after_failure(self, stream: Stream, link: ReplicaLink) -> None:
        self._resume_stream(stream, link, "resumes", failure_weight=1)

    def resume_after_link_loss(self, stream: Stream, link: ReplicaLink) -> None:
        is_unserved = stream.is_resume and len(stream.text) == stream.started_size
        self._resume_stream(stream, link, "resumes", UNSERVED_RESUME_WEIGHT if is_unserved else 1)

    def queue_rejected_resume(self, stream: Stream, link: ReplicaLink) -> None:
        """Wait for the next tick, by which time the load reports have changed."""
        stream.failed_link = link
        self._queue[stream] = False

    def evacuate_link(self, link: ReplicaLink) -> None:
        moves_all = health.requires_evacuation(link)
        is_stalled = health.is_stalled(link)
        for stream in list(link.streams.values()):
            # Moving a stream that has no token yet loses no work, and its TTFT target leaves no time to wait.
            awaits_first_token = stream.request.is_streaming and not (stream.text or stream.event_count)
            if (moves_all or (awaits_first_token and link.lost_s)) and _is_resumable(stream):
                self.move_stream(stream, link)
            if stream.link is link and is_stalled and link.lost_s >= self._config.limits.stall_timeout_s:
                stream.fail(errors.STREAM_STALLED)

    def move_stream(self, stream: Stream, link: ReplicaLink) -> None:
        """Leave a replica that may yet recover, but only if another can take the stream now."""
        if self._budget >= 1 and stream.failure_count < MAX_FAILURES_PER_STREAM:
            stream.failed_link = link
            if self._balancer.choose_for_resume(stream) not in (None, link):
                link.cancel_stream(stream)
                self.resume_after_failure(stream, link)

    def _resume_stream(
        self, stream: Stream, link: ReplicaLink, counter_name: str, failure_weight: float
    ) -> None:
        """Only a whole failure is charged to the budget."""
        stream.failure_count += failure_weight
        if not _is_resumable(stream) or stream.failure_count > MAX_FAILURES_PER_STREAM:
            stream.fail(errors.REPLICA_FAILED)
            return
        if stream.event_count or not stream.request.is_plain_text:
            stream.discard_output()
        if not stream.has_begun:
            stream.silent_s = 0.0
        stream.is_resume, stream.failed_link = True, link
        self._counters.totals[counter_name] += 1
        is_charged = failure_weight == 1
        if not self._start_resume(stream, is_charged=is_charged):
            self._queue[stream] = is_charged

    def _start_resume(self, stream: Stream, *, is_charged: bool) -> bool:
        if is_charged and self._budget < 1:
            return False
        link = self._balancer.choose_for_resume(stream)
        if link is None:
            return False
        self._budget -= is_charged
        link.start_stream(stream)
        return True

    def _retry_queued_resumes(self) -> None:
        expired_before = time.monotonic() - self._config.ttft_target_s
        has_room = True
        for stream, is_charged in list(self._queue.items()):
            if has_room and self._start_resume(stream, is_charged=is_charged):
                del self._queue[stream]
                continue
            if has_room:
                has_room = any(link.stream_count < self._bounds.max_streams for link in self._balancer.links)
            if stream.request.is_streaming and not stream.has_begun and stream.admitted_at < expired_before:
                stream.fail(errors.REPLICA_FAILED)
