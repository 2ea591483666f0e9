"""During a canary, an answer keeps its revision through a reconnect and a resume."""

import pytest

from spotmesh.protocol.canary import Canary, TrafficSplit
from spotmesh.protocol.replicas import ReplicaEntry
from spotmesh.router.directory import DirectoryUpdate
from tests.support.data_plane import wait_until
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import NO_STALL_OPTIONS, ScriptedEngine

ALL_CANARY = TrafficSplit(Canary("2", 1 - 1e-9))
ALL_STABLE = TrafficSplit(Canary("2", 1e-9))
ROLLED_BACK = TrafficSplit(None, ("2",))


@pytest.mark.parametrize("is_replica_lost_first", [False, True])
@pytest.mark.parametrize(
    ("first_split", "second_split", "revision"),
    [
        (ALL_CANARY, ALL_CANARY, "2"),
        (ALL_CANARY, ALL_STABLE, "2"),
        (ALL_CANARY, ROLLED_BACK, "2"),
        (ALL_STABLE, ALL_CANARY, "1"),
    ],
    ids=["same share", "lowered share", "rollback", "raised share"],
)
async def test_answer_keeps_its_revision(
    tmp_path, first_split, second_split, revision, is_replica_lost_first
):
    engines = [ScriptedEngine() for _ in range(4)]
    async with start_router_pair(tmp_path, engines=engines[:2], **NO_STALL_OPTIONS) as pair:
        for engine in engines[2:]:
            handle = await pair.plane.add_replica(engine, revision="2")
            entry = ReplicaEntry(handle.machine.identity.slot_id, "r", handle.proxy.address, revision="2")
            pair.second.worker._subset.apply_update(DirectoryUpdate([entry], [], split=second_split))
        pair.first.dispatcher.balancer.set_split(first_split)
        await wait_until(lambda: len(pair.second.dispatcher.balancer.links) == len(engines))
        client = ManualClient({"prompt": "hello", "max_tokens": 100, "stream": True})
        exchange = client.start_exchange(pair.first)
        (first_engine,) = await wait_until(lambda: [each for each in engines if each.generations])
        first_replica = pair.plane.replicas[engines.index(first_engine)]
        first_engine.generations[0].add_text("one ")
        await wait_until(lambda: client.text)

        pair.first.kill()
        await exchange
        if is_replica_lost_first:
            first_replica.kill()
            await wait_until(lambda: len(pair.second.dispatcher.links) < len(engines))
        exchange = client.start_exchange(pair.second)
        if not is_replica_lost_first:
            await wait_until(lambda: pair.second.dispatcher.reconnector.streams)
            first_engine.generations[0].add_text("two ")
            await wait_until(lambda: client.text == "one two ")
            first_replica.kill()
        (second_engine,) = await wait_until(
            lambda: [each for each in engines if each.generations and each is not first_engine]
        )
        (generation,) = second_engine.generations
        held_text = client.text
        assert generation.prefix == held_text
        generation.add_text("end")
        generation.finish()
        await exchange

        assert (client.response.is_complete, client.text) == (True, held_text + "end")
        replicas = (first_replica, pair.plane.replicas[engines.index(second_engine)])
        assert [each.machine.identity.revision for each in replicas] == [revision] * 2
        assert sum(len(each.requests) for each in engines) == 2
