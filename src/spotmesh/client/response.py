"""Joins a chain of HTTP exchanges into one response. Performs no I/O."""

import base64
import json
from typing import NamedTuple

from spotmesh.protocol.envelope import (
    ATTACH_ONLY_SUFFIX,
    BLOCK_END,
    CANCEL_SUFFIX,
    CHECKPOINT_PREFIX,
    COMMIT_REQUEST,
    CURSOR_PREFIX,
    END_COMMENT,
    ERROR_COMMENT,
    FAILOVER_SUFFIX,
    KEEP_ALIVE_COMMENT,
    LOST_PREFIX,
    LOST_SUFFIX,
    NEW_RESPONSE,
    PART_PREFIX,
    RECEIPT_PREFIX,
    RECEIPT_SEPARATOR,
    REDIRECT_COMMENT,
    RENEWAL_PREFIX,
    REPLACEABLE_SUFFIX,
    REPLY_BODY_PREFIX,
    REPLY_PREFIX,
    RETRY_SUFFIX,
)

MAX_REDIRECTS = 2
"""Each router tries several replicas, and the request may be what makes them fail."""


class Reply(NamedTuple):
    """A whole HTTP response: an error, or the answer to a non-streaming request."""

    status: int
    headers: dict[str, str]
    """Names are in lower case."""
    body: bytes


class ResumableResponse:
    """The caller receives only whole records, so the cursor and the transcript describe exactly its text."""

    def __init__(self, request_body: bytes, *, is_id_replaceable: bool = False) -> None:
        self.cursor = ""
        self.offset = 0
        """The bytes of the records since the cursor."""
        self.has_output = False
        """feed_data() has returned something, so the caller's response is a stream with status 200."""
        self.is_complete = False
        self.has_error_event = False
        self.reply: Reply | None = None
        """The current exchange ended with it."""
        self.has_new_receipt = self.is_redirected = False
        """The current exchange's router asks for another exchange: with itself, or with another router."""
        self.receipt = b""
        """The caller has all but the answer's end, which any router returns for this."""
        self.lost_replica_count = 0
        self._id_suffix = REPLACEABLE_SUFFIX * is_id_replaceable
        self._redirect_count = 0
        self._request_body = request_body
        self._transcript = bytearray()
        self._attach_number = 0
        self._initial_position = ("", 0)
        self._partial_block = bytearray()
        self._pending_events = bytearray()
        self._later_receipts: list[bytes] = []
        self._end_parts: list[bytes] = []
        """The replies to the earlier receipts. The caller gets them only if the last one completes."""

    @property
    def has_ended(self) -> bool:
        """Whether the current exchange has ended with a result for the caller."""
        return self.is_complete or self.has_error_event or self.reply is not None

    @property
    def can_reconnect(self) -> bool:
        return bool(self.cursor) or not self.has_output

    @property
    def has_new_cursor(self) -> bool:
        return self.cursor != self._initial_position[0]

    def begin_exchange(
        self, *, is_attach_only: bool = False, can_fail_over: bool = False
    ) -> tuple[str, bytes]:
        """Return the Spotmesh-Resume header and the body of the next request."""
        self.reply, self._initial_position = None, (self.cursor, self.offset)
        is_retry = not self.has_new_receipt or bool(self._end_parts)
        self.has_new_receipt = self.is_redirected = False
        self._partial_block.clear()
        self._pending_events.clear()
        if self.receipt:
            return COMMIT_REQUEST + RETRY_SUFFIX * is_retry, self.receipt
        suffix = self._id_suffix + (
            f"{LOST_SUFFIX}{self.lost_replica_count}" if self.lost_replica_count else ""
        )
        if not self.cursor:
            return NEW_RESPONSE + FAILOVER_SUFFIX * can_fail_over + suffix, self._request_body
        self._attach_number += 1
        header = f"{self.cursor}.{self.offset}.{self._attach_number}.{len(self._transcript)}"
        return header + ATTACH_ONLY_SUFFIX * is_attach_only + suffix, self._request_body + self._transcript

    def format_cancel_header(self) -> str:
        """Send it with the original body."""
        return self.cursor + CANCEL_SUFFIX + self._id_suffix

    def set_reply(self, reply: Reply) -> None:
        """An exchange that ends with a reply had no record, and its cursors name no answer."""
        self.reply = reply
        self.cursor, self.offset = self._initial_position

    def feed_data(self, data: bytes) -> bytes:
        """Take the next part of the exchange's body, and return the events that the caller may see."""
        buffer = self._partial_block
        search_start = max(0, len(buffer) - 1)
        buffer += data
        if self.has_ended or buffer.find(BLOCK_END, search_start) < 0:
            return b""
        *blocks, remainder = bytes(buffer).split(BLOCK_END)
        buffer[:] = remainder
        output = b"".join([self._read_block(block) for block in blocks])
        self.has_output |= bool(output)
        return output

    def _read_block(self, block: bytes) -> bytes:
        if not block.startswith(b":"):
            if not self.cursor:
                return block + BLOCK_END
            self._pending_events += block + BLOCK_END
        elif block.startswith(CHECKPOINT_PREFIX):
            self.offset += len(self._pending_events) + len(block) + len(BLOCK_END)
            self._transcript += block[len(CHECKPOINT_PREFIX) :]
            return self._take_events()
        elif block.startswith(CURSOR_PREFIX):
            self.cursor, self.offset = block[len(CURSOR_PREFIX) :].decode(), 0
        elif block.startswith(RENEWAL_PREFIX):
            self.cursor = block[len(RENEWAL_PREFIX) :].decode()
        elif block.startswith(RECEIPT_PREFIX):
            self.receipt, *self._later_receipts = block[len(RECEIPT_PREFIX) :].split(RECEIPT_SEPARATOR)
            self.has_new_receipt = True
            return self._take_events()
        elif block.startswith(PART_PREFIX) and self._later_receipts:
            self._end_parts.append(base64.b64decode(block[len(PART_PREFIX) :]))
            self.receipt, self.has_new_receipt = self._later_receipts.pop(0), True
        elif block.startswith(LOST_PREFIX):
            self.lost_replica_count = int(block[len(LOST_PREFIX) :])
        elif block == REDIRECT_COMMENT and self._redirect_count < MAX_REDIRECTS:
            self.is_redirected, self._redirect_count = True, self._redirect_count + 1
        elif block in (END_COMMENT, ERROR_COMMENT, REDIRECT_COMMENT):
            self.is_complete, self.has_error_event = block == END_COMMENT, block != END_COMMENT
            return b"".join([*(self._end_parts if self.is_complete else ()), self._take_events()])
        elif block.startswith(REPLY_PREFIX):
            head, _, body = block[len(REPLY_PREFIX) :].partition(REPLY_BODY_PREFIX)
            status, headers = json.loads(head)
            parts = self._end_parts if status == 200 else ()
            self.set_reply(Reply(status, headers, b"".join([*parts, body])))
        elif block == KEEP_ALIVE_COMMENT:
            return block + BLOCK_END
        return b""

    def _take_events(self) -> bytes:
        events = bytes(self._pending_events)
        self._pending_events.clear()
        return events
