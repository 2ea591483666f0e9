"""The bytes of HTTP/1.1 responses."""

import math
import random
from http import HTTPStatus

from spotmesh.protocol.openai import ApiError

LAST_CHUNK = b"0\r\n\r\n"
CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"

STREAM_HEAD = (
    b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream; charset=utf-8\r\nCache-Control: no-cache\r\n"
    b"X-Accel-Buffering: no\r\nTransfer-Encoding: chunked\r\nx-request-id: %b\r\n%b\r\n"
)
CONNECTION_CLOSE = b"Connection: close\r\n"
EMPTY_COMMENT_CHUNK = b"3\r\n:\n\n\r\n"
CORS_HEADERS = (
    b"Access-Control-Allow-Origin: *\r\n"
    b"Access-Control-Expose-Headers: "
    b"x-request-id, request-id, retry-after, retry-after-ms, x-should-retry, spotmesh-resume, "
    b"spotmesh-region, spotmesh-revision, x-ratelimit-limit-requests, x-ratelimit-remaining-requests, "
    b"x-ratelimit-reset-requests, x-ratelimit-limit-tokens, x-ratelimit-remaining-tokens, "
    b"x-ratelimit-reset-tokens\r\n"
)
"""Any origin is safe, because a browser attaches no key by itself."""
RETRY_DELAY_RANGE_MS = (1000, 3000)
"""The SDKs add no jitter to a server's hint, so the hint carries it."""


def _format_retry_headers(delay_ms: int) -> bytes:
    return b"Retry-After: %d\r\nretry-after-ms: %d\r\n" % (math.ceil(delay_ms / 1000), delay_ms)


_RETRY_HEADERS = [_format_retry_headers(delay_ms) for delay_ms in range(*RETRY_DELAY_RANGE_MS, 10)]
_REASONS = {status.value: status.phrase.encode() for status in HTTPStatus}


def format_response(status: int, body: bytes, headers: bytes = b"") -> bytes:
    return b"HTTP/1.1 %d %b\r\nContent-Type: application/json\r\nContent-Length: %d\r\n%b\r\n%b" % (
        status,
        _REASONS.get(status, b"Unknown"),
        len(body),
        headers,
        body,
    )


def format_error_headers(error: ApiError, *, is_retryable: bool = True) -> bytes:
    if error.retry_delay_s:
        delay_ms = math.ceil(1000 * error.retry_delay_s + random.random() * RETRY_DELAY_RANGE_MS[0])
        return _format_retry_headers(delay_ms) + b"x-should-retry: true\r\n"
    if error.status in (429, 503, 504) or error.code in ("request_in_progress", "request_unconfirmed"):
        advice = b"x-should-retry: true\r\n" if is_retryable else b"x-should-retry: false\r\n"
        return _RETRY_HEADERS[int(random.random() * len(_RETRY_HEADERS))] + advice
    if error.status == 401:
        return b"WWW-Authenticate: Bearer\r\n"
    return b"x-should-retry: false\r\n" if error.status in (409, 502) else b""


def format_options_headers(methods: tuple[bytes, ...]) -> bytes:
    """A browser's preflight needs `authorization` by name, since the wildcard excludes it."""
    names = b", ".join(methods)
    return (
        b"Allow: %b\r\nAccess-Control-Allow-Methods: %b\r\n"
        b"Access-Control-Allow-Headers: authorization, *\r\nAccess-Control-Max-Age: 7200\r\n" % (names, names)
    )
