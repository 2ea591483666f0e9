"""A member's data directory. All calls block.

    generation-N    an empty file; N is the highest generation that the member promised or joined
    original        an empty file, from the store's first start until this member first votes
    etcd-ID/        etcd's own data directory for one member ID

The directory of the previous ID stays until the new ID is a voter, so a rejoin never reduces the number
of disks that hold an entry.
"""

import fcntl
import logging
import os
import secrets
import shutil
from pathlib import Path

import msgspec
from aetcd import rpc

from spotmesh.store.etcd_endpoint import GATE_ALARM_ID
from spotmesh.store.member import wal
from spotmesh.store.member.messages import TERMS_PER_GENERATION, DiskReport, Invitation

logger = logging.getLogger(__name__)


def _sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class DataDirectory:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._temporary_path = path / "temporary"
        self._original_path = path / "original"
        self._best_log: wal.Log | None = None
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        _sync_directory(path.parent)
        self.lock_descriptor = os.open(path, os.O_RDONLY)
        """etcd inherits it, so the lock is free only once both processes have exited."""

    def try_lock(self) -> bool:
        try:
            fcntl.flock(self.lock_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def close(self) -> None:
        os.close(self.lock_descriptor)

    def get_etcd_directory(self, member_id: int) -> Path:
        return self._path / f"etcd-{member_id:016x}"

    def read_report(self) -> DiskReport:
        """Read the logs, while etcd is stopped. The prepare_* methods use the result."""
        logs = []
        is_damaged = False
        for directory in self._path.glob("etcd-*"):
            try:
                logs.append(wal.read_log(directory / "member/wal"))
            except (wal.DamagedLogError, OSError) as error:
                logger.warning("ignoring a damaged log: %s", error)
                is_damaged = True
        usable_logs = [log for log in logs if log.position.index and not log.is_member_removed]
        log = self._best_log = max(usable_logs, key=lambda log: log.position, default=None)
        generation, is_original = self._read_generation(), self._original_path.exists()
        if log is None:
            is_damaged = is_damaged or any(log.is_member_removed for log in logs)
            return DiskReport(generation, is_damaged=is_damaged, is_original=is_original)
        return DiskReport(generation, log.cluster_id, log.position, is_original=is_original)

    def read_last_index(self, member_id: int) -> int:
        """May run beside etcd. Returns 0 if the log is unreadable."""
        try:
            return wal.read_log(self.get_etcd_directory(member_id) / "member/wal").position.index
        except (wal.DamagedLogError, OSError):
            return 0

    def save_generation(self, generation: int) -> None:
        if generation > self._read_generation():
            old_paths = list(self._path.glob("generation-*"))
            (self._path / f"generation-{generation}").touch()
            _sync_directory(self._path)
            for path in old_paths:
                path.unlink()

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
        log = self._best_log
        self.delete_other_members(
            log.member_id if log and log.cluster_id == invitation.view.cluster_id else 0
        )
        self.save_generation(invitation.view.generation)
        self._create_member(invitation.member_id, invitation.view.cluster_id)

    def prepare_seed(self, generation: int, name: str, peer_url: str) -> wal.Log:
        """Extend the most advanced log, or a new one, for a start with --force-new-cluster.

        That flag discards entries above the recorded commit index, although a quorum may have acknowledged
        them. So the whole log is marked as committed first.
        """
        log = self._best_log or self._create_member(secrets.randbits(63) + 1, secrets.randbits(63) + 1)
        member = {"id": log.member_id, "name": name, "peerURLs": [peer_url]}
        alarm = rpc.AlarmRequest(action=rpc.AlarmRequest.ACTIVATE, memberID=GATE_ALARM_ID, alarm=rpc.CORRUPT)
        # etcd skips each change that does not apply. Together they make this member a voter at peer_url,
        # whether it was absent, a learner, or a voter at another address.
        changes = [
            (wal.ADD_NODE, member),
            (wal.ADD_NODE, member | {"isPromote": True}),
            (wal.UPDATE_NODE, member),
        ]
        entries = [(wal.NORMAL_ENTRY, wal.AlarmCommand(request_id=1, data=alarm.SerializeToString()))]
        for change_type, context in changes:
            data = msgspec.json.encode(context)
            change = wal.ConfChange(request_id=1, type=change_type, member_id=log.member_id, data=data)
            entries.append((wal.CONF_CHANGE_ENTRY, change))
        wal.commit_entries(log, generation * TERMS_PER_GENERATION, entries)
        return log

    def delete_other_members(self, member_id: int) -> None:
        for directory in list(self._path.glob("etcd-*")):
            if directory != self.get_etcd_directory(member_id):
                # The rename is atomic, so a crash leaves no partly deleted log.
                self._delete_temporary()
                directory.rename(self._temporary_path)
                _sync_directory(self._path)
        self._delete_temporary()

    def _read_generation(self) -> int:
        suffixes = [path.name.removeprefix("generation-") for path in self._path.glob("generation-*")]
        return max((int(suffix) for suffix in suffixes if suffix.isdecimal()), default=0)

    def _delete_temporary(self) -> None:
        if self._temporary_path.exists():
            shutil.rmtree(self._temporary_path)

    def _create_member(self, member_id: int, cluster_id: int) -> wal.Log:
        self._delete_temporary()
        directories = [self._temporary_path / name for name in ("", "member", "member/snap", "member/wal")]
        for directory in directories:
            directory.mkdir(mode=0o700)
        wal.create_log(directories[-1], member_id, cluster_id)
        for directory in directories:
            _sync_directory(directory)
        directory = self._temporary_path.rename(self.get_etcd_directory(member_id))
        _sync_directory(self._path)
        return wal.read_log(directory / "member/wal")
