"""Continues a stream on another replica, within a limit per stream and a budget per worker."""

import time
from collections.abc import Iterator

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.bounds import REFUSAL_DEADLINE_S
from spotmesh.protocol.frames import Cut
from spotmesh.protocol.openai import ApiError
from spotmesh.protocol.replicas import OVERFLOW_REVISION
from spotmesh.router import errors
from spotmesh.router.admission.decision import Admission
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.balancing.overflow import OverflowLinks
from spotmesh.router.balancing.resume_choice import is_move_worthwhile
from spotmesh.router.dispatch.attribution import FailureAttribution
from spotmesh.router.replicas.health import SILENCE_EVACUATION_S, SILENCE_TIMEOUT_S
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.scheduling.batch_queue import BatchQueue
from spotmesh.router.streams.failure_history import MAX_FAILURES, FailureHistory
from spotmesh.router.streams.stream import Stream
from spotmesh.router.telemetry.counters import Counters

RESUME_BUDGET_PER_ADMISSION = 0.5
RESUME_BUDGET_PER_S = 20.0
MIN_RESUME_BUDGET_LIMIT = 100


def _iterate_attached_streams(link: ReplicaLink) -> Iterator[Stream]:
    """A stream may end or move between two batches."""
    return (stream for stream in list(link.streams.values()) if stream.link is link)


class Resumer:
    def __init__(
        self,
        config: ServiceConfig,
        admission: Admission,
        balancer: Balancer,
        overflow: OverflowLinks,
        counters: Counters,
        links: set[ReplicaLink],
        batches: BatchQueue,
    ) -> None:
        self._config = config
        self._admission = admission
        self._balancer = balancer
        self._overflow = overflow
        self._counters = counters
        self._links = links
        self._batches = batches
        self._lost_links: set[ReplicaLink] = set()
        """Closed, with streams that wait for their batch."""
        self._unprocessed_s = 0.0
        """The ticks since the last one that moved streams."""
        self._queue: dict[Stream, bool] = {}
        """In order of arrival: whether the resume is charged to the budget."""
        self._attribution = FailureAttribution(config, balancer)
        self._budget = float(MIN_RESUME_BUDGET_LIMIT)

    @property
    def queued_count(self) -> int:
        return len(self._queue) + sum(len(link.streams) for link in self._lost_links)

    def record_admission(self) -> None:
        self._budget += RESUME_BUDGET_PER_ADMISSION

    def discard_stream(self, stream: Stream) -> None:
        self._queue.pop(stream, None)
        self._attribution.discard_stream(stream)

    def run_tick(self, interval_s: float, open_count: int) -> None:
        self._budget = min(
            self._budget + RESUME_BUDGET_PER_S * interval_s, MIN_RESUME_BUDGET_LIMIT + open_count
        )
        self._unprocessed_s += interval_s
        if self._batches.is_idle:
            elapsed_s, self._unprocessed_s = self._unprocessed_s, 0.0
            self._batches.add_job(self._move_streams(elapsed_s))

    def handle_cut(self, stream: Stream, link: ReplicaLink, cut: Cut) -> None:
        if cut.cause in ("not_retained", "continued"):
            stream.is_awaiting_replica, stream.needs_admission = False, cut.cause == "continued"
            self.continue_from_client(stream)
            return
        if cut.cause in ("superseded", "expired"):
            stream.fail(errors.CURSOR_EXPIRED if cut.cause == "expired" else errors.create_superseded_error())
            return
        # A replica that has handed over returns every Start at once.
        is_returned = cut.cause == "handover" and not stream.is_served and stream.has_left(link)
        is_rejected = cut.cause == "rejected" or is_returned
        failures = stream.record_cut(link, was_accepted=not is_rejected)
        if is_rejected:
            is_late = time.monotonic() - stream.admitted_at > REFUSAL_DEADLINE_S
            may_retry = failures.add_rejection(is_refusal_late=is_late)
            self._handle_rejection(stream, may_retry=may_retry, is_refusal_late=is_late)
        elif cut.cause == "evicted":
            stream.evict()
        elif cut.cause == "not_resumable":
            stream.fail(errors.REPLICA_FAILED)
        elif cut.cause == "handover":
            self._resume_stream(stream, cut.cause, is_charged=False)
        else:
            link.health.record_failure()
            if cut.cause == "unavailable":
                failures.add_failure()
                if failures.is_exhausted:
                    stream.fail_locally(errors.create_engine_refusal(cut.message))
                else:
                    self._resume_stream(stream, cut.cause, is_charged=True)
            elif self._attribution.is_cause_of_engine_failure(stream, failures, link, cut):
                stream.fail(errors.create_engine_failure(cut.message))
            else:
                self._resume_stream(stream, cut.cause, is_charged=True)

    def continue_from_client(self, stream: Stream) -> None:
        """Resume a reconnected stream whose answer no reachable replica retains."""
        stream.failures = FailureHistory()
        if self._is_isolated():
            stream.fail_locally(errors.NO_REPLICAS)
        else:
            self._resume_stream(stream, "not_retained", is_charged=True)

    def handle_link_loss(self, link: ReplicaLink) -> None:
        if not link.is_retiring or link.streams:
            self._attribution.record_outage(link)
        self._lost_links.add(link)
        self._batches.add_job(self._resume_lost_streams(link))

    def handle_stall(self, stream: Stream, link: ReplicaLink, duration_s: float) -> None:
        cause = "link_silent" if link.health.silent_s > SILENCE_TIMEOUT_S else "stalled"
        if link.health.silent_s > SILENCE_EVACUATION_S and self._is_isolated() and stream.release_client():
            return
        if self._move_stream(stream, link, cause) or duration_s < self._config.limits.stall_timeout_s:
            return
        if stream.is_resumable or cause == "link_silent":
            stream.fail_locally(errors.STREAM_STALLED)
        else:
            stream.fail(errors.STREAM_STALLED)

    def _is_isolated(self) -> bool:
        """Return whether this worker hears from no replica whose engine runs."""
        return not any(
            (link.is_ready or link.is_draining) and link.health.silent_s <= SILENCE_TIMEOUT_S
            for link in self._links
            if not link.is_overflow
        )

    def _move_streams(self, elapsed_s: float) -> Iterator[None]:
        yield from self._retry_queued_resumes(elapsed_s)
        for stream in self._balancer.list_early_handovers(elapsed_s):
            if isinstance(link := stream.link, ReplicaLink) and not stream.is_pinned:
                with stream.isolate_errors():
                    link.cancel_stream(stream)
                    self.handle_cut(stream, link, Cut(stream.stream_id, "handover"))
        for link in [link for link in self._links if link.health.accumulated_delay_s]:
            yield from self._evacuate_link(link)

    def _evacuate_link(self, link: ReplicaLink) -> Iterator[None]:
        """Move the streams of a replica that is stalled or slow."""
        health = link.health
        if health.stalled_s:
            self._attribution.record_outage(link)
        has_target = bool(link.streams) and any(map(self._has_spare_speed, self._balancer.links))
        for stream in _iterate_attached_streams(link):
            with stream.isolate_errors():
                # Moving a stream without a token loses no work, and its TTFT target leaves no time to wait.
                # A whole reply may have no token until its end.
                is_urgent = stream.request.is_streaming and not stream.has_first_token
                if health.stalled_s and (health.requires_evacuation or is_urgent):
                    self.handle_stall(stream, link, health.stalled_s)
                elif health.requires_evacuation and has_target and self._should_migrate(stream, link):
                    self._move_stream(stream, link, "slow")
            if stream.link is not link:
                yield

    def _resume_lost_streams(self, link: ReplicaLink) -> Iterator[None]:
        for stream in _iterate_attached_streams(link):
            with stream.isolate_errors():
                self._resume_lost_stream(stream, link)
            yield
        self._lost_links.discard(link)

    def _resume_lost_stream(self, stream: Stream, link: ReplicaLink) -> None:
        link.cancel_stream(stream)
        # Only the link may have failed, and another router may still reach the replica.
        if (not stream.is_resumable or self._is_isolated()) and stream.release_client():
            return
        stream.record_replica_loss(link.entry.region)
        was_accepted = not stream.is_resume or stream.stream_id <= link.last_received_id
        stream.record_cut(link, was_accepted=True).add_failure(was_accepted=was_accepted)
        if was_accepted and self._attribution.is_cause_of_outage(stream, link):
            stream.fail(errors.create_engine_failure(""))
        else:
            self._resume_stream(stream, "link_closed", is_charged=was_accepted)

    def _move_stream(self, stream: Stream, link: ReplicaLink, cause: str) -> bool:
        """Leave a replica that may yet recover, but only if a better one can take the stream now."""
        # A move that only saves time leaves an attempt for a real failure.
        max_weight = MAX_FAILURES - (cause == "slow")
        has_attempts = stream.failures is None or stream.failures.weight < max_weight
        is_movable = stream.is_resumable and not (stream.is_pinned and cause == "slow")
        if self._budget < 1 or not has_attempts or not is_movable:
            return False
        link.update_transcripts()
        failures = stream.record_cut(link, was_accepted=True)
        if link.health.stalled_s and self._attribution.is_cause_of_outage(stream, link):
            return False
        self._assign_fleet_revision(stream)
        target = self._attribution.choose_working_link(stream, failures) or self._balancer.choose_for_resume(
            stream
        )
        if target is None or target is link or (cause == "slow" and not self._has_spare_speed(target)):
            return False
        if not is_move_worthwhile(stream, link, target):
            return False
        link.cancel_stream(stream, may_reconnect=stream.is_awaiting_replica)
        failures.add_failure()
        self._resume_stream(stream, cause, is_charged=True)
        return True

    def _should_migrate(self, stream: Stream, link: ReplicaLink) -> bool:
        """Leave once slowness has cost as much as a move at its start would have.

        A move costs a cold prefill, and the output that the agent withheld before the slowdown. Later output
        does not count, or a stream would never leave a replica at half speed.
        """
        token_count = stream.request.prompt_token_count + stream.token_count
        health = link.health
        may_be_withheld = stream.is_served or not stream.request.is_streaming
        withheld_s = max(0.0, link.get_silent_s(stream) - health.slow_s) if may_be_withheld else 0.0
        return health.accumulated_delay_s > link.load.estimate_prefill_s(token_count) + withheld_s

    def _has_spare_speed(self, link: ReplicaLink) -> bool:
        """A move from a slow replica uses only spare streams and idle prefill, so it displaces no request."""
        load = link.load
        return (
            load.relative_speed == 1
            and load.has_stream_room(1, load.bounds.rated_streams)
            and load.has_idle_queue()
        )

    def _handle_rejection(self, stream: Stream, *, may_retry: bool, is_refusal_late: bool) -> None:
        if stream.is_resume:
            # By the next tick, the load reports have changed.
            self._queue[stream] = False
            return
        self._counters.totals["rejections"] += 1
        if (may_retry and (link := self._balancer.choose_after_rejection(stream))) or (
            may_retry and (link := self._overflow.choose_link(stream.request, stream.failed_link))
        ):
            self._start_stream(stream, link)
        elif is_refusal_late:
            self._queue[stream] = False
        else:
            self._refuse_stream(stream)

    def _refuse_stream(self, stream: Stream) -> None:
        stream.count_event("late_refusals")
        stream.count_event("refused")
        stream.fail(errors.OVER_CAPACITY)

    def _resume_stream(self, stream: Stream, cause: str, *, is_charged: bool) -> None:
        if stream.is_attach_only and stream.is_awaiting_replica:
            stream.fail(errors.REPLICA_UNREACHABLE)
            return
        stream.prepare_resume()
        if not stream.is_resumable:
            stream.fail(errors.REPLICA_FAILED)
            return
        if error := self._find_resume_error(stream):
            stream.fail_locally(error)
            return
        self._counters.totals["handovers" if cause == "handover" else "resumes"] += 1
        stream.log_event("resumed", cause)
        if self._start_resume(stream, is_charged=is_charged):
            return
        if self._balancer.should_evict(stream):
            stream.evict()
        elif not (stream.has_first_token and self._is_isolated() and stream.release_client()):
            self._queue[stream] = is_charged

    def _find_resume_error(self, stream: Stream) -> ApiError | None:
        if stream.failures and stream.failures.is_exhausted:
            return errors.REPLICA_FAILED
        if stream.needs_admission:
            stream.needs_admission = False
            decision = self._admission.choose_link(stream.request, stream.tenant, None)
            return decision if isinstance(decision, ApiError) else None
        return None

    def _start_resume(self, stream: Stream, *, is_charged: bool) -> bool:
        if is_charged and self._budget < 1:
            return False
        self._assign_fleet_revision(stream)
        link = self._attribution.choose_resume_link(stream)
        if link is None and not self._has_revision(stream.revision) and stream.discard_unseen_output():
            link = self._attribution.choose_resume_link(stream)
        if (link := link or self._choose_draining_link(stream)) is None:
            return False
        self._budget -= is_charged
        self._start_stream(stream, link)
        return True

    def _choose_draining_link(self, stream: Stream) -> ReplicaLink | None:
        """At the end of a rollout, only draining replicas can continue an answer of the old revision."""
        if not stream.token_count or self._has_revision(stream.revision):
            return None
        links = [
            link
            for link in self._links
            if link.is_draining
            and not link.is_overflow
            and link.revision == stream.revision
            and not link.is_ejected
            and link.load.has_stream_room(stream.request.choice_count, link.load.bounds.max_streams)
        ]
        return min(links, key=lambda link: (stream.has_left(link), link.load.cost), default=None)

    def _assign_fleet_revision(self, stream: Stream) -> None:
        """Any revision may continue an answer of the overflow endpoint."""
        if stream.revision == OVERFLOW_REVISION and self._balancer.links:
            stream.revision = min(self._balancer.links, key=lambda link: link.load.cost).revision

    def _has_revision(self, revision: str) -> bool:
        return any(link.revision == revision for link in self._balancer.links)

    def _start_stream(self, stream: Stream, link: ReplicaLink) -> None:
        link.start_stream(stream)
        self._balancer.handle_start(stream, link)

    def _retry_queued_resumes(self, interval_s: float) -> Iterator[None]:
        expired_before = time.monotonic() - self._config.ttft_target_s
        has_room = True
        for stream, is_charged in list(self._queue.items()):
            assert stream.failures is not None
            if has_room:
                yield
            if stream not in self._queue:
                continue
            if stream.failures.queued_s >= self._config.limits.stall_timeout_s:
                stream.fail_locally(errors.REPLICA_FAILED)
                yield
                continue
            stream.failures.queued_s += interval_s
            with stream.isolate_errors():
                if has_room and self._start_resume(stream, is_charged=is_charged):
                    del self._queue[stream]
            if stream not in self._queue:
                continue
            if has_room:
                loads = (link.load for link in self._balancer.links)
                has_room = any(load.has_stream_room(1, load.bounds.max_streams) for load in loads)
            is_late = (
                stream.request.is_streaming
                and not stream.has_first_token
                and stream.admitted_at < expired_before
            )
            if self._balancer.should_evict(stream):
                stream.evict()
            elif not stream.is_resume and stream.admitted_at < expired_before + 2 * interval_s:
                self._refuse_stream(stream)
            elif is_late and (not has_room or (is_charged and self._budget < 1)):
                # A prefill queue, in contrast, drains by itself, and a client's retry would wait for it too.
                stream.fail_locally(errors.REPLICA_FAILED)
