"""Turns a client's bytes into a queue of HTTP/1.1 requests, within the limits on size and memory."""

import functools
import socket

import httptools
import msgspec

from spotmesh.config.router import LimitsConfig
from spotmesh.protocol.json_scanner import JsonScanner
from spotmesh.protocol.openai import DEFAULT_API_KEY, ApiError, ApiKey
from spotmesh.router.errors import INTERNAL_ERROR, OUT_OF_MEMORY, log_internal_error
from spotmesh.router.http.client_socket import ClientSocket
from spotmesh.router.http.memory_budget import MemoryBudget
from spotmesh.router.http.tls_handshake import ClientTls

MAX_PIPELINED_REQUESTS = 16
MAX_HEADER_FIELDS = 256
REQUEST_OVERHEAD_BYTES = 512
FIELD_OVERHEAD_BYTES = 128
"""The memory of a parsed header field, beyond its name and value."""
MAX_FRAMING_RATIO = 8
"""A chunk of one byte takes six on the wire."""


class HttpRequest(msgspec.Struct, gc=False):
    method: bytes
    target: bytes
    headers: dict[bytes, bytes]
    """Names are in lower case."""
    version: str
    keeps_alive: bool
    budget: MemoryBudget
    """check_head() may replace it, and set the next two fields."""
    is_reconnect: bool = False
    """It continues an admitted request, whose JSON was scanned then."""
    transcript_size: int = 0
    """The bytes that its body may have beyond limits.max_body_bytes."""
    body: bytes = b""
    scanner: JsonScanner | None = None
    """Has scanned the parts of the body before the last."""
    error: ApiError | None = None
    """Reading stopped here, so this is the connection's last request."""
    reserved_size: int = 0
    """Its part of `budget`."""
    path: bytes = b""
    """This field and the following ones are the application's."""
    endpoint: str = ""
    api_key: ApiKey = DEFAULT_API_KEY
    secret: bytes = b""
    is_key_removed: bool = False
    request_id: bytes = b""
    response_headers: bytes = b""

    def get_head_size(self, field_overhead_bytes: int) -> int:
        fields = self.headers
        field_size = sum(map(len, fields)) + sum(map(len, fields.values()))
        return len(self.target) + field_size + field_overhead_bytes * len(fields)

    def reserve_memory(self, budget: MemoryBudget, size: int) -> bool:
        """Replace the request's reservation. After a result of False, it has none."""
        self.release_memory()
        if is_reserved := budget.reserve(size):
            self.budget, self.reserved_size = budget, size
        return is_reserved

    def release_memory(self) -> None:
        self.budget.release(self.reserved_size)
        self.reserved_size = 0


class RequestReader(ClientSocket):
    """Most of the parser's callbacks are built-in methods, whose calls run no Python code."""

    __slots__ = (
        "_body_parts",
        "_body_size",
        "_counted_part_count",
        "_headers",
        "_limits",
        "_parser",
        "_partial",
        "_queue",
        "_read_size",
        "_received_size",
        "_target_parts",
        "_uploads",
        "on_body",
        "on_header",
        "on_message_begin",
        "on_url",
    )

    def __init__(
        self,
        accepted: socket.socket,
        tls: ClientTls | None,
        limits: LimitsConfig,
        uploads: MemoryBudget,
    ) -> None:
        super().__init__(accepted, tls)
        self._limits = limits
        self._uploads = uploads
        self._queue: list[HttpRequest] = []
        self._target_parts: list[bytes] = []
        """Not empty while a request is incomplete."""
        self._headers: dict[bytes, bytes] = {}
        self._body_parts: list[bytes] = []
        self._partial: HttpRequest | None = None
        """The request whose body is incomplete."""
        self._read_size = self._body_size = self._counted_part_count = 0
        self._received_size = -1
        """The bytes after the read in which the incomplete request began, or -1 during that read."""
        self.on_message_begin = functools.partial(self._target_parts.append, b"")
        self.on_url = self._target_parts.append
        self.on_header = self._headers.__setitem__
        self.on_body = self._body_parts.append
        self._parser: httptools.HttpRequestParser | None = httptools.HttpRequestParser(self)

    def check_head(self, request: HttpRequest) -> None:
        """Raise ApiError to reject a request without reading its body."""
        raise NotImplementedError

    def handle_partial_request(self, request: HttpRequest | None, is_first_read: bool) -> None:
        """A read ended inside a request. request is None until its head is complete."""
        raise NotImplementedError

    def is_busy(self) -> bool:
        """Return whether the next request must wait for an earlier response."""
        raise NotImplementedError

    def parse_data(self, data: bytes) -> None:
        """Treat data as reads of at most max_header_bytes, since limits are checked only between reads."""
        remainder, size = memoryview(data), self._limits.max_header_bytes
        while remainder and self._parser is not None:
            try:
                self._parse_read(self._parser, remainder[:size])
                remainder = remainder[size:]
            except httptools.HttpParserUpgrade as upgrade:
                remainder = memoryview(self._decline_upgrade() + remainder[upgrade.args[0] :])
            except httptools.HttpParserCallbackError as error:
                self._reject_for_exception(error.__context__ or error)
            except httptools.HttpParserError as error:
                self.reject_request(ApiError(400, "invalid_http", f"The request is not valid HTTP: {error}"))
            except Exception as error:
                self._reject_for_exception(error)

    def on_headers_complete(self) -> None:
        parser, fields = self._parser, self._headers
        assert parser is not None
        self._check_field_count()
        self._partial = request = HttpRequest(
            parser.get_method(),
            b"".join(self._target_parts),
            dict(zip(map(bytes.lower, fields), fields.values())),  # noqa: B905
            parser.get_http_version(),
            parser.should_keep_alive(),
            self._uploads,
        )
        if self._received_size >= 0:
            self._check_header_size(request.get_head_size(len(b": \r\n")))
        self.check_head(request)

    def on_message_complete(self) -> None:
        request = self._partial
        assert self._parser is not None and request is not None
        if self._parser.should_upgrade():
            return
        body = b"".join(self._body_parts)
        self._check_body_size(len(body) - request.transcript_size)
        if len(self._queue) >= MAX_PIPELINED_REQUESTS:
            message = f"At most {MAX_PIPELINED_REQUESTS} requests may be pipelined."
            raise ApiError(400, "too_many_pipelined_requests", message)
        if self._queue or self.is_busy():
            head_size = REQUEST_OVERHEAD_BYTES + request.get_head_size(FIELD_OVERHEAD_BYTES)
            self._reserve_upload(request, head_size + len(body))
        request.body = body
        self._queue.append(request)
        self._reset_request()

    def reject_request(self, error: ApiError) -> None:
        """Stop parsing. The error is the last response, after those of the earlier requests."""
        request = self._partial or HttpRequest(b"", b"", {}, "1.1", keeps_alive=False, budget=self._uploads)
        error.__context__ = None
        request.error, request.keeps_alive = error.with_traceback(None), False
        request.release_memory()
        self._parser = None
        self._reset_request()
        self._queue.append(request)

    def discard_requests(self) -> None:
        for request in (*self._queue, self._partial):
            if request is not None:
                request.release_memory()
        self._parser = None
        self._queue.clear()
        self._reset_request()

    def _parse_read(self, parser: httptools.HttpRequestParser, data: memoryview) -> None:
        self._read_size = len(data)
        parser.feed_data(data)
        if self._target_parts:
            self._check_partial_request()

    def _reject_for_exception(self, error: BaseException) -> None:
        if isinstance(error, ApiError):
            self.reject_request(error)
        else:
            log_internal_error(error)
            self.reject_request(INTERNAL_ERROR)

    def _reset_request(self) -> None:
        self._partial = None
        self._target_parts.clear()
        self._headers.clear()
        self._body_parts.clear()
        self._body_size = self._counted_part_count = 0
        self._received_size = -1

    def _check_partial_request(self) -> None:
        """Bound what accumulates between callbacks: a body, or an endless header, trailer or extension."""
        # The read in which a request begins may also hold the end of the previous one, so it is not counted.
        is_first_read = self._received_size < 0
        self._received_size = 0 if is_first_read else self._received_size + self._read_size
        request = self._partial
        if request is None:
            self._check_header_size(self._received_size)
            self._check_field_count()
        else:
            part = b"".join(self._body_parts[self._counted_part_count :])
            self._body_parts[self._counted_part_count :] = [part]
            self._counted_part_count += 1
            self._body_size += len(part)
            self._headers.clear()
            declared_size = int(request.headers.get(b"content-length", b"").lstrip(b"0").strip() or 0)
            self._check_body_size(max(declared_size, self._body_size) - request.transcript_size)
            self._check_header_size(self._received_size - MAX_FRAMING_RATIO * self._body_size)
            self._reserve_upload(request, declared_size or max(self._body_size, self._received_size))
            if not request.is_reconnect:
                request.scanner = request.scanner or JsonScanner()
                request.scanner.scan_part(part)
        self.handle_partial_request(request, is_first_read)

    def _reserve_upload(self, request: HttpRequest, size: int) -> None:
        if size > request.reserved_size and not request.reserve_memory(request.budget, size):
            raise ApiError(OUT_OF_MEMORY.status, OUT_OF_MEMORY.code, str(OUT_OF_MEMORY))

    def _decline_upgrade(self) -> bytes:
        """Return the head to parse again, without its upgrade. Java's client and curl offer h2c."""
        request = self._partial
        if request is None or request.headers.pop(b"upgrade", None) is None:
            self.reject_request(ApiError(400, "invalid_http", "CONNECT is not supported."))
            return b""
        head = b"%b %b HTTP/%b\r\n" % (request.method, request.target, request.version.encode())
        head += b"".join(b"%b: %b\r\n" % header for header in request.headers.items())
        request.release_memory()
        self._reset_request()
        self._parser = httptools.HttpRequestParser(self)
        return head + b"\r\n"

    def _check_field_count(self) -> None:
        if len(self._headers) > MAX_HEADER_FIELDS:
            raise ApiError(431, "headers_too_large", f"The request has over {MAX_HEADER_FIELDS} headers.")

    def _check_header_size(self, size: int) -> None:
        limit = self._limits.max_header_bytes
        if size > limit:
            raise ApiError(431, "headers_too_large", f"The request line and headers exceed {limit} bytes.")

    def _check_body_size(self, size: int) -> None:
        limit = self._limits.max_body_bytes
        if size > limit:
            raise ApiError(413, "body_too_large", f"The request body exceeds {limit} bytes.")
