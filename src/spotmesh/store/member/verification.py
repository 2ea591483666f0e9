"""Decides which stopped members' databases must not be copied to the others."""

import itertools
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from spotmesh.store.member.messages import DiskReport


def check_applied_index(disk: DiskReport, disks: Iterable[DiskReport]) -> DiskReport:
    """Return disk, marked as damaged if its database claims entries that neither a log nor its data shows.

    An entry raises the revision by at most 1, which bounds the revision at the end of a sound log.
    """
    if not (disk.log_position and disk.position and disk.database):
        return disk
    max_revision = -1
    for other in disks:
        has_same_history = (other.cluster_id, other.recovery_ids) == (disk.cluster_id, disk.recovery_ids)
        if has_same_history and other.position and other.database and not other.is_damaged:
            if other.position >= disk.position:
                return disk
            unapplied_count = other.position.index - other.database.position.index
            max_revision = max(max_revision, other.database.revision + unapplied_count)
    if disk.database.revision > max_revision:
        return disk
    error = "its applied index is beyond every log"
    return replace(disk, position=disk.log_position, database=None, database_error=error)


def find_suspect_databases(disks: Mapping[str, DiskReport]) -> dict[str, str]:
    """Return the cause for each suspect member. If no checksum or majority settles a conflict, both are."""
    databases = {name: disk.database for name, disk in disks.items() if disk.database}
    causes = {
        name: "its database has a wrong checksum" for name in databases if databases[name].has_wrong_checksum
    }
    if len(causes) == len(databases):
        # No copy is better, and `recover-ledger --discard-log` needs a running store.
        causes.clear()
    conflicts = [
        pair
        for pair in itertools.permutations(databases.keys() - causes.keys(), 2)
        if _has_conflict(disks[pair[0]], disks[pair[1]])
    ]
    while conflicts:
        counts = {name: sum(name == pair[0] for pair in conflicts) for name in databases}
        for name, count in counts.items():
            if count == max(counts.values()):
                others = ", ".join(sorted(second for first, second in conflicts if first == name))
                causes[name] = f"its database differs from that of {others}"
        conflicts = [pair for pair in conflicts if causes.keys().isdisjoint(pair)]
    return causes


def _has_conflict(first: DiskReport, second: DiskReport) -> bool:
    if not (first.database and second.database and first.position and second.position):
        return False
    if (first.cluster_id, first.recovery_ids) != (second.cluster_id, second.recovery_ids):
        return False
    lower, higher = sorted((first.database, second.database), key=lambda database: database.revision)
    has_skipped_writes = lower.revision < higher.revision and lower.position.index >= higher.position.index
    if has_skipped_writes and first.position.generation == second.position.generation:
        return True
    revision = max(lower.digests.keys() & higher.digests.keys(), default=None)
    return revision is not None and lower.digests[revision] != higher.digests[revision]


def find_disk_faults(disks: Mapping[str, DiskReport]) -> dict[str, str]:
    """Return why each member that cannot be the source of an unattended restart cannot."""
    faults = find_suspect_databases(disks)
    for name, disk in disks.items():
        if disk.write_error:
            faults[name] = f"its disk is not writable ({disk.write_error})"
        elif disk.database_error:
            faults[name] = f"its database is damaged ({disk.database_error})"
        elif disk.is_damaged:
            faults[name] = "its log is damaged"
    return faults


def describe_disk_faults(disks: Mapping[str, DiskReport]) -> dict[str, str]:
    """For operators: find_disk_faults(), and the failed starts."""
    start_errors = {name: disk.start_error for name, disk in disks.items() if disk.start_error}
    return dict(sorted((start_errors | find_disk_faults(disks)).items()))
