"""Runs one generation of /v1/messages or /v1/responses against the server's own endpoint."""

import asyncio
import contextlib
import math
from collections.abc import Collection, Set

import msgspec

from spotmesh.agent.answer.client_fields import decode_client_fields
from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import (
    ContinuationRejectedError,
    EngineError,
    EngineUnavailableError,
    NotResumableError,
    RequestRejectedError,
)
from spotmesh.agent.answer.held_text import HeldText
from spotmesh.agent.answer.request import (
    returns_raw_reasoning,
)
from spotmesh.agent.answer.sampling import get_output_penalty, loses_sampler_state, replace_seed
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.verifier import ContinuationOpening
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.endings import rule_out_abort
from spotmesh.agent.http_engine.large_json import run_step
from spotmesh.agent.http_engine.tokenizer import has_special_token
from spotmesh.agent.http_engine.typed.continuation import Prefix, build_continuation, decode_prefix
from spotmesh.agent.http_engine.typed.dialect import Block, Dialect
from spotmesh.agent.http_engine.typed.messages import MessagesDialect
from spotmesh.agent.http_engine.typed.probe import generate_one_token
from spotmesh.agent.http_engine.typed.relay import Shape, TypedRelay, convert_malformed_reply, decode_reply
from spotmesh.agent.http_engine.typed.responses import ResponsesDialect
from spotmesh.protocol.load import Endpoint
from spotmesh.protocol.resumability import (
    CHOICE_COUNT_FIELDS,
    allows_continuation,
    get_stop_strings,
    has_output_schema,
)

DIALECTS: dict[str, type[Dialect]] = {"messages": MessagesDialect, "responses": ResponsesDialect}
REJECTION_TIMEOUT_S = 0.5


def can_continue(endpoint: Endpoint, fields: JsonObject, traits: EngineTraits) -> bool:
    """These APIs have no replay, and no logit_bias."""
    last_item = DIALECTS[endpoint].get_prompt_items(fields)[-1]
    return allows_continuation(endpoint, fields.get) and not (
        last_item.get("role") == "assistant"
        or last_item.get("type") == "reasoning"
        or (get_stop_strings(endpoint, fields.get) and traits.delays_text_for_stop)
        # A continuation would repeat the random draws of the answer's start.
        or (endpoint == "messages" and traits.has_fixed_seed and fields.get("temperature") != 0)
        or loses_sampler_state(fields, traits)
        # llama.cpp ignores reasoning_format on /v1/messages.
        or returns_raw_reasoning({} if endpoint == "messages" else fields, traits)
        or get_output_penalty(fields, traits, "frequency_penalty")
    )


class TypedExchange:
    def __init__(
        self,
        client: ServerClient,
        generation: Generation,
        traits: EngineTraits,
        max_model_len: int | None,
        max_tokens: int | None,
    ) -> None:
        """max_tokens applies if the request has no token limit."""
        start = generation.request
        self._client = client
        self._generation = generation
        self._traits = traits
        self._max_model_len = max_model_len
        self._fields = fields = decode_client_fields(start)
        identity = {"id": start.completion_id, "model": fields["model"], "created_at": start.created}
        self._dialect = dialect = DIALECTS[start.endpoint](identity)
        fields |= dialect.fixed_fields
        for name in CHOICE_COUNT_FIELDS:
            # These APIs have one answer, but llama.cpp would interleave the events of several.
            fields.pop(name, None)
        if max_tokens and fields.get(dialect.limit_field) is None:
            fields[dialect.limit_field] = min(max_tokens, self._get_token_limit(fields))

    async def run(self, shapes: Set[Shape], withheld: Collection[str]) -> None:
        if self._generation.request.is_streaming:
            await self._relay_stream(shapes, withheld)
        else:
            await self._relay_whole_reply()

    async def _relay_whole_reply(self) -> None:
        generation, dialect = self._generation, self._dialect
        generation.expect_silence()
        self._set_limits(self._fields)
        body = await self._client.fetch_body(dialect.path, self._fields)
        with convert_malformed_reply():
            dialect.read_reply(reply := await run_step(lambda: decode_reply(body)))
        if dialect.may_hide_abort:
            await rule_out_abort(self._client, generation, self._traits)
        generation.finish(await run_step(lambda: msgspec.json.encode(reply)), dialect.counts)

    async def _relay_stream(self, shapes: Set[Shape], withheld: Collection[str]) -> None:
        generation, dialect, fields = self._generation, self._dialect, self._fields
        has_schema = has_output_schema(generation.request.endpoint, fields.get)
        if has_schema or fields.get("tools") or fields.get("include_reasoning") is False:
            generation.allow_silence()
        stop_strings = get_stop_strings(generation.request.endpoint, fields.get)
        if not can_continue(generation.request.endpoint, fields, self._traits):
            shapes, stop_strings = frozenset(), ()
        if has_schema and "structured_output" in withheld:
            withheld = (*withheld, "text")
        prefix, token_limit = decode_prefix(generation.request.transcript), fields.get(dialect.limit_field)
        if prefix.blocks:
            fields = await self._plan_continuation(prefix, shapes)
        self._set_limits(fields)
        if prefix.is_at_limit:
            dialect.max_output_tokens = 0
        held_text = HeldText(
            stop_strings,
            has_parser=True,
            has_tools=bool(fields.get("tools")),
            keeps_whitespace=self._traits.keeps_trailing_whitespace,
        )
        # llama.cpp's parser reads the prefix. A stop string has no text either.
        tools = prefix.blocks and prefix.blocks[-1].kind == "text" and fields.get("tools")
        may_be_misparsed = tools and not (self._traits.has_timings or stop_strings)
        relay = TypedRelay(
            generation,
            dialect,
            prefix,
            held_text,
            shapes=shapes,
            withheld=withheld,
            token_limit=token_limit,
            has_stop=bool(stop_strings),
            opening=ContinuationOpening(tools) if may_be_misparsed else None,
        )
        try:
            await self._client.read_events(
                dialect.path, fields | {"stream": True}, relay.handle_event, generation.record_activity
            )
        except RequestRejectedError as error:
            if relay.has_output:
                raise EngineError(f"{error} in mid-answer", error.engine_message) from None
            if prefix.blocks:
                raise ContinuationRejectedError(str(error)) from None
            raise
        except EngineError as error:
            if not (relay.has_output or prefix.blocks or isinstance(error, EngineUnavailableError)):
                await self._check_rejection(fields)
            raise
        has_invalid_call = not dialect.is_truncated and relay.arguments.has_invalid_json()
        if dialect.may_hide_abort or has_invalid_call:
            await rule_out_abort(self._client, generation, self._traits)
        if has_invalid_call and prefix.blocks:
            raise NotResumableError("the continuation has a tool call whose arguments are not JSON")
        relay.finish_answer()

    async def _check_rejection(self, fields: JsonObject) -> None:
        """vLLM finds some invalid requests only after their stream has begun, and reports a failure."""
        fields = fields | {"stream": False, self._dialect.limit_field: 1}
        with contextlib.suppress(EngineError, TimeoutError):
            async with asyncio.timeout(REJECTION_TIMEOUT_S):
                await self._client.fetch_body(self._dialect.path, fields)

    async def _plan_continuation(self, prefix: Prefix, shapes: Set[Shape]) -> JsonObject:
        """Also correct prefix.token_count, which so far counts events."""
        shape, last_block = tuple(block.kind for block in prefix.blocks), prefix.blocks[-1]
        if shape not in shapes:
            raise NotResumableError(f"the engine cannot continue this answer on {self._dialect.path}")
        if last_block.text[-1].isspace() and not (
            last_block.kind == "text" and self._traits.keeps_trailing_whitespace
        ):
            raise NotResumableError("the chat template would trim the end of the prefix")
        if await has_special_token(self._client, " ".join(block.text for block in prefix.blocks)):
            raise NotResumableError("the prefix spells a special token")
        # A template may add tokens to a continued message, so the baseline is a message of one token.
        baseline = Prefix([Block("text", "a", "msg_probe")], 1) if shape == ("text",) else Prefix()
        baseline_count = prompt_count = None
        with contextlib.suppress(RequestRejectedError):
            baseline_count = await self._fetch_prompt_count(baseline) - baseline.token_count
            prompt_count = await self._fetch_prompt_count(prefix)
            prefix.token_count = max(prefix.token_count, prompt_count - baseline_count)
        if baseline_count and baseline_count + prefix.token_count == self._max_model_len:
            prefix.is_at_limit = prefix.is_omitted = True
            return self._fields | {self._dialect.limit_field: 1}
        max_prompt_count = (self._max_model_len or 0) - (self._fields.get(self._dialect.limit_field) or 1)
        # llama.cpp never truncates a prompt.
        may_truncate = self._fields.get("truncation") == "auto" and not self._traits.has_timings
        if may_truncate and (prompt_count or math.inf) >= max_prompt_count:
            raise NotResumableError("the engine may truncate the continued prompt")
        if (limit := self._fields.get(self._dialect.limit_field)) and prefix.token_count >= limit:
            prefix.token_count, prefix.is_at_limit = limit, True
        fields = replace_seed(self._fields, self._traits, prefix.token_count)
        return build_continuation(type(self._dialect), fields, prefix)

    async def _fetch_prompt_count(self, prefix: Prefix) -> int:
        dialect_type = type(self._dialect)
        fields = build_continuation(dialect_type, self._fields, prefix) if prefix.blocks else self._fields
        token_count = (await generate_one_token(self._client, dialect_type, fields)).prompt_token_count
        self._generation.record_activity()
        if not token_count:
            # If the token is part of a character, llama.cpp omits message_start, which has the count.
            dialect = dialect_type(self._dialect.identity)
            fields = fields | {"stream": False, dialect.limit_field: 1}
            body = await self._client.fetch_body(dialect.path, fields)
            with convert_malformed_reply():
                dialect.read_reply(decode_reply(body))
            token_count = dialect.counts.prompt_tokens
            self._generation.record_activity()
        if not token_count:
            raise NotResumableError("the engine reported no token count for the prompt")
        return token_count

    def _get_token_limit(self, fields: JsonObject) -> float:
        limits = (fields.get(name) for name in (self._dialect.limit_field, "max_tokens", "n_predict"))
        return next((limit for limit in limits if isinstance(limit, int) and limit > 0), math.inf)

    def _set_limits(self, fields: JsonObject) -> None:
        if self._traits.hides_truncation:
            self._dialect.max_output_tokens = self._get_token_limit(fields)
            self._dialect.max_total_tokens = self._max_model_len or math.inf
