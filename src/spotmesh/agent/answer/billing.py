"""Keeps a resume from changing a customer's bill (journal/bugs/engines/user-3.md).

The usage describes the cache that the request first met. The transcript carries that count if the engine
reports it with the first delivered text, and otherwise Start.first_prompt_details does.
"""

import msgspec

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.engine import Generation, TokenCounts
from spotmesh.protocol.frames import Start


def is_resumed(start: Start) -> bool:
    return start.is_resume or bool(start.transcript)


def lacks_prompt_details(start: Start) -> bool:
    """Return whether this is the first engine, and the router does not yet have its cached_tokens."""
    return not (start.first_prompt_details or is_resumed(start))


def save_cached_tokens(generation: Generation, cached_tokens: int) -> None:
    if lacks_prompt_details(generation.request):
        generation.save_prompt_details(b'{"cached_tokens":%d}' % cached_tokens)


def correct_counts(counts: TokenCounts, start: Start) -> TokenCounts:
    """Exclude from cached_tokens what only the agent's own counting request has cached."""
    if not (start.first_prompt_details and counts.cached_tokens) or is_resumed(start):
        return counts
    first_count = msgspec.json.decode(start.first_prompt_details)["cached_tokens"]
    return counts._replace(cached_tokens=min(counts.cached_tokens, first_count))


def correct_cached_tokens(usage: JsonObject | None, start: Start, first_count: int | None = None) -> None:
    """Replace a cached_tokens that describes another cache than the request first met.

    first_count is the transcript's. If the first engine never gave one, report the most that it can have
    been: an engine computes at least the last token of a prompt.
    """
    # A client can ask for a resume at will, so that gets no discount.
    if not usage or lacks_prompt_details(start) or start.client_transcript_size is not None:
        return
    prompt_field = "input_tokens" if start.endpoint == "responses" else "prompt_tokens"
    details = usage.get(f"{prompt_field}_details") or {}
    own_count = details.get("cached_tokens")
    if start.first_prompt_details:
        first_details = msgspec.json.decode(start.first_prompt_details)
        if not is_resumed(start) and (own_count or 0) <= first_details["cached_tokens"]:
            # No counting request ran before this one.
            return
    elif first_count is not None:
        first_details = {"cached_tokens": first_count}
    elif own_count is not None:
        first_details = {"cached_tokens": max(0, (usage.get(prompt_field) or 0) - 1)}
    else:
        return
    usage[f"{prompt_field}_details"] = details | first_details
