"""The client port: authenticates each request, validates its head, and passes it to its endpoint."""

import itertools
import secrets
import time
from collections import OrderedDict
from typing import NamedTuple
from urllib.parse import unquote

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import NO_REPLICA_REASON
from spotmesh.protocol.openai import ApiError, ApiKey
from spotmesh.router import errors
from spotmesh.router.auth.api_keys import describe_key
from spotmesh.router.dispatch.completion_api import CompletionApi
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.dispatch.rejection import format_id_header, reject_request
from spotmesh.router.dispatch.resident_streams import relocate_streams
from spotmesh.router.dispatch.resume_api import get_transcript_size, has_cursor
from spotmesh.router.http import routes
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.http.memory_budget import WorkerMemory
from spotmesh.router.http.request_reader import HttpRequest
from spotmesh.router.http.responses import CORS_HEADERS, format_options_headers
from spotmesh.router.streams.cursor import CursorCodec
from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.router.telemetry.summary import DRAINING_REASON, ONLY_OVERFLOW_REASON

_UNREADABLE_KEYS_REASON = "this router cannot read its API keys file"

REMOVED_KEY_RETENTION_S = 3600.0


class _RemovedKey(NamedTuple):
    """Until expires_at, its open streams can present their cursors and receipts."""

    expires_at: float
    is_flex: bool
    options: ApiKey | None


class Api:
    def __init__(self, config: ServiceConfig, dispatcher: Dispatcher, codec: CursorCodec) -> None:
        self.limits = config.limits
        self.memory = WorkerMemory(config.limits)
        self.completions = CompletionApi(config, dispatcher, codec)
        self.connections: set[HttpConnection] = set()
        self.is_draining = False
        self._keyless_connections: dict[HttpConnection, None] = {}
        """Oldest first."""
        self._keys: dict[bytes, bool] = {}
        """Whether each secret is a flex key. There may be millions, so its ID is computed when it is used."""
        self._keys_with_options: dict[bytes, ApiKey] = {}
        self._is_keys_file_unreadable = False
        self._removed_keys: OrderedDict[bytes, _RemovedKey] = OrderedDict()
        """In order of expiry."""
        self._id_headers = [
            b"idempotency-key",
            *(name.lower().encode() for name in self.limits.request_id_headers),
        ]
        self._model, self._model_aliases = config.model, config.model_aliases
        self._started_at = int(time.time())
        self._dispatcher = dispatcher
        self._admission = dispatcher.admission
        self._counters = dispatcher.counters
        self._residency = dispatcher.residency
        self._serial_numbers = itertools.count(secrets.randbits(92) + (1 << 92))

    def set_config(self, config: ServiceConfig) -> None:
        self.limits, self._model_aliases = config.limits, config.model_aliases
        self.completions.set_config(config)
        self._residency.set_config(config)
        relocate_streams(self._dispatcher)

    def set_keys(self, message: ApiKeys) -> None:
        self._is_keys_file_unreadable = message.is_file_unreadable
        self._keys.update({secret: secret in message.flex_keys for secret in message.keys})
        removed_keys, now = self._removed_keys, time.monotonic()
        while removed_keys and next(iter(removed_keys.values())).expires_at <= now:
            removed_keys.popitem(last=False)
        for secret in message.removed_keys:
            if (is_flex := self._keys.pop(secret, None)) is not None:
                options = self._keys_with_options.get(secret)
                removed_keys[secret] = _RemovedKey(now + REMOVED_KEY_RETENTION_S, is_flex, options)
                removed_keys.move_to_end(secret)
                self._dispatcher.balancer.discard_prompts(describe_key(secret).id)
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
            return (
                _UNREADABLE_KEYS_REASON
                if self._is_keys_file_unreadable
                else "the API keys file grants no key"
            )
        if self._dispatcher.balancer.links:
            return None
        return ONLY_OVERFLOW_REASON if self._dispatcher.overflow.replaces_fleet else NO_REPLICA_REASON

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
        if endpoint and method == b"POST" and path != routes.COUNT_PATH and has_cursor(request):
            request.is_reconnect, request.transcript_size = True, get_transcript_size(request)
        if secret is not None:
            request.secret, request.api_key = secret, describe_key(secret, is_flex=self._keys[secret])
            uploads = self.memory.reconnect_uploads if request.is_reconnect else self.memory.uploads
            request.budget = uploads.get_key_budget(request.api_key.id)
            self._keyless_connections.pop(connection, None)
            if secret in self._keys_with_options and (error := self._find_residency_error(request)):
                raise error
        elif self._apply_removed_key(request):
            self._keyless_connections.pop(connection, None)
        elif method != b"OPTIONS" and path not in routes.PROBE_PATHS:
            raise self._create_key_error()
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
            request.is_key_removed = False
            request.api_key = self._keys_with_options.get(request.secret) or ApiKey(
                request.api_key.id, is_flex
            )
            if request.api_key.geographies is not None:
                error = error or self._find_residency_error(request)
        elif self._apply_removed_key(request):
            error = error or self._find_residency_error(request)
        elif request.secret and request.path not in routes.PROBE_PATHS:
            error = self._create_key_error()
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
                reject_request(self._dispatcher, connection, request, error)
            elif request.method == b"POST":
                self.completions.handle_request(connection, request, client_id, serial_number)
            elif request.method == b"OPTIONS":
                connection.respond(200, b"", format_options_headers(routes.get_allowed_methods(request.path)))
            else:
                connection.respond(200, self._get_resource(request), format_id_header(request))
        except ApiError as raised:
            reject_request(self._dispatcher, connection, request, raised)

    def _apply_removed_key(self, request: HttpRequest) -> bool:
        """Return whether the request may continue an open stream of a removed key, and then set that key."""
        for secret in routes.get_secrets(request.headers) if request.is_reconnect else ():
            if (key := self._removed_keys.get(secret)) and time.monotonic() < key.expires_at:
                request.secret, request.is_key_removed = secret, True
                request.api_key = key.options or describe_key(secret, is_flex=key.is_flex)
                return True
        return False

    def _create_key_error(self) -> ApiError:
        if self._is_keys_file_unreadable:
            return ApiError(503, "not_ready", f"Not ready: {_UNREADABLE_KEYS_REASON}.")
        message = "Send a valid API key as 'Authorization: Bearer KEY' or 'x-api-key: KEY'."
        return ApiError(401, "invalid_api_key", message)

    def _find_residency_error(self, request: HttpRequest) -> ApiError | None:
        return self._residency.find_router_error(request.api_key.id) if request.method == b"POST" else None

    def _get_resource(self, request: HttpRequest) -> bytes:
        if (path := request.path) in routes.PROBE_PATHS:
            if (reason := self.get_unready_reason()) == ONLY_OVERFLOW_REASON:
                reason = None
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
