"""The write-ahead log and the data directory."""

import asyncio
import contextlib
import shutil
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.store.base import Put
from spotmesh.store.member import wal
from spotmesh.store.member.decision import Seed, find_join_obstacle, plan_start
from spotmesh.store.member.disk import DataDirectory
from spotmesh.store.member.messages import (
    TERMS_PER_GENERATION,
    ClusterView,
    DiskReport,
    Invitation,
    LogEntry,
    LogPosition,
    Report,
    get_first_term,
)
from tests.support.etcd import EtcdCluster


@pytest.fixture
def disk(tmp_path):
    with contextlib.closing(DataDirectory(tmp_path)) as disk:
        yield disk


def append_entry(directory, term, entry_type=wal.NORMAL_ENTRY, message=None):
    wal.commit_entries(
        wal.read_log(directory), term, [(entry_type, message or wal.AlarmCommand(request_id=term))]
    )


async def test_position_matches_etcds_own_across_segments(tmp_path):
    with EtcdCluster(tmp_path) as cluster:
        (name,) = cluster.names
        store = cluster.open_store()
        for _ in range(18):
            await store.commit([], [Put("key", bytes(4_000_000))])
        await store.close()
        await asyncio.sleep(0.1)
        status = cluster.call_member(name, "maintenance/status", {})
    directory = Path(cluster.config.members[name].data_directory) / "member/wal"
    assert len(list(directory.glob("*.wal"))) == 2
    log = wal.read_log(directory)
    assert log.position == LogPosition(int(status["raftTerm"]), int(status["raftIndex"]))
    assert log.member_id == int(status["header"]["member_id"])


@settings(max_examples=150)
@given(st.floats(0, 1, exclude_max=True), st.binary(max_size=12), st.booleans())
def test_damage_leaves_a_valid_prefix_that_can_be_extended(tmp_path_factory, fraction, garbage, is_truncated):
    directory = tmp_path_factory.mktemp("wal")
    wal.create_log(directory, member_id=7, cluster_id=9)
    header_size = wal.read_log(directory).end_offset
    end_offsets = []
    for term in range(1, 5):
        append_entry(directory, term)
        end_offsets.append(wal.read_log(directory).end_offset)
    (path,) = directory.iterdir()
    content = path.read_bytes()
    offset = int(fraction * len(content))
    path.write_bytes(content[:offset] + garbage + (b"" if is_truncated else content[offset + len(garbage) :]))
    try:
        position = wal.read_log(directory).position
    except wal.DamagedLogError:
        assert offset < header_size
        return
    assert position.term == position.index >= sum(end_offset <= offset for end_offset in end_offsets)
    append_entry(directory, 10)
    assert wal.read_log(directory).position == LogPosition(10, position.index + 1)


def test_previous_log_is_reported_until_the_new_one_is_more_advanced(disk):
    assert disk.read_report() == DiskReport(0)
    seed_log = disk.prepare_seed(1, "member", "http://127.0.0.1:1")
    position = disk.read_report().position
    view = ClusterView(seed_log.cluster_id, 2 * TERMS_PER_GENERATION, 100, ())
    disk.prepare_learner(Invitation("incarnation", 5, view))
    directory = disk.get_etcd_directory(5) / "member/wal"
    append_entry(directory, 1)
    assert disk.read_report() == DiskReport(2, seed_log.cluster_id, position)
    append_entry(directory, view.term)
    assert disk.read_report().position == LogPosition(view.term, 2)


def test_term_of_a_forced_seed_identifies_its_recovery(disk):
    disk.prepare_seed(1, "member", "http://127.0.0.1:1", is_forced=True)
    report = disk.read_report()
    assert report.position.term == get_first_term(1, *report.recovery_ids) > get_first_term(1)
    assert report.position.generation == 1


def test_only_a_marked_disk_is_original(disk):
    disk.save_generation(1)
    assert disk.read_report() == DiskReport(1)
    disk.set_original(True)
    assert disk.read_report() == DiskReport(1, is_original=True)
    disk.set_original(False)
    assert disk.read_report() == DiskReport(1)


def test_log_that_removes_its_own_member_is_not_offered(disk):
    log = disk.prepare_seed(1, "member", "http://127.0.0.1:1")
    removal = wal.ConfChange(type=wal.REMOVE_NODE, member_id=log.member_id)
    append_entry(log.last_segment.parent, TERMS_PER_GENERATION, wal.CONF_CHANGE_ENTRY, removal)
    assert disk.read_report() == DiskReport(0, is_damaged=True)


def test_unreadable_log_is_damaged_and_not_empty(disk):
    disk.prepare_seed(1, "member", "http://127.0.0.1:1").last_segment.write_bytes(b"x" * 100)
    assert disk.read_report() == DiskReport(0, is_damaged=True)


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_member_that_crashes_after_preparing_to_learn_can_join_again(disk, is_abandoned):
    log = disk.prepare_seed(1, "member", "http://127.0.0.1:1", is_forced=True)
    disk.save_generation(5, "other")
    recovery_ids = (8, 9) if is_abandoned else (*disk.read_report().recovery_ids, 9)
    view = ClusterView(log.cluster_id, 5 * TERMS_PER_GENERATION, 1, (), recovery_ids)
    assert find_join_obstacle(disk.read_report(), view) is None
    disk.prepare_learner(Invitation("incarnation", 77, view))
    assert find_join_obstacle(disk.read_report(), view) is None
    assert (disk.read_report().position is None) == is_abandoned


def test_logs_of_a_directory_that_was_never_read_are_not_deleted(tmp_path):
    with contextlib.closing(DataDirectory(tmp_path / "data")) as disk:
        disk.read_report()
        (tmp_path / "data").rename(tmp_path / "hidden")
        disk.get_etcd_directory(7).mkdir(parents=True)
        disk.delete_other_members(8)
        assert disk.get_etcd_directory(7).exists()


@pytest.mark.parametrize("fault", ["unmounted", "moved", "deleted"])
@pytest.mark.parametrize("is_mounted_late", [False, True])
def test_store_does_not_start_empty_while_a_members_directory_is_detached(tmp_path, fault, is_mounted_late):
    def plan_with_empty_peers():
        reports = {"a": Report("a", disk.read_report())} | {
            name: Report(name, DiskReport(0)) for name in "bc"
        }
        return [
            plan for name in reports if isinstance(plan := plan_start(name, list(reports), reports), Seed)
        ]

    path = tmp_path / "data"
    with contextlib.closing(DataDirectory(path)) as disk:
        if is_mounted_late:
            path.rename(tmp_path / "mount point")
            path.mkdir()
        disk.prepare_seed(1, "a", "http://127.0.0.1:1")
        expected = disk.read_report()
        path.rename(tmp_path / "hidden")
        if fault != "moved":
            path.mkdir()
        if fault == "deleted":
            shutil.rmtree(tmp_path / "hidden")
            assert plan_with_empty_peers()
            return
        assert not plan_with_empty_peers()
        (tmp_path / "hidden").rename(path)
        assert disk.has_unread_files()
        assert disk.read_report() == expected


def test_second_supervisor_cannot_lock_the_directory(disk, tmp_path):
    assert disk.try_lock()
    with contextlib.closing(DataDirectory(tmp_path)) as second_disk:
        assert not second_disk.try_lock()


def test_copy_of_a_members_directory_is_neither_used_nor_deleted(disk):
    log = disk.prepare_seed(1, "member", "http://127.0.0.1:1")
    expected, directory = disk.read_report(), disk.get_etcd_directory(log.member_id)
    copy = shutil.copytree(directory, directory.with_suffix(".bak"))
    append_entry(copy / "member/wal", TERMS_PER_GENERATION)
    assert disk.read_report() == expected
    disk.delete_other_members(0)
    assert copy.exists() and not directory.exists()


@pytest.mark.parametrize(("first_index", "expected_indexes"), [(15, range(15, 21)), (10, []), (21, [])])
def test_entries_beyond_a_damaged_one_are_salvaged_only_without_a_gap(
    tmp_path, first_index, expected_indexes
):
    wal.create_log(tmp_path, member_id=7, cluster_id=9)
    entries = [LogEntry(LogPosition(1, index), b"entry %d" % index) for index in range(1, 21)]
    path = wal.append_entries(wal.read_log(tmp_path), entries).last_segment
    assert wal.read_entries(wal.read_log(tmp_path), LogPosition(1, 5)) == entries[5:]
    assert wal.read_entries(wal.read_log(tmp_path), LogPosition(2, 5)) == []
    content = path.read_bytes()
    offset = content.index(b"entry 10")
    path.write_bytes(content[:offset] + b"\xff" * 30 + content[offset + 30 :] + bytes(1000))
    assert wal.salvage_entries(wal.read_log(tmp_path), first_index) == [
        b"entry %d" % index for index in expected_indexes
    ]
