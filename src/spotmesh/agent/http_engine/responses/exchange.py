"""Runs one generation of /v1/responses against the server's own endpoint."""

import asyncio
import contextlib
import math
from collections.abc import Collection, Set

import msgspec

from spotmesh.agent.answer.billing import correct_cached_tokens, correct_counts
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
from spotmesh.agent.answer.sampling import (
    get_output_penalty,
    loses_sampler_state,
    pin_repetition_penalty,
    replace_seed,
)
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.verifier import ContinuationOpening
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.cache_counter import CacheCounter
from spotmesh.agent.http_engine.client import CHAT_PATH, ReplyHook, ServerClient
from spotmesh.agent.http_engine.endings import confirm_by_tokens, confirm_unproven_ending, find_stop_string
from spotmesh.agent.http_engine.finish_reason import CallCheck, ReportedEnding
from spotmesh.agent.http_engine.large_json import run_step
from spotmesh.agent.http_engine.responses.blocks import Block
from spotmesh.agent.http_engine.responses.chat_continuation import ChatTranslator, translate_to_chat
from spotmesh.agent.http_engine.responses.continuation import Prefix, build_continuation, decode_prefix
from spotmesh.agent.http_engine.responses.events import (
    FIXED_FIELDS,
    LIMIT_FIELD,
    PATH,
    RAW_MESSAGES_FIELD,
    ResponseEvents,
    get_prompt_items,
)
from spotmesh.agent.http_engine.responses.probe import ProbeResult, generate_one_token
from spotmesh.agent.http_engine.responses.relay import (
    ResponseRelay,
    Shape,
    convert_malformed_reply,
    decode_reply,
)
from spotmesh.agent.http_engine.tokenizer import has_special_token
from spotmesh.protocol.resumability import (
    CHOICE_COUNT_FIELDS,
    allows_continuation,
    get_stop_strings,
    has_output_schema,
)
from spotmesh.protocol.usage import read_reported_usage

REJECTION_TIMEOUT_S = 0.5


def can_continue(fields: JsonObject, traits: EngineTraits) -> bool:
    """This API has no replay, and no logit_bias."""
    last_item = get_prompt_items(fields)[-1]
    return allows_continuation("responses", fields.get) and not (
        last_item.get("role") == "assistant"
        or last_item.get("type") == "reasoning"
        or (get_stop_strings("responses", fields.get) and traits.delays_text_for_stop)
        or loses_sampler_state(fields, traits)
        or (traits.may_strip_whitespace and (traits.lacks_running_counts or not translate_to_chat(fields)))
        or returns_raw_reasoning(fields, traits)
        or get_output_penalty(fields, traits, "frequency_penalty")
    )


class ResponseExchange:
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
        self._fields = fields = decode_client_fields(start, traits)
        identity = {"id": start.completion_id, "model": fields["model"], "created_at": start.created}
        self._response = ResponseEvents(identity)
        self._counted_reply: JsonObject | None = None
        """The response of one token that counted a continuation's prompt."""
        fields |= FIXED_FIELDS
        pin_repetition_penalty(fields, traits)
        self._options = {RAW_MESSAGES_FIELD: True} if traits.reports_raw_responses else {}
        self._response.hides_raw_messages = bool(self._options) and not fields.get(RAW_MESSAGES_FIELD)
        for name in CHOICE_COUNT_FIELDS:
            # This API has one answer, but llama.cpp would interleave the events of several.
            fields.pop(name, None)
        if max_tokens and fields.get(LIMIT_FIELD) is None:
            fields[LIMIT_FIELD] = min(max_tokens, self._get_token_limit(fields))

    async def run(self, counter: CacheCounter, shapes: Set[Shape], withheld: Collection[str]) -> None:
        async with counter.count_prompt(self._generation, PATH, self._fields) as on_head:
            if self._generation.request.is_streaming:
                await self._relay_stream(shapes, withheld, on_head)
            else:
                await self._relay_whole_reply(on_head)

    async def _relay_whole_reply(self, on_head: ReplyHook | None) -> None:
        generation, response = self._generation, self._response
        generation.expect_silence(self._get_token_limit(self._fields))
        self._set_limits(self._fields)
        body = await self._client.fetch_body(PATH, self._fields | self._options, on_head)
        with convert_malformed_reply():
            response.read_reply(reply := await run_step(lambda: decode_reply(body)))
            correct_cached_tokens(reply.get("usage"), generation.request)
            arguments = response.list_arguments()
        await self._confirm_ending()
        await self._mark_truncated_call(self._fields, arguments)
        counts = correct_counts(response.counts, generation.request)
        usage = read_reported_usage(reply.get("usage"))
        generation.finish(await run_step(lambda: msgspec.json.encode(reply)), counts, usage=usage)

    async def _relay_stream(
        self, shapes: Set[Shape], withheld: Collection[str], on_head: ReplyHook | None
    ) -> None:
        generation, response, fields = self._generation, self._response, self._fields
        has_schema = has_output_schema(generation.request.endpoint, fields.get)
        if has_schema or fields.get("tools") or fields.get("include_reasoning") is False:
            generation.allow_silence()
        stop_strings = get_stop_strings(generation.request.endpoint, fields.get)
        if not can_continue(fields, self._traits):
            shapes, stop_strings = frozenset(), ()
        if has_schema and "structured_output" in withheld:
            withheld = (*withheld, "text")
        prefix = decode_prefix(generation.request.transcript, generation.request.client_transcript_size)
        token_limit = fields.get(LIMIT_FIELD)
        if prefix.blocks:
            fields = await self._plan_continuation(prefix, shapes)
        self._set_limits(fields)
        if prefix.is_at_limit:
            response.max_output_tokens = 0
        held_text = HeldText(
            stop_strings,
            has_parser=True,
            has_tools=bool(fields.get("tools")),
            keeps_whitespace=self._traits.keeps_trailing_whitespace,
        )
        opening = None
        # llama.cpp's parser reads the prefix.
        if prefix.blocks and prefix.blocks[-1].kind == "text" and not self._traits.has_timings:
            opening = ContinuationOpening(
                self._traits, fields.get("tools"), hides_stop_text=bool(stop_strings)
            )
        relay = ResponseRelay(
            generation,
            response,
            prefix,
            held_text,
            shapes=shapes,
            withheld=withheld,
            token_limit=token_limit,
            has_stop=bool(stop_strings),
            opening=opening,
        )
        try:
            if opening and self._traits.may_strip_whitespace and not prefix.is_at_limit:
                await self._continue_as_chat(fields, relay, opening)
                return
            await self._client.read_events(
                PATH,
                fields | self._options | {"stream": True},
                relay.handle_event,
                generation.record_activity,
                on_head,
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
        with convert_malformed_reply():
            arguments = response.list_arguments()
        await self._confirm_ending()
        ending = await self._mark_truncated_call(fields, arguments)
        if ending.has_invalid_call and prefix.blocks and not response.is_truncated:
            raise NotResumableError("the continuation has a tool call whose arguments are not JSON")
        relay.finish_answer()

    async def _continue_as_chat(
        self, fields: JsonObject, relay: ResponseRelay, opening: ContinuationOpening
    ) -> None:
        if not (chat_fields := translate_to_chat(fields)) or self._counted_reply is None:
            raise NotResumableError(f"the continuation has no equivalent on {CHAT_PATH}")
        translator = ChatTranslator(self._counted_reply, opening, relay.handle_decoded_event)
        await self._client.read_payloads(
            CHAT_PATH, chat_fields, translator.handle_payload, self._generation.record_activity
        )
        translator.finish_answer(fields.get(LIMIT_FIELD))
        relay.finish_answer()

    async def _confirm_ending(self) -> None:
        """Raise EngineError if the server may have aborted the answer."""
        if self._response.is_truncated:
            return
        match self._response.raw_messages:
            case None:
                is_confirmed = False
            case []:
                is_confirmed = await confirm_by_tokens(self._client, [], self._fields)
            case [*_, {"tokens": list(token_ids)}]:
                is_confirmed = await confirm_by_tokens(self._client, token_ids, self._fields)
            case _:
                # With a Harmony model, an abort has the status `cancelled`.
                is_confirmed = True
        if not is_confirmed:
            await confirm_unproven_ending(self._client, self._generation, self._traits)

    async def _mark_truncated_call(self, fields: JsonObject, arguments: list[str]) -> ReportedEnding:
        response = self._response
        ending = ReportedEnding("stop", None, arguments, *response.counts[:2])
        if response.is_truncated or not arguments:
            return ending
        match response.raw_messages:
            case [*_, {"tokens": list(token_ids)}]:
                ending.last_token_ids = token_ids
                with contextlib.suppress(RequestRejectedError):
                    ending.matched_stop = await find_stop_string(self._client, token_ids, fields)
        check = CallCheck(self._client, self._traits, fields, self._max_model_len)
        if truncation := await check.find_truncation(ending):
            response.mark_truncated(truncation)
        return ending

    async def _check_rejection(self, fields: JsonObject) -> None:
        """vLLM finds some invalid requests only after their stream has begun, and reports a failure."""
        fields = fields | {"stream": False, LIMIT_FIELD: 1}
        with contextlib.suppress(EngineError, TimeoutError):
            async with asyncio.timeout(REJECTION_TIMEOUT_S):
                await self._client.fetch_body(PATH, fields)

    async def _plan_continuation(self, prefix: Prefix, shapes: Set[Shape]) -> JsonObject:
        """Also correct prefix.token_count, which so far counts events."""
        shape, last_block = tuple(block.kind for block in prefix.blocks), prefix.blocks[-1]
        if shape not in shapes:
            raise NotResumableError(f"the engine cannot continue this answer on {PATH}")
        if last_block.text[-1].isspace() and not (
            last_block.kind == "text" and self._traits.keeps_trailing_whitespace
        ):
            raise NotResumableError("the chat template would trim the end of the prefix")
        if self._traits.ends_in_unparsed_reasoning(last_block.text):
            raise NotResumableError("the chat template would put the reasoning after a closed block")
        if await has_special_token(self._client, " ".join(block.text for block in prefix.blocks)):
            raise NotResumableError("the prefix spells a special token")
        prompt_count = None
        with contextlib.suppress(RequestRejectedError):
            prefix.prompt_token_count = baseline_count = (
                await self._count_prompt(Prefix())
            ).prompt_token_count
            if shape == ("text",):
                # A template may add tokens to a continued message, so the baseline is a message of one token.
                baseline = Prefix([Block("text", "a", "msg_probe")], 1)
                baseline_count = (await self._count_prompt(baseline)).prompt_token_count - 1
            counted = await self._count_prompt(prefix)
            prompt_count, self._counted_reply = counted.prompt_token_count, counted.reply
            prefix.token_count = max(prefix.token_count, prompt_count - baseline_count)
        if (
            prefix.prompt_token_count
            and prefix.prompt_token_count + prefix.token_count == self._max_model_len
        ):
            prefix.is_at_limit = prefix.is_omitted = True
            return self._fields | {LIMIT_FIELD: 1}
        max_prompt_count = (self._max_model_len or 0) - (self._fields.get(LIMIT_FIELD) or 1)
        # llama.cpp never truncates a prompt.
        may_truncate = self._fields.get("truncation") == "auto" and not self._traits.has_timings
        if may_truncate and (prompt_count or math.inf) >= max_prompt_count:
            raise NotResumableError("the engine may truncate the continued prompt")
        if (limit := self._fields.get(LIMIT_FIELD)) and prefix.token_count >= limit:
            prefix.token_count, prefix.is_at_limit = limit, True
        fields = replace_seed(self._fields, self._traits, prefix.token_count)
        return build_continuation(fields, prefix)

    async def _count_prompt(self, prefix: Prefix) -> ProbeResult:
        fields = build_continuation(self._fields, prefix) if prefix.blocks else self._fields
        result = await generate_one_token(self._client, fields)
        self._generation.record_activity()
        if not result.prompt_token_count:
            raise NotResumableError("the engine reported no token count for the prompt")
        return result

    def _get_token_limit(self, fields: JsonObject) -> float:
        limits = (fields.get(name) for name in (LIMIT_FIELD, "max_tokens", "n_predict"))
        return next((limit for limit in limits if isinstance(limit, int) and limit > 0), math.inf)

    def _set_limits(self, fields: JsonObject) -> None:
        if self._traits.hides_truncation:
            self._response.max_output_tokens = self._get_token_limit(fields)
            self._response.max_total_tokens = self._max_model_len or math.inf
