"""Collects what an agent has for one router worker, and sends it as one frame per flush."""

import asyncio
import functools
import random
import time
from collections.abc import Callable

from spotmesh.protocol.frames import STATUS_INTERVAL_S, AgentFrame, Status, StreamMessage

MIN_STATUS_INTERVAL_S = 0.05


@functools.cache
def _get_flush_phase_s() -> float:
    """Differs between processes, so that a worker's frames do not all arrive together."""
    return random.uniform(0, 1000)


class Outbox:
    def __init__(self, send: Callable[[AgentFrame], None], build_status: Callable[[], Status]) -> None:
        self.flush_interval_s = 0.0
        self.chunks: dict[int, bytes] = {}
        self.flush_handle: asyncio.Handle | None = None
        self._send = send
        self._build_status = build_status
        self._loop = asyncio.get_running_loop()
        self._urgent_chunks: dict[int, bytes] = {}
        self._messages: list[StreamMessage] = []
        self._is_urgent_frame_scheduled = False
        self._status_sent_at = 0.0

    def add_urgent_chunks(self, stream_id: int, chunks: bytes) -> None:
        """Send these at once, in a frame of their own, so that the other streams' batches stay whole.

        The stream must have nothing in `chunks`.
        """
        self._urgent_chunks[stream_id] = self._urgent_chunks.get(stream_id, b"") + chunks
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
        self._send(AgentFrame(list(self.chunks), list(self.chunks.values()), self._messages, status))
        self.chunks.clear()
        self._messages = []

    def _send_urgent_frame(self) -> None:
        if self._is_urgent_frame_scheduled:
            self._is_urgent_frame_scheduled = False
            self._status_sent_at = time.monotonic()
            chunks, self._urgent_chunks = self._urgent_chunks, {}
            self._send(AgentFrame(list(chunks), list(chunks.values()), [], self._build_status()))
