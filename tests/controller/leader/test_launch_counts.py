"""How many machines the controller buys when its evidence arrives late, at once or not at all."""

import pytest

from spotmesh.providers.base import UnknownOutcomeError
from tests.support.control_plane.world import build_config


@pytest.mark.parametrize("duration_s", [0, 4, 8])
def test_wave_in_every_pool_replaces_each_replica_at_most_once(start_world, duration_s):
    world = start_world(
        build_config(40, 4, policy="risk", load_time_s=60, max_replicas=1000), controller_count=1
    )
    machines, launch_count = world.list_running_machines(), len(world.list_machines())
    victims = world.rng.sample(machines, int(0.4 * len(machines)))
    for index, machine in enumerate(victims):
        market = world.markets[machine.identity.offering.region]
        world.schedule(duration_s * index / len(victims), market.reclaim_machine, machine, 30)
    world.run_for(25)
    new_target = max(world.leader.candidate.summary.target_replicas, len(machines))
    assert 0.9 * len(victims) <= len(world.list_machines()) - launch_count <= 1.2 * new_target


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="carried-35: every refusing pool is probed at once"
)
def test_end_of_a_stockout_buys_only_the_missing_replicas(start_world):
    world = start_world(build_config(2, 12, max_replicas=30), is_converged=False, controller_count=1)
    for market in world.markets.values():
        market.capacity["on-demand"] = 0
    world.run_for(10)
    for market in world.markets.values():
        market.capacity["on-demand"] = 1000
    world.run_for(90)
    assert len(world.list_machines()) == 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="carried-37: it looks like the end of the demand"
)
def test_fleet_keeps_its_size_while_the_load_balancer_is_down(start_world):
    world = start_world(build_config(min_ready_replicas=2), controller_count=1)
    world.run_for(100)
    world.routers["router"] = {"open_stream_count": 0, "attempt_count": 0, "admitted_count": 0}
    world.run_for(120)
    assert len(world.list_ready_machines()) == 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="contracts-2: the machine may still appear")
def test_teardown_does_not_wait_for_a_launch_that_ec2_never_answered(start_world):
    world = start_world(build_config(1, 1), is_converged=False, controller_count=1)
    world.markets["r0"].launch_error, world.markets["r0"].max_listing_delay_s = (
        UnknownOutcomeError("500"),
        300,
    )
    world.restart_controllers()
    world.run_for(30)
    world.change_settings(mode="teardown")
    world.run_until(lambda: not world.read_records(), 80)
