"""Tells a request that crashes or hangs its replicas from one that only meets their failures."""

import itertools
import time
from typing import NamedTuple

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.frames import Cut
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.failure_history import MAX_FAILURES, EngineFailure, FailureHistory
from spotmesh.router.streams.stream import Stream

SIMULTANEOUS_CUTS_S = 1.0
"""An engine's failure reaches all its streams within this time."""
PREFILL_TOLERANCE_S = 1.0


class _EngineCuts(NamedTuple):
    """The streams that one failure of an engine has cut so far."""

    last_cut_at: float
    max_failure_count: int


class FailureAttribution:
    """Also places resumes so that the next failure is unambiguous."""

    def __init__(self, config: ServiceConfig, balancer: Balancer) -> None:
        self._config = config
        self._balancer = balancer
        self._crash_candidates: set[Stream] = set()
        """The streams that may have crashed their last engine."""
        self._cuts_by_slot_id: dict[str, _EngineCuts] = {}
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
        now = time.monotonic()
        duration_s, earlier_cuts = now - stream.attached_at, self._record_cut(link, failures, now)
        if cut.withheld_token_count > 0:
            # All of an engine's answers advance alike, so among many, some fail twice at the same token.
            is_distinctive = not (earlier_cuts or link.streams or failures.target_stream_count)
        else:
            # A whole reply shows no token, so only the time says whether the engine was reading its prompt.
            prefill_s = link.load.estimate_prefill_s(stream.request.prompt_token_count + stream.token_count)
            is_distinctive = duration_s <= 2 * prefill_s + PREFILL_TOLERANCE_S
        failure = EngineFailure(
            duration_s, stream.is_served, stream.has_progress, cut.withheld_token_count, is_distinctive
        )
        (self._crash_candidates.add if failure.could_repeat else self._crash_candidates.discard)(stream)
        if failures.add_engine_failure(failure):
            return True
        # After a retryable error, the request would crash as many engines again.
        return failures.engine_failure_count > MAX_FAILURES and not self._has_peer_in_failures(
            link, earlier_cuts
        )

    def _record_cut(self, link: ReplicaLink, failures: FailureHistory, now: float) -> _EngineCuts | None:
        """Return the earlier cuts of the same failure."""
        cuts_by_slot_id = self._cuts_by_slot_id
        for slot_id, cuts in list(cuts_by_slot_id.items()):
            if now - cuts.last_cut_at > SIMULTANEOUS_CUTS_S:
                del cuts_by_slot_id[slot_id]
        earlier = cuts_by_slot_id.get(link.slot_id)
        max_count = max(failures.engine_failure_count + 1, earlier.max_failure_count if earlier else 0)
        cuts_by_slot_id[link.slot_id] = _EngineCuts(now, max_count)
        return earlier

    def _has_peer_in_failures(self, link: ReplicaLink, earlier_cuts: _EngineCuts | None) -> bool:
        """Return whether this is also the last failure that another stream of the replica may have."""
        return (earlier_cuts is not None and earlier_cuts.max_failure_count > MAX_FAILURES) or any(
            other.failures and other.failures.engine_failure_count >= MAX_FAILURES
            for other in link.streams.values()
        )

    def choose_resume_link(self, stream: Stream) -> ReplicaLink | None:
        """A suspect prefers a replica without another, and waits for one for half of its TTFT target."""
        if stream.failures is None:
            return self._balancer.choose_for_resume(stream)
        others = self._crash_candidates if stream in self._crash_candidates else ()
        avoided_ids = {other.slot_id for other in others if other.link and not other.is_served}
        stream.failures.avoided_slot_ids = avoided_ids
        link = self.choose_working_link(stream, stream.failures) or self._balancer.choose_for_resume(stream)
        stream.failures.target_stream_count = link.load.stream_count if link else 0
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
