"""Runs one generation of a chat or a completion against the server."""

import contextlib
import math
from collections.abc import Collection

import msgspec

from spotmesh.agent.answer.answer import Answer, Ending
from spotmesh.agent.answer.continuation import (
    NO_THINKING_OPTIONS,
    continue_from_text,
    continue_from_token_ids,
    has_token_ids,
)
from spotmesh.agent.answer.deltas import CONTENT, JsonObject
from spotmesh.agent.answer.errors import (
    ContinuationRejectedError,
    EngineError,
    NotResumableError,
    RequestRejectedError,
)
from spotmesh.agent.answer.replay import ReplayDivergedError
from spotmesh.agent.answer.request import get_single_prompt
from spotmesh.agent.answer.sampling import add_frequency_bias, get_output_penalty, replace_seed
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import Prefix
from spotmesh.agent.answer.verifier import (
    ContinuationOpening,
    EchoMismatchError,
    MislabelledContinuationError,
    MisparsedContinuationError,
)
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.cache_counter import CacheCounter
from spotmesh.agent.http_engine.client import CHAT_PATH, COMPLETIONS_PATH, ReplyHook, ServerClient
from spotmesh.agent.http_engine.endings import confirm_by_tokens, confirm_unproven_ending, rule_out_shutdown
from spotmesh.agent.http_engine.finish_reason import LIMIT_REASONS, CallCheck
from spotmesh.agent.http_engine.large_json import run_step
from spotmesh.agent.http_engine.opaque_relay import OpaqueRelay
from spotmesh.agent.http_engine.opening_gate import OpeningGate
from spotmesh.agent.http_engine.relay import StreamRelay
from spotmesh.agent.http_engine.tokenizer import fetch_token_ids, has_special_token, tokenize_suffix
from spotmesh.config.engine import WithheldOutput
from spotmesh.protocol.usage import read_reported_usage

MAX_HIDDEN_TOKENS = 8
MAX_ECHO_RETRIES = 7


class Exchange:
    def __init__(
        self,
        client: ServerClient,
        generation: Generation,
        traits: EngineTraits,
        withheld: Collection[WithheldOutput],
        max_tokens: int | None,
        max_model_len: int | None,
    ) -> None:
        self._client = client
        self._generation = generation
        self._traits = traits
        self._withheld = withheld
        self._max_model_len = max_model_len
        self._answer = Answer(generation, traits, withheld, max_tokens, max_model_len)
        self._request = self._answer.request
        self._path = CHAT_PATH if self._request.is_chat else COMPLETIONS_PATH
        self._on_head: ReplyHook | None = None

    async def run(self, counter: CacheCounter) -> None:
        request = self._request
        has_usage = request.includes_usage or not request.is_streaming
        if not has_usage or (counter.has_running_count and not request.is_opaque):
            await self._generate_answer()
            return
        async with counter.count_prompt(self._generation, self._path, request.fields) as self._on_head:
            await self._generate_answer()

    async def _generate_answer(self) -> None:
        answer = self._answer
        if self._request.is_opaque:
            await self._relay_opaque_answer()
            return
        if answer.prefix.has_output:
            try:
                await self._resume_answer()
            except (NotResumableError, RequestRejectedError) as error:
                if self._request.is_streaming:
                    is_rejected = isinstance(error, RequestRejectedError)
                    raise (ContinuationRejectedError(str(error)) if is_rejected else error) from None
                answer.restart()
            else:
                return
        await self._relay_answer(answer.plan_from_text())

    async def _resume_answer(self) -> None:
        answer, request, prefix = self._answer, self._request, self._answer.prefix
        # llama.cpp omits the code fence around JSON, so a continuation would have other whitespace.
        prefers_replay = bool(request.is_deterministic and request.has_schema and prefix.content)
        if prefers_replay and await self._try_replay():
            return
        try:
            fields = await self._plan_continuation()
        except NotResumableError:
            if not prefers_replay and await self._try_replay():
                return
            raise
        if fields is None:
            prefix.token_count = min(prefix.token_count, request.get_token_limit() or prefix.token_count)
            if not answer.has_prompt_count:
                answer.set_prompt_count(await self._fetch_prompt_count(Prefix()))
            answer.finish(Ending("length", 0))
            return
        try:
            await self._sample_continuation(fields)
        except (MislabelledContinuationError, MisparsedContinuationError, RequestRejectedError):
            # vLLM rejects logit_bias under speculative decoding, for example.
            if answer.has_new_output or not await self._try_replay():
                raise

    async def _plan_continuation(self) -> JsonObject | None:
        """Return None if the prefix has reached the token limit. Planning may withdraw some of its tokens."""
        answer = self._answer
        if answer.is_at_limit and not answer.prefix.may_hide_tokens:
            return None
        fields = await self._plan_from_token_ids() or await self._plan_from_text()
        return None if fields is None or answer.is_at_limit else await self._restore_sampler_state(fields)

    async def _sample_continuation(self, fields: JsonObject) -> None:
        """After a cut inside a token, sample until the first token begins with the delivered part."""
        is_sampled = "kv_transfer_params" in fields and fields.get("temperature") != 0
        for retry_index in range(MAX_ECHO_RETRIES if is_sampled and self._request.uses_token_ids else 0):
            try:
                await self._relay_continuation(fields)
                return
            except EchoMismatchError:
                if self._answer.has_new_output:
                    raise
            self._answer.discard_attempt()
            if not await self._plan_from_token_ids():
                raise NotResumableError("the prefix's token IDs no longer match its text")
            fields = replace_seed(fields, self._traits, retry_index)
        await self._relay_continuation(fields)

    async def _relay_continuation(self, fields: JsonObject) -> None:
        try:
            await self._relay_answer(fields, is_continuation=True)
        except MislabelledContinuationError:
            if self._answer.has_new_output or not (
                self._request.uses_token_ids and "kv_transfer_params" in fields
            ):
                raise
            # Token IDs bypass the template, so these only tell the parser that the reasoning is over.
            options = (fields.get("chat_template_kwargs") or {}) | NO_THINKING_OPTIONS
            self._answer.discard_attempt()
            await self._plan_from_token_ids()
            await self._relay_answer(fields | {"chat_template_kwargs": options}, is_continuation=True)

    async def _restore_sampler_state(self, fields: JsonObject) -> JsonObject:
        prefix = self._answer.prefix
        if not prefix.texts:
            return fields
        if self._request.needs_replay:
            raise NotResumableError("a continuation would reset the state of the sampler or of the reasoning")
        fields = replace_seed(fields, self._traits, prefix.token_count)
        penalty = get_output_penalty(fields, self._traits, "frequency_penalty")
        if not (penalty and isinstance(penalty, int | float)):
            return fields
        token_ids = prefix.token_ids
        if not has_token_ids(self._request, prefix):
            token_ids = await fetch_token_ids(self._client, "".join(prefix.texts.values()))
        return add_frequency_bias(fields, penalty, token_ids)

    async def _try_replay(self) -> bool:
        with contextlib.suppress(ReplayDivergedError):
            await self._relay_answer(self._answer.plan_replay())
            return True
        self._answer.discard_attempt()
        return False

    async def _plan_from_token_ids(self) -> JsonObject | None:
        answer = self._answer
        if not has_token_ids(self._request, answer.prefix):
            return None
        prompt_ids = await self._client.fetch_prompt_ids(self._request.fields)
        self._generation.record_activity()
        token_ids, candidates = answer.prefix.token_ids, []
        # The last tokens of an event may be part of a character, or markup that a parser still holds.
        for count in range(len(token_ids), 0, -1)[: 2 + MAX_HIDDEN_TOKENS * answer.prefix.may_hide_tokens]:
            text = await self._client.fetch_token_text(token_ids[:count])
            if continuation := continue_from_token_ids(self._request, answer.prefix, prompt_ids, text):
                candidates.append((len(continuation.echoed_text), count, text))
                if not continuation.echoed_text:
                    break
        if not candidates:
            return None
        _, count, text = min(candidates, key=lambda candidate: candidate[0])
        answer.correct_token_count(count)
        del token_ids[count:]
        return answer.plan_from_token_ids(prompt_ids, text)

    async def _plan_from_text(self) -> JsonObject | None:
        """Return None if the prefix turns out to have reached the token limit."""
        request, prefix = self._request, self._answer.prefix
        if await has_special_token(self._client, " ".join(prefix.texts.values())):
            raise NotResumableError("the prefix spells a special token")
        if not request.is_chat and isinstance(prompt := get_single_prompt(request.fields), list):
            prefix.token_ids = await tokenize_suffix(self._client, prompt, prefix.content)
        if self._traits.lacks_running_counts or prefix.lacks_counts:
            prefix.token_count = max(prefix.token_count, await self._fetch_prefix_count())
        elif prefix.may_hide_tokens and (token_count := await self._fetch_prefix_count()) > 0:
            self._answer.correct_token_count(min(prefix.token_count, token_count))
        return None if self._answer.is_at_limit else self._answer.plan_from_text()

    async def _fetch_prefix_count(self) -> int:
        """A template may add tokens to a continued message, so the baseline is a message of one token."""
        request, prefix = self._request, self._answer.prefix
        adds_message = request.is_chat and not (request.has_prefill or prefix.has_reasoning)
        baseline = Prefix({CONTENT: "a"}, token_count=1) if adds_message else Prefix()
        with contextlib.suppress(RequestRejectedError):
            baseline_count = await self._fetch_prompt_count(baseline) - baseline.token_count
            return await self._fetch_prompt_count(prefix) - baseline_count
        return prefix.token_count

    async def _fetch_prompt_count(self, prefix: Prefix) -> int:
        fields = continue_from_text(self._request, prefix, self._traits).fields
        if prefix.texts:
            # llama.cpp gives a continued message to the grammar, which the baseline would violate.
            fields.pop("response_format", None)
        token_count = await self._client.fetch_prompt_count(self._path, fields)
        self._generation.record_activity()
        return token_count

    def _create_opening(self) -> ContinuationOpening | None:
        """llama.cpp's parser reads the prefix. Except on vLLM, a stop string has no text."""
        request, traits = self._request, self._traits
        if traits.has_timings or not (request.is_chat and self._answer.prefix.content):
            return None
        hides_stop_text = bool(request.stop_strings) and not traits.delays_text_for_stop
        return ContinuationOpening(traits, request.fields.get("tools"), hides_stop_text=hides_stop_text)

    async def _relay_answer(self, fields: JsonObject, *, is_continuation: bool = False) -> None:
        generation, opening = self._generation, self._create_opening() if is_continuation else None
        relay = StreamRelay(
            self._answer, self._traits, generation.record_activity, generation.record_work, opening
        )
        if opening and self._traits.continues_token_ids and self._traits.has_tokenizer:
            gate = OpeningGate(
                self._client, self._traits, opening, relay.handle_payload, generation.record_activity
            )
            await self._read_stream(fields | {"return_token_ids": True}, relay, gate)
            await gate.release_events()
        else:
            await self._read_stream(fields, relay)
        ending, token_id = relay.get_ending(), relay.get_stop_token_id()
        truncation = await self._create_call_check(fields).find_truncation(ending)
        if ending.has_invalid_call and not (ending.finish_reason in LIMIT_REASONS or ending.matched_stop):
            await rule_out_shutdown(self._client, self._generation, self._traits)
        if ending.has_invalid_call and is_continuation and not truncation:
            raise NotResumableError("the continuation has a tool call whose arguments are not JSON")
        stop_token_text = "" if token_id is None else await self._client.fetch_token_text([token_id])
        relay.finish_answer(stop_token_text, truncation)

    async def _relay_opaque_answer(self) -> None:
        generation, fields = self._generation, self._request.fields
        relay = OpaqueRelay(generation, self._request, self._withheld, self._traits)
        check = self._create_call_check(fields)
        if self._request.is_streaming:
            await self._read_stream(fields, relay)
            for choice, ending in relay.list_endings():
                choice["finish_reason"] = await check.find_truncation(ending) or ending.finish_reason
            relay.finish_answer()
            return
        generation.expect_silence(self._request.get_token_limit() or math.inf)
        body = await self._client.fetch_body(self._path, fields | relay.options, self._on_head)
        reply, counts = await run_step(lambda: relay.parse_whole_reply(body))
        is_confirmed = True
        for choice, ending in relay.list_endings(reply):
            if ending.finish_reason == "tool_calls":
                is_confirmed &= await self._confirm_choice(choice, is_at_limit=check.is_at_limit(ending))
            choice["finish_reason"] = await check.find_truncation(ending) or ending.finish_reason
        if not is_confirmed:
            await confirm_unproven_ending(self._client, generation, self._traits)
        relay.remove_unrequested_fields(reply)
        usage = read_reported_usage(reply.get("usage"))
        generation.finish(await run_step(lambda: msgspec.json.encode(reply)), counts, usage=usage)

    def _create_call_check(self, fields: JsonObject) -> CallCheck:
        return CallCheck(self._client, self._traits, fields, self._max_model_len)

    async def _confirm_choice(self, choice: JsonObject, *, is_at_limit: bool) -> bool:
        # Only vLLM, which has stop_reason, is known to include the end-of-turn token in token_ids.
        if (token_ids := choice.get("token_ids")) is None or "stop_reason" not in choice:
            return False
        if choice["stop_reason"] is not None or is_at_limit:
            return True
        return await confirm_by_tokens(self._client, token_ids, self._request.fields)

    async def _read_stream(
        self, fields: JsonObject, relay: StreamRelay | OpaqueRelay, gate: OpeningGate | None = None
    ) -> None:
        try:
            await self._client.read_payloads(
                self._path,
                fields | relay.options,
                (gate or relay).handle_payload,
                self._generation.record_activity,
                self._on_head,
                gate.release_events if gate else None,
            )
        except RequestRejectedError as error:
            if relay.has_output:
                raise EngineError(f"{error} in mid-answer", error.engine_message) from None
            raise
