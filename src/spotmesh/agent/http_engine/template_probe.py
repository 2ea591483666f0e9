"""Measures how a server and its chat template render an assistant message that is to be continued."""

import contextlib
import functools
import re
from dataclasses import replace

import msgspec

from spotmesh.agent.answer.continuation import THINKING_OPTIONS
from spotmesh.agent.answer.deltas import CONTENT, REASONING_LABELS, JsonObject
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.probe_requests import (
    NO_THINKING,
    PREFIX,
    QUESTION,
    ProbeResult,
    build_continued_chat,
    try_probe,
    try_request,
)

PREFIX_TOKEN_COUNTS = range(1, 5)
"""What PREFIX adds to the prompt when it is continued. It may replace an opening of a reasoning block.
Closing the message and opening another adds at least five tokens."""
LABELLED_TOKEN_COUNT = 8
"""Enough for a reasoning parser to have read its opening markup, and labelled some text."""
SCHEMA = {
    "type": "object",
    "properties": {"a": {"const": PREFIX + " four"}},
    "required": ["a"],
    "additionalProperties": False,
}
_match_empty_block = re.compile(r"(([<\[])([^<>\[\]/]+[>\]]))(\2/\3)").fullmatch


class _RenderedPrompt(msgspec.Struct):
    prompt: str


async def probe_messages(client: ServerClient, plain: ProbeResult) -> EngineTraits:
    """plain is the result of QUESTION alone."""
    continued = await try_probe(client, build_continued_chat(PREFIX))
    if not (continued.prompt_token_count and await _detect_continuation(client, plain, continued)):
        return EngineTraits()
    unflagged = await try_probe(client, {"messages": build_continued_chat(PREFIX)["messages"]})
    padded = await try_probe(client, build_continued_chat(PREFIX + "\n"))
    inside = await try_probe(client, build_continued_chat("", PREFIX))
    longer = await try_probe(client, build_continued_chat("", f"{PREFIX} {PREFIX}"))
    after = await try_probe(client, build_continued_chat(PREFIX, PREFIX))
    schema_format = {"type": "json_schema", "json_schema": {"name": "probe", "schema": SCHEMA}}
    partial_json = '{"a": "' + PREFIX
    constrained = await try_probe(
        client, build_continued_chat(partial_json) | {"response_format": schema_format, "max_tokens": 2}
    )
    reasoning = "".join(str(inside.message.get(label, "")) for label in REASONING_LABELS)
    traits = EngineTraits(
        continues_messages=True,
        continues_by_default=unflagged.prompt_token_count == continued.prompt_token_count,
        echoes_prefix=continued.content.startswith(PREFIX),
        keeps_trailing_whitespace=padded.prompt_token_count > continued.prompt_token_count,
        continues_reasoning=(
            bool(reasoning)
            and PREFIX not in reasoning
            and longer.prompt_token_count > inside.prompt_token_count
        ),
        has_raw_reasoning=(
            plain.has_timings
            and inside.message.keys() == {CONTENT}
            and longer.prompt_token_count > inside.prompt_token_count
        ),
        keeps_reasoning=(
            after.prompt_token_count > continued.prompt_token_count and after.message.keys() <= {CONTENT}
        ),
        continues_schemas=constrained.content.removeprefix(partial_json).startswith(" f"),
    )
    return traits if plain.has_timings else await _probe_unparsed_reasoning(client, traits)


async def _detect_continuation(client: ServerClient, plain: ProbeResult, continued: ProbeResult) -> bool:
    """Go by the rendered prompts if the server shows them, and otherwise by their lengths."""
    if endings := await _fetch_prompt_endings(client, {}, has_timings=plain.has_timings):
        plain_ending, continued_ending = endings
        # Harmony's template opens a final message, although the text may have been the preamble of a call.
        opens_message = continued_ending.count("assistant") > plain_ending.count("assistant")
        return continued_ending.endswith(PREFIX) and not opens_message
    if continued.prompt_token_count - plain.prompt_token_count in PREFIX_TOKEN_COUNTS:
        return True
    opened = await try_probe(client, {"messages": [QUESTION], **NO_THINKING})
    filled = await try_probe(client, build_continued_chat(PREFIX) | NO_THINKING)
    return filled.prompt_token_count - opened.prompt_token_count in PREFIX_TOKEN_COUNTS


async def _probe_unparsed_reasoning(client: ServerClient, traits: EngineTraits) -> EngineTraits:
    """Without a reasoning parser, content may be reasoning. A template renders it as what follows that."""
    option_sets: list[JsonObject] = [{}, {"chat_template_kwargs": THINKING_OPTIONS}]
    insertions = []
    for options in option_sets:
        if endings := await _fetch_prompt_endings(client, options, has_timings=False):
            opening, continued = ("".join(text.removesuffix(PREFIX).split()) for text in endings)
            insertions += [continued.removeprefix(opening)] * (continued != opening)
    if not insertions:
        return traits
    for options in option_sets:
        result = await try_probe(
            client, {"messages": [QUESTION], "max_tokens": LABELLED_TOKEN_COUNT} | options
        )
        if not result.message.keys().isdisjoint(REASONING_LABELS):
            return traits
    if len(set(insertions)) == 1 and (block := _match_empty_block(insertions[0])):
        # The model opens the block itself, so a prefix shows whether it is inside.
        return replace(traits, unparsed_reasoning_tags=(block[1], block[4]))
    return replace(traits, continues_messages=False)


async def _fetch_prompt_endings(
    client: ServerClient, options: JsonObject, *, has_timings: bool
) -> list[str] | None:
    """Return what follows QUESTION in the prompts of a new and a continued answer, if they are shown."""

    async def fetch_prompt(fields: JsonObject) -> str:
        fields = {"model": client.model, **fields, **options}
        if not has_timings:
            token_ids = await client.fetch_prompt_ids(fields)
            return await client.fetch_token_text(token_ids) if token_ids else ""
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            body = await client.fetch_body("/apply-template", fields)
            return msgspec.json.decode(body, type=_RenderedPrompt).prompt
        return ""

    endings = []
    for fields in ({"messages": [QUESTION]}, build_continued_chat(PREFIX)):
        prompt = await try_request(client, functools.partial(fetch_prompt, fields)) or ""
        _, question, ending = prompt.rpartition(QUESTION[CONTENT])
        if not question:
            return None
        endings.append(ending)
    return endings
