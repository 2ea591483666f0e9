"""The parts of OpenAI's requests that the router reads, and the errors that it returns."""

from typing import Any

import msgspec

from spotmesh.protocol.frames import Endpoint

BYTES_PER_TOKEN = 4
MAX_CHOICES = 16
"""Admission counts a request as one stream, however many sequences the engine generates for it."""
MEDIA_PART_BYTES = 4096
"""An image or audio part costs the engine about as much as this much text, whatever its encoded size."""


class ApiError(Exception):
    """A request fails with this HTTP status and OpenAI error object."""

    def __init__(self, status: int, code: str, message: str, param: str | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.param = param

    def encode(self) -> bytes:
        if self.status == 429:
            error_type = "rate_limit_error"
        else:
            error_type = "server_error" if self.status >= 500 else "invalid_request_error"
        error = {"message": str(self), "type": error_type, "param": self.param, "code": self.code}
        return msgspec.json.encode({"error": error})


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
    service_tier: Any = None
    safety_identifier: Any = None
    prompt_cache_key: Any = None


class CompletionRequest(msgspec.Struct, gc=False):
    endpoint: Endpoint
    body: bytes
    user: str
    prompt_token_count: int
    max_tokens: int | None
    is_streaming: bool
    includes_usage: bool
    is_plain_text: bool
    """One choice of unconstrained text: the only kind of answer that can continue on another replica."""


_decode_known_body = msgspec.json.Decoder(_KnownBody).decode
_decode_body = msgspec.json.Decoder(_Body).decode


def parse_request(endpoint: Endpoint, body: bytes, model: str, max_tokens_limit: int) -> CompletionRequest:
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
    _check_choice_count(fields)
    prompt_bytes = _measure_messages(fields) if endpoint == "chat" else _measure_prompt(fields.prompt)
    return CompletionRequest(
        endpoint=endpoint,
        body=body,
        user=fields.user or "",
        prompt_token_count=-(-prompt_bytes // BYTES_PER_TOKEN),
        max_tokens=max_tokens,
        is_streaming=bool(fields.stream),
        includes_usage=bool(fields.stream_options and fields.stream_options.include_usage),
        is_plain_text=_is_plain_text(fields),
    )


def _check_choice_count(fields: _Body) -> None:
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
    )


def _measure_text(text: str) -> int:
    return len(text) if text.isascii() else len(text.encode())


def _measure_messages(fields: _Body) -> int:
    if not fields.messages:
        raise ApiError(400, "missing_field", "messages must be a non-empty array.", "messages")
    size = len(fields.tools)
    for message in fields.messages:
        size += len(message.tool_calls)
        if isinstance(message.content, str):
            size += _measure_text(message.content)
        elif message.content:
            size += sum(
                MEDIA_PART_BYTES if part.text is None else _measure_text(part.text)
                for part in message.content
            )
    return size


def _measure_prompt(prompt: str | list[Any] | None) -> int:
    if prompt is None:
        raise ApiError(400, "missing_field", "prompt is required.", "prompt")
    if isinstance(prompt, str):
        return _measure_text(prompt)
    return sum(
        _measure_text(item)
        if isinstance(item, str)
        else BYTES_PER_TOKEN * (len(item) if isinstance(item, list) else 1)
        for item in prompt
    )
