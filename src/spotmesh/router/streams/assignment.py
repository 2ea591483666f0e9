"""The part of a stream that faces the replicas: which one has it, which it has left, and its transcript."""

import enum
import time
from typing import TYPE_CHECKING, Protocol

from spotmesh.protocol.openai import ApiError
from spotmesh.protocol.replicas import OVERFLOW_REVISION, ReplicaEntry
from spotmesh.router.streams.failure_history import FailureHistory

if TYPE_CHECKING:
    from spotmesh.router.streams.stream import Stream

TRANSCRIPT_BYTES_PER_TOKEN = 8


class Mobility(enum.Enum):
    """When a resumable stream may leave a replica that still has it."""

    FREE = enum.auto()
    AFTER_STALL = enum.auto()
    """A resume may fail, so the stream leaves only a replica that has stopped serving it."""
    AFTER_TIMEOUT = enum.auto()
    """A resume is a replay, which takes long and often fails. So the stream waits out its stall."""


class StreamLink(Protocol):
    entry: ReplicaEntry
    revision: str
    retains_answers: bool

    @property
    def slot_id(self) -> str: ...

    def cancel_stream(self, stream: "Stream", *, may_reconnect: bool = False) -> None: ...

    def discard_sender(self, stream: "Stream") -> None: ...

    def update_transcripts(self) -> None: ...


class Assignment:
    __slots__ = (
        "attached_at",
        "client_transcript_size",
        "continuation_error",
        "entry_count",
        "failed_link",
        "failures",
        "handle",
        "is_attach_only",
        "is_awaiting_replica",
        "is_resume",
        "link",
        "lost_region",
        "lost_replica_count",
        "mobility",
        "needs_admission",
        "prompt_details",
        "region",
        "revision",
        "served_at",
        "slot_id",
        "stream_id",
        "transcript",
    )

    def __init__(self) -> None:
        self.attached_at = time.monotonic()
        self.transcript = bytearray()
        """The stream's link appends to it in batches, and at the latest when the stream leaves."""
        self.is_attach_only = False
        """The client forbids a resume while is_awaiting_replica."""
        self.is_awaiting_replica = False
        """The replica that the client's cursor names has not replied, so it may still retain the answer."""
        self.needs_admission = False
        """The client's cursor may be a replayed one, so a continuation is admitted like a new request."""
        self.continuation_error: ApiError | None = None
        """Set if only the replica that the client's cursor names may deliver the rest of the answer."""
        self.prompt_details = self.handle = b""
        self.client_transcript_size: int | None = None
        """This and handle are for Start. Only a ResumableStream sets them."""
        self.link: StreamLink | None = None
        self.failed_link: StreamLink | None = None
        self.failures: FailureHistory | None = None
        self.lost_region: str | None = None
        """The region of the last replica that died with this stream."""
        self.lost_replica_count = 0
        """The replicas that failed while they had this response, at this router and at earlier ones."""
        self.is_resume = False
        self.served_at: float | None = None
        """When the current replica sent its first token."""
        self.entry_count = 0
        """The transcript's non-empty entries from the current replica."""
        self.stream_id = 0
        self.slot_id = self.region = self.revision = ""
        self.mobility = Mobility.FREE

    @property
    def is_pinned(self) -> bool:
        return self.mobility is not Mobility.FREE

    @property
    def token_count(self) -> int:
        """An estimate of the answer's length so far, which is 0 only without any output."""
        return -(-len(self.transcript) // TRANSCRIPT_BYTES_PER_TOKEN)

    @property
    def is_served(self) -> bool:
        return self.served_at is not None

    def can_continue_on(self, link: StreamLink) -> bool:
        """An answer stays on its revision. Any revision may continue one of the overflow endpoint."""
        return self.revision in (link.revision, OVERFLOW_REVISION) or not self.transcript

    def has_left(self, link: StreamLink) -> bool:
        return link is self.failed_link or (
            (failures := self.failures) is not None
            and (link.slot_id in failures.slot_ids or link.slot_id in failures.avoided_slot_ids)
        )

    def attach(self, link: StreamLink, stream_id: int) -> None:
        self.link, self.stream_id, self.slot_id, self.revision = link, stream_id, link.slot_id, link.revision
        self.region = link.entry.region
        self.attached_at, self.served_at, self.entry_count = time.monotonic(), None, 0

    def detach(self) -> None:
        self.link = None

    def record_cut(self, link: StreamLink, *, was_accepted: bool) -> FailureHistory:
        """Prepare for another replica, and return the history for the caller to extend."""
        self.failed_link = link
        self.is_resume |= was_accepted
        if not self.is_resume:
            self.prompt_details = b""
        if self.failures is None:
            self.failures = FailureHistory()
        if was_accepted:
            self.failures.slot_ids.add(link.slot_id)
            self.failures.queued_s = 0.0
        return self.failures

    def mark_as_resume(self) -> None:
        self.is_resume = True

    def count_lost_replica(self) -> None:
        self.lost_replica_count += 1

    def record_replica_loss(self, region: str) -> None:
        self.lost_region = region
