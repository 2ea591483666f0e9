"""One unfit member does not keep the store down. The real Lifecycle, in virtual time."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.member.node import Node
from tests.store.member_model import SETTLE_DURATION_S, Disk, FakeNode, run_world


async def stop_with_writes_on_one_disk(world):
    """Roll back all disks but the first. Return the acknowledged writes."""
    backups = {name: world.copy_disk(name) for name in world.names[1:]}
    await asyncio.sleep(10)
    writes = list(world.acknowledged)
    await asyncio.sleep(2)
    await world.kill_all_members()
    world.disks |= backups
    return writes


def assert_others_serve(world, writes):
    assert all(world.is_serving(name) and world.holds_writes(name, writes) for name in world.names[1:])


@pytest.mark.parametrize("member_count", [3, 5])
def test_log_of_a_read_only_disk_is_copied_and_its_member_is_named(member_count):
    async def operate(world):
        writes, name = await stop_with_writes_on_one_disk(world), world.names[0]
        world.disks[name].write_error = "Read-only file system"
        await world.start_and_settle(world.names)
        assert_others_serve(world, writes)
        assert "Read-only file system" in world.lifecycles[name].get_unready_reason()
        world.disks[name].write_error = None
        await asyncio.sleep(SETTLE_DURATION_S)
        assert world.is_serving(name)

    run_world(0, operate, member_count)


def make_etcd_exit(world, monkeypatch, name):
    start_process = FakeNode._start_process

    async def start_and_exit(node, member_id):
        await start_process(node, member_id)
        world.processes.pop(name, None)

    monkeypatch.setattr(FakeNode, "_start_process", start_and_exit)


@pytest.mark.parametrize("member_count", [3, 5])
def test_member_whose_etcd_exits_is_passed_over(member_count, monkeypatch):
    async def operate(world):
        writes = await stop_with_writes_on_one_disk(world)
        make_etcd_exit(world, monkeypatch, world.names[0])
        await world.start_and_settle(world.names)
        assert_others_serve(world, writes)
        assert world.lifecycles[world.names[0]].start_counts["seed"] == 1

    run_world(0, operate, member_count)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("isolated_index", range(3))
def test_store_restarts_without_a_member_whose_peer_port_is_unreachable(seed, isolated_index):
    async def operate(world):
        writes, isolated_name = await stop_with_writes_on_one_disk(world), world.names[isolated_index]
        other_names = [name for name in world.names if name != isolated_name]
        world.cuts = {("raft", isolated_name, name) for name in other_names}
        await world.start_and_settle(world.names)
        await asyncio.sleep(3 * SETTLE_DURATION_S)
        assert all(world.is_serving(name) and world.holds_writes(name, writes) for name in other_names)
        world.cuts.clear()
        await asyncio.sleep(SETTLE_DURATION_S)
        assert world.is_serving(isolated_name)

    run_world(seed, operate)


def test_member_that_left_the_configuration_stops_counting_as_a_voter():
    async def operate(world):
        await world.kill_member(world.names[-1])
        world.names = [*world.names[:-1], "replacement"]
        world.disks["replacement"] = Disk()
        for name in world.names[:-1]:
            await world.kill_member(name)
            await world.start_and_settle([name])
        await world.start_and_settle(["replacement"])
        for name in world.names[:2]:
            await world.kill_member(name)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert all(map(world.is_serving, world.names[2:]))
        assert world.violation is None

    run_world(0, operate, member_count=5)


def test_disks_that_return_to_a_store_that_formed_without_them_are_kept():
    async def operate(world):
        await world.kill_all_members()
        disks, writes = world.disks, list(world.acknowledged)
        world.disks = {name: Disk() for name in world.names}
        await world.start_and_settle(world.names)
        for name in world.names:
            await world.kill_member(name)
            world.disks[name] = disks[name]
            await world.start_and_settle([name])
        assert all(world.is_serving(name) and world.holds_writes(name, writes) for name in world.names)

    run_world(0, operate)


def test_member_with_a_foreign_disk_joins_after_the_advised_steps():
    async def operate(world):
        name = world.names[0]
        await world.kill_member(name)
        for log in world.disks[name].logs.values():
            log.cluster_id += 1
        await world.start_and_settle([name])
        assert "Empty its data_directory and restart it" in world.lifecycles[name].get_unready_reason()
        await world.kill_member(name)
        world.disks[name] = Disk()
        await world.start_and_settle([name])
        assert world.is_serving(name)

    run_world(0, operate)


def test_follower_that_serves_no_read_is_not_ready(monkeypatch):
    async def operate(world):
        name = next(name for name, process in world.processes.items() if process.leader is not process)
        with monkeypatch.context() as patch:
            patch.setattr(FakeNode, "is_progressing", lambda node: asyncio.sleep(2, node._name != name))
            await asyncio.sleep(15)
            reasons = {key: lifecycle.get_unready_reason() for key, lifecycle in world.lifecycles.items()}
        assert "check this member's disk" in reasons.pop(name)
        assert not any(reasons.values())
        await asyncio.sleep(5)
        assert world.lifecycles[name].get_unready_reason() is None

    run_world(0, operate)


def test_leader_that_hangs_without_stepping_down_is_not_ready(monkeypatch):
    get_status = FakeNode.get_status

    async def operate(world):
        name = next(name for name, process in world.processes.items() if process.leader is process)
        lifecycle = world.lifecycles[name]
        status = lifecycle.report.status

        async def get_old_status(node):
            return status if node._name == name else await get_status(node)

        with monkeypatch.context() as patch:
            patch.setattr(FakeNode, "get_status", get_old_status)
            world.cuts = {("raft", name, other) for other in world.names if other != name}
            await asyncio.sleep(SETTLE_DURATION_S)
            assert "check this member's disk" in lifecycle.get_unready_reason()
            assert not lifecycle.report.is_leader
            other_names = [key for key in world.names if key != name]
            for key in other_names:
                await world.kill_member(key)
            await asyncio.sleep(10)
            assert not lifecycle.report.is_leader
            await world.start_and_settle(other_names)
        world.cuts.clear()
        await asyncio.sleep(SETTLE_DURATION_S)
        assert lifecycle.get_unready_reason() is None

    run_world(0, operate)


@pytest.mark.parametrize("do_all_restart", [False, True])
def test_writes_need_a_majority_of_the_configured_members(monkeypatch, do_all_restart):
    start_learner, failing_names = FakeNode.start_learner, set()

    async def start_or_exit(node, invitation):
        await start_learner(node, invitation)
        for name in failing_names:
            node._world.processes.pop(name, None)

    async def operate(world):
        monkeypatch.setattr(FakeNode, "start_learner", start_or_exit)
        for name in world.names[3:]:
            failing_names.add(name)
            await world.kill_member(name)
            await world.start_and_settle([name])
        if do_all_restart:
            await world.kill_all_members()
            await world.start_and_settle(world.names)
        assert all(map(world.is_serving, world.names[:3]))
        await world.kill_member(world.names[2])
        await asyncio.sleep(1)
        writes = list(world.acknowledged)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert world.acknowledged == writes
        failing_names.clear()
        await world.start_and_settle(world.names[2:3])
        assert all(map(world.is_serving, world.names))
        assert len(world.processes[world.names[0]].voter_ids) == 5

    run_world(0, operate, member_count=5)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("member_count", "new_names"),
    [
        (3, ["replacement"]),
        (4, ["replacement"]),
        (4, []),
        (3, ["member-2"]),
        (4, ["member-3"]),
        (5, ["member-4"]),
    ],
)
def test_one_of_few_members_is_replaced_by_a_rolling_restart(seed, member_count, new_names):
    async def operate(world):
        await world.kill_member(world.names[-1])
        kept_names = world.names[:-1]
        world.names = kept_names + new_names
        for name in new_names:
            world.disks[name], world.moved_addresses[name] = Disk(), "new-address"
        await world.start_and_settle(new_names)
        for name in world.random.sample(kept_names, len(kept_names)):
            writes = list(world.acknowledged)
            await world.kill_member(name)
            await world.start_and_settle([name])
            assert world.is_serving(name) and world.holds_writes(name, writes)
        assert all(map(world.is_serving, world.names))
        assert world.violation is None

    run_world(seed, operate, member_count)


@pytest.mark.parametrize("is_member_joining", [False, True])
def test_leader_keeps_running_through_a_long_defragmentation(monkeypatch, is_member_joining):
    """The real Node.reclaim_space() runs. Meanwhile etcd answers no status call."""
    get_status, duration_s = FakeNode.get_status, 100

    async def operate(world):
        leader_name = next(name for name, process in world.processes.items() if process.leader is process)
        leader, node = world.processes[leader_name], world.lifecycles[leader_name]._node
        loop, start_times = asyncio.get_running_loop(), []

        async def defragment(*_, **__):
            start_times.append(loop.time())
            await asyncio.sleep(duration_s)

        async def get_full_status():
            if start_times and loop.time() < start_times[0] + duration_s:
                await asyncio.sleep(2)
                raise StoreUnavailableError("timeout")
            return replace(await get_status(node), has_space_alarm=not start_times, database_bytes=100)

        if is_member_joining:
            name = next(name for name in world.names if name != leader_name)
            world.cuts = {("raft", leader_name, name)}
            await world.kill_member(name)
            world.start_member(name)
            await asyncio.sleep(5)
        member_ids = {name: process.member_id for name, process in world.processes.items()}
        node._config, node._endpoint = Mock(quota_bytes=100), Mock(maintenance=Mock(Defragment=defragment))
        node.get_status = get_full_status
        for method_name in ("reclaim_space", "_defragment_database"):
            monkeypatch.setattr(FakeNode, method_name, getattr(Node, method_name), raising=False)
        await asyncio.sleep(duration_s)
        assert len(start_times) == 1
        assert {name: process.member_id for name, process in world.processes.items()} == member_ids
        world.cuts.clear()
        await asyncio.sleep(SETTLE_DURATION_S)
        assert world.processes[leader_name] is leader
        assert not any(lifecycle.get_unready_reason() for lifecycle in world.lifecycles.values())

    run_world(0, operate)


@pytest.mark.parametrize(
    ("database_bytes", "load_time_s", "seed_count"), [(4 << 30, 200, 1), (4 << 30, 3600, 2), (1 << 20, 40, 2)]
)
def test_restart_waits_for_a_second_voter_that_loads_a_large_database(
    monkeypatch, database_bytes, load_time_s, seed_count
):
    """Like etcd, it answers neither calls nor Raft messages from its promotion until it has loaded."""
    get_status, promote_learner, loading_ids = FakeNode.get_status, FakeNode.promote_learner, set()

    async def operate(world):
        async def get_status_once_loaded(node):
            if node._process.member_id in loading_ids:
                raise StoreUnavailableError("timeout")
            return await get_status(node)

        async def add_slow_learner(node, name, add_learner=FakeNode.add_learner):
            member_id = await add_learner(node, name)
            if count_seeds() == 1 and len(node._process.voter_ids) == 1:
                loading_ids.add(member_id)
            return member_id

        async def promote_and_block(node, member_id):
            await promote_learner(node, member_id)
            if member_id in loading_ids:
                world.cuts = {("raft", node._name, name) for name in world.names if name != node._name}

        def count_seeds():
            return sum(lifecycle.start_counts["seed"] for lifecycle in world.lifecycles.values())

        await world.kill_all_members()
        writes = list(world.acknowledged)
        monkeypatch.setattr(FakeNode, "get_status", get_status_once_loaded)
        monkeypatch.setattr(FakeNode, "count_snapshot_bytes", lambda *_: asyncio.sleep(0, database_bytes))
        monkeypatch.setattr(FakeNode, "add_learner", add_slow_learner)
        monkeypatch.setattr(FakeNode, "promote_learner", promote_and_block)
        for name in world.names:
            world.start_member(name)
        for _ in range(load_time_s):
            await asyncio.sleep(1)
            if count_seeds() > 1:
                break
        assert world.cuts
        loading_ids.clear()
        world.cuts.clear()
        await asyncio.sleep(SETTLE_DURATION_S)
        assert all(world.is_serving(name) and world.holds_writes(name, writes) for name in world.names)
        assert count_seeds() == seed_count

    run_world(0, operate)
