"""A stream whose client can reconnect to any router (docs/reference/resume-protocol.md).

Each Start has its own handle, which names one sequence of bytes and yields the commit tokens. A commit is
useless to a client that cannot get the answer's end, and the replica and this router may both fail. So the
stream ends with a receipt instead of a commit (receipt.py), unless the client can replace its ID.
"""

import asyncio
import secrets
import time

from msgspec.structs import replace

from spotmesh.protocol.envelope import BLOCK_END, CURSOR_PREFIX, LOST_PREFIX, RENEWAL_PREFIX
from spotmesh.protocol.frames import (
    RETENTION_S,
    Attach,
    Attached,
    format_chunk,
)
from spotmesh.protocol.ledger import RequestKey, Verdict
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.streams.cursor import (
    CURSOR_RENEWAL_S,
    HANDLE_BYTES,
    MAX_CURRENT_AGE_S,
    Binding,
    Cursor,
    CursorCodec,
    Receipt,
    Reconnect,
    extract_fields,
)
from spotmesh.router.streams.envelope_stream import EnvelopeStream, ResumeRegistry
from spotmesh.router.streams.stream import State, StreamLink, StreamOwner

CONTINUATION_ID_BYTES = 6
MAX_COMMIT_RECONNECTS = 2
"""A client takes heartbeats for progress, so it would otherwise follow commit timeouts forever."""
CONTINUATION_CLAIM_TIMEOUT_S = 2.5
"""The ledger withholds a verdict for up to 2 s after a commit."""
RECEIPT_CLAIM_S = 2.0
"""The claim outlasts the stream by this time, so that no duplicate starts while the receipt is presented."""


class ResumableStream(EnvelopeStream):
    __slots__ = (
        "_binding",
        "_codec",
        "_cursor",
        "_is_claim_granted",
        "attach_number",
        "is_id_replaceable",
        "max_receipt_size",
        "reconnect",
    )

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
        binding: Binding,
    ) -> None:
        super().__init__(owner, connection, request, request_id, tenant, completion_id)
        self.reconnect: Reconnect | None = None
        self.attach_number = 0
        """Of the current handle's Attach, or 0 after a Start."""
        self._registry = registry
        self._codec = codec
        self._binding: Binding | None = binding
        """None once a replica that retains nothing has had the stream: the client's transcript has a gap."""
        self._cursor: Cursor | None = None
        """The latest that was sent or presented."""
        self.is_id_replaceable = self._is_claim_granted = False
        self.max_receipt_size = 0
        """A router would refuse a larger one as a request's body. 0 if the client needs none."""

    def restore_position(self, reconnect: Reconnect) -> None:
        """Take the client's transcript, which applies unless the cursor's replica supplies its own."""
        cursor, self.reconnect = reconnect.cursor, reconnect
        self.created, self.revision, self.slot_id = cursor.created, cursor.revision, cursor.replica.slot_id
        self.reconnect_count = reconnect.attach_number
        if self.request.is_streaming:
            self.transcript[:] = reconnect.transcript
            self._has_output = self._has_client_output = bool(reconnect.transcript or reconnect.offset)
        self.is_resume, self._ttft_s, self.client_transcript_size = True, 0.0, len(self.transcript)
        self.is_attach_only, self.is_awaiting_replica = reconnect.is_attach_only, True
        self._cursor, self.needs_admission = cursor, reconnect.age_s > MAX_CURRENT_AGE_S
        # Only a response's first continuation may use the rest of its reservation.
        self.charged_token_count = 0.0 if cursor.continuation_id else cursor.charged_token_count
        self.continuation_id = secrets.token_hex(CONTINUATION_ID_BYTES)
        self._registry.streams_by_handle[cursor.handle] = self

    def claim(self, key: RequestKey) -> None:
        """After a reconnect, the meaning of the claim's verdict depends on the replica's reply to Attach."""
        if self.reconnect is None:
            super().claim(key)
        else:
            self._create_attempt(key)

    def prepare_resume(self) -> None:
        super().prepare_resume()
        if self.transcript and len(self.transcript) == self.client_transcript_size:
            self._decrypt_client_transcript()
        if self.reconnect and self._attempt and not self._attempt.has_claim:
            self._is_claim_pending, loop = True, asyncio.get_running_loop()
            self._claim_timer = loop.call_later(
                CONTINUATION_CLAIM_TIMEOUT_S, self._isolate(self._stop_holding)
            )
            self._attempt.take_over_claim(self._isolate(self._handle_continuation_verdict))

    def attach(self, link: StreamLink, stream_id: int) -> None:
        super().attach(link, stream_id)
        self._unregister_handle()
        self.handle, self.attach_number, text = b"", 0, b""
        if not link.retains_answers:
            self._binding = None
        if self._binding:
            self.handle = secrets.token_bytes(HANDLE_BYTES)
            self._registry.streams_by_handle[self.handle] = self
            fields, now = extract_fields(self.request, self._binding), int(time.time())
            self._cursor = Cursor(
                self.handle,
                link.entry,
                link.revision,
                self.completion_id,
                self.created,
                now,
                fields,
                self.continuation_id,
                self.charged_token_count,
            )
            text = self._codec.encode_cursor(self._cursor, self._binding)
        chunk = format_chunk(CURSOR_PREFIX + text + BLOCK_END)
        if self._held_output:
            self._held_output += chunk
        else:
            self._responder.write_chunks(chunk)

    def attach_retained(self, link: StreamLink, stream_id: int) -> Attach:
        assert self.reconnect is not None
        super().attach(link, stream_id)
        self.handle, self.attach_number = self.reconnect.cursor.handle, self.reconnect.attach_number
        is_recent = self.reconnect.age_s < RETENTION_S
        offset, api_key_id = self.reconnect.offset, self.request.api_key_id
        return Attach(stream_id, self.handle, offset, self.attach_number, is_recent, api_key_id)

    def accept_replay(self, attached: Attached) -> None:
        self.transcript[:], self.client_transcript_size = attached.transcript, attached.client_transcript_size
        self.is_awaiting_replica = self.needs_admission = False
        self.continuation_error = None
        assert self.reconnect is not None
        self.continuation_id = self.reconnect.cursor.continuation_id
        self.inherit_charge(self.reconnect.cursor.charged_token_count, attached)
        self._counters.totals["replays"] += 1
        if self._attempt:
            # The claim only deters duplicates. An earlier exchange of this response may hold the commit.
            self._attempt.take_over_claim(self._record_claim_verdict)
        self.write_output(attached.output)

    def send_keep_alive(self) -> None:
        if not (self.reconnect and self._is_claim_pending):
            super().send_keep_alive()

    def count_lost_replica(self) -> None:
        super().count_lost_replica()
        self._write_comment(format_chunk(b"%b%d%b" % (LOST_PREFIX, self.lost_replica_count, BLOCK_END)))

    def renew_cursor_if_due(self, wall_time: float) -> None:
        """Only a running answer gets a renewal, so a cursor's age shows whether it is a replayed one."""
        if (cursor := self._cursor) is None or wall_time < cursor.issued_at + CURSOR_RENEWAL_S:
            return
        is_attaching = self.attach_number and self.is_awaiting_replica
        if self._binding and self.link is not None and not (is_attaching or self._held_output):
            self._cursor = replace(cursor, issued_at=int(wall_time))
            text = self._codec.encode_cursor(self._cursor, self._binding)
            self._write_comment(format_chunk(RENEWAL_PREFIX + text + BLOCK_END))

    def fail(self, error: ApiError) -> None:
        # A client replaces its ID only after an HTTP status, which the next exchange gets.
        is_id_refused = error.status == 409 or error.code == errors.CURRENT_ID_REFUSED.code
        needs_new_id = self.is_id_replaceable and is_id_refused and self.has_head
        if (error in errors.ROUTER_FAULTS or needs_new_id) and self.release_client():
            return
        needs_replica = self._has_client_output or self.continuation_error
        if error is errors.REPLICA_FAILED and needs_replica and not self.has_head:
            # A replica whose link is still open may only be paused.
            replica = self.reconnect.cursor.replica if self.reconnect and self.is_awaiting_replica else None
            is_silent = replica and self._registry.get_link(replica)
            error = errors.REPLICA_SILENT if is_silent else self.continuation_error or errors.STREAM_LOST
        super().fail(error)

    def fail_locally(self, error: ApiError) -> None:
        if self.state is State.ENDED or not (self._binding and self.has_head):
            self.fail(error)
            return
        if self.link is not None:
            self.link.cancel_stream(self, may_reconnect=True)
        self._end_with_error(error)
        self._responder.redirect_stream(error.format_event(self.request.endpoint))

    def cut_exchange(self) -> None:
        """The connection is still open, so the client first gets the output that the link holds."""
        with self.isolate_errors():
            if self.link is not None:
                self.link.cancel_stream(self, may_reconnect=bool(self.handle))
            super().cut_exchange()

    def release_client(self) -> bool:
        if self._binding:
            self.cut_exchange()
        return bool(self._binding)

    def _decrypt_client_transcript(self) -> None:
        """Most reconnects reach their replica and need no transcript, so this waits for a continuation."""
        try:
            self.transcript[:] = self._codec.decrypt_transcript(bytes(self.transcript), self.completion_id)
        except ValueError:
            self.continuation_error = errors.STREAM_LOST
        else:
            self.client_transcript_size = len(self.transcript)

    def _wait_for_claim(self) -> bool:
        return super()._wait_for_claim() if self.reconnect is None else self._is_claim_pending

    def _stop_holding(self) -> None:
        was_pending = self._is_claim_pending
        super()._stop_holding()
        if was_pending and self.state is State.COMMITTING and self._needs_receipt():
            self._request_commit()

    def _needs_receipt(self) -> bool:
        return bool(self._attempt and self.handle and self.max_receipt_size)

    def _request_commit(self) -> None:
        if self._needs_receipt():
            # A duplicate gets its 409 from the claim, before it has any output.
            if self._wait_for_claim():
                return
            super()._stop_holding()
            if receipts := self._encode_receipts():
                self._end_with_receipt(receipts)
                return
            self.max_receipt_size = 0
        if self._attempt and self.handle:
            self._attempt.set_commit_token(self.handle, is_final=True)
        super()._request_commit()

    def _encode_receipts(self) -> bytes | None:
        assert self.finish is not None and self._binding is not None
        request = self.request
        receipt = Receipt(
            self.handle,
            replace(self.finish, last_output=b""),
            self.completion_id,
            request.user,
            request.is_streaming,
            request.is_flex,
            request.prompt_token_count,
            self.region,
            self.revision,
            self._ttft_s or 0.0,
            time.monotonic() - self.admitted_at,
            self.resume_count,
            self.reconnect_count,
            int(time.time()),
        )
        return self._codec.encode_receipts(receipt, self._binding, self.max_receipt_size)

    def _end_with_receipt(self, receipt: bytes) -> None:
        if self._attempt and self._is_claim_granted:
            self._attempt.release_claim_after(RECEIPT_CLAIM_S)
        self._end("receipts")
        self._responder.send_receipt(receipt)

    def _record_claim_verdict(self, verdict: Verdict) -> None:
        self._is_claim_granted = verdict is Verdict.GRANTED

    def _handle_claim_verdict(self, verdict: Verdict) -> None:
        self._record_claim_verdict(verdict)
        super()._handle_claim_verdict(verdict)

    def _handle_continuation_verdict(self, verdict: Verdict) -> None:
        """The claim's holder may be the router that the client has left, so IN_PROGRESS is no refusal."""
        self._record_claim_verdict(verdict)
        if verdict in (Verdict.COMPLETED, Verdict.UNCONFIRMED, Verdict.EXPIRED):
            self.fail(errors.VERDICT_ERRORS[verdict])
        else:
            self._stop_holding()

    def _handle_commit_verdict(self, verdict: Verdict) -> None:
        # Another router may reach the ledger, and commit the same token.
        reconnect_count = self.reconnect.attach_number if self.reconnect else 0
        may_retry = verdict is Verdict.UNAVAILABLE and reconnect_count < MAX_COMMIT_RECONNECTS
        if not (may_retry and self.release_client()):
            super()._handle_commit_verdict(verdict)

    def _end_with_error(self, error: ApiError) -> None:
        """A cancellation or a reconnect that reaches another worker ends this exchange like a hang-up."""
        if error.code == errors.create_superseded_error().code:
            self._end("cancelled")
        else:
            super()._end_with_error(error)

    def _unregister_handle(self) -> None:
        """The presented cursor stays registered, so that it has only one continuation per worker."""
        if not self.attach_number:
            self._discard_registration(self.handle)

    def _end(self, outcome: str) -> None:
        self._discard_registration(self.handle)
        if self.reconnect is not None:
            self._discard_registration(self.reconnect.cursor.handle)
        super()._end(outcome)
