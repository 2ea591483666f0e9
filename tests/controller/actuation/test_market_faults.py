"""Failed calls, stockouts, throttling and stale listings leak no machine."""

import asyncio
from collections import Counter

import pytest

from spotmesh.controller.actuation.terminator import MAX_CALLS_PER_REGION
from spotmesh.protocol.slots import Offering
from tests.support.control_plane.market import MarketClient
from tests.support.control_plane.world import build_config, reclaim_region

SPOT = Offering("r0", "a", "spot")


def count_capacity_types(world):
    return Counter(machine.identity.offering.capacity_type for machine in world.list_running_machines())


def test_machine_from_a_failed_call_is_tracked_despite_a_lagging_listing(start_world):
    """dstack issue 3453."""
    world = start_world(build_config(load_time_s=100), is_converged=False)
    world.timeout_rates["launch"] = 1.0
    for market in world.markets.values():
        market.list_delay_s = 20
    world.run_for(6)
    for machine in world.list_machines():
        machine.is_silent = True
    world.run_until(world.is_consistent, 40)
    assert len(world.list_machines()) == 6


def test_machine_stays_tracked_and_billed_while_termination_fails(start_world):
    """dstack issue 1551."""
    world = start_world(build_config(3))
    machine, market = world.markets["r0"].machines[0], world.markets["r0"]
    market.fails_terminations, machine.is_draining = True, True
    world.run_for(600)
    world.leader.crash(restart_after_s=5)
    world.run_for(600)
    states = {record.machine_id: record.state for record in world.read_records()}
    assert states[machine.identity.machine_id] == "terminating"
    assert world.leader.get_status().cost.hourly_cost == 4 * 30
    market.fails_terminations = False
    world.run_until(world.is_converged, 30)
    assert not machine.is_running


@pytest.mark.parametrize("policy", ["spothedge", "risk"])
def test_stockout_falls_back_to_on_demand_with_bounded_calls_and_returns_to_spot(start_world, policy):
    """Kubernetes autoscaler issue 4438. The fake rejects a token with new parameters (runs-on 251)."""
    world = start_world(build_config(12, policy=policy, max_replicas=60))
    for market in world.markets.values():
        market.capacity["spot"] = 0
    reclaim_region(world, "r0")
    world.run_until(lambda: count_capacity_types(world)["on-demand"] > 0, 10)
    first_refusals_end = world.now + 1
    world.run_for(90)
    world.leader.crash(restart_after_s=5)
    world.run_for(210)
    for market in world.markets.values():
        times = [time for time, _, outcome in market.launch_calls if outcome == "refused"]
        assert sum(time < first_refusals_end for time in times) <= 4
        later_times = [time for time in times if time >= first_refusals_end]
        assert all(fourth - first > 60 for first, fourth in zip(later_times, later_times[3:], strict=False))
    for market in world.markets.values():
        market.capacity["spot"] = 1000
    world.run_until(lambda: count_capacity_types(world)["on-demand"] == 0, 600)


def test_throttling_is_paced_and_never_taken_for_a_stockout(start_world):
    """runs-on pull request 29."""
    world = start_world(build_config(24, 1, policy="even-spread"), is_converged=False)
    market = world.markets["r0"]
    market.calls_per_s, market.call_burst = 2, 5
    world.run_until(lambda: len(market.machines) == 24, 3 + 1.5 * (24 - 5) / 2)
    outcomes = Counter(outcome for _, _, outcome in market.launch_calls)
    assert outcomes["launched"] == 24
    assert 0 < outcomes["throttled"] <= 12
    assert count_capacity_types(world) == {"spot": 24}
    assert not world.leader.candidate.summary.refusal_times


@pytest.mark.parametrize("fault", ["stale", "empty", "half"])
def test_bad_listings_neither_terminate_nor_relaunch_a_replica(start_world, fault):
    """Kubernetes autoscaler issue 10147."""
    world = start_world(build_config())
    for market in world.markets.values():
        if fault == "stale":
            market.list_delay_s = 200
        else:
            market.filter_listing = lambda machines: machines[: len(machines) // 2 if fault == "half" else 0]
    world.run_for(60)
    world.leader.crash(restart_after_s=5)
    world.run_for(340)
    assert len(world.list_machines()) == len(world.list_running_machines()) == 6


def test_orphan_that_appears_late_in_listings_is_removed(start_world):
    """BOSH Azure CPI issue 765. The orphan's agent confirms nothing and ends nothing."""
    world = start_world(build_config())
    market = world.markets["r0"]
    market.list_delay_s = 20
    orphan = market.create_machine("orphan", SPOT, "1")
    orphan.is_silent = orphan.is_confirmed = True
    world.run_until(world.is_consistent, 35)
    world.run_until(lambda: not orphan.is_running and world.is_converged(), 330)
    assert orphan.termination_cause == "terminated"


def test_terminations_of_a_wave_share_a_few_connections_per_region(start_world, monkeypatch):
    world = start_world(build_config(120))
    terminate_machine, open_ids, open_counts = MarketClient.terminate_machine, set(), []

    async def terminate_slowly(client, machine_id):
        open_ids.add(machine_id)
        open_counts.append(len(open_ids))
        await asyncio.sleep(1)
        open_ids.remove(machine_id)
        return await terminate_machine(client, machine_id)

    monkeypatch.setattr(MarketClient, "terminate_machine", terminate_slowly)
    machines = list(world.markets["r0"].machines)
    for machine in machines:
        machine.is_draining = True
    world.run_until(lambda: not any(machine.is_running for machine in machines), 30)
    assert len(machines) > max(open_counts) == MAX_CALLS_PER_REGION
