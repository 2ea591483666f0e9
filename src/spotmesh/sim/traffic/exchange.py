"""One HTTP request and its response, as the protocol of a connection while it lasts.

A read only notes the time and appends the bytes. spotmesh.sim.traffic.judge parses them at the end.
In the middle of an answer, an ArrivalWatcher notes the times, and the reads are few.
"""

import asyncio
import math
import operator
import re
from collections.abc import Callable
from itertools import repeat
from time import monotonic
from typing import cast

import httptools

from spotmesh.protocol.envelope import RESUME_HEADER
from spotmesh.sim.records.history import Outcome
from spotmesh.sim.tokens import TOKEN_BYTES
from spotmesh.sim.traffic.arrival_watcher import MAX_SILENCE_S, ArrivalWatcher
from spotmesh.sim.traffic.pacer import Pacer

TOKEN_START = b't":" '
"""Ends the keys `content`, `reasoning_content` and `text`, but not `arguments`. Tokens begin with a space."""
_COMMENT_OR_TOKEN_RUN = re.compile(rb"\n:[^\n]*|" + TOKEN_START[:-1] + rb'( [^"]*)')
SLOW_READER_PAUSE_S = 5.0
READ_TIMEOUT_S = 10.0
RESUME_HEADER_NAME = RESUME_HEADER.lower().encode()


def count_tokens(events: bytes | bytearray) -> int:
    """Count content and reasoning. The comments of a resumable response repeat their text."""
    return sum(map(len, _COMMENT_OR_TOKEN_RUN.findall(events))) // TOKEN_BYTES


class Exchange(asyncio.Protocol):
    """Calls on_end exactly once. `ending` is then CLEAN_END if the HTTP message was whole."""

    __slots__ = (
        "_chunks",
        "_is_message_complete",
        "_on_end",
        "_pacer",
        "_parser",
        "_request",
        "_trigger_count",
        "_trigger_delay_s",
        "_trigger_pauses",
        "_unread_duration_s",
        "_watch_time",
        "_watched_descriptor",
        "_watcher",
        "body",
        "end_time",
        "ending",
        "first_token_time",
        "handshake_count",
        "headers",
        "is_reusable",
        "last_read_time",
        "last_token_time",
        "max_gap_end_time",
        "max_gap_s",
        "on_body",
        "status",
        "timeout_s",
        "transport",
    )

    def __init__(
        self,
        request: bytes,
        on_end: Callable[["Exchange"], None],
        pacer: Pacer,
        watcher: ArrivalWatcher,
        *,
        unread_duration_s: float = 0.0,
        hang_up_tokens: int = 0,
        pause_tokens: int = 0,
        trigger_delay_s: float = 0.0,
    ) -> None:
        """The client hangs up or pauses trigger_delay_s after that many tokens of content or reasoning.

        For unread_duration_s after the first token, only further tokens are expected, and watcher times them.
        """
        self._watcher = watcher
        self._unread_duration_s = unread_duration_s
        self._watched_descriptor: int | None = None
        self._watch_time = 0.0
        self._chunks: list[bytes] = []
        self.on_body = self._chunks.append
        """The parser's callback. A method would run Python code for each chunk."""
        self._request = request
        self._on_end = on_end
        self._pacer = pacer
        self._parser: httptools.HttpResponseParser | None = httptools.HttpResponseParser(self)
        self._trigger_count = hang_up_tokens or pause_tokens
        self._trigger_delay_s = trigger_delay_s
        self._trigger_pauses = not hang_up_tokens
        self._is_message_complete = False
        self.transport: asyncio.Transport | None = None
        self.status = 0
        self.handshake_count = 0
        """The round trips that opening a connection took before the request could be sent."""
        self.headers: dict[bytes, bytes] = {}
        self.body = bytearray()
        self.last_read_time = monotonic()
        """In the future while a slow reader pauses, or while the watcher times the arrivals."""
        self.timeout_s = READ_TIMEOUT_S
        self.first_token_time = math.nan
        self.last_token_time = -math.inf
        self.max_gap_s = 0.0
        self.max_gap_end_time = self.last_read_time
        self.end_time = math.nan
        self.ending: Outcome | None = None
        self.is_reusable = False

    def continue_from(self, previous: "Exchange") -> None:
        """Take over the token times and the trigger of the exchange that was cut."""
        self.first_token_time, self.last_token_time = previous.first_token_time, previous.last_token_time
        self.max_gap_s, self.max_gap_end_time = previous.max_gap_s, previous.max_gap_end_time
        self._trigger_count = previous._trigger_count

    def end(self, ending: Outcome, end_time: float | None = None) -> None:
        if self.ending is not None:
            return
        self.ending = ending
        self.end_time = end_time or monotonic()
        if self._watched_descriptor is not None:
            self._watcher.forget(self._watched_descriptor)
        self._parser = None
        if self.transport is not None and not self.is_reusable:
            self.transport.abort()
        # on_end may refer to this exchange. The collection of such cycles stalls a generator for 0.2 s.
        on_end, self._on_end = self._on_end, lambda _: None
        on_end(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self.ending is None:
            self.transport.write(self._request)
        else:
            self.transport.abort()

    def connection_lost(self, error: Exception | None) -> None:
        has_framing = b"transfer-encoding" in self.headers or b"content-length" in self.headers
        is_clean = error is None and self.status != 0 and not has_framing
        self.end(Outcome.CLEAN_END if is_clean else Outcome.BROKEN)

    def data_received(self, data: bytes) -> None:
        self.handle_data(data, [monotonic()])

    def handle_data(self, data: bytes, arrival_times: list[float]) -> None:
        """data arrived in one piece for each of arrival_times."""
        if self._watched_descriptor is not None:
            self._watched_descriptor, self.last_read_time = None, self._watch_time
        parser = self._parser
        if parser is None or not data:
            return
        self.last_read_time = last_time = arrival_times[-1]
        try:
            parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._take_chunks(arrival_times)
            self.is_reusable = False
            self.end(Outcome.MALFORMED)
        has_new_token = bool(self._chunks) and self._take_chunks(arrival_times)
        if self._is_message_complete:
            self.end(Outcome.CLEAN_END, last_time)
        elif self._trigger_count < 0:
            self._trigger_count = 0
            if self._trigger_delay_s:
                asyncio.get_running_loop().call_later(self._trigger_delay_s, self._run_trigger)
            else:
                self._run_trigger()
        elif has_new_token and self.ending is None and self.transport:
            until_time = self.first_token_time + self._unread_duration_s
            if last_time < until_time and monotonic() - last_time < MAX_SILENCE_S:
                self._watched_descriptor = self._watcher.watch(
                    self.transport, self.handle_data, last_time, until_time
                )
                self._watch_time, self.last_read_time = last_time, math.inf
        if last_time >= self._pacer.due_time:
            self._pacer.start_due_requests()

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        assert self._parser is not None
        self.status = self._parser.get_status_code()
        if RESUME_HEADER_NAME not in self.headers:
            self.timeout_s = READ_TIMEOUT_S

    def on_message_complete(self) -> None:
        assert self._parser is not None
        self._is_message_complete = True
        self.is_reusable = self._parser.should_keep_alive()

    def _take_chunks(self, arrival_times: list[float]) -> bool:
        """Append the parsed chunks to the body, and return whether any has a token."""
        chunks = self._chunks
        # bytes.find() is faster than the `in` operator, which first tries an integer.
        token_offsets = list(map(bytes.find, chunks, repeat(TOKEN_START)))
        data = b"".join(chunks)
        chunks.clear()
        self.body += data
        if max(token_offsets, default=-1) < 0:
            return False
        self._record_token_times(arrival_times, token_offsets)
        if self._trigger_count:
            self._trigger_count = (self._trigger_count - count_tokens(data)) or -1
        return True

    def _record_token_times(self, arrival_times: list[float], token_offsets: list[int]) -> None:
        """Each chunk without a token may have been one of the arrivals, so no gap is ever underestimated."""
        if self.last_token_time == -math.inf:
            self.first_token_time = self.last_token_time = arrival_times[0]
        start_times = [self.last_token_time, *arrival_times]
        self.last_token_time = arrival_times[max(0, len(arrival_times) - 1 - token_offsets.count(-1))]
        arrival_count = len(arrival_times)
        while token_offsets[-1] < 0:
            token_offsets.pop()
            # Each arrival has a chunk, so chunk n came with arrival n at the latest.
            arrival_count -= arrival_count > len(token_offsets)
        end_times = arrival_times[min(token_offsets.count(-1), arrival_count - 1) : arrival_count]
        gaps_s = list(map(operator.sub, end_times, start_times))
        if (gap_s := max(gaps_s)) > self.max_gap_s:
            self.max_gap_s, self.max_gap_end_time = gap_s, end_times[gaps_s.index(gap_s)]

    def _run_trigger(self) -> None:
        assert self.transport is not None
        if not self._trigger_pauses:
            self.end(Outcome.HANG_UP)
        elif self.ending is None:
            self.transport.pause_reading()
            self.last_read_time += SLOW_READER_PAUSE_S
            asyncio.get_running_loop().call_later(SLOW_READER_PAUSE_S, self._resume_reading)

    def _resume_reading(self) -> None:
        if self.ending is None and self.transport is not None:
            self.transport.resume_reading()
