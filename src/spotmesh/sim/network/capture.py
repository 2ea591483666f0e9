"""Records which requests a router wrote to a replica that then fell silent.

A dead, paused or partitioned replica cannot log what was sent to it. This is the checker's evidence that such
a replica was a request's own, so that it need not take the router's word.
"""

import contextlib
import re
import time
from collections import deque
from pathlib import Path

from spotmesh.sim.records import JsonLinesWriter, UnansweredRequest
from spotmesh.sim.records.engine_log import compute_request_key

SILENCE_S = 1.0
"""Writes are kept until this long before the replica's last bytes, which covers any round trip."""
# The literal start makes the search fast.
_UUID_V7_END = re.compile(rb"-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}")
_UUID_LENGTH = 36


class RequestCapture:
    """For one connection. While the replica answers, it only holds references to recent writes."""

    def __init__(self, path: Path, address: str) -> None:
        self._path = path
        self._address = address
        self._writes: deque[tuple[float, bytes]] = deque()
        self._reply_time = time.time()

    def add_write(self, data: bytes) -> None:
        self._writes.append((time.time(), data))

    def handle_reply(self) -> None:
        previous_time, self._reply_time = self._reply_time, time.time()
        if self._reply_time - previous_time > SILENCE_S:
            self.flush()
        while self._writes and self._writes[0][0] < self._reply_time - SILENCE_S:
            self._writes.popleft()

    def flush(self) -> None:
        request_ids = [
            (write_time, data[match.end() - _UUID_LENGTH : match.end()].decode(errors="replace"))
            for write_time, data in self._writes
            for match in _UUID_V7_END.finditer(data)
        ]
        self._writes.clear()
        if request_ids:
            with contextlib.closing(JsonLinesWriter(self._path)) as writer:
                for write_time, request_id in request_ids:
                    writer.write(
                        UnansweredRequest(write_time, self._address, compute_request_key(request_id))
                    )
