"""Reads from a client's request what decides how its answer is delivered and continued."""

import zlib
from dataclasses import dataclass
from typing import Any

from spotmesh.agent.answer.client_fields import decode_client_fields
from spotmesh.agent.answer.deltas import CALL_FIELDS, CONTENT, REASONING_LABELS, TEXT_LABELS, JsonObject
from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.answer.sampling import has_fixed_sample, loses_sampler_state, pin_repetition_penalty
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.config.engine import WithheldOutput
from spotmesh.protocol.frames import Start
from spotmesh.protocol.resumability import (
    GRAMMAR_FIELDS,
    allows_continuation,
    get_stop_strings,
    has_output_schema,
)

TOKEN_LIMIT_FIELDS = ("max_completion_tokens", "max_tokens")
DEFAULT_COMPLETIONS_MAX_TOKENS = 16
"""OpenAI's, vLLM's and SGLang's default. It is made explicit so that a resume can subtract from it."""


@dataclass
class AnswerRequest:
    fields: JsonObject
    """The client's fields, with an explicit token limit, and a seed where that makes a replay possible."""
    is_chat: bool
    is_streaming: bool
    includes_usage: bool
    includes_continuous_usage: bool
    stop_strings: tuple[str, ...]
    removes_stop_text: bool
    """The agent asks the engine to leave the stop string in its output, and removes it."""
    has_prefill: bool
    """The engine continues the client's own last message."""
    has_schema: bool
    constrained_labels: frozenset[str]
    """The text that follows a grammar which this engine cannot continue."""
    uses_token_ids: bool
    is_opaque: bool
    """The answer is more than one message, or cannot be assembled from deltas. It passes through unread."""
    is_deterministic: bool
    """The client asked for temperature 0 or a seed."""
    needs_replay: bool
    """No continuation can restore the state of the engine's sampler, or an open reasoning block."""

    @property
    def can_replay(self) -> bool:
        return not self.is_opaque and has_fixed_sample(self.fields)

    @property
    def is_unrepeatable(self) -> bool:
        """Whether neither a continuation nor a replay could resume the answer."""
        return self.is_opaque or (self.needs_replay and not self.can_replay)

    @property
    def may_be_silent(self) -> bool:
        """Whether an engine's parser may hold output back, or its grammar take time to compile."""
        hides_reasoning = self.fields.get("stream_reasoning") is False or (
            self.is_opaque and self.omits_reasoning
        )
        return bool(self.fields.get("tools") or self.has_schema or self.constrained_labels or hides_reasoning)

    @property
    def omits_reasoning(self) -> bool:
        return self.fields.get("include_reasoning") is False

    def find_withheld_kind(self, delta: JsonObject) -> WithheldOutput | None:
        if not CALL_FIELDS.isdisjoint(delta):
            return "tool_calls"
        return None if self.constrained_labels.isdisjoint(delta) else "structured_output"

    def get_token_limit(self) -> int | None:
        limits = (self.fields.get(name) for name in TOKEN_LIMIT_FIELDS)
        return next((limit for limit in limits if isinstance(limit, int) and limit > 0), None)


def parse_answer_request(start: Start, traits: EngineTraits, max_tokens: int | None = None) -> AnswerRequest:
    """max_tokens applies if the request has no token limit."""
    if start.endpoint not in ("chat", "completions"):
        raise RequestRejectedError(404, f"This engine does not serve /v1/{start.endpoint}.")
    fields = decode_client_fields(start, traits)
    is_chat, is_streaming = start.endpoint == "chat", fields.get("stream") is True
    _normalize_token_limit(fields, traits, is_chat, max_tokens)
    options = fields.get("stream_options") or {}
    if not isinstance(options, dict):
        raise RequestRejectedError(400, "stream_options must be an object.")
    messages = _get_messages(fields) if is_chat else []
    has_prefill = _has_prefill(fields, messages, traits)
    stop_strings = get_stop_strings(start.endpoint, fields.get)
    has_schema = has_output_schema(start.endpoint, fields.get)
    constrained_labels: frozenset[str] = frozenset()
    if any(fields.get(name) not in (None, "") for name in GRAMMAR_FIELDS):
        constrained_labels = TEXT_LABELS
    elif has_schema and not (is_chat and traits.continues_schemas):
        constrained_labels = frozenset({CONTENT})
    removes_stop_text = (
        bool(stop_strings) and traits.delays_text_for_stop and not fields.get("include_stop_str_in_output")
    )
    # llama.cpp repeats a prefill in a whole reply, even under `echo: false`, but not in a stream.
    differs_from_stream = has_prefill and fields.get("echo") is not False
    differs_from_stream |= bool(stop_strings) and traits.drops_text_at_limit
    has_other_parser = traits.relabels_whole_replies or (traits.has_two_tool_parsers and fields.get("tools"))
    differs_from_stream |= is_chat and bool(has_other_parser)
    is_opaque = (
        not allows_continuation(start.endpoint, fields.get)
        or (removes_stop_text and not traits.includes_stop_text)
        or (differs_from_stream and not is_streaming)
        or not (_can_extend_messages(fields, has_prefill) if is_chat else _can_extend_prompt(fields, traits))
    )
    pin_repetition_penalty(fields, traits)
    is_deterministic = has_fixed_sample(fields)
    if traits.has_random_seed and is_streaming and not (is_deterministic or is_opaque):
        # completion_id is random, and the same on every replica.
        fields["seed"] = zlib.crc32(start.completion_id.encode()) >> 1
    return AnswerRequest(
        fields=fields,
        is_chat=is_chat,
        is_streaming=is_streaming,
        includes_usage=bool(options.get("include_usage")),
        includes_continuous_usage=bool(
            options.get("include_usage") and options.get("continuous_usage_stats")
        ),
        stop_strings=() if is_opaque else stop_strings,
        removes_stop_text=removes_stop_text,
        has_prefill=has_prefill,
        has_schema=has_schema,
        constrained_labels=constrained_labels,
        uses_token_ids=is_chat and traits.continues_token_ids and _accepts_token_ids(messages),
        is_opaque=is_opaque,
        is_deterministic=is_deterministic,
        needs_replay=loses_sampler_state(fields, traits, is_completion=not is_chat)
        or (is_chat and returns_raw_reasoning(fields, traits)),
    )


def returns_raw_reasoning(fields: JsonObject, traits: EngineTraits) -> bool:
    """Return whether the content may be reasoning. A template would render it after a closed block."""
    name = fields.get("reasoning_format")
    can_reason = traits.has_raw_reasoning or traits.continues_reasoning or traits.reasons_by_default
    return traits.has_raw_reasoning if name is None else name == "none" and traits.has_timings and can_reason


def get_single_prompt(fields: JsonObject) -> Any:
    """Return a completion's prompt, without the array around it if that holds only one."""
    match fields.get("prompt"):
        case [str() | list() as prompt] | prompt:
            return prompt


def _can_extend_prompt(fields: JsonObject, traits: EngineTraits) -> bool:
    prompt = get_single_prompt(fields)
    return not isinstance(prompt, list) or (
        traits.has_tokenizer and all(isinstance(item, int) for item in prompt)
    )


def _can_extend_messages(fields: JsonObject, has_prefill: bool) -> bool:
    """Return whether a trailing assistant message would render as the prompt plus the answer so far."""
    message = fields["messages"][-1]
    if has_prefill:
        return not (fields.get("reasoning_format") == "none" and any(map(message.get, REASONING_LABELS)))
    return fields.get("add_generation_prompt") is not False and not (
        fields.get("continue_final_message") or message.get("prefix")
    )


def _normalize_token_limit(
    fields: JsonObject, traits: EngineTraits, is_chat: bool, max_tokens: int | None
) -> None:
    if (limit := fields.pop("n_predict", None)) is not None:
        # Only llama.cpp knows this name, and a resume needs a limit that the first server also applied.
        fields.pop("max_completion_tokens", None)
        fields["max_tokens"] = limit
    # On /v1/completions, llama.cpp prefers this name to max_tokens, and vLLM ignores it.
    limit = None if is_chat else fields.pop("max_completion_tokens", None)
    if limit is not None and (traits.has_timings or fields.get("max_tokens") is None):
        fields["max_tokens"] = limit
    if any(fields.get(name) is not None for name in TOKEN_LIMIT_FIELDS):
        return
    if not is_chat:
        fields["max_tokens"] = min(
            DEFAULT_COMPLETIONS_MAX_TOKENS, max_tokens or DEFAULT_COMPLETIONS_MAX_TOKENS
        )
    elif max_tokens:
        fields["max_tokens"] = max_tokens
        if isinstance(minimum := fields.get("min_tokens"), int):
            fields["min_tokens"] = min(minimum, max_tokens)


def _get_messages(fields: JsonObject) -> list[JsonObject]:
    messages = fields.get("messages")
    if not isinstance(messages, list) or not messages or not all(isinstance(item, dict) for item in messages):
        raise RequestRejectedError(400, "messages must be a non-empty array of objects.")
    return messages


def _has_prefill(fields: JsonObject, messages: list[JsonObject], traits: EngineTraits) -> bool:
    if not messages or messages[-1].get("role") != "assistant":
        return False
    return traits.continues_by_default or bool(fields.get("continue_final_message"))


def _accepts_token_ids(messages: list[JsonObject]) -> bool:
    """vLLM ignores the IDs if a message has a part that is not text."""
    contents = (message.get("content") for message in messages)
    parts = (part for content in contents if isinstance(content, list) for part in content)
    return all(isinstance(part, dict) and part.get("type") == "text" for part in parts)
