"""The errors with which a valid request can end. docs/reference/api.md lists them."""

import logging
import traceback

import msgspec

from spotmesh.protocol.ledger import Verdict
from spotmesh.protocol.openai import ApiError

ENGINE_REJECTION_CODE = "engine_rejected"
OVER_CAPACITY = ApiError(429, "over_capacity", "All replicas are at capacity. Retry after the given delay.")
OVER_FAIR_SHARE = ApiError(
    429,
    "over_fair_share",
    "Capacity is short and this user holds the most streams. Retry after the given delay.",
)
ROUTER_OVERLOADED = ApiError(
    503, "router_overloaded", "This router is at its limit. Retry after the given delay."
)
ALL_ROUTERS_OVERLOADED = ApiError(
    429, "router_overloaded", "This router and the others are at their limit. Retry after the given delay."
)
"""For transports, which take a 503 to another router and pass a 429 to their caller."""
OUT_OF_MEMORY = ApiError(
    503, "router_overloaded", "This router holds too many request bodies. Retry after the given delay."
)
NO_REPLICAS = ApiError(503, "no_replicas", "This router can reach no ready replica.")
NO_RESIDENT_REPLICAS = ApiError(
    503, "no_replicas", "This router can reach no ready replica in the geographies of this API key."
)
LEDGER_UNAVAILABLE = ApiError(
    503, "ledger_unavailable", "The request ID ledger is unavailable, so no request with an ID can complete."
)
REPLICA_FAILED = ApiError(503, "replica_failed", "The replica failed and the answer could not be resumed.")
STREAM_STALLED = ApiError(503, "replica_failed", "The replica stopped producing tokens.")
FLEX_EVICTED = ApiError(429, "flex_evicted", "Standard requests needed the capacity of this flex request.")
CLIENT_TOO_SLOW = ApiError(400, "client_too_slow", "The client stopped reading the response.")
ROUTER_STOPPED = ApiError(503, "router_stopped", "The router stopped before the answer was complete.")
INTERNAL_ERROR = ApiError(500, "internal_error", "The router failed on this request. Its log has the cause.")
CURRENT_ID_REFUSED = ApiError(
    400,
    "request_id_expired",
    "The ledger refuses a UUIDv7 with this time, as it does for 60 s after a recovery.",
)
STREAM_LOST = ApiError(
    410, "stream_lost", "This router reaches no replica that retains the answer or can continue it."
)
TRANSCRIPT_TOO_LONG = ApiError(
    410,
    "stream_lost",
    "No replica retains the answer, and its transcript has more entries than its token limit allows.",
)
KEY_REMOVED = ApiError(401, "invalid_api_key", "No replica retains the answer, and its API key was removed.")
REPLICA_UNREACHABLE = ApiError(410, "replica_unreachable", "This router cannot reach the cursor's replica.")
"""Only for an attach-only reconnect, which the client repeats elsewhere."""
REPLICA_SILENT = ApiError(409, "request_in_progress", "The replica that has this answer is silent. Retry.")
CURSOR_EXPIRED = ApiError(410, "invalid_cursor", "The cursor's answer has expired, or was cancelled.")
ROUTER_FAULTS = (ROUTER_STOPPED, CLIENT_TOO_SLOW)
"""A client that can reconnect gets none of these, since another exchange may deliver its answer."""

VERDICT_ERRORS = {
    Verdict.COMPLETED: ApiError(409, "request_completed", "A request with this ID has already completed."),
    Verdict.IN_PROGRESS: ApiError(409, "request_in_progress", "A request with this ID is in progress."),
    Verdict.UNCONFIRMED: ApiError(
        409,
        "request_unconfirmed",
        "An earlier attempt with this ID reached its end, but its router has not reported whether it sent "
        "it. Retry. If this persists, that router has failed, and only a new ID can complete.",
    ),
    Verdict.EXPIRED: ApiError(
        400,
        "request_id_expired",
        "The time in this UUIDv7 is before the retention period or over 60 s ahead.",
    ),
    Verdict.UNAVAILABLE: ApiError(
        504, "commit_timeout", "The ledger did not confirm the completion in time."
    ),
}

CLIENT_CAUSES = frozenset(
    {
        "client_too_slow",
        "engine_rejected",
        "invalid_cursor",
        "outside_geography",
        "replica_unreachable",
        "request_completed",
        "request_in_progress",
        "request_id_expired",
        "request_unconfirmed",
        "stream_superseded",
    }
)
"""An admitted request that ends with one of these shows no fault of the service."""

logger = logging.getLogger(__name__)


class _ErrorObject(msgspec.Struct):
    message: object = "The engine rejected the request."


class _ErrorBody(msgspec.Struct):
    error: _ErrorObject


def create_engine_rejection(status: int, body: bytes) -> ApiError:
    """body is the JSON of a Response."""
    message = str(msgspec.json.decode(body, type=_ErrorBody).error.message)
    return ApiError(status, ENGINE_REJECTION_CODE, message)


def create_superseded_error() -> ApiError:
    return ApiError(410, "stream_superseded", "The client has cancelled this answer, or reconnected again.")


def create_engine_failure(engine_message: str) -> ApiError:
    """Clients are told not to retry it, since each attempt may crash an engine."""
    message = "Several engines failed on this request" + (f": {engine_message}" if engine_message else ".")
    return ApiError(502, "engine_failed", message)


def create_engine_refusal(engine_message: str) -> ApiError:
    message = "No engine accepted this request" + (f": {engine_message}" if engine_message else ".")
    return ApiError(503, "replica_failed", message)


def log_internal_error(error: BaseException) -> None:
    """The exception's message is omitted, because it may quote a prompt or a key."""
    stack = "".join(traceback.format_tb(error.__traceback__))
    logger.error("a request failed with %s", type(error).__name__, extra={"exception": stack})
