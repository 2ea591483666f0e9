"""The short requests with which the agent measures a server."""

import contextlib
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec

from spotmesh.agent.answer.continuation import CONTINUATION_FIELDS
from spotmesh.agent.answer.deltas import CONTENT, REASONING_LABELS, JsonObject, merge_delta
from spotmesh.agent.answer.errors import EngineError, EngineUnavailableError, RequestRejectedError
from spotmesh.agent.http_engine.client import CHAT_PATH, COMPLETIONS_PATH, ServerClient
from spotmesh.agent.http_engine.replies import Choice, parse_reply

COMMON_FIELDS = {"max_tokens": 1, "temperature": 0, "stream": True, "stream_options": {"include_usage": True}}
QUESTION = {"role": "user", "content": "Count."}
PREFIX = "one two three"
MAX_BIAS = 100.0
NO_THINKING = {"chat_template_kwargs": {"enable_thinking": False}}
"""Qwen3's template puts an empty reasoning block before a continued message. With this, it always does."""
REJECTION_COUNT = 2
FAILURE_COUNT = 3
"""How often a request must get a 4xx, or any other error, to count as refused."""
_T = TypeVar("_T")


@dataclass
class ProbeResult:
    message: JsonObject = field(default_factory=dict)
    prompt_token_count: int = 0
    """0 if the server rejected the request or reported no usage."""
    choices: list[Choice] = field(default_factory=list)
    has_timings: bool = False
    has_early_output: bool = False
    """Output preceded the event with the finish_reason."""
    has_uncounted_output: bool = False
    """An event had output, and no running count above that of the events before it."""
    completion_token_count: int = 0
    cached_token_count: int = 0

    @property
    def content(self) -> str:
        return str(self.message.get(CONTENT, ""))

    def add_payload(self, payload: bytes) -> None:
        reply = parse_reply(payload)[1]
        self.has_timings |= reply.timings is not None
        if reply.usage:
            self.prompt_token_count = reply.usage.prompt_tokens
            self.cached_token_count = reply.usage.cached_tokens or 0
        earlier_count = self.completion_token_count
        self.completion_token_count = (reply.usage and reply.usage.completion_tokens) or earlier_count
        is_counted = self.completion_token_count > earlier_count
        for choice in reply.choices or ():
            self.choices.append(choice)
            self.has_early_output |= bool(choice.get_output()) and not choice.finish_reason
            self.has_uncounted_output |= bool(choice.get_output()) and not is_counted
            merge_delta(self.message, choice.get_output())


async def run_probe(client: ServerClient, fields: JsonObject) -> ProbeResult:
    result = ProbeResult()
    path = CHAT_PATH if "messages" in fields else COMPLETIONS_PATH
    await client.read_payloads(path, {"model": client.model, **COMMON_FIELDS, **fields}, result.add_payload)
    return result


async def generate_plain_answer(client: ServerClient) -> tuple[JsonObject, ProbeResult]:
    """Also return the prompt's fields. Raise EngineError or RequestRejectedError if there is no token."""
    chat_fields, completion_fields = {"messages": [QUESTION]}, {"prompt": PREFIX}
    with contextlib.suppress(RequestRejectedError):
        return chat_fields, await run_probe(client, chat_fields)
    # A base model has no chat template. Only a second rejection, from a server that works, shows that.
    completion = await run_probe(client, completion_fields)
    with contextlib.suppress(RequestRejectedError):
        return chat_fields, await run_probe(client, chat_fields)
    return completion_fields, completion


async def try_request(client: ServerClient, send: Callable[[], Awaitable[_T]]) -> _T | None:
    """Return None if the server refuses what send() asks for. Raise EngineError if it is down.

    Servers refuse a feature with 400, with 500 or by closing the connection, and an outage looks the same.
    So a failure is a refusal only if it repeats, while a plain request succeeds in between.
    """
    for attempt_count in itertools.count(1):
        try:
            return await send()
        except EngineUnavailableError:
            raise
        except RequestRejectedError:
            if attempt_count >= REJECTION_COUNT:
                break
        except EngineError:
            if attempt_count >= FAILURE_COUNT:
                break
        try:
            await generate_plain_answer(client)
        except RequestRejectedError as error:
            raise EngineError(f"a request for one token failed: {error}") from None
    return None


async def try_probe(client: ServerClient, fields: JsonObject) -> ProbeResult:
    return await try_request(client, lambda: run_probe(client, fields)) or ProbeResult()


async def try_fetch_json(client: ServerClient, path: str) -> object:
    """Return None if the server has no JSON at path. A gateway may refuse such a path with any status."""

    async def fetch_body() -> bytes:
        try:
            return await client.fetch_body(path)
        except EngineUnavailableError as error:
            raise EngineError(str(error)) from None

    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(await try_request(client, fetch_body) or b"")
    return None


def list_forcing_fields(token_id: int) -> list[JsonObject]:
    """Under speculative decoding, vLLM refuses logit_bias but not allowed_token_ids."""
    return [{"logit_bias": {str(token_id): MAX_BIAS}}, {"allowed_token_ids": [token_id]}]


def build_continued_chat(content: str, reasoning: str = "") -> JsonObject:
    message = {"role": "assistant", CONTENT: content}
    if reasoning:
        message |= dict.fromkeys(REASONING_LABELS, reasoning)
    return {"messages": [QUESTION, message], **CONTINUATION_FIELDS}
