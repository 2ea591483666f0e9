"""A ring of usage records in shared memory, with one worker as its writer.

The worker never waits for a disk or another process. What it has written outlasts a SIGKILL of the whole
router, and so do its counts of open requests and dropped records (journal/decisions/usage-records.md).
"""

import fcntl
import hashlib
import mmap
import os
import secrets
import stat
import tempfile
from pathlib import Path

from spotmesh.config.base import ConfigError
from spotmesh.config.usage_records import UsageRecordsConfig

BUFFER_SUFFIX = ".buffer"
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
) = range(8)
"""The indexes of the header's 64-bit counters, which only grow. The collector writes the last two."""


def prepare_buffer_directory(config: UsageRecordsConfig, router_name: str) -> Path:
    """Return the private directory in which every run of this router keeps its buffers."""
    digest = hashlib.sha256(os.fsencode(config.output_directory)).hexdigest()[:12]
    directory = Path(config.buffer_directory, f"spotmesh-usage-{router_name}-{os.geteuid()}-{digest}")
    try:
        directory.mkdir(mode=0o700, exist_ok=True)
    except OSError as error:
        raise ConfigError(
            f"usage_records.buffer_directory: cannot create {directory}: {error.strerror}"
        ) from None
    status = directory.lstat()
    if status.st_uid != os.geteuid() or not stat.S_ISDIR(status.st_mode):
        raise ConfigError(f"usage_records.buffer_directory: {directory} is not a directory of this user")
    return directory


class UsageBuffer:
    def __init__(self, path: Path, descriptor: int, mmap_flags: int = 0) -> None:
        self.path = path
        self.worker_id = path.name.removesuffix(BUFFER_SUFFIX)
        self._descriptor = descriptor
        self._memory = mmap.mmap(descriptor, 0, mmap.MAP_SHARED | mmap_flags)
        self.counters = memoryview(self._memory)[:HEADER_BYTES].cast("q")
        self.capacity = len(self._memory) - HEADER_BYTES

    def append_line(self, line: bytes, max_size: int) -> bool:
        """Return False if the ring would then hold more than max_size bytes."""
        counters, capacity = self.counters, self.capacity
        offset = counters[WRITE_OFFSET]
        end_offset = offset + len(line)
        if end_offset - counters[READ_OFFSET] > max_size:
            return False
        index = offset % capacity
        if (wrapped_size := index + len(line) - capacity) > 0:
            self._memory[HEADER_BYTES : HEADER_BYTES + wrapped_size] = line[-wrapped_size:]
            line = line[:-wrapped_size]
        index += HEADER_BYTES
        self._memory[index : index + len(line)] = line
        counters[WRITE_OFFSET] = end_offset
        return True

    def read_lines(self) -> bytes:
        """The caller frees them by adding their size to READ_OFFSET."""
        offset = self.counters[READ_OFFSET]
        size = self.counters[WRITE_OFFSET] - offset
        lines = os.pread(self._descriptor, size, HEADER_BYTES + offset % self.capacity)
        return lines + os.pread(self._descriptor, size - len(lines), HEADER_BYTES)

    def has_writer(self) -> bool:
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        return False

    def close(self) -> None:
        self.counters.release()
        self._memory.close()
        os.close(self._descriptor)


def create_buffer(config: UsageRecordsConfig, router_name: str) -> UsageBuffer:
    """The file gets its name once it is locked and allocated. The lock ends with this process."""
    directory = prepare_buffer_directory(config, router_name)
    path = directory / f"{router_name}.{secrets.token_hex(6)}{BUFFER_SUFFIX}"
    descriptor, temporary_path = tempfile.mkstemp(dir=directory)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    try:
        # A later write to an unallocated page of a full file system would raise SIGBUS.
        os.posix_fallocate(descriptor, 0, HEADER_BYTES + config.buffer_bytes)
    except OSError as error:
        os.close(descriptor)
        os.unlink(temporary_path)
        raise ConfigError(
            f"usage_records: cannot allocate buffer_bytes in {config.buffer_directory}: {error.strerror}"
        ) from None
    os.rename(temporary_path, path)
    # A page fault in a virtual machine costs as much as ten records, and a page holds about ten.
    return UsageBuffer(path, descriptor, mmap.MAP_POPULATE)


def open_buffer(path: Path) -> UsageBuffer:
    return UsageBuffer(path, os.open(path, os.O_RDWR))
