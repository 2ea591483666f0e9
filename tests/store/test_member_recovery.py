"""The operator's recovery against the real Lifecycle, in virtual time."""

import asyncio
import copy

import pytest
from msgspec.structs import replace

from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.member.recovery import (
    RecoveryError,
    check_recovery_is_possible,
    describe_reports,
    recover_store,
    wait_for_seed,
)
from tests.store.member_model import SETTLE_DURATION_S, Disk, FakeNode, FakePeers, run_world


class PeersWithoutSeedOrders(FakePeers):
    async def request_seed(self, name, proposal):
        raise asyncio.CancelledError


class PeersThatLoseStopRequests(FakePeers):
    async def request_stop(self, name):
        return False


class FakePeersWithDelayedSeedOrders(FakePeers):
    async def request_seed(self, name, proposal):
        await asyncio.sleep(2)
        return await super().request_seed(name, proposal)


async def lose_two_disks(world):
    for name in world.names[1:]:
        await world.kill_member(name)
        world.disks[name] = Disk()
        world.start_member(name)
    await asyncio.sleep(SETTLE_DURATION_S)
    assert not world.processes


@pytest.mark.parametrize("seed", range(3))
def test_interrupted_recovery_leaves_the_store_stopped_and_can_be_repeated(seed):
    async def operate(world):
        await lose_two_disks(world)
        with pytest.raises(RecoveryError, match="has no log"):
            await recover_store(FakePeers(world, "operator"), world.names, world.names[1])
        source_name = world.names[0]
        with pytest.raises(asyncio.CancelledError):
            await recover_store(PeersWithoutSeedOrders(world, "operator"), world.names, source_name)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert not world.processes
        result = await recover_store(FakePeers(world, "operator"), world.names, source_name)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert result.name == source_name
        assert all(map(world.is_serving, world.names))

    run_world(seed, operate)


def test_first_disks_count_as_lost_once_their_logs_are_deleted():
    async def operate(world):
        for name in world.names[1:]:
            await world.kill_member(name)
            world.disks[name].logs.clear()
            world.start_member(name)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert not world.processes

    run_world(0, operate)


def test_recovery_does_not_start_until_every_member_has_the_stop_request():
    async def operate(world):
        await lose_two_disks(world)
        with pytest.raises(RecoveryError):
            await recover_store(PeersThatLoseStopRequests(world, "operator"), world.names, None)
        assert not world.processes

    run_world(0, operate)


@pytest.mark.parametrize("seed", range(3))
def test_member_whose_etcd_fails_to_start_does_not_seed_ahead_of_the_operator(seed, monkeypatch):
    start_seed = FakeNode.start_seed

    async def operate(world):
        forced_names = []

        async def start_seed_and_exit(node, generation, copied_entries, is_forced):
            view = await start_seed(node, generation, copied_entries, is_forced)
            if is_forced:
                forced_names.extend(world.processes)
            else:
                world.processes.clear()
            return view

        world.processes.clear()
        monkeypatch.setattr(FakeNode, "start_seed", start_seed_and_exit)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert not any(map(world.is_serving, world.names))
        source_name = world.names[seed]
        await recover_store(FakePeersWithDelayedSeedOrders(world, "operator"), world.names, source_name)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert forced_names == [source_name]
        assert all(map(world.is_serving, world.names))

    run_world(seed, operate)


async def restore_backups(world, backups, names):
    """Return the writes that the restored store acknowledged."""
    await world.kill_all_members()
    world.disks |= {name: copy.deepcopy(backups[name]) for name in names}
    await world.start_and_settle(names)
    world.acknowledged.clear()
    peers = FakePeers(world, "operator")
    await wait_for_seed(peers, await recover_store(peers, world.names, None))
    assert any(map(world.is_serving, names))
    await asyncio.sleep(5)
    await world.kill_all_members()
    return list(world.acknowledged)


@pytest.mark.parametrize("restart_count", [0, 1, 3])
def test_member_that_returns_after_a_recovery_does_not_undo_it(restart_count):
    async def operate(world):
        backups = copy.deepcopy(world.disks)
        for _ in range(restart_count):
            await world.kill_all_members()
            await world.start_and_settle(world.names)
        writes = await restore_backups(world, backups, world.names[1:])
        await world.start_and_settle(world.names)
        assert all(world.holds_writes(name, writes) for name in world.names)

    run_world(0, operate)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("old_indexes", [[], [0], [1, 2]])
def test_disks_of_two_recoveries_from_one_backup_wait_for_the_operator(seed, old_indexes):
    """The members with old_indexes store no recovery IDs, as under ce442ee."""

    async def operate(world):
        backups = copy.deepcopy(world.disks)
        await restore_backups(world, backups, world.names[:2])
        writes = await restore_backups(world, backups, world.names[1:])
        for index in old_indexes:
            for log in world.disks[world.names[index]].logs.values():
                log.recovery_ids = ()
        await world.start_and_settle(world.names)
        assert not world.processes
        peers = FakePeers(world, "operator")
        with pytest.raises(RecoveryError, match="different recoveries; select one with --source"):
            await recover_store(peers, world.names, None)
        await recover_store(peers, world.names, world.names[2])
        await asyncio.sleep(SETTLE_DURATION_S)
        await world.kill_all_members()
        await world.start_and_settle(world.names)
        assert all(world.holds_writes(name, writes) for name in world.names)

    run_world(seed, operate)


@pytest.mark.parametrize("do_members_restart", [False, True])
def test_members_do_not_replace_the_source_of_an_interrupted_recovery(do_members_restart):
    async def operate(world):
        source_name, *other_names = world.names
        backup = world.copy_disk(source_name)
        await asyncio.sleep(10)
        await world.kill_all_members()
        discarded_writes, world.disks[source_name] = world.acknowledged[-1:], backup
        world.cuts = {("supervisor", name, source_name) for name in other_names}
        await world.start_and_settle(world.names)
        with pytest.raises(asyncio.CancelledError):
            await recover_store(PeersWithoutSeedOrders(world, "operator"), world.names, source_name)
        world.cuts.clear()
        if do_members_restart:
            await world.kill_all_members()
        await world.start_and_settle(world.names if do_members_restart else [])
        assert not world.processes
        assert (
            f"--source {source_name}` has not finished"
            in world.lifecycles[other_names[0]].get_unready_reason()
        )
        await recover_store(FakePeers(world, "operator"), world.names, source_name)
        await asyncio.sleep(SETTLE_DURATION_S)
        await world.kill_all_members()
        await world.start_and_settle(world.names)
        assert all(map(world.is_serving, world.names))
        assert not world.holds_writes(source_name, discarded_writes)

    run_world(0, operate)


def test_recovery_from_a_source_that_cannot_start_is_an_error(monkeypatch):
    async def fail_to_start(*_):
        raise OSError("Input/output error")

    async def operate(world):
        await lose_two_disks(world)
        monkeypatch.setattr(FakeNode, "start_seed", fail_to_start)
        peers = FakePeers(world, "operator")
        with pytest.raises(RecoveryError, match="failed to start on member-0"):
            await wait_for_seed(peers, await recover_store(peers, world.names, None))

    run_world(0, operate)


def test_aborted_recovery_does_not_delay_a_later_restart():
    async def operate(world):
        await world.kill_member(world.names[2])
        await asyncio.sleep(10)
        await world.kill_all_members()
        await world.start_and_settle(world.names[:2])
        await asyncio.gather(*map(FakePeers(world, "operator").request_stop, world.names))
        await asyncio.sleep(SETTLE_DURATION_S)
        world.start_member(world.names[2])
        await asyncio.sleep(3)
        assert world.processes

    run_world(0, operate)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("do_all_restart", [False, True])
def test_store_that_was_recovered_during_the_upgrade_restarts_unattended(seed, do_all_restart):
    async def operate(world):
        await lose_two_disks(world)
        await recover_store(FakePeers(world, "operator"), world.names, None)
        await asyncio.sleep(SETTLE_DURATION_S)
        source_name, *other_names = world.names
        for name in other_names:  # As if they had joined under ce442ee.
            world.processes[name].log.recovery_ids = ()
        writes = list(world.acknowledged)
        await world.kill_member(source_name)
        await asyncio.sleep(10)
        if do_all_restart:
            await world.kill_all_members()
        await world.start_and_settle(world.names if do_all_restart else [source_name])
        assert all(world.is_serving(name) and world.holds_writes(name, writes) for name in world.names)
        await world.kill_all_members()
        await world.start_and_settle(world.names)
        assert all(world.is_serving(name) and world.processes[name].log.recovery_ids for name in world.names)

    run_world(seed, operate)


async def restart_with_hung_disk(world, monkeypatch, method_name):
    """The last member's calls of method_name wait for the returned event."""
    method, is_disk_responsive = getattr(FakeNode, method_name), asyncio.Event()

    async def wait_and_call(node, *arguments):
        if node._name == world.names[2]:
            await is_disk_responsive.wait()
        return await method(node, *arguments)

    monkeypatch.setattr(FakeNode, method_name, wait_and_call)
    await world.start_and_settle(world.names)
    assert not world.processes
    return is_disk_responsive


@pytest.mark.parametrize("method_name", ["read_disk", "save_generation"])
def test_recovery_passes_over_a_member_whose_disk_hangs(monkeypatch, method_name):
    async def operate(world):
        await world.kill_all_members()
        writes, peers = list(world.acknowledged), FakePeers(world, "operator")
        is_disk_responsive = await restart_with_hung_disk(world, monkeypatch, method_name)
        if method_name == "read_disk":
            assert "stop it" in describe_reports(world.names, await peers.collect_reports(world.names))[2]
            assert "the disk of member-2" in world.lifecycles[world.names[0]].get_unready_reason()
        await wait_for_seed(peers, await recover_store(peers, world.names, None))
        is_disk_responsive.set()
        await asyncio.sleep(SETTLE_DURATION_S)
        assert all(world.is_serving(name) and world.holds_writes(name, writes) for name in world.names)
        assert world.violation is None

    run_world(0, operate)


def test_recovery_passes_over_a_member_whose_killed_etcd_does_not_exit(monkeypatch):
    stop = FakeNode.stop

    async def operate(world):
        async def stop_without_exit(node, grace_period_s=0):
            await stop(node, grace_period_s)
            if node._name == world.names[2] and not grace_period_s:
                await asyncio.Event().wait()

        monkeypatch.setattr(FakeNode, "stop", stop_without_exit)
        world.cuts = {("raft", world.names[2], name) for name in world.names[:2]}
        await asyncio.sleep(10)
        await world.kill_member(world.names[0])
        await world.start_and_settle(world.names[:1])
        writes, peers = list(world.acknowledged), FakePeers(world, "operator")
        await wait_for_seed(peers, await recover_store(peers, world.names, None))
        await asyncio.sleep(SETTLE_DURATION_S)
        assert all(world.is_serving(name) and world.holds_writes(name, writes) for name in world.names[:2])

    run_world(0, operate)


@pytest.mark.parametrize("member_count", [3, 5])
def test_recovery_is_refused_only_while_the_leader_may_have_a_quorum(member_count):
    async def operate(world):
        leader_name = next(name for name, process in world.processes.items() if process.leader is process)
        reports = {name: lifecycle.report for name, lifecycle in world.lifecycles.items()}
        with pytest.raises(RecoveryError, match="needs no recovery"):
            check_recovery_is_possible(world.names, {leader_name: reports[leader_name]})
        for index, name in enumerate(name for name in world.names if name != leader_name):
            status = None if index % 2 else replace(reports[name].status, has_leader=False)
            reports[name] = replace(reports[name], status=status)
            if index < member_count // 2:
                with pytest.raises(RecoveryError, match="needs no recovery"):
                    check_recovery_is_possible(world.names, reports)
            else:
                check_recovery_is_possible(world.names, reports)

    run_world(0, operate, member_count=member_count)


def test_repeated_recovery_leaves_a_serving_minority_running():
    async def operate(world):
        for name in world.names[2:]:
            await world.kill_member(name)
            for log in world.disks[name].logs.values():
                log.cluster_id += 1
        await asyncio.sleep(10)
        peers = FakePeers(world, "operator")
        await wait_for_seed(peers, await recover_store(peers, world.names, None))
        await world.start_and_settle(world.names[2:])
        with pytest.raises(RecoveryError, match="needs no recovery"):
            await recover_store(peers, world.names, None)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert list(filter(world.is_serving, world.names)) == world.names[:2]

    run_world(0, operate, member_count=5)


def test_recovery_that_is_repeated_at_once_leaves_the_store_running(monkeypatch):
    get_status = FakeNode.get_status

    async def get_status_of_leader(node):
        """A member that has caught up from a snapshot votes for seconds before it answers a call."""
        if not (status := await get_status(node)).is_leader:
            raise StoreUnavailableError("etcd does not answer")
        return status

    async def operate(world):
        await lose_two_disks(world)
        monkeypatch.setattr(FakeNode, "get_status", get_status_of_leader)
        peers = FakePeers(world, "operator")
        await wait_for_seed(peers, await recover_store(peers, world.names, None))
        with pytest.raises(RecoveryError, match="needs no recovery"):
            check_recovery_is_possible(world.names, await peers.collect_reports(world.names))

    run_world(0, operate)


def test_recovery_names_a_hung_leader_while_a_follower_is_unreachable(monkeypatch):
    async def operate(world):
        leader_name = next(name for name, process in world.processes.items() if process.leader is process)
        await world.kill_member(next(name for name in world.names if name != leader_name))
        peers = FakePeers(world, "operator")
        with monkeypatch.context() as patch:
            patch.setattr(FakeNode, "is_progressing", lambda node: asyncio.sleep(2, False))
            await asyncio.sleep(15)
            with pytest.raises(RecoveryError, match=f"{leader_name} claims to lead.*stop that member"):
                await recover_store(peers, world.names, None)
        await asyncio.sleep(5)
        with pytest.raises(RecoveryError, match="needs no recovery"):
            await recover_store(peers, world.names, None)

    run_world(0, operate)


def test_recovery_names_a_slow_member_that_may_hold_the_only_copy_of_a_write(monkeypatch):
    async def operate(world):
        await world.kill_all_members()
        world.disks[world.names[0]] = Disk()
        await restart_with_hung_disk(world, monkeypatch, "read_disk")
        with pytest.raises(RecoveryError, match="the disk of member-2 did not answer"):
            await recover_store(FakePeers(world, "operator"), world.names, None)
        assert not world.processes

    run_world(0, operate)


@pytest.mark.xfail(reason="known-23", strict=True, raises=AssertionError)
def test_majority_restarts_unattended_while_one_member_stays_down():
    async def operate(world):
        await world.kill_all_members()
        await world.start_and_settle(world.names[1:])
        assert all(map(world.is_serving, world.names[1:]))

    run_world(0, operate)
