"""Measures whether the server obeys the chat fields into which a Messages request is translated."""

from dataclasses import replace

from spotmesh.agent.answer.continuation import THINKING_OPTIONS
from spotmesh.agent.answer.deltas import REASONING_LABELS
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.probe_requests import PREFIX, QUESTION, build_continued_chat, try_probe
from spotmesh.agent.http_engine.template_probe import PREFIX_TOKEN_COUNTS

OPENING_TOKEN_COUNT = 3
"""A model may begin its reasoning with a tag and a newline."""


async def probe_translation(client: ServerClient, traits: EngineTraits) -> EngineTraits:
    fields = {"messages": [QUESTION], "max_tokens": OPENING_TOKEN_COUNT}
    enabled = await try_probe(client, fields | {"chat_template_kwargs": THINKING_OPTIONS})
    limited = await try_probe(client, fields | {traits.thinking_budget_field: 1024})
    return replace(
        traits,
        accepts_template_options=bool(enabled.choices),
        reasons_on_request=not enabled.message.keys().isdisjoint(REASONING_LABELS),
        accepts_thinking_budget=bool(limited.choices),
        ignores_prefill=not traits.has_timings and await _detect_ignored_prefill(client),
    )


async def _detect_ignored_prefill(client: ServerClient) -> bool:
    """Return True if the server closes a trailing assistant message, whatever the request's flags say."""
    continued = build_continued_chat(PREFIX)
    requests = (continued, {"messages": continued["messages"]}, {"messages": [QUESTION]})
    flagged, unflagged, plain = [(await try_probe(client, each)).prompt_token_count for each in requests]
    return flagged == unflagged and flagged - plain >= PREFIX_TOKEN_COUNTS.stop
