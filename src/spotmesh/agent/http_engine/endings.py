"""Checks of an ending that the server reports as a success."""

import asyncio
import contextlib
import re
import time
from collections import defaultdict

from spotmesh.agent.answer.deltas import JsonObject, is_json
from spotmesh.agent.answer.errors import EngineError, ReplyTooLargeError, RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import CHAT_PATH, ServerClient
from spotmesh.agent.http_engine.probe_requests import QUESTION, try_probe

METRICS_INTERVAL_S = 0.25
_find_token_counts = re.compile(rb"^vllm:generation_tokens_total(\{.*\}) (\S+)", re.MULTILINE).findall


class CallArguments:
    def __init__(self) -> None:
        self._parts_by_index: dict[int, list[str]] = defaultdict(list)

    def add_text(self, call_index: int, text: str) -> None:
        self._parts_by_index[call_index].append(text)

    def has_invalid_json(self) -> bool:
        return not all(is_json("".join(parts) or "{}") for parts in self._parts_by_index.values())


async def confirm_ending(client: ServerClient, choice: JsonObject, token_limit: float) -> bool:
    """Raise EngineError if the tokens of choice show an abort. Return False if they cannot tell.

    vLLM reports `tool_calls` for any whole reply with a call, also if it was aborted before its next call.
    """
    if not (token_ids := choice.get("token_ids")):
        return False
    last_id = token_ids[-1]
    if (
        choice.get("stop_reason") is not None
        or len(token_ids) >= token_limit
        or last_id in client.end_token_ids
    ):
        return True
    # No endpoint names the end-of-turn token, so the server is made to generate this one.
    forcing_fields = {"allowed_token_ids": [last_id], "return_token_ids": True, "max_tokens": 2}
    choices = (await try_probe(client, {"messages": [QUESTION], **forcing_fields})).choices
    generated_ids = [token_id for each in choices for token_id in each.token_ids or ()]
    if generated_ids == [last_id, last_id]:
        raise EngineError("the server ended a reply with a tool call before its end-of-turn token")
    if generated_ids == [last_id]:
        client.end_token_ids.add(last_id)
    return last_id in client.end_token_ids


async def rule_out_abort(client: ServerClient, generation: Generation, traits: EngineTraits) -> None:
    """Raise EngineError unless the server still generates. Call after an ending that may hide an abort.

    During its shutdown, vLLM aborts running and new requests. A streamed chat shows that as its
    finish_reason, but /v1/responses reports `completed`, and a whole reply with a call reports `tool_calls`.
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
