"""The exchange in which a client presents a receipt, and gets the completion marker.

The receipt shows that the client has all of the answer but its end, and it contains that end. So any router
can complete a committed answer, without a replica (journal/decisions/receipts.md).

The first presentation commits a tentative token, which is revoked like a plain client's if its marker is not
sent. A later one cannot know what the earlier ones did. It commits the final token, which replaces theirs.

An end that does not fit into one request has several receipts. Each part of it is treated like a marker: it
needs the grant, and prevents a revocation once a byte of it is sent.
"""

from spotmesh.protocol.frames import Finish
from spotmesh.protocol.ledger import RequestKey, Verdict
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.streams.cursor import Receipt
from spotmesh.router.streams.envelope_stream import EnvelopeStream, ResumeRegistry
from spotmesh.router.streams.responder import format_replica_headers
from spotmesh.router.streams.stream import State, StreamOwner


class ReceiptStream(EnvelopeStream):
    __slots__ = ("_is_final", "_receipt")

    def __init__(
        self,
        owner: StreamOwner,
        connection: HttpConnection,
        request: CompletionRequest,
        request_id: bytes,
        registry: ResumeRegistry,
        receipt: Receipt,
    ) -> None:
        tenant = Tenant(request.api_key_id, request.user)
        super().__init__(owner, connection, request, request_id, tenant, receipt.completion_id)
        self._registry, self._receipt, self._is_final = registry, receipt, False
        self.region, self.revision, self._ttft_s = receipt.region, receipt.revision, receipt.ttft_s
        self.resume_count, self.reconnect_count = receipt.resume_count, receipt.reconnect_count
        self.admitted_at -= receipt.duration_s
        self._responder.replica_headers = format_replica_headers(receipt.region, receipt.revision)

    def commit_receipt(self, key: RequestKey, *, is_retry: bool) -> None:
        if previous := self._registry.streams_by_handle.get(self._receipt.handle):
            previous.cut_exchange()
        self._registry.streams_by_handle[self._receipt.handle] = self
        self._is_final = is_retry
        self._create_attempt(key)
        self.commit(self._receipt.finish)

    def fail(self, error: ApiError) -> None:
        """The client repeats the exchange after a status of 500 or above. Other errors end its answer."""
        if self.state is State.ENDED:
            return
        if error.status >= 500 or not self.request.is_streaming:
            self._end_with_error(error)
            self._responder.send_error(error, self.request.endpoint)
        else:
            self._send_head()
            super().fail(error)

    def release_client(self) -> bool:
        self.cut_exchange()
        return True

    def send_keep_alive(self) -> None:
        """Heartbeats cover the commit."""

    def _send_head(self) -> None:
        """The responder writes it together with the marker, which saves a packet."""
        self.has_head = True

    def _count_tokens(self, finish: Finish) -> None:
        """The router that issued the receipt has counted them."""
        self.finish = finish

    def _request_commit(self) -> None:
        assert self._attempt is not None
        self._attempt.set_commit_token(self._receipt.handle, is_final=self._is_final)
        super()._request_commit()

    def _handle_commit_verdict(self, verdict: Verdict) -> None:
        if verdict in (Verdict.COMPLETED, Verdict.UNCONFIRMED) and not self._is_final:
            # A proxy may have repeated the exchange, so the ID's token may be this answer's.
            self._is_final = True
            self._request_commit()
        elif verdict is Verdict.GRANTED and self._receipt.is_part:
            assert self._attempt is not None
            self._end("receipts")
            self._attempt.track_marker(self._responder.send_part(self._receipt.finish.end))
        else:
            super()._handle_commit_verdict(verdict)

    def _end(self, outcome: str) -> None:
        self._discard_registration(self._receipt.handle)
        super()._end(outcome)
