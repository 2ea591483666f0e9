"""Continues a stream on another replica, within a limit per stream and a budget per worker."""

import time
from collections.abc import Iterator

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.bounds import REFUSAL_DEADLINE_S
from spotmesh.protocol.envelope import MAX_LOST_REPLICAS
from spotmesh.protocol.frames import Cut
from spotmesh.protocol.openai import ApiError
from spotmesh.router import errors
from spotmesh.router.admission.decision import Admission
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.balancing.overflow import OverflowLinks
from spotmesh.router.balancing.resume_choice import is_idle_enough
from spotmesh.router.dispatch.attribution import FailureAttribution
from spotmesh.router.dispatch.targets import Drawback, TargetChooser
from spotmesh.router.replicas.health import SILENCE_TIMEOUT_S
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.scheduling.batch_queue import BatchQueue
from spotmesh.router.streams.failure_history import FailureHistory
from spotmesh.router.streams.stream import Stream
from spotmesh.router.telemetry.counters import Counters

RESUME_BUDGET_PER_ADMISSION = 0.5
RESUME_BUDGET_PER_S = 20.0
MIN_RESUME_BUDGET_LIMIT = 100
MAX_FAILED_SEARCHES_PER_TICK = 8
"""For resumes beyond the budget. Thousands may wait, and each search samples only a few replicas."""


def iterate_attached_streams(link: ReplicaLink) -> Iterator[Stream]:
    """A stream may end or move between two batches."""
    return (stream for stream in list(link.streams.values()) if stream.link is link)


def _has_stream_room(links: list[ReplicaLink]) -> bool:
    return any(link.load.has_stream_room(1, link.load.bounds.max_streams) for link in links)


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
        self._queue: dict[Stream, bool] = {}
        """In order of arrival: whether the resume is charged to the budget."""
        self.attribution = FailureAttribution(config, balancer)
        self.targets = TargetChooser(balancer, self.attribution, links)
        self._budget = float(MIN_RESUME_BUDGET_LIMIT)
        self._failed_search_count = 0

    @property
    def queued_count(self) -> int:
        return len(self._queue) + sum(len(link.streams) for link in self._lost_links)

    @property
    def has_budget(self) -> bool:
        return self._budget >= 1

    def record_admission(self) -> None:
        self._budget += RESUME_BUDGET_PER_ADMISSION

    def discard_stream(self, stream: Stream) -> None:
        self._queue.pop(stream, None)
        self.attribution.discard_stream(stream)

    def refill_budget(self, interval_s: float, open_count: int) -> None:
        self._failed_search_count = 0
        self._budget = min(
            self._budget + RESUME_BUDGET_PER_S * interval_s, MIN_RESUME_BUDGET_LIMIT + open_count
        )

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
        self.forgive_stalls(stream)
        failures = stream.record_cut(link, was_accepted=not is_rejected)
        if is_rejected:
            self._handle_rejection(stream, link, failures)
        elif cut.cause == "evicted":
            stream.evict()
        elif cut.cause == "not_resumable":
            stream.fail(errors.REPLICA_FAILED)
        elif cut.cause == "handover":
            self.resume_stream(stream, cut.cause, is_charged=False)
        else:
            link.health.record_failure()
            if cut.cause == "engine_failure":
                stream.count_lost_replica()
            if cut.cause == "unavailable":
                failures.add_failure()
                if failures.is_exhausted:
                    stream.fail_locally(errors.create_engine_refusal(cut.message))
                else:
                    self.resume_stream(stream, cut.cause, is_charged=True)
            elif self.attribution.is_cause_of_engine_failure(stream, failures, link, cut):
                stream.fail(errors.create_engine_failure(cut.message))
            else:
                self.resume_stream(stream, cut.cause, is_charged=True)

    def continue_from_client(self, stream: Stream) -> None:
        """Resume a reconnected stream whose answer no reachable replica retains."""
        stream.failures = FailureHistory()
        if self.is_isolated(stream):
            stream.fail_locally(errors.NO_REPLICAS)
        else:
            self.resume_stream(stream, "not_retained", is_charged=True)

    def handle_link_loss(self, link: ReplicaLink) -> None:
        if not link.is_retiring or link.streams:
            self.attribution.record_outage(link)
        self._lost_links.add(link)
        self._batches.add_job(self._resume_lost_streams(link))

    def forgive_stalls(self, stream: Stream) -> None:
        """Call before the stream's failures are judged."""
        if stream.failures is not None:
            links = self._links
            stream.failures.forgive_stalls(
                link.slot_id for link in links if (link.is_ready or link.is_draining) and not link.is_ejected
            )

    def is_isolated(self, stream: Stream) -> bool:
        """Return whether this worker hears from no replica whose engine runs, and which the key permits."""
        residency, api_key_id = self._balancer.residency, stream.request.api_key_id
        return not any(
            (link.is_ready or link.is_draining) and link.health.silent_s <= SILENCE_TIMEOUT_S
            for link in self._links
            if not link.is_overflow and residency.permits_link(api_key_id, link)
        )

    def _resume_lost_streams(self, link: ReplicaLink) -> Iterator[None]:
        for stream in iterate_attached_streams(link):
            with stream.isolate_errors():
                self._resume_lost_stream(stream, link)
            yield
        self._lost_links.discard(link)

    def _resume_lost_stream(self, stream: Stream, link: ReplicaLink) -> None:
        link.cancel_stream(stream)
        if was_accepted := not stream.is_resume or stream.stream_id <= link.last_received_id:
            stream.count_lost_replica()
        # Only the link may have failed, and another router may still reach the replica.
        if (not stream.is_resumable or self.is_isolated(stream)) and stream.release_client():
            return
        stream.record_replica_loss(link.entry.region)
        self.forgive_stalls(stream)
        stream.record_cut(link, was_accepted=True).add_failure(was_accepted=was_accepted)
        if was_accepted and self.attribution.is_cause_of_outage(stream, link):
            stream.fail(errors.create_engine_failure(""))
        else:
            self.resume_stream(stream, "link_closed", is_charged=was_accepted)

    def _handle_rejection(
        self, stream: Stream, rejecting_link: ReplicaLink, failures: FailureHistory
    ) -> None:
        """A request that distance or one stall made too old to refuse waits for room, up to the target."""
        now = time.monotonic()
        slowness, delay_s = self._admission.slowness, now - stream.attached_at - rejecting_link.round_trip_s
        slowness.record_delay(delay_s)
        is_delayed = slowness.is_slow and stream.request.read_wait_s + delay_s > REFUSAL_DEADLINE_S
        may_wait = now - stream.admitted_at > REFUSAL_DEADLINE_S and not is_delayed
        may_retry = failures.add_rejection(is_refusal_late=may_wait)
        if stream.is_resume:
            # By the next tick, the load reports have changed.
            self._queue[stream] = False
            return
        self._counters.totals["rejections"] += 1
        client = self._admission.create_rejected_client(stream.tenant)
        if (
            may_retry
            and (link := self._balancer.choose_after_rejection(stream, client, is_delayed=is_delayed))
        ) or (may_retry and (link := self._overflow.choose_link(stream.request, stream.failed_link))):
            self._start_stream(stream, link)
        elif may_wait:
            self._queue[stream] = False
        else:
            self._refuse_stream(stream)

    def _refuse_stream(self, stream: Stream) -> None:
        """A response that has its head can carry no Retry-After, so it continues as a resume.

        The resume budget limits these, and agents give their prefill only the time that new requests leave.
        """
        if stream.has_head:
            self._queue.pop(stream, None)
            stream.mark_as_resume()
            self.resume_stream(stream, "rejected", is_charged=True)
            return
        stream.count_event("late_refusals")
        stream.count_event("refused")
        stream.fail(errors.OVER_CAPACITY)

    def resume_stream(self, stream: Stream, cause: str, *, is_charged: bool) -> None:
        if stream.is_attach_only and stream.is_awaiting_replica:
            stream.fail(errors.REPLICA_UNREACHABLE)
            return
        stream.prepare_resume()
        if not stream.is_resumable or (is_charged and stream.lost_replica_count >= MAX_LOST_REPLICAS):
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
        elif not (stream.has_first_token and self.is_isolated(stream) and stream.release_client()):
            self._queue[stream] = is_charged

    def _find_resume_error(self, stream: Stream) -> ApiError | None:
        if stream.failures and stream.failures.is_exhausted:
            return errors.REPLICA_FAILED
        if stream.needs_admission:
            stream.needs_admission = False
            if stream.apply_key_limits and (error := stream.apply_key_limits(stream)):
                return error
            decision = self._admission.choose_link(stream.request, stream.tenant, None)
            return decision if isinstance(decision, ApiError) else None
        return None

    def _start_resume(self, stream: Stream, *, is_charged: bool) -> bool:
        """Beyond the budget, a resume uses only idle prefill time and spare streams."""
        exceeds_budget = is_charged and not self.has_budget
        if exceeds_budget and self._failed_search_count >= MAX_FAILED_SEARCHES_PER_TICK:
            return False
        target = self.targets.choose_target(stream)
        if target is None or (exceeds_budget and not is_idle_enough(target.link)):
            self._failed_search_count += exceeds_budget
            return False
        if target.drawback is Drawback.RESTART:
            stream.discard_unseen_output()
        self._budget -= is_charged and not exceeds_budget
        self._start_stream(stream, target.link)
        return True

    def _start_stream(self, stream: Stream, link: ReplicaLink) -> None:
        link.start_stream(stream)
        self._balancer.handle_start(stream, link)

    def retry_queued_resumes(self, interval_s: float) -> Iterator[None]:
        has_room = True
        for stream, is_charged in list(self._queue.items()):
            assert stream.failures is not None
            has_timed_out = stream.failures.queued_s >= self._config.limits.stall_timeout_s
            if has_room or has_timed_out:
                yield
            if stream not in self._queue:
                continue
            stream.failures.queued_s += interval_s
            with stream.isolate_errors():
                if has_timed_out:
                    stream.fail_locally(errors.REPLICA_FAILED)
                elif has_room and self._start_resume(stream, is_charged=is_charged):
                    del self._queue[stream]
                else:
                    has_room = has_room and _has_stream_room(self._balancer.links)
                    self._end_wait_if_late(stream, interval_s, has_room=has_room, is_charged=is_charged)

    def _end_wait_if_late(
        self, stream: Stream, interval_s: float, *, has_room: bool, is_charged: bool
    ) -> None:
        expired_before = time.monotonic() - self._config.ttft_target_s
        is_late = (
            stream.request.is_streaming
            and not (stream.has_first_token or stream.has_head)
            and stream.admitted_at < expired_before
        )
        if self._balancer.should_evict(stream):
            stream.evict()
        elif not stream.is_resume and stream.admitted_at < expired_before + 2 * interval_s:
            self._refuse_stream(stream)
        elif is_late and (
            not (has_room and _has_stream_room(self._balancer.list_permitted_links(stream.request)))
            or (is_charged and not self.has_budget)
        ):
            # A prefill queue, in contrast, drains by itself, and a client's retry would wait for it too.
            stream.fail_locally(errors.REPLICA_FAILED)
