"""Checks of an ending that the server reports as a success.

vLLM reports an aborted answer as `completed` on /v1/responses, and as `tool_calls` in a whole chat reply with
a call (journal/bugs/engines/hidden-aborts.md).
"""

import asyncio
import contextlib
import re
import time
from collections import defaultdict
from dataclasses import replace

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import EngineError, ReplyTooLargeError, RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import CHAT_PATH, ServerClient
from spotmesh.agent.http_engine.probe_requests import QUESTION, list_forcing_fields, try_fetch_json, try_probe
from spotmesh.protocol.resumability import get_stop_strings

METRICS_INTERVAL_S = 0.25
MAX_TOKENS_PER_STEP = 16
"""Under speculative decoding, tokens of the same step follow a stop string."""
_find_token_counts = re.compile(rb"^vllm:generation_tokens_total(\{.*\}) (\S+)", re.MULTILINE).findall


def get_arguments_text(call: object) -> str:
    match call:
        case {"function": {"arguments": str(text)}}:
            return text
    return ""


class CallArguments:
    def __init__(self) -> None:
        self._parts_by_index: dict[int, list[str]] = defaultdict(list)

    def add_text(self, call_index: int, text: str) -> None:
        self._parts_by_index[call_index].append(text)

    def add_delta(self, delta: JsonObject) -> None:
        """A call counts from its first part on, which may have only a name."""
        for call in calls if isinstance(calls := delta.get("tool_calls"), list) else ():
            if isinstance(call, dict) and isinstance(index := call.get("index"), int):
                self._parts_by_index[index].append(get_arguments_text(call))

    def list_texts(self) -> list[str]:
        return ["".join(parts) for parts in self._parts_by_index.values()]


async def probe_ending_evidence(client: ServerClient, traits: EngineTraits) -> EngineTraits:
    """Return traits with what a whole chat reply shows of its ending, and whether aborts are possible."""
    if traits.has_timings:
        return traits
    result = await try_probe(client, {"messages": [QUESTION], "return_token_ids": True})
    traits = replace(traits, reports_token_ids=any(choice.token_ids for choice in result.choices))
    # This read-only endpoint is enabled together with /pause and /abort_requests.
    match await try_fetch_json(client, "/is_paused"):
        case {"is_paused": bool()}:
            return replace(traits, has_abort_endpoints=True)
    return traits


async def confirm_by_tokens(client: ServerClient, token_ids: list[int], fields: JsonObject) -> bool:
    """Raise EngineError if token_ids show an abort. Return False if they cannot tell.

    token_ids is an answer to the request with these fields, and has not reached its token limit.
    """
    if not token_ids:
        raise EngineError("the server ended the answer before its first token")
    if _is_known_end_token(client, token_ids[-1], fields):
        return True
    try:
        if await find_stop_string(client, token_ids, fields):
            return True
    except RequestRejectedError:
        return False
    is_end_token = await detect_end_token(client, token_ids[-1], fields)
    if is_end_token is False:
        raise EngineError("the server ended the answer before its end-of-turn token")
    return bool(is_end_token)


async def find_stop_string(client: ServerClient, token_ids: list[int], fields: JsonObject) -> str | None:
    """Return the stop string in which token_ids end. Raise RequestRejectedError without /detokenize."""
    stop_strings = get_stop_strings("chat", fields.get)
    if not (stop_strings and token_ids) or _is_known_end_token(client, token_ids[-1], fields):
        return None
    tail_size = max(len(stop.encode()) for stop in stop_strings) + MAX_TOKENS_PER_STEP
    tail = await client.fetch_token_text(token_ids[-tail_size:])
    return next((stop for stop in stop_strings if stop in tail), None)


def _is_known_end_token(client: ServerClient, token_id: int, fields: JsonObject) -> bool:
    return token_id in (fields.get("stop_token_ids") or ()) or (
        token_id in client.end_token_ids and not fields.get("ignore_eos")
    )


async def detect_end_token(client: ServerClient, token_id: int, fields: JsonObject) -> bool | None:
    """No endpoint names those tokens, so the server is made to generate this one. None if it refuses."""
    if _is_known_end_token(client, token_id, fields):
        return True
    if fields.get("ignore_eos"):
        return False
    probe_fields = {"messages": [QUESTION], "return_token_ids": True, "max_tokens": 2}
    for forcing_fields in list_forcing_fields(token_id):
        choices = (await try_probe(client, probe_fields | forcing_fields)).choices
        generated_ids = [each for choice in choices for each in choice.token_ids or ()]
        if generated_ids == [token_id]:
            client.end_token_ids.add(token_id)
            return True
        if generated_ids[:1] == [token_id]:
            return False
    return None


async def confirm_unproven_ending(client: ServerClient, generation: Generation, traits: EngineTraits) -> None:
    """Raise EngineError unless an abort is impossible. Call after a success that no token confirms."""
    if traits.has_abort_endpoints:
        raise EngineError("the reply may hide an abort: start the server without VLLM_SERVER_DEV_MODE")
    await rule_out_shutdown(client, generation, traits)


async def rule_out_shutdown(client: ServerClient, generation: Generation, traits: EngineTraits) -> None:
    """Raise EngineError unless the server still generates.

    During its shutdown, vLLM aborts running and new requests. A streamed chat shows that.
    """
    # llama.cpp has no such abort, and the request could evict a conversation from its slot.
    if traits.has_timings:
        return
    generation.expect_silence()
    fields = {"model": client.model, "messages": [QUESTION]}
    check = asyncio.create_task(client.fetch_prompt_count(CHAT_PATH, fields))
    # On a full server, that request queues until another answer ends.
    watch = asyncio.create_task(_wait_for_generated_tokens(client))
    try:
        done, _ = await asyncio.wait([check, watch], return_when=asyncio.FIRST_COMPLETED)
        if watch not in done or not watch.result():
            await check
    except RequestRejectedError as error:
        raise EngineError(f"cannot confirm the end of the answer: {error}") from None
    finally:
        check.cancel()
        watch.cancel()


async def _wait_for_generated_tokens(client: ServerClient) -> bool:
    """Return True once each of vLLM's engines has counted a new token, or False if none counts them.

    A shutdown aborts all requests in one step, so no token follows an abort.
    """
    with contextlib.suppress(EngineError, ReplyTooLargeError, RequestRejectedError, ValueError):
        baseline = await _fetch_token_counts(client)
        while baseline:
            counts = await _fetch_token_counts(client)
            if all(counts.get(labels, 0) > count for labels, count in baseline.items()):
                return True
    return False


async def _fetch_token_counts(client: ServerClient) -> dict[bytes, float]:
    started_at = time.monotonic()
    await asyncio.sleep(METRICS_INTERVAL_S)
    metrics = await client.fetch_metrics(started_at)
    return {labels: float(count) for labels, count in _find_token_counts(metrics)}
