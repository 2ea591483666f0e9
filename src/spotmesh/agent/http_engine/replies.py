"""The parts of a server's replies that the agent interprets. All other fields pass through."""

import re

import msgspec

from spotmesh.agent.answer.deltas import CONTENT, REASONING_LABELS, JsonObject
from spotmesh.agent.answer.errors import (
    EngineDeniedError,
    EngineError,
    EngineUnavailableError,
    RequestRejectedError,
)
from spotmesh.agent.http_engine.large_json import decode_object
from spotmesh.agent.http_engine.sse import DONE_PAYLOAD, ServerEvent

COMPLETE_FINISH_REASONS = frozenset(
    {"stop", "length", "tool_calls", "function_call", "content_filter"}
    | {"eos", "eos_token", "end_turn", "stop_sequence", "tool_use", "refusal", "repetition"}
    | {"max_tokens", "max_length", "model_length"}
)
"""An allowlist, because servers report a shutdown as `abort`, `error` or `server_interrupted` under a 200."""

UNAVAILABLE_STATUSES = frozenset({401, 403, 407, 408, 429, 503})
"""These concern the agent's credentials or the server's load, and not the client's request."""
REQUEST_ERROR_TYPES = frozenset({"invalid_request_error", "BadRequestError", "validation"})
MAX_ERROR_MESSAGE_LENGTH = 1000

_UNSUPPORTED_MEDIA_MESSAGES = ("image input is not supported", "audio input is not supported")
"""llama.cpp reports these faults of a request with status 500."""
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
_find_token_like_parts = re.compile(r"[A-Za-z]+|\w|[^\w\s]{1,3}").findall
_MAX_ESTIMATED_LENGTH = 4096


class PromptDetails(msgspec.Struct):
    cached_tokens: int | None = None


class Usage(msgspec.Struct):
    prompt_tokens: int = 0
    completion_tokens: int | None = None
    prompt_tokens_details: PromptDetails | None = None

    @property
    def cached_tokens(self) -> int | None:
        return self.prompt_tokens_details.cached_tokens if self.prompt_tokens_details else None


class Timings(msgspec.Struct):
    """llama.cpp's counts. prompt_n excludes cache_n."""

    cache_n: int | None = None
    prompt_n: int = 0
    predicted_n: int | None = None


class PromptProgress(msgspec.Struct):
    processed: int = 0
    cache: int | None = None


class Choice(msgspec.Struct):
    index: int = 0
    finish_reason: str | None = None
    text: str | None = None
    delta: JsonObject | None = None
    token_ids: list[int] | None = None
    stop_reason: str | int | None = None
    matched_stop: object = None
    """SGLang's name for stop_reason."""

    def get_output(self) -> JsonObject:
        """Return the delta without its role and its empty fields, in the order of generation."""
        delta = {CONTENT: self.text} if self.delta is None else self.delta
        names = [name for name, value in delta.items() if value and name != "role"]
        names.sort(key=lambda name: (name not in REASONING_LABELS, name != CONTENT))
        return {name: delta[name] for name in names}


class Reply(msgspec.Struct):
    """One event of a stream, or a whole non-streaming reply."""

    choices: list[Choice] | None = None
    usage: Usage | None = None
    timings: Timings | None = None
    prompt_progress: PromptProgress | None = None

    def get_generated_token_count(self) -> int | None:
        """Return the server's running total, if this event carries one."""
        if self.usage:
            return self.usage.completion_tokens
        return self.timings.predicted_n if self.timings else None

    def get_prompt_counts(self) -> tuple[int, int | None] | None:
        """Return the prompt's tokens and the cached ones among them, if this event has their final values."""
        if self.usage and self.usage.prompt_tokens:
            return self.usage.prompt_tokens, self.usage.cached_tokens
        if (timings := self.timings) and timings.predicted_n and timings.cache_n is not None:
            return timings.cache_n + timings.prompt_n, timings.cache_n
        return None


def estimate_token_count(text: str) -> int:
    """For the engine's speed, given an event without a count. It may hold many tokens."""
    return max(1, len(_find_token_like_parts(text, 0, _MAX_ESTIMATED_LENGTH)))


def create_reply_error(status: int | None, body: bytes) -> Exception:
    """Return the exception for an error reply, or for an error event (status None)."""
    try:
        fields = decode_object(body)
    except _DECODE_ERRORS:
        fields = {}
    error = fields.get("error")
    details = error if isinstance(error, dict) else fields
    message = details.get("message") or error or fields.get("detail") or body.decode(errors="replace")
    message = str(message)[:MAX_ERROR_MESSAGE_LENGTH]
    if status is None:
        code = str(details.get("code"))
        is_request_error = str(details.get("type") or details.get("error_type")) in REQUEST_ERROR_TYPES
        status = int(code) if code.isdecimal() and len(code) == 3 else 400 if is_request_error else 500
    if status == 500 and message.startswith(_UNSUPPORTED_MEDIA_MESSAGES):
        return RequestRejectedError(400, message.partition(" - ")[0])
    if 400 <= status < 500 and status not in UNAVAILABLE_STATUSES:
        return RequestRejectedError(status, error if isinstance(error, dict) else message)
    if status in (401, 403):
        # What a server says about the agent's credentials is not for clients.
        return EngineDeniedError(f"the server replied with status {status}")
    error_type = EngineUnavailableError if status in UNAVAILABLE_STATUSES else EngineError
    return error_type(f"the server replied with status {status}", message if status >= 500 else "")


def parse_reply(payload: bytes) -> tuple[JsonObject, Reply]:
    """Return all fields and a typed view of them. Raise if payload is malformed, an error or an abort."""
    try:
        fields = decode_object(payload)
        reply = msgspec.convert(fields, Reply)
    except _DECODE_ERRORS as error:
        raise EngineError(f"the server sent a malformed reply ({type(error).__name__})") from None
    if "prompt_progress" in fields:
        # Until the first token, llama.cpp reports the counts of the slot's previous request.
        reply.timings = None
    if fields.get("error") or fields.get("object") == "error":
        raise create_reply_error(None, payload)
    for choice in reply.choices or ():
        if choice.finish_reason and choice.finish_reason not in COMPLETE_FINISH_REASONS:
            raise EngineError(f"the server ended the answer with finish_reason {choice.finish_reason!r}")
    return fields, reply


def get_payload(event: ServerEvent) -> bytes | None:
    """Return None for an event that only keeps the connection alive. Raise for an error event."""
    if event.name == b"error":
        raise create_reply_error(None, event.data)
    payload = event.data.strip()
    is_reply = event.name in (b"", b"message") or b'"choices"' in payload or payload == DONE_PAYLOAD
    return payload if payload and is_reply else None
