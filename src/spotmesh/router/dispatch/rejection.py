"""Counts, logs and answers a request that gets no stream."""

from typing import Literal

from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors
from spotmesh.router.auth.rate_limiter import RATE_LIMIT_CODE
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.dispatch.resume_api import (
    can_fail_over,
    has_cursor,
    has_receipt,
    is_resumable,
)
from spotmesh.router.http import routes
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.http.request_reader import HttpRequest


def reject_request(
    dispatcher: Dispatcher,
    connection: HttpConnection,
    request: HttpRequest,
    error: ApiError,
    completion: CompletionRequest | None = None,
    *,
    is_flex: bool = False,
    has_peer_room: bool = True,
) -> None:
    if request.path not in routes.PROBE_PATHS:
        if (outcome := classify_error(error)) == "refused":
            dispatcher.counters.totals["flex_refused" if is_flex else "refused"] += 1
        dispatcher.counters.log_request(
            outcome,
            error.code,
            request.request_id,
            completion,
            trace_id=routes.get_trace_id(request.headers),
            api_key_id=request.api_key.id,
            is_flex=is_flex,
        )
        if (recorder := dispatcher.usage_recorder) and request.secret and request.endpoint:
            recorder.record_request(request, outcome, error, completion, is_flex)
    if b"anthropic-version" in request.headers and not request.endpoint:
        request.endpoint = "messages"
    headers = format_id_header(request)
    if error.status == 405:
        headers += b"Allow: %b\r\n" % b", ".join(routes.get_allowed_methods(request.path))
    is_cut_off = error is errors.LEDGER_UNAVAILABLE and dispatcher.is_isolated_from_ledger
    if error.code == errors.NO_REPLICAS.code or is_cut_off:
        # A TCP proxy reads no /readyz, and can give the retry to another router only on a new connection.
        connection.request_reconnect()
    is_retryable = error is not errors.ROUTER_OVERLOADED or dispatcher.admission.should_allow_retries()
    # A failover adds nothing to this worker's backlog.
    is_retryable = is_retryable or (has_peer_room and can_fail_over(request))
    is_shared = error is errors.ROUTER_OVERLOADED and not has_peer_room
    if is_shared and is_resumable(request) and not (has_cursor(request) or has_receipt(request)):
        error = errors.ALL_ROUTERS_OVERLOADED
    connection.respond_error(error, headers, is_retryable=is_retryable)


def classify_error(error: ApiError) -> Literal["invalid", "limited", "refused"]:
    """Only `refused` is demand, and a fault of the service."""
    if error.code == RATE_LIMIT_CODE:
        return "limited"
    return "refused" if error.status in (429, 503) else "invalid"


def format_id_header(request: HttpRequest) -> bytes:
    return b"x-request-id: %b\r\n" % request.request_id
