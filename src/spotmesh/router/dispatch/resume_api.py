"""The requests that have the Spotmesh-Resume header (docs/reference/resume-protocol.md)."""

import contextlib
import re
import time
from collections.abc import Callable
from typing import cast

from spotmesh.config.router import LimitsConfig
from spotmesh.protocol import envelope
from spotmesh.protocol.frames import Endpoint
from spotmesh.protocol.ledger import RequestKey
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.http import routes
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.http.request_reader import HttpRequest
from spotmesh.router.streams.cursor import INVALID_CURSOR, CursorCodec, ParsedFields, create_binding
from spotmesh.router.streams.receipt import ReceiptStream
from spotmesh.router.streams.resumable import ResumableStream

MAX_TRANSCRIPT_BYTES = 32 << 20
"""With the largest body, it fits into a frame to an agent."""
MAX_ARRAYS_PER_TOKEN = 3
MAX_DELIMITERS_PER_TOKEN = 32
TOKEN_LIMIT_MARGIN = 1024
"""A token adds at most one entry of two arrays to a transcript. The rest allows for the answer's own text."""

_HEADER_NAME, _NEW_RESPONSE = envelope.RESUME_HEADER.lower().encode(), envelope.NEW_RESPONSE.encode()
_FAILOVER_SUFFIX, _COMMIT_REQUEST = envelope.FAILOVER_SUFFIX.encode(), envelope.COMMIT_REQUEST.encode()
_REPLACEABLE_SUFFIX, _LOST_SUFFIX = envelope.REPLACEABLE_SUFFIX.encode(), envelope.LOST_SUFFIX.encode()
_NEW_HEADERS = (_NEW_RESPONSE, _NEW_RESPONSE + _FAILOVER_SUFFIX)
_COMMIT_HEADERS = (_COMMIT_REQUEST, _COMMIT_REQUEST + envelope.RETRY_SUFFIX.encode())
_match_lost_suffix = re.compile(rb"(.*)%b(\d{1,9})" % re.escape(_LOST_SUFFIX)).fullmatch
_match_empty_position = re.compile(rb"[^.]+\.0\.\d+\.0(\.|$)").match
_match_transcript_size = re.compile(rb"[^.]+\.\d+\.\d+\.(\d{1,15})").match
_find_stream_field = re.compile(rb'"stream"\s*:\s*true').search


def _split_header(request: HttpRequest) -> tuple[bytes, bool, int]:
    """Return the header without its last two suffixes, whether the ID is replaceable, and the lost count."""
    header, lost_count = request.headers[_HEADER_NAME].strip(), 0
    if match := _LOST_SUFFIX in header and _match_lost_suffix(header):
        header, lost_count = match[1], int(match[2])
    return header.removesuffix(_REPLACEABLE_SUFFIX), header.endswith(_REPLACEABLE_SUFFIX), lost_count


def is_resumable(request: HttpRequest) -> bool:
    return _HEADER_NAME in request.headers


def has_cursor(request: HttpRequest) -> bool:
    return _HEADER_NAME in request.headers and _split_header(request)[0] not in _NEW_HEADERS


def get_transcript_size(request: HttpRequest) -> int:
    """For a request with a cursor, whose body may exceed limits.max_body_bytes by the result."""
    match = _match_transcript_size(request.headers[_HEADER_NAME].strip())
    return min(int(match[1]), MAX_TRANSCRIPT_BYTES) if match else 0


def has_receipt(request: HttpRequest) -> bool:
    return request.headers.get(_HEADER_NAME, b"").strip() in _COMMIT_HEADERS


def is_awaiting_first_token(request: HttpRequest) -> bool:
    """For a request with a cursor. It is only a priority, so the body is not parsed."""
    header = request.headers[_HEADER_NAME].strip()
    return bool(_match_empty_position(header) and _find_stream_field(request.body))


def can_fail_over(request: HttpRequest) -> bool:
    return _FAILOVER_SUFFIX in request.headers.get(_HEADER_NAME, b"")


def _is_plausible_transcript(transcript: bytes, max_tokens: int) -> bool:
    """Bound the JSON values that a router or an agent would decode on its event loop."""
    token_count = max_tokens + TOKEN_LIMIT_MARGIN
    if transcript.count(b"[") > MAX_ARRAYS_PER_TOKEN * token_count:
        return False
    delimiter_count = len(transcript) - len(transcript.translate(None, b'{,:"'))
    return delimiter_count <= MAX_DELIMITERS_PER_TOKEN * token_count


def _get_bound_id(request: HttpRequest, key: RequestKey | None, is_replaceable: bool) -> bytes:
    """An ID that the router minted, or that the transport may replace, differs between exchanges."""
    return request.request_id if key and not is_replaceable else b""


class ResumeApi:
    def __init__(
        self,
        dispatcher: Dispatcher,
        codec: CursorCodec,
        parse_body: Callable[[HttpRequest, ParsedFields | None], CompletionRequest],
        get_limits: Callable[[], LimitsConfig],
    ) -> None:
        self._dispatcher = dispatcher
        self._codec = codec
        self._parse_body = parse_body
        self._get_limits = get_limits

    def create_stream(
        self,
        connection: HttpConnection,
        request: HttpRequest,
        key: RequestKey | None,
        completion: CompletionRequest,
        completion_id: str,
    ) -> ResumableStream:
        dispatcher = self._dispatcher
        _, is_replaceable, lost_count = _split_header(request)
        bound_id = _get_bound_id(request, key, is_replaceable)
        binding = create_binding(request.secret, bound_id, request.endpoint, request.body)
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
        stream.is_id_replaceable, stream.lost_replica_count = is_replaceable, lost_count
        stream.max_receipt_size = self._get_limits().max_body_bytes if bound_id else 0
        dispatcher.reconnector.streams.add(stream)
        return stream

    def admit_reconnect(
        self, connection: HttpConnection, request: HttpRequest, key: RequestKey | None
    ) -> ApiError | None:
        """Return the refusal, or raise ApiError for an invalid request.

        The response was admitted once, so no overload refuses it. The resume budget bounds any new work.
        """
        dispatcher, reconnector = self._dispatcher, self._dispatcher.reconnector
        header, is_replaceable, _ = _split_header(request)
        client_id = _get_bound_id(request, key, is_replaceable)
        reconnect = self._codec.parse_reconnect(
            header, request.secret, client_id, request.endpoint, request.body, time.time()
        )
        cursor = reconnect.cursor
        if reconnect.is_cancel:
            on_reply = None
            if recorder := dispatcher.usage_recorder:
                # A body that the configuration no longer permits must not prevent the cancellation.
                with contextlib.suppress(ApiError):
                    completion = self._parse_body(request, cursor.fields)
                    on_reply = recorder.prepare_cancellation(request, completion, cursor)
            reconnector.abandon_answer(reconnect, on_reply)
            connection.respond(200, b"{}")
            return None
        if key is not None and not dispatcher.can_commit(key):
            return errors.LEDGER_UNAVAILABLE
        request.body, request.scanner = reconnect.body, None
        completion = self._parse_body(request, cursor.fields)
        reconnector.supersede_stream(reconnect)
        if cursor.fields is None:
            dispatcher.balancer.assign_key(completion)
        stream = self.create_stream(connection, request, key, completion, cursor.completion_id)
        max_tokens = completion.max_tokens or self._get_limits().max_tokens
        if request.is_key_removed:
            # A continuation would let the key's holder choose a new prompt.
            stream.continuation_error = errors.KEY_REMOVED
        if not _is_plausible_transcript(reconnect.transcript, max_tokens):
            # The cursor's replica needs no transcript, so it may still deliver the answer.
            stream.continuation_error = errors.TRANSCRIPT_TOO_LONG
            reconnect = reconnect._replace(transcript=b"")
        stream.restore_position(reconnect)
        dispatcher.key_limits.track_reconnect(stream, request.api_key)
        dispatcher.add_stream(stream, None, key)
        dispatcher.counters.totals["reconnects"] += 1
        reconnector.attach_stream(stream, cursor.replica)
        return None

    def commit_receipt(
        self, connection: HttpConnection, request: HttpRequest, key: RequestKey | None
    ) -> ApiError | None:
        """Return the refusal, or raise ApiError for an invalid request. No overload refuses a receipt."""
        dispatcher, api_key = self._dispatcher, request.api_key
        if key is None or request.version != "1.1":
            raise ApiError(*INVALID_CURSOR)
        binding = create_binding(request.secret, request.request_id, request.endpoint, b"")
        receipt = self._codec.parse_receipt(request.body, binding)
        if not dispatcher.can_commit(key):
            return errors.LEDGER_UNAVAILABLE
        completion = CompletionRequest(
            cast(Endpoint, request.endpoint),
            b"",
            receipt.user,
            receipt.prompt_token_count,
            None,
            receipt.is_streaming,
            api_key.id,
            receipt.is_flex,
            choice_count=0,
            key_name=api_key.name,
            traceparent=routes.get_traceparent(request.headers) if b"traceparent" in request.headers else "",
        )
        stream = ReceiptStream(
            dispatcher, connection, completion, request.request_id, dispatcher.reconnector, receipt
        )
        dispatcher.reconnector.streams.add(stream)
        dispatcher.add_stream(stream, None, None)
        stream.commit_receipt(key, is_retry=request.headers[_HEADER_NAME].strip() != _COMMIT_REQUEST)
        return None
