"""Encodes an answer as the client receives it: events, the completion marker, or one whole reply."""

from typing import NamedTuple

import msgspec

from spotmesh.agent.answer.deltas import CONTENT, JsonObject
from spotmesh.agent.answer.request import AnswerRequest
from spotmesh.agent.answer.transcript import Entry, decode_transcript, encode_entry, get_entry_format
from spotmesh.protocol.frames import Start

DONE_EVENT = b"data: [DONE]\n\n"
_TEXT_PLACEHOLDER = "\0"

_encode_json = msgspec.json.Encoder().encode


class Extras(NamedTuple):
    """The fields of an engine's event, of its choice and of its delta that the agent does not interpret."""

    event: JsonObject
    choice: JsonObject
    delta: JsonObject


NO_EXTRAS = Extras({}, {}, {})


def format_event(event: JsonObject) -> bytes:
    return b"data: %b\n\n" % _encode_json(event)


def build_identity(start: Start, fields: JsonObject) -> JsonObject:
    """Return the fields that stay the same when an answer moves to another replica."""
    return {"id": start.completion_id, "created": start.created, "model": fields.get("model")}


class AnswerOutput:
    """Buffers what is ready for the client, with the transcript that describes it.

    `text` and `token_count` are a run of tokens with one label. A flush sends the run as one event.
    """

    __slots__ = (
        "_entries",
        "_entry_format",
        "_event_format",
        "_events",
        "_head",
        "_needs_role",
        "_request",
        "_taken_entries",
        "cached_tokens",
        "label",
        "lacks_counts",
        "prompt_tokens",
        "text",
        "token_count",
    )

    def __init__(self, start: Start, request: AnswerRequest, has_role: bool) -> None:
        self.label = CONTENT
        self.text = ""
        self.token_count = 0
        self.prompt_tokens = 0
        self.cached_tokens: int | None = None
        self.lacks_counts = False
        """These three go into the next entry of the transcript."""
        self._request = request
        self._needs_role = request.is_chat and not has_role
        self._head = build_identity(start, request.fields)
        self._head["object"] = "chat.completion.chunk" if request.is_chat else "text_completion"
        self._events: list[bytes] = []
        self._entries: list[bytes] = []
        self._taken_entries = [start.transcript]
        """Kept for a non-streaming reply."""
        self._entry_format = b""
        self._event_format = b""
        """Makes an event of the run's text. Empty while a flush has more than the run to send."""

    def take_output(self) -> tuple[bytes, bytes]:
        """Return whole events and their transcript, and empty the buffer. This is the hot path."""
        if self._event_format and self.text:
            text, token_count = _encode_json(self.text), self.token_count
            self.text, self.token_count = "", 0
            return self._event_format % text, self._entry_format % (token_count, text)
        self._close_run()
        events, entries = b"".join(self._events), b"".join(self._entries)
        self._events, self._entries = [], []
        if not self._request.is_streaming:
            self._taken_entries.append(entries)
        elif not (self._needs_role or self.prompt_tokens or self.lacks_counts):
            template = format_event(self._build_event({self.label: _TEXT_PLACEHOLDER}))
            head, _, tail = template.replace(b"%", b"%%").rpartition(_encode_json(_TEXT_PLACEHOLDER))
            self._event_format, self._entry_format = head + b"%b" + tail, get_entry_format(self.label)
        return events, entries

    def begin_run(self, label: str) -> None:
        if label != self.label:
            self._close_run()
            self.label = label

    def add_delta(self, delta: JsonObject, extras: Extras, entry: Entry) -> None:
        self._close_run()
        self._append_delta(delta, extras, entry)

    def add_entry(self, entry: bytes) -> None:
        self._close_run()
        self._entries.append(entry)

    def format_delta(self, delta: JsonObject) -> bytes:
        self._close_run()
        return format_event(self._build_event(delta))

    def format_marker(
        self, delta: JsonObject, finish_reason: str, extras: Extras, usage_fields: JsonObject
    ) -> bytes:
        """Return the events that complete a stream. delta is what was withheld."""
        self._close_run()
        events = [self._build_event(delta)] if delta or self._needs_role else []
        events.append(self._build_event({}, extras, finish_reason))
        if self._request.includes_usage:
            events.append(usage_fields | self._head | {"choices": []})
        return b"".join(map(format_event, events)) + DONE_EVENT

    def format_reply(
        self, delta: JsonObject, finish_reason: str, extras: Extras, usage_fields: JsonObject
    ) -> bytes:
        """Return the body of a non-streaming reply. delta is what was withheld."""
        self._close_run()
        texts = decode_transcript(b"".join(self._taken_entries + self._entries)).texts
        if self._request.omits_reasoning:
            texts = {label: text for label, text in texts.items() if label == CONTENT}
        message = delta | {label: text + delta.get(label, "") for label, text in texts.items()}
        choice = {"index": 0, "logprobs": None, **extras.choice, "finish_reason": finish_reason}
        reply = extras.event | usage_fields | self._head | {"choices": [choice]}
        if not self._request.is_chat:
            choice["text"] = message.get(CONTENT, "")
            return _encode_json(reply)
        for call in message.get("tool_calls", ()):
            call.pop("index", None)
        choice["message"] = {"role": "assistant", CONTENT: None if "tool_calls" in message else "", **message}
        return _encode_json(reply | {"object": "chat.completion"})

    def _close_run(self) -> None:
        self._event_format = b""
        if self.text:
            texts = {self.label: self.text}
            self._append_delta(texts, NO_EXTRAS, Entry(self.token_count, texts))
            self.text, self.token_count = "", 0

    def _append_delta(self, delta: JsonObject, extras: Extras, entry: Entry) -> None:
        if self._request.is_streaming and (delta or extras is not NO_EXTRAS):
            self._events.append(format_event(self._build_event(delta | extras.delta, extras)))
        entry.prompt_tokens, self.prompt_tokens = self.prompt_tokens, 0
        entry.cached_tokens, self.cached_tokens = self.cached_tokens, None
        entry.lacks_counts, self.lacks_counts = self.lacks_counts, False
        self._entries.append(encode_entry(entry))

    def _build_event(
        self, delta: JsonObject, extras: Extras = NO_EXTRAS, finish_reason: str | None = None
    ) -> JsonObject:
        if self._needs_role:
            self._needs_role = False
            delta = {"role": "assistant", **delta}
        body = {"delta": delta} if self._request.is_chat else {"text": delta.get(CONTENT, "")}
        choice = {"index": 0, **body, **extras.choice, "finish_reason": finish_reason}
        return {**self._head, "choices": [choice], **extras.event}
