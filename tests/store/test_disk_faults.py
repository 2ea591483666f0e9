"""Real members whose databases are full or damaged."""

import asyncio
import itertools
import os
import shutil
from pathlib import Path

import msgspec
import pytest
from aetcd import rpc

from spotmesh.store.base import Delete, Put, StoreFullError, StoreUnavailableError, read_value
from spotmesh.store.member.node import MAX_QUOTA_SHARE
from spotmesh.store.member.process import SNAPSHOT_ENTRY_COUNT
from spotmesh.store.member.recovery import recover_store
from tests.support.mounts import build_mount_prefix
from tests.support.store_members import (
    SupervisedCluster,
    assert_all_members_hold,
    commit_with_retries,
    open_peers,
    wait_until,
)

pytestmark = pytest.mark.scenario

VALUE = b"an acknowledged value"
FLIPPED_VALUE = b"an acknowledged valud"


async def write_past_snapshot(cluster, snapshot_count=1):
    """Afterwards a learner copies the database instead of replaying the log."""
    for index in range(snapshot_count * SNAPSHOT_ENTRY_COUNT + 20):
        await commit_with_retries(cluster.store, Put("counter", b"%d" % index))


def find_file(cluster, name, pattern):
    (path,) = Path(cluster.config.members[name].data_directory).glob(f"etcd-*/member/{pattern}")
    return path


def flip_bit(cluster, name):
    """Change VALUE in place, as a running etcd has the file mapped."""
    with find_file(cluster, name, "snap/db").open("r+b", buffering=0) as file:
        content, offset = file.read(), 0
        assert VALUE in content
        while (offset := content.find(VALUE, offset + 1)) > 0:
            os.pwrite(file.fileno(), FLIPPED_VALUE, offset)


async def fill_store(cluster):
    """Raise a NOSPACE alarm that outlasts defragmentation. Return the bytes of all values."""

    async def count_stored_bytes():
        return sum(
            len(entry.value) for entry in (await cluster.store.read_range("filler/", "filler0")).entries
        )

    for index in itertools.count():
        try:
            await cluster.store.commit([], [Put(f"filler/{index:04}", os.urandom(200_000))])
        except StoreUnavailableError as error:
            stored_bytes = await count_stored_bytes()
            if (
                isinstance(error, StoreFullError)
                and stored_bytes > MAX_QUOTA_SHARE * cluster.config.quota_bytes
            ):
                break

    async def are_all_defragmented():
        statuses = await get_etcd_statuses(cluster)
        return all(
            status and status["has_space_alarm"] and 1 <= status["database_bytes"] / stored_bytes < 1.04
            for status in statuses
        )

    await wait_until(are_all_defragmented)
    return stored_bytes


async def get_etcd_statuses(cluster):
    return [(await cluster.get_status(name) or {}).get("status") for name in cluster.names]


async def test_writes_resume_unattended_after_the_quota_was_exceeded(tmp_path):
    async with SupervisedCluster(tmp_path, quota_bytes=8 << 20, history_retention_s=1) as cluster:
        await fill_store(cluster)
        await cluster.wait_for_unready_reason(cluster.names[0], "quota_bytes")
        with pytest.raises(StoreUnavailableError, match="space exceeded"):
            await cluster.store.commit([], [Put("key", os.urandom(200_000))])
        await commit_with_retries(cluster.store, Delete("filler/", "filler0"))
        await commit_with_retries(cluster.store, Put("key", os.urandom(200_000)))
        await cluster.wait_until_ready()


async def test_members_of_a_full_store_apply_the_same_writes_after_a_restart(tmp_path):
    async with SupervisedCluster(tmp_path, quota_bytes=8 << 20) as cluster:
        await write_past_snapshot(cluster)
        stored_bytes = await fill_store(cluster)
        cluster.kill_members(*cluster.names)
        # The database now fits, but is too large for the supervisor to clear the alarm.
        cluster.config = msgspec.structs.replace(cluster.config, quota_bytes=int(1.1 * stored_bytes))
        cluster.start_members(*cluster.names)

        async def do_all_vote():
            statuses = await get_etcd_statuses(cluster)
            return all(status and not status["is_learner"] and not status["is_gated"] for status in statuses)

        await wait_until(do_all_vote)
        await commit_with_retries(cluster.store, Put("key", VALUE))
        await assert_all_members_hold(cluster, "key", VALUE)


async def test_full_store_resumes_while_the_member_that_raised_the_alarm_is_down(tmp_path):
    async with SupervisedCluster(tmp_path, quota_bytes=8 << 20, history_retention_s=1) as cluster:
        leader = await cluster.wait_until_ready()
        await fill_store(cluster)
        # Any member can be the first to exceed the quota, so give the leader an alarm of its own.
        endpoint = cluster.open_endpoint(leader)
        member_id = (await cluster.get_status(leader))["member_id"]
        async with endpoint.channel:
            request = rpc.AlarmRequest(
                action=rpc.AlarmRequest.ACTIVATE, memberID=member_id, alarm=rpc.NOSPACE
            )
            await endpoint.maintenance.Alarm(request, timeout=30)
        cluster.kill_members(leader)
        await commit_with_retries(cluster.store, Delete("filler/", "filler0"))
        await commit_with_retries(cluster.store, Put("key", VALUE))
        assert await read_value(cluster.store, "key") == VALUE


@pytest.mark.parametrize("fault", ["flipped bit", "truncated", "deleted"])
async def test_damaged_database_of_the_most_advanced_member_is_replaced_and_its_log_is_kept(tmp_path, fault):
    async with SupervisedCluster(tmp_path) as cluster:
        await commit_with_retries(cluster.store, Put("key", VALUE))
        await write_past_snapshot(cluster, 2)
        leader = await cluster.wait_until_ready()
        followers = [name for name in cluster.names if name != leader]
        await assert_all_members_hold(cluster, "key", VALUE)
        for name in followers:
            cluster.save_disk(name)
        await commit_with_retries(cluster.store, Put("last", b"1"))
        await assert_all_members_hold(cluster, "last", b"1")
        cluster.kill_members(*cluster.names)
        for name in followers:
            cluster.replace_disk(name, "old")
        if fault == "flipped bit":
            flip_bit(cluster, leader)
        elif fault == "truncated":
            os.truncate(find_file(cluster, leader, "snap/db"), 8192)
        else:
            find_file(cluster, leader, "snap/db").unlink()
        cluster.start_members(*cluster.names)
        await cluster.wait_until_ready()
        await assert_all_members_hold(cluster, "key", VALUE)
        await assert_all_members_hold(cluster, "last", b"1")


async def test_rejoining_member_does_not_copy_a_running_leaders_damaged_database(tmp_path):
    async with SupervisedCluster(tmp_path) as cluster:
        await commit_with_retries(cluster.store, Put("key", VALUE))
        await write_past_snapshot(cluster, 2)
        await assert_all_members_hold(cluster, "key", VALUE)
        leader = await cluster.wait_until_ready()
        flip_bit(cluster, leader)
        follower = next(name for name in cluster.names if name != leader)
        cluster.kill_members(follower)
        cluster.start_members(follower)
        await cluster.wait_until_ready()
        await assert_all_members_hold(cluster, "key", VALUE)


@pytest.mark.parametrize("is_mounted_late", [False, True])
async def test_disks_that_vanish_while_their_members_wait_do_not_count_as_empty(tmp_path, is_mounted_late):
    async with SupervisedCluster(tmp_path) as cluster:
        await commit_with_retries(cluster.store, Put("key", VALUE))
        await assert_all_members_hold(cluster, "key", VALUE)
        cluster.kill_members(*cluster.names)
        *names, lost_name = cluster.names
        directories = [Path(cluster.config.members[name].data_directory) for name in names]

        def unmount_directories():
            for directory in directories:
                directory.rename(f"{directory}.unmounted")
                directory.mkdir()

        if is_mounted_late:
            unmount_directories()
        cluster.start_members(*names)
        for name in names:
            await cluster.wait_for_unready_reason(name, "did not report")
        if not is_mounted_late:
            unmount_directories()
        await asyncio.sleep(1)
        for directory in directories:
            Path(f"{directory}.unmounted").rename(directory)
        cluster.replace_disk(lost_name, "empty")
        cluster.start_members(lost_name)
        await cluster.wait_until_ready()
        await assert_all_members_hold(cluster, "key", VALUE)


async def test_running_member_whose_directory_is_replaced_joins_again_on_the_new_one(tmp_path):
    async with SupervisedCluster(tmp_path) as cluster:
        name = cluster.names[0]
        directory = Path(cluster.config.members[name].data_directory)
        directory.rename(tmp_path / "hidden")
        directory.mkdir()
        await wait_until(
            lambda: asyncio.sleep(0, "data_directory was replaced" in (tmp_path / f"{name}.log").read_text())
        )
        await wait_until(lambda: asyncio.sleep(0, list(directory.glob("etcd-*"))))
        await cluster.wait_until_ready()


async def recover_from_first_disk(cluster):
    for name in cluster.names[1:]:
        cluster.replace_disk(name, "empty")
    cluster.start_members(*cluster.names)
    await cluster.wait_for_unready_reason(cluster.names[0], "empty or damaged")
    async with open_peers(cluster) as peers:
        await recover_store(peers, cluster.names, None)
    await cluster.wait_until_ready()


@pytest.mark.parametrize("fault", ["damaged", "older copy"])
async def test_store_recovers_from_a_log_that_ends_before_its_database(tmp_path, fault):
    async with SupervisedCluster(tmp_path) as cluster:
        await write_past_snapshot(cluster)
        path = find_file(cluster, cluster.names[0], "wal/*.wal")
        old_content = path.read_bytes().rstrip(b"\0")
        await commit_with_retries(cluster.store, Put("key", VALUE))
        await write_past_snapshot(cluster, 3)
        await assert_all_members_hold(cluster, "key", VALUE)
        cluster.kill_members(*cluster.names)
        rest = b"\xff" * 512 + path.read_bytes()[len(old_content) + 512 :] if fault == "damaged" else b""
        path.write_bytes(old_content + rest)
        for snapshot_path in sorted(path.parents[1].glob("snap/*.snap"))[:-2]:
            snapshot_path.unlink()  # As etcd does every 30 s.
        await recover_from_first_disk(cluster)
        await commit_with_retries(cluster.store, Put("new", b"1"))
        await assert_all_members_hold(cluster, "key", VALUE)
        await assert_all_members_hold(cluster, "new", b"1")


FILL_SCRIPT = (
    'cd "$0" && mount -t tmpfs -o size=160m tmpfs "$0" && cp -a ./. "$0" && cd "$OLDPWD"'
    ' && ! cat /dev/zero > "$0/filler"'
)


@pytest.mark.parametrize(
    ("script", "error"),
    [('mount -o bind,ro "$0" "$0"', "Read-only file system"), (FILL_SCRIPT, "No space left on device")],
    ids=["read-only", "full"],
)
async def test_store_restarts_with_the_writes_of_an_unwritable_disk(tmp_path, script, error):
    async with SupervisedCluster(tmp_path) as cluster:
        leader = await cluster.wait_until_ready()
        followers = [name for name in cluster.names if name != leader]
        for name in followers:
            cluster.save_disk(name)
        await commit_with_retries(cluster.store, Put("key", VALUE))
        await assert_all_members_hold(cluster, "key", VALUE)
        cluster.kill_members(*cluster.names)
        for name in followers:
            cluster.replace_disk(name, "old")
        cluster.start_members(*followers)
        prefix = build_mount_prefix(script, cluster.config.members[leader].data_directory)
        cluster.start_members(leader, command_prefix=prefix)
        await cluster.wait_until_ready(*followers)
        assert await read_value(cluster.store, "key") == VALUE
        await cluster.wait_for_unready_reason(leader, error)


@pytest.mark.parametrize("source_index", [0, 1])
async def test_backup_by_the_runbooks_steps_under_load_restores(tmp_path, source_index):
    keys = []

    async def write_keys(store):
        for index in itertools.count():
            await commit_with_retries(store, Put(f"key/{index:08}", VALUE))
            keys.append(f"key/{index:08}")
            await asyncio.sleep(0.01)

    async with SupervisedCluster(tmp_path) as cluster, asyncio.TaskGroup() as group:
        name, writer = cluster.names[source_index], group.create_task(write_keys(cluster.store))
        await wait_until(lambda: asyncio.sleep(0, len(keys) > 2 * SNAPSHOT_ENTRY_COUNT))
        expected_keys = list(keys)
        await assert_all_members_hold(cluster, expected_keys[-1], VALUE)
        cluster.processes[name].terminate()
        await asyncio.to_thread(cluster.processes[name].wait)
        shutil.copytree(cluster.config.members[name].data_directory, tmp_path / f"{cluster.names[0]}.copy")
        cluster.start_members(name)
        await cluster.wait_until_ready()
        writer.cancel()
        cluster.kill_members(*cluster.names)
        cluster.replace_disk(cluster.names[0], "old")
        await recover_from_first_disk(cluster)
        restored_keys = [entry.key for entry in (await cluster.store.read_range("key/", "key0")).entries]
        assert restored_keys[: len(expected_keys)] == expected_keys
        await commit_with_retries(cluster.store, Put("new", b"1"))
        await assert_all_members_hold(cluster, "new", b"1")
