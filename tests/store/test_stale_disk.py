"""A stale disk must not give one compare-and-set two winners, which in the ledger is a double completion."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest

from spotmesh.store.base import Compare, Put, StoreUnavailableError, read_value
from spotmesh.store.member import wal
from tests.support.etcd import EtcdCluster
from tests.support.store_members import SupervisedCluster, commit_with_retries, wait_until


async def complete_request(store, attempt):
    """Return whether this attempt won, resolving an ambiguous commit by reading as the ledger does."""

    async def read_winner():
        with contextlib.suppress(StoreUnavailableError):
            await store.commit([Compare("request", None)], [Put("request", attempt)])
            return await read_value(store, "request")

    return await wait_until(read_winner) == attempt


async def test_stock_etcd_with_a_stale_disk_has_two_winners(tmp_path):
    with EtcdCluster(tmp_path, 3) as cluster:
        leader = cluster.wait_for_leader()
        target, lagging = (name for name in cluster.names if name != leader)
        target_directory = cluster.config.members[target].data_directory
        cluster.kill_member(target)
        shutil.copytree(target_directory, tmp_path / "copy")
        cluster.kill_member(lagging)
        cluster.start_member(target)
        store = cluster.open_store()
        try:
            assert await complete_request(store, b"first")
            cluster.kill_member(leader)
            cluster.kill_member(target)
            shutil.rmtree(target_directory)
            shutil.copytree(tmp_path / "copy", target_directory)
            cluster.start_member(target)
            cluster.start_member(lagging)
            assert await complete_request(store, b"second")
        finally:
            await store.close()


def truncate_log_after_entry(member_directory, value):
    """Make the entry that holds value the last record, so that no record marks it as committed."""
    (path,) = member_directory.glob("wal/*.wal")
    end_offset = next(
        offset
        for record, offset in wal._iterate_records(path)
        if record.type == wal.ENTRY_RECORD and value in record.data
    )
    os.truncate(path, end_offset)


@pytest.mark.scenario
async def test_stock_force_new_cluster_drops_an_acknowledged_write(tmp_path):
    """The follower's disk is as after a crash between its acknowledgment and the leader's next message."""
    with EtcdCluster(tmp_path, 3) as cluster:
        leader = cluster.wait_for_leader()
        follower, lagging = (name for name in cluster.names if name != leader)
        member_directory = Path(cluster.config.members[follower].data_directory) / "member"
        cluster.kill_member(follower)
        old_database = (member_directory / "snap/db").read_bytes()
        cluster.kill_member(lagging)
        cluster.start_member(follower)
        store = cluster.open_store()
        try:
            # The second write makes the follower record a commit index that covers old_database.
            for _ in range(2):
                await commit_with_retries(store, Put("other", b""))
            assert await complete_request(store, b"first")
            cluster.kill_member(follower)
            cluster.kill_member(leader)
            (member_directory / "snap/db").write_bytes(old_database)
            truncate_log_after_entry(member_directory, b"first")
            cluster.start_member(follower, "--force-new-cluster")
            assert await complete_request(store, b"second")
        finally:
            await store.close()


async def commit_on_two_disks(cluster):
    """Return (leader, follower, lagging member). The follower may not know that the entry is committed."""
    for name in cluster.names:
        cluster.save_disk(name)
    leader = await cluster.wait_until_ready()
    follower, lagging = (name for name in cluster.names if name != leader)
    cluster.signal_members(signal.SIGSTOP, lagging)
    assert await complete_request(cluster.store, b"first")
    cluster.kill_members(*cluster.names)
    return leader, follower, lagging


@pytest.mark.scenario
async def test_stale_majority_fails_closed_until_the_last_member_reports(tmp_path):
    async with SupervisedCluster(tmp_path) as cluster:
        leader, follower, lagging = await commit_on_two_disks(cluster)
        cluster.replace_disk(follower, "old")
        cluster.start_members(follower, lagging)
        await cluster.wait_for_unready_reason(follower, f"and {leader} did not report")
        assert "spotmesh recover-store" in (await cluster.get_status(follower))["unready_reason"]
        with pytest.raises(StoreUnavailableError):
            await cluster.store.commit([Compare("request", None)], [Put("request", b"second")])
        cluster.start_members(leader)
        assert not await complete_request(cluster.store, b"second")


@pytest.mark.parametrize("disk", ["old", pytest.param("empty", marks=pytest.mark.scenario)])
async def test_restart_of_all_members_keeps_a_write_that_only_a_follower_holds(tmp_path, disk):
    async with SupervisedCluster(tmp_path) as cluster:
        leader, _, _ = await commit_on_two_disks(cluster)
        cluster.replace_disk(leader, disk)
        cluster.start_members(*cluster.names)
        assert not await complete_request(cluster.store, b"second")
        await cluster.wait_until_ready()


@pytest.mark.scenario
@pytest.mark.parametrize("disk", ["keep", "old", "empty"])
async def test_restarted_member_rejoins_a_live_quorum_under_a_new_id(tmp_path, disk):
    async with SupervisedCluster(tmp_path) as cluster:
        leader = await cluster.wait_until_ready()
        cluster.save_disk(leader)
        before = await cluster.get_status(leader)
        assert await complete_request(cluster.store, b"first")
        cluster.kill_members(leader)
        cluster.replace_disk(leader, disk)
        cluster.start_members(leader)
        await cluster.wait_until_ready()
        after = await cluster.get_status(leader)
        member_ids = [member["member_id"] for member in after["status"]["view"]["members"]]
        assert len(member_ids) == 3
        assert before["member_id"] not in member_ids
        assert not await complete_request(cluster.store, b"second")
