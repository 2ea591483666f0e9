"""Runs one generation of /v1/messages or /v1/responses against the server's own endpoint."""

from collections.abc import Collection, Set

import msgspec

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import EngineError, NotResumableError, RequestRejectedError
from spotmesh.agent.answer.request import GRAMMAR_FIELDS
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.large_json import run_step
from spotmesh.agent.http_engine.typed.continuation import build_continuation, decode_prefix
from spotmesh.agent.http_engine.typed.dialect import Dialect
from spotmesh.agent.http_engine.typed.messages import MessagesDialect
from spotmesh.agent.http_engine.typed.relay import Shape, TypedRelay, convert_malformed_reply, decode_reply
from spotmesh.agent.http_engine.typed.responses import ResponsesDialect

DIALECTS: dict[str, type[Dialect]] = {"messages": MessagesDialect, "responses": ResponsesDialect}
_UNSUPPORTED_FIELDS = (*GRAMMAR_FIELDS, "top_logprobs", "max_tokens", "n_predict")
"""Unless it is the API's own limit, a continuation would apply such a field from its start again."""


async def run_typed_exchange(
    client: ServerClient,
    generation: Generation,
    traits: EngineTraits,
    shapes: Set[Shape],
    withheld: Collection[str],
) -> None:
    start = generation.request
    try:
        fields = msgspec.json.decode(start.body, type=JsonObject)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise RequestRejectedError(400, "The request body is not a valid JSON object.") from None
    identity = {"id": start.completion_id, "model": fields["model"], "created_at": start.created}
    dialect = DIALECTS[start.endpoint](identity)
    fields |= dialect.fixed_fields
    if not start.is_streaming:
        generation.expect_silence()
        body = await client.fetch_body(dialect.path, fields)
        with convert_malformed_reply():
            dialect.read_reply(reply := await run_step(lambda: decode_reply(body)))
        generation.finish(await run_step(lambda: msgspec.json.encode(reply)), dialect.counts)
        return

    has_schema = dialect.has_schema(fields)
    if has_schema or fields.get("tools"):
        generation.allow_silence()
    if has_schema or not _can_continue(dialect, fields, traits):
        shapes = frozenset()
    if has_schema and "structured_output" in withheld:
        withheld = (*withheld, "text")
    prefix, token_limit = decode_prefix(start.transcript), fields.get(dialect.limit_field)
    if prefix.blocks:
        if tuple(block.kind for block in prefix.blocks) not in shapes:
            raise NotResumableError(f"the engine cannot continue this answer on {dialect.path}")
        last_block = prefix.blocks[-1]
        if last_block.text[-1].isspace() and not (
            last_block.kind == "text" and traits.keeps_trailing_whitespace
        ):
            raise NotResumableError("the chat template would trim the end of the prefix")
        fields = build_continuation(type(dialect), fields, prefix)
    relay = TypedRelay(generation, dialect, prefix, shapes=shapes, withheld=withheld, token_limit=token_limit)
    try:
        await client.read_events(
            dialect.path, fields | {"stream": True}, relay.handle_event, generation.record_activity
        )
    except RequestRejectedError as error:
        if relay.has_output:
            raise EngineError(f"{error} in mid-answer", error.engine_message) from None
        if prefix.blocks:
            raise NotResumableError(f"continuing failed: {error}") from None
        raise
    relay.finish_answer()


def _can_continue(dialect: Dialect, fields: JsonObject, traits: EngineTraits) -> bool:
    last_item = dialect.get_prompt_items(fields)[-1]
    has_prefill = last_item.get("role") == "assistant" or last_item.get("type") == "reasoning"
    has_stop = bool(fields.get("stop_sequences") or fields.get("stop"))
    has_unsupported_field = any(
        fields.get(name) for name in _UNSUPPORTED_FIELDS if name != dialect.limit_field
    )
    return not (has_prefill or has_unsupported_field or (has_stop and traits.delays_text_for_stop))
