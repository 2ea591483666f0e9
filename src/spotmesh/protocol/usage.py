"""The lines of usage files (docs/how-to/usage.md), and the token counts in them. Performs no I/O."""

from typing import Any, Literal, NamedTuple

import msgspec

UsageOutcome = Literal["completed", "cancelled", "failed", "refused", "limited", "invalid", "moved"]


class TokenUsage(NamedTuple):
    """Of the client's prompt and the whole answer, whichever replicas generated it."""

    prompt_tokens: int = 0
    completion_tokens: int = 0
    cached_tokens: int = 0


class UsageRecord(msgspec.Struct, tag="request", gc=False):
    """One HTTP exchange. It has no field for a prompt, an answer or a secret."""

    id: str
    """All exchanges of one response share it, and each has the counts from the response's start."""
    time: float
    worker: str
    request_id: str
    key_id: str
    key_name: str
    endpoint: str
    outcome: UsageOutcome
    error_code: str | None
    traceparent: str | None
    tenant: str = ""
    is_flex: bool = False
    prompt_tokens: int = 0
    completion_tokens: int = 0
    cached_tokens: int = 0
    is_estimate: bool = False
    region: str | None = None
    revision: str | None = None
    ttft_s: float | None = None
    duration_s: float = 0.0
    resume_count: int = 0
    reconnect_count: int = 0
    is_prompt_estimate: bool = True
    continuation_id: str = ""
    """Names an answer that began from the client's transcript. Empty for the response's first one."""
    sent_tokens: int = 0
    """The completion_tokens that were generated under this continuation_id, and sent to the client."""


class DroppedTotals(msgspec.Struct, frozen=True, gc=False):
    """The sum of the dropped records that have tokens and share the first fields."""

    time: int
    """The start of their hour."""
    key_id: str
    key_name: str
    endpoint: str
    outcome: UsageOutcome
    is_flex: bool
    may_repeat: bool
    """Another exchange may have a record of the same response."""
    requests: int = 0
    prompt_tokens: int = 0
    completion_tokens: int = 0
    cached_tokens: int = 0


class WorkerLosses(msgspec.Struct, tag="losses"):
    """The records that a worker has lost since its start. A later line replaces an earlier one."""

    time: float
    worker: str
    has_ended: bool
    interrupted_count: int
    """Requests that were open when the worker was killed."""
    dropped_count: int
    """Records that did not fit into the buffer. The token counts are theirs."""
    dropped_prompt_tokens: int
    dropped_completion_tokens: int
    dropped_totals: list[DroppedTotals] = []


class _AnswerEntry(msgspec.Struct, array_like=True, gc=False):
    """The counts in an Entry of agent/answer/transcript.py."""

    token_count: int
    texts: msgspec.Raw
    token_ids: msgspec.Raw = msgspec.Raw()
    prompt_tokens: int = 0
    may_hide_tokens: bool = False
    hidden_texts: msgspec.Raw = msgspec.Raw()
    cached_tokens: int | None = None


class _ResponseEntry(msgspec.Struct, array_like=True, gc=False):
    """The count in an Entry of agent/http_engine/responses/continuation.py."""

    text: msgspec.Raw
    event_count: int
    closed_count: int
    new_block: msgspec.Raw = msgspec.Raw()
    token_count: int = 1


_decode_answer_entries = msgspec.json.Decoder(_AnswerEntry | str).decode_lines
_decode_response_entries = msgspec.json.Decoder(_ResponseEntry | str).decode_lines


def read_reported_usage(usage: dict[str, Any] | None) -> TokenUsage | None:
    """usage is that of a chat, a completion or a response, as the client receives it."""
    if not usage:
        return None
    prompt, completion = ("prompt", "completion") if "prompt_tokens" in usage else ("input", "output")
    return TokenUsage(
        int(usage.get(f"{prompt}_tokens") or 0),
        int(usage.get(f"{completion}_tokens") or 0),
        int((usage.get(f"{prompt}_tokens_details") or {}).get("cached_tokens") or 0),
    )


def _sum_entries(endpoint: str, transcript: bytes | bytearray) -> tuple[TokenUsage, int]:
    """Return the sum without the entries that withdraw tokens, and the number of withdrawn tokens."""
    prompt_tokens = completion_tokens = cached_tokens = withdrawn_count = 0
    try:
        if endpoint == "responses":
            entries = _decode_response_entries(transcript)
            return TokenUsage(0, sum(each.token_count for each in entries if not isinstance(each, str))), 0
        for entry in _decode_answer_entries(transcript):
            if not isinstance(entry, str):
                completion_tokens += max(0, entry.token_count)
                withdrawn_count += max(0, -entry.token_count)
                prompt_tokens = prompt_tokens or entry.prompt_tokens
                cached_tokens = cached_tokens or entry.cached_tokens or 0
            elif entry == "restart":
                completion_tokens = withdrawn_count = 0
    except (msgspec.DecodeError, UnicodeDecodeError):
        return TokenUsage(), 0
    return TokenUsage(prompt_tokens, completion_tokens, cached_tokens), withdrawn_count


def count_transcript_usage(
    endpoint: str, transcript: bytes | bytearray, client_size: int = 0
) -> tuple[TokenUsage, int]:
    """Return the counts of an unfinished answer, and the completion_tokens that the client supplied.

    A count that the transcript lacks is 0. Its first client_size bytes may be forged, so they can only add
    completion_tokens.
    """
    claimed, claimed_withdrawn_count = _sum_entries(endpoint, transcript[:client_size])
    usage, withdrawn_count = _sum_entries(endpoint, transcript[client_size:])
    client_count = min(max(0, claimed.completion_tokens - claimed_withdrawn_count), client_size)
    completion_tokens = max(0, client_count + usage.completion_tokens - withdrawn_count)
    return usage._replace(completion_tokens=completion_tokens), max(0, client_count - withdrawn_count)
