"""A ring of usage records in shared memory, with one worker as its writer.

The worker never waits for a disk or another process. What it has written outlasts a SIGKILL of the whole
router, and so do its counts of open requests and dropped records (journal/decisions/usage-records.md).
"""

import contextlib
import errno
import fcntl
import hashlib
import mmap
import os
import secrets
import stat
import struct
import tempfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.usage_records import UsageRecordsConfig
from spotmesh.protocol.usage import DroppedTotals, TokenUsage

BUFFER_SUFFIX = ".buffer"
DIRECTORY_SUFFIX = "-2"
"""A router of 0.4.0, which may still drain, would take the table of totals for a part of the ring."""
HEADER_BYTES = 128
(
    WRITE_OFFSET,
    STARTED_COUNT,
    ENDED_COUNT,
    DROPPED_COUNT,
    DROPPED_PROMPT_TOKENS,
    DROPPED_COMPLETION_TOKENS,
    READ_OFFSET,
    REPORTED_DROP_COUNT,
    INTERRUPTED_COUNT,
    TABLE_CAPACITY,
    TABLE_SIZE,
) = range(11)
"""The indexes of the header's 64-bit counters, which only grow.

The collector writes READ_OFFSET and REPORTED_DROP_COUNT. INTERRUPTED_COUNT is that of earlier writers. The
table of totals lies between the header and the ring. Buffers of 0.4.0 have none.
"""
TABLE_SHARE = 1 / 16
_ROW_HEAD = struct.Struct("5q")
"""The four counts of a DroppedTotals, and the size of its JSON, which follows with padding."""


def get_buffer_directory(config: UsageRecordsConfig, router_name: str) -> Path:
    """Services with routers of the same name can share a host, so the name includes the output_directory."""
    digest = hashlib.sha256(os.fsencode(config.output_directory)).hexdigest()[:12]
    name = f"spotmesh-usage-{router_name}-{os.geteuid()}-{digest}{DIRECTORY_SUFFIX}"
    return Path(config.buffer_directory, name)


def is_own_directory(directory: Path) -> bool:
    status = directory.lstat()
    return status.st_uid == os.geteuid() and stat.S_ISDIR(status.st_mode)


def _create_directory(directory: Path) -> None:
    directory.mkdir(mode=0o700, exist_ok=True)
    if not is_own_directory(directory):
        raise PermissionError(errno.EACCES, "it is not a directory of this user", str(directory))


def prepare_buffer_directory(config: UsageRecordsConfig, router_name: str) -> Path:
    """Return the private directory in which this router's workers create their buffers."""
    directory = get_buffer_directory(config, router_name)
    try:
        _create_directory(directory)
    except OSError as error:
        raise ConfigError(
            f"usage_records.buffer_directory: cannot create {directory}: {error.strerror}"
        ) from None
    return directory


class UsageBuffer:
    """The writer holds an exclusive lock on the file, which ends with its process."""

    def __init__(self, path: Path, descriptor: int, mmap_flags: int = 0) -> None:
        self.path = path
        self.worker_id = path.name.removesuffix(BUFFER_SUFFIX)
        self._descriptor = descriptor
        self._memory = mmap.mmap(descriptor, 0, mmap.MAP_SHARED | mmap_flags)
        self.counters = memoryview(self._memory)[:HEADER_BYTES].cast("q")
        self.size = len(self._memory)
        self._ring_start = HEADER_BYTES + self.counters[TABLE_CAPACITY]
        self.capacity = self.size - self._ring_start
        self._row_offsets: dict[DroppedTotals, int] = {}

    def append_line(self, line: bytes, max_size: int) -> bool:
        """Return False if the ring would then hold more than max_size bytes."""
        counters, capacity, start = self.counters, self.capacity, self._ring_start
        offset = counters[WRITE_OFFSET]
        end_offset = offset + len(line)
        if end_offset - counters[READ_OFFSET] > max_size:
            return False
        index = offset % capacity
        if (wrapped_size := index + len(line) - capacity) > 0:
            self._memory[start : start + wrapped_size] = line[-wrapped_size:]
            line = line[:-wrapped_size]
        index += start
        self._memory[index : index + len(line)] = line
        counters[WRITE_OFFSET] = end_offset
        return True

    def read_lines(self) -> bytes:
        """The caller frees them by advancing READ_OFFSET."""
        offset = self.counters[READ_OFFSET]
        size = self.counters[WRITE_OFFSET] - offset
        lines = os.pread(self._descriptor, size, self._ring_start + offset % self.capacity)
        return lines + os.pread(self._descriptor, size - len(lines), self._ring_start)

    def add_to_totals(self, group: DroppedTotals, usage: TokenUsage) -> None:
        """group has no counts. A new group is left out if the table is full."""
        if (offset := self._row_offsets.get(group)) is None:
            label = msgspec.json.encode(group)
            label += b" " * (-len(label) % 8)
            row, offset = (
                _ROW_HEAD.pack(0, 0, 0, 0, len(label)) + label,
                HEADER_BYTES + self.counters[TABLE_SIZE],
            )
            if offset + len(row) > self._ring_start:
                return
            self._memory[offset : offset + len(row)] = row
            self.counters[TABLE_SIZE] += len(row)
            self._row_offsets[group] = offset
        counts = zip(_ROW_HEAD.unpack_from(self._memory, offset), (1, *usage, 0), strict=True)
        self._memory[offset : offset + _ROW_HEAD.size] = _ROW_HEAD.pack(*map(sum, counts))

    def read_totals(self) -> list[DroppedTotals]:
        table, rows, offset = self._memory[HEADER_BYTES : HEADER_BYTES + self.counters[TABLE_SIZE]], [], 0
        while offset < len(table):
            requests, *counts, label_size = _ROW_HEAD.unpack_from(table, offset)
            offset += _ROW_HEAD.size + label_size
            group = msgspec.json.decode(table[offset - label_size : offset], type=DroppedTotals)
            rows.append(msgspec.structs.replace(group, requests=requests, **TokenUsage(*counts)._asdict()))
        return rows

    def count_interrupted_requests(self) -> int:
        """For a buffer without a writer."""
        counters = self.counters
        return counters[INTERRUPTED_COUNT] + counters[STARTED_COUNT] - counters[ENDED_COUNT]

    def try_lock(self, operation: int) -> bool:
        try:
            fcntl.flock(self._descriptor, operation | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    @contextlib.contextmanager
    def exclude_writers(self) -> Iterator[bool]:
        """Yield False if the buffer has a writer. Wait for no disk inside, since a worker may need it."""
        try:
            yield self.try_lock(fcntl.LOCK_SH)
        finally:
            fcntl.flock(self._descriptor, fcntl.LOCK_UN)

    def is_removed(self) -> bool:
        return os.fstat(self._descriptor).st_nlink == 0

    def restore_file(self) -> "UsageBuffer":
        """Return a copy of a removed buffer at the same path, with the writer's lock. Raise OSError."""
        self.path.parent.parent.mkdir(parents=True, exist_ok=True)
        _create_directory(self.path.parent)
        return _create_file(self.path, self.size, self._memory[:])

    def close(self) -> None:
        self.counters.release()
        self._memory.close()
        os.close(self._descriptor)


def _create_file(path: Path, size: int, content: bytes) -> UsageBuffer:
    """The file gets its name once it is locked and allocated."""
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        # A later write to an unallocated page of a full file system would raise SIGBUS.
        os.posix_fallocate(descriptor, 0, size)
        with open(descriptor, "wb", closefd=False) as file:
            file.write(content)
        os.rename(temporary_path, path)
    except OSError:
        os.close(descriptor)
        Path(temporary_path).unlink(missing_ok=True)
        raise
    # A page fault in a virtual machine costs as much as ten records, and a page holds about ten.
    return UsageBuffer(path, descriptor, mmap.MAP_POPULATE)


def _adopt_buffer(directory: Path) -> UsageBuffer | None:
    """Become the writer of a buffer whose records still wait for the disk."""
    for path in directory.glob(f"*{BUFFER_SUFFIX}"):
        with contextlib.suppress(FileNotFoundError):
            buffer = open_buffer(path)
            if buffer.try_lock(fcntl.LOCK_EX) and not buffer.is_removed():
                counters = buffer.counters
                counters[INTERRUPTED_COUNT] = buffer.count_interrupted_requests()
                counters[ENDED_COUNT] = counters[STARTED_COUNT]
                return buffer
            buffer.close()
    return None


def create_buffer(config: UsageRecordsConfig, router_name: str) -> UsageBuffer:
    """Without room for a new buffer, continue that of a worker which has ended."""
    directory = prepare_buffer_directory(config, router_name)
    path = directory / f"{router_name}.{secrets.token_hex(6)}{BUFFER_SUFFIX}"
    header = memoryview(bytearray(HEADER_BYTES)).cast("q")
    header[TABLE_CAPACITY] = int(config.buffer_bytes * TABLE_SHARE)
    try:
        return _create_file(path, config.buffer_bytes, header.tobytes())
    except OSError as error:
        if buffer := _adopt_buffer(directory):
            return buffer
        raise ConfigError(
            f"usage_records: cannot allocate buffer_bytes in {config.buffer_directory}: {error.strerror}"
        ) from None


def open_buffer(path: Path) -> UsageBuffer:
    return UsageBuffer(path, os.open(path, os.O_RDWR))
