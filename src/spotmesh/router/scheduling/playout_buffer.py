"""Holds the outputs that an agent sends ahead of their flushes (journal/decisions/link-playout.md)."""

import asyncio
import time
from collections.abc import Callable

from spotmesh.protocol.frames import AgentFrame, merge_outputs

TIMER_SLOT_S = 0.005
"""Buffers that are due within one slot share a timer, which costs as much as a send."""


class PlayoutClock:
    def __init__(self, get_interval_s: Callable[[], float]) -> None:
        self.get_interval_s = get_interval_s
        self._slots: dict[int, list[PlayoutBuffer]] = {}
        self._loop = asyncio.get_running_loop()

    def schedule_buffer(self, buffer: "PlayoutBuffer", due_at: float) -> None:
        """This replaces the buffer's earlier time. It is released in the middle of the slot."""
        buffer.due_at, buffer.slot = due_at, (slot := int(due_at / TIMER_SLOT_S))
        if buffers := self._slots.get(slot):
            buffers.append(buffer)
        else:
            self._slots[slot] = [buffer]
            self._loop.call_later((slot + 0.5) * TIMER_SLOT_S - time.monotonic(), self._release_slot, slot)

    def _release_slot(self, slot: int) -> None:
        now, interval_s = time.monotonic(), self.get_interval_s()
        for buffer in self._slots.pop(slot):
            if buffer.slot == slot and (held := buffer.held):
                outputs, due_at = held.pop(0), buffer.due_at + interval_s
                while held and due_at <= now + TIMER_SLOT_S:
                    outputs, due_at = merge_outputs(outputs, held.pop(0)), due_at + interval_s
                if held:
                    self.schedule_buffer(buffer, due_at)
                buffer.on_due(outputs)


class PlayoutBuffer:
    __slots__ = ("_clock", "due_at", "held", "on_due", "slot")

    def __init__(self, clock: PlayoutClock, on_due: Callable[[dict[int, bytes]], None]) -> None:
        self.held: list[dict[int, bytes]] = []
        """For each of the next flushes, the chunks by stream ID."""
        self.due_at, self.slot = 0.0, 0
        self.on_due = on_due
        self._clock = clock

    def add_frame(self, frame: AgentFrame, outputs: dict[int, bytes]) -> dict[int, bytes]:
        """Return the held chunks that are due, followed by the frame's own outputs.

        The frame's time replaces the buffer's, so a worker that is behind does not stay behind.
        """
        held, later = self.held, frame.later_outputs
        while len(held) > frame.held_count:
            outputs = merge_outputs(held.pop(len(held) - frame.held_count - 1), outputs)
        if held:
            held[: len(later)] = [*map(merge_outputs, held, later), *later[len(held) :]]
        else:
            self.held = held = later
        if held:
            self._clock.schedule_buffer(self, time.monotonic() + frame.next_flush_s)
        return outputs

    def close(self) -> None:
        """Release nothing more. The chunks remain for take_chunks()."""
        self.slot = 0
        self.on_due = lambda outputs: None  # It referred to the link, which was a reference cycle.

    def take_chunks(self, stream_id: int) -> bytes:
        return b"".join([outputs.pop(stream_id, b"") for outputs in self.held])
