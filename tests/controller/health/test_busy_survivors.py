"""A replica that is slow because of its load is not a failed replica."""

import pytest

from tests.support.control_plane.world import build_config, reclaim_region


@pytest.mark.parametrize("speed", [0.9, 1.0])
def test_busy_survivors_are_not_replaced(start_world, speed):
    """Ray issue 54070. Full replicas whose reports arrive late and irregularly keep running."""
    world = start_world(build_config(9))
    reclaim_region(world, "r0")
    survivors = world.markets["r1"].machines + world.markets["r2"].machines
    for second in range(400):
        for machine in survivors:
            machine.stream_count, machine.speed, machine.is_silent = 150, speed, second % 10 < 6
        world.run_for(1)
    assert all(machine.is_running and not machine.is_draining for machine in survivors)
    assert len(world.list_running_machines()) == 9


def test_slow_busy_survivor_is_drained_only_when_the_others_cover_the_demand(start_world):
    world = start_world(build_config(9))
    reclaim_region(world, "r0")
    survivors = world.markets["r1"].machines + world.markets["r2"].machines
    serving_count = len(survivors)
    # The routers' open streams all run at speed 0.8, so the same requests need this many healthy replicas.
    needed_count = 0.8 * (world.demand_replicas - 0.5)
    for second in range(400):
        for machine in survivors:
            machine.stream_count, machine.speed, machine.is_silent = 150, 0.8, second % 10 < 6
        world.run_for(1)
        previous_count = serving_count
        serving_count = sum(machine.is_running and not machine.is_draining for machine in survivors)
        if serving_count < previous_count:
            machines = [machine for machine in world.list_ready_machines() if not machine.is_draining]
            assert sum(machine.speed for machine in machines) >= needed_count
            assert sum(machine not in survivors for machine in machines) > len(survivors) - serving_count
    assert serving_count >= 3
