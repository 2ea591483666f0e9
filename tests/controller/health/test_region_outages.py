"""Repeated network outages of a region or of the controllers' site."""

import pytest
from msgspec.structs import replace

from spotmesh.config.router import RouterConfig
from tests.support.control_plane.world import build_config


def build_single_cloud_config(replica_count, region_count, **options):
    config = build_config(replica_count, region_count, **options)
    return replace(config, regions={name: replace(item, cloud="c") for name, item in config.regions.items()})


def interrupt_region(world, outage_s, uptime_s):
    """Cut r0 off from the controllers and the router once. Return whether the floor held in each second."""
    samples = []
    for second in range(outage_s + uptime_s):
        for machine in world.markets["r0"].machines:
            machine.is_silent = second < outage_s
        world.routers["router"] = {"ready_replica_count": len(world.list_serving_machines())}
        world.run_for(1)
        samples.append(world.holds_floor())
    return samples


@pytest.mark.parametrize("max_replicas", [6, 24])
@pytest.mark.parametrize(("load_time_s", "uptime_s"), [(10, 10), (100, 10), (100, 45)])
def test_floor_returns_beside_a_region_whose_network_flaps(start_world, max_replicas, load_time_s, uptime_s):
    config = build_single_cloud_config(
        6, 3, min_ready_replicas=6, max_replicas=max_replicas, load_time_s=load_time_s
    )
    world = start_world(config)
    samples = [item for _ in range(8) for item in interrupt_region(world, 28, uptime_s)]
    assert all(samples[28 + uptime_s + load_time_s + 35 :])
    assert len(world.list_running_machines()) == 6
    assert len(world.list_machines()) <= 6 + 3 + 2


def test_two_outages_of_the_controllers_own_site_replace_no_replica(start_world):
    world = start_world(build_single_cloud_config(6, 3, min_ready_replicas=6, load_time_s=100))
    machines = world.list_machines()
    for second in range(52 * 2 + 150):
        for index, machine in enumerate(world.list_machines()):
            # The agents reconnect over a few seconds.
            machine.is_silent = second < 52 * 2 and second % 52 < 27 + index % 3
        world.routers["router"] = {"ready_replica_count": len(world.list_serving_machines())}
        world.run_for(1)
    assert world.list_running_machines() == machines


def test_replica_that_started_between_its_regions_outages_does_not_count(start_world):
    world = start_world(build_single_cloud_config(6, 3, min_ready_replicas=6))
    interrupt_region(world, 10, 20)
    market = world.markets["r0"]
    market.reclaim_machine(next(item for item in market.machines if item.is_running), 0)
    world.run_for(20)
    assert sum(machine in market.machines for machine in world.list_ready_machines()) == 2
    interrupt_region(world, 10, 60)
    assert all(interrupt_region(world, 28, 0))


@pytest.mark.parametrize("restarts_standby", [False, True])
def test_new_leader_keeps_the_successors_of_a_flapping_region(start_world, restarts_standby):
    world = start_world(build_single_cloud_config(6, 3, min_ready_replicas=6, load_time_s=30))
    interrupt_region(world, 10, 20)
    interrupt_region(world, 10, 60)
    for controller in list(world.controllers.values()) if restarts_standby else [world.leader]:
        controller.crash(restart_after_s=5)
    world.run_for(100)
    assert all(interrupt_region(world, 28, 280))
    world.run_until(world.is_converged, 60)


@pytest.mark.parametrize("max_replicas", [6, 24])
def test_two_short_outages_end_no_replica(start_world, max_replicas):
    config = build_single_cloud_config(6, 3, min_ready_replicas=6, max_replicas=max_replicas, load_time_s=100)
    world = start_world(config)
    machines = world.list_machines()
    interrupt_region(world, 10, 20)
    interrupt_region(world, 10, 280)
    assert set(machines) <= set(world.list_serving_machines())
    world.run_until(world.is_converged, 40)


def test_floor_returns_beside_a_region_that_flaps_together_with_its_router(start_world):
    routers = {"local": RouterConfig(region="r0", address="", admin_address="")}
    world = start_world(build_single_cloud_config(6, 3, min_ready_replicas=6, routers=routers))
    machines = list(world.markets["r0"].machines)
    samples = [item for _ in range(8) for item in interrupt_region(world, 28, 10)]
    assert all(samples[70:])
    assert set(machines) <= set(world.list_serving_machines())
    world.change_settings(cordon_region="r0")
    world.run_until(lambda: not any(machine.is_running for machine in machines), 20)


@pytest.mark.xfail(
    reason="fleets-2: the loss of the whole fleet looks the same", strict=True, raises=AssertionError
)
def test_outage_between_a_healthy_fleet_and_the_controllers_site_buys_no_machine(start_world):
    world = start_world(build_single_cloud_config(6, 3, min_ready_replicas=6))
    for machine in world.list_machines():
        machine.is_silent = True
    world.routers["router"] = {"ready_replica_count": 0}
    world.run_for(27)
    assert len(world.list_machines()) == 6
