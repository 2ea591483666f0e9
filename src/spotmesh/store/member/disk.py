"""A member's data directory. All calls block.

    generation-N    N is the highest generation that the member promised or joined; the file is empty, or
                    holds DiskReport.source_name
    original        an empty file, from the store's first start until this member first votes
    etcd-ID/        etcd's own data directory for one member ID, with an empty file recovery-INDEX-ID
                    for each of DiskReport.recovery_ids

The directory of the previous ID stays until the new ID is a voter, so a rejoin never reduces the number
of disks that hold an entry.
"""

import contextlib
import fcntl
import fnmatch
import logging
import os
import secrets
import shutil
import tempfile
from collections.abc import Sequence
from pathlib import Path

import msgspec
from aetcd import rpc
from msgspec.structs import replace

from spotmesh.store.etcd_endpoint import GATE_ALARM_ID
from spotmesh.store.member import wal
from spotmesh.store.member.database import DamagedDatabaseError, read_database
from spotmesh.store.member.messages import DiskReport, Invitation, LogEntry, LogPosition, get_first_term
from spotmesh.store.member.process import SNAPSHOT_ENTRY_COUNT

logger = logging.getLogger(__name__)

_ID_PATTERN = "[0-9a-f]" * 16
_ETCD_DIRECTORY_PATTERN = f"etcd-{_ID_PATTERN}"


def _sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _save_recovery_ids(directory: Path, recovery_ids: Sequence[int]) -> None:
    for index, recovery_id in enumerate(recovery_ids):
        (directory / f"recovery-{index:08x}-{recovery_id:016x}").touch()
    _sync_directory(directory)


class DataDirectory:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._temporary_path = path / "temporary"
        self._original_path = path / "original"
        self._best_log: wal.Log | None = None
        self._applied_index = 0
        self._read_files: set[tuple[Path, int]] = set()
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        _sync_directory(path.parent)
        self._read_stat = path.stat()
        self.lock_descriptor = os.open(path, os.O_RDONLY)
        """etcd inherits it, so the lock is free only once both processes have exited."""
        self._last_log_descriptor = os.dup(self.lock_descriptor)

    def try_lock(self) -> bool:
        try:
            fcntl.flock(self.lock_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def close(self) -> None:
        os.close(self.lock_descriptor)
        os.close(self._last_log_descriptor)

    def get_etcd_directory(self, member_id: int) -> Path:
        return self._path / f"etcd-{member_id:016x}"

    def read_report(self) -> DiskReport:
        """Read the logs, while etcd is stopped. The prepare_* methods use the result."""
        with contextlib.suppress(OSError):
            self._read_stat = self._path.stat()
        self._read_files = self._list_etcd_files()
        logs = []
        is_damaged = False
        for directory in self._path.glob(_ETCD_DIRECTORY_PATTERN):
            try:
                candidate = wal.read_log(directory / "member/wal")
                if directory != self.get_etcd_directory(candidate.member_id):
                    raise wal.DamagedLogError(f"{directory} holds member {candidate.member_id:x}")
                logs.append(candidate)
            except (wal.DamagedLogError, OSError) as error:
                logger.warning("ignoring a damaged log: %s", error)
                is_damaged = True
        usable_logs = [log for log in logs if log.position.index and not log.is_member_removed]
        log = self._best_log = max(usable_logs, key=lambda log: log.position, default=None)
        generation = self._read_generation()
        generation_path = self._path / f"generation-{generation}"
        report = DiskReport(
            generation,
            is_original=self._original_path.exists(),
            write_error=self.find_write_error(),
            source_name=generation_path.read_text(errors="replace") or None if generation else None,
        )
        self._applied_index = 0
        if log is None:
            is_damaged |= any(log.is_member_removed for log in logs)
            return replace(report, is_damaged=is_damaged, is_detached=self._has_detached_logs())
        self._remember_directory()
        recovery_ids = self.read_recovery_ids(log.member_id)
        report = replace(report, cluster_id=log.cluster_id, position=log.position, recovery_ids=recovery_ids)
        try:
            database = read_database(self.get_etcd_directory(log.member_id) / "member/snap/db")
        except DamagedDatabaseError as error:
            return replace(report, is_damaged=True, database_error=str(error))
        if database and database.position.index > log.position.index:
            self._applied_index = database.position.index
            position = LogPosition(max(log.position.term, database.position.term), database.position.index)
            report = replace(report, position=position, log_position=log.position, is_damaged=True)
        return replace(report, database=database)

    def has_unread_files(self) -> bool:
        """Return whether data has appeared since read_report(), as after a late mount.

        Files that have vanished do not count: their volume may return.
        """
        return not self._list_etcd_files() <= self._read_files

    def is_replaced(self) -> bool:
        """May run beside etcd. Return whether the path no longer names the directory of read_report()."""
        try:
            return not os.path.samestat(self._path.stat(), self._read_stat)
        except OSError:
            return True

    def _remember_directory(self) -> None:
        with contextlib.suppress(OSError):
            previous, self._last_log_descriptor = self._last_log_descriptor, os.open(self._path, os.O_RDONLY)
            os.close(previous)

    def _has_detached_logs(self) -> bool:
        try:
            return any(
                fnmatch.filter(os.listdir(descriptor), _ETCD_DIRECTORY_PATTERN)
                for descriptor in (self.lock_descriptor, self._last_log_descriptor)
                if self.is_replaced() or not os.path.samestat(os.fstat(descriptor), self._read_stat)
            )
        except OSError:
            return True

    def _list_etcd_files(self) -> set[tuple[Path, int]]:
        files = set()
        with contextlib.suppress(OSError):
            for path in self._path.glob(f"{_ETCD_DIRECTORY_PATTERN}/member/*/*"):
                with contextlib.suppress(OSError):
                    files.add((path, path.stat().st_size))
        return files

    def find_write_error(self) -> str | None:
        try:
            with tempfile.TemporaryFile(buffering=0, dir=self._path) as file:
                file.write(b"\0")
                os.fsync(file)
        except OSError as error:
            return error.strerror
        return None

    def read_recovery_ids(self, member_id: int) -> tuple[int, ...]:
        paths = sorted(self.get_etcd_directory(member_id).glob(f"recovery-*-{_ID_PATTERN}"))
        return tuple(int(path.name[-16:], 16) for path in paths)

    def read_entries(self, position: LogPosition) -> list[LogEntry]:
        return wal.read_entries(self._best_log, position) if self._best_log else []

    def count_snapshot_bytes(self, member_id: int) -> int:
        """May run beside etcd. Includes a database that is still arriving."""
        try:
            return sum(
                path.stat().st_size for path in self.get_etcd_directory(member_id).glob("member/snap/*")
            )
        except OSError:
            return 0

    def read_last_index(self, member_id: int) -> int:
        """May run beside etcd. Returns 0 if the log is unreadable."""
        try:
            return wal.read_log(self.get_etcd_directory(member_id) / "member/wal").position.index
        except (wal.DamagedLogError, OSError):
            return 0

    def save_generation(self, generation: int, source_name: str | None = None) -> None:
        if generation > self._read_generation():
            old_paths = list(self._path.glob("generation-*"))
            with (self._path / f"generation-{generation}").open("wb", buffering=0) as file:
                if source_name:
                    file.write(source_name.encode())
                    os.fsync(file)
            _sync_directory(self._path)
            for path in old_paths:
                path.unlink()

    def save_recovery_ids(self, recovery_ids: Sequence[int]) -> None:
        assert self._best_log is not None
        _save_recovery_ids(self.get_etcd_directory(self._best_log.member_id), recovery_ids)

    def set_original(self, is_original: bool) -> None:
        if is_original:
            self._original_path.touch()
        else:
            self._original_path.unlink(missing_ok=True)
        _sync_directory(self._path)

    def prepare_learner(self, invitation: Invitation) -> None:
        """Create an empty log under the invited ID.

        etcd's own way to join asks any peer for the ID, and a lagging peer answers with the old voter's.
        """
        log, view = self._best_log, invitation.view
        kept_id = log.member_id if log and log.cluster_id == view.cluster_id else 0
        recovery_ids = self.read_recovery_ids(kept_id)
        # After a crash, nothing would show any longer that a log of another history was abandoned.
        self.delete_other_members(kept_id if view.recovery_ids[: len(recovery_ids)] == recovery_ids else 0)
        self.save_generation(invitation.view.generation)
        for path in self._path.glob("generation-*"):
            path.write_bytes(b"")
        self._create_member(invitation.member_id, invitation.view.cluster_id, invitation.view.recovery_ids)

    def prepare_seed(
        self,
        generation: int,
        name: str,
        peer_url: str,
        copied_entries: Sequence[LogEntry] = (),
        is_forced: bool = False,
    ) -> wal.Log:
        """Extend the most advanced log, or a new one, for a start with --force-new-cluster.

        That flag discards entries above the recorded commit index, although a quorum may have acknowledged
        them. So the whole log is marked as committed first.
        """
        log = self._best_log or self._create_member(secrets.randbits(63) + 1, secrets.randbits(63) + 1)
        recovery_id = secrets.randbits(63) if is_forced else None
        term = get_first_term(generation, recovery_id)
        if recovery_id is not None:
            recovery_ids = (*self.read_recovery_ids(log.member_id), recovery_id)
            _save_recovery_ids(self.get_etcd_directory(log.member_id), recovery_ids)
        if self._applied_index > log.position.index:
            log = self._pad_log(log, term)
        elif copied_entries:
            log = wal.append_entries(log, copied_entries)
        member = {"id": log.member_id, "name": name, "peerURLs": [peer_url]}
        # etcd skips each change that does not apply. Together they make this member a voter at peer_url,
        # whether it was absent, a learner, or a voter at another address.
        changes = [
            (wal.ADD_NODE, member),
            (wal.ADD_NODE, member | {"isPromote": True}),
            (wal.UPDATE_NODE, member),
        ]
        entries = []
        # etcd ignores the activation of an alarm that is listed, even if it no longer enforces that alarm.
        for action in (rpc.AlarmRequest.DEACTIVATE, rpc.AlarmRequest.ACTIVATE):
            alarm = rpc.AlarmRequest(action=action, memberID=GATE_ALARM_ID, alarm=rpc.CORRUPT)
            entries.append((wal.NORMAL_ENTRY, wal.AlarmCommand(request_id=1, data=alarm.SerializeToString())))
        for change_type, context in changes:
            data = msgspec.json.encode(context)
            change = wal.ConfChange(request_id=1, type=change_type, member_id=log.member_id, data=data)
            entries.append((wal.CONF_CHANGE_ENTRY, change))
        wal.commit_entries(log, term, entries)
        return log

    def delete_other_members(self, member_id: int) -> None:
        if self.is_replaced():
            return
        for directory in list(self._path.glob(_ETCD_DIRECTORY_PATTERN)):
            if directory != self.get_etcd_directory(member_id):
                # The rename is atomic, so a crash leaves no partly deleted log.
                self._delete_temporary()
                directory.rename(self._temporary_path)
                _sync_directory(self._path)
        self._delete_temporary()

    def _pad_log(self, log: wal.Log, term: int) -> wal.Log:
        """Extend a log that ends before its database, because etcd skips entries up to the applied index.

        Intact entries beyond the damage are kept. The surplus makes etcd take a snapshot, so learners copy
        the database instead of replaying the log.
        """
        paths = self.get_etcd_directory(log.member_id).glob("member/snap/*-*.snap")
        snapshots = [LogPosition(*(int(part, 16) for part in path.stem.split("-"))) for path in paths]
        # etcd may have purged the files of the snapshots that the log still records.
        snapshot = max(
            (item for item in snapshots if log.position.index < item.index <= self._applied_index),
            default=None,
        )
        first_index = (snapshot or log.position).index + 1
        values = [b""] * (self._applied_index + 1 - first_index)
        values += wal.salvage_entries(log, self._applied_index + 1) + [b""] * (SNAPSHOT_ENTRY_COUNT + 1)
        entries = [LogEntry(LogPosition(term, index), data) for index, data in enumerate(values, first_index)]
        return wal.append_entries(log, entries, snapshot)

    def _read_generation(self) -> int:
        suffixes = [path.name.removeprefix("generation-") for path in self._path.glob("generation-*")]
        return max((int(suffix) for suffix in suffixes if suffix.isdecimal()), default=0)

    def _delete_temporary(self) -> None:
        if self._temporary_path.exists():
            shutil.rmtree(self._temporary_path)

    def _create_member(self, member_id: int, cluster_id: int, recovery_ids: Sequence[int] = ()) -> wal.Log:
        self._delete_temporary()
        directories = [self._temporary_path / name for name in ("", "member", "member/snap", "member/wal")]
        for directory in directories:
            directory.mkdir(mode=0o700)
        wal.create_log(directories[-1], member_id, cluster_id)
        _save_recovery_ids(self._temporary_path, recovery_ids)
        for directory in directories:
            _sync_directory(directory)
        directory = self._temporary_path.rename(self.get_etcd_directory(member_id))
        self._remember_directory()
        _sync_directory(self._path)
        return wal.read_log(directory / "member/wal")
