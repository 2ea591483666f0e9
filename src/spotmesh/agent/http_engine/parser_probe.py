"""Measures what a server's parsers do to the start of an output, where a continuation begins.

A parser counts as safe only once it has let the text through (journal/decisions/parser-probes.md).
"""

import asyncio
import functools
import itertools
import re
from dataclasses import replace

from spotmesh.agent.answer.deltas import CONTENT, TEXT_LABELS, JsonObject
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import CHAT_PATH, ServerClient
from spotmesh.agent.http_engine.probe_requests import (
    NO_THINKING,
    PREFIX,
    QUESTION,
    build_continued_chat,
    list_forcing_fields,
    try_probe,
    try_request,
)
from spotmesh.agent.http_engine.replies import parse_reply
from spotmesh.agent.http_engine.tokenizer import fetch_token_ids

TOOL_FIELDS = {"tools": [{"type": "function", "function": {"name": "probe"}}]}
CALL_OPENERS = "[{<`"
OPENER_TOKEN_COUNT = 3
PREFIXES_BY_WHITESPACE = {"\n": "1\n2\n3\n4", " four": PREFIX}
"""A model continues each prefix with its key, so these need no forcing."""
COMPARED_TOKEN_COUNT = 8


async def probe_parsers(client: ServerClient, traits: EngineTraits) -> EngineTraits:
    traits = await _probe_whole_replies(client, traits)
    if traits.echoes_prefix:
        # Its parser reads the continued message.
        return traits
    # A server without a tool parser refuses tools.
    has_tools = bool((await try_probe(client, {"messages": [QUESTION], **TOOL_FIELDS})).prompt_token_count)
    whitespace_cases = itertools.product(PREFIXES_BY_WHITESPACE, ({}, TOOL_FIELDS) if has_tools else ({},))
    spaced = await asyncio.gather(*(probe_leading_text(client, traits, *case) for case in whitespace_cases))
    opened = await asyncio.gather(
        *(probe_leading_text(client, traits, text, TOOL_FIELDS) for text in CALL_OPENERS)
    )
    return replace(traits, may_strip_whitespace=not all(spaced), may_parse_leading_text=not all(opened))


async def probe_leading_text(
    client: ServerClient, traits: EngineTraits, text: str, options: JsonObject
) -> bool:
    """Return whether any way of asking gives content that begins as text does."""
    prefix = PREFIXES_BY_WHITESPACE.get(text, PREFIX)
    fields = build_continued_chat(prefix) if traits.continues_messages else {"messages": [QUESTION]}
    # A parser may strip only the first token, so a second newline would hide the loss.
    fields |= options | {"max_tokens": 1 if text in PREFIXES_BY_WHITESPACE else OPENER_TOKEN_COUNT}
    for forcing_fields in await _list_forcing_fields(client, traits, text):
        # Some reasoning parsers read NO_THINKING, and Mistral's tokenizers refuse it.
        for thinking_fields in (NO_THINKING, {}):
            result = await try_probe(client, fields | forcing_fields | thinking_fields)
            # A parser that holds an opener until the end has been waiting for a call.
            if result.content.startswith(text[0]) and (
                result.has_early_output or text in PREFIXES_BY_WHITESPACE
            ):
                return True
            if result.prompt_token_count:
                break
    return False


async def _list_forcing_fields(client: ServerClient, traits: EngineTraits, text: str) -> list[JsonObject]:
    """`regex` is SGLang's."""
    # Some tokenizers put a space before the first token.
    fetch_ids = functools.partial(fetch_token_ids, client, "a" + text)
    token_ids = await try_request(client, fetch_ids) if traits.has_tokenizer else None
    by_token = list_forcing_fields(token_ids[-1]) if token_ids else []
    # SGLang's parsers hold all text that ends in the start of their tag, as `<<<` does.
    suffix = "" if text in PREFIXES_BY_WHITESPACE else " a"
    return [*by_token, {"regex": f"({re.escape(text)}{suffix})+"}, {}]


async def _probe_whole_replies(client: ServerClient, traits: EngineTraits) -> EngineTraits:
    """Compare the labels of a whole reply with those of the same answer as a stream."""
    for options in ({}, NO_THINKING):
        fields = {"messages": [QUESTION], "max_tokens": COMPARED_TOKEN_COUNT, "temperature": 0, **options}
        streamed_labels = _list_labels((await try_probe(client, fields)).message)
        reply = await try_request(client, functools.partial(_fetch_whole_reply, client, fields))
        if reply is None and not options:
            # The server only streams, so it has one parser.
            return traits
        match reply:
            case {"choices": [{"message": dict(message)}]} if _list_labels(message) != streamed_labels:
                traits = replace(traits, relabels_whole_replies=True)
    return replace(traits, has_two_tool_parsers=True)


async def _fetch_whole_reply(client: ServerClient, fields: JsonObject) -> JsonObject:
    return parse_reply(await client.fetch_body(CHAT_PATH, {"model": client.model, **fields}))[0]


def _list_labels(message: JsonObject) -> set[bool]:
    """Return, for each label with visible text, whether it is content."""
    return {label == CONTENT for label in TEXT_LABELS if str(message.get(label) or "").strip()}
