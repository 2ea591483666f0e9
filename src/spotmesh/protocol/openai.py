"""A request as the router sees it, and its errors, for OpenAI's APIs and Anthropic's Messages API."""

from collections.abc import Collection
from typing import Literal

import msgspec

from spotmesh.config.engine import WITHHELD_OUTPUTS, WithheldOutput
from spotmesh.protocol.frames import Endpoint
from spotmesh.protocol.json_scanner import JsonLimitError, JsonScanner, JsonSizeError
from spotmesh.protocol.request_bodies import BYTES_PER_TOKEN as BYTES_PER_TOKEN
from spotmesh.protocol.request_bodies import Body, ChatBody, MessagesBody, ResponsesBody, TextBody

MAX_CHOICES = 16

_DECODERS: dict[str, msgspec.json.Decoder[Body]] = {
    "chat": msgspec.json.Decoder(ChatBody),
    "completions": msgspec.json.Decoder(TextBody),
    "responses": msgspec.json.Decoder(ResponsesBody),
    "messages": msgspec.json.Decoder(MessagesBody),
}
_ANTHROPIC_ERROR_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    404: "not_found_error",
    413: "request_too_large",
    429: "rate_limit_error",
    503: "overloaded_error",
    504: "timeout_error",
}


class ApiError(Exception):
    """A request fails with this HTTP status and error object."""

    retry_delay_s = 0.0
    """If positive, no earlier retry can succeed."""

    def __init__(self, status: int, code: str, message: str, param: str | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.param = param
        self._bodies: dict[str, bytes] = {}
        """A refusal is one shared object, and must cost an overloaded worker little."""

    def encode(self, endpoint: str = "chat") -> bytes:
        """Return the body of an error response, in the form of the endpoint's API."""
        if (body := self._bodies.get(endpoint)) is None:
            body = self._bodies[endpoint] = msgspec.json.encode(self._build_body(endpoint))
        return body

    def _build_body(self, endpoint: str) -> object:
        if endpoint == "messages":
            default_type = "api_error" if self.status >= 500 else "invalid_request_error"
            error_type = _ANTHROPIC_ERROR_TYPES.get(self.status, default_type)
            error = {"type": error_type, "message": str(self), "code": self.code}
            return {"type": "error", "error": error}
        return {"error": self._get_openai_error()}

    def format_event(self, endpoint: str) -> bytes:
        """Return the SSE event that ends a stream which has begun."""
        if endpoint == "responses":
            # The API specifies the fields at the top level, and OpenAI's SDKs raise only for `error`.
            error = self._get_openai_error()
            return b"event: error\ndata: %b\n\n" % msgspec.json.encode(
                error | {"type": "error", "error": error}
            )
        name = b"event: error\n" if endpoint == "messages" else b""
        return b"%bdata: %b\n\n" % (name, self.encode(endpoint))

    def _get_openai_error(self) -> dict[str, object]:
        if self.status == 429:
            error_type = "rate_limit_error"
        else:
            error_type = "server_error" if self.status >= 500 else "invalid_request_error"
        return {"message": str(self), "type": error_type, "param": self.param, "code": self.code}


class ApiKey(msgspec.Struct, frozen=True, gc=False):
    """What the request path may know of a client's key. It does not contain the secret."""

    id: int = 0
    """A 63-bit hash of the secret, the same in every process."""
    is_flex: bool = False
    group_id: int = 0
    """A hash of the name of its cache group, or 0 if it shares cached prompts with no other key."""
    name: str = ""
    """For usage records. Several keys may have the same."""
    geographies: tuple[str, ...] | None = None
    """Sorted. Its prompts and answers stay in these. None: anywhere."""
    requests_per_minute: int = 0
    tokens_per_minute: int = 0
    """Both over all routers. 0: no limit."""

    @property
    def has_rate_limit(self) -> bool:
        return bool(self.requests_per_minute or self.tokens_per_minute)


DEFAULT_API_KEY = ApiKey()


class CompletionRequest(msgspec.Struct, gc=False):
    endpoint: Endpoint
    body: bytes
    user: str
    """The tenant within the API key: safety_identifier, or else user."""
    prompt_token_count: int
    max_tokens: int | None
    is_streaming: bool
    api_key_id: int = 0
    is_flex: bool = False
    choice_count: int = 1
    """The number of sequences that the engine generates."""
    can_resume: bool = True
    """A hint for placement. False if no engine could continue the answer once the client has part of it."""
    cache_key: str = ""
    """The client's prompt_cache_key."""
    segments: list[bytes] = []
    """The prompt in order: the cache salt and tool definitions, if any, then the text of each message."""
    opening_count: int = 0
    """segments[:opening_count] ends with the first user message, so all turns of a conversation share it.
    It is 0 for a prompt without messages."""
    affinity_key: int = 0
    """Set by the balancer, which then empties segments."""
    trace_id: bytes = b""
    """The client's X-Request-Id header, for the log."""
    body_hash: int | None = None
    """Set if the request has no ID and counts as demand."""
    cache_group_id: int = 0
    """Only requests with the same value share cached prompts. It is api_key_id for a key without a group."""
    key_name: str = ""
    traceparent: str = ""
    is_sdk_retry: bool = False
    read_wait_s: float = 0.0
    """How long the request waited for its worker to read it, which counts against its TTFT target."""
    revision_group: Literal["stable", "canary"] | None = None
    """Set by the balancer while a canary runs. It becomes `stable` if the canary cannot take the request."""

    @property
    def is_canary(self) -> bool:
        return self.revision_group == "canary"


def parse_request(
    endpoint: Endpoint,
    body: bytes,
    model: str,
    max_tokens_limit: int,
    api_key: ApiKey = DEFAULT_API_KEY,
    scanner: JsonScanner | None = None,
    withhold: Collection[WithheldOutput] = WITHHELD_OUTPUTS,
    model_aliases: Collection[str] = (),
) -> CompletionRequest:
    """Raise ApiError unless the body is a valid request for model. scanner has scanned a prefix of body."""
    try:
        body = (scanner or JsonScanner()).finish_body(body)
        fields = _DECODERS[endpoint].decode(body)
    except JsonSizeError as error:
        raise ApiError(413, "body_too_large", str(error)) from None
    except JsonLimitError as error:
        raise ApiError(400, "invalid_body", str(error)) from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ApiError(400, "invalid_body", f"The request body is invalid: {error}") from None
    if fields.model != model and fields.model not in model_aliases:
        message = f"The model {fields.model[:100]!r} does not exist; this service has {model!r}."
        raise ApiError(404, "model_not_found", message, "model")
    max_tokens = None
    for name in fields.token_limit_fields:
        if (value := getattr(fields, name)) is not None:
            if not 1 <= value <= max_tokens_limit:
                message = f"{name} must be between 1 and {max_tokens_limit}, not {value}."
                raise ApiError(400, "invalid_value", message, name)
            max_tokens = value
    for name in fields.stateful_fields:
        if getattr(fields, name):
            message = (
                f"{name} is not supported: responses are not stored. Send the whole conversation as input."
            )
            raise ApiError(400, "unsupported_parameter", message, name)
    if getattr(fields, name := fields.prompt_field) in (None, []):
        raise ApiError(400, "missing_field", f"{name} is required, and may not be an empty array.", name)
    if not 1 <= (choice_count := fields.count_choices()) <= MAX_CHOICES:
        message = f"n or best_of times the number of prompts must be 1 to {MAX_CHOICES}, not {choice_count}."
        raise ApiError(400, "invalid_value", message, "n")
    try:
        segments, opening_count = fields.get_segments()
    except (ValueError, TypeError) as error:
        raise ApiError(400, "invalid_value", f"{name} is invalid: {error}.", name) from None
    return CompletionRequest(
        endpoint=endpoint,
        body=body,
        user=fields.get_user(),
        prompt_token_count=-(-sum(map(len, segments)) // BYTES_PER_TOKEN),
        max_tokens=max_tokens,
        is_streaming=bool(fields.stream),
        api_key_id=api_key.id,
        is_flex=api_key.is_flex or fields.service_tier == "flex",
        choice_count=choice_count,
        can_resume=not fields.stream
        or (choice_count == 1 and fields.can_continue() and not fields.may_be_sealed(withhold)),
        cache_key=fields.prompt_cache_key or "",
        segments=segments,
        opening_count=opening_count,
        cache_group_id=api_key.group_id or api_key.id,
        key_name=api_key.name,
    )


def parse_segments(endpoint: Endpoint, body: bytes) -> list[bytes]:
    """Return CompletionRequest.segments, given CompletionRequest.body."""
    return _DECODERS[endpoint].decode(body).get_segments()[0]
