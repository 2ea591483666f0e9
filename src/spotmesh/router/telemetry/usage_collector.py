"""Moves usage records from the workers' buffers to the output files, in a thread of the supervisor."""

import contextlib
import fcntl
import glob
import logging
import mmap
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
OTHER_SHARED_BYTES = 64 << 10
"""The workers share some more memory, which may be on the buffers' file system."""
SERVICE_FILE = "service"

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
    """It keeps each buffer open, so that the removal of its file loses nothing."""

    def __init__(self, config: UsageRecordsConfig, router_name: str, service_id: str = "") -> None:
        """service_id marks the buffers, so that a later run finds them after a change of output_directory."""
        self._service_id = service_id
        self._buffers: dict[Path, ring.UsageBuffer] = {}
        self._foreign_paths: set[Path] = set()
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
        self._check_room(worker_count)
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
            for directory in self._list_directories():
                with contextlib.suppress(FileNotFoundError):
                    stack.callback(os.close, lock := os.open(directory, os.O_RDONLY))
                    fcntl.flock(lock, fcntl.LOCK_EX)
                    self._open_buffers(directory)
            for buffer in list(self._buffers.values()):
                try:
                    self._collect_buffer(buffer)
                except OSError as error:
                    write_error = error.strerror
                    self._restore_file(buffer)
        self._set_write_error(write_error)

    def _check_room(self, worker_count: int) -> None:
        """The workers take over the buffers of a run that has ended, or their room."""
        free_size = shutil.disk_usage(self._directory).free
        for directory in self._list_directories():
            self._open_buffers(directory)
        for buffer in self._buffers.values():
            with buffer.exclude_writers() as has_ended:
                free_size += has_ended * buffer.size
        buffer_size = self._config.buffer_bytes + -self._config.buffer_bytes % mmap.PAGESIZE
        if free_size < worker_count * buffer_size + OTHER_SHARED_BYTES:
            raise ConfigError(
                f"usage_records: {self._config.buffer_directory} has no room for {worker_count} buffers of "
                f"{self._config.buffer_bytes} bytes; enlarge it, or lower buffer_bytes"
            )

    def _list_directories(self) -> list[Path]:
        """Return this router's, also those of 0.4.0 and of other output directories, in locking order."""
        own_names = self._directory.name, self._directory.name.removesuffix(ring.DIRECTORY_SUFFIX)
        pattern = f"spotmesh-usage-{glob.escape(self._router_name)}-{os.geteuid()}-*"
        # A full file system or a removal must not keep the records of the other directories from the disk.
        with contextlib.suppress(OSError):
            if self._service_id and self._read_service_id(self._directory) != self._service_id:
                (self._directory / SERVICE_FILE).write_text(self._service_id)
        directories = []
        for directory in sorted(self._directory.parent.glob(pattern)):
            with contextlib.suppress(FileNotFoundError):
                if not ring.is_own_directory(directory):
                    continue
                service_id = self._read_service_id(directory)
                if directory.name in own_names or (service_id and service_id == self._service_id):
                    directories.append(directory)
                elif not service_id:
                    self._report_foreign_buffers(directory)
        return directories

    def _read_service_id(self, directory: Path) -> str:
        try:
            return (directory / SERVICE_FILE).read_text()
        except FileNotFoundError:
            return ""

    def _report_foreign_buffers(self, directory: Path) -> None:
        """0.4.0 did not mark its buffers, so they may be another service's."""
        for path in set(directory.glob(f"*{ring.BUFFER_SUFFIX}")) - self._foreign_paths:
            self._foreign_paths.add(path)
            with contextlib.closing(ring.open_buffer(path)) as buffer, buffer.exclude_writers() as has_ended:
                if has_ended and buffer.read_lines():
                    message = (
                        "%s has usage records for another output_directory; to collect them, move it to %s"
                    )
                    logger.error(message, path, self._directory)

    def _open_buffers(self, directory: Path) -> None:
        """A buffer with another output_directory is its own router's for as long as it has a writer."""
        is_own = self._directory.name.startswith(directory.name)
        for path in sorted(directory.glob(f"*{ring.BUFFER_SUFFIX}")):
            if (earlier := self._buffers.get(path)) and not earlier.is_removed():
                continue
            buffer = ring.open_buffer(path)
            with buffer.exclude_writers() as has_ended:
                pass
            if earlier:
                self._buffers.pop(path).close()
            if is_own or has_ended:
                self._buffers[path] = buffer
            else:
                buffer.close()

    def _restore_file(self, buffer: ring.UsageBuffer) -> None:
        """Keep a removed buffer for the next run. A writer does that itself."""
        with buffer.exclude_writers() as has_ended, contextlib.suppress(OSError):
            if has_ended and buffer.is_removed() and not buffer.path.exists():
                buffer.restore_file().close()

    def _collect_until(self, stopped: threading.Event) -> None:
        is_last = False
        while not is_last:
            is_last = stopped.is_set()
            try:
                self.collect_records()
            except OSError as error:
                self._set_write_error(f"{error.filename}: {error.strerror}")
            except Exception as error:
                self._set_write_error(repr(error))
            stopped.wait(COLLECTION_INTERVAL_S)
        while self._buffers:
            self._buffers.popitem()[1].close()

    def _set_write_error(self, error: str | None) -> None:
        previous_error, self._write_error, self._collected_at = self._write_error, error, time.monotonic()
        if error and error != previous_error:
            logger.error("%s", self.get_error())

    def _collect_buffer(self, buffer: ring.UsageBuffer) -> None:
        """A kill between the append and the update of READ_OFFSET repeats lines, and loses none."""
        counters = buffer.counters
        with buffer.exclude_writers() as has_ended:
            losses = WorkerLosses(
                round(time.time(), 3),
                buffer.worker_id,
                has_ended,
                buffer.count_interrupted_requests() if has_ended else counters[ring.INTERRUPTED_COUNT],
                counters[ring.DROPPED_COUNT],
                counters[ring.DROPPED_PROMPT_TOKENS],
                counters[ring.DROPPED_COMPLETION_TOKENS],
            )
        if has_ended and buffer.is_removed() and buffer.path.exists():
            # The writer has just moved to a restored file.
            return
        if lost_count := losses.interrupted_count + losses.dropped_count:
            self._lost_counts[buffer.worker_id] = lost_count
        has_new_losses = has_ended or losses.dropped_count > counters[ring.REPORTED_DROP_COUNT]
        read_offset, lines = counters[ring.READ_OFFSET], buffer.read_lines()
        if not (lines or has_new_losses):
            return
        name = f"{time.strftime('%Y-%m-%d', time.gmtime())}.{self._router_name}.jsonl"
        losses.dropped_totals = buffer.read_totals() if has_new_losses else []
        loss_line = msgspec.json.encode(losses) + b"\n" if has_new_losses else b""
        append_lines(Path(self._config.output_directory, name), lines + loss_line)
        counters[ring.READ_OFFSET] = max(counters[ring.READ_OFFSET], read_offset + len(lines))
        counters[ring.REPORTED_DROP_COUNT] = losses.dropped_count
        self.written_count += lines.count(b"\n")
        if has_new_losses and lost_count:
            logger.error("worker %s has lost %d usage records", buffer.worker_id, lost_count)
        if has_ended:
            self._remove_buffer(buffer)

    def _remove_buffer(self, buffer: ring.UsageBuffer) -> None:
        """A worker may have adopted it during the write."""
        with buffer.exclude_writers() as has_ended:
            if not has_ended or buffer.read_lines():
                return
            buffer.path.unlink(missing_ok=True)
        self._buffers.pop(buffer.path).close()
