"""The endpoints: authentication, validation, and the way to admission."""

import itertools
import secrets
import time
from functools import partial
from typing import Literal, cast
from urllib.parse import unquote

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import ID_SAMPLE_PERIOD, NO_REPLICA_REASON
from spotmesh.protocol.frames import Endpoint
from spotmesh.protocol.ledger import RequestKey, make_request_key
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import BYTES_PER_TOKEN, ApiError, ApiKey, CompletionRequest, parse_request
from spotmesh.router import errors
from spotmesh.router.admission.cost_meter import TICK_INTERVAL_S
from spotmesh.router.auth.api_keys import describe_key
from spotmesh.router.auth.rate_limiter import RATE_LIMIT_CODE
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.dispatch.resident_streams import relocate_streams
from spotmesh.router.dispatch.resume_api import (
    ResumeApi,
    can_fail_over,
    has_cursor,
    has_receipt,
    is_awaiting_first_token,
    is_resumable,
)
from spotmesh.router.dispatch.token_counts import TokenCount
from spotmesh.router.http import routes
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.http.memory_budget import WorkerMemory
from spotmesh.router.http.request_reader import HttpRequest
from spotmesh.router.http.responses import CORS_HEADERS, format_options_headers
from spotmesh.router.streams.cursor import CursorCodec
from spotmesh.router.streams.stream import Stream
from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.router.telemetry.summary import DRAINING_REASON

_COMPLETION_ID_FORMATS = {
    "chat": "chatcmpl-%x",
    "completions": "cmpl-%x",
    "responses": "resp_%x",
    "messages": "msg_%x",
}


class Api:
    def __init__(self, config: ServiceConfig, dispatcher: Dispatcher, codec: CursorCodec) -> None:
        self.limits = config.limits
        self.memory = WorkerMemory(config.limits)
        self.connections: set[HttpConnection] = set()
        self.is_draining = False
        self.is_behind_balancer = False
        """The balancer compares routers by their weights, so no refusal is needed to move load."""
        self.has_peer_room = True
        self._keyless_connections: dict[HttpConnection, None] = {}
        """Oldest first."""
        self._keys: dict[bytes, bool] = {}
        """Whether each secret is a flex key. There may be millions, so its ID is computed when it is used."""
        self._keys_with_options: dict[bytes, ApiKey] = {}
        self._id_headers = [
            b"idempotency-key",
            *(name.lower().encode() for name in self.limits.request_id_headers),
        ]
        self._model, self._model_aliases = config.model, config.model_aliases
        self._withhold = config.engine.withhold
        self._started_at = int(time.time())
        self._dispatcher = dispatcher
        self._resume_api = ResumeApi(
            dispatcher, codec, self._parse_request, lambda: self.limits.max_body_bytes
        )
        self._admission = dispatcher.admission
        self._counters = dispatcher.counters
        self._residency = dispatcher.residency
        self._serial_numbers = itertools.count(secrets.randbits(92) + (1 << 92))

    def set_config(self, config: ServiceConfig) -> None:
        self.limits, self._model_aliases = config.limits, config.model_aliases
        self._residency.set_config(config)
        relocate_streams(self._dispatcher)

    def set_keys(self, message: ApiKeys) -> None:
        self._keys.update({secret: secret in message.flex_keys for secret in message.keys})
        for secret in message.removed_keys:
            self._keys.pop(secret, None)
        for secret in message.keys | message.removed_keys:
            self._keys_with_options.pop(secret, None)
        self._keys_with_options.update(message.keys_with_options)
        if self._residency.set_keys(message.keys, message.keys_with_options):
            relocate_streams(self._dispatcher)

    def get_unready_reason(self) -> str | None:
        """A ledger outage is not a reason: requests without an ID are still served."""
        if self.is_draining:
            return DRAINING_REASON
        if not self._keys:
            return "the API keys file grants no key"
        return None if self._dispatcher.balancer.links else NO_REPLICA_REASON

    def add_connection(self, connection: HttpConnection) -> None:
        self.connections.add(connection)
        self._keyless_connections[connection] = None

    def remove_connection(self, connection: HttpConnection) -> None:
        self.connections.remove(connection)
        self._keyless_connections.pop(connection, None)

    def close_keyless_connection(self) -> bool:
        if oldest := next(iter(self._keyless_connections), None):
            oldest.close()
        return oldest is not None

    def count_error(self, error: ApiError) -> None:
        self._counters.errors[error.code] += 1

    def record_unread_response(self, request_id: bytes) -> None:
        self.count_error(errors.CLIENT_TOO_SLOW)
        self._counters.log_request("failed", errors.CLIENT_TOO_SLOW.code, request_id)

    def check_head(self, connection: HttpConnection, request: HttpRequest) -> None:
        path, headers, method = request.target, request.headers, request.method
        if (endpoint := routes.ENDPOINTS.get(path)) is None:
            path = routes.normalize_path(path)
            endpoint = routes.ENDPOINTS.get(path, "")
        request.path, request.endpoint = path, endpoint
        secret = next(filter(self._keys.__contains__, routes.get_secrets(headers)), None)
        request.budget = self.memory.keyless_requests
        if secret is not None:
            request.secret, request.api_key = secret, describe_key(secret, is_flex=self._keys[secret])
            request.budget = self.memory.uploads_by_key_id[request.api_key.id]
            self._keyless_connections.pop(connection, None)
            if secret in self._keys_with_options and (error := self._find_residency_error(request)):
                raise error
        elif method != b"OPTIONS" and path not in routes.PROBE_PATHS:
            raise _create_key_error()
        elif headers.get(b"content-length", b"0") != b"0" or b"transfer-encoding" in headers:
            raise ApiError(400, "invalid_http", "A request without an API key may not have a body.")
        if not (endpoint and method == b"POST") and method not in (
            allowed := routes.get_allowed_methods(path)
        ):
            raise ApiError(405, "method_not_allowed", f"This path takes only {allowed[0].decode()}.")
        if (encoding := headers.get(b"content-encoding")) and encoding.strip().lower() != b"identity":
            message = "A compressed body is not supported. Send it without Content-Encoding."
            raise ApiError(415, "unsupported_content_encoding", message)

    def handle_request(self, connection: HttpConnection, request: HttpRequest) -> None:
        headers, serial_number = request.headers, next(self._serial_numbers)
        error, client_id = request.error, None
        # The keys may have changed while the body arrived, or while the request was pipelined.
        if (is_flex := self._keys.get(request.secret)) is not None:
            request.api_key = self._keys_with_options.get(request.secret) or ApiKey(
                request.api_key.id, is_flex
            )
            if request.api_key.geographies is not None:
                error = error or self._find_residency_error(request)
        elif request.secret and request.path not in routes.PROBE_PATHS:
            error = _create_key_error()
        elif connection.unsent and connection in self._keyless_connections:
            # Its responses would otherwise fill the memory that is meant for slow readers with a key.
            connection.close_after_response()
        try:
            client_id = routes.get_idempotency_key(headers, self._id_headers)
        except ApiError as id_error:
            error = error or id_error.with_traceback(None)
        trace_id = routes.get_trace_id(headers) if b"x-request-id" in headers else b""
        request.request_id = client_id or trace_id or b"%b%x" % (routes.MINTED_ID_PREFIX, serial_number)
        if b"origin" in headers:
            request.response_headers = CORS_HEADERS
        if b"anthropic-version" in headers:
            request.response_headers += b"request-id: %b\r\n" % request.request_id
        if self._admission.prefers_sibling:
            connection.request_reconnect()
        try:
            if error is not None:
                self._reject_request(connection, request, error)
            elif request.method == b"POST":
                key = make_request_key(request.secret, client_id) if client_id else None
                if request.path == routes.COUNT_PATH:
                    self._count_tokens(connection, request)
                elif not has_cursor(request):
                    self._admit_request(connection, request, key, serial_number)
                elif has_receipt(request):
                    if refusal := self._resume_api.commit_receipt(connection, request, key):
                        self._reject_request(connection, request, refusal)
                elif is_awaiting_first_token(request):
                    self._admit_reconnect(connection, request, key)
                else:
                    # Thousands arrive together when a router dies, and new requests have the nearer deadline.
                    copy = msgspec.structs.replace(request, headers=dict(headers))
                    request.body = b""
                    self._admission.poller.call_after_backlog(
                        partial(self._admit_reconnect, connection, copy, key)
                    )
            elif request.method == b"OPTIONS":
                connection.respond(200, b"", format_options_headers(routes.get_allowed_methods(request.path)))
            else:
                connection.respond(200, self._get_resource(request), _format_id_header(request))
        except ApiError as raised:
            self._reject_request(connection, request, raised)

    def _admit_request(
        self, connection: HttpConnection, request: HttpRequest, key: RequestKey | None, serial_number: int
    ) -> None:
        admission, dispatcher = self._admission, self._dispatcher
        limits = dispatcher.key_limits if request.api_key.has_rate_limit else None
        if limits and (error := limits.admit_request(request)):
            self._reject_request(connection, request, error)
            return
        if admission.is_overloaded() or self._should_fail_over(connection, request):
            if limits:
                limits.reserve_tokens(request, None)
            is_flex = request.api_key.is_flex or b'"flex"' in request.body
            if not is_flex and _is_demand(request, key):
                self._counters.totals["prompt_tokens"] += len(request.body) // BYTES_PER_TOKEN
                self._counters.record_anonymous_refusal(self._count_attempt(request, key))
            self._reject_request(connection, request, errors.ROUTER_OVERLOADED, is_flex=is_flex)
            return
        completion = self._parse_request(request)
        reserved_count = limits.reserve_tokens(request, completion) if limits else 0.0
        demand_token_count = 0
        if not completion.is_flex and _is_demand(request, key):
            demand_token_count = completion.prompt_token_count
            completion.body_hash = self._count_attempt(request, key)
        completion.is_sdk_retry = _is_sdk_retry(request)
        tenant = Tenant(completion.api_key_id, completion.user)
        has_ledger = key is None or dispatcher.can_commit(key)
        link = admission.choose_link(completion, tenant, key) if has_ledger else errors.LEDGER_UNAVAILABLE
        if (geographies := request.api_key.geographies) and not completion.is_flex:
            self._counters.add_resident_attempt(geographies, demand_token_count, isinstance(link, ApiError))
        if isinstance(link, ApiError):
            self._counters.totals["prompt_tokens"] += demand_token_count
            self._reject_request(connection, request, link, completion, is_flex=completion.is_flex)
            return
        self._counters.totals["flex_admitted" if completion.is_flex else "admitted"] += 1
        completion_id = _COMPLETION_ID_FORMATS[completion.endpoint] % serial_number
        stream: Stream
        if is_resumable(request):
            stream = self._resume_api.create_stream(connection, request, key, completion, completion_id)
        else:
            stream = Stream(dispatcher, connection, completion, request.request_id, tenant, completion_id)
        stream.demand_token_count = demand_token_count
        if limits:
            limits.track_stream(stream, request.api_key, reserved_count)
        dispatcher.add_stream(stream, link, key)

    def _admit_reconnect(
        self, connection: HttpConnection, request: HttpRequest, key: RequestKey | None
    ) -> None:
        if connection.is_closing:
            return
        self._admission.capacity.record_reconnect()
        try:
            if refusal := self._find_residency_error(request) or self._resume_api.admit_reconnect(
                connection, request, key
            ):
                self._reject_request(connection, request, refusal)
        except ApiError as raised:
            self._reject_request(connection, request, raised)
        except Exception as error:
            errors.log_internal_error(error)
            connection.handle_internal_error()

    def _count_tokens(self, connection: HttpConnection, request: HttpRequest) -> None:
        if request.api_key.has_rate_limit and (error := self._dispatcher.key_limits.admit_request(request)):
            self._send_count(connection, request, None, error)
            return
        if self._admission.is_overloaded():
            self._send_count(connection, request, None, errors.ROUTER_OVERLOADED)
            return
        completion = self._parse_request(request)
        on_result = partial(self._send_count, connection, request, completion)
        links = self._dispatcher.balancer.list_assigned_links(completion)
        TokenCount(connection, completion, on_result).start(links)

    def _send_count(
        self,
        connection: HttpConnection,
        request: HttpRequest,
        completion: CompletionRequest | None,
        result: bytes | ApiError | None,
    ) -> None:
        """A refusal stays out of the counters from which controllers estimate the demand."""
        error = result if isinstance(result, ApiError) else None
        if recorder := self._dispatcher.usage_recorder:
            outcome = _classify_error(error) if error else "completed" if result else "cancelled"
            recorder.record_request(request, outcome, error, completion, request.api_key.is_flex)
        if isinstance(result, ApiError):
            connection.respond_error(result, _format_id_header(request))
        elif result is not None:
            connection.respond(200, result, _format_id_header(request))

    def _find_residency_error(self, request: HttpRequest) -> ApiError | None:
        return self._residency.find_router_error(request.api_key.id) if request.method == b"POST" else None

    def _should_fail_over(self, connection: HttpConnection, request: HttpRequest) -> bool:
        """This worker could still serve the request, with long gaps, so its refusal must never be late."""
        is_slow = self._admission.capacity.is_machine_slow and not self.is_behind_balancer
        is_slow = is_slow and self.has_peer_room
        return is_slow and can_fail_over(request) and connection.read_input_age_s() < TICK_INTERVAL_S

    def _parse_request(self, request: HttpRequest) -> CompletionRequest:
        endpoint = cast(Endpoint, request.endpoint)
        completion = parse_request(
            endpoint,
            request.body,
            self._model,
            self.limits.max_tokens,
            request.api_key,
            request.scanner,
            self._withhold,
            self._model_aliases,
        )
        if (completion.is_streaming or is_resumable(request)) and request.version != "1.1":
            message = (
                "Streaming requires HTTP/1.1: an older client cannot tell a cut answer from a whole one."
            )
            raise ApiError(400, "http_version_not_supported", message)
        if b"x-request-id" in request.headers:
            completion.trace_id = routes.get_trace_id(request.headers)
        if b"traceparent" in request.headers:
            completion.traceparent = routes.get_traceparent(request.headers)
        return completion

    def _reject_request(
        self,
        connection: HttpConnection,
        request: HttpRequest,
        error: ApiError,
        completion: CompletionRequest | None = None,
        *,
        is_flex: bool = False,
    ) -> None:
        if request.path not in routes.PROBE_PATHS:
            if (outcome := _classify_error(error)) == "refused":
                self._counters.totals["flex_refused" if is_flex else "refused"] += 1
            self._counters.log_request(
                outcome,
                error.code,
                request.request_id,
                completion,
                trace_id=routes.get_trace_id(request.headers),
                api_key_id=request.api_key.id,
                is_flex=is_flex,
            )
            if (recorder := self._dispatcher.usage_recorder) and request.secret and request.endpoint:
                recorder.record_request(request, outcome, error, completion, is_flex)
        if b"anthropic-version" in request.headers and not request.endpoint:
            request.endpoint = "messages"
        headers = _format_id_header(request)
        if error.status == 405:
            headers += b"Allow: %b\r\n" % b", ".join(routes.get_allowed_methods(request.path))
        is_cut_off = error is errors.LEDGER_UNAVAILABLE and self._dispatcher.is_isolated_from_ledger
        if error.code == errors.NO_REPLICAS.code or is_cut_off:
            # A TCP proxy reads no /readyz, and can give the retry to another router only on a new connection.
            connection.request_reconnect()
        is_retryable = error is not errors.ROUTER_OVERLOADED or self._admission.should_allow_retries()
        is_shared = error is errors.ROUTER_OVERLOADED and not self.has_peer_room
        if is_shared and is_resumable(request) and not (has_cursor(request) or has_receipt(request)):
            error = errors.ALL_ROUTERS_OVERLOADED
        connection.respond_error(error, headers, is_retryable=is_retryable)

    def _count_attempt(self, request: HttpRequest, key: RequestKey | None) -> int | None:
        """Return the body's hash if the request has no ID."""
        counters = self._counters
        counters.totals["attempts"] += 1
        if key is None:
            return counters.record_anonymous_attempt(request.api_key.id, request.body)
        if (digest := key.digest)[-1] % ID_SAMPLE_PERIOD == 0:
            counters.sampled_ids.append(int.from_bytes(digest[:8], "little"))
        return None

    def _get_resource(self, request: HttpRequest) -> bytes:
        if (path := request.path) in routes.PROBE_PATHS:
            reason = self.get_unready_reason()
            # A failover does not count: a balancer would prefer routers that vanished with the old server.
            lacks_ledger = (
                self._dispatcher.is_isolated_from_ledger or not self._dispatcher.ledger.is_available
            )
            if lacks_ledger and request.target.endswith(b"?ledger"):
                reason = reason or "no ledger server serves this router"
            if path == b"/readyz" and reason:
                raise ApiError(503, "not_ready", f"Not ready: {reason}.")
            return b'{"status":"ok"}'
        model = {"id": self._model, "object": "model", "created": self._started_at, "owned_by": "spotmesh"}
        if lengths := [link.max_model_len for link in self._dispatcher.links if link.max_model_len]:
            model["max_model_len"] = min(lengths)
        models = {name.strip("/"): model | {"id": name} for name in (self._model, *self._model_aliases)}
        if path == routes.MODELS_PATH:
            return msgspec.json.encode({"object": "list", "data": list(models.values())})
        if (name := unquote(path.removeprefix(routes.MODELS_PATH + b"/")).strip("/")) not in models:
            message = f"This service has only the model {self._model!r}."
            raise ApiError(404, "model_not_found", message, "model")
        return msgspec.json.encode(models[name])


def _is_sdk_retry(request: HttpRequest) -> bool:
    return request.headers.get(b"x-stainless-retry-count", b"0") != b"0"


def _is_demand(request: HttpRequest, key: RequestKey | None) -> bool:
    """OpenAI's and Anthropic's SDKs number their retries, which have no ID or a transport's new one."""
    return not (_is_sdk_retry(request) and (key is None or is_resumable(request)))


def _classify_error(error: ApiError) -> Literal["invalid", "limited", "refused"]:
    """Only `refused` is demand, and a fault of the service."""
    if error.code == RATE_LIMIT_CODE:
        return "limited"
    return "refused" if error.status in (429, 503) else "invalid"


def _create_key_error() -> ApiError:
    message = "Send a valid API key as 'Authorization: Bearer KEY' or 'x-api-key: KEY'."
    return ApiError(401, "invalid_api_key", message)


def _format_id_header(request: HttpRequest) -> bytes:
    return b"x-request-id: %b\r\n" % request.request_id
