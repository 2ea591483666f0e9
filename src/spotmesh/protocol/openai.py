"""The parts of OpenAI's requests that the router reads, and the errors that it returns."""

import itertools
from typing import Any

import msgspec

from spotmesh.protocol.frames import Endpoint

BYTES_PER_TOKEN = 4
MAX_CHOICES = 16
MEDIA_PART_BYTES = 4096
"""An image or audio part costs the engine about as much as this much text, whatever its encoded size."""
_MEDIA_PLACEHOLDER = bytes(MEDIA_PART_BYTES)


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

    def __init__(self, status: int, code: str, message: str, param: str | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.param = param

    def encode(self, endpoint: str = "chat") -> bytes:
        """Return the body of an error response, in the form of the endpoint's API."""
        if endpoint == "messages":
            default_type = "api_error" if self.status >= 500 else "invalid_request_error"
            error_type = _ANTHROPIC_ERROR_TYPES.get(self.status, default_type)
            error = {"type": error_type, "message": str(self), "code": self.code}
            return msgspec.json.encode({"type": "error", "error": error})
        return msgspec.json.encode({"error": self._get_openai_error()})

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


DEFAULT_API_KEY = ApiKey()


class _ContentPart(msgspec.Struct, gc=False):
    text: str | None = None


class _ChatMessage(msgspec.Struct, gc=False):
    role: str
    content: str | list[_ContentPart] | None = None
    tool_calls: msgspec.Raw = msgspec.Raw()


class _StreamOptions(msgspec.Struct, gc=False):
    include_usage: bool | None = None


class _Body(msgspec.Struct, gc=False):
    model: str
    messages: list[_ChatMessage] | None = None
    prompt: str | list[Any] | None = None
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    max_tokens: int | None = None
    max_completion_tokens: int | None = None
    n_predict: int | None = None
    """llama.cpp's name for the token limit. It overrides the other two."""
    user: str | None = None
    safety_identifier: str | None = None
    service_tier: str | None = None
    prompt_cache_key: str | None = None
    cache_salt: str | None = None
    n: int | None = None
    # Text alone does not restore the engine's state for these options, so setting one rules out a resume.
    tools: msgspec.Raw = msgspec.Raw()
    response_format: dict[str, Any] | None = None
    stop: str | list[str] | None = None
    logprobs: bool | int | None = None
    echo: bool | None = None
    best_of: int | None = None
    n_cmpl: int | None = None
    """llama.cpp's name for n."""
    presence_penalty: float | None = None
    frequency_penalty: float | None = None
    use_beam_search: bool | None = None


class _KnownBody(_Body, gc=False, forbid_unknown_fields=True):
    """A field that is not listed may constrain the output (a grammar, for instance), so it is not resumed."""

    temperature: Any = None
    top_p: Any = None
    top_k: Any = None
    min_p: Any = None
    seed: Any = None
    logit_bias: Any = None
    ignore_eos: Any = None
    min_tokens: Any = None
    metadata: Any = None
    store: Any = None


class CompletionRequest(msgspec.Struct, gc=False):
    endpoint: Endpoint
    body: bytes
    user: str
    """The tenant within the API key: safety_identifier, or else user."""
    prompt_token_count: int
    max_tokens: int | None
    is_streaming: bool
    includes_usage: bool
    is_plain_text: bool
    """One choice of unconstrained text: the only kind of answer that can continue on another replica."""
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


_decode_known_body = msgspec.json.Decoder(_KnownBody).decode
_decode_body = msgspec.json.Decoder(_Body).decode


def parse_request(
    endpoint: Endpoint, body: bytes, model: str, max_tokens_limit: int, api_key: ApiKey = DEFAULT_API_KEY
) -> CompletionRequest:
    """Raise ApiError unless the body is a valid request for model."""
    fields: _Body
    try:
        try:
            fields = _decode_known_body(body)
        except msgspec.ValidationError:
            fields = _decode_body(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ApiError(400, "invalid_body", f"The request body is invalid: {error}") from None
    if fields.model != model:
        message = f"The model {fields.model[:100]!r} does not exist; this service has {model!r}."
        raise ApiError(404, "model_not_found", message, "model")
    max_tokens = None
    for name, value in (
        ("max_tokens", fields.max_tokens),
        ("max_completion_tokens", fields.max_completion_tokens),
        ("n_predict", fields.n_predict),
    ):
        if value is not None:
            if not 1 <= value <= max_tokens_limit:
                message = f"{name} must be between 1 and {max_tokens_limit}, not {value}."
                raise ApiError(400, "invalid_value", message, name)
            max_tokens = value
    choice_count = _count_choices(fields)
    segments, opening_count = _get_segments(endpoint, fields)
    prompt_bytes = sum(map(len, segments))
    return CompletionRequest(
        endpoint=endpoint,
        body=body,
        user=fields.safety_identifier or fields.user or "",
        prompt_token_count=-(-prompt_bytes // BYTES_PER_TOKEN),
        max_tokens=max_tokens,
        is_streaming=bool(fields.stream),
        includes_usage=bool(fields.stream_options and fields.stream_options.include_usage),
        is_plain_text=_is_plain_text(fields),
        api_key_id=api_key.id,
        is_flex=api_key.is_flex or fields.service_tier == "flex",
        choice_count=choice_count,
        can_resume=not fields.stream or (choice_count == 1 and _has_single_text_state(fields)),
        cache_key=fields.prompt_cache_key or "",
        segments=segments,
        opening_count=opening_count,
    )


def parse_segments(endpoint: Endpoint, body: bytes) -> list[bytes]:
    """Return CompletionRequest.segments of a body that parse_request() has accepted."""
    return _get_segments(endpoint, _decode_body(body))[0]


def _get_segments(endpoint: Endpoint, fields: _Body) -> tuple[list[bytes], int]:
    segments = [fields.cache_salt.encode()] if fields.cache_salt else []
    if endpoint == "chat":
        return segments, _append_messages(segments, fields)
    segments.append(_encode_prompt(fields.prompt))
    return segments, 0


def _count_choices(fields: _Body) -> int:
    if fields.n is not None and fields.n < 1:
        raise ApiError(400, "invalid_value", f"n must be at least 1, not {fields.n}.", "n")
    choice_count = max(fields.n or 1, fields.best_of or 1, fields.n_cmpl or 1)
    if isinstance(fields.prompt, list):
        choice_count *= max(1, sum(not isinstance(item, int) for item in fields.prompt))
    if choice_count > MAX_CHOICES:
        message = (
            f"n or best_of times the number of prompts must be at most {MAX_CHOICES}, not {choice_count}."
        )
        raise ApiError(400, "invalid_value", message, "n")
    return choice_count


def _has_single_text_state(fields: _Body) -> bool:
    """Return whether the prompt and the text so far determine the rest of the answer's events."""
    has_logprobs = fields.logprobs is not None and fields.logprobs is not False
    return not (has_logprobs or fields.echo or fields.use_beam_search or isinstance(fields.prompt, list))


def _is_plain_text(fields: _Body) -> bool:
    return (
        isinstance(fields, _KnownBody)
        and fields.n in (None, 1)
        and fields.best_of in (None, 1)
        and fields.n_cmpl in (None, 1)
        and not isinstance(fields.prompt, list)
        and len(fields.tools) <= len(b"null")
        and fields.response_format in (None, {"type": "text"})
        and (fields.logprobs is None or fields.logprobs is False)
        and not (fields.stop or fields.echo or fields.presence_penalty or fields.frequency_penalty)
        and not fields.use_beam_search
    )


def _append_messages(segments: list[bytes], fields: _Body) -> int:
    """Return the number of segments up to and including the first user message."""
    if not fields.messages:
        raise ApiError(400, "missing_field", "messages must be a non-empty array.", "messages")
    if len(fields.tools) > len(b"null"):
        segments.append(bytes(fields.tools))
    opening_count = 0
    for message in fields.messages:
        content = message.content
        if isinstance(content, str):
            text = content.encode()
        else:
            text = b"".join(
                [_MEDIA_PLACEHOLDER if part.text is None else part.text.encode() for part in content or ()]
            )
        segments.append(text + bytes(message.tool_calls) if message.tool_calls else text)
        if not opening_count and message.role == "user":
            opening_count = len(segments)
    return opening_count or len(segments)


def _encode_prompt(prompt: str | list[Any] | None) -> bytes:
    if prompt is None:
        raise ApiError(400, "missing_field", "prompt is required.", "prompt")
    if isinstance(prompt, str):
        return prompt.encode()
    items = itertools.chain.from_iterable(item if isinstance(item, list) else (item,) for item in prompt)
    return b"".join([item.encode() if isinstance(item, str) else _encode_token_id(item) for item in items])


def _encode_token_id(token_id: object) -> bytes:
    if not isinstance(token_id, int) or not 0 <= token_id < 256**BYTES_PER_TOKEN:
        raise ApiError(400, "invalid_value", "prompt must contain strings or token IDs.", "prompt")
    return token_id.to_bytes(BYTES_PER_TOKEN)
