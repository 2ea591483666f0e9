"""Checks of an ending that the server reports as a success."""

from collections import defaultdict

from spotmesh.agent.answer.deltas import is_json
from spotmesh.agent.answer.errors import EngineError, RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import CHAT_PATH, ServerClient


class CallArguments:
    def __init__(self) -> None:
        self._parts_by_index: dict[int, list[str]] = defaultdict(list)

    def add_text(self, call_index: int, text: str) -> None:
        self._parts_by_index[call_index].append(text)

    def has_invalid_json(self) -> bool:
        return not all(is_json("".join(parts) or "{}") for parts in self._parts_by_index.values())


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
    try:
        await client.fetch_prompt_count(CHAT_PATH, fields)
    except RequestRejectedError as error:
        raise EngineError(f"cannot confirm the end of the answer: {error}") from None
