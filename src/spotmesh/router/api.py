"""The OpenAI-compatible endpoints: authentication, validation, request IDs and admission."""

import itertools
import re
import secrets
import time
from urllib.parse import unquote

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.answers import AnswerFormat
from spotmesh.protocol.control import ID_SAMPLE_PERIOD
from spotmesh.protocol.frames import Endpoint
from spotmesh.protocol.ledger import RequestKey, make_request_key
from spotmesh.protocol.openai import ApiError, CompletionRequest, parse_request
from spotmesh.router import errors
from spotmesh.router.connection import HttpConnection, HttpRequest
from spotmesh.router.dispatcher import Dispatcher
from spotmesh.router.reconnects import ReconnectLimiter
from spotmesh.router.responses import RECONNECT_DELAY_RANGE_MS, RETRY_DELAY_RANGE_MS
from spotmesh.router.stream import Stream

MINTED_ID_PREFIX = b"spotmesh-"
MAX_REQUEST_ID_LENGTH = 255
MODELS_PATH = b"/v1/models"
PROBE_PATHS = (b"/healthz", b"/readyz")
ENDPOINTS: dict[bytes, Endpoint] = {b"/v1/chat/completions": "chat", b"/v1/completions": "completions"}

_match_request_id = re.compile(rb"[\x20-\x7e]{1,%d}" % MAX_REQUEST_ID_LENGTH).fullmatch


def _get_api_key(request: HttpRequest) -> bytes:
    scheme, _, key = request.headers.get(b"authorization", b"").partition(b" ")
    return key.strip() if scheme.lower() == b"bearer" else b""


def _get_request_id(request: HttpRequest) -> bytes | None:
    request_id = request.headers.get(b"idempotency-key") or request.headers.get(b"x-request-id")
    if not request_id:
        return None
    request_id = request_id.strip()
    if not _match_request_id(request_id):
        message = f"A request ID is 1 to {MAX_REQUEST_ID_LENGTH} printable ASCII characters."
        raise ApiError(400, "invalid_request_id", message)
    if request_id.startswith(MINTED_ID_PREFIX):
        message = f"The request ID prefix {MINTED_ID_PREFIX.decode()!r} is reserved for minted IDs."
        raise ApiError(400, "invalid_request_id", message)
    return request_id


def _is_sdk_retry(request: HttpRequest) -> bool:
    """OpenAI's SDKs send no request ID, but they number their retries."""
    return request.headers.get(b"x-stainless-retry-count", b"0") != b"0"


class Api:
    def __init__(self, config: ServiceConfig, dispatcher: Dispatcher, reconnects: ReconnectLimiter) -> None:
        self.limits = config.limits
        self.connections: set[HttpConnection] = set()
        self.is_draining = False
        self.api_keys: frozenset[bytes] = frozenset()
        self._model = config.model
        self._model_json = msgspec.json.encode(config.model)
        self._started_at = int(time.time())
        self._dispatcher = dispatcher
        self._reconnects = reconnects
        self._serial_numbers = itertools.count(secrets.randbits(92) + (1 << 92))

    def get_unready_reason(self) -> str | None:
        if self.is_draining:
            return "the router is draining"
        if not self._dispatcher.balancer.links:
            return "no ready replica is reachable"
        return None if self._dispatcher.ledger.is_available else "the ledger is unavailable"

    def add_connection(self, connection: HttpConnection) -> None:
        self.connections.add(connection)
        self._reconnects.record_accept()

    def count_error(self, error: ApiError) -> None:
        self._dispatcher.counters.errors[error.code] += 1

    def check_head(self, request: HttpRequest) -> None:
        path = request.path
        if path not in PROBE_PATHS and _get_api_key(request) not in self.api_keys:
            raise ApiError(401, "invalid_api_key", "Send a valid API key as 'Authorization: Bearer KEY'.")
        if path in ENDPOINTS:
            allowed_method = b"POST"
        elif path in PROBE_PATHS or path == MODELS_PATH or path.startswith(MODELS_PATH + b"/"):
            allowed_method = b"GET"
        else:
            paths = ", ".join(known_path.decode() for known_path in (*ENDPOINTS, MODELS_PATH))
            raise ApiError(404, "unknown_path", f"The path is not one of {paths}.")
        if request.method != allowed_method:
            raise ApiError(405, "method_not_allowed", f"This path takes only {allowed_method.decode()}.")

    def handle_request(self, connection: HttpConnection, request: HttpRequest) -> None:
        id_header = b""
        try:
            client_id = _get_request_id(request)
            serial_number = next(self._serial_numbers)
            request_id = client_id or b"%b%x" % (MINTED_ID_PREFIX, serial_number)
            id_header = b"x-request-id: %b\r\n" % request_id
            if request.path not in ENDPOINTS:
                connection.respond(200, self._get_resource(request.path), id_header)
                return
            completion = parse_request(
                ENDPOINTS[request.path], request.body, self._model, self.limits.max_tokens
            )
            if completion.is_streaming and request.version != "1.1":
                message = (
                    "Streaming requires HTTP/1.1: an older client cannot tell a cut answer from a whole one."
                )
                raise ApiError(400, "http_version_not_supported", message)
        except ApiError as error:
            connection.respond_error(error, id_header)
            return

        dispatcher, api_key = self._dispatcher, _get_api_key(request)
        key = make_request_key(api_key, client_id) if client_id else None
        self._count_demand(request, completion, key)
        tenant = hash((api_key, completion.user))
        has_ledger = key is None or dispatcher.ledger.is_available
        link = dispatcher.choose_link(completion, tenant, key) if has_ledger else errors.LEDGER_UNAVAILABLE
        if isinstance(link, ApiError):
            self._refuse_request(connection, request, link, id_header)
            return
        dispatcher.counters.totals["admitted"] += 1
        completion_id = f"{'chatcmpl' if completion.endpoint == 'chat' else 'cmpl'}-{serial_number:x}"
        answer_format = AnswerFormat(completion.endpoint, completion_id, int(time.time()), self._model_json)
        stream = Stream(dispatcher, connection, completion, request_id, tenant, answer_format)
        dispatcher.add_stream(stream, link)
        if key is not None:
            stream.claim(key)

    def _refuse_request(
        self, connection: HttpConnection, request: HttpRequest, refusal: ApiError, id_header: bytes
    ) -> None:
        """If this worker refuses because it has become slower, make the client reconnect.

        A rise in demand reaches the other workers too, and reconnects would only lengthen token gaps.
        """
        shedder = self._dispatcher.shedder
        self._dispatcher.counters.totals["refused"] += 1
        is_worker_limited = refusal is errors.ROUTER_OVERLOADED or (
            refusal is errors.OVER_FAIR_SHARE and shedder.is_pressure_local
        )
        delay_range_ms = RETRY_DELAY_RANGE_MS
        if is_worker_limited and shedder.stream_limit.is_near_usual_load and self._reconnects.acquire_close():
            connection.disable_keep_alive()
            # If no worker has room, an SDK must not use up both of its retries at once.
            if not _is_sdk_retry(request):
                delay_range_ms = RECONNECT_DELAY_RANGE_MS
        connection.respond_error(refusal, id_header, delay_range_ms)

    def _count_demand(
        self, request: HttpRequest, completion: CompletionRequest, key: RequestKey | None
    ) -> None:
        counters = self._dispatcher.counters
        if key is None:
            if _is_sdk_retry(request):
                return
        elif key.digest[-1] % ID_SAMPLE_PERIOD == 0:
            counters.sampled_ids.append(int.from_bytes(key.digest[:8], "little"))
        counters.totals["attempts"] += 1
        counters.totals["prompt_tokens"] += completion.prompt_token_count

    def _get_resource(self, path: bytes) -> bytes:
        if path in PROBE_PATHS:
            if path == b"/readyz" and (reason := self.get_unready_reason()):
                raise ApiError(503, "not_ready", f"Not ready: {reason}.")
            return b'{"status":"ok"}'
        model = {"id": self._model, "object": "model", "created": self._started_at, "owned_by": "spotmesh"}
        if path == MODELS_PATH:
            return msgspec.json.encode({"object": "list", "data": [model]})
        if unquote(path.removeprefix(MODELS_PATH + b"/")) != self._model:
            raise ApiError(
                404, "model_not_found", f"This service has only the model {self._model!r}.", "model"
            )
        return msgspec.json.encode(model)
