"""What the sleeping engine reads from a request."""

from typing import Annotated, Literal, NamedTuple

import msgspec

from spotmesh.agent.answer.deltas import CONTENT, JsonObject
from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.sim.tokens import TOKEN_BYTES

DEFAULT_MAX_TOKENS = 16
REASONING = "reasoning_content"
ARGUMENTS = "arguments"

_TokenLimit = Annotated[int, msgspec.Meta(ge=1)] | None


class _SimulatedAnswer(msgspec.Struct):
    """Where the model ends its answer by itself. Routers and agents pass this field on unread."""

    token_count: Annotated[int, msgspec.Meta(ge=1)]
    prompt_bytes: Annotated[int, msgspec.Meta(ge=0)]
    """Of the client's prompt. Any further text is a partial answer, which token_count includes."""


class _Body(msgspec.Struct, kw_only=True):
    simulated_answer: _SimulatedAnswer | None = None
    max_tokens: _TokenLimit = None
    max_completion_tokens: _TokenLimit = None
    n: Annotated[int, msgspec.Meta(ge=1, le=1)] | None = None

    def plan_ending(self, prompt: bytes) -> tuple[int, str]:
        """Return the number of tokens to generate after prompt, and the finish_reason of a text."""
        limit = self.max_completion_tokens or self.max_tokens or DEFAULT_MAX_TOKENS
        if (answer := self.simulated_answer) is None:
            return limit, "length"
        given_count = max(0, len(prompt) - answer.prompt_bytes) // TOKEN_BYTES
        remaining_count = max(0, answer.token_count - given_count)
        return (remaining_count, "stop") if remaining_count < limit else (limit, "length")


class _ContentPart(msgspec.Struct):
    text: str


class _Message(msgspec.Struct):
    content: str | list[_ContentPart] | None = None
    reasoning_content: str | None = None

    def get_text(self) -> str:
        if isinstance(self.content, list):
            return "".join(part.text for part in self.content)
        return self.content or ""


class _Function(msgspec.Struct):
    name: str


class _Tool(msgspec.Struct):
    function: _Function


class _ChatBody(_Body):
    messages: list[_Message]
    continue_final_message: bool | None = None
    tools: list[_Tool] | None = None
    tool_choice: Literal["none", "auto", "required"] | JsonObject | None = None
    reasoning_effort: str | None = None


class _CompletionsBody(_Body):
    prompt: str


class Phase(NamedTuple):
    label: str
    token_count: int


class EngineRequest(NamedTuple):
    prompt: bytes
    phases: list[Phase]
    """The tokens to generate, in order. None is empty. There are none if the prompt has the whole answer."""
    finish_reason: str
    tool_name: str = ""


def parse_engine_request(fields: JsonObject, is_chat: bool) -> EngineRequest:
    try:
        if is_chat:
            return _plan_chat(msgspec.convert(fields, _ChatBody))
        body = msgspec.convert(fields, _CompletionsBody)
    except msgspec.ValidationError as error:
        raise RequestRejectedError(400, str(error)) from None
    prompt = body.prompt.encode()
    token_count, finish_reason = body.plan_ending(prompt)
    return EngineRequest(prompt, [Phase(CONTENT, token_count)] if token_count else [], finish_reason)


def _plan_chat(body: _ChatBody) -> EngineRequest:
    """The label changes halfway through the whole answer, of which a continued message is the beginning."""
    texts = [message.get_text() for message in body.messages]
    given_count = 0
    if body.continue_final_message:
        texts[-1] = (body.messages[-1].reasoning_content or "") + texts[-1]
        given_count = len(texts[-1]) // TOKEN_BYTES
    labels, tool_name = (CONTENT, CONTENT), ""
    if body.tools and body.tool_choice != "none":
        labels, tool_name = (CONTENT, ARGUMENTS), body.tools[0].function.name
    elif body.reasoning_effort not in (None, "none"):
        labels = (REASONING, CONTENT)
    prompt = "".join(texts).encode()
    token_count, finish_reason = body.plan_ending(prompt)
    first_count = max(0, (given_count + token_count) // 2 - given_count) if labels[0] != labels[1] else 0
    phases = [Phase(labels[0], first_count), Phase(labels[1], token_count - first_count)]
    phases = [phase for phase in phases if phase.token_count > 0]
    if phases and phases[-1].label == ARGUMENTS:
        finish_reason = "tool_calls"
    return EngineRequest(prompt, phases, finish_reason, tool_name)
