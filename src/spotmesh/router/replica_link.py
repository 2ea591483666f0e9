"""A worker's link to one agent, with the worker's view of that replica's load and credit."""

import itertools
from typing import Protocol

import msgspec

from spotmesh.protocol.bounds import ReplicaBounds
from spotmesh.protocol.frames import (
    CHUNK_TERMINATOR,
    AgentFrame,
    Cancel,
    Cut,
    Event,
    Start,
    Status,
    StreamMessage,
    TokenSurplus,
    decode_chunks,
)
from spotmesh.router.directory import ReplicaEntry
from spotmesh.router.send_queue import SendQueue
from spotmesh.router.stream import Stream
from spotmesh.router.token_writer import write_chunks
from spotmesh.runtime.link import Link

NO_NOTICE = float("inf")


class LinkOwner(Protocol):
    bounds: ReplicaBounds
    send_queue: SendQueue

    def check_pause(self) -> None: ...

    def handle_link_ready(self, link: "ReplicaLink") -> None: ...

    def handle_link_closed(self, link: "ReplicaLink") -> None: ...

    def handle_cut(self, stream: Stream, link: "ReplicaLink", cause: str) -> None: ...


def estimate_prompt_tokens(stream: Stream) -> int:
    """Return the prefill that starting or resuming the stream costs."""
    return stream.request.prompt_token_count + len(stream.text) // 4


class ReplicaLink(Link[AgentFrame]):
    decoder = msgspec.msgpack.Decoder(AgentFrame)

    def __init__(self, owner: LinkOwner, entry: ReplicaEntry, round_trip_s: float) -> None:
        super().__init__()
        self.entry = entry
        self.round_trip_s = round_trip_s
        self.streams: dict[int, Stream] = {}
        self.revision = ""
        self.is_ready = False
        self.is_retiring = False
        """Outside the worker's subset: takes no new stream, and closes when it has none."""
        self.is_ejected = False
        self.speed = 1.0
        self.remaining_s = NO_NOTICE
        # Estimates: the last Status, plus the Starts that it had not counted yet.
        self.stream_count = 0
        self.prefill_wait_s = 0.0
        self.stream_credit = 0
        self.prompt_credit = 0
        self.cost = 0.0
        # Maintained with health.py.
        self.silent_s = 0.0
        self.lost_s = 0.0
        self.failure_count = 0
        self.penalty_s = 0.0
        self.sent_at = 0.0
        self._queued_chunks: dict[int, bytes] = {}
        self._is_queued = False
        self._unqueued_ids: set[int] = set()
        """Streams whose chunks skip the send queue: first tokens, and output that is not sent yet.

        So does a second token in a frame of its own. Queued, it would reset `sent_at` for all streams.
        """
        self._owner = owner
        self._bounds = owner.bounds
        self._stream_ids = itertools.count(1)
        self._start_count = 0
        self._prompt_token_count = 0
        self._link_count = 1
        self._unreported_count = 0

    def start_stream(self, stream: Stream) -> None:
        request, token_count = stream.request, estimate_prompt_tokens(stream)
        stream.link, stream.stream_id, stream.revision = self, next(self._stream_ids), self.revision
        stream.started_size = len(stream.text)
        self.streams[stream.stream_id] = stream
        self._unqueued_ids.add(stream.stream_id)
        self.send(
            Start(
                stream_id=stream.stream_id,
                request_id=stream.request_id.decode(),
                endpoint=request.endpoint,
                body=request.body,
                prompt_token_count=token_count,
                completion_id=stream.format.completion_id,
                created=stream.format.created,
                is_resume=stream.is_resume,
                prefix=decode_chunks(stream.text) if stream.text else "",
                prefix_token_count=stream.text.count(CHUNK_TERMINATOR) + stream.token_surplus,
                is_streaming=request.is_streaming,
                is_plain_text=request.is_plain_text,
            )
        )
        self._start_count += 1
        self._unreported_count += 1
        self._prompt_token_count += token_count
        self.stream_count += 1
        self.stream_credit -= 1
        self.prompt_credit -= token_count
        self.prefill_wait_s += token_count / self._bounds.prefill_tokens_per_s
        self._update_cost()

    def cancel_stream(self, stream: Stream) -> None:
        self._detach_stream(stream)
        self.send(Cancel(stream.stream_id))

    def handle_message(self, message: AgentFrame) -> None:
        # After a pause, the event loop may deliver all stale frames before it runs the next tick.
        self._owner.check_pause()
        if not self.is_open:
            return
        self.silent_s = 0.0
        if message.status is not None:
            self._apply_status(message.status)
        if message.stream_ids:
            self._queue_chunks(dict(zip(message.stream_ids, message.chunks)))  # noqa: B905
        for stream_message in message.messages:
            stream_id = stream_message.stream_id
            if (chunks := self._queued_chunks.pop(stream_id, None)) and stream_id in self.streams:
                self.streams[stream_id].add_chunks(chunks)
            if stream := self.streams.get(stream_id):
                self._apply_stream_message(stream, stream_message)

    def send_chunks(self) -> int:
        queued, self._queued_chunks, self._is_queued = self._queued_chunks, {}, False
        # A stream that has left the link loses its queued chunks. If it resumes, they are generated again.
        write_chunks(list(map(self.streams.get, queued)), queued.values())
        return len(queued)

    def handle_close(self) -> None:
        self.is_ready = False
        self._owner.handle_link_closed(self)

    def _queue_chunks(self, chunks_by_id: dict[int, bytes]) -> None:
        unqueued_ids = chunks_by_id.keys() & self._unqueued_ids
        is_batch = len(unqueued_ids) < len(chunks_by_id)
        for stream_id in unqueued_ids:
            stream = self.streams[stream_id]
            if stream.has_begun:
                self._unqueued_ids.discard(stream_id)
                if is_batch:
                    continue
            stream.add_chunks(chunks_by_id.pop(stream_id))
        if self._is_queued:
            queued = self._queued_chunks
            for stream_id, chunks in chunks_by_id.items():
                queued[stream_id] = queued.get(stream_id, b"") + chunks
        elif chunks_by_id:
            self._queued_chunks, self._is_queued = chunks_by_id, True
            self._owner.send_queue.add_sender(self)

    def _apply_stream_message(self, stream: Stream, message: StreamMessage) -> None:
        if isinstance(message, Event):
            stream.add_event(message.payload)
        elif isinstance(message, TokenSurplus):
            stream.token_surplus += message.token_count
        elif isinstance(message, Cut):
            self._detach_stream(stream)
            self._owner.handle_cut(stream, self, message.cause)
        else:
            self._detach_stream(stream)
            self.failure_count = 0
            stream.complete(message)

    def _detach_stream(self, stream: Stream) -> None:
        del self.streams[stream.stream_id]
        self._unqueued_ids.discard(stream.stream_id)
        stream.link = None

    def _apply_status(self, status: Status) -> None:
        if status.slot_id != self.entry.slot_id:
            # Another replica has taken over the address.
            self.close()
            return
        self.revision = status.revision
        self.speed = status.speed
        self.remaining_s = NO_NOTICE if status.remaining_s is None else status.remaining_s
        self._link_count = status.link_count
        self._unreported_count = self._start_count - status.received_start_count
        unreported_token_count = self._prompt_token_count - status.received_prompt_token_count
        self.stream_count = status.stream_count + self._unreported_count
        self.prefill_wait_s = (
            status.prefill_wait_s + unreported_token_count / self._bounds.prefill_tokens_per_s
        )
        self.stream_credit = status.start_limit - self._start_count
        self.prompt_credit = status.prompt_token_limit - self._prompt_token_count
        self._update_cost()
        was_ready, self.is_ready = self.is_ready, status.state == "ready"
        if self.is_ready and not was_ready:
            self._owner.handle_link_ready(self)

    def _update_cost(self) -> None:
        """Estimate, in seconds, what a request loses here.

        The load term is negligible up to about 70% and steep near 100%, so traffic stays local while there is
        room and evens out across the fleet before any replica is full. The other workers see the same Status,
        so each unreported Start is assumed to have been matched by them.
        """
        stream_count = self.stream_count + self._unreported_count * (self._link_count - 1) / 2
        utilization = stream_count / self._bounds.rated_streams
        self.cost = self.round_trip_s + self.prefill_wait_s + 0.05 * utilization + utilization**8
