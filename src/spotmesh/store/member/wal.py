"""Reads and extends the write-ahead log of a stopped etcd member.

A log is a sequence of segment files. A frame is a 64-bit length and a protobuf record, padded to 8 bytes.
Each record's CRC-32C continues that of the record before it.
"""

import bisect
import itertools
import os
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

import google_crc32c
from google.protobuf import descriptor_pb2, message_factory
from google.protobuf.message import DecodeError

from spotmesh.store.member.messages import LogEntry, LogPosition

METADATA_RECORD, ENTRY_RECORD, STATE_RECORD, CRC_RECORD, SNAPSHOT_RECORD = range(1, 6)
NORMAL_ENTRY, CONF_CHANGE_ENTRY = range(2)
ADD_NODE, REMOVE_NODE, UPDATE_NODE = range(3)

MAX_READ_BYTES = 8 << 20

_FIRST_SEGMENT_NAME = f"{0:016x}-{0:016x}.wal"
_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_MASK = (1 << 56) - 1


def _define_message(name: str, **field_numbers: int) -> Any:
    """Return a protobuf class whose field `data` holds bytes and whose other fields hold integers."""
    file = descriptor_pb2.FileDescriptorProto(name=name)
    message = file.message_type.add(name=name)
    for field_name, number in field_numbers.items():
        field = message.field.add(name=field_name, number=number)
        field.type = field.TYPE_BYTES if field_name == "data" else field.TYPE_UINT64
    return message_factory.GetMessages([file])[name]


Record = _define_message("Record", type=1, crc=2, data=3)
Metadata = _define_message("Metadata", member_id=1, cluster_id=2)
Entry = _define_message("Entry", type=1, term=2, index=3, data=4)
HardState = _define_message("HardState", term=1, vote=2, commit=3)
Snapshot = _define_message("Snapshot", index=1, term=2)
ConfChange = _define_message("ConfChange", request_id=1, type=2, member_id=3, data=4)
AlarmCommand = _define_message("AlarmCommand", request_id=1, data=10)


class DamagedLogError(Exception):
    pass


@dataclass(frozen=True)
class Log:
    member_id: int
    cluster_id: int
    position: LogPosition
    is_member_removed: bool
    """The log contains the removal of its own member, so etcd cannot start from it."""
    last_segment: Path
    end_offset: int
    end_crc: int


@dataclass
class _Segment:
    metadata: Any = None
    commit_index: int = 0
    last_entry: LogPosition | None = None
    last_snapshots: tuple[LogPosition, ...] = ()
    removal_index: int | None = None
    end_offset: int = 0
    end_crc: int = 0


def _iterate_records(path: Path) -> Iterator[tuple[Any, int]]:
    """Yield each record and its end offset, up to the preallocated zeros or the first damaged frame."""
    with path.open("rb") as file:
        yield from _iterate_frames(file, os.fstat(file.fileno()).st_size, 0)


def _iterate_frames(file: BinaryIO, file_size: int, start_offset: int) -> Iterator[tuple[Any, int]]:
    """Inside a file, the first frame only supplies the CRC that the next one continues."""
    offset, crc = file.seek(start_offset), None if start_offset else 0
    while length := int.from_bytes(file.read(_FRAME_HEADER.size), "little") & _LENGTH_MASK:
        padded_length = length + -length % 8
        offset += _FRAME_HEADER.size + padded_length
        if offset > file_size:
            return
        try:
            record = Record.FromString(file.read(padded_length)[:length])
        except DecodeError:
            return
        if record.crc >> 32 or not METADATA_RECORD <= record.type <= SNAPSHOT_RECORD:
            return
        if crc is not None:
            if record.type != CRC_RECORD and record.crc != google_crc32c.extend(crc, record.data):
                return
            yield record, offset
        crc = record.crc


def _read_segment(path: Path) -> _Segment:
    segment = _Segment()
    for record, end_offset in _iterate_records(path):
        segment.end_offset, segment.end_crc = end_offset, record.crc
        if record.type == METADATA_RECORD:
            segment.metadata = Metadata.FromString(record.data)
        elif record.type == STATE_RECORD:
            segment.commit_index = HardState.FromString(record.data).commit
        elif record.type == SNAPSHOT_RECORD:
            snapshot = Snapshot.FromString(record.data)
            segment.last_snapshots = (
                *segment.last_snapshots[-1:],
                LogPosition(snapshot.term, snapshot.index),
            )
        elif record.type == ENTRY_RECORD and segment.metadata:
            # An entry replaces all earlier entries with the same or a higher index.
            entry = Entry.FromString(record.data)
            segment.last_entry = LogPosition(entry.term, entry.index)
            if segment.removal_index is not None and entry.index <= segment.removal_index:
                segment.removal_index = None
            if entry.type == CONF_CHANGE_ENTRY:
                change = ConfChange.FromString(entry.data)
                if (change.type, change.member_id) == (REMOVE_NODE, segment.metadata.member_id):
                    segment.removal_index = entry.index
    if segment.metadata is None:
        raise DamagedLogError(f"{path} has no valid header")
    return segment


def read_log(directory: Path) -> Log:
    """Describe the log's valid prefix. A damaged record ends the log, as if the disk were older."""
    paths = sorted(directory.glob("*.wal"), reverse=True)
    if not paths:
        raise DamagedLogError(f"{directory} has no segment")
    segments = []
    for path in paths:
        try:
            segments.append(_read_segment(path))
        except DecodeError:
            raise DamagedLogError(f"{path} has a record of the wrong type") from None
        if segments[-1].last_entry is not None:
            break
    last = segments[0]
    # etcd ignores a snapshot whose commit index it did not record before a crash.
    positions = [
        snapshot
        for segment in segments
        for snapshot in segment.last_snapshots
        if snapshot.index <= last.commit_index
    ]
    return Log(
        last.metadata.member_id,
        last.metadata.cluster_id,
        max([*positions, segments[-1].last_entry or LogPosition(0, 0)]),
        segments[-1].removal_index is not None,
        paths[0],
        last.end_offset,
        last.end_crc,
    )


def read_entries(log: Log, position: LogPosition) -> list[LogEntry]:
    """Return about MAX_READ_BYTES of the entries that follow position, or none if the log lacks position."""
    paths = sorted(log.last_segment.parent.glob("*.wal"))
    start = bisect.bisect_right(paths, position.index, key=lambda path: int(path.stem[-16:], 16))
    entries: list[LogEntry] = []
    has_position, crc = False, 0
    for record, _ in itertools.chain.from_iterable(map(_iterate_records, paths[max(0, start - 1) :])):
        if record.type == CRC_RECORD and record.crc != crc:  # The previous segment is damaged.
            has_position = False
        elif record.type == SNAPSHOT_RECORD:
            snapshot = Snapshot.FromString(record.data)
            has_position |= LogPosition(snapshot.term, snapshot.index) == position
        elif record.type == ENTRY_RECORD:
            entry = Entry.FromString(record.data)
            offset = entry.index - position.index - 1
            if offset < 0:
                entries, has_position = [], LogPosition(entry.term, entry.index) == position
            elif offset <= len(entries):
                entries[offset:] = [LogEntry(LogPosition(entry.term, entry.index), _get_portable_data(entry))]
        crc = record.crc
    end_offsets = list(itertools.accumulate(len(entry.data) for entry in entries))
    return entries[: bisect.bisect_left(end_offsets, MAX_READ_BYTES) + 1] if has_position else []


def salvage_entries(log: Log, first_index: int) -> list[bytes]:
    """Return the data of the consecutive entries from first_index on that lie beyond the log's damage."""
    values: list[bytes] = []
    with log.last_segment.open("rb") as file:
        offset, end_offset, file_size = log.end_offset, len(file.read().rstrip(b"\0")), file.tell()
        while offset < end_offset:
            records, offset = _iterate_frames(file, file_size, offset), offset + _FRAME_HEADER.size
            for record, record_end_offset in records:
                offset = record_end_offset
                if record.type == ENTRY_RECORD:
                    entry = Entry.FromString(record.data)
                    if entry.index <= first_index + len(values):
                        del values[max(0, entry.index - first_index) :]
                        values += [_get_portable_data(entry)] if entry.index >= first_index else []
    return values


def _get_portable_data(entry: Any) -> bytes:
    """A membership change becomes an empty entry, because a seed replaces the membership anyway."""
    return bytes(entry.data) if entry.type == NORMAL_ENTRY else b""


def _write_records(path: Path, offset: int, crc: int, records: Iterable[tuple[int, Any]]) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        # The truncation is durable first, so that no old frame can follow the new ones after a power loss.
        file.truncate(offset)
        os.fsync(file)
        file.seek(offset)
        for record_type, message in records:
            data = b"" if message is None else message.SerializeToString()
            crc = google_crc32c.extend(crc, data)
            frame = Record(type=record_type, crc=crc, data=data).SerializeToString()
            padding = -len(frame) % 8
            header = len(frame) | ((0x80 | padding) << 56 if padding else 0)
            file.write(_FRAME_HEADER.pack(header) + frame + bytes(padding))
        file.flush()
        os.fsync(file)


def create_log(directory: Path, member_id: int, cluster_id: int) -> None:
    """Write a log that has an identity and no entries."""
    records = [
        (CRC_RECORD, None),
        (METADATA_RECORD, Metadata(member_id=member_id, cluster_id=cluster_id)),
        (SNAPSHOT_RECORD, Snapshot(index=0, term=0)),
    ]
    _write_records(directory / _FIRST_SEGMENT_NAME, 0, 0, records)


def append_entries(log: Log, entries: Iterable[LogEntry], snapshot: LogPosition | None = None) -> Log:
    """Append uncommitted entries, which follow snapshot if it is given. Return the extended log."""
    records = [(SNAPSHOT_RECORD, Snapshot(index=snapshot.index, term=snapshot.term))] if snapshot else []
    for item in entries:
        entry = Entry(type=NORMAL_ENTRY, term=item.position.term, index=item.position.index, data=item.data)
        records.append((ENTRY_RECORD, entry))
    _write_records(log.last_segment, log.end_offset, log.end_crc, records)
    return read_log(log.last_segment.parent)


def commit_entries(log: Log, term: int, entries: Iterable[tuple[int, Any]]) -> None:
    """Append entries, given as (type, message), in a new term, and record the whole log as committed."""
    index = log.position.index
    records = []
    for entry_type, message in entries:
        index += 1
        entry = Entry(type=entry_type, term=term, index=index, data=message.SerializeToString())
        records.append((ENTRY_RECORD, entry))
    records.append((STATE_RECORD, HardState(term=term, vote=0, commit=index)))
    _write_records(log.last_segment, log.end_offset, log.end_crc, records)
