"""Keeps answers in memory, so that another worker can deliver the rest of one after its router has failed."""

import asyncio
import itertools
import math
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

from spotmesh.agent.engine import Engine
from spotmesh.agent.streams.endings import Endings
from spotmesh.agent.streams.generation import ForwardedGeneration, StreamTable
from spotmesh.agent.streams.outbox import Outbox
from spotmesh.agent.streams.recorder import Recorder, create_recorder
from spotmesh.protocol.frames import (
    RECONNECT_GRACE_S,
    RETENTION_S,
    Abandon,
    Abandoned,
    Attach,
    Cut,
    Detach,
    Start,
)
from spotmesh.protocol.usage import count_transcript_usage

CURSOR_DELIVERY_S = 1.5
"""A round trip to the client, and the time in which a router notices that its connection has closed."""
DRAIN_RETENTION_S = 30.0
"""A drain is billed, so it waits only for the ledger's commit timeout and a few reconnects."""
MAX_RETAINED_BYTES = 256 << 20
ANSWER_OVERHEAD_BYTES = 1024
SWEEP_INTERVAL_S = 1.0
"""Deadlines and the memory cap apply at this granularity."""


@dataclass(eq=False, slots=True)
class _Answer:
    recorder: Recorder
    generation: ForwardedGeneration | None
    """None once the answer is finished."""
    outbox: Outbox
    stream_id: int
    attach_number: int = 0
    is_delivered: bool = False
    """A worker may have received its Finish."""
    is_replayable: bool = True
    busy_deadline: float = math.inf
    """It applies while the replica is busy, unless stopping would lose the answer."""
    deadline: float = math.inf
    charged_size: int = 0
    has_owner: bool = True
    """A worker has the stream, and will record and charge the output that it gets."""
    sent_size: int = 0
    """The bytes of transcript that went to earlier owners."""
    settled_size: int = 0
    """The part of sent_size that they record and charge. A lost worker does neither."""
    is_settled: bool = False
    """An earlier owner has had the Finish."""

    @property
    def survives_stop(self) -> bool:
        """Its client can have it continued, or started again, on another replica."""
        is_streaming = self.generation is not None and self.generation.request.is_streaming
        return self.recorder.is_continuable or not is_streaming

    def may_lack_cursor(self, now: float) -> bool:
        """A client that closes before it has read this answer's cursor cannot cancel it.

        An application that has paused in a stream may read a resume's cursor at any later time.
        """
        if self.generation is None or self.attach_number:
            return False
        if self.generation.request.is_resume and self.generation.request.is_streaming:
            return self.survives_stop
        return now - self.generation.received_at < CURSOR_DELIVERY_S


class AnswerStore:
    """Implements StreamTable for the generations that have no worker."""

    def __init__(
        self,
        engine: Engine,
        is_busy: Callable[[], bool],
        get_time: Callable[[], float],
        max_bytes: int = MAX_RETAINED_BYTES,
    ) -> None:
        self.generations: dict[int, ForwardedGeneration] = {}
        self.size = 0
        """Exact for finished answers. For the others, as of the last sweep."""
        self.finished_at = -math.inf
        self._outbox: Outbox | None = None
        self._engine = engine
        self._is_busy = is_busy
        self._get_time = get_time
        self._max_bytes = max_bytes
        self._running: dict[bytes, _Answer] = {}
        self._finished: OrderedDict[bytes, _Answer] = OrderedDict()
        """In order of expiry."""
        self._endings = Endings()
        self._stream_ids = itertools.count(1)
        self._is_sweep_scheduled = False

    def __len__(self) -> int:
        return len(self._running) + len(self._finished)

    @property
    def outbox(self) -> Outbox:
        """Its flushes record the output, and discard the frames."""
        if self._outbox is None:
            self._outbox = Outbox(lambda frame: None, lambda: None)
            self._outbox.flush_interval_s = SWEEP_INTERVAL_S
        return self._outbox

    @property
    def delays_drain(self) -> bool:
        return len(self) > 0 and self._get_time() < self.finished_at + DRAIN_RETENTION_S

    def add_answer(self, generation: ForwardedGeneration, outbox: Outbox, cluster_token: bytes) -> None:
        """Call before the engine starts a generation whose request has a handle."""
        request = generation.request
        generation.start_recording(recorder := create_recorder(request, cluster_token))
        generation.on_end = self._handle_end
        self._running[request.handle] = _Answer(recorder, generation, outbox, request.stream_id)
        self._schedule_sweep()

    def attach_answer(self, attach: Attach, table: StreamTable) -> None:
        answer = self._running.get(attach.handle) or self._finished.get(attach.handle)
        if answer is not None and attach.attach_number <= answer.attach_number:
            table.outbox.add_message(Cut(attach.stream_id, "superseded"), is_urgent=True)
        elif answer is None or not (answer.is_replayable and answer.recorder.has_offset(attach.offset)):
            if answer is not None and not answer.is_replayable:
                self._stop_generation(answer)
                answer = None
            cause = self._endings.take_cause(attach, self._get_time()) if answer is None else "expired"
            table.outbox.add_message(Cut(attach.stream_id, cause), is_urgent=True)
        else:
            if answer.has_owner:
                answer.sent_size = answer.settled_size = len(answer.recorder.get_transcript())
                answer.is_settled |= answer.generation is None
            previous_outbox, previous_id, answer.has_owner = answer.outbox, answer.stream_id, True
            self._move_answer(answer, table, attach.stream_id)
            previous_outbox.add_message(Cut(previous_id, "superseded"), is_urgent=True)
            answer.attach_number = attach.attach_number
            attached, messages = answer.recorder.build_replay(attach.stream_id, attach.offset)
            if (generation := answer.generation) is None:
                answer.is_delivered = True
            else:
                answer.busy_deadline = answer.deadline = math.inf
                generation.output_size = len(attached.output)
                generation.transcript_size = len(attached.transcript)
            attached.unsettled_size = max(0, len(attached.transcript) - answer.settled_size)
            attached.is_settled = answer.is_settled
            table.outbox.send_messages([attached, *messages])

    def record_settlement(self, detach: Detach, outbox: Outbox) -> None:
        """The answer may have finished, or have moved to another worker, while detach was under way."""
        answer = self._running.get(detach.handle) or self._finished.get(detach.handle)
        if answer is not None and (answer.outbox, answer.stream_id) == (outbox, detach.stream_id):
            answer.has_owner, answer.settled_size = False, max(answer.settled_size, detach.settled_size)

    def count_unrecorded_usage(self, abandon: Abandon) -> Abandoned:
        """An owner may have died unnoticed, so its output counts too. A bill takes one of the two records."""
        answer = self._running.get(abandon.handle)
        if answer is None or answer.generation is None or not answer.generation.request.is_streaming:
            return Abandoned(abandon.stream_id)
        request, transcript = answer.generation.request, answer.recorder.get_transcript()
        if not answer.has_owner:
            transcript = transcript[: answer.sent_size]
        if len(transcript) <= max(answer.settled_size, request.client_transcript_size or 0):
            return Abandoned(abandon.stream_id)
        usage, client_count = count_transcript_usage(
            request.endpoint, transcript, request.client_transcript_size or 0
        )
        return Abandoned(abandon.stream_id, usage, usage.completion_tokens - client_count)

    def detach_answer(self, request: Start, *, is_worker_lost: bool) -> bool:
        """Let the generation run without a worker. Return False if no client can reconnect to it."""
        if (answer := self._running.get(request.handle)) is None or not answer.is_replayable:
            return False
        if answer.has_owner:
            answer.has_owner, answer.sent_size = False, len(answer.recorder.get_transcript())
        self._move_answer(answer, self, next(self._stream_ids))
        now = self._get_time()
        is_brief = not is_worker_lost and answer.may_lack_cursor(now)
        answer.busy_deadline = now + RECONNECT_GRACE_S
        answer.deadline = answer.busy_deadline if is_brief else now + RETENTION_S
        return True

    def abandon_answer(self, handle: bytes) -> None:
        if answer := self._running.get(handle):
            self._stop_generation(answer)
        elif answer := self._finished.pop(handle, None):
            self.size -= answer.charged_size
        self._endings.record_ending(handle, self._get_time(), "expired")

    def _stop_generation(self, answer: _Answer) -> None:
        if (generation := answer.generation) is not None:
            with generation.isolate_errors():
                self._engine.cancel(generation)
                generation.cut("superseded")

    def _discard_undelivered(self, handle: bytes, answer: _Answer) -> None:
        self.size -= answer.charged_size
        self._endings.record_ending(handle, self._get_time(), "not_retained")

    def _move_answer(self, answer: _Answer, table: StreamTable, stream_id: int) -> None:
        # The recorder keeps the output that the previous outbox has not taken.
        answer.outbox.discard_stream(answer.stream_id)
        answer.outbox, answer.stream_id = table.outbox, stream_id
        if answer.generation is not None:
            answer.generation.move_to(table, stream_id)

    def _handle_end(self, generation: ForwardedGeneration) -> None:
        answer = self._running.pop(generation.request.handle)
        answer.generation = None
        if answer.recorder.finish is None or not answer.is_replayable:
            self._discard_undelivered(generation.request.handle, answer)
            return
        answer.is_delivered = answer.outbox is not self._outbox
        self.finished_at = self._get_time()
        answer.deadline = self.finished_at + RETENTION_S
        self._finished[generation.request.handle] = answer
        self._update_size(answer)
        self._evict_finished_answers(self.finished_at)

    def _update_size(self, answer: _Answer) -> None:
        size = answer.recorder.measure_size() + ANSWER_OVERHEAD_BYTES
        self.size += size - answer.charged_size
        answer.charged_size = size

    def _evict_finished_answers(self, now: float) -> None:
        finished = self._finished
        while finished and next(iter(finished.values())).deadline <= now:
            handle, answer = finished.popitem(last=False)
            if answer.is_delivered:
                self.size -= answer.charged_size
            else:
                self._discard_undelivered(handle, answer)
        while finished and self.size > self._max_bytes:
            self._discard_undelivered(*finished.popitem(last=False))

    def _schedule_sweep(self) -> None:
        if not self._is_sweep_scheduled and len(self):
            self._is_sweep_scheduled = True
            asyncio.get_running_loop().call_later(SWEEP_INTERVAL_S, self._sweep_answers)

    def _sweep_answers(self) -> None:
        now = self._get_time()
        for answer in list(self._running.values()):
            assert answer.generation is not None
            with answer.generation.isolate_errors():
                if not answer.is_replayable:
                    answer.recorder.clear()
                self._update_size(answer)
            must_yield = answer.busy_deadline <= now and self._is_busy() and answer.survives_stop
            if answer.deadline <= now or must_yield:
                self._stop_generation(answer)
        self._evict_finished_answers(now)
        if self.size > self._max_bytes:
            self._clear_largest_answers()
        self._is_sweep_scheduled = False
        self._schedule_sweep()

    def _clear_largest_answers(self) -> None:
        """They go on generating, and a client that reconnects continues from its own text, if it can."""
        answers = self._running.values()
        for answer in sorted(answers, key=lambda answer: (not answer.survives_stop, -answer.charged_size)):
            if self.size <= self._max_bytes:
                return
            answer.is_replayable = False
            answer.recorder.clear()
            self._update_size(answer)
