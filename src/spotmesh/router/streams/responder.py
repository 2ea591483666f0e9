"""Writes the beginning and the end of a stream's response: plainly, or in the envelope of a resumable one."""

import base64
import functools
from urllib.parse import quote

import msgspec

from spotmesh.protocol import envelope
from spotmesh.protocol.frames import format_chunk
from spotmesh.protocol.openai import ApiError
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.http.responses import LAST_CHUNK, STREAM_HEAD, format_error_headers

_ENVELOPE_HEADER = b"%b: 1\r\n" % envelope.RESUME_HEADER.encode()
_NEWLINES_TO_SPACES = bytes.maketrans(b"\r\n", b"  ")


@functools.lru_cache(1024)
def format_replica_headers(region: str, revision: str) -> bytes:
    return f"spotmesh-region: {quote(region)}\r\nspotmesh-revision: {quote(revision)}\r\n".encode()


class Responder:
    """The methods that end a complete response return the size of its end, of which no byte may have been
    sent if the ID is to be freed."""

    __slots__ = ("_connection", "_request_id", "replica_headers")

    def __init__(self, connection: HttpConnection, request_id: bytes) -> None:
        self._connection = connection
        self._request_id = request_id
        self.replica_headers = b""

    def send_head(self, output: bytes) -> None:
        self._connection.write(self._format_head(b"") + output)

    def end_stream(self, marker: bytes) -> int:
        # Any part of it may show the finish reason.
        end = format_chunk(marker) + LAST_CHUNK
        self._connection.end_response(self._take_unsent_head() + end)
        return len(end)

    def abort_stream(self, error_event: bytes) -> None:
        self._connection.abort_response(self._take_unsent_head() + format_chunk(error_event))

    def send_reply(self, status: int, body: bytes, headers: bytes = b"") -> int:
        headers += self.replica_headers
        self._connection.respond(status, body, b"x-request-id: %b\r\n%b" % (self._request_id, headers))
        # A reply is incomplete without its closing brace.
        return len(body) - len(body.rstrip()) + 1

    def send_error(self, error: ApiError, endpoint: str) -> None:
        self.send_reply(error.status, error.encode(endpoint), format_error_headers(error))

    def _take_unsent_head(self) -> bytes:
        return b""

    def _format_head(self, headers: bytes) -> bytes:
        headers += self.replica_headers
        return STREAM_HEAD % (self._request_id, headers + self._connection.announce_last_stream())


class EnvelopeResponder(Responder):
    """The envelope's head goes out with the first comment, so an HTTP status may have to travel inside it."""

    __slots__ = ("_has_envelope",)

    def __init__(self, connection: HttpConnection, request_id: bytes) -> None:
        super().__init__(connection, request_id)
        self._has_envelope = False

    def send_head(self, output: bytes) -> None:
        self.write_chunks(output)

    def write_chunks(self, chunks: bytes) -> None:
        if chunks := self._take_unsent_head() + chunks:
            self._connection.write(chunks)

    def end_stream(self, marker: bytes) -> int:
        return super().end_stream(marker + envelope.END_COMMENT + envelope.BLOCK_END)

    def abort_stream(self, error_event: bytes) -> None:
        super().abort_stream(error_event + envelope.ERROR_COMMENT + envelope.BLOCK_END)

    def redirect_stream(self, error_event: bytes) -> None:
        super().abort_stream(error_event + envelope.REDIRECT_COMMENT + envelope.BLOCK_END)

    def send_receipt(self, receipt: bytes) -> None:
        super().end_stream(envelope.RECEIPT_PREFIX + receipt + envelope.BLOCK_END)
        self._connection.expedite_next_read()

    def send_part(self, part: bytes) -> int:
        return super().end_stream(envelope.PART_PREFIX + base64.b64encode(part) + envelope.BLOCK_END)

    def send_reply(self, status: int, body: bytes, headers: bytes = b"") -> int:
        if not self._has_envelope and status != 200:
            return super().send_reply(status, body, headers)
        lines = (headers.lower() + self.replica_headers).decode().splitlines()
        fields = dict(line.split(": ") for line in lines)
        head = msgspec.json.encode([status, fields | {"content-type": "application/json"}])
        # In JSON, a raw line break can only be whitespace.
        parts = (envelope.REPLY_PREFIX, head, envelope.REPLY_BODY_PREFIX, body.translate(_NEWLINES_TO_SPACES))
        super().end_stream(b"".join((*parts, envelope.BLOCK_END)))
        return len(b"}" + envelope.BLOCK_END + b"\r\n" + LAST_CHUNK) + len(body) - len(body.rstrip())

    def _take_unsent_head(self) -> bytes:
        if self._has_envelope:
            return b""
        self._has_envelope = True
        return self._format_head(_ENVELOPE_HEADER)
