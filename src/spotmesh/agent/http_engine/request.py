"""Turns a client's request, and the answer so far, into the request that the server receives."""

from dataclasses import dataclass

import msgspec

from spotmesh.agent.http_engine.errors import NotResumableError
from spotmesh.agent.http_engine.replies import JsonObject, create_status_error
from spotmesh.protocol.frames import Endpoint, Start

ENDPOINT_PATHS: dict[Endpoint, str] = {"chat": "/v1/chat/completions", "completions": "/v1/completions"}
CONTINUATION_FIELDS = {"continue_final_message": True, "add_generation_prompt": False, "echo": False}
TOKEN_LIMIT_FIELDS = ("max_completion_tokens", "max_tokens")

DEFAULT_COMPLETIONS_MAX_TOKENS = 16
"""OpenAI's, vLLM's and SGLang's default. It is made explicit so that a resume can subtract from it."""


@dataclass(frozen=True)
class ServerTraits:
    """How a server treats a trailing assistant message, and how it reports token counts."""

    continues_messages: bool = False
    echoes_prefix: bool = False
    keeps_trailing_whitespace: bool = False
    has_timings: bool = False
    """llama.cpp ignores continuous_usage_stats, but can put a count in each event's `timings`."""


@dataclass
class UpstreamRequest:
    fields: JsonObject
    is_streaming: bool
    includes_usage: bool = False
    """The client asked for the usage event."""
    includes_continuous_usage: bool = False
    """The client asked for usage in every event."""
    hides_timings: bool = False
    """Only the agent asked for timings in every event."""
    remaining_token_count: int | None = None
    """For a resume: the client's limit, less the prefix."""
    echoed_text: str = ""
    """The server repeats this first, without generating it."""
    regenerated_text: str = ""
    """The end of the prefix that the server was not given. The model must generate it again."""


def build_request(start: Start, traits: ServerTraits) -> UpstreamRequest:
    try:
        fields = msgspec.json.decode(start.body, type=JsonObject)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise create_status_error(400, b"The request body is not a valid JSON object.") from None
    request = UpstreamRequest(fields, is_streaming=fields.get("stream") is True)
    if (limit := fields.pop("n_predict", None)) is not None:
        # Only llama.cpp knows this name, and a resume needs a limit that the first server also applied.
        fields.pop("max_completion_tokens", None)
        fields["max_tokens"] = limit
    if start.endpoint == "completions" and not fields.keys() & set(TOKEN_LIMIT_FIELDS):
        fields["max_tokens"] = DEFAULT_COMPLETIONS_MAX_TOKENS
    if request.is_streaming:
        _request_token_counts(request, traits)
    if start.prefix:
        if not request.is_streaming:
            raise NotResumableError("a non-streaming request has a prefix")
        if start.endpoint == "chat":
            _continue_chat(request, start.prefix, traits)
        else:
            _continue_completion(request, start.prefix)
        _reduce_token_limits(request, start.prefix_token_count)
    return request


def _request_token_counts(request: UpstreamRequest, traits: ServerTraits) -> None:
    """Ask for a count in every event, because one event may hold several tokens."""
    options = request.fields.get("stream_options") or {}
    if not isinstance(options, dict):
        raise create_status_error(400, b"stream_options must be an object.")
    request.includes_usage = bool(options.get("include_usage"))
    request.includes_continuous_usage = request.includes_usage and bool(options.get("continuous_usage_stats"))
    request.fields["stream_options"] = options | {"include_usage": True, "continuous_usage_stats": True}
    if traits.has_timings and not request.fields.get("timings_per_token"):
        request.fields["timings_per_token"] = request.hides_timings = True


def _continue_completion(request: UpstreamRequest, prefix: str) -> None:
    if not isinstance(request.fields.get("prompt"), str):
        raise NotResumableError("prompt is not a string")
    request.fields["prompt"] += prefix


def _continue_chat(request: UpstreamRequest, prefix: str, traits: ServerTraits) -> None:
    if not traits.continues_messages:
        raise NotResumableError("the server cannot continue an assistant message")
    messages = request.fields["messages"]
    if messages[-1]["role"] == "assistant":
        # llama.cpp continues such a message, vLLM answers it, and SGLang makes it a user message.
        raise NotResumableError("the client's last message is an assistant message")
    content = prefix if traits.keeps_trailing_whitespace else prefix.rstrip()
    request.regenerated_text = prefix[len(content) :]
    if content:
        messages.append({"role": "assistant", "content": content})
        request.fields.update(CONTINUATION_FIELDS)
        request.echoed_text = content if traits.echoes_prefix else ""


def _reduce_token_limits(request: UpstreamRequest, prefix_token_count: int) -> None:
    fields = request.fields
    for name in TOKEN_LIMIT_FIELDS:
        if isinstance(limit := fields.get(name), int) and limit > 0:
            remaining_count = max(0, limit - prefix_token_count)
            if request.remaining_token_count is None:
                request.remaining_token_count = remaining_count
            # The relay discards the excess. One token is the least that makes a server report usage.
            fields[name] = max(1, remaining_count + len(request.regenerated_text))
    if isinstance(minimum := fields.get("min_tokens"), int):
        fields["min_tokens"] = max(0, minimum - prefix_token_count)
