"""Reads and summarizes the database of a stopped etcd member.

The file is a bbolt B+tree, whose pages have no checksums. Its bucket `key` maps each revision that has not
been compacted to a key and its value, so all members that applied a revision hold the same bytes for it.
"""

import functools
import mmap
import os
import struct
from collections.abc import Iterator
from pathlib import Path

import google_crc32c
from aetcd import rpc
from google.protobuf.message import DecodeError

from spotmesh.protocol.ledger_checksum import BATCH_KEY_PREFIX, has_wrong_checksum
from spotmesh.store.member.messages import DatabaseReport, LogPosition

DIGESTS_PER_SCALE = 8

_PAGE_HEADER = struct.Struct("<QHHI")
"""The page's ID, type, element count and number of further pages."""
_META = struct.Struct("<8xI4xQ24xQQ")
"""The page size, the root page's ID, the transaction ID and the FNV-1a hash of the preceding bytes."""
_BRANCH_ELEMENT = struct.Struct("<IIQ")
_LEAF_ELEMENT = struct.Struct("<4xIII")
_BUCKET_HEADER = struct.Struct("<Q8x")
_BRANCH_PAGE, _LEAF_PAGE = 1, 2
_REVISION_KEY_BYTES = 17
"""A deletion's key has one more byte."""


class DamagedDatabaseError(Exception):
    pass


def _compute_fnv_hash(data: bytes) -> int:
    return functools.reduce(
        lambda value, byte: (value ^ byte) * 0x100000001B3 % 2**64, data, 0xCBF29CE484222325
    )


class _BoltFile:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._file_bytes = os.fstat(descriptor).st_size
        self._page_bytes = mmap.PAGESIZE
        self._visited_page_ids: set[int] = set()
        root_ids = {}
        for page_id in range(2):
            meta = self._read_bytes(page_id * self._page_bytes + _PAGE_HEADER.size, _META.size)
            page_bytes, root_id, transaction_id, checksum = _META.unpack(meta)
            if checksum == _compute_fnv_hash(meta[:-8]):
                self._page_bytes, root_ids[transaction_id] = page_bytes, root_id
        if not root_ids:
            raise DamagedDatabaseError("it has no valid meta page")
        self._buckets = dict(self._iterate_tree(self._read_page(root_ids[max(root_ids)])))

    def iterate_bucket(self, name: bytes) -> Iterator[tuple[bytes, bytes]]:
        if value := self._buckets.get(name):
            (root_id,) = _BUCKET_HEADER.unpack_from(value)
            yield from self._iterate_tree(
                self._read_page(root_id) if root_id else value[_BUCKET_HEADER.size :]
            )

    def _read_bytes(self, offset: int, byte_count: int) -> bytes:
        if offset + byte_count > self._file_bytes:
            raise DamagedDatabaseError(
                f"it has {self._file_bytes} bytes, but refers to {offset + byte_count}"
            )
        return os.pread(self._descriptor, byte_count, offset)

    def _read_page(self, page_id: int) -> bytes:
        offset = page_id * self._page_bytes
        stored_id, _, _, overflow_count = _PAGE_HEADER.unpack(self._read_bytes(offset, _PAGE_HEADER.size))
        if stored_id != page_id or page_id in self._visited_page_ids:
            raise DamagedDatabaseError(f"page {page_id} has another ID or two parents")
        self._visited_page_ids.add(page_id)
        return self._read_bytes(offset, (1 + overflow_count) * self._page_bytes)

    def _iterate_tree(self, root_page: bytes) -> Iterator[tuple[bytes, bytes]]:
        min_key = b""
        for key, value in self._iterate_elements(root_page):
            if key < min_key:
                raise DamagedDatabaseError(f"key {key.hex()} is out of order")
            min_key = key if value is None else key + b"\0"
            if value is not None:
                yield key, value

    def _iterate_elements(self, page: bytes) -> Iterator[tuple[bytes, bytes | None]]:
        """Yield the subtree's keys in order. Those of branch pages have no value."""
        page_id, page_type, element_count, _ = _PAGE_HEADER.unpack_from(page)
        if page_type not in (_BRANCH_PAGE, _LEAF_PAGE):
            raise DamagedDatabaseError(f"page {page_id} has type {page_type}")
        for index in range(element_count):
            offset = _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
            if page_type == _BRANCH_PAGE:
                key_offset, key_bytes, child_id = _BRANCH_ELEMENT.unpack_from(page, offset)
                yield page[offset + key_offset : offset + key_offset + key_bytes], None
                yield from self._iterate_elements(self._read_page(child_id))
            else:
                key_offset, key_bytes, value_bytes = _LEAF_ELEMENT.unpack_from(page, offset)
                key_end = offset + key_offset + key_bytes
                yield page[offset + key_offset : key_end], page[key_end : key_end + value_bytes]


def read_database(path: Path) -> DatabaseReport | None:
    """Return None if etcd has not created the database yet. Raises DamagedDatabaseError."""
    try:
        with path.open("rb") as file:
            return _summarize_database(_BoltFile(file.fileno())) if path.stat().st_size else None
    except FileNotFoundError:
        return None
    except (OSError, struct.error, DecodeError) as error:
        raise DamagedDatabaseError(str(error)) from None


def _summarize_database(file: _BoltFile) -> DatabaseReport:
    numbers = {key: int.from_bytes(value[:8]) for key, value in file.iterate_bucket(b"meta")}
    compacted_revision = revision = max(
        numbers.get(b"scheduledCompactRev", 1), numbers.get(b"finishedCompactRev", 1)
    )
    checksums: dict[bytes, int] = {}
    damaged_keys: set[bytes] = set()
    digest, digests = 0, {revision: 0}
    for revision_key, value in file.iterate_bucket(b"key"):
        record = rpc.KeyValue.FromString(value)
        digest -= checksums.pop(record.key, 0)
        damaged_keys.discard(record.key)
        if len(revision_key) == _REVISION_KEY_BYTES:
            checksums[record.key] = google_crc32c.extend(google_crc32c.value(revision_key), value)
            digest += checksums[record.key]
            if record.key.startswith(BATCH_KEY_PREFIX.encode()) and has_wrong_checksum(record.value):
                damaged_keys.add(record.key)
        revision = max(compacted_revision, int.from_bytes(revision_key[:8]))
        digests[revision] = digest
    # The last multiples of each power of two: two members then share a revision close to the lower of theirs.
    reported_revisions = {compacted_revision} | {
        (revision >> shift) - step << shift
        for shift in range(revision.bit_length())
        for step in range(DIGESTS_PER_SCALE)
    }
    return DatabaseReport(
        LogPosition(numbers.get(b"term", 0), numbers.get(b"consistent_index", 0)),
        revision,
        {key: value for key, value in digests.items() if key in reported_revisions},
        has_wrong_checksum=bool(damaged_keys),
    )
