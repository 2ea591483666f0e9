"""Parses and admits the POST requests of an authenticated client."""

from functools import partial
from typing import cast

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import ID_SAMPLE_PERIOD
from spotmesh.protocol.frames import Endpoint
from spotmesh.protocol.ledger import RequestKey, make_request_key
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import BYTES_PER_TOKEN, ApiError, CompletionRequest, parse_request
from spotmesh.router import errors
from spotmesh.router.admission.cost_meter import TICK_INTERVAL_S
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.dispatch.rejection import classify_error, format_id_header, reject_request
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
from spotmesh.router.http.request_reader import HttpRequest
from spotmesh.router.streams.cursor import CursorCodec, ParsedFields
from spotmesh.router.streams.stream import Stream

_COMPLETION_ID_FORMATS = {
    "chat": "chatcmpl-%x",
    "completions": "cmpl-%x",
    "responses": "resp_%x",
    "messages": "msg_%x",
}


class CompletionApi:
    def __init__(self, config: ServiceConfig, dispatcher: Dispatcher, codec: CursorCodec) -> None:
        self.is_behind_balancer = False
        """The balancer compares routers by their weights, so no refusal is needed to move load."""
        self.has_peer_room = True
        self._limits = config.limits
        self._model, self._model_aliases = config.model, config.model_aliases
        self._withhold = config.engine.withhold
        self._dispatcher = dispatcher
        self._resume_api = ResumeApi(dispatcher, codec, self._parse_request, lambda: self._limits)
        self._admission = dispatcher.admission
        self._counters = dispatcher.counters

    def set_config(self, config: ServiceConfig) -> None:
        self._limits, self._model_aliases = config.limits, config.model_aliases

    def handle_request(
        self, connection: HttpConnection, request: HttpRequest, client_id: bytes | None, serial_number: int
    ) -> None:
        """Raise ApiError for an invalid request."""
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
            copy = msgspec.structs.replace(request, headers=dict(request.headers))
            request.body = b""
            self._admission.poller.call_after_backlog(partial(self._admit_reconnect, connection, copy, key))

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
            refusal = self._dispatcher.residency.find_router_error(request.api_key.id)
            if refusal := refusal or self._resume_api.admit_reconnect(connection, request, key):
                self._reject_request(connection, request, refusal)
        except ApiError as raised:
            self._reject_request(connection, request, raised)
        except Exception as error:
            errors.log_internal_error(error)
            connection.handle_internal_error()

    def _count_tokens(self, connection: HttpConnection, request: HttpRequest) -> None:
        if request.api_key.has_rate_limit and (
            error := self._dispatcher.key_limits.admit_token_count(request)
        ):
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
            outcome = classify_error(error) if error else "completed" if result else "cancelled"
            recorder.record_request(request, outcome, error, completion, request.api_key.is_flex)
        if isinstance(result, ApiError):
            connection.respond_error(result, format_id_header(request))
        elif result is not None:
            connection.respond(200, result, format_id_header(request))

    def _should_fail_over(self, connection: HttpConnection, request: HttpRequest) -> bool:
        """This worker could still serve the request, with long gaps, so its refusal must never be late."""
        is_slow = self._admission.capacity.is_machine_slow and not self.is_behind_balancer
        is_slow = is_slow and self.has_peer_room
        return is_slow and can_fail_over(request) and connection.read_input_age_s() < TICK_INTERVAL_S

    def _parse_request(self, request: HttpRequest, fields: ParsedFields | None = None) -> CompletionRequest:
        endpoint = cast(Endpoint, request.endpoint)
        if fields is not None:
            completion = fields.create_request(endpoint, request.body, request.api_key)
        else:
            completion = parse_request(
                endpoint,
                request.body,
                self._model,
                self._limits.max_tokens,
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

    def _count_attempt(self, request: HttpRequest, key: RequestKey | None) -> int | None:
        """Return the body's hash if the request has no ID."""
        counters = self._counters
        counters.totals["attempts"] += 1
        if key is None:
            return counters.record_anonymous_attempt(request.api_key.id, request.body)
        if (digest := key.digest)[-1] % ID_SAMPLE_PERIOD == 0:
            counters.sampled_ids.append(int.from_bytes(digest[:8], "little"))
        return None

    def _reject_request(
        self,
        connection: HttpConnection,
        request: HttpRequest,
        error: ApiError,
        completion: CompletionRequest | None = None,
        *,
        is_flex: bool = False,
    ) -> None:
        reject_request(
            self._dispatcher,
            connection,
            request,
            error,
            completion,
            is_flex=is_flex,
            has_peer_room=self.has_peer_room,
        )


def _is_sdk_retry(request: HttpRequest) -> bool:
    return request.headers.get(b"x-stainless-retry-count", b"0") != b"0"


def _is_demand(request: HttpRequest, key: RequestKey | None) -> bool:
    """OpenAI's and Anthropic's SDKs number their retries, which have no ID or a transport's new one."""
    return not (_is_sdk_retry(request) and (key is None or is_resumable(request)))
