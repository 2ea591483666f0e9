"""A worker's link to one agent: starts streams, and writes their output to the clients. This is the hot path.

A stream's objects leave the CPU's caches between two of its tokens, so the cost of a send is the number of
objects that it touches. In the usual case it touches only the client's socket.
"""

import asyncio
import itertools
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from typing import Protocol, cast

import msgspec

from spotmesh.protocol.bounds import ReplicaBounds
from spotmesh.protocol.frames import (
    Abandon,
    Abandoned,
    AgentFrame,
    Attach,
    Attached,
    Cancel,
    CountTokens,
    Cut,
    Detach,
    Finish,
    Fragment,
    MarkNonResumable,
    PromptDetails,
    Response,
    Stall,
    Start,
    StreamMessage,
    decode_entries,
    merge_outputs,
)
from spotmesh.protocol.ledger import CheckpointBackup
from spotmesh.protocol.load import Status
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.protocol.replicas import OVERFLOW_SLOT_PREFIX
from spotmesh.protocol.slot_credentials import is_slot_credential
from spotmesh.router import errors
from spotmesh.router.auth.residency import Residency
from spotmesh.router.directory import ReplicaEntry
from spotmesh.router.http.tls_handshake import clear_tls_error
from spotmesh.router.replicas.conversation_table import PlacementTable
from spotmesh.router.replicas.health import LinkHealth
from spotmesh.router.replicas.load import NO_NOTICE, ReplicaLoad
from spotmesh.router.scheduling.playout_buffer import PlayoutBuffer
from spotmesh.router.scheduling.send_queue import SendQueue
from spotmesh.router.streams.assignment import Mobility
from spotmesh.router.streams.resumable import ResumableStream
from spotmesh.router.streams.stream import Send, State, Stream
from spotmesh.runtime.link import Link

TRANSCRIPT_BATCH_SIZE = 32
"""Frames whose entries go to their streams together, so that a stream is loaded once for all of them."""

logger = logging.getLogger(__name__)


class OutputMismatchError(Exception):
    """A stream's chunks or entries have another size than the agent reported, so its text may have a gap."""


class LinkOwner(Protocol):
    bounds: ReplicaBounds
    placements: PlacementTable
    residency: Residency
    send_queue: SendQueue

    def check_pause(self) -> None: ...

    def handle_link_ready(self, link: "ReplicaLink") -> None: ...

    def handle_link_closed(self, link: "ReplicaLink") -> None: ...

    def handle_cut(self, stream: Stream, link: "ReplicaLink", cut: Cut) -> None: ...

    def handle_stall(self, stream: Stream, link: "ReplicaLink", duration_s: float) -> None: ...


class ReplicaLink(Link[AgentFrame]):
    decoder = msgspec.msgpack.Decoder(AgentFrame)
    accepts_replicas = True

    def __init__(self, owner: LinkOwner, entry: ReplicaEntry, round_trip_s: float) -> None:
        super().__init__()
        self.entry = entry
        self.is_overflow = entry.slot_id.startswith(OVERFLOW_SLOT_PREFIX)
        self.stream_limit = 0
        """Of an overflow agent."""
        self.round_trip_s = round_trip_s
        self.load = ReplicaLoad(owner.bounds, round_trip_s)
        self.health = LinkHealth(self.load)
        self.streams: dict[int, Stream] = {}
        self.revision = ""
        self.max_model_len: int | None = None
        self.retains_answers = self.counts_tokens = False
        self.checkpoint_backups: list[CheckpointBackup] | None = None
        """What the agent held when this link opened. None if it keeps no backups."""
        self.last_received_id = 0
        """The agent has confirmed the Starts up to this one."""
        self.is_ready = False
        self.is_draining = False
        self.is_retiring = False
        """Outside the worker's subset: takes no new stream, and closes when it has none."""
        self.sent_at = 0.0
        self._owner = owner
        self._is_authenticated = False
        self._stream_ids = itertools.count(1)
        self._count_callbacks: dict[int, Callable[[Response | Cut], None]] = {}
        self._abandon_callbacks: dict[int, Callable[[Abandoned], None]] = {}
        self._senders: dict[int, Send] = {}
        self._queued_outputs: dict[int, bytes] = {}
        self._playout = PlayoutBuffer(owner.send_queue.playout_clock, self._queue_outputs)
        self._fragments: dict[int, bytearray] = {}
        self._is_queued = False
        self._transcripts: list[tuple[list[int], bytes]] = []
        self._written_sizes: defaultdict[int, int] = defaultdict(int)
        """The bytes of the chunks that each stream has been given."""
        self._previous_written_sizes: dict[int, int] = {}
        """At the last take_silent_streams()."""
        self._output_sizes: dict[int, int] = {}
        self._transcript_sizes: dict[int, int] = {}
        """From each stream's latest frame."""
        self._active_ids: set[int] = set()
        """The streams that had output since take_silent_streams()."""
        self._silent_since: dict[int, float] = {}
        """For the streams that had none at its last call: the first of the calls in a row that found none."""
        self._output_times: dict[int, float] = {}
        """Each stream's last output. It costs time on the token path, so it is kept only during a notice."""

    @property
    def slot_id(self) -> str:
        return self.entry.slot_id

    @property
    def is_ejected(self) -> bool:
        return self.health.is_ejected

    def send(self, message: object) -> None:
        if not self._owner.residency.geographies_by_key_id or self._check_residency(message):
            super().send(message)

    def send_together(self, messages: Iterable[object]) -> None:
        if self._owner.residency.geographies_by_key_id:
            messages = filter(self._check_residency, [*self.deferred_messages, *messages])
            self.deferred_messages = ()
        super().send_together(messages)

    def _check_residency(self, message: object) -> bool:
        """Every prompt leaves the router here. One that its key forbids on this link is rejected locally."""
        if self._owner.residency.permits_message(message, self):
            return True
        logger.error("withheld a %s from %s: its key's geographies exclude it", type(message), self.slot_id)
        if stream_id := getattr(message, "stream_id", None):
            asyncio.get_running_loop().call_soon(self._route_stream_message, Cut(stream_id, "rejected"))
        return False

    def start_stream(self, stream: Stream) -> None:
        request, stream_id = stream.request, next(self._stream_ids)
        stream.attach(self, stream_id)
        self.streams[stream_id] = stream
        key = request.affinity_key
        is_cached = key != 0 and self._owner.placements.get_holder(key) is self
        self.send(
            Start(
                stream_id,
                stream.request_id.decode(),
                request.endpoint,
                request.body,
                self.load.record_start(stream, is_cached),
                stream.completion_id,
                stream.created,
                stream.is_resume,
                bytes(stream.transcript),
                request.is_streaming,
                accepts_fragments=True,
                handle=stream.handle,
                client_transcript_size=stream.client_transcript_size,
                first_prompt_details=stream.prompt_details,
                traceparent=request.traceparent,
            )
        )

    def attach_stream(self, stream: ResumableStream) -> Attach:
        """Return the message, which the caller must send before it yields to the event loop."""
        stream_id = next(self._stream_ids)
        attach = stream.attach_retained(self, stream_id)
        self.streams[stream_id] = stream
        return attach

    def count_tokens(
        self, request: CompletionRequest, on_reply: Callable[[Response | Cut], None]
    ) -> Callable[[], object]:
        """Return a function that discards the reply."""
        stream_id = next(self._stream_ids)
        self._count_callbacks[stream_id] = on_reply
        self.send(CountTokens(stream_id, request.body, request.api_key_id))
        return partial(self._count_callbacks.pop, stream_id, None)

    def cancel_stream(self, stream: Stream, *, may_reconnect: bool = False) -> None:
        self._detach_stream(stream)
        if not may_reconnect:
            self.send(Cancel(stream.stream_id))
            return
        # Until Attached arrives, the transcript is the client's.
        settled_size = size if (size := len(stream.transcript)) != stream.client_transcript_size else 0
        self.send(Detach(stream.stream_id, stream.handle, settled_size))

    def abandon_answer(self, handle: bytes, on_reply: Callable[[Abandoned], None] | None) -> None:
        stream_id = next(self._stream_ids) if on_reply else 0
        if on_reply:
            self._abandon_callbacks[stream_id] = on_reply
        self.send(Abandon(handle, stream_id))

    def discard_sender(self, stream: Stream) -> None:
        """Call after a write that the stream's connection has buffered."""
        self._senders.pop(stream.stream_id, None)

    def update_transcripts(self) -> None:
        """Give the streams the entries that this link holds."""
        get_stream = self.streams.get
        for stream_ids, transcript in self._transcripts:
            for stream, entry in zip(map(get_stream, stream_ids), decode_entries(transcript), strict=True):
                if stream is not None and entry:
                    try:
                        stream.transcript.extend(entry)
                        stream.entry_count += 1
                    except Exception as error:
                        # _detach_stream() notices the missing entry, if the stream ever needs it.
                        errors.log_internal_error(error)
        self._transcripts.clear()

    def take_silent_streams(self) -> list[Stream]:
        """Return the streams that got no bytes since the previous call. The caller may write to them.

        The empty output that announces a withheld first token does not count, since each resume has one.
        """
        inactive_ids, now = self.streams.keys() - self._active_ids, time.monotonic()
        self._active_ids.clear()
        self._silent_since = {stream_id: self._silent_since.get(stream_id, now) for stream_id in inactive_ids}
        get_size, get_previous_size = self._written_sizes.get, self._previous_written_sizes.get
        silent_ids = [key for key in self.streams if get_size(key, 0) == get_previous_size(key, 0)]
        self._previous_written_sizes = dict(self._written_sizes)
        for stream_id in silent_ids:
            self._senders.pop(stream_id, None)
        return [self.streams[stream_id] for stream_id in silent_ids]

    def get_silent_s(self, stream: Stream) -> float:
        """Return the time without output, as far as take_silent_streams() has observed it."""
        silent_since = self._silent_since.get(stream.stream_id)
        if silent_since is None or stream.stream_id in self._active_ids:
            return 0.0
        return time.monotonic() - silent_since

    def has_recent_output(self, stream: Stream, max_age_s: float) -> bool:
        """Only output since the notice counts. Unlike get_silent_s(), this has no sampling delay."""
        output_at = self._output_times.get(stream.stream_id)
        return output_at is not None and time.monotonic() - output_at <= max_age_s

    def handle_message(self, message: AgentFrame) -> None:
        # After a pause, the event loop may deliver all stale frames before it runs the next tick.
        self._owner.check_pause()
        if message.status is not None and self.is_open:
            self._apply_status(message.status)
        if not self.is_open:
            return
        self.health.silent_s = 0.0
        if message.stream_ids:
            self._accept_outputs(message)
        for stream_message in message.messages:
            self._route_stream_message(stream_message)

    def send_chunks(self) -> None:
        outputs, self._queued_outputs, self._is_queued = self._queued_outputs, {}, False
        get_sender, get_output_size = self._senders.get, self._output_sizes.get
        written_sizes, held = self._written_sizes, self._playout.held
        for stream_id, data in outputs.items():
            if (send := get_sender(stream_id)) is None:
                self._write_output(stream_id, data)
                continue
            if not (size := len(data)):
                continue
            # This is _check_output() without the cost of a call.
            output_size = written_size = written_sizes[stream_id] + size
            for held_outputs in held:
                output_size += len(held_outputs.get(stream_id, b""))
            if get_output_size(stream_id, output_size) != output_size:
                self._write_output(stream_id, data)
                continue
            try:
                sent_size = send(data)
            except OSError as error:
                clear_tls_error(error)
                sent_size = 0
            except Exception as error:
                self.streams[stream_id].handle_internal_error(error)
                continue
            if sent_size < size:
                self._write_output(stream_id, data, sent_size)
            else:
                written_sizes[stream_id] = written_size

    def handle_close(self) -> None:
        self.is_ready = False
        self._playout.close()
        self._owner.handle_link_closed(self)
        while self._count_callbacks:
            self._route_stream_message(Cut(next(iter(self._count_callbacks)), "unavailable"))

    def _accept_outputs(self, frame: AgentFrame) -> None:
        self.health.idle_s = 0.0
        self._active_ids.update(frame.stream_ids)
        if self.load.remaining_s != NO_NOTICE:
            self._output_times.update(dict.fromkeys(frame.stream_ids, time.monotonic()))
        self._transcripts.append((frame.stream_ids, frame.transcript))
        self._output_sizes.update(zip(frame.stream_ids, frame.output_sizes, strict=False))
        self._transcript_sizes.update(zip(frame.stream_ids, frame.transcript_sizes, strict=False))
        outputs = dict(zip(frame.stream_ids, frame.outputs, strict=True))
        if frame.is_urgent:
            for stream_id, data in outputs.items():
                self._write_output(stream_id, self._queued_outputs.pop(stream_id, b"") + data)
        else:
            self._owner.send_queue.record_frame()
            self._queue_outputs(self._playout.add_frame(frame, outputs))
        if len(self._transcripts) >= TRANSCRIPT_BATCH_SIZE:
            self.update_transcripts()

    def _queue_outputs(self, outputs: dict[int, bytes]) -> None:
        if self._is_queued:
            self._queued_outputs = merge_outputs(self._queued_outputs, outputs)
        else:
            self._queued_outputs, self._is_queued = outputs, True
            self._owner.send_queue.add_sender(self)

    def _write_output(self, stream_id: int, data: bytes, sent_size: int | None = None) -> None:
        if (stream := self.streams.get(stream_id)) is None:
            self._discard_stream(stream_id)
            return
        try:
            self._check_output(stream_id, data)
            send = stream.write_output(data, sent_size)
        except Exception as error:
            stream.handle_internal_error(error)
            return
        self._written_sizes[stream_id] += len(data)
        if send:
            self._senders[stream_id] = send
        else:
            self._senders.pop(stream_id, None)

    def _check_output(self, stream_id: int, data: bytes) -> None:
        """Raise unless data is all that lies between the written chunks and the held ones."""
        held_size = sum([len(outputs.get(stream_id, b"")) for outputs in self._playout.held])
        size = self._written_sizes[stream_id] + len(data) + held_size
        self._check_size("output", size, self._output_sizes.get(stream_id))

    def _check_size(self, name: str, size: int, reported_size: int | None) -> None:
        if reported_size is not None and size != reported_size:
            message = "a stream's %s has %d bytes, but %s reported %d"
            logger.error(message, name, size, self.slot_id, reported_size)
            raise OutputMismatchError

    def _route_stream_message(self, message: StreamMessage) -> None:
        if stream := self.streams.get(message.stream_id):
            with stream.isolate_errors():
                self._apply_stream_message(stream, message)
            return
        try:
            if isinstance(message, Abandoned):
                self._abandon_callbacks.pop(message.stream_id)(message)
            elif on_reply := self._count_callbacks.pop(message.stream_id, None):
                on_reply(cast(Response | Cut, message))
        except Exception as error:
            errors.log_internal_error(error)

    def _apply_stream_message(self, stream: Stream, message: StreamMessage) -> None:
        if isinstance(message, Finish):
            if message.output_size is not None:
                self._output_sizes[message.stream_id] = message.output_size
            # A continuation's entries show how much of its usage the client has supplied.
            self._detach_stream(
                stream, needs_transcript=bool(message.usage and stream.client_transcript_size)
            )
            self.health.record_success()
            stream.commit(message)
        elif isinstance(message, Cut):
            self._detach_stream(stream, needs_transcript=message.cause != "rejected")
            self._owner.handle_cut(stream, self, message)
        elif isinstance(message, Response):
            self._detach_stream(stream, needs_transcript=False)
            stream.reject(message)
        elif isinstance(message, MarkNonResumable):
            if message.may_resume:
                stream.mobility = Mobility.AFTER_TIMEOUT if message.needs_replay else Mobility.AFTER_STALL
            else:
                stream.seal()
        elif isinstance(message, PromptDetails):
            stream.prompt_details = message.details
        elif isinstance(message, Fragment):
            self._fragments.setdefault(message.stream_id, bytearray()).extend(message.data)
            if message.is_last:
                self.handle_message(self.decoder.decode(self._fragments.pop(message.stream_id)))
        elif isinstance(message, Attached):
            cast(ResumableStream, stream).accept_replay(message)
            self._written_sizes[message.stream_id] += len(message.output)
        elif isinstance(message, Stall):
            self._owner.handle_stall(stream, self, message.duration_s)

    def _detach_stream(self, stream: Stream, *, needs_transcript: bool = True) -> None:
        """A stream that goes on has then been given exactly the output that its transcript describes.

        Otherwise this raises OutputMismatchError, so the caller must isolate the stream's errors.
        """
        stream_id = stream.stream_id
        data = self._queued_outputs.pop(stream_id, None)
        if later_data := self._playout.take_chunks(stream_id):
            data = (data or b"") + later_data
        if stream.state is not State.ENDED:
            self._check_output(stream_id, data or b"")
            if data is not None:
                stream.write_output(data)
            if needs_transcript:
                self.update_transcripts()
                self._check_size("transcript", len(stream.transcript), self._transcript_sizes.get(stream_id))
        self._discard_stream(stream_id)
        stream.detach()

    def _discard_stream(self, stream_id: int) -> None:
        """Frames that were under way at a Cancel add sizes again, so each of their outputs calls this."""
        self.streams.pop(stream_id, None)
        self._fragments.pop(stream_id, None)
        self._senders.pop(stream_id, None)
        self._written_sizes.pop(stream_id, None)
        self._output_sizes.pop(stream_id, None)
        self._transcript_sizes.pop(stream_id, None)

    def _apply_status(self, status: Status) -> None:
        self._is_authenticated = self._is_authenticated or is_slot_credential(
            self.slot_id, status.slot_credential
        )
        if status.slot_id != self.entry.slot_id or not self._is_authenticated:
            # Another replica has taken over the address.
            self.close()
            return
        self.revision, self.max_model_len = status.revision, status.max_model_len
        self.last_received_id, self.retains_answers = status.last_stream_id, status.retains_answers
        self.counts_tokens = status.counts_tokens
        if status.checkpoint_backups is not None:
            self.checkpoint_backups = status.checkpoint_backups
        self.load.apply_status(status)
        if self.is_overflow:
            self.stream_limit = status.rated_streams
        elif status.conversation_changes:
            self._owner.placements.apply_changes(self, status.conversation_changes)
        was_usable = self.is_ready or self.is_draining
        self.is_ready, self.is_draining = status.state == "ready", status.state == "draining"
        if (self.is_ready or self.is_draining) and not was_usable:
            self._owner.handle_link_ready(self)
