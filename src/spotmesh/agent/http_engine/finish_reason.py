"""Decides how an answer ended, on every API. A call that a limit or a stop string has cut is not a call.

Servers report `tool_calls` for any answer in which their parser found the start of a call, and some parsers
complete its arguments (journal/bugs/engines/dialects-6-truncated-call-reported-complete.md).
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from spotmesh.agent.answer.deltas import JsonObject, is_json
from spotmesh.agent.answer.request import TOKEN_LIMIT_FIELDS
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.endings import detect_end_token
from spotmesh.protocol.resumability import get_stop_strings

CALL_REASONS = ("tool_calls", "function_call", "tool_use")
LIMIT_REASONS = ("length", "max_tokens", "max_length", "model_length")
FILTER_REASONS = ("content_filter", "refusal")
_SERVERS_THAT_NAME_STOPS = ("vllm", "sglang")
"""They do so only in chats."""


@dataclass
class ReportedEnding:
    """What the server says about the end of one choice."""

    finish_reason: str
    matched_stop: object
    """The stop string or token, if the server names it. It may be the template's own."""
    arguments: Collection[str]
    """Of each call."""
    prompt_token_count: int
    token_count: int
    """0 if it is unknown."""
    last_token_ids: Sequence[int] = ()

    @property
    def has_invalid_call(self) -> bool:
        return not all(is_json(text or "{}") for text in self.arguments)


def get_matched_stop(choice: JsonObject) -> object:
    """The first name is vLLM's, and the second SGLang's."""
    return choice.get("stop_reason") or choice.get("matched_stop")


@dataclass
class CallCheck:
    """For the answer to one request. fields are those that the server received."""

    client: ServerClient
    traits: EngineTraits
    fields: JsonObject
    max_model_len: int | None

    def is_at_limit(self, ending: ReportedEnding) -> bool:
        limits = map(self.fields.get, ("max_output_tokens", *TOKEN_LIMIT_FIELDS))
        limit = next((each for each in limits if isinstance(each, int) and each > 0), math.inf)
        return ending.token_count >= min(limit, (self.max_model_len or math.inf) - ending.prompt_token_count)

    async def find_truncation(self, ending: ReportedEnding) -> str | None:
        """Return the finish_reason to report if the answer has a call that may be cut, or else None."""
        if not (ending.arguments or ending.finish_reason in CALL_REASONS):
            return None
        if ending.finish_reason in (*LIMIT_REASONS, *FILTER_REASONS):
            return ending.finish_reason
        stop_strings = get_stop_strings("chat", self.fields.get)
        if ending.matched_stop in stop_strings:
            return "stop"
        # llama.cpp reports its limits. On any server, the last permitted token may also end the turn.
        if self.is_at_limit(ending) and not (self.traits.has_timings or await self._ends_turn(ending)):
            return "length"
        # llama.cpp names no stop string, but leaves the arguments open if one matched inside them.
        names_stops = "messages" in self.fields and self.traits.server_name in _SERVERS_THAT_NAME_STOPS
        return "stop" if stop_strings and not (names_stops or all(map(is_json, ending.arguments))) else None

    async def _ends_turn(self, ending: ReportedEnding) -> bool:
        token_ids = ending.last_token_ids
        return bool(token_ids and await detect_end_token(self.client, token_ids[-1], self.fields))
