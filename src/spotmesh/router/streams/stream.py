"""One admitted request, from admission to its end. Only its own methods change it.

Replicas come and go underneath (resumption.py), and `transcript` says where the next one continues. Any state
can end with an error: an HTTP status before the head is sent, and afterwards an error event followed by a
close without the last chunk. Only the ledger's grant leads to a completion marker.
"""

import asyncio
import contextlib
import enum
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Protocol

from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.bounds import ReplicaBounds
from spotmesh.protocol.envelope import BLOCK_END, KEEP_ALIVE_COMMENT
from spotmesh.protocol.frames import Finish, Response, format_chunk
from spotmesh.protocol.ledger import RequestKey, Verdict
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.streams.accounting import AccountedStream
from spotmesh.router.streams.assignment import StreamLink as StreamLink
from spotmesh.router.streams.attempt import Attempt
from spotmesh.router.streams.responder import Responder, format_replica_headers
from spotmesh.router.telemetry.counters import Counters

CLAIM_TIMEOUT_S = 0.4
"""Output waits this long after admission for the claim, so that a duplicate gets a 409, not an event."""
LAST_CLAIM_WAIT_S = 0.02
"""The last part of that wait has its own timer, so that a stalled worker first reads a waiting verdict."""
REFUSAL_TIMEOUT_S = 0.15
"""A refusal this long after admission still meets the promise of 200 ms."""
KEEP_ALIVE_CHUNK = format_chunk(KEEP_ALIVE_COMMENT + BLOCK_END)

Send = Callable[[bytes], int]


class State(enum.Enum):
    WAITING = enum.auto()
    """The client has nothing yet. A non-streaming request stays here while it is generated."""
    HOLDING = enum.auto()
    """The first output waits for the ledger's claim."""
    STREAMING = enum.auto()
    COMMITTING = enum.auto()
    """The answer is whole, and its end waits for the ledger's grant."""
    ENDED = enum.auto()


TRANSITIONS = {
    State.WAITING: (State.STREAMING, State.HOLDING, State.COMMITTING, State.ENDED),
    State.HOLDING: (State.STREAMING, State.WAITING, State.COMMITTING, State.ENDED),
    State.STREAMING: (State.COMMITTING, State.ENDED),
    State.COMMITTING: (State.ENDED,),
    State.ENDED: (),
}


class StreamOwner(Protocol):
    ledger: LedgerClient
    counters: Counters
    id_retention_s: float
    bounds: ReplicaBounds

    def remove_stream(self, stream: "Stream") -> None: ...


class Stream(AccountedStream):
    __slots__ = (
        "_attempt",
        "_claim_timer",
        "_connection",
        "_has_client_output",
        "_has_output",
        "_held_output",
        "_is_claim_pending",
        "_is_sealed",
        "_owner",
        "_responder",
        "completion_id",
        "created",
        "has_head",
        "state",
        "tenant",
    )
    responder_type = Responder

    def __init__(
        self,
        owner: StreamOwner,
        connection: HttpConnection,
        request: CompletionRequest,
        request_id: bytes,
        tenant: Tenant,
        completion_id: str,
    ) -> None:
        super().__init__(owner.counters, request, request_id)
        self.tenant = tenant
        self.completion_id = completion_id
        self.created = int(time.time())
        self.state = State.WAITING
        self._owner = owner
        self._connection = connection
        self._responder = self.responder_type(connection, request_id)
        self.has_head = self._has_output = self._is_sealed = self._is_claim_pending = False
        self._has_client_output = False
        """The client has the head, or output from an earlier exchange, so the answer cannot start again."""
        self._held_output = b""
        self._attempt: Attempt | None = None
        self._claim_timer: asyncio.TimerHandle | None = None
        connection.on_hang_up = self._handle_hang_up
        connection.on_stalled = self._handle_stalled_reader

    @property
    def key(self) -> RequestKey | None:
        return self._attempt.key if self._attempt else None

    @property
    def has_progress(self) -> bool:
        """A resume keeps more than the current replica's first output. The transcript must be up to date."""
        return self.entry_count > 1 and not self._is_sealed

    @property
    def is_resumable(self) -> bool:
        return not ((self._is_sealed and self._has_client_output) or self.continuation_error)

    @property
    def can_restart(self) -> bool:
        """There is output, of which the client has seen nothing."""
        return bool(self.transcript or self._is_sealed) and not self._has_client_output

    @property
    def is_evictable(self) -> bool:
        """Without output for the client, an eviction would be a late refusal."""
        return self.request.is_flex and self._has_output

    def attach(self, link: StreamLink, stream_id: int) -> None:
        super().attach(link, stream_id)
        self._responder.replica_headers = format_replica_headers(self.region, self.revision)

    def claim(self, key: RequestKey) -> None:
        self._is_claim_pending = True
        self._create_attempt(key).claim_id(self._isolate(self._handle_claim_verdict))

    def handle_ledger_outage(self) -> None:
        """Refuse a request that was admitted after its ledger failed, but before this worker knew."""
        is_recent = time.monotonic() - self.admitted_at < REFUSAL_TIMEOUT_S
        is_unanswered = is_recent and self._is_claim_pending and not self.has_head
        if is_unanswered and self._attempt and not self._owner.ledger.is_available_for(self._attempt.key):
            self.count_event("duplicates")
            self.count_event("refused")
            self.fail(errors.LEDGER_UNAVAILABLE)

    def seal(self) -> None:
        self._is_sealed = True

    def prepare_resume(self) -> None:
        """Call without a link."""
        if self._is_sealed:
            self.discard_unseen_output()

    def discard_unseen_output(self) -> None:
        if not self.can_restart:
            return
        self.transcript.clear()
        self._held_output, self._has_output, self._is_sealed = b"", False, False
        if self.state is State.HOLDING:
            self._move_to(State.WAITING)

    def write_output(self, data: bytes, sent_size: int | None = None) -> Send | None:
        """Return a function that takes the next output directly, if nothing is buffered ahead of it.

        When that function takes only a part, call this method with the size that it did take.
        """
        connection = self._connection
        if self.served_at is None:
            self.served_at = time.monotonic()
        self._has_output |= bool(data)
        if sent_size is not None:
            connection.buffer_unsent(data[sent_size:])
        elif self.has_head:
            connection.write(data)
        elif data:
            self._held_output += data
            self._begin_response()
        if self._ttft_s is None:
            self._count_first_token()
        return connection.send if self.has_head and self._has_output and not connection.unsent else None

    def send_keep_alive(self) -> None:
        """This gives up the chance to answer with an HTTP error."""
        if not self.has_head:
            self._send_head()
        self._connection.write(KEEP_ALIVE_CHUNK)

    def send_overdue_head(self) -> None:
        """A reply's head must wait for its status, so TCP keep-alives take its place."""
        if not self.request.is_streaming:
            self._connection.set_probing(True)
        elif not self.has_head:
            self.send_keep_alive()

    def commit(self, finish: Finish) -> None:
        """The replica's work is done. Hold the completion marker until the ledger grants it."""
        if finish.last_output:
            self.write_output(finish.last_output)
        self._move_to(State.COMMITTING)
        self._count_tokens(finish)
        self._request_commit()

    def reject(self, response: Response) -> None:
        """Pass on the error with which the engine blamed the request."""
        self.demand_token_count = 0
        error = errors.create_engine_rejection(response.status, response.body)
        if self.has_head:
            self.fail(error)
        else:
            self._end_with_error(error)
            self._responder.send_reply(response.status, response.body)

    def fail(self, error: ApiError) -> None:
        if self.state is State.ENDED:
            return
        self._end_with_error(error)
        if self.has_head:
            self._responder.abort_stream(error.format_event(self.request.endpoint))
        else:
            self._responder.send_error(error, self.request.endpoint)

    def fail_locally(self, error: ApiError) -> None:
        """Fail because of the replicas that this router reaches. Another router may reach better ones."""
        self.fail(error)

    def release_client(self) -> bool:
        """End this exchange as a cut if the client can continue at another router. Return whether it can."""
        return False

    @contextlib.contextmanager
    def isolate_errors(self) -> Iterator[None]:
        """End only this stream on an unexpected exception, instead of the caller's link or worker."""
        try:
            yield
        except Exception as error:
            self.handle_internal_error(error)

    def handle_internal_error(self, error: Exception) -> None:
        """Never raises. The connection may already serve its next request, which is left alone."""
        errors.log_internal_error(error)
        if self._connection.on_hang_up == self._handle_hang_up:
            self._connection.on_hang_up = self._end_after_internal_error
            self._connection.handle_internal_error()

    def evict(self) -> None:
        """End a flex request. Held output goes first, since a refusal would be too late by now."""
        self._stop_holding()
        self.fail(errors.FLEX_EVICTED)

    def _isolate(self, callback: Callable[..., None]) -> Callable[..., None]:
        """For the callbacks of timers and of the ledger, which delivers many streams' verdicts together."""
        return partial(self._call_isolated, callback)

    def _call_isolated(self, callback: Callable[..., None], *arguments: object) -> None:
        try:
            callback(*arguments)
        except Exception as error:
            self.handle_internal_error(error)

    def _move_to(self, state: State) -> None:
        if state not in TRANSITIONS[self.state]:
            raise RuntimeError(f"a stream cannot go from {self.state.name} to {state.name}")
        self.state = state

    def _begin_response(self) -> None:
        """Send the head and the first output, unless the claim is still worth waiting for."""
        if not self._wait_for_claim():
            self._send_head()
        elif self.state is State.WAITING:
            self._move_to(State.HOLDING)

    def _wait_for_claim(self) -> bool:
        """Return whether _stop_holding() is still to come, at the claim's verdict or its timeout."""
        if not self._is_claim_pending:
            return False
        timeout_s = CLAIM_TIMEOUT_S
        if self._attempt and self._owner.ledger.is_forwarded(self._attempt.key):
            # The verdict passes through the store, so it gets all the time that the TTFT target leaves.
            timeout_s = max(timeout_s, self._owner.bounds.max_delay_s)
        if self._claim_timer is None:
            wait_s = max(0.0, self.admitted_at + timeout_s - LAST_CLAIM_WAIT_S - time.monotonic())
            self._claim_timer = asyncio.get_running_loop().call_later(wait_s, self._start_last_claim_wait)
        return True

    def _start_last_claim_wait(self) -> None:
        stop_holding = self._isolate(self._stop_holding)
        self._claim_timer = asyncio.get_running_loop().call_later(LAST_CLAIM_WAIT_S, stop_holding)

    def _stop_holding(self) -> None:
        self._is_claim_pending = False
        if self._held_output:
            self._send_head()

    def _send_head(self) -> None:
        if self.state is not State.COMMITTING:
            self._move_to(State.STREAMING)
        self._responder.send_head(self._held_output)
        self.has_head, self._has_client_output, self._held_output = True, True, b""

    def _create_attempt(self, key: RequestKey) -> Attempt:
        self._attempt = Attempt(self._owner.ledger, key, self._connection, self.request.is_streaming)
        return self._attempt

    def _request_commit(self) -> None:
        if self._attempt is None:
            self._handle_commit_verdict(Verdict.GRANTED)
        else:
            self._attempt.commit_id(
                self._isolate(self._handle_claim_verdict), self._isolate(self._handle_commit_verdict)
            )

    def _handle_claim_verdict(self, verdict: Verdict) -> None:
        # The claim's holder may have failed, or have been refused by another server. So a stream that has
        # begun continues without the claim, and only a commit of its ID ends it.
        if verdict is Verdict.GRANTED or (verdict is Verdict.IN_PROGRESS and self.has_head):
            self._stop_holding()
        else:
            self.count_event("duplicates")
            assert self._attempt is not None
            if verdict is Verdict.EXPIRED and self._attempt.has_current_id(
                time.time(), self._owner.id_retention_s
            ):
                # A recovery has raised the ledger's watermark. The request is valid, so it counts as demand.
                self.count_event("refused")
                self.fail(errors.CURRENT_ID_REFUSED)
            else:
                self.fail(errors.VERDICT_ERRORS[verdict])

    def _handle_commit_verdict(self, verdict: Verdict) -> None:
        if verdict is not Verdict.GRANTED:
            self.fail(errors.VERDICT_ERRORS[verdict])
            return
        assert self.finish is not None
        if self.request.is_streaming and not self.has_head:
            self._send_head()
        self._end("completed")
        if self.request.is_streaming:
            marker_size = self._responder.end_stream(self.finish.end)
        else:
            marker_size = self._responder.send_reply(200, self.finish.end)
        if self._attempt is not None:
            self._attempt.track_marker(marker_size)

    def _handle_hang_up(self) -> None:
        self._call_isolated(self._end, "cancelled")

    def _handle_stalled_reader(self) -> None:
        self._call_isolated(self.fail, errors.CLIENT_TOO_SLOW)

    def _end_after_internal_error(self) -> None:
        try:
            self.log_event("failed", errors.INTERNAL_ERROR.code)
        finally:
            if self.state is not State.ENDED:
                self._end_as_failed()

    def _end_with_error(self, error: ApiError) -> None:
        self._count_error(error)
        self._end_as_failed()

    def _end_as_failed(self) -> None:
        self._end("failed")

    def _end(self, outcome: str) -> None:
        self._move_to(State.ENDED)
        try:
            self._count_end(outcome)
        finally:
            self._release_resources(may_reconnect=outcome == "cancelled" and bool(self.handle))

    def _release_resources(self, *, may_reconnect: bool) -> None:
        if self._claim_timer is not None:
            self._claim_timer.cancel()
        try:
            if self.link is not None:
                self.link.cancel_stream(self, may_reconnect=may_reconnect)
        finally:
            try:
                if self._attempt is not None:
                    self._attempt.release_id()
            finally:
                self._owner.remove_stream(self)
