"""Measures which prefixes a server continues on an endpoint. It may treat each endpoint differently."""

from dataclasses import dataclass, field, replace

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import EngineError, EngineUnavailableError, RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.probe import NO_THINKING, PREFIX, PREFIX_TOKEN_COUNTS, QUESTION
from spotmesh.agent.http_engine.sse import ServerEvent
from spotmesh.agent.http_engine.typed.continuation import Prefix, build_continuation
from spotmesh.agent.http_engine.typed.dialect import Block, Dialect, Kind, Text
from spotmesh.agent.http_engine.typed.relay import Shape, convert_malformed_reply, decode_event


@dataclass
class ProbeResult:
    prompt_token_count: int = 0
    """0 if the server refused the request."""
    texts: dict[Kind, str] = field(default_factory=dict)
    is_truncated: bool = False
    penalties: dict[str, float] = field(default_factory=dict)


async def generate_one_token(
    client: ServerClient, dialect_type: type[Dialect], fields: JsonObject
) -> ProbeResult:
    dialect, texts = dialect_type({"id": "probe", "model": client.model}), dict[Kind, str]()

    def handle_event(server_event: ServerEvent) -> bool:
        with convert_malformed_reply():
            if (event := decode_event(server_event)) and isinstance(text := dialect.read_event(event), Text):
                texts[text.kind] = texts.get(text.kind, "") + text.text
        return event is not None and event["type"] in dialect.last_event_types

    await client.read_events(dialect.path, fields | {"stream": True, dialect.limit_field: 1}, handle_event)
    return ProbeResult(dialect.counts.prompt_tokens, texts, dialect.is_truncated, dialect.penalties)


async def _generate(
    client: ServerClient, dialect: type[Dialect], blocks: list[Block], options: JsonObject | None = None
) -> ProbeResult:
    fields = {"model": client.model, "temperature": 0, **dialect.fixed_fields, **(options or {})}
    fields[dialect.prompt_field] = [QUESTION]
    try:
        result = await generate_one_token(
            client, dialect, build_continuation(dialect, fields, Prefix(blocks)) if blocks else fields
        )
    except EngineUnavailableError:
        raise
    except (EngineError, RequestRejectedError):
        return ProbeResult()
    if any(PREFIX in text for text in result.texts.values()):
        result.prompt_token_count = 0
    return result


async def probe_response_traits(
    client: ServerClient, dialect: type[Dialect], traits: EngineTraits
) -> EngineTraits:
    """Return traits with what only the final event of /v1/responses shows."""
    result = await _generate(client, dialect, [])
    hides_truncation = bool(result.prompt_token_count) and not result.is_truncated
    return replace(traits, hides_truncation=hides_truncation, default_penalties=result.penalties)


async def probe_resumability(client: ServerClient, dialect: type[Dialect], shapes: frozenset[Shape]) -> bool:
    """Return whether shapes cover this model's answers. One that reasons begins with a tag, not with text."""
    if {("reasoning",), ("reasoning", "text")} <= shapes:
        return True
    return bool(shapes) and bool((await _generate(client, dialect, [])).texts.get("text"))


async def probe_shapes(
    client: ServerClient, dialect: type[Dialect], traits: EngineTraits
) -> frozenset[Shape]:
    """An endpoint uses the chat template, so it continues at most what the chat endpoint does."""
    if (
        not traits.continues_messages
        or not (plain := await _generate(client, dialect, [])).prompt_token_count
    ):
        return frozenset()
    text, reasoning = Block("text", PREFIX, "msg_probe"), Block("reasoning", PREFIX, "rs_probe")
    continued = await _generate(client, dialect, [text])
    added_count = continued.prompt_token_count - plain.prompt_token_count
    if added_count not in PREFIX_TOKEN_COUNTS:
        opened = await _generate(client, dialect, [], NO_THINKING)
        filled = await _generate(client, dialect, [text], NO_THINKING)
        added_count = filled.prompt_token_count - opened.prompt_token_count
    if added_count not in PREFIX_TOKEN_COUNTS or not continued.prompt_token_count:
        return frozenset()
    shapes: set[Shape] = {("text",)}
    if traits.continues_reasoning:
        inside = await _generate(client, dialect, [reasoning])
        longer = await _generate(client, dialect, [Block("reasoning", f"{PREFIX} {PREFIX}", reasoning.id)])
        if inside.texts.keys() == {"reasoning"} and longer.prompt_token_count > inside.prompt_token_count > 0:
            shapes.add(("reasoning",))
    if traits.keeps_reasoning:
        after = await _generate(client, dialect, [reasoning, text])
        added_count = after.prompt_token_count - continued.prompt_token_count
        if 0 < added_count <= 2 * PREFIX_TOKEN_COUNTS.stop and "reasoning" not in after.texts:
            shapes.add(("reasoning", "text"))
    return frozenset(shapes)
