"""Parses and formats server-sent events, as section 9.2.6 of the HTML standard defines them."""

import codecs
from typing import NamedTuple

import msgspec

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import MAX_REPLY_BYTES, ReplyTooLargeError

DONE_PAYLOAD = b"[DONE]"


class ServerEvent(NamedTuple):
    name: bytes
    """Empty if the event has no `event` field."""
    data: bytes


def format_typed_events(events: list[JsonObject]) -> bytes:
    """Name each event by its `type`, as the Messages and Responses APIs do."""
    return b"".join(
        b"event: %b\ndata: %b\n\n" % (event["type"].encode(), msgspec.json.encode(event)) for event in events
    )


class EventParser:
    """An event without its terminating blank line is never returned."""

    def __init__(self) -> None:
        self._partial_line = bytearray()
        self._is_first_line = True
        self._follows_carriage_return = False
        self._name = b""
        self._data_lines: list[bytes] = []
        self._data_byte_count = 0

    def parse_bytes(self, data: bytes) -> list[ServerEvent]:
        """Return the events that data completes."""
        if not data:
            return []
        if self._follows_carriage_return:
            data = data.removeprefix(b"\n")
        self._follows_carriage_return = data.endswith(b"\r")
        lines = data.splitlines()
        partial_line = lines.pop() if lines and not data.endswith((b"\n", b"\r")) else b""
        if lines and self._partial_line:
            lines[0] = bytes(self._partial_line + lines[0])
            self._partial_line.clear()
        self._partial_line += partial_line
        if lines and self._is_first_line:
            lines[0], self._is_first_line = lines[0].removeprefix(codecs.BOM_UTF8), False
        events = []
        for line in lines:
            field, _, value = line.partition(b":")
            if field == b"data":
                self._data_lines.append(value.removeprefix(b" "))
                self._data_byte_count += len(line)
            elif field == b"event":
                self._name = value.removeprefix(b" ")
            elif not line:
                if self._data_lines:
                    events.append(ServerEvent(self._name, b"\n".join(self._data_lines)))
                self._name, self._data_lines, self._data_byte_count = b"", [], 0
        if self._data_byte_count + len(self._partial_line) > MAX_REPLY_BYTES:
            raise ReplyTooLargeError
        return events
