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
RETRY_DELAY_RANGE_MS = (1000, 3000)
"""The SDKs add no jitter to a server's hint, so the hint carries it."""
RECONNECT_DELAY_RANGE_MS = (100, 300)
"""For a retry that is likely to reach another worker, in time for the TTFT target."""

_REASONS = {status.value: status.phrase.encode() for status in HTTPStatus}


def format_chunk(data: bytes) -> bytes:
    return b"%x\r\n%b\r\n" % (len(data), data)


def format_response(status: int, body: bytes, headers: bytes = b"") -> bytes:
    return b"HTTP/1.1 %d %b\r\nContent-Type: application/json\r\nContent-Length: %d\r\n%b\r\n%b" % (
        status,
        _REASONS.get(status, b"Unknown"),
        len(body),
        headers,
        body,
    )


def format_error_headers(error: ApiError, delay_range_ms: tuple[int, int] = RETRY_DELAY_RANGE_MS) -> bytes:
    if error.status in (429, 503, 504) or error.code == "request_in_progress":
        delay_ms = random.randrange(*delay_range_ms)
        delay_s = math.ceil(delay_ms / 1000)
        return b"Retry-After: %d\r\nretry-after-ms: %d\r\nx-should-retry: true\r\n" % (delay_s, delay_ms)
    if error.status == 401:
        return b"WWW-Authenticate: Bearer\r\n"
    return b"x-should-retry: false\r\n" if error.status == 409 else b""
