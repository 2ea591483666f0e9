"""Turns a client's request and the answer so far into the request that an engine continues."""

from collections.abc import Set
from typing import NamedTuple

from spotmesh.agent.answer.deltas import CONTENT, JsonObject
from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.request import TOKEN_LIMIT_FIELDS, AnswerRequest, get_single_prompt
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import Prefix

CONTINUATION_FIELDS = {"continue_final_message": True, "add_generation_prompt": False, "echo": False}
THINKING_OPTIONS = {"enable_thinking": True, "thinking": True}
NO_THINKING_OPTIONS = dict.fromkeys(THINKING_OPTIONS, False)
_MAX_TOKEN_LENGTH = 64


class Continuation(NamedTuple):
    fields: JsonObject
    echoed_text: str = ""
    """The engine must repeat this end of the prefix first."""
    prompt_tokens: int | None = None
    """The exact count that the engine must report, if it is known."""
    is_inside_reasoning: bool = False
    """The token IDs end inside the reasoning block, so the first new token cannot be content."""


def find_obstacle(request: AnswerRequest, traits: EngineTraits, labels: Set[str]) -> str | None:
    """Return why a stream cannot resume once the client has text with these labels, or None if it can."""
    if request.is_unrepeatable:
        return "the request can neither be continued nor replayed"
    if request.uses_token_ids:
        return None
    has_reasoning, has_content = bool(labels - {CONTENT}), CONTENT in labels
    return find_text_obstacle(request, traits, has_reasoning=has_reasoning, has_content=has_content)


def find_text_obstacle(
    request: AnswerRequest, traits: EngineTraits, *, has_reasoning: bool, has_content: bool
) -> str | None:
    """Return why the engine cannot continue such a prefix from its text, or None if it can."""
    if not request.is_chat:
        return "a completion has reasoning" if has_reasoning else None
    if not traits.continues_messages:
        return "the engine cannot continue an assistant message"
    if not has_reasoning:
        return None
    if not (traits.keeps_reasoning if has_content else traits.continues_reasoning):
        return "the engine cannot continue a message that has reasoning"
    if request.has_prefill and request.fields["messages"][-1].get(CONTENT):
        return "reasoning follows the content of the client's assistant prefill"
    if request.has_schema and not traits.continues_schemas:
        return "the engine cannot apply response_format to a continued message"
    return None


def continue_from_text(request: AnswerRequest, prefix: Prefix, traits: EngineTraits) -> Continuation:
    if not prefix.texts:
        return Continuation(request.fields)
    if prefix.has_reasoning_after_content:
        raise NotResumableError("a message cannot hold reasoning that follows content")
    if obstacle := find_text_obstacle(
        request, traits, has_reasoning=prefix.has_reasoning, has_content=bool(prefix.content)
    ):
        raise NotResumableError(obstacle)
    fields = _reduce_token_limits(request.fields, prefix.token_count)
    if not request.is_chat:
        prompt = get_single_prompt(fields)
        # For a prompt of token IDs, the caller has tokenized the prefix.
        return Continuation(
            fields | {"prompt": prompt + (prefix.token_ids if isinstance(prompt, list) else prefix.content)}
        )
    if prefix.content[-1:].isspace() and not traits.keeps_trailing_whitespace:
        raise NotResumableError("the chat template would trim the end of the prefix")
    if traits.ends_in_unparsed_reasoning(prefix.content):
        raise NotResumableError("the chat template would put the reasoning after a closed block")
    messages = list(fields["messages"])
    message = dict(messages.pop()) if request.has_prefill else {"role": "assistant"}
    message[CONTENT] = _get_prefill_text(message.get(CONTENT))
    if traits.echoes_prefix:
        # The client has received the echo of its prefill, so the prefix includes it.
        if not prefix.content.startswith(message[CONTENT]):
            raise NotResumableError("the prefix does not begin with the echo of the client's prefill")
        message[CONTENT] = ""
    for label, text in prefix.texts.items():
        # Templates add a newline when they close the reasoning block.
        message[label] = (message.get(label) or "") + (text if label == CONTENT else text.rstrip("\n"))
    fields |= {"messages": [*messages, message], **CONTINUATION_FIELDS}
    return Continuation(fields, message[CONTENT] if traits.echoes_prefix else "")


def has_token_ids(request: AnswerRequest, prefix: Prefix) -> bool:
    return request.uses_token_ids and bool(prefix.texts) and 0 < len(prefix.token_ids) == prefix.token_count


def continue_from_token_ids(
    request: AnswerRequest, prefix: Prefix, prompt_ids: list[int], detokenized_text: str
) -> Continuation | None:
    """Return None unless prefix.token_ids, whose text is detokenized_text, end within the client's text.

    A parser withholds text that might open a tag, but reports its token ID at once. That text may be only
    part of a token, as in ` <`. The engine must then generate a token that begins with the client's part.
    """
    client_text, echoed_text = prefix.texts[prefix.last_label].lstrip(), ""
    _, text, remainder = detokenized_text.rpartition(client_text)
    # Even the tag that closes the reasoning is generated again: only a parser that has seen it in the output
    # removes the newlines that follow it.
    if not text or remainder:
        offsets = range(len(client_text) - 1, 0, -1)[:_MAX_TOKEN_LENGTH]
        offset = next((offset for offset in offsets if detokenized_text.endswith(client_text[:offset])), 0)
        text, echoed_text = client_text[:offset], client_text[offset:]
    if not (prompt_ids and text):
        return None
    token_ids = prompt_ids + prefix.token_ids
    fields = _reduce_token_limits(request.fields, prefix.token_count)
    fields["kv_transfer_params"] = {"prompt_token_ids": token_ids}
    return Continuation(fields, echoed_text, len(token_ids), prefix.last_label != CONTENT)


def _get_prefill_text(content: object) -> str:
    if content is None or isinstance(content, str):
        return content or ""
    if isinstance(content, list) and len(content) == 1 and isinstance(content[0].get("text"), str):
        return str(content[0]["text"])
    raise NotResumableError("the client's assistant prefill is not a single text")


def _reduce_token_limits(fields: JsonObject, token_count: int) -> JsonObject:
    fields = dict(fields)
    for name in TOKEN_LIMIT_FIELDS:
        if isinstance(limit := fields.get(name), int) and limit > 0:
            fields[name] = max(1, limit - token_count)
    if isinstance(minimum := fields.get("min_tokens"), int):
        fields["min_tokens"] = max(0, minimum - token_count)
    return fields
