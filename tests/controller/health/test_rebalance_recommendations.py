"""A cloud's warning of a likely reclaim starts a successor."""

from tests.support.control_plane.world import build_config


def test_every_rebalance_recommendation_starts_a_successor_at_once(start_world):
    world = start_world(build_config(24, policy="spothedge"))
    machine_count = len(world.list_machines())
    for machine in world.markets["r0"].machines:
        machine.is_reclaim_likely = True
    world.run_until(lambda: len(world.list_machines()) >= machine_count + 8, 3)


def test_rebalance_recommendation_during_a_load_starts_one_successor(start_world):
    config = build_config(3, policy="spothedge", load_time_s=100)
    world = start_world(config, is_converged=False)
    world.run_for(20)
    machine = world.markets["r0"].machines[0]
    world.markets["r0"].on_launch = lambda machine: setattr(machine, "is_reclaim_likely", True)
    machine.is_reclaim_likely = True
    world.run_until(lambda: len(world.list_machines()) == 4, 3)
    world.run_for(70)
    assert len(world.list_running_machines()) == len(world.list_machines()) == 4


def test_zone_with_a_rebalance_recommendation_restores_the_floor_when_no_other_sells(start_world):
    world = start_world(build_config(3, 1, policy="spothedge", min_ready_replicas=3, max_replicas=40))
    market = world.markets["r0"]
    market.capacity["on-demand"] = 0
    market.on_launch = lambda machine: setattr(machine, "is_reclaim_likely", True)
    market.machines[0].is_reclaim_likely = True
    market.reclaim_machine(market.machines[1], 0)
    world.run_for(1)
    world.run_until(world.holds_floor, 70)
    world.run_for(100)
    assert len(market.machines) <= 5
