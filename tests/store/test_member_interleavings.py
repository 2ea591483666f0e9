"""Crashes, pauses, partitions and stale disks at random points. A seed replays its interleaving."""

import asyncio
import logging

import pytest

from spotmesh.store.member import decision
from tests.store.member_model import Disk, VirtualTimeLoop, World

FAULT_COUNT = 25
RECOVERY_TIMEOUT_S = 120


async def inject_faults(world):
    """At most one disk is stale at a time: the next one fails only after that member votes again."""
    random, names = world.random, world.names
    copies = {name: [] for name in names}
    stale_name = None
    world.pause_probability = random.choice([0, 0.003, 0.02])
    for _ in range(FAULT_COUNT):
        await asyncio.sleep(random.expovariate(random.choice([3, 0.4])))
        if stale_name and world.is_serving(stale_name):
            stale_name = None
        name = random.choice(names)
        if world.acknowledged:
            copies[name].append(world.copy_disk(name))
        fault = random.choice(["kill", "kill all", "kill etcd", "partition", "heal", "heal"])
        if fault == "kill etcd":
            world.processes.pop(name, None)
        elif fault == "partition":
            layers = random.choice([["raft"], ["supervisor"], ["raft", "supervisor"]])
            peers = random.sample([key for key in names if key != name], random.randint(1, len(names) - 1))
            world.cuts |= {(layer, name, peer) for layer in layers for peer in peers}
        elif fault == "heal":
            world.cuts.clear()
        else:
            name = next((key for key, item in world.processes.items() if item.leader is item), name)
            targets = names if fault == "kill all" else [name]
            await asyncio.gather(*map(world.kill_member, targets))
            if stale_name in (None, name) and world.acknowledged:
                stale_name = name
                world.disks[name] = random.choice([Disk(), *copies[name]])
                copies[name] = [disk for disk in copies[name] if disk is not world.disks[name]]
            for target in random.sample(targets, len(targets)):
                await asyncio.sleep(random.expovariate(5))
                world.start_member(target)
    world.cuts.clear()
    world.pause_probability = 0


async def run_interleaving(seed):
    """Return the violation, or None."""
    world = World(seed, member_count=(3, 3, 5)[seed % 3])
    raft = asyncio.create_task(world.run_raft())
    for name in world.names:
        world.start_member(name)
    await inject_faults(world)
    write_count = len(world.acknowledged)
    for _ in range(RECOVERY_TIMEOUT_S):
        await asyncio.sleep(1)
        if all(map(world.is_serving, world.names)) and len(world.acknowledged) > write_count:
            break
    else:
        return (
            world.violation
            or f"no recovery: {[item.get_unready_reason() for item in world.lifecycles.values()]}"
        )
    assert not raft.done(), raft.exception()
    entries = max((process.log for process in world.processes.values()), key=lambda log: log.position).entries
    if any(entries[index : index + 1] != [entry] for _, index, entry in world.acknowledged):
        return "the final log lacks an acknowledged write"
    return world.violation


def find_violation(seed):
    logging.disable()
    try:
        with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
            return runner.run(run_interleaving(seed))
    finally:
        logging.disable(logging.NOTSET)


@pytest.mark.parametrize("seed", range(24))
def test_no_acknowledged_write_is_lost_and_all_members_return(seed):
    assert find_violation(seed) is None


@pytest.mark.scenario
@pytest.mark.parametrize("first_seed", range(100, 1100, 100))
def test_a_thousand_more_interleavings(first_seed):
    violations = {seed: find_violation(seed) for seed in range(first_seed, first_seed + 100)}
    assert {seed: violation for seed, violation in violations.items() if violation} == {}


def test_model_detects_a_store_that_serves_from_one_disk(monkeypatch):
    monkeypatch.setattr(decision, "get_min_voter_count", lambda _: 1)
    assert any("write" in (find_violation(seed) or "") for seed in range(100))


def test_model_detects_a_recovery_that_waits_only_for_a_majority(monkeypatch):
    plan_start = decision.plan_start

    def plan_with_majority(name, names, reports):
        return plan_start(name, list(reports) if len(reports) > len(names) // 2 else names, reports)

    monkeypatch.setattr(decision, "plan_start", plan_with_majority)
    assert any("write" in (find_violation(seed) or "") for seed in range(100))
