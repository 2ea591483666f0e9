"""Keeps a resume from raising a customer's bill (journal/bugs/engines/user-3.md)."""

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.protocol.frames import Start


def is_resumed(start: Start) -> bool:
    return start.is_resume or bool(start.transcript)


def correct_cached_tokens(usage: JsonObject | None, start: Start, first_count: int | None = None) -> None:
    """Replace a later engine's cached_tokens, which describes a cache that the request did not first meet.

    first_count is the first engine's. If that was lost with it, report the most that it can have been: an
    engine computes at least the last token of a prompt.
    """
    # A client can ask for a resume at will, so that gets no discount.
    if not (usage and is_resumed(start)) or start.client_transcript_size is not None:
        return
    prompt_field = "input_tokens" if start.endpoint == "responses" else "prompt_tokens"
    details = usage.get(f"{prompt_field}_details") or {}
    if first_count is None and details.get("cached_tokens") is None:
        return
    cached_count = max(0, (usage.get(prompt_field) or 0) - 1) if first_count is None else first_count
    usage[f"{prompt_field}_details"] = details | {"cached_tokens": cached_count}
