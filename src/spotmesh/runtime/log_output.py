"""Standard error that never blocks, so that a stalled log reader costs log lines and nothing else.

O_NONBLOCK cannot do this: the flag is shared with every process that has the same descriptor.
"""

import atexit
import contextlib
import fcntl
import io
import json
import os
import select
import stat
import sys
import threading
import time
from collections import deque
from collections.abc import Iterator
from functools import cache

STDERR_DESCRIPTOR = 2
MAX_QUEUED_BYTES = 4 << 20
"""About 15,000 lines of the request log."""
FLUSH_TIMEOUT_S = 2.0
CHILD_PIPE_BYTES = 1 << 20
"""What a child can write while this process is paused."""
MAX_CHILD_LINE_BYTES = 64 << 10


class LogQueue(io.TextIOBase):
    """A thread writes the queued lines to `descriptor`. Lines beyond max_bytes are dropped and counted."""

    def __init__(self, descriptor: int, max_bytes: int = MAX_QUEUED_BYTES) -> None:
        self._descriptor = descriptor
        self._max_bytes = max_bytes
        self._lines: deque[bytes] = deque()
        self._queued_bytes = 0
        """Includes the lines that are being written."""
        self._dropped_count = 0
        self._changed = threading.Condition()
        threading.Thread(target=self._write_lines, name="log writer", daemon=True).start()

    def fileno(self) -> int:
        return self._descriptor

    def write(self, text: str) -> int:
        self.add_line(str.encode(text, errors="backslashreplace"))
        return len(text)

    def add_line(self, line: bytes) -> None:
        with self._changed:
            if self._queued_bytes + len(line) > self._max_bytes:
                self._dropped_count += 1
            else:
                self._append_line(line)

    def wait_until_written(self, timeout_s: float = FLUSH_TIMEOUT_S) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._queued_bytes, timeout_s)

    def _append_line(self, line: bytes) -> None:
        self._lines.append(line)
        self._queued_bytes += len(line)
        self._changed.notify_all()

    def _write_lines(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._lines)
                batch = self._lines.popleft()
                # A pipe keeps a write of up to PIPE_BUF bytes whole among those of other processes.
                while self._lines and len(batch) + len(self._lines[0]) <= select.PIPE_BUF:
                    batch += self._lines.popleft()
            self._write_batch(batch)
            with self._changed:
                self._queued_bytes -= len(batch)
                if self._dropped_count and self._queued_bytes <= self._max_bytes // 2:
                    self._append_line(_format_drop_warning(self._dropped_count))
                    self._dropped_count = 0
                self._changed.notify_all()

    def _write_batch(self, batch: bytes) -> None:
        """Drop the batch if the reader is gone or the disk is full."""
        with contextlib.suppress(OSError):
            while batch:
                try:
                    batch = batch[os.write(self._descriptor, batch) :]
                except BlockingIOError:
                    select.select([], [self._descriptor], [])


def _format_drop_warning(dropped_count: int) -> bytes:
    fields = {
        "time": round(time.time(), 3),
        "level": "warning",
        "logger": __name__,
        "pid": os.getpid(),
        "message": f"{dropped_count} log lines were dropped, because standard error was not being read",
        "dropped_count": dropped_count,
    }
    return json.dumps(fields).encode() + b"\n"


@cache
def _get_log_queue() -> LogQueue:
    queue = LogQueue(STDERR_DESCRIPTOR)
    atexit.register(queue.wait_until_written)
    return queue


def replace_standard_error() -> None:
    """Queue tracebacks and warnings too: a process that blocks in its exit is never restarted."""
    sys.stderr = _get_log_queue()


def flush_logs() -> None:
    """Wait up to FLUSH_TIMEOUT_S. Call it before an exit that runs no atexit handler."""
    if isinstance(sys.stderr, LogQueue):
        sys.stderr.wait_until_written()


@contextlib.contextmanager
def open_child_output() -> Iterator[int]:
    """Yield the descriptor for the stdout and stderr of a child that is started inside the block."""
    # A file has no reader, and a child that writes to it directly does not depend on this process.
    if stat.S_ISREG(os.fstat(STDERR_DESCRIPTOR).st_mode):
        yield STDERR_DESCRIPTOR
        return
    read_descriptor, write_descriptor = os.pipe()
    with contextlib.suppress(PermissionError):  # The user's quota of pipe memory is used up.
        fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, CHILD_PIPE_BYTES)
    arguments = (read_descriptor, _get_log_queue())
    threading.Thread(target=_relay_lines, args=arguments, name="child log reader", daemon=True).start()
    try:
        yield write_descriptor
    finally:
        os.close(write_descriptor)


def _relay_lines(descriptor: int, queue: LogQueue) -> None:
    with open(descriptor, "rb") as pipe:
        while line := pipe.readline(MAX_CHILD_LINE_BYTES):
            queue.add_line(line)
