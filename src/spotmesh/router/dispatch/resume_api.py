"""The requests that have the Spotmesh-Resume header (docs/reference/resume-protocol.md)."""

import time
from collections.abc import Callable

from spotmesh.protocol.envelope import ACKNOWLEDGE_SUFFIX, FAILOVER_SUFFIX, NEW_RESPONSE, RESUME_HEADER
from spotmesh.protocol.ledger import RequestKey
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.http.request_reader import HttpRequest
from spotmesh.router.streams.cursor import CursorCodec, create_binding
from spotmesh.router.streams.resumable import ResumableStream

_HEADER_NAME, _NEW_RESPONSE = RESUME_HEADER.lower().encode(), NEW_RESPONSE.encode()
_FAILOVER_SUFFIX, _ACKNOWLEDGE_SUFFIX = FAILOVER_SUFFIX.encode(), ACKNOWLEDGE_SUFFIX.encode()
_NEW_HEADERS = {
    _NEW_RESPONSE + first + second
    for first in (b"", _FAILOVER_SUFFIX)
    for second in (b"", _ACKNOWLEDGE_SUFFIX)
}


def is_resumable(request: HttpRequest) -> bool:
    return _HEADER_NAME in request.headers


def has_cursor(request: HttpRequest) -> bool:
    return request.headers.get(_HEADER_NAME, _NEW_RESPONSE).strip() not in _NEW_HEADERS


def can_fail_over(request: HttpRequest) -> bool:
    return _FAILOVER_SUFFIX in request.headers.get(_HEADER_NAME, b"")


def _get_client_id(request: HttpRequest, key: RequestKey | None) -> bytes:
    """An ID that the router minted differs between exchanges."""
    return request.request_id if key else b""


class ResumeApi:
    def __init__(
        self,
        dispatcher: Dispatcher,
        codec: CursorCodec,
        parse_body: Callable[[HttpRequest], CompletionRequest],
    ) -> None:
        self._dispatcher = dispatcher
        self._codec = codec
        self._parse_body = parse_body

    def create_stream(
        self,
        connection: HttpConnection,
        request: HttpRequest,
        key: RequestKey | None,
        completion: CompletionRequest,
        completion_id: str,
    ) -> ResumableStream:
        dispatcher = self._dispatcher
        binding = create_binding(request.secret, _get_client_id(request, key), request.endpoint, request.body)
        tenant = Tenant(completion.api_key_id, completion.user)
        stream = ResumableStream(
            dispatcher,
            connection,
            completion,
            request.request_id,
            tenant,
            completion_id,
            dispatcher.reconnector,
            self._codec,
            binding,
        )
        stream.needs_acknowledgment = key is not None and _ACKNOWLEDGE_SUFFIX in request.headers[_HEADER_NAME]
        dispatcher.reconnector.streams.add(stream)
        return stream

    def admit_reconnect(
        self, connection: HttpConnection, request: HttpRequest, key: RequestKey | None
    ) -> ApiError | None:
        """Return the refusal, or raise ApiError for an invalid request.

        The response was admitted once, so no overload refuses it. The resume budget bounds any new work.
        """
        dispatcher, reconnector = self._dispatcher, self._dispatcher.reconnector
        header, client_id = request.headers[_HEADER_NAME].strip(), _get_client_id(request, key)
        reconnect = self._codec.parse_reconnect(
            header, request.secret, client_id, request.endpoint, request.body, time.time()
        )
        cursor = reconnect.cursor
        if reconnect.is_cancel:
            reconnector.abandon_answer(reconnect)
            connection.respond(200, b"{}")
            return None
        if key is not None and not dispatcher.can_commit(key):
            return errors.LEDGER_UNAVAILABLE
        request.body, request.scanner = reconnect.body, None
        completion = self._parse_body(request)
        reconnector.supersede_stream(reconnect)
        dispatcher.balancer.assign_key(completion)
        stream = self.create_stream(connection, request, key, completion, cursor.completion_id)
        stream.restore_position(reconnect)
        dispatcher.add_stream(stream, None, key)
        dispatcher.counters.totals["reconnects"] += 1
        reconnector.attach_stream(stream, cursor.replica)
        return None
