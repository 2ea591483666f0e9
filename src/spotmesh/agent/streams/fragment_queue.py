"""Frames that are too large to share a link with other streams' tokens and heartbeats. Performs no I/O."""

from collections import deque
from dataclasses import dataclass, field

import msgspec

from spotmesh.protocol.frames import AgentFrame, Fragment

FRAGMENT_BYTES = 256 << 10


@dataclass(slots=True)
class _Queue:
    frames: deque[memoryview] = field(default_factory=deque)
    byte_count: int = 0


class Backlog:
    """Keeps each stream's frames in order, and takes fragments from the streams in turn."""

    def __init__(self) -> None:
        self.queues: dict[int, _Queue] = {}

    def add_frame(self, stream_id: int, frame: AgentFrame) -> int:
        """Return the number of the stream's bytes that were already queued."""
        queue, data = self.queues.setdefault(stream_id, _Queue()), msgspec.msgpack.encode(frame)
        queue.frames.append(memoryview(data))
        queue.byte_count += len(data)
        return queue.byte_count - len(data)

    def take_fragment(self) -> Fragment:
        stream_id = next(iter(self.queues))
        queue = self.queues.pop(stream_id)
        frame = queue.frames.popleft()
        data, remainder = bytes(frame[:FRAGMENT_BYTES]), frame[FRAGMENT_BYTES:]
        queue.byte_count -= len(data)
        if remainder:
            queue.frames.appendleft(remainder)
        if queue.frames:
            self.queues[stream_id] = queue
        return Fragment(stream_id, data, is_last=not remainder)

    def discard_stream(self, stream_id: int) -> None:
        self.queues.pop(stream_id, None)
