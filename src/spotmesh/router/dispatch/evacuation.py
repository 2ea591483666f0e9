"""Decides when a stream leaves a replica that still has it: one that is stalled, slow or about to end."""

from collections.abc import Iterator

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.frames import Cut
from spotmesh.router import errors
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.balancing.resume_choice import (
    has_spare_capacity,
    has_withheld_output,
    is_idle_enough,
    is_stall_lasting,
)
from spotmesh.router.dispatch.resumption import Resumer, iterate_attached_streams
from spotmesh.router.dispatch.targets import Drawback, Target
from spotmesh.router.replicas.health import SILENCE_EVACUATION_S, SILENCE_TIMEOUT_S
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.scheduling.batch_queue import BatchQueue
from spotmesh.router.streams.assignment import Mobility
from spotmesh.router.streams.stream import Stream


class Evacuator:
    def __init__(
        self,
        config: ServiceConfig,
        balancer: Balancer,
        resumer: Resumer,
        links: set[ReplicaLink],
        batches: BatchQueue,
    ) -> None:
        self._config = config
        self._balancer = balancer
        self._resumer = resumer
        self._attribution = resumer.attribution
        self._links = links
        self._batches = batches
        self._unprocessed_s = 0.0
        """The ticks since the last one that moved streams."""
        self._lacks_spare_capacity = False
        """In this tick. Half of all streams may be stalled, and a search for each would stall the worker."""

    def run_tick(self, interval_s: float) -> None:
        """Streams without a replica go first, since the others can still wait."""
        self._unprocessed_s += interval_s
        if self._batches.is_idle:
            elapsed_s, self._unprocessed_s = self._unprocessed_s, 0.0
            self._batches.add_job(self._move_streams(elapsed_s))

    def handle_stall(self, stream: Stream, link: ReplicaLink, duration_s: float) -> None:
        cause = "link_silent" if link.health.silent_s > SILENCE_TIMEOUT_S else "stalled"
        if (
            link.health.silent_s > SILENCE_EVACUATION_S
            and self._resumer.is_isolated(stream)
            and stream.release_client()
        ):
            return
        has_timed_out = duration_s >= self._config.limits.stall_timeout_s
        # The engine generates on while its agent waits for a CPU, so the stream loses less by staying.
        if link.health.is_recovery_expected and not has_timed_out:
            return
        if self._move_stream(stream, link, cause, is_last_attempt=has_timed_out) or not has_timed_out:
            return
        if stream.is_resumable or cause == "link_silent":
            stream.fail_locally(errors.STREAM_STALLED)
        else:
            stream.fail(errors.STREAM_STALLED)

    def _move_streams(self, elapsed_s: float) -> Iterator[None]:
        self._lacks_spare_capacity = False
        yield from self._resumer.retry_queued_resumes(elapsed_s)
        for stream in self._balancer.list_early_handovers(elapsed_s):
            if isinstance(link := stream.link, ReplicaLink) and not stream.is_pinned:
                with stream.isolate_errors():
                    link.cancel_stream(stream)
                    self._resumer.handle_cut(stream, link, Cut(stream.stream_id, "handover"))
        for link in [link for link in self._links if link.health.accumulated_delay_s]:
            yield from self._evacuate_link(link)

    def _evacuate_link(self, link: ReplicaLink) -> Iterator[None]:
        """Move the streams of a replica that is stalled or slow."""
        health = link.health
        if health.stalled_s:
            self._attribution.record_outage(link)
        has_target = bool(link.streams) and any(
            self._has_spare_speed(other) for other in self._links if other is not link
        )
        for stream in iterate_attached_streams(link):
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

    def _move_stream(
        self, stream: Stream, link: ReplicaLink, cause: str, *, is_last_attempt: bool = False
    ) -> bool:
        """Leave a replica that may yet recover, but only if a better one can take the stream now.

        After the last attempt the stream fails, so any replica is better.
        """
        self._resumer.forgive_stalls(stream)
        has_attempts = stream.failures is None or stream.failures.allows_move(is_optional=cause == "slow")
        must_wait = (
            stream.mobility is Mobility.AFTER_TIMEOUT and stream.has_first_token and not is_last_attempt
        )
        is_movable = stream.is_resumable and not (must_wait or (stream.is_pinned and cause == "slow"))
        if not ((self._resumer.has_budget or is_last_attempt) and has_attempts and is_movable):
            return False
        may_recover = link.health.stalled_s and not (is_stall_lasting(link) or is_last_attempt)
        if may_recover and (self._lacks_spare_capacity or has_withheld_output(stream, link)):
            return False
        link.update_transcripts()
        failures = stream.record_cut(link, was_accepted=True)
        if link.health.stalled_s and self._attribution.is_cause_of_outage(stream, link):
            return False
        target = self._resumer.targets.choose_target(stream)
        if target is None or not (is_last_attempt or self._is_worth_moving(stream, link, target, cause)):
            return False
        link.cancel_stream(stream, may_reconnect=stream.is_awaiting_replica)
        failures.add_move(is_optional=cause == "slow")
        if link.health.stalled_s and stream.has_progress:
            failures.record_stall(link.slot_id)
        self._resumer.resume_stream(stream, cause, is_charged=True)
        return True

    def _is_worth_moving(self, stream: Stream, link: ReplicaLink, target: Target, cause: str) -> bool:
        if cause == "slow" and not (target.drawback is Drawback.NONE and self._has_spare_speed(target.link)):
            return False
        if is_stall_lasting(link):
            return True
        if not has_spare_capacity(target.link, stream):
            self._lacks_spare_capacity = True
            return False
        return target.drawback is not Drawback.RESTART

    def _should_migrate(self, stream: Stream, link: ReplicaLink) -> bool:
        """Leave once slowness has cost as much as a move at its start would have.

        A move costs a cold prefill, and the output that the agent withheld before the slowdown. Later output
        does not count, or a stream would never leave a replica at half speed. But an answer stays if even the
        rest of its token limit would take less time here than the move discards.
        """
        token_count = stream.request.prompt_token_count + stream.token_count
        health = link.health
        may_be_withheld = stream.is_served or not stream.request.is_streaming
        silent_s = link.get_silent_s(stream) if may_be_withheld else 0.0
        prefill_s, withheld_s = link.load.estimate_prefill_s(token_count), max(0.0, silent_s - health.slow_s)
        if health.accumulated_delay_s <= prefill_s + withheld_s:
            return False
        speed = link.load.relative_speed
        discarded_s = withheld_s + (silent_s - withheld_s) * speed
        token_limit = stream.request.max_tokens or self._config.limits.max_tokens
        max_remaining_s = token_limit / link.load.bounds.tokens_per_s - discarded_s
        return not withheld_s or max_remaining_s * (1 - speed) > (prefill_s + discarded_s) * speed

    def _has_spare_speed(self, link: ReplicaLink) -> bool:
        """A move from a slow replica uses only spare streams and idle prefill, so it displaces no request."""
        return link.load.relative_speed == 1 and is_idle_enough(link)
