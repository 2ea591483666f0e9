"""Measures which prefixes a server continues on /v1/responses."""

from dataclasses import dataclass, field, replace

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import ReplyHook, ServerClient
from spotmesh.agent.http_engine.probe_requests import (
    PREFIX,
    QUESTION,
    build_continued_chat,
    try_probe,
    try_request,
)
from spotmesh.agent.http_engine.responses.blocks import Block, Kind, Text
from spotmesh.agent.http_engine.responses.continuation import Prefix, build_continuation
from spotmesh.agent.http_engine.responses.events import (
    FIXED_FIELDS,
    LAST_EVENT_TYPES,
    LIMIT_FIELD,
    PATH,
    RAW_MESSAGES_FIELD,
    ResponseEvents,
)
from spotmesh.agent.http_engine.responses.relay import Shape, convert_malformed_reply, decode_event
from spotmesh.agent.http_engine.sse import ServerEvent
from spotmesh.agent.http_engine.template_probe import PREFIX_TOKEN_COUNTS


@dataclass
class ProbeResult:
    prompt_token_count: int = 0
    """0 if the server refused the request."""
    texts: dict[Kind, str] = field(default_factory=dict)
    is_truncated: bool = False
    penalties: dict[str, float] = field(default_factory=dict)
    has_raw_messages: bool = False
    reply: JsonObject = field(default_factory=dict)


async def generate_one_token(
    client: ServerClient, fields: JsonObject, on_head: ReplyHook | None = None
) -> ProbeResult:
    response, texts = ResponseEvents({"id": "probe", "model": client.model}), dict[Kind, str]()

    def handle_event(server_event: ServerEvent) -> bool:
        with convert_malformed_reply():
            if (event := decode_event(server_event)) and isinstance(text := response.read_event(event), Text):
                texts[text.kind] = texts.get(text.kind, "") + text.text
        return event is not None and event["type"] in LAST_EVENT_TYPES

    await client.read_events(PATH, fields | {"stream": True, LIMIT_FIELD: 1}, handle_event, on_head=on_head)
    return ProbeResult(
        response.counts.prompt_tokens,
        texts,
        response.is_truncated,
        response.penalties,
        response.raw_messages is not None,
        response.reply,
    )


async def _generate(
    client: ServerClient, blocks: list[Block], options: JsonObject | None = None
) -> ProbeResult:
    fields = {"model": client.model, "temperature": 0, **FIXED_FIELDS, **(options or {})}
    fields["input"] = [QUESTION]
    fields = build_continuation(fields, Prefix(blocks)) if blocks else fields
    result = await try_request(client, lambda: generate_one_token(client, fields)) or ProbeResult()
    if any(PREFIX in text for text in result.texts.values()):
        result.prompt_token_count = 0
    return result


async def probe_response_traits(client: ServerClient, traits: EngineTraits) -> EngineTraits:
    """Return traits with what only the final event of /v1/responses shows."""
    result = await _generate(client, [])
    hides_truncation = bool(result.prompt_token_count) and not result.is_truncated
    traits = replace(traits, hides_truncation=hides_truncation, default_penalties=result.penalties)
    if not (result.prompt_token_count and traits.reports_token_ids):
        return traits
    raw = await _generate(client, [], {RAW_MESSAGES_FIELD: True})
    return replace(traits, reports_raw_responses=raw.has_raw_messages)


async def probe_resumability(client: ServerClient, shapes: frozenset[Shape]) -> bool:
    """Return whether shapes cover this model's answers. One that reasons begins with a tag, not with text."""
    if {("reasoning",), ("reasoning", "text")} <= shapes:
        return True
    return bool(shapes) and bool((await _generate(client, [])).texts.get("text"))


async def probe_shapes(client: ServerClient, traits: EngineTraits) -> frozenset[Shape]:
    """The endpoint uses the chat template, so it continues at most what the chat endpoint does."""
    if (
        not traits.continues_messages
        or (traits.may_strip_whitespace and traits.lacks_running_counts)
        or not (plain := await _generate(client, [])).prompt_token_count
    ):
        return frozenset()
    text, reasoning = Block("text", PREFIX, "msg_probe"), Block("reasoning", PREFIX, "rs_probe")
    continued = await _generate(client, [text])
    plain_chat = await try_probe(client, {"messages": [QUESTION]})
    continued_chat = await try_probe(client, build_continued_chat(PREFIX))
    expected_count = (
        plain.prompt_token_count + continued_chat.prompt_token_count - plain_chat.prompt_token_count
    )
    if continued.prompt_token_count != expected_count:
        return frozenset()
    shapes: set[Shape] = {("text",)}
    if traits.may_strip_whitespace:
        # The chat endpoint continues for it, and only text is translated.
        return frozenset(shapes)
    if traits.continues_reasoning:
        inside = await _generate(client, [reasoning])
        longer = await _generate(client, [Block("reasoning", f"{PREFIX} {PREFIX}", reasoning.id)])
        if inside.texts.keys() == {"reasoning"} and longer.prompt_token_count > inside.prompt_token_count > 0:
            shapes.add(("reasoning",))
    if traits.keeps_reasoning:
        after = await _generate(client, [reasoning, text])
        added_count = after.prompt_token_count - continued.prompt_token_count
        if 0 < added_count <= 2 * PREFIX_TOKEN_COUNTS.stop and "reasoning" not in after.texts:
            shapes.add(("reasoning", "text"))
    return frozenset(shapes)
