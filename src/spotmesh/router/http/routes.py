"""What a request's head means: its route, its API key and its IDs."""

import re
from collections.abc import Sequence

from spotmesh.protocol.openai import ApiError

MINTED_ID_PREFIX = b"spotmesh-"
MAX_REQUEST_ID_LENGTH = 255
MODELS_PATH = b"/v1/models"
PROBE_PATHS = (b"/healthz", b"/readyz")
COUNT_PATH = b"/v1/messages/count_tokens"
ENDPOINTS = {
    b"/v1/chat/completions": "chat",
    b"/v1/completions": "completions",
    b"/v1/responses": "responses",
    b"/v1/messages": "messages",
    COUNT_PATH: "messages",
}

_match_id = re.compile(rb"[\x20-\x7e]{1,%d}" % MAX_REQUEST_ID_LENGTH).fullmatch
_match_traceparent = re.compile(
    rb"(?!ff)[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}"
).fullmatch
_ORIGIN = re.compile(rb"\Ahttps?://[^/]*")


def normalize_path(target: bytes) -> bytes:
    """Remove the origin, the query and the empty segments that result from joining a base URL and a path."""
    path = _ORIGIN.sub(b"", target.partition(b"?")[0])
    return b"/" + b"/".join(filter(None, path.split(b"/")))


def get_allowed_methods(path: bytes) -> tuple[bytes, ...]:
    if path in ENDPOINTS:
        return (b"POST", b"OPTIONS")
    if path in PROBE_PATHS or path == MODELS_PATH or path.startswith(MODELS_PATH + b"/"):
        return (b"GET", b"HEAD", b"OPTIONS")
    paths = ", ".join(known_path.decode() for known_path in (*ENDPOINTS, MODELS_PATH))
    raise ApiError(404, "unknown_path", f"The path is not one of {paths}.")


def get_secrets(headers: dict[bytes, bytes]) -> list[bytes]:
    """Return the key of each header that OpenAI's, Anthropic's or Azure's clients use."""
    scheme, _, token = headers.get(b"authorization", b"").partition(b" ")
    values = (
        token if scheme.lower() == b"bearer" else None,
        headers.get(b"x-api-key"),
        headers.get(b"api-key"),
    )
    return [value.strip() for value in values if value]


def get_idempotency_key(headers: dict[bytes, bytes], names: Sequence[bytes]) -> bytes | None:
    """Return the value of the first header in names that is set. Quotes are part of it."""
    for name in names:
        if value := headers.get(name):
            value = value.strip()
            if not _match_id(value):
                message = f"A request ID is 1 to {MAX_REQUEST_ID_LENGTH} printable ASCII characters."
                raise ApiError(400, "invalid_request_id", message)
            if value.startswith(MINTED_ID_PREFIX):
                message = f"The request ID prefix {MINTED_ID_PREFIX.decode()!r} is reserved for minted IDs."
                raise ApiError(400, "invalid_request_id", message)
            return value
    return None


def get_traceparent(headers: dict[bytes, bytes]) -> str:
    """Return the header of W3C Trace Context, which specifies that an invalid one is ignored."""
    value = headers.get(b"traceparent")
    return value.strip().decode() if value and _match_traceparent(value.strip()) else ""


def get_trace_id(headers: dict[bytes, bytes]) -> bytes:
    """Return X-Request-Id, or nothing if it is unfit for a header or a log."""
    value = headers.get(b"x-request-id")
    return value.strip() if value and _match_id(value) else b""
