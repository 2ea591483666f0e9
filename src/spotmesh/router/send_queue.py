"""Orders the sends of tokens. When the worker is behind, a stream's chunks merge while it waits its turn."""

import asyncio
import time
from typing import Protocol

BATCH_SIZE = 64
"""Sends between two polls of the event loop, so that new requests and first tokens never wait for a round."""


class Sender(Protocol):
    def send_chunks(self) -> None: ...


class SendQueue:
    def __init__(self) -> None:
        self.next_round: list[Sender] = []
        """Append a stream at most once until its send_chunks() runs, then call schedule_sends()."""
        self._round: list[Sender] = []
        self._position = 0
        self._round_started_at = 0.0
        self._longest_round_s = 0.0
        self._is_scheduled = False
        self._loop = asyncio.get_running_loop()

    def schedule_sends(self) -> None:
        if not self._is_scheduled and self.next_round:
            self._is_scheduled = True
            self._loop.call_soon(self._send_batch)

    def measure_backlog_s(self) -> float:
        """Return the longest that a round took since the previous call, the current round included."""
        backlog_s, self._longest_round_s = self._longest_round_s, 0.0
        return max(backlog_s, time.monotonic() - self._round_started_at) if self._round else backlog_s

    def _send_batch(self) -> None:
        if not self._round:
            self._round, self.next_round = self.next_round, []
            self._position = 0
            self._round_started_at = time.monotonic()
        batch = self._round[self._position : self._position + BATCH_SIZE]
        self._position += BATCH_SIZE
        if self._position >= len(self._round):
            self._round = []
            self._longest_round_s = max(self._longest_round_s, time.monotonic() - self._round_started_at)
        if self._round or self.next_round:
            self._loop.call_soon(self._send_batch)
        else:
            self._is_scheduled = False
        for stream in batch:
            stream.send_chunks()
