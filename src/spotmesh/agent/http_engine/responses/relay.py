"""Decides which of a response's events the client may see before the ledger's grant. Performs no I/O.

Events are released only by text that another server could continue, so what the client has always ends in
such text. All that follows the last text, and all from the first tool call on, is the completion marker.
"""

import contextlib
import itertools
import time
from collections.abc import Collection, Iterator, Set

import msgspec

from spotmesh.agent.answer.billing import correct_cached_tokens, correct_counts
from spotmesh.agent.answer.deltas import CONTENT, REASONING_LABELS, JsonObject
from spotmesh.agent.answer.errors import EngineError
from spotmesh.agent.answer.held_text import HeldText, TextSegment
from spotmesh.agent.answer.raw_output import RawOutput
from spotmesh.agent.answer.verifier import ContinuationOpening
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.large_json import decode_object
from spotmesh.agent.http_engine.replies import create_reply_error, estimate_token_count
from spotmesh.agent.http_engine.responses.blocks import Block, Kind, Role, Text
from spotmesh.agent.http_engine.responses.continuation import Entry, Prefix, Splicer
from spotmesh.agent.http_engine.responses.events import (
    LAST_EVENT_TYPES,
    OPENING_TYPES,
    ResponseEvents,
)
from spotmesh.agent.http_engine.sse import ServerEvent, format_typed_events
from spotmesh.protocol.usage import read_reported_usage

Shape = tuple[Kind, ...]
"""The kinds of a prefix's blocks."""
KEEP_ALIVE_INTERVAL_S = 10.0
"""Between events while output is withheld. Codex gives up after 300 s with only comments."""
_LABELS: dict[Kind, str] = {"text": CONTENT, "reasoning": REASONING_LABELS[0]}


@contextlib.contextmanager
def convert_malformed_reply() -> Iterator[None]:
    try:
        yield
    except (msgspec.DecodeError, RecursionError, LookupError, TypeError, AttributeError, ValueError) as error:
        raise EngineError(f"the server sent a malformed reply ({type(error).__name__})") from None


def decode_reply(payload: bytes) -> JsonObject:
    fields = decode_object(payload)
    if fields.get("error") or fields.get("type") == "error":
        raise create_reply_error(None, payload)
    return fields


def decode_event(server_event: ServerEvent) -> JsonObject | None:
    """Return None for an event that only keeps the connection alive."""
    if server_event.name == b"error":
        raise create_reply_error(None, server_event.data)
    if server_event.name == b"ping" or not server_event.data.strip():
        return None
    event = decode_reply(server_event.data)
    if not event["type"].isprintable():
        raise ValueError("an event's type is not a name")
    return None if event["type"] in ("ping", "keepalive") else event


class ResponseRelay:
    def __init__(
        self,
        generation: Generation,
        response: ResponseEvents,
        prefix: Prefix,
        held_text: HeldText,
        *,
        shapes: Set[Shape],
        withheld: Collection[str],
        token_limit: int | None,
        has_stop: bool,
        opening: ContinuationOpening | None,
    ) -> None:
        """shapes are the prefixes that can be continued. withheld holds Kinds, and may hold "tool_calls"."""
        self.has_output = False
        self._generation = generation
        self._response = response
        self._shapes = shapes
        self._withheld = withheld
        self._token_limit = token_limit
        self._has_stop = has_stop
        self._opening = opening
        self._pending_events: list[tuple[JsonObject, Text | Role]] = []
        """From the latest text on, which may be the part of a token that precedes a stop string."""
        self._splicer = Splicer(response, prefix) if prefix.blocks else None
        self._output = RawOutput(generation)
        self._shape: Shape = tuple(block.kind for block in prefix.blocks)
        self._token_count = prefix.token_count
        self._event_count = prefix.event_count
        self._closed_count = sum(block.is_closed for block in prefix.blocks)
        self._is_withholding = self._has_other_output = False
        self._held_text = held_text
        self._held_events: list[JsonObject] = []
        self._text_event_count = 0
        """The held events up to the last plain text that precedes all withheld output."""
        self._held_entries: list[bytes] = []
        self._held_token_count = 0
        """One for each held event with a delta, since no event has a count."""
        self._is_held_resumable = True
        self._is_opened = prefix.event_count > 0
        """An earlier replica has sent the events that open the response."""
        self._keep_alive_at: float | None = None

    def handle_event(self, server_event: ServerEvent) -> bool:
        """Return True after the last event."""
        with convert_malformed_reply():
            if (event := decode_event(server_event)) is None:
                self._generation.record_activity()
                return False
        return self.handle_decoded_event(event)

    def handle_decoded_event(self, event: JsonObject) -> bool:
        with convert_malformed_reply():
            role = self._response.read_event(event)
            if role is Role.OPENING and self._is_opened:
                self._generation.record_activity()
                return False
            if self._opening and isinstance(role, Text):
                self._opening.add_text(role.text)
            elif self._opening and role is Role.OTHER:
                self._opening.add_call((event.get("item") or {}).get("name"))
            if isinstance(role, Text) and not self._splicer:
                for omitted_event in self._response.list_omitted_events(role):
                    self._queue_event(omitted_event, Role.STRUCTURE)
            for pair in self._splicer.splice_event(event, role) if self._splicer else [(event, role)]:
                self._queue_event(*pair)
        return event["type"] in LAST_EVENT_TYPES

    def finish_answer(self) -> None:
        if self._opening:
            self._opening.check_end(self._response.counts.completion_tokens)
        with convert_malformed_reply():
            self._add_pending_events()
            self._response.correct_last_events(self._held_events)
            usage = self._held_events[-1]["response"].get("usage")
            correct_cached_tokens(usage, self._generation.request)
        events, count = self._held_events, self._text_event_count
        counts = correct_counts(self._response.counts, self._generation.request)
        self._generation.finish(
            format_typed_events(events[count:]),
            counts if usage else counts._replace(completion_tokens=self._token_count),
            format_typed_events(events[:count]),
            read_reported_usage(usage),
        )

    def _queue_event(self, event: JsonObject, role: Text | Role) -> None:
        if isinstance(role, Text) or role in (Role.OTHER, Role.DETAIL):
            self._add_pending_events()
        if self._pending_events or (self._has_stop and isinstance(role, Text)):
            self._pending_events.append((event, role))
        else:
            self._add_event(event, role)

    def _add_pending_events(self) -> None:
        for pair in self._pending_events:
            self._add_event(*pair)
        self._pending_events.clear()

    def _add_event(self, event: JsonObject, role: Text | Role) -> None:
        if isinstance(role, Text):
            self._add_text(event, role)
            return
        self._hold_event(event)
        if role is Role.OTHER:
            arguments_text = self._response.get_arguments_text(event)
            self._is_withholding |= "tool_calls" in self._withheld
            self._is_held_resumable, self._has_other_output = False, True
            self._held_token_count += "delta" in event
            # A client may run a tool on the event that closes its call, so only a delta releases events.
            self._record_tokens(arguments_text, is_released="delta" in event)
        elif role is Role.DETAIL:
            self._is_withholding |= "text" in self._withheld
            self._is_held_resumable = False
            delta = event.get("delta")
            self._held_token_count += bool(delta)
            self._record_tokens(delta if isinstance(delta, str) else "", is_released=bool(delta))
        else:
            self._closed_count += role is Role.CLOSING
            self._is_withholding |= role is Role.FINAL
            self._generation.record_activity()

    def _add_text(self, event: JsonObject, text: Text) -> None:
        label = _LABELS[text.kind]
        piece = TextSegment({label: text.text} if text.text else {}, 1)
        ends_in_text = self._text_event_count == len(self._held_events) and not self._is_withholding
        if ends_in_text and self._held_text.take_unsplit_pieces(piece):
            self._release_events(0)
        is_released = bool(self._held_text.add_piece(piece))
        self._token_count += 1
        self._is_withholding |= text.kind in self._withheld
        head = text._replace(text=piece.delta.get(label, ""))
        tail = text._replace(text=text.text[len(head.text) :])
        self._hold_text(event | self._format_text(head) if tail.text else event, head, 1)
        # After the token that reaches the limit, a continuation would have nothing to generate.
        self._record_tokens(text.text, is_released=is_released and self._token_count != self._token_limit)
        if tail.text:
            self._hold_text(self._format_text(tail), tail, 0)

    def _format_text(self, text: Text) -> JsonObject:
        return self._response.format_text(text.block_index, Block(text.kind, id=text.block_id), text.text)

    def _hold_event(self, event: JsonObject) -> None:
        event["sequence_number"] = self._event_count
        self._event_count += 1
        self._held_events.append(event)

    def _hold_text(self, event: JsonObject, text: Text, token_count: int) -> None:
        self._hold_event(event)
        self._held_token_count += token_count
        if not self._is_withholding and not self._has_other_output:
            self._text_event_count = len(self._held_events)
        entry = Entry(text.text, self._event_count, self._closed_count, token_count=token_count)
        if text.block_index != len(self._shape) - 1:
            self._shape += (text.kind,)
            entry.new_block = (text.kind, text.block_id)
        if self._is_held_resumable:
            self._held_entries.append(msgspec.json.encode(entry) + b"\n")
            is_in_order = self._closed_count <= text.block_index == len(self._shape) - 1
            self._is_held_resumable = is_in_order and self._shape in self._shapes

    def _record_tokens(self, text: str, *, is_released: bool) -> None:
        self.has_output, token_count = True, estimate_token_count(text)
        if self._is_withholding or not is_released:
            self._generation.record_tokens(token_count, None)
        else:
            self._release_events(token_count)
        if self._is_withholding:
            self._send_keep_alive_if_due(time.monotonic())

    def _send_keep_alive_if_due(self, now: float) -> None:
        """OpenAI's SDKs accept no event before `response.created`, so the opening events go first."""
        if self._keep_alive_at is None:
            self._keep_alive_at = now + KEEP_ALIVE_INTERVAL_S
        if now < self._keep_alive_at:
            return
        self._keep_alive_at, held = now + KEEP_ALIVE_INTERVAL_S, self._held_events
        events = [
            *itertools.takewhile(lambda event: event["type"] in OPENING_TYPES, held),
            {"type": "keepalive"},
        ]
        first_number = self._event_count - len(held)
        del held[: len(events) - 1]
        for number, event in enumerate([*events, *held], first_number):
            event["sequence_number"] = number
        self._event_count += 1
        self._text_event_count = max(0, self._text_event_count - (len(events) - 1))
        entry = Entry("", first_number + len(events), 0, token_count=0)
        self._output.add_events(format_typed_events(events), 0, msgspec.json.encode(entry) + b"\n")

    def _release_events(self, token_count: int) -> None:
        if not self._is_held_resumable:
            self._output.seal()
            entry = Entry("", self._event_count, self._closed_count, token_count=self._held_token_count)
            self._held_entries = [msgspec.json.encode(entry) + b"\n"]
        self._output.add_events(
            format_typed_events(self._held_events), token_count, b"".join(self._held_entries)
        )
        self._held_events.clear()
        self._held_entries.clear()
        self._text_event_count = self._held_token_count = 0
