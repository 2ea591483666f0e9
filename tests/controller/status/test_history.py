"""What the dashboard is given: samples, decisions and replica counts."""

from collections import Counter
from unittest.mock import AsyncMock

from msgspec.structs import replace

from spotmesh.controller.state.decisions import DecisionLog
from spotmesh.controller.state.keys import HISTORY_KEY_PREFIX
from spotmesh.controller.status.history import CHUNK_COUNT, StatusHistory
from spotmesh.controller.status.residency import build_resident_statuses
from spotmesh.policy.base import Demand
from spotmesh.protocol.slots import Offering
from spotmesh.protocol.status import ResidentStatus
from tests.support.control_plane.world import build_config, reclaim_region


def list_decisions(world, action):
    return [decision for decision in world.leader.get_status().decisions if decision.action == action]


def test_pause_of_a_controller_is_not_recorded_as_an_outage(start_world):
    world, history = start_world(build_config()), StatusHistory()
    controller = world.leader
    fetch_status = AsyncMock(side_effect=controller.get_status)
    task = controller.start_task(history.sample_periodically(controller.observer, fetch_status))
    world.run_for(10)
    controller.pause(12)
    world.run_for(30)
    task.cancel()
    assert {sample.ready_replicas for sample in history.list_samples(0)} == {6}
    assert history.list_samples(world.now - 3)


def test_restarted_controller_loads_the_last_hour(start_world):
    world, history, restarted_history = start_world(build_config()), StatusHistory(), StatusHistory()
    leader, status = world.leader, world.leader.get_status()
    storing = leader.start_task(history.store_periodically(leader.store, lambda: True))
    for index in range(1, 2501):
        history.add_status(replace(status, time=2.0 * index))
        if index % 500 == 0:
            world.run_for(15)
    storing.cancel()
    loading = leader.start_task(restarted_history.store_periodically(leader.store, lambda: False))
    world.run_for(1)
    loading.cancel()
    assert restarted_history.list_samples(0) == history.list_samples(0)
    assert sum(key.startswith(HISTORY_KEY_PREFIX) for key in world.store.values) == CHUNK_COUNT


def test_separate_reclaims_have_their_own_decisions(start_world):
    world = start_world(build_config(6, 1, policy="even-spread"))
    market, start_time = world.markets["r0"], world.now
    for machines in (market.machines[:1], market.machines[1:3]):
        for machine in machines:
            market.reclaim_machine(machine, 5)
        world.run_for(45)
    for action in ("preempted", "launch"):
        decisions = list_decisions(world, action)[-2:]
        assert [(int(item.time - start_time), item.count) for item in decisions] == [(0, 1), (45, 2)]


def test_refused_launches_are_not_counted_as_launches(start_world):
    world = start_world(build_config(policy="spothedge"), is_converged=False)
    world.markets["r0"].capacity["spot"] = 0
    world.run_for(30)
    assert sum(decision.count for decision in list_decisions(world, "launch")) == len(world.list_machines())


def test_lost_replica_under_notice_does_not_count_as_ready(start_world):
    world = start_world(build_config())
    market = world.markets["r0"]
    world.leader.unreachable_peers.add("r0")
    market.reclaim_machine(market.machines[0], 3)
    for expected_count in (1, 0):
        world.run_for(2)
        region = world.leader.get_status().regions["r0"]
        assert (region.replicas_under_notice, region.ready_replicas_under_notice) == (1, expected_count)


def test_wave_without_a_controller_is_shown_afterwards(start_world):
    world = start_world(build_config(policy="risk"))
    market, start_time = world.markets["r0"], world.now
    world.restart_controllers(after_s=40)
    for machine in (machines := list(market.machines)):
        market.reclaim_machine(machine, 5)
    world.run_for(110)
    assert sum(item.count for item in list_decisions(world, "preempted")) == len(machines)
    reclaim_region(world, "r1")
    world.run_for(10)
    reasons = [item.reason for item in list_decisions(world, "launch") if item.time > start_time]
    assert any("after preemptions" in reason for reason in reasons), reasons


def test_stockout_that_returns_is_the_latest_decision():
    log = DecisionLog(iter([0, 60, 120]).__next__, [], Counter())
    for action in ("refused", "launch", "refused"):
        log.record(action, "reason", Offering("r0", "a", "spot"))
    assert [(item.action, item.count) for item in log.decisions] == [("launch", 1), ("refused", 2)]


def test_resident_demand_is_compared_with_the_capacity_inside():
    config = build_config()
    config.regions["r1"] = replace(config.regions["r1"], geography="europe")
    demand = Demand(800, 0, {}, resident_shares={"europe,uk": 0.25})
    statuses = build_resident_statuses(config, demand, {"r0": 700, "r1": 300})
    assert statuses == {"europe,uk": ResidentStatus(200, 300)}
