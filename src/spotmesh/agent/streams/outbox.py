"""Collects what an agent has for one router worker, and sends it in at most one frame per flush."""

import asyncio
import functools
import math
import random
import time
from collections.abc import Callable, Iterable, Iterator, Mapping

from spotmesh.agent.answer.errors import MAX_REPLY_BYTES, ReplyTooLargeError
from spotmesh.agent.streams.fragment_queue import Backlog
from spotmesh.agent.streams.playout import ChunkSource, Output, PlayoutSchedule
from spotmesh.protocol.frames import (
    STATUS_INTERVAL_S,
    AgentFrame,
    Attached,
    Finish,
    Response,
    StreamMessage,
    encode_entries,
)
from spotmesh.protocol.load import Status

MIN_STATUS_INTERVAL_S = 0.05
MAX_SHARED_FRAME_BYTES = 1 << 20
"""A stream whose output does not fit into a frame of this size goes through the backlog."""
MAX_PLAYOUT_STREAMS = 24
"""With more on one link, new streams would need a frame at nearly every flush, so no output is held."""
TIMER_TOLERANCE_S = 0.002
"""The event loop rounds times to milliseconds, so a flush may run early."""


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


def _take_outputs(sources: Mapping[int, ChunkSource]) -> Iterator[Output]:
    for stream_id, source in sources.items():
        chunk, entry = source.take_chunk()
        yield stream_id, chunk, entry, source


class Outbox:
    def __init__(
        self,
        send: Callable[[AgentFrame], None],
        build_status: Callable[[], Status | None],
        fail_stream: Callable[[int, Exception], None] = lambda stream_id, error: None,
    ) -> None:
        self.backlog = Backlog()
        self._fail_stream = fail_stream
        self._is_closed = self._is_paused = self._is_fragment_scheduled = False
        self.flush_interval_s = 0.0
        self.sources: dict[int, ChunkSource] = {}
        """The streams that have output for the next flush."""
        self.flush_handle: asyncio.Handle | None = None
        self._send = send
        self._build_status = build_status
        self._loop = asyncio.get_running_loop()
        self._urgent_sources: dict[int, ChunkSource] = {}
        self._messages: list[StreamMessage] = []
        self._is_urgent_frame_scheduled = False
        self._status_sent_at = 0.0
        self._flush_due_at = math.inf
        """Of the flush that is scheduled, or was scheduled last."""
        self._playout = PlayoutSchedule()
        self.ramping_ids = self._playout.ramping_ids
        """Their outputs must go through add_output()."""
        self._max_lead = self._lead = 0
        """What the worker allows, and what the link's number of streams makes useful."""

    def set_flush_interval(self, interval_s: float, max_playout_s: float) -> None:
        if self.flush_interval_s and (outputs := self._playout.take_all_outputs()):
            # Their flush numbers belong to the previous interval.
            self._send_frame(outputs, [], None)
        self.flush_interval_s = interval_s
        # Frames that carry a Status as often as heartbeats would cost no additional packet.
        max_lead_s = min(max_playout_s, STATUS_INTERVAL_S - interval_s) + TIMER_TOLERANCE_S
        self._max_lead = self._lead = max(0, int(max_lead_s / interval_s)) if interval_s else 0

    def start_playout(self, stream_id: int) -> None:
        """Call before a stream's first output that need not be urgent."""
        if self._lead:
            self.ramping_ids.add(stream_id)

    def add_output(self, stream_id: int, source: ChunkSource) -> None:
        # An urgent frame would overtake the schedule.
        if stream_id in self.ramping_ids and stream_id not in self._urgent_sources:
            self.sources.pop(stream_id, None)
            now = time.monotonic()
            number = self._get_flush_number(now + self.get_flush_delay_s(now))
            self._playout.add_outputs({stream_id: source}, number, self._lead)
        else:
            self.sources[stream_id] = source
        if self.flush_handle is None:
            self.schedule_flush()

    def add_urgent_output(self, stream_id: int, source: ChunkSource) -> None:
        """Send it at once, in a frame of its own, so that the other streams' batches stay whole.

        An empty output tells the worker of a first token that is withheld.
        """
        self._urgent_sources[stream_id] = source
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
        self._send_frame([], messages, None, is_urgent=True)

    def discard_stream(self, stream_id: int) -> None:
        self.sources.pop(stream_id, None)
        self._urgent_sources.pop(stream_id, None)
        self._playout.discard_stream(stream_id)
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
        self._set_flush_timer(now, self.get_flush_delay_s(now))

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

    def flush(self, *, may_skip: bool = False) -> None:
        """With may_skip, send no frame while the worker still has output for every stream's next send."""
        if self._is_closed:
            return
        if self._is_urgent_frame_scheduled:
            self._send_urgent_frame()
        self.flush_handle = None
        now, playout = time.monotonic(), self._playout
        sources, self.sources = self.sources, {}
        self._lead = self._max_lead if len(sources) <= MAX_PLAYOUT_STREAMS else 0
        number = self._get_flush_number(now)
        if not self._lead and playout.is_idle(number):
            self._send_frame(_take_outputs(sources), self._take_messages(), self._take_due_status(now))
            return
        playout.add_outputs(sources, number, self._lead)
        next_flush_s = (number + 1) * self.flush_interval_s - _get_flush_phase_s() - now
        if self.backlog.queues or playout.size > MAX_SHARED_FRAME_BYTES / 2:
            self._send_frame(playout.take_all_outputs(), self._take_messages(), self._take_due_status(now))
        elif may_skip and playout.can_skip_flush(number):
            self._set_flush_timer(now, next_flush_s)
        else:
            frame = self._build_frame((), self._take_messages(), self._take_due_status(now))
            playout.fill_frame(frame, number)
            frame.next_flush_s = next_flush_s
            self._send(frame)

    def _set_flush_timer(self, now: float, delay_s: float) -> None:
        self._flush_due_at = now + delay_s
        self.flush_handle = self._loop.call_later(delay_s, self._flush_if_needed)

    def _flush_if_needed(self) -> None:
        self.flush(may_skip=True)

    def _get_flush_number(self, now: float) -> int:
        """Return that of the latest instant, or 0 without an interval."""
        interval_s = self.flush_interval_s
        return int((now + _get_flush_phase_s() + TIMER_TOLERANCE_S) / interval_s) if interval_s else 0

    def _take_messages(self) -> list[StreamMessage]:
        messages, self._messages = self._messages, []
        return messages

    def _take_due_status(self, now: float) -> Status | None:
        # A Status is a fifth of a frame's cost at both ends, so only every second flush of 67 ms has one.
        if now - self._status_sent_at >= MIN_STATUS_INTERVAL_S + self.flush_interval_s / 3:
            self._status_sent_at = now
            return self._build_status()
        return None

    def _send_urgent_frame(self) -> None:
        if self._is_urgent_frame_scheduled and not self._is_closed:
            self._is_urgent_frame_scheduled = False
            self._status_sent_at = time.monotonic()
            sources, self._urgent_sources = self._urgent_sources, {}
            self._send_frame(_take_outputs(sources), [], self._build_status(), is_urgent=True)

    def _send_frame(
        self,
        stream_outputs: Iterable[Output],
        messages: list[StreamMessage],
        status: Status | None,
        *,
        is_urgent: bool = False,
    ) -> None:
        frame = self._build_frame(stream_outputs, messages, status)
        frame.is_urgent = is_urgent
        self._send(frame)

    def _build_frame(
        self, stream_outputs: Iterable[Output], messages: list[StreamMessage], status: Status | None
    ) -> AgentFrame:
        """What does not fit goes to the backlog."""
        stream_ids, outputs, entries, output_sizes, transcript_sizes = [], [], [], [], []
        queued_ids = self.backlog.queues
        free_size = MAX_SHARED_FRAME_BYTES
        for stream_id, output, entry, source in stream_outputs:
            if (size := len(output) + len(entry)) > free_size or stream_id in queued_ids:
                frame = AgentFrame([stream_id], [output], encode_entries([entry]), [], None)
                frame.output_sizes, frame.transcript_sizes = [source.output_size], [source.transcript_size]
                self._queue_frame(stream_id, frame)
            else:
                free_size -= size
                stream_ids.append(stream_id)
                outputs.append(output)
                entries.append(entry)
                output_sizes.append(source.output_size)
                transcript_sizes.append(source.transcript_size)
        shared_messages = []
        for message in messages:
            if (size := _get_message_size(message)) > free_size or message.stream_id in queued_ids:
                self._queue_frame(message.stream_id, AgentFrame([], [], b"", [message], None))
            else:
                free_size -= size
                shared_messages.append(message)
        frame = AgentFrame(stream_ids, outputs, encode_entries(entries), shared_messages, status)
        frame.output_sizes, frame.transcript_sizes = output_sizes, transcript_sizes
        return frame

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
