"""Measures how a request can tell the model whether to reason, and for how long."""

from dataclasses import replace

from spotmesh.agent.answer.continuation import THINKING_OPTIONS
from spotmesh.agent.answer.deltas import REASONING_LABELS
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.probe_requests import QUESTION, try_probe

OPENING_TOKEN_COUNT = 3
"""A model may begin its reasoning with a tag and a newline."""


async def probe_thinking(client: ServerClient, traits: EngineTraits) -> EngineTraits:
    fields = {"messages": [QUESTION], "max_tokens": OPENING_TOKEN_COUNT}
    enabled = await try_probe(client, fields | {"chat_template_kwargs": THINKING_OPTIONS})
    limited = await try_probe(client, fields | {traits.thinking_budget_field: 1024})
    return replace(
        traits,
        accepts_template_options=bool(enabled.choices),
        reasons_on_request=not enabled.message.keys().isdisjoint(REASONING_LABELS),
        accepts_thinking_budget=bool(limited.choices),
    )
