"""One generator's history: a fixed-width record per attempt, in the order in which attempts were judged.

All attempts of a request ID, its duplicate included, are in one file. A retry follows its predecessor.
An attempt that reconnected also has a record for each of its exchanges, in a second file.
"""

import enum
import struct
from collections import deque
from collections.abc import Sequence
from pathlib import Path
from typing import BinaryIO, NamedTuple

from spotmesh.sim.records.types import Record


class Outcome(enum.IntEnum):
    COMPLETE = 1
    """The response carried the whole completion marker."""
    HTTP_ERROR = 2
    ERROR_EVENT = 3
    CLEAN_END = 4
    """A 200 response ended normally, with neither the whole marker nor an error."""
    BROKEN = 5
    TIMEOUT = 6
    HANG_UP = 7
    CONNECT_FAILED = 8
    MALFORMED = 9
    """The bytes were not HTTP, or not events of the endpoint."""
    RECONNECT_FAILED = 10
    """A resuming client's transport gave up on a stream, and raised an error."""


class Kind(enum.IntEnum):
    """The keys of traffic.kinds."""

    TEXT = 0
    STOP = 1
    TOOLS = 2
    REASONING = 3


class Flag(enum.IntEnum):
    DUPLICATE = 1
    SLOW_READER = 2
    MARKED_COMPLETE = 4
    """Some part of the marker arrived. A client may take any part as success."""
    WRONG_TEXT = 8
    """Reasoning, content or arguments differ from the answer's or, without a marker, from a prefix of it."""
    WRONG_USAGE = 16
    HAS_RETRY_AFTER = 32
    WRONG_LABELS = 64
    """The role, the finish_reason, or a tool call's index, ID, type or name."""
    FLEX = 128
    RESUMING = 256
    RESIDENT = 512
    """Its API key is limited to its origin."""


WRONG_FLAGS = Flag.WRONG_TEXT | Flag.WRONG_USAGE | Flag.WRONG_LABELS


class AttemptRecord(NamedTuple):
    request_key: int
    due_s: float
    """When the request was first due, from time 0. The next three fields count from here."""
    send_s: float
    """Of a request's first attempt, this is the generator's lag."""
    first_content_s: float
    """NaN if no content arrived."""
    end_s: float
    max_gap_s: float
    round_trip_s: float
    prompt_tokens: int
    output_tokens: int
    hang_up_tokens: int
    """The client hangs up after this many tokens. 0: never."""
    received_tokens: int
    tenant: int
    router_index: int
    status: int
    """0 if no response head arrived."""
    outcome: int
    flag_bits: int
    kind: int = Kind.TEXT
    cached_tokens: int = 0
    """As the response's usage says."""
    max_gap_end_s: float = 0.0
    """When the longest gap ended, from due_s."""
    origin_index: int = 0
    """In Scenario.geographies."""


_FIELD_CODES = "QdfffffIIIIIHHBHBIfH"
RECORD = struct.Struct("<" + _FIELD_CODES)
RECORD_FIELDS = [(name, "<" + code) for name, code in zip(AttemptRecord._fields, _FIELD_CODES, strict=True)]


class ExchangeRecord(NamedTuple):
    attempt_index: int
    """In the history."""
    send_s: float
    """Like end_s, it counts from the attempt's due_s."""
    end_s: float
    cursor_key: int
    """A checksum of the cursor at which the exchange ended."""
    router_index: int
    status: int
    has_marker_bytes: bool


_EXCHANGE_CODES = "IffIHH?"
EXCHANGE_RECORD = struct.Struct("<" + _EXCHANGE_CODES)
EXCHANGE_FIELDS = [
    (name, "<" + code) for name, code in zip(ExchangeRecord._fields, _EXCHANGE_CODES, strict=True)
]


def get_exchanges_file(history_file: Path) -> Path:
    return history_file.with_suffix(".exchanges")


class TrafficProgress(Record, frozen=True, kw_only=True):
    """A generator's totals. The checker uses them only to verify that the history is whole."""

    request_count: int = 0
    attempt_count: int = 0
    """Attempts in the history."""
    exchange_count: int = 0
    forwarded_count: int = 0
    """Requests passed to other generators, less those taken from them."""
    good_count: int = 0
    """Like bad_count, without flex requests."""
    bad_count: int = 0
    open_stream_count: int = 0
    local_error_count: int = 0
    """Connections that failed because the generator's host ran out of descriptors, ports or memory."""
    cpu_s: float = 0.0
    stalled_s: float = 0.0
    """Time in which the generator's loop was too slow for its measurements to mean anything."""
    is_finished: bool = False


class HistoryWriter:
    """write() never waits for the disk. Another thread may call flush() meanwhile."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("wb")
        self._exchanges_file = get_exchanges_file(path).open("wb")
        self._unwritten: deque[tuple[BinaryIO, bytes]] = deque()
        self.record_count = 0
        self.exchange_count = 0

    def write(self, record: AttemptRecord, exchanges: Sequence[ExchangeRecord] = ()) -> None:
        """exchanges is empty unless the attempt reconnected."""
        for exchange in exchanges:
            data = EXCHANGE_RECORD.pack(*exchange._replace(attempt_index=self.record_count))
            self._unwritten.append((self._exchanges_file, data))
        self.exchange_count += len(exchanges)
        self._unwritten.append((self._file, RECORD.pack(*record)))
        self.record_count += 1

    def flush(self) -> None:
        while self._unwritten:
            file, data = self._unwritten.popleft()
            file.write(data)
        self._file.flush()
        self._exchanges_file.flush()

    def close(self) -> None:
        self.flush()
        self._file.close()
        self._exchanges_file.close()
