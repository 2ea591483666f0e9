"""The short requests with which the agent measures a server."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field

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

    @property
    def content(self) -> str:
        return str(self.message.get(CONTENT, ""))

    def add_payload(self, payload: bytes) -> None:
        reply = parse_reply(payload)[1]
        self.has_timings |= reply.timings is not None
        if reply.usage:
            self.prompt_token_count = reply.usage.prompt_tokens
        earlier_count = self.completion_token_count
        self.completion_token_count = (reply.usage and reply.usage.completion_tokens) or earlier_count
        is_counted = self.completion_token_count > earlier_count
        for choice in reply.choices or ():
            self.choices.append(choice)
            self.has_early_output |= bool(choice.get_output()) and not choice.finish_reason
            self.has_uncounted_output |= bool(choice.get_output()) and not is_counted
            merge_delta(self.message, choice.get_output())


@contextlib.contextmanager
def ignore_refusal() -> Iterator[None]:
    """Servers refuse a feature with 400 or with 500. One that is down must be probed again."""
    try:
        yield
    except EngineUnavailableError:
        raise
    except (EngineError, RequestRejectedError):
        pass


async def run_probe(client: ServerClient, fields: JsonObject) -> ProbeResult:
    result = ProbeResult()
    path = CHAT_PATH if "messages" in fields else COMPLETIONS_PATH
    await client.read_payloads(path, {"model": client.model, **COMMON_FIELDS, **fields}, result.add_payload)
    return result


async def try_probe(client: ServerClient, fields: JsonObject) -> ProbeResult:
    with ignore_refusal():
        return await run_probe(client, fields)
    return ProbeResult()


def list_forcing_fields(token_id: int) -> list[JsonObject]:
    """Under speculative decoding, vLLM refuses logit_bias but not allowed_token_ids."""
    return [{"logit_bias": {str(token_id): MAX_BIAS}}, {"allowed_token_ids": [token_id]}]


def build_continued_chat(content: str, reasoning: str = "") -> JsonObject:
    message = {"role": "assistant", CONTENT: content}
    if reasoning:
        message |= dict.fromkeys(REASONING_LABELS, reasoning)
    return {"messages": [QUESTION, message], **CONTINUATION_FIELDS}
