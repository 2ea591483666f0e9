"""Continues a response's text through the chat endpoint, on a server whose parser may strip whitespace.

Only a chat's events have token counts, which can show that the first token arrived whole
(journal/decisions/parser-probes.md).
"""

from collections.abc import Callable

from spotmesh.agent.answer.continuation import CONTINUATION_FIELDS
from spotmesh.agent.answer.deltas import CONTENT, JsonObject
from spotmesh.agent.answer.errors import EngineError, NotResumableError
from spotmesh.agent.answer.verifier import ContinuationOpening
from spotmesh.agent.http_engine.relay import COUNTING_OPTIONS
from spotmesh.agent.http_engine.replies import parse_reply
from spotmesh.agent.http_engine.responses.events import LIMIT_FIELD, get_prompt_items

SHARED_FIELDS = frozenset(
    {"model", "temperature", "top_p", "top_k", "min_p", "seed", "repetition_penalty", "logit_bias"}
    | {"presence_penalty", "frequency_penalty", "ignore_eos", "stop_token_ids", "skip_special_tokens"}
    | {"cache_salt", "chat_template_kwargs"}
)
"""These have the same name and meaning in both APIs."""
INERT_FIELDS = frozenset(
    {"stream", "stream_options", "store", "user", "metadata", "prompt_cache_key", "safety_identifier"}
    | {"service_tier", "tool_choice", "parallel_tool_calls"}
)
"""These change neither the prompt nor the sampler of a request without tools."""
_TRANSLATED_FIELDS = SHARED_FIELDS | INERT_FIELDS | {"input", "instructions", LIMIT_FIELD}
_TEXT_PART_TYPES = ("input_text", "output_text")


def translate_to_chat(fields: JsonObject) -> JsonObject | None:
    """Return the chat that continues the last input item. None unless fields has only text and sampling."""
    if any(value and name not in _TRANSLATED_FIELDS for name, value in fields.items()):
        return None
    instructions = fields.get("instructions")
    messages: list[JsonObject] = [{"role": "system", CONTENT: instructions}] if instructions else []
    for item in get_prompt_items(fields):
        match item:
            case {"role": role, "content": str(text)} | {
                "role": "assistant" as role,
                "content": [{"type": "output_text", "text": text}],
            }:
                messages.append({"role": role, CONTENT: text})
            case {"role": role, "content": list(parts)} if all(map(_is_text_part, parts)):
                texts = [{"type": "text", "text": part.get("text")} for part in parts]
                messages.append({"role": role, CONTENT: texts})
            case _:
                return None
    chat = {name: value for name, value in fields.items() if name in SHARED_FIELDS and value is not None}
    chat |= {"messages": messages, "max_tokens": fields.get(LIMIT_FIELD), **CONTINUATION_FIELDS}
    return chat | {"stream": True, "stream_options": COUNTING_OPTIONS}


def _is_text_part(part: object) -> bool:
    return isinstance(part, dict) and part.get("type") in _TEXT_PART_TYPES


class ChatTranslator:
    """Turns the chat's events into the text events and the final event of a response. Performs no I/O."""

    def __init__(
        self,
        counted_reply: JsonObject,
        opening: ContinuationOpening,
        add_event: Callable[[JsonObject], object],
    ) -> None:
        """counted_reply is the response of one token to the same prompt."""
        self._counted_reply = counted_reply
        self._opening = opening
        self._add_event = add_event
        self._token_count = 0
        self._finish_reason: str | None = None

    def handle_payload(self, payload: bytes) -> None:
        reply = parse_reply(payload)[1]
        for choice in reply.choices or ():
            delta = choice.get_output()
            if not (delta or choice.finish_reason or reply.usage):
                continue
            if not reply.usage or reply.usage.prompt_tokens != self._counted_reply["usage"]["input_tokens"]:
                raise NotResumableError("the chat's prompt_tokens differ from the response's input_tokens")
            if not (delta.keys() <= {CONTENT} and isinstance(text := delta.get(CONTENT, ""), str)):
                raise NotResumableError("the continuation has output other than text")
            new_count = (reply.usage.completion_tokens or 0) - self._token_count
            self._token_count += new_count
            self._finish_reason = self._finish_reason or choice.finish_reason
            if text or new_count > (choice.finish_reason == "stop"):
                self._opening.check_whitespace(text, new_count)
            if text:
                position = {"item_id": "msg_chat", "output_index": 0}
                self._add_event({"type": "response.output_text.delta", "delta": text, **position})

    def finish_answer(self, token_limit: int | None) -> None:
        if self._finish_reason not in ("stop", "length"):
            raise EngineError(f"the server ended the continuation with finish_reason {self._finish_reason!r}")
        is_truncated = self._finish_reason == "length"
        status = "incomplete" if is_truncated else "completed"
        response: JsonObject = self._counted_reply | {
            "status": status,
            "output": [],
            LIMIT_FIELD: token_limit,
        }
        response["incomplete_details"] = {"reason": LIMIT_FIELD} if is_truncated else None
        response["usage"] = response["usage"] | {"output_tokens": self._token_count}
        self._add_event({"type": f"response.{status}", "response": response})
