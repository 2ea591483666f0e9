"""Tells a request that crashes or hangs its replicas from one that only meets their failures."""

import itertools
import time

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.frames import Cut
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.failure_history import MAX_FAILURES, EngineFailure, FailureHistory
from spotmesh.router.streams.stream import Stream


class FailureAttribution:
    """Also places resumes so that the next failure is unambiguous."""

    def __init__(self, config: ServiceConfig, balancer: Balancer) -> None:
        self._config = config
        self._balancer = balancer
        self._crash_candidates: set[Stream] = set()
        """The streams that may have crashed their last engine."""
        self._outage_indexes = itertools.count()

    def discard_stream(self, stream: Stream) -> None:
        self._crash_candidates.discard(stream)

    def is_cause_of_engine_failure(
        self, stream: Stream, failures: FailureHistory, link: ReplicaLink, cut: Cut
    ) -> bool:
        if stream in self._crash_candidates and not stream.has_progress:
            for other in self._crash_candidates.intersection(link.streams.values()):
                if other.failures and other.is_served == stream.is_served and not other.has_progress:
                    failures.is_ambiguous = other.failures.is_ambiguous = True
        failure = EngineFailure(
            time.monotonic() - stream.attached_at,
            stream.is_served,
            stream.has_progress,
            cut.withheld_token_count,
        )
        (self._crash_candidates.add if failure.could_repeat else self._crash_candidates.discard)(stream)
        # After a retryable error, the request would crash as many engines again.
        return failures.add_engine_failure(failure) or failures.engine_failure_count > MAX_FAILURES

    def choose_resume_link(self, stream: Stream) -> ReplicaLink | None:
        """A suspect prefers a replica without another, and waits for one for half of its TTFT target."""
        if stream.failures is None:
            return self._balancer.choose_for_resume(stream)
        others = self._crash_candidates if stream in self._crash_candidates else ()
        avoided_ids = {other.slot_id for other in others if other.link and not other.is_served}
        stream.failures.avoided_slot_ids = avoided_ids
        link = self.choose_working_link(stream, stream.failures) or self._balancer.choose_for_resume(stream)
        max_wait_s = min(self._config.ttft_target_s, self._config.limits.stall_timeout_s) / 2
        may_wait = time.monotonic() - stream.admitted_at < max_wait_s
        return None if link and avoided_ids and may_wait and stream.has_left(link) else link

    def choose_working_link(self, stream: Stream, failures: FailureHistory) -> ReplicaLink | None:
        """An idle engine may have hung unnoticed. If one more outage would be blamed on the request, return a
        replica that has generated since its last attempt began."""
        if stream.has_first_token or not failures.is_last_outage_next:
            return None
        avoided_ids, attempt_s = failures.avoided_slot_ids, time.monotonic() - stream.attached_at
        idle_ids = {link.slot_id for link in self._balancer.links if link.health.idle_s > attempt_s}
        failures.avoided_slot_ids = avoided_ids | idle_ids
        link = self._balancer.choose_for_resume(stream)
        is_working = link is not None and not stream.has_left(link)
        failures.avoided_slot_ids = avoided_ids
        return link if is_working else None

    def record_outage(self, link: ReplicaLink) -> None:
        if link.health.outage_index is None:
            link.health.outage_index = next(self._outage_indexes)

    def is_cause_of_outage(self, stream: Stream, link: ReplicaLink) -> bool:
        index, failures = link.health.outage_index, stream.failures
        if stream.has_first_token or index is None or failures is None:
            return False
        return failures.is_cause_of_outage(index)
