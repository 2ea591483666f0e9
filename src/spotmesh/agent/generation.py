"""Passes one answer from the engine to the outbox of the worker that asked for it."""

import time
from collections.abc import Callable, Sequence
from typing import Literal

from spotmesh.agent.outbox import Outbox
from spotmesh.agent.progress import ProgressMeter
from spotmesh.protocol.frames import Cut, Event, Finish, Response, Start, StreamMessage, TokenSurplus

NON_STREAMING_INTERVAL_S = 0.5
"""The router needs a non-streaming answer's chunks only to detect a stall and to resume."""


class ForwardedGeneration:
    __slots__ = ("_first_output_at", "_is_batched", "_meter", "_on_end", "_outbox", "_stream_id", "request")

    def __init__(
        self,
        request: Start,
        outbox: Outbox,
        meter: ProgressMeter,
        on_end: Callable[["ForwardedGeneration"], None],
    ) -> None:
        self.request = request
        self._stream_id = request.stream_id
        self._outbox = outbox
        self._meter = meter
        self._on_end = on_end
        self._first_output_at: float | None = None
        self._is_batched = False

    def add_chunks(self, chunks: bytes, token_count: int) -> None:
        self._meter.token_count += token_count
        outbox = self._outbox
        if self._is_batched or self._begin_batching():
            pending = outbox.chunks
            pending[self._stream_id] = pending.get(self._stream_id, b"") + chunks
            if outbox.flush_handle is None:
                outbox.schedule_flush()
        else:
            outbox.add_urgent_chunks(self._stream_id, chunks)

    def _begin_batching(self) -> bool:
        """Return False for the first chunks, and for the second if they just missed a flush.

        Waiting for the next one would make the stream's first gap longer than the flush interval.
        """
        now, outbox = time.monotonic(), self._outbox
        if self._first_output_at is None:
            self._first_output_at = now
            self._meter.record_first_token(self, now)
            return False
        self._is_batched = True
        gap_s = now + outbox.get_flush_delay_s(now) - self._first_output_at
        return gap_s <= outbox.flush_interval_s or not outbox.flush_interval_s

    def add_token_surplus(self, token_count: int) -> None:
        self._add_message(TokenSurplus(self._stream_id, token_count))

    def add_event(self, payload: bytes) -> None:
        # Events are not tokens, so this answer no longer says anything about the engine's speed.
        now = time.monotonic()
        self._meter.record_end(self, now)
        self._add_message(Event(self._stream_id, payload), is_urgent=self._first_output_at is None)
        self._first_output_at = self._first_output_at or now

    def finish(
        self,
        finish_reason: str,
        prompt_tokens: int,
        completion_tokens: int,
        marker_events: Sequence[bytes] = (),
    ) -> None:
        self._on_end(self)
        self._add_message(
            Finish(self._stream_id, finish_reason, prompt_tokens, completion_tokens, tuple(marker_events))
        )

    def respond(self, status: int, body: bytes) -> None:
        self._on_end(self)
        self._add_message(Response(self._stream_id, status, body))

    def cut(self, cause: Literal["handover", "engine_failure", "not_resumable"]) -> None:
        self._on_end(self)
        self._add_message(Cut(self._stream_id, cause), is_urgent=True)

    def _add_message(self, message: StreamMessage, *, is_urgent: bool = False) -> None:
        self._outbox.add_message(message, is_urgent=is_urgent)


class NonStreamingGeneration(ForwardedGeneration):
    """Forwards chunks once per NON_STREAMING_INTERVAL_S, and before any message."""

    __slots__ = ("_forward_at", "_held_chunks")

    def __init__(
        self,
        request: Start,
        outbox: Outbox,
        meter: ProgressMeter,
        on_end: Callable[[ForwardedGeneration], None],
    ) -> None:
        super().__init__(request, outbox, meter, on_end)
        self._held_chunks = b""
        self._forward_at = 0.0

    def add_chunks(self, chunks: bytes, token_count: int) -> None:
        self._meter.token_count += token_count
        self._held_chunks += chunks
        if (now := time.monotonic()) >= self._forward_at:
            # All generations forward at the same instants, so that they share frames.
            self._forward_at = now + -now % NON_STREAMING_INTERVAL_S
            self._forward_chunks()

    def _forward_chunks(self) -> None:
        if self._held_chunks:
            super().add_chunks(self._held_chunks, 0)
            self._held_chunks = b""

    def _add_message(self, message: StreamMessage, *, is_urgent: bool = False) -> None:
        self._forward_chunks()
        super()._add_message(message, is_urgent=is_urgent)
