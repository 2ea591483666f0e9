"""Collects what an agent has for one router worker, and sends it as one frame per flush."""

import asyncio
import functools
import math
import random
import time
from collections.abc import Callable, Mapping

from spotmesh.agent.answer.errors import MAX_REPLY_BYTES, ReplyTooLargeError
from spotmesh.agent.engine import OutputSource
from spotmesh.agent.streams.fragment_queue import Backlog
from spotmesh.protocol.frames import (
    STATUS_INTERVAL_S,
    AgentFrame,
    Attached,
    Finish,
    Response,
    StreamMessage,
    encode_entries,
    format_chunk,
)
from spotmesh.protocol.load import Status

MIN_STATUS_INTERVAL_S = 0.05
MAX_SHARED_FRAME_BYTES = 1 << 20
"""A stream whose output does not fit into a frame of this size goes through the backlog."""


@functools.cache
def _get_flush_phase_s() -> float:
    """Differs between processes, so that a worker's frames do not all arrive together."""
    return random.uniform(0, 1000)


def _get_message_size(message: StreamMessage) -> int:
    if isinstance(message, Finish):
        return len(message.end) + len(message.last_output)
    if isinstance(message, Attached):
        return len(message.output) + len(message.transcript)
    return len(message.body) if isinstance(message, Response) else 0


class Outbox:
    def __init__(
        self,
        send: Callable[[AgentFrame], None],
        build_status: Callable[[], Status | None],
        fail_stream: Callable[[int, Exception], None] = lambda stream_id, error: None,
    ) -> None:
        self.accepts_fragments = False
        self.backlog = Backlog()
        self._fail_stream = fail_stream
        self._is_closed = self._is_paused = self._is_fragment_scheduled = False
        self.flush_interval_s = 0.0
        self.sources: dict[int, OutputSource] = {}
        """The streams that have output for the next flush."""
        self.flush_handle: asyncio.Handle | None = None
        self._send = send
        self._build_status = build_status
        self._loop = asyncio.get_running_loop()
        self._urgent_sources: dict[int, OutputSource | None] = {}
        self._messages: list[StreamMessage] = []
        self._is_urgent_frame_scheduled = False
        self._status_sent_at = 0.0
        self._flush_due_at = math.inf
        """Of the flush that is scheduled, or was scheduled last."""

    def add_output(self, stream_id: int, source: OutputSource) -> None:
        self.sources[stream_id] = source
        if self.flush_handle is None:
            self.schedule_flush()

    def add_urgent_output(self, stream_id: int, source: OutputSource | None) -> None:
        """Send it at once, in a frame of its own, so that the other streams' batches stay whole.

        Without a source, an empty output tells the worker of a first token that is withheld.
        """
        self._urgent_sources[stream_id] = source or self._urgent_sources.get(stream_id)
        self.schedule_status()

    def add_message(self, message: StreamMessage, *, is_urgent: bool = False) -> None:
        self._messages.append(message)
        if is_urgent:
            if self.flush_handle is not None:
                self.flush_handle.cancel()
            self._status_sent_at = 0.0
            self.flush_handle = self._loop.call_soon(self.flush)
        elif self.flush_handle is None:
            self.schedule_flush()

    def send_messages(self, messages: list[StreamMessage]) -> None:
        """Send them now, so that they precede all later output of their stream."""
        self._send_frame({}, messages, None, is_urgent=True)

    def discard_stream(self, stream_id: int) -> None:
        self.sources.pop(stream_id, None)
        self._urgent_sources.pop(stream_id, None)
        self.backlog.discard_stream(stream_id)
        self._messages = [message for message in self._messages if message.stream_id != stream_id]

    def schedule_status(self) -> None:
        if not self._is_urgent_frame_scheduled:
            self._is_urgent_frame_scheduled = True
            self._loop.call_soon(self._send_urgent_frame)

    def send_heartbeat_if_due(self, now: float) -> None:
        if now - self._status_sent_at >= STATUS_INTERVAL_S:
            self.schedule_status()

    def schedule_flush(self) -> None:
        now = time.monotonic()
        delay_s = self.get_flush_delay_s(now)
        self._flush_due_at, self.flush_handle = now + delay_s, self._loop.call_later(delay_s, self.flush)

    def get_flush_delay_s(self, now: float) -> float:
        """Output that has missed an instant goes at once, so that no wait for a flush adds to a stall."""
        interval_s = self.flush_interval_s
        if not interval_s or now > self._flush_due_at + interval_s:
            return 0.0
        # All outboxes of a process flush at the same instants, since a wake-up costs more than a frame.
        return -(now + _get_flush_phase_s()) % interval_s

    def set_paused(self, is_paused: bool) -> None:
        """Fragments wait while the link's write buffer is full, so that they delay no other frame."""
        self._is_paused = is_paused
        self._schedule_fragment()

    def close(self) -> None:
        """Callbacks that are already scheduled then do nothing."""
        self._is_closed = True

    def flush(self) -> None:
        if self._is_closed:
            return
        self._send_urgent_frame()
        self.flush_handle = None
        now = time.monotonic()
        status = None
        # A Status is a fifth of a frame's cost at both ends, so only every second flush of 67 ms has one.
        if now - self._status_sent_at >= MIN_STATUS_INTERVAL_S + self.flush_interval_s / 3:
            status, self._status_sent_at = self._build_status(), now
        sources, messages = self.sources, self._messages
        self.sources, self._messages = {}, []
        self._send_frame(sources, messages, status, is_urgent=False)

    def _send_urgent_frame(self) -> None:
        if self._is_urgent_frame_scheduled and not self._is_closed:
            self._is_urgent_frame_scheduled = False
            self._status_sent_at = time.monotonic()
            sources, self._urgent_sources = self._urgent_sources, {}
            self._send_frame(sources, [], self._build_status(), is_urgent=True)

    def _send_frame(
        self,
        sources: Mapping[int, OutputSource | None],
        messages: list[StreamMessage],
        status: Status | None,
        *,
        is_urgent: bool,
    ) -> None:
        stream_ids, outputs, entries = [], [], []
        queued_ids = self.backlog.queues
        free_size = MAX_SHARED_FRAME_BYTES if self.accepts_fragments else math.inf
        for stream_id, source in sources.items():
            events, entry = source.take_output() if source is not None else (b"", b"")
            output = events and format_chunk(events)
            if (size := len(output) + len(entry)) > free_size or stream_id in queued_ids:
                self._queue_frame(
                    stream_id, AgentFrame([stream_id], [output], encode_entries([entry]), [], None)
                )
            else:
                free_size -= size
                stream_ids.append(stream_id)
                outputs.append(output)
                entries.append(entry)
        shared_messages = []
        for message in messages:
            if (size := _get_message_size(message)) > free_size or message.stream_id in queued_ids:
                self._queue_frame(message.stream_id, AgentFrame([], [], b"", [message], None))
            else:
                free_size -= size
                shared_messages.append(message)
        self._send(
            AgentFrame(stream_ids, outputs, encode_entries(entries), shared_messages, status, is_urgent)
        )

    def _queue_frame(self, stream_id: int, frame: AgentFrame) -> None:
        if self.backlog.add_frame(stream_id, frame) > MAX_REPLY_BYTES:
            self._fail_stream(stream_id, ReplyTooLargeError())
        self._schedule_fragment()

    def _schedule_fragment(self) -> None:
        if self.backlog.queues and not self._is_fragment_scheduled:
            self._is_fragment_scheduled = True
            self._loop.call_soon(self._send_fragment)

    def _send_fragment(self) -> None:
        self._is_fragment_scheduled = False
        if self.backlog.queues and not (self._is_paused or self._is_closed):
            self._send(AgentFrame([], [], b"", [self.backlog.take_fragment()], None))
            self._schedule_fragment()
