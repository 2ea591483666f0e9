"""The operator's recovery against the real Lifecycle, in virtual time."""

import asyncio

import pytest

from spotmesh.store.member.recovery import RecoveryError, recover_store
from tests.store.member_model import Disk, FakeNode, FakePeers, VirtualTimeLoop, World

SETTLE_DURATION_S = 60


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


def run_world(seed, operate):
    async def run():
        world = World(seed, member_count=3)
        raft = asyncio.create_task(world.run_raft())
        for name in world.names:
            world.start_member(name)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert all(map(world.is_serving, world.names))
        await operate(world)
        assert not raft.done()

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(run())


@pytest.mark.parametrize("seed", range(3))
def test_interrupted_recovery_leaves_the_store_stopped_and_can_be_repeated(seed):
    async def operate(world):
        await lose_two_disks(world)
        source_name = world.names[1]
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
        failed_names = []

        async def start_seed_and_exit(node, generation):
            view = await start_seed(node, generation)
            failed_names[:] = failed_names or world.processes
            world.processes.pop(failed_names[0], None)
            return view

        world.processes.clear()
        monkeypatch.setattr(FakeNode, "start_seed", start_seed_and_exit)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert not any(map(world.is_serving, world.names))
        source_name = next(name for name in world.names if name not in failed_names)
        await recover_store(FakePeersWithDelayedSeedOrders(world, "operator"), world.names, source_name)
        await asyncio.sleep(SETTLE_DURATION_S)
        assert all(map(world.is_serving, world.names))

    run_world(seed, operate)
