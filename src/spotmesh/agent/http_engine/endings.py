"""Checks of an ending that the server reports as a success."""

import asyncio
import contextlib
import re
import time
from collections import defaultdict

from spotmesh.agent.answer.deltas import CONTENT, TEXT_LABELS, JsonObject, is_json, list_arguments
from spotmesh.agent.answer.errors import EngineError, ReplyTooLargeError, RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import CHAT_PATH, ServerClient

METRICS_INTERVAL_S = 0.25
_find_token_counts = re.compile(rb"^vllm:generation_tokens_total(\{.*\}) (\S+)", re.MULTILINE).findall


class CallArguments:
    def __init__(self) -> None:
        self._parts_by_index: dict[int, list[str]] = defaultdict(list)

    def add_text(self, call_index: int, text: str) -> None:
        self._parts_by_index[call_index].append(text)

    def has_invalid_json(self) -> bool:
        return not all(is_json("".join(parts) or "{}") for parts in self._parts_by_index.values())


class OutputHead:
    """The content and the tokens up to the first visible content, unless other output precedes that."""

    def __init__(self) -> None:
        self._text = ""
        self._token_ids: list[int] = []
        self._is_open = True

    def add_event(self, delta: JsonObject, token_ids: list[int]) -> None:
        self._is_open &= delta.keys() <= {CONTENT}
        if self._is_open:
            self._text += delta.get(CONTENT, "")
            self._token_ids += token_ids
            self._is_open = not self._text.strip()

    async def detect_dropped_newline(self, client: ServerClient) -> bool:
        """Some parsers strip newlines from the start of their content, even in a continuation."""
        # No token is a newline followed by visible text.
        if len(self._token_ids) < 2 or not self._text.strip() or self._text.startswith("\n"):
            return False
        return (await client.fetch_token_text(self._token_ids)).startswith("\n")


class OutputTail:
    """The last event with output, the tokens from there on, and which calls have arguments."""

    def __init__(self, prefix_content: str) -> None:
        self._content_parts = [prefix_content]
        self._text = ""
        self._token_ids: list[int] = []
        self._silent_token_count = 0
        self._call_indexes: set[object] = set()
        self._argument_indexes: set[int] = set()

    def add_event(self, delta: JsonObject, token_count: int, token_ids: list[int]) -> None:
        if delta:
            self._call_indexes.update(call.get("index") for call in delta.get("tool_calls", ()))
            self._argument_indexes.update(index for index, text in list_arguments(delta) if text)
            self._text = "".join(text for label, text in delta.items() if label in TEXT_LABELS)
            self._content_parts.append(delta.get(CONTENT, ""))
            self._token_ids, self._silent_token_count = [], 0
        else:
            self._silent_token_count += token_count
        self._token_ids += token_ids

    async def detect_dropped_text(self, client: ServerClient) -> bool:
        """Return whether the parser may have missed a call, or dropped text that it took for one.

        The answer must have ended with the end-of-turn token, which has no text.
        """
        if self._call_indexes:
            return self._call_indexes != self._argument_indexes
        # llama3_json finds a call anywhere in a whole reply, but only at the start of a stream.
        content = "".join(self._content_parts)
        if '"name"' in content and ('"parameters"' in content or '"arguments"' in content):
            return True
        if len(self._token_ids) < 2:
            return self._silent_token_count > 1
        text = await client.fetch_token_text(self._token_ids[:-1])
        # The first token may be the end of a character.
        return text.lstrip("\ufffd").strip() not in self._text


async def rule_out_abort(client: ServerClient, generation: Generation, traits: EngineTraits) -> None:
    """Raise EngineError unless the server still generates. Call after an ending that may hide an abort.

    During its shutdown, vLLM aborts running and new requests. A streamed chat shows that as its
    finish_reason, but /v1/responses reports `completed`, and a whole reply with a call reports `tool_calls`.
    """
    # llama.cpp has no such abort, and the request could evict a conversation from its slot.
    if traits.has_timings:
        return
    generation.expect_silence()
    fields = {"model": client.model, "messages": [{"role": "user", "content": "Count."}]}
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
