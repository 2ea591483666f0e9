"""Passes one answer from the engine to the outbox of the worker that asked for it."""

import time
from collections.abc import Callable
from typing import Protocol

from spotmesh.agent.engine import OutputSource, TokenCounts
from spotmesh.agent.progress import ProgressMeter
from spotmesh.agent.streams.outbox import Outbox
from spotmesh.agent.streams.recorder import Recorder
from spotmesh.protocol.frames import (
    Cut,
    CutCause,
    Finish,
    MarkNonResumable,
    PromptDetails,
    Response,
    Stall,
    Start,
    StreamMessage,
    format_chunk,
)
from spotmesh.protocol.usage import TokenUsage

NON_STREAMING_INTERVAL_S = 0.5
"""The router needs a non-streaming answer's transcript only to resume."""


class StreamTable(Protocol):
    """Where a generation is registered, and where its output goes."""

    generations: dict[int, "ForwardedGeneration"]

    @property
    def outbox(self) -> Outbox: ...


class GenerationOwner(StreamTable, Protocol):
    """The table in which a generation starts. It keeps the accounts, also after a move to another table."""

    def handle_first_token(self, generation: "ForwardedGeneration", now: float) -> None: ...

    def handle_first_output(self, generation: "ForwardedGeneration") -> None:
        """A token is on its way to the client. Never called for a non-streaming request."""

    def handle_end(self, generation: "ForwardedGeneration") -> None:
        """Must call generation.unregister()."""


class ForwardedGeneration:
    """Implements spotmesh.agent.engine.Generation."""

    __slots__ = (
        "_first_output_at",
        "_has_output",
        "_has_token",
        "_is_batched",
        "_meter",
        "_outbox",
        "_output_token_count",
        "_owner",
        "_progress",
        "_stream_id",
        "_table",
        "counts",
        "on_end",
        "received_at",
        "recorder",
        "request",
    )

    def __init__(self, request: Start, outbox: Outbox, meter: ProgressMeter, owner: GenerationOwner) -> None:
        self.request = request
        self.received_at = time.monotonic()
        self.counts: TokenCounts | None = None
        """Set before handle_end() if the answer is whole."""
        self.recorder: Recorder | None = None
        self.on_end: Callable[[ForwardedGeneration], None] | None = None
        self._table: StreamTable = owner
        self._stream_id = request.stream_id
        self._outbox = outbox
        self._meter = meter
        self._owner = owner
        self._has_token = self._has_output = False
        self._first_output_at: float | None = None
        self._is_batched = False
        self._output_token_count = 0

    @property
    def flush_interval_s(self) -> float:
        return self._outbox.flush_interval_s

    @property
    def needs_single_tokens(self) -> bool:
        """Each call of record_tokens() gets a flush of its own, so that the stream gains its lead."""
        return not self._is_batched or self._stream_id in self._outbox.ramping_ids

    @property
    def has_token(self) -> bool:
        return self._has_token

    def move_to(self, table: StreamTable, stream_id: int) -> None:
        table.generations[stream_id] = self._table.generations.pop(self._stream_id)
        self._table, self._outbox = table, table.outbox
        self._stream_id = self.request.stream_id = stream_id

    def unregister(self) -> None:
        del self._table.generations[self._stream_id]
        if self.on_end is not None:
            self.on_end(self)

    def record_start(self, now: float, max_prompt_tokens: int = 0) -> None:
        """Call before the engine starts it."""
        token_count = max(max_prompt_tokens, self.request.workload.prompt_token_count)
        self._progress = self._meter.record_start(self, token_count, now)

    def record_tokens(self, token_count: int, source: OutputSource | None) -> None:
        progress = self._progress
        progress.token_count += token_count
        progress.event_token_count = token_count
        if source is not None:
            self._output_token_count = progress.token_count
            if (recorder := self.recorder) is not None:
                recorder.source, source = source, recorder
        if not self._is_batched:
            self._record_early_tokens(token_count, source)
        elif source is not None:
            outbox = self._outbox
            if self._stream_id in outbox.ramping_ids:
                outbox.add_output(self._stream_id, source)
                return
            outbox.sources[self._stream_id] = source
            if outbox.flush_handle is None:
                outbox.schedule_flush()

    def _record_early_tokens(self, token_count: int, source: OutputSource | None) -> None:
        """The first token and the first output are urgent, and so is the second if it just missed a flush.

        Waiting for the next one would make the stream's first gap longer than the flush interval.
        """
        now, outbox = time.monotonic(), self._outbox
        if token_count and not self._has_token:
            self._has_token = True
            self._meter.record_first_token(self, now)
            self._owner.handle_first_token(self, now)
            outbox.add_urgent_output(self._stream_id, source)
        if source is None:
            return
        if self._has_token and not self._has_output and self.request.is_streaming:
            self._has_output = True
            self._owner.handle_first_output(self)
        if self._first_output_at is None or self._progress.token_count == token_count:
            self._first_output_at = now
            outbox.add_urgent_output(self._stream_id, source)
        else:
            self._is_batched = True
            gap_s = now + outbox.get_flush_delay_s(now) - self._first_output_at
            outbox.start_playout(self._stream_id)
            is_urgent = 0 < outbox.flush_interval_s < gap_s
            (outbox.add_urgent_output if is_urgent else outbox.add_output)(self._stream_id, source)

    def record_activity(self) -> None:
        self._meter.record_activity(self, time.monotonic())

    def record_work(self, read_token_count: int) -> None:
        now = time.monotonic()
        self._meter.record_work(now)
        self._meter.record_prefill_step(self, read_token_count, now)

    def save_prompt_details(self, details: bytes) -> None:
        if self.request.first_prompt_details is not None:
            # At once, because the first output is urgent and must not arrive without it.
            self._outbox.send_messages([PromptDetails(self._stream_id, details)])
        self.request.first_prompt_details = details
        if self.recorder is not None:
            self.recorder.prompt_details = details

    def allow_silence(self) -> None:
        self._progress.may_be_silent = True

    def expect_silence(self) -> None:
        self._meter.expect_silence(self)

    def report_stall(self, duration_s: float) -> None:
        self._add_message(Stall(self._stream_id, duration_s), is_urgent=True)

    def seal(self, *, may_resume: bool = False) -> None:
        message = MarkNonResumable(self._stream_id, may_resume)
        if self.recorder is not None:
            self.recorder.record_seal(message)
        self._add_message(message, is_urgent=True)

    def finish(
        self, end: bytes, counts: TokenCounts, last_events: bytes = b"", usage: TokenUsage | None = None
    ) -> None:
        self.counts = counts
        message = Finish(self._stream_id, end, *counts, last_events and format_chunk(last_events), usage)
        if self.recorder is not None:
            self.recorder.record_finish(message)
        self._owner.handle_end(self)
        self._add_message(message)

    def respond(self, status: int, body: bytes) -> None:
        self._owner.handle_end(self)
        self._add_message(Response(self._stream_id, status, body))

    def cut(self, cause: CutCause, message: str = "") -> None:
        self._owner.handle_end(self)
        withheld_count = self._progress.token_count - self._output_token_count
        self._add_message(Cut(self._stream_id, cause, message, withheld_count), is_urgent=True)

    def _add_message(self, message: StreamMessage, *, is_urgent: bool = False) -> None:
        self._outbox.add_message(message, is_urgent=is_urgent)


class NonStreamingGeneration(ForwardedGeneration):
    """Forwards the transcript once per NON_STREAMING_INTERVAL_S, and before a cut."""

    __slots__ = ("_forward_at", "_source")

    def __init__(self, request: Start, outbox: Outbox, meter: ProgressMeter, owner: GenerationOwner) -> None:
        super().__init__(request, outbox, meter, owner)
        self._source: OutputSource | None = None
        self._forward_at = 0.0

    def record_tokens(self, token_count: int, source: OutputSource | None) -> None:
        self._source = source or self._source
        output_count = (
            self._output_token_count if source is None else self._progress.token_count + token_count
        )
        if (now := time.monotonic()) < self._forward_at:
            super().record_tokens(token_count, None)
        else:
            # All generations forward at the same instants, so that they share frames.
            self._forward_at = now + -now % NON_STREAMING_INTERVAL_S
            super().record_tokens(token_count, self._source)
        self._output_token_count = output_count

    def cut(self, cause: CutCause, message: str = "") -> None:
        if self._source is not None:
            self._outbox.add_output(self._stream_id, self._source)
        super().cut(cause, message)
