"""Keeps each server's checkpoint in the host's shared memory, for a store on SQLite.

All servers of such a store run on one host. Its shared memory outlives their processes, and is in no backup
of a disk. A server writes its checkpoint there before it sends a verdict. So a log that contains the
checkpoints of all servers has lost no commit. A reboot erases them.
"""

import hashlib
import logging
import os
import struct
import zlib
from pathlib import Path

import msgspec

from spotmesh.config.ledger import LedgerShardConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.protocol.ledger import Checkpoint

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")

_FIELDS = struct.Struct("<3Q")
_SLOT = struct.Struct(f"<{_FIELDS.size}sI")
"""The fields and their CRC-32, which fails for an unwritten slot and for a read during a write."""

logger = logging.getLogger(__name__)


def _open_private_file(path: Path, size: int) -> int:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        if os.fstat(descriptor).st_uid != os.geteuid():
            raise PermissionError(f"{path} belongs to another user")
        os.posix_fallocate(descriptor, 0, size)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


class HostCheckpoints:
    """One slot for each of shard.servers. On etcd, or without shared memory, every slot is empty."""

    def __init__(self, shard: LedgerShardConfig, name: str, cluster_token: bytes) -> None:
        self._server_count = len(shard.servers)
        self._size = self._server_count * _SLOT.size
        self._offset = sorted(shard.servers).index(name) * _SLOT.size
        self._descriptor: int | None = None
        if isinstance(shard.store, SqliteConfig):
            database_file = os.fsencode(os.path.realpath(shard.store.database_file))
            digest = hashlib.sha256(cluster_token + b"\0" + database_file).hexdigest()[:32]
            try:
                self._descriptor = _open_private_file(
                    SHARED_MEMORY_DIRECTORY / f"spotmesh-ledger-{digest}", self._size
                )
            except OSError as error:
                logger.warning(
                    "a restart will need every router to show that the store is current: %s", error
                )

    def read_checkpoints(self) -> list[Checkpoint]:
        """Return those of the slots that are not empty."""
        if self._descriptor is None:
            return []
        slots = _SLOT.iter_unpack(os.pread(self._descriptor, self._size, 0))
        return [Checkpoint(*_FIELDS.unpack(fields)) for fields, crc in slots if zlib.crc32(fields) == crc]

    def read_if_complete(self) -> list[Checkpoint]:
        """Return the checkpoints of all servers, or none."""
        checkpoints = self.read_checkpoints()
        return checkpoints if len(checkpoints) == self._server_count else []

    def write_checkpoint(self, checkpoint: Checkpoint) -> None:
        if self._descriptor is not None:
            fields = _FIELDS.pack(*msgspec.structs.astuple(checkpoint))
            os.pwrite(self._descriptor, _SLOT.pack(fields, zlib.crc32(fields)), self._offset)

    def clear_slots(self) -> None:
        if self._descriptor is not None:
            os.pwrite(self._descriptor, bytes(self._size), 0)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
