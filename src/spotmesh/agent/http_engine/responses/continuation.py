"""The transcript of a streamed response, and the events that continue it."""

from dataclasses import dataclass, field, replace
from typing import Literal

import msgspec

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.http_engine.responses.blocks import Block, Kind, Role, Text
from spotmesh.agent.http_engine.responses.events import (
    LIMIT_FIELD,
    ResponseEvents,
    format_prefix,
    get_prompt_items,
)


class Entry(msgspec.Struct, array_like=True, gc=False):
    """One delivered event of text or reasoning. That of a keep-alive, or after the seal, has no text."""

    text: str
    event_count: int
    """The client's events up to and including this one."""
    closed_count: int
    """The blocks that were closed before it."""
    new_block: tuple[Kind, str] | None = None
    """The kind and ID of the block that it begins."""
    token_count: int = 1
    """A lower bound, since no event has a count."""


@dataclass
class Prefix:
    blocks: list[Block] = field(default_factory=list)
    token_count: int = 0
    event_count: int = 0
    reasoning_token_count: int = 0
    """A lower bound, as in Entry."""
    prompt_token_count: int | None = None
    """Of the client's own prompt, once the server has counted it."""
    is_at_limit: bool = False
    """The continuation has one token, which is discarded, only to obtain the server's final events."""
    is_omitted: bool = False
    """It fills the context, so that request has only the client's prompt."""


_decode_lines = msgspec.json.Decoder(Entry | Literal["seal"]).decode_lines


def decode_prefix(transcript: bytes, client_size: int | None = None) -> Prefix:
    """The first client_size bytes came from the client, and may be forged."""
    prefix = Prefix()
    try:
        entries = _decode_lines(transcript)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise NotResumableError("the transcript is malformed") from None
    for entry in entries:
        if entry == "seal":
            raise NotResumableError("the client has output that cannot be continued")
        prefix.event_count = entry.event_count
        if not (entry.text or entry.token_count or entry.new_block):
            continue
        if entry.new_block:
            prefix.blocks.append(Block(entry.new_block[0], id=entry.new_block[1]))
        if not prefix.blocks or entry.token_count < 0:
            raise NotResumableError("the transcript has text outside a block, or a negative token count")
        prefix.blocks[-1].text += entry.text
        for block in prefix.blocks[: entry.closed_count]:
            block.is_closed = True
        prefix.token_count += entry.token_count
        prefix.reasoning_token_count += entry.token_count * (prefix.blocks[-1].kind == "reasoning")
    if prefix.blocks and not prefix.blocks[-1].text:
        raise NotResumableError("the transcript ends in an empty block")
    if client_size and decode_prefix(transcript[:client_size]).token_count > client_size:
        raise NotResumableError("the client's transcript has more tokens than bytes")
    return prefix


def build_continuation(fields: JsonObject, prefix: Prefix) -> JsonObject:
    # Templates add a newline when they close the reasoning block.
    blocks = [replace(block, text=block.text.rstrip("\n")) for block in prefix.blocks[:-1]] + prefix.blocks[
        -1:
    ]
    fields = fields | {"input": get_prompt_items(fields) + format_prefix(blocks)}
    if limit := fields.get(LIMIT_FIELD):
        fields[LIMIT_FIELD] = max(1, limit - prefix.token_count)
    return fields


class Splicer:
    """Turns a continuation's events into those that follow the prefix.

    Servers differ in when they close a block, and in whether its closing events repeat the prefix. So the
    events of text and reasoning are composed here, and all others are renumbered.
    """

    def __init__(self, response: ResponseEvents, prefix: Prefix) -> None:
        self._response = response
        self._token_count = prefix.token_count
        self._is_at_limit = prefix.is_at_limit
        self._given_count = 0 if prefix.is_omitted else prefix.token_count
        self._prompt_token_count = prefix.prompt_token_count
        is_all_reasoning = prefix.blocks[-1].kind == "reasoning"
        self._reasoning_token_count = prefix.token_count if is_all_reasoning else prefix.reasoning_token_count
        self._blocks: list[Block | None] = [replace(block) for block in prefix.blocks]
        self._indexes: dict[int, int] = {}
        """The client's index of each of the server's other blocks."""

    def splice_event(self, event: JsonObject, role: Text | Role) -> list[tuple[JsonObject, Text | Role]]:
        response = self._response
        if self._is_at_limit and role is not Role.FINAL:
            return []
        if isinstance(role, Text):
            return self._splice_text(role)
        if role is Role.FINAL:
            closing_events = self._close_blocks()
            if self._is_at_limit:
                response.counts = response.counts._replace(completion_tokens=0)
            input_count = self._prompt_token_count or max(
                0, response.counts.prompt_tokens - self._given_count
            )
            response.extend_final_event(event, self._blocks, self._token_count, input_count)
            match event["response"].get("usage"):
                case {"output_tokens_details": {"reasoning_tokens": int(count)} as details}:
                    details["reasoning_tokens"] = self._reasoning_token_count + (
                        0 if self._is_at_limit else count
                    )
            return [*closing_events, (event, role)]
        if role not in (Role.OTHER, Role.DETAIL):
            return []
        if (index := event.get("output_index")) is None:
            return [(event, role)]
        closing_events = []
        if index not in self._indexes:
            if not event.get("item"):
                raise NotResumableError("the continuation's text has events that cannot be spliced")
            closing_events = self._close_blocks()
            self._indexes[index] = len(self._blocks)
            self._blocks.append(None)
        return [*closing_events, (event | {"output_index": self._indexes[index]}, role)]

    def _splice_text(self, text: Text) -> list[tuple[JsonObject, Text | Role]]:
        events = []
        block = self._blocks[-1]
        if block is None or block.kind != text.kind:
            if text.kind == "reasoning":
                raise NotResumableError("reasoning follows other output in a continuation")
            events = self._close_blocks()
            self._blocks.append(block := Block(text.kind, id=text.block_id))
            opening_events = self._response.format_opening(len(self._blocks) - 1, block)
            events += [(event, Role.STRUCTURE) for event in opening_events]
        index = len(self._blocks) - 1
        block.text += text.text
        event = self._response.format_text(index, block, text.text)
        return [*events, (event, Text(index, block.kind, text.text, block.id))]

    def _close_blocks(self) -> list[tuple[JsonObject, Text | Role]]:
        events: list[tuple[JsonObject, Text | Role]] = []
        for index, block in enumerate(self._blocks):
            if block is not None and not block.is_closed:
                block.is_closed = True
                *others, last = self._response.format_closing(index, block)
                events += [*((event, Role.STRUCTURE) for event in others), (last, Role.CLOSING)]
        return events
