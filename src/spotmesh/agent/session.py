"""One router worker's streams on a replica, and the load reports that the worker gets."""

import asyncio
import itertools
import logging
import time
from collections.abc import Callable

from spotmesh.agent.replica import Replica
from spotmesh.agent.streams.generation import ForwardedGeneration, NonStreamingGeneration
from spotmesh.agent.streams.outbox import Outbox
from spotmesh.protocol.bounds import BATCH_S
from spotmesh.protocol.frames import AgentFrame, Attach, Cut, Start
from spotmesh.protocol.load import Status, Warm
from spotmesh.protocol.openai import parse_segments

WARM_REQUEST_ID = "warm"

logger = logging.getLogger(__name__)


def _parse_prompt(request: Start) -> bytes:
    """Return what the prefix index should hold."""
    # A predicted hit changes admission, so the index must not match another cache group's prompts either.
    group_id = request.workload.get_cache_group_id()
    scope = group_id.to_bytes(8) if group_id else b""
    try:
        return b"".join([scope, *parse_segments(request.endpoint, request.body)])
    except Exception as error:
        # The prompt only predicts cache hits. If the body is invalid, the engine's adapter rejects it.
        logger.warning(
            "cannot index a prompt (%s)", type(error).__name__, extra={"request_id": request.request_id}
        )
        return b""


class WorkerSession:
    """Implements GenerationOwner."""

    def __init__(
        self, replica: Replica, send: Callable[[AgentFrame], None], cluster_token: bytes = b""
    ) -> None:
        self.outbox = Outbox(send, self._take_status, self.fail_stream)
        self.generations: dict[int, ForwardedGeneration] = {}
        self._replica = replica
        self._cluster_token = cluster_token
        self._account = replica.capacity.open_account()
        self._warm_outbox = Outbox(lambda frame: None, self._build_status)
        self._warm_stream_ids = itertools.count(-1, -1)
        self._last_stream_id = 0
        self._has_sent_status = False
        replica.sessions.append(self)
        self.outbox.schedule_status()

    def start_stream(self, request: Start) -> None:
        replica, workload = self._replica, request.workload
        self.cancel_stream(request.stream_id)
        self._last_stream_id = request.stream_id
        self._account.add_workload(workload)
        if replica.has_handed_over or not replica.is_engine_ready:
            self.outbox.add_message(Cut(request.stream_id, "handover"), is_urgent=True)
        elif not self._start_generation(request, self.outbox):
            replica.start_counts["rejected"] += 1
            self.outbox.add_message(Cut(request.stream_id, "rejected"), is_urgent=True)
        else:
            replica.start_counts["resumed" if request.is_resume else "new"] += 1
            # If a resumed request takes this machine down too, the worker must know that it had arrived.
            # Otherwise the next tokens carry the report, unless the worker's estimate must be corrected now.
            is_long = workload.charged_token_count > BATCH_S * replica.capacity.prefill.tokens_per_s
            if request.is_resume or is_long or len(self.generations) == 1:
                self.outbox.schedule_status()

    def warm_cache(self, warm: Warm) -> None:
        """Run the request up to its first token, and discard that."""
        replica = self._replica
        self._account.add_workload(warm.workload)
        request = Start(
            stream_id=next(self._warm_stream_ids),
            request_id=WARM_REQUEST_ID,
            endpoint=warm.endpoint,
            body=warm.body,
            workload=warm.workload,
            completion_id=WARM_REQUEST_ID,
            created=0,
        )
        if replica.state == "ready" and self._start_generation(request, self._warm_outbox):
            replica.start_counts["warmed"] += 1

    def cancel_stream(self, stream_id: int) -> None:
        self.outbox.backlog.discard_stream(stream_id)
        if generation := self.generations.get(stream_id):
            self._replica.engine.cancel(generation)
            self.handle_end(generation)

    def attach_stream(self, attach: Attach) -> None:
        self._last_stream_id = attach.stream_id
        self._replica.answers.attach_answer(attach, self)

    def detach_stream(self, stream_id: int, *, is_worker_lost: bool) -> None:
        generation, answers = self.generations.get(stream_id), self._replica.answers
        if not (generation and answers.detach_answer(generation.request, is_worker_lost=is_worker_lost)):
            self.cancel_stream(stream_id)

    def fail_stream(self, stream_id: int, error: Exception) -> None:
        if generation := self.generations.get(stream_id):
            generation.fail(error)

    def fail_message(self, stream_id: int, error: Exception) -> None:
        """End the stream of a worker's message that raised, whether or not it has a generation."""
        if stream_id in self.generations:
            self.fail_stream(stream_id, error)
        else:
            logger.error("a worker's message failed with %s", type(error).__name__)
            self.outbox.add_message(Cut(stream_id, "unavailable"), is_urgent=True)

    def cancel_in_engine(self, generation: ForwardedGeneration) -> None:
        self._replica.engine.cancel(generation)

    def close(self) -> None:
        if any(stream_id >= 0 for stream_id in self.generations):
            self._replica.streams_lost_at = time.monotonic()
        for stream_id, generation in list(self.generations.items()):
            with generation.isolate_errors():
                self.detach_stream(stream_id, is_worker_lost=True)
        self.outbox.close()
        self._warm_outbox.close()
        self._replica.sessions.remove(self)
        self._replica.capacity.close_account(self._account)

    def handle_first_token(self, generation: ForwardedGeneration, now: float) -> None:
        self._replica.capacity.record_first_token(generation, now)
        self._replica.schedule_starts(now)
        if generation.request.workload.kind == "warm":
            # The engine is in the middle of a call, which a cancel must not interrupt.
            asyncio.get_running_loop().call_soon(self._end_warming, generation)

    def handle_first_output(self, generation: ForwardedGeneration) -> None:
        self._replica.capacity.record_first_output(generation)

    def handle_end(self, generation: ForwardedGeneration) -> None:
        replica, now = self._replica, time.monotonic()
        previous_wait_s, previous_count = replica.capacity.get_wait_s(now), replica.stream_count
        try:
            generation.unregister()
            if (counts := generation.counts) is not None:
                estimated_count = generation.request.workload.prompt_token_count
                replica.capacity.record_usage(generation, counts.prompt_tokens, counts.cached_tokens)
                replica.capacity.memory.record_answer(
                    estimated_count, counts.prompt_tokens, counts.completion_tokens
                )
        finally:
            replica.capacity.release_stream(generation, now)
            replica.meter.record_end(generation, now)
            replica.schedule_starts(now)
        # A client may send its next request at once, to any worker, which must not take the replica for full.
        # A large replica's burst exceeds the error of an old report, a standard deviation, so it saves these.
        bounds = replica.bounds
        has_small_burst = bounds.burst_streams - bounds.rated_streams <= bounds.rated_streams**0.5
        if (has_small_burst and replica.stream_count < bounds.rated_streams <= previous_count) or (
            replica.capacity.get_wait_s(now) <= bounds.max_prefill_wait_s < previous_wait_s
        ):
            replica.schedule_statuses()

    def _start_generation(self, request: Start, outbox: Outbox) -> bool:
        replica, capacity, now = self._replica, self._replica.capacity, time.monotonic()
        generation_type = ForwardedGeneration if request.is_streaming else NonStreamingGeneration
        generation = generation_type(request, outbox, replica.meter, self)
        previous_wait_s = capacity.get_wait_s(now)
        if not replica.has_time_for(request) or not capacity.admit_stream(
            generation, request.workload, _parse_prompt(request), self._account, now
        ):
            return False
        self.generations[request.stream_id] = generation
        if request.handle:
            replica.answers.add_answer(generation, outbox, self._cluster_token)
        replica.start_queued_streams()
        if capacity.has_stream(generation) and not capacity.is_started(generation):
            # It can be cut, but is not measured until the engine has it.
            generation.record_start(now)
            replica.meter.record_end(generation, now)
        if previous_wait_s <= replica.bounds.max_prefill_wait_s < capacity.get_wait_s(now):
            # A prompt that an idle queue took may exceed every bound, so all workers must know at once.
            replica.schedule_statuses()
        return True

    def _end_warming(self, generation: ForwardedGeneration) -> None:
        if self._replica.capacity.has_stream(generation):
            with generation.isolate_errors():
                self._replica.engine.cancel(generation)
                generation.cut("handover")
        # Until they know, workers would warm the conversation on other replicas too.
        self._replica.schedule_statuses()

    def _take_status(self) -> Status:
        """The result must be sent, since each change is reported once."""
        status = self._build_status()
        status.conversation_changes = self._replica.capacity.conversations.take_changes(self._account)
        if not self._has_sent_status:
            self._has_sent_status = True
            status.slot_credential = self._replica.slot_credential
            status.checkpoint_backups = list(self._replica.checkpoint_backups.values())
        return status

    def _build_status(self) -> Status:
        replica, now = self._replica, time.monotonic()
        replica.capacity.prefill.apply_measured_rate(replica.engine.prefill_tokens_per_s)
        load = replica.capacity.report_load(self._account, now)
        monitored = replica.monitored_engine
        return Status(
            slot_id=replica.identity.slot_id,
            revision=replica.identity.revision,
            state=replica.state,
            speed=replica.meter.speed,
            remaining_s=None if replica.handover_at is None else replica.handover_at - now,
            load=load,
            last_stream_id=self._last_stream_id,
            can_resume=replica.engine.can_resume,
            resumable_typed_endpoints=monitored.resumable_typed_endpoints if monitored else [],
            max_model_len=replica.engine.max_model_len,
            rated_streams=replica.bounds.rated_streams,
            tokens_per_s=replica.tokens_per_s,
            retains_answers=True,
            counts_tokens=replica.token_counter is not None,
        )
