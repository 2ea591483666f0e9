"""Collects what an agent has for one router worker, and sends it as one frame per flush."""

import asyncio
import functools
import random
import time
from collections.abc import Callable, Mapping

from spotmesh.agent.engine import OutputSource
from spotmesh.protocol.frames import (
    STATUS_INTERVAL_S,
    AgentFrame,
    StreamMessage,
    encode_entries,
    format_chunk,
)
from spotmesh.protocol.load import Status

MIN_STATUS_INTERVAL_S = 0.05


@functools.cache
def _get_flush_phase_s() -> float:
    """Differs between processes, so that a worker's frames do not all arrive together."""
    return random.uniform(0, 1000)


def _take_outputs(sources: Mapping[int, OutputSource | None]) -> tuple[list[bytes], bytes]:
    """Return each source's events as one HTTP chunk, and their transcript entries."""
    outputs, entries = [], []
    for source in sources.values():
        events, entry = source.take_output() if source is not None else (b"", b"")
        outputs.append(events and format_chunk(events))
        entries.append(entry)
    return outputs, encode_entries(entries)


class Outbox:
    def __init__(self, send: Callable[[AgentFrame], None], build_status: Callable[[], Status]) -> None:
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

    def schedule_status(self) -> None:
        if not self._is_urgent_frame_scheduled:
            self._is_urgent_frame_scheduled = True
            self._loop.call_soon(self._send_urgent_frame)

    def send_heartbeat_if_due(self, now: float) -> None:
        if now - self._status_sent_at >= STATUS_INTERVAL_S:
            self.schedule_status()

    def schedule_flush(self) -> None:
        self.flush_handle = self._loop.call_later(self.get_flush_delay_s(time.monotonic()), self.flush)

    def get_flush_delay_s(self, now: float) -> float:
        # All outboxes of a process flush at the same instants, since a wake-up costs more than a frame.
        interval_s = self.flush_interval_s
        return -(now + _get_flush_phase_s()) % interval_s if interval_s else 0.0

    def flush(self) -> None:
        self._send_urgent_frame()
        self.flush_handle = None
        now = time.monotonic()
        status = None
        if now - self._status_sent_at >= MIN_STATUS_INTERVAL_S:
            status, self._status_sent_at = self._build_status(), now
        sources, messages = self.sources, self._messages
        self.sources, self._messages = {}, []
        self._send(AgentFrame(list(sources), *_take_outputs(sources), messages, status, is_urgent=False))

    def _send_urgent_frame(self) -> None:
        if self._is_urgent_frame_scheduled:
            self._is_urgent_frame_scheduled = False
            self._status_sent_at = time.monotonic()
            sources, self._urgent_sources = self._urgent_sources, {}
            self._send(
                AgentFrame(list(sources), *_take_outputs(sources), [], self._build_status(), is_urgent=True)
            )
