"""Passes one answer from the engine to the outbox of the worker that asked for it."""

import asyncio
import contextlib
import logging
import math
import time
import traceback
from collections.abc import Callable, Iterator
from typing import Protocol

from spotmesh.agent.answer.errors import end_with_error
from spotmesh.agent.engine import OutputSource, TokenCounts
from spotmesh.agent.progress import ProgressMeter
from spotmesh.agent.streams.outbox import Outbox
from spotmesh.agent.streams.recorder import NO_OUTPUT, FinalOutput, Recorder
from spotmesh.protocol.frames import (
    CHUNK_FORMAT,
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

logger = logging.getLogger(__name__)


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

    def cancel_in_engine(self, generation: "ForwardedGeneration") -> None: ...


class ForwardedGeneration:
    """Implements spotmesh.agent.engine.Generation and ChunkSource."""

    __slots__ = (
        "_error",
        "_first_output_at",
        "_has_output",
        "_has_token",
        "_is_batched",
        "_meter",
        "_outbox",
        "_output_token_count",
        "_owner",
        "_progress",
        "_source",
        "_stream_id",
        "_table",
        "counts",
        "on_end",
        "output_size",
        "received_at",
        "recorder",
        "request",
        "transcript_size",
    )

    def __init__(self, request: Start, outbox: Outbox, meter: ProgressMeter, owner: GenerationOwner) -> None:
        self.request = request
        self.received_at = time.monotonic()
        self.counts: TokenCounts | None = None
        """Set before handle_end() if the answer is whole."""
        self.recorder: Recorder | None = None
        self.on_end: Callable[[ForwardedGeneration], None] | None = None
        self.output_size, self.transcript_size = 0, len(request.transcript)
        self._source: OutputSource = NO_OUTPUT
        self._error: Exception | None = None
        """Raised by _source, which may have lost output. No later output is taken."""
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
        """The engine has generated a token, or has output without a count."""
        return self._has_token or self._first_output_at is not None

    @property
    def is_registered(self) -> bool:
        return self._table.generations.get(self._stream_id) is self

    def start_recording(self, recorder: Recorder) -> None:
        self.recorder = self._source = recorder

    def take_chunk(self) -> tuple[bytes, bytes]:
        """This is the hot path."""
        if self._error is not None:
            return b"", b""
        try:
            events, entry = self._source.take_output()
        except Exception as error:
            # The engine may be in the middle of a call, which a cancel must not interrupt.
            self._error = error
            asyncio.get_running_loop().call_soon(self.fail, error)
            return b"", b""
        chunk = events and CHUNK_FORMAT % (len(events), events)
        self.output_size += len(chunk)
        self.transcript_size += len(entry)
        return chunk, entry

    @contextlib.contextmanager
    def isolate_errors(self) -> Iterator[None]:
        """End only this stream on an unexpected exception, instead of the caller's batch, link or agent."""
        try:
            yield
        except Exception as error:
            self.fail(error)

    def fail(self, error: Exception) -> None:
        """Tell the worker even after the end, whose message may be what failed. It ignores a second one."""
        self._log_error(error)
        try:
            try:
                if self.is_registered:
                    self._owner.cancel_in_engine(self)
            finally:
                end_with_error(self, error)
        except Exception as further_error:
            self._log_error(further_error)

    def _log_error(self, error: Exception) -> None:
        """The exception's message is omitted, because it may quote a prompt."""
        stack = "".join(traceback.format_tb(error.__traceback__))
        fields = {"request_id": self.request.request_id, "exception": stack}
        logger.error("a stream failed with %s", type(error).__name__, extra=fields)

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
            if token_count:
                self._output_token_count = progress.token_count
            if (recorder := self.recorder) is None:
                self._source = source
            else:
                recorder.source = source
        if not self._is_batched:
            self._record_early_tokens(token_count, has_output=source is not None)
        elif source is not None:
            outbox = self._outbox
            if self._stream_id in outbox.ramping_ids:
                outbox.add_output(self._stream_id, self)
                return
            outbox.sources[self._stream_id] = self
            if outbox.flush_handle is None:
                outbox.schedule_flush()

    def _record_early_tokens(self, token_count: int, *, has_output: bool) -> None:
        """The first token and the first output are urgent, and so is the second if it just missed a flush.

        Waiting for the next one would make the stream's first gap longer than the flush interval.
        """
        now, outbox = time.monotonic(), self._outbox
        if token_count and not self._has_token:
            self._has_token = True
            self._meter.record_first_token(self, now)
            self._owner.handle_first_token(self, now)
            outbox.add_urgent_output(self._stream_id, self)
        if not has_output:
            return
        if self._has_token and not self._has_output and self.request.is_streaming:
            self._has_output = True
            self._owner.handle_first_output(self)
        if self._first_output_at is None or self._progress.token_count == token_count:
            self._first_output_at = now
            outbox.add_urgent_output(self._stream_id, self)
        else:
            self._is_batched = True
            gap_s = now + outbox.get_flush_delay_s(now) - self._first_output_at
            outbox.start_playout(self._stream_id)
            is_urgent = 0 < outbox.flush_interval_s < gap_s
            (outbox.add_urgent_output if is_urgent else outbox.add_output)(self._stream_id, self)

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

    def expect_silence(self, token_limit: float = math.inf) -> None:
        self._meter.expect_silence(self, token_limit * self.request.workload.stream_count)

    def report_stall(self, duration_s: float) -> None:
        self._add_message(Stall(self._stream_id, duration_s), is_urgent=True)

    def seal(self, *, may_resume: bool = False, needs_replay: bool = False) -> None:
        message = MarkNonResumable(self._stream_id, may_resume, needs_replay)
        if self.recorder is not None:
            self.recorder.record_seal(message)
        self._add_message(message, is_urgent=True)

    def finish(
        self, end: bytes, counts: TokenCounts, last_events: bytes = b"", usage: TokenUsage | None = None
    ) -> None:
        self._meter.record_reply(self)
        output_size = self._close_source()
        if self._error is not None:
            end_with_error(self, self._error)
            return
        self.counts, last_output = counts, last_events and format_chunk(last_events)
        message = Finish(self._stream_id, end, *counts, last_output, usage, output_size)
        if self.recorder is not None:
            self.recorder.record_finish(message)
        self._owner.handle_end(self)
        self._add_message(message)

    def _close_source(self) -> int:
        """Return the final output_size, which includes the output that no flush has taken yet."""
        try:
            events, entry = self._source.take_output()
        except Exception as error:
            self._log_error(error)
            self._error = error
            return 0
        self._source = FinalOutput((events, entry))
        output_size = self.output_size + len(events and format_chunk(events))
        if events:
            self._outbox.add_output(self._stream_id, self)
        return output_size

    def respond(self, status: int, body: bytes) -> None:
        self._meter.record_reply(self)
        try:
            if self.is_registered:
                self._owner.handle_end(self)
        finally:
            self._add_message(Response(self._stream_id, status, body))

    def cut(self, cause: CutCause, message: str = "") -> None:
        self._owner.handle_end(self)
        withheld_count = self._progress.token_count - self._output_token_count
        self._add_message(Cut(self._stream_id, cause, message, withheld_count), is_urgent=True)

    def _add_message(self, message: StreamMessage, *, is_urgent: bool = False) -> None:
        self._outbox.add_message(message, is_urgent=is_urgent)


class NonStreamingGeneration(ForwardedGeneration):
    """Forwards the transcript once per NON_STREAMING_INTERVAL_S, and before a cut."""

    __slots__ = ("_forward_at", "_latest_source")

    def __init__(self, request: Start, outbox: Outbox, meter: ProgressMeter, owner: GenerationOwner) -> None:
        super().__init__(request, outbox, meter, owner)
        self._latest_source: OutputSource | None = None
        self._forward_at = 0.0

    def record_tokens(self, token_count: int, source: OutputSource | None) -> None:
        self._latest_source = source or self._latest_source
        output_count = (
            self._output_token_count if source is None else self._progress.token_count + token_count
        )
        if (now := time.monotonic()) < self._forward_at:
            super().record_tokens(token_count, None)
        else:
            # All generations forward at the same instants, so that they share frames.
            self._forward_at = now + -now % NON_STREAMING_INTERVAL_S
            super().record_tokens(token_count, self._latest_source)
        self._output_token_count = output_count

    def cut(self, cause: CutCause, message: str = "") -> None:
        if self._latest_source is not None:
            self._source = self._latest_source
            self._outbox.add_output(self._stream_id, self)
        super().cut(cause, message)
