"""When a router worker's or a generator's event loop ran late, and when a link to a replica was silent."""

import asyncio
import os
import struct
import time
import zlib
from pathlib import Path

RECORD = struct.Struct("<dffI")
RECORD_FIELDS = [("end_time", "<f8"), ("duration_s", "<f4"), ("cpu_s", "<f4"), ("link_key", "<u4")]
"""link_key is 0 for a stall of the loop, and cpu_s is then the process's CPU time meanwhile."""
MIN_STALL_S = 0.02
TIMER_INTERVAL_S = 0.02
MAX_HEARTBEAT_GAP_S = 0.2
"""A healthy link carries a frame this often."""
MIN_SILENCE_S = 0.3


def compute_link_key(replica_address: str) -> int:
    return zlib.crc32(replica_address.encode()) or 1


class StallLog:
    """Each record is one system call, so that SIGKILL loses none. A process without stalls has no file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor: int | None = None

    def watch_loop(self, loop: asyncio.AbstractEventLoop) -> None:
        """Record each late run of a timer, for as long as the loop runs."""

        def check_timer(due_time: float, previous_cpu_s: float) -> None:
            now, cpu_s = time.monotonic(), time.process_time()
            if now - due_time >= MIN_STALL_S:
                # On average, the stall began half an interval before the timer was due.
                duration_s = now - due_time + TIMER_INTERVAL_S / 2
                self.write(duration_s, min(duration_s, cpu_s - previous_cpu_s))
            loop.call_later(TIMER_INTERVAL_S, check_timer, now + TIMER_INTERVAL_S, cpu_s)

        loop.call_soon(check_timer, float("inf"), 0.0)

    def write(
        self, duration_s: float, cpu_s: float = 0.0, link_key: int = 0, *, at: float | None = None
    ) -> None:
        if self._descriptor is None:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        os.write(
            self._descriptor, RECORD.pack(time.time() if at is None else at, duration_s, cpu_s, link_key)
        )


class LinkMonitor:
    """For a worker's connection to one replica."""

    def __init__(self, log: StallLog, replica_address: str) -> None:
        self._log = log
        self._link_key = compute_link_key(replica_address)
        self._read_time = float("inf")

    def handle_read(self) -> None:
        previous_time, self._read_time = self._read_time, time.monotonic()
        if (silence_s := self._read_time - previous_time) > MIN_SILENCE_S:
            self._log.write(silence_s - MAX_HEARTBEAT_GAP_S, link_key=self._link_key)
