"""A stream whose client can reconnect to any router (docs/resume-protocol.md).

Each Start has its own handle, which names one sequence of bytes and yields the commit token. So every worker
that delivers those bytes commits the same token, and the ledger grants it again.
"""

import secrets
import time
from typing import Protocol

from spotmesh.protocol.envelope import BLOCK_END, CURSOR_PREFIX
from spotmesh.protocol.frames import (
    RETENTION_S,
    Attach,
    Attached,
    Finish,
    RequestRevocation,
    format_chunk,
)
from spotmesh.protocol.ledger import RequestKey, Verdict, derive_token
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.protocol.replicas import ReplicaEntry
from spotmesh.router import errors
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.streams.cursor import HANDLE_BYTES, Cursor, CursorCodec, Reconnect
from spotmesh.router.streams.responder import EnvelopeResponder
from spotmesh.router.streams.stream import State, Stream, StreamLink, StreamOwner

MAX_COMMIT_RECONNECTS = 2
"""A client takes heartbeats for progress, so it would otherwise follow commit timeouts forever."""


class ResumeRegistry(Protocol):
    streams_by_handle: dict[bytes, "ResumableStream"]

    def get_link(self, replica: ReplicaEntry) -> StreamLink | None: ...

    def request_revocation(
        self, replica: ReplicaEntry, request: RequestRevocation, key: RequestKey
    ) -> None: ...


class ResumableStream(Stream):
    __slots__ = (
        "_binding",
        "_codec",
        "_heartbeat_transcript_size",
        "_registry",
        "_replica",
        "attach_number",
        "reconnect",
    )
    _responder: EnvelopeResponder
    responder_type = EnvelopeResponder

    def __init__(
        self,
        owner: StreamOwner,
        connection: HttpConnection,
        request: CompletionRequest,
        request_id: bytes,
        tenant: Tenant,
        completion_id: str,
        registry: ResumeRegistry,
        codec: CursorCodec,
        binding: bytes,
    ) -> None:
        super().__init__(owner, connection, request, request_id, tenant, completion_id)
        self.reconnect: Reconnect | None = None
        self.attach_number = 0
        """Of the current handle's Attach, or 0 after a Start."""
        self._registry = registry
        self._codec = codec
        self._binding = binding
        """Empty once a replica that retains nothing has had the stream: the client's transcript has a gap."""
        self._replica: ReplicaEntry | None = None
        self._heartbeat_transcript_size = -1

    def restore_position(self, reconnect: Reconnect) -> None:
        """Take the client's transcript, which applies unless the cursor's replica supplies its own."""
        cursor, self.reconnect = reconnect.cursor, reconnect
        self.created, self.revision, self.slot_id = cursor.created, cursor.revision, cursor.replica.slot_id
        if self.request.is_streaming:
            self.transcript[:] = reconnect.transcript
            self._has_output = self._has_client_output = bool(reconnect.transcript or reconnect.offset)
        self.is_resume, self._ttft_s, self.client_transcript_size = True, 0.0, len(self.transcript)
        self.is_attach_only, self.is_awaiting_replica = reconnect.is_attach_only, True
        self._registry.streams_by_handle[cursor.handle] = self

    def claim(self, key: RequestKey) -> None:
        """After a reconnect, the meaning of the claim's verdict depends on the replica's reply to Attach."""
        if self.reconnect is None:
            super().claim(key)
        else:
            self._create_attempt(key)

    def attach(self, link: StreamLink, stream_id: int) -> None:
        super().attach(link, stream_id)
        self._unregister_handle()
        self.handle, self.attach_number, self._replica, text = b"", 0, link.entry, b""
        if not link.retains_answers:
            self._binding = b""
        if self._binding:
            self.handle = secrets.token_bytes(HANDLE_BYTES)
            self._registry.streams_by_handle[self.handle] = self
            cursor = Cursor(
                self.handle, link.entry, link.revision, self.completion_id, self.created, int(time.time())
            )
            text = self._codec.encode_cursor(cursor, self._binding)
        chunk = format_chunk(CURSOR_PREFIX + text + BLOCK_END)
        if self._held_output:
            self._held_output += chunk
        else:
            self._responder.write_chunks(chunk)
        if self._attempt and not self._attempt.has_claim:
            self._send_claim()

    def attach_retained(self, link: StreamLink, stream_id: int) -> Attach:
        assert self.reconnect is not None
        super().attach(link, stream_id)
        self.handle, self.attach_number = self.reconnect.cursor.handle, self.reconnect.attach_number
        self._replica = link.entry
        is_recent = self.reconnect.age_s < RETENTION_S
        return Attach(stream_id, self.handle, self.reconnect.offset, self.attach_number, is_recent)

    def accept_replay(self, attached: Attached) -> None:
        self.transcript[:], self.client_transcript_size = attached.transcript, attached.client_transcript_size
        self.is_awaiting_replica = False
        self._owner.counters.totals["replays"] += 1
        if self._attempt:
            # The claim only deters duplicates. An earlier exchange of this response may hold the commit.
            self._attempt.claim_id(lambda verdict: None)
        self.write_output(attached.output)

    def send_heartbeat_if_silent(self) -> None:
        """Call once per heartbeat interval, after the link has updated the transcript."""
        is_silent = len(self.transcript) == self._heartbeat_transcript_size or not self._has_head
        self._heartbeat_transcript_size = len(self.transcript)
        if is_silent and not self._connection.unsent:
            self._responder.send_heartbeat()
            if self._connection.unsent and self.link is not None:
                self.link.discard_sender(self)

    def commit(self, finish: Finish) -> None:
        if self._attempt and self.handle:
            key = self._attempt.key
            self._attempt.share_token(derive_token(self.handle), lambda: self._request_revocation(key))
        super().commit(finish)

    def fail(self, error: ApiError) -> None:
        if error in errors.ROUTER_FAULTS and self.release_client():
            return
        if (
            error is errors.VERDICT_ERRORS[Verdict.COMPLETED]
            and self.is_awaiting_replica
            and not self._has_head
        ):
            error = errors.COMMITTED_REPLICA_UNREACHABLE
        is_lost = error is errors.REPLICA_FAILED and self._has_client_output and not self._has_head
        if is_lost:
            # A replica whose link is still open may only be paused.
            replica = self.reconnect.cursor.replica if self.reconnect and self.is_awaiting_replica else None
            error = (
                errors.REPLICA_SILENT if replica and self._registry.get_link(replica) else errors.STREAM_LOST
            )
        super().fail(error)

    def release_client(self) -> bool:
        if self._binding:
            self.cut_exchange()
        return bool(self._binding)

    def cut_exchange(self) -> None:
        if self.state is not State.ENDED:
            self._handle_hang_up()
            self._connection.abort_response(b"")

    def _handle_claim_verdict(self, verdict: Verdict) -> None:
        if self.reconnect is None:
            super()._handle_claim_verdict(verdict)
        elif verdict in (Verdict.COMPLETED, Verdict.EXPIRED):
            self.fail(errors.VERDICT_ERRORS[verdict])
        else:
            # The worker that the client has left may still hold the claim.
            self._stop_holding()

    def _handle_commit_verdict(self, verdict: Verdict) -> None:
        # Another router may reach the ledger, and commit the same token.
        reconnect_count = self.reconnect.attach_number if self.reconnect else 0
        may_retry = verdict is Verdict.UNAVAILABLE and reconnect_count < MAX_COMMIT_RECONNECTS
        if not (may_retry and self.release_client()):
            super()._handle_commit_verdict(verdict)

    def _handle_hang_up(self) -> None:
        if self.handle and self.link is not None:
            self.link.cancel_stream(self, may_reconnect=True)
        super()._handle_hang_up()

    def _request_revocation(self, key: RequestKey) -> None:
        assert self._replica is not None
        request = RequestRevocation(self.handle, self.attach_number)
        self._registry.request_revocation(self._replica, request, key)

    def _unregister_handle(self) -> None:
        """The presented cursor stays registered, so that it has only one continuation per worker."""
        if not self.attach_number:
            self._discard_registration(self.handle)

    def _discard_registration(self, handle: bytes) -> None:
        if self._registry.streams_by_handle.get(handle) is self:
            del self._registry.streams_by_handle[handle]

    def _end(self, outcome: str) -> None:
        self._discard_registration(self.handle)
        if self.reconnect is not None:
            self._discard_registration(self.reconnect.cursor.handle)
        super()._end(outcome)
