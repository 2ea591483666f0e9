"""The client's side of one admitted request.

    waiting --first output, and the ledger's claim--> streaming --Finish--> committing --grant--> ended

Any state can end with an error: an HTTP status while waiting, and afterwards an error event followed by a
close without the last chunk. Only the ledger's grant leads to a completion marker. Replicas come and go
underneath (dispatcher.py); `text` holds all chunks so far, which are the prefix for a resume.
"""

import asyncio
import time
from typing import TYPE_CHECKING, Protocol

from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.answers import AnswerFormat, format_event
from spotmesh.protocol.frames import CHUNK_TERMINATOR, Finish, Response
from spotmesh.protocol.ledger import RequestKey, Verdict
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router.connection import HttpConnection
from spotmesh.router.counters import Counters
from spotmesh.router.errors import CLIENT_TOO_SLOW, VERDICT_ERRORS
from spotmesh.router.responses import LAST_CHUNK, STREAM_HEAD, format_chunk
from spotmesh.router.token_writer import TokenWriter, write_chunks

if TYPE_CHECKING:
    from spotmesh.router.replica_link import ReplicaLink

CLAIM_TIMEOUT_S = 0.4
"""Output waits this long after admission for the claim, so that a duplicate gets a 409, not an event."""


class StreamOwner(Protocol):
    ledger: LedgerClient
    counters: Counters
    max_unread_bytes: int

    def remove_stream(self, stream: "Stream") -> None: ...


class Stream(TokenWriter):
    __slots__ = (
        "_claim_timer",
        "_connection",
        "_held_events",
        "_is_claim_pending",
        "_key",
        "_owner",
        "_result",
        "_token",
        "admitted_at",
        "checked_size",
        "event_count",
        "failed_link",
        "failure_count",
        "format",
        "has_begun",
        "has_ended",
        "is_resume",
        "link",
        "request",
        "request_id",
        "revision",
        "silent_s",
        "started_size",
        "stream_id",
        "tenant",
        "token_surplus",
    )

    def __init__(
        self,
        owner: StreamOwner,
        connection: HttpConnection,
        request: CompletionRequest,
        request_id: bytes,
        tenant: int,
        answer_format: AnswerFormat,
    ) -> None:
        super().__init__()
        self.request = request
        self.request_id = request_id
        self.tenant = tenant
        self.format = answer_format
        self.admitted_at = time.monotonic()
        self.token_surplus = 0
        self.event_count = 0
        self.has_begun = False
        """The response's head is sent."""
        self.has_ended = False
        self.link: ReplicaLink | None = None
        self.failed_link: ReplicaLink | None = None
        self.stream_id = 0
        self.revision = ""
        self.is_resume = False
        self.failure_count = 0.0
        self.started_size = 0
        """The size of `text` when the current replica took the stream."""
        self.checked_size = 0
        self.silent_s = 0.0
        self._owner = owner
        self._connection = connection
        self._held_events = b""
        self._result: Finish | Response | None = None
        self._key: RequestKey | None = None
        self._token = 0
        self._is_claim_pending = False
        self._claim_timer: asyncio.TimerHandle | None = None
        connection.on_hang_up = self._handle_hang_up

    @property
    def is_committing(self) -> bool:
        return self._result is not None

    def claim(self, key: RequestKey) -> None:
        self._key = key
        self._is_claim_pending = True
        self._token = self._owner.ledger.claim(key, self._handle_claim_verdict)

    def add_chunks(self, chunks: bytes) -> None:
        if self.has_begun:
            write_chunks([self], [chunks])
        else:
            self.text += chunks
            self._begin_response()

    def buffer_unsent(self, data: bytes) -> None:
        self._connection.buffer_unsent(data)
        self._check_unread_size()

    def discard_output(self) -> None:
        """Forget output that the client has not seen, so that the request can start again."""
        self.text.clear()
        self._held_events = b""
        self.token_surplus = self.event_count = 0

    def add_event(self, payload: bytes) -> None:
        self.event_count += 1
        if self.has_begun:
            self._write(format_chunk(format_event(payload)))
        else:
            self._held_events += format_event(payload)
            self._begin_response()

    def complete(self, result: Finish | Response) -> None:
        """The replica's work is done. Hold the completion marker until the ledger grants it."""
        if isinstance(result, Response) and result.status != 200:
            self._pass_engine_error(result)
            return
        if not self.has_begun and (self.text or self._held_events):
            self._begin_response()
        self._result = result
        if self._key is None:
            self._handle_commit_verdict(Verdict.GRANTED)
        else:
            self._owner.ledger.commit(self._key, self._token, self._handle_commit_verdict)

    def fail(self, error: ApiError) -> None:
        if self.has_ended:
            return
        self._end("failed")
        if self.has_begun:
            self._owner.counters.errors[error.code] += 1
            self._connection.abort_response(format_chunk(format_event(error.encode())))
        else:
            self._connection.respond_error(error, self._format_id_header())

    def _begin_response(self) -> None:
        """Send the head and the first output, unless the claim is still worth waiting for."""
        if self.has_begun or self._claim_timer is not None or not self.request.is_streaming:
            return
        wait_s = self.admitted_at + CLAIM_TIMEOUT_S - time.monotonic()
        if self._is_claim_pending and wait_s > 0:
            self._claim_timer = asyncio.get_running_loop().call_later(wait_s, self._stop_waiting_for_claim)
        else:
            self._send_head()

    def _send_head(self) -> None:
        first_prefix, prefix, suffix = self.format.get_event_affixes()
        self.set_event_affixes(prefix, suffix)
        events, self._held_events = self._held_events, b""
        if self.text or not events or self.request.is_plain_text:
            texts = self.text[:-1].replace(CHUNK_TERMINATOR, self.separator)
            events = first_prefix + texts + suffix + events
        self.has_begun = True
        self._owner.counters.record_ttft(time.monotonic() - self.admitted_at)
        head = STREAM_HEAD % (self.request_id, self._connection.announce_last_stream())
        self._connection.write(head + format_chunk(events))
        self.send = self._write if self._connection.unsent else self._connection.send

    def _write(self, data: bytes) -> int:
        self._connection.write(data)
        self._check_unread_size()
        return len(data)

    def _check_unread_size(self) -> None:
        unsent_size = len(self._connection.unsent)
        self.send = self._write if unsent_size else self._connection.send
        if unsent_size > self._owner.max_unread_bytes:
            self.fail(CLIENT_TOO_SLOW)

    def _stop_waiting_for_claim(self) -> None:
        self._is_claim_pending = False
        if self._claim_timer is not None:
            self._claim_timer.cancel()
            self._claim_timer = None
            if self.text or self._held_events:
                self._begin_response()

    def _handle_claim_verdict(self, verdict: Verdict) -> None:
        if verdict is Verdict.GRANTED:
            self._stop_waiting_for_claim()
        else:
            self._owner.counters.totals["duplicates"] += 1
            self.fail(VERDICT_ERRORS[verdict])

    def _handle_commit_verdict(self, verdict: Verdict) -> None:
        if verdict is not Verdict.GRANTED:
            self.fail(VERDICT_ERRORS[verdict])
            return
        result, self._key = self._result, None
        assert result is not None
        if isinstance(result, Finish) and self.request.is_streaming:
            if not self.has_begun:
                self._send_head()
            self._end("completed")
            marker = self.format.format_marker(result, self.request.includes_usage)
            self._connection.end_response(format_chunk(marker) + LAST_CHUNK)
            return
        body = (
            result.body if isinstance(result, Response) else self.format.format_body(bytes(self.text), result)
        )
        self._end("completed")
        self._connection.respond(200, body, self._format_id_header())

    def _pass_engine_error(self, response: Response) -> None:
        if self.has_begun:
            self.fail(
                ApiError(502, "replica_failed", f"The replica refused to resume (HTTP {response.status}).")
            )
        else:
            self._end("failed")
            self._owner.counters.errors["engine_rejected"] += 1
            self._connection.respond(response.status, response.body, self._format_id_header())

    def _handle_hang_up(self) -> None:
        self._end("cancelled")

    def _end(self, outcome: str) -> None:
        self.has_ended = True
        self._owner.counters.totals[outcome] += 1
        self._owner.counters.totals["tokens"] += self.text.count(CHUNK_TERMINATOR) + self.token_surplus
        if self.has_begun:
            del self.send  # It may be a bound method of this object, which is a reference cycle.
        if self._claim_timer is not None:
            self._claim_timer.cancel()
        if self._key is not None:
            self._owner.ledger.release(self._key, self._token)
        self._owner.remove_stream(self)

    def _format_id_header(self) -> bytes:
        return b"x-request-id: %b\r\n" % self.request_id
