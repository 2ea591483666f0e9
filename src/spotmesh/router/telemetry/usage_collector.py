"""Moves usage records from the workers' buffers to the output files, in a thread of the supervisor."""

import contextlib
import fcntl
import logging
import os
import shutil
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.usage_records import UsageRecordsConfig
from spotmesh.protocol.usage import WorkerLosses
from spotmesh.router.telemetry import usage_buffer as ring

COLLECTION_INTERVAL_S = 0.5
FINAL_COLLECTION_TIMEOUT_S = 5.0
"""What a stalled disk does not take by then stays in the buffers, for this router's next run."""
MAX_WRITE_DURATION_S = 10.0

logger = logging.getLogger(__name__)


def append_lines(path: Path, lines: bytes) -> None:
    """Append all of lines durably, or raise OSError and leave the file as it was."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "a+b", buffering=0) as file:
        size = file.seek(0, os.SEEK_END)
        # A power loss can cut the last line, which must not damage the next one.
        is_cut = size and os.pread(file.fileno(), 1, size - 1) != b"\n"
        remainder = memoryview(b"\n" + lines if is_cut else lines)
        try:
            while remainder:
                remainder = remainder[file.write(remainder) :]
            os.fdatasync(file.fileno())
        except OSError:
            file.truncate(size)
            raise


class UsageCollector:
    def __init__(self, config: UsageRecordsConfig, router_name: str) -> None:
        self.written_count = 0
        self._config = config
        self._router_name = router_name
        self._directory = ring.prepare_buffer_directory(config, router_name)
        self._lost_counts: dict[str, int] = {}
        """By worker."""
        self._write_error: str | None = None
        self._collected_at = time.monotonic()

    @property
    def lost_count(self) -> int:
        return sum(self._lost_counts.copy().values())

    def get_error(self) -> str | None:
        is_stalled = time.monotonic() - self._collected_at > MAX_WRITE_DURATION_S
        cause = "the disk does not respond" if is_stalled else self._write_error
        return cause and f"cannot write usage records to {self._config.output_directory}: {cause}"

    @contextlib.contextmanager
    def run_in_thread(self, worker_count: int) -> Iterator[None]:
        """Raise ConfigError if the workers could not allocate their buffers."""
        stopped = threading.Event()
        thread = threading.Thread(target=self._collect_until, args=[stopped], name="usage", daemon=True)
        # The first collection frees the buffers of a run that was killed.
        stale_size = len(list(self._directory.iterdir())) * self._config.buffer_bytes
        if shutil.disk_usage(self._directory).free + stale_size < worker_count * self._config.buffer_bytes:
            raise ConfigError(
                f"usage_records: {self._config.buffer_directory} has no room for {worker_count} buffers of "
                f"{self._config.buffer_bytes} bytes; enlarge it, or lower buffer_bytes"
            )
        thread.start()
        try:
            yield
        finally:
            stopped.set()
            thread.join(FINAL_COLLECTION_TIMEOUT_S)

    def collect_records(self) -> None:
        """The buffers include those of an earlier run, and of a copy of this router that still drains."""
        write_error = None
        with contextlib.ExitStack() as stack:
            lock = os.open(self._directory, os.O_RDONLY)
            stack.callback(os.close, lock)
            fcntl.flock(lock, fcntl.LOCK_EX)
            for path in sorted(self._directory.glob(f"*{ring.BUFFER_SUFFIX}")):
                try:
                    self._collect_buffer(stack.enter_context(contextlib.closing(ring.open_buffer(path))))
                except OSError as error:
                    write_error = error.strerror
        self._set_write_error(write_error)

    def _collect_until(self, stopped: threading.Event) -> None:
        is_last = False
        while not is_last:
            is_last = stopped.is_set()
            try:
                self.collect_records()
            except OSError as error:
                self._set_write_error(f"{error.filename}: {error.strerror}")
            stopped.wait(COLLECTION_INTERVAL_S)

    def _set_write_error(self, error: str | None) -> None:
        previous_error, self._write_error, self._collected_at = self._write_error, error, time.monotonic()
        if error and error != previous_error:
            logger.error("%s", self.get_error())

    def _collect_buffer(self, buffer: ring.UsageBuffer) -> None:
        """A kill between the append and the update of READ_OFFSET repeats lines, and loses none."""
        has_ended, counters = not buffer.has_writer(), buffer.counters
        losses = WorkerLosses(
            round(time.time(), 3),
            buffer.worker_id,
            has_ended,
            counters[ring.STARTED_COUNT] - counters[ring.ENDED_COUNT] if has_ended else 0,
            counters[ring.DROPPED_COUNT],
            counters[ring.DROPPED_PROMPT_TOKENS],
            counters[ring.DROPPED_COMPLETION_TOKENS],
        )
        if lost_count := losses.interrupted_count + losses.dropped_count:
            self._lost_counts[buffer.worker_id] = lost_count
        has_new_losses = has_ended or losses.dropped_count > counters[ring.REPORTED_DROP_COUNT]
        lines = buffer.read_lines()
        if not (lines or has_new_losses):
            return
        name = f"{time.strftime('%Y-%m-%d', time.gmtime())}.{self._router_name}.jsonl"
        loss_line = msgspec.json.encode(losses) + b"\n" if has_new_losses else b""
        append_lines(Path(self._config.output_directory, name), lines + loss_line)
        counters[ring.READ_OFFSET] += len(lines)
        counters[ring.REPORTED_DROP_COUNT] = losses.dropped_count
        self.written_count += lines.count(b"\n")
        if has_new_losses and lost_count:
            logger.error("worker %s has lost %d usage records", buffer.worker_id, lost_count)
        if has_ended:
            buffer.path.unlink()
