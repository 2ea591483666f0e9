"""Status says when the whole fleet misses the configured figures."""

from msgspec.structs import replace

from tests.support.control_plane.world import build_config


def find_warnings(world, text):
    return [warning for warning in world.leader.get_status().warnings if text in warning]


def test_slow_fleet_is_a_warning_and_one_slow_replica_is_not(start_world):
    world = start_world(build_config())
    machines = world.list_ready_machines()
    for machine in machines:
        machine.stream_count = 50
    machines[0].speed = 0.6
    world.run_for(15)
    assert find_warnings(world, "spotmesh profile") == []
    for machine in machines:
        machine.speed = 0.6
    world.run_for(25)
    (warning,) = find_warnings(world, "spotmesh profile")
    assert "60% or less of the speed in `replica`" in warning


def test_long_load_time_is_a_warning(start_world):
    world = start_world(build_config(load_time_s=60))
    assert find_warnings(world, "load_time_s") == []
    world.restart_controllers(replica=replace(world.config.replica, load_time_s=10))
    world.run_for(15)
    (warning,) = find_warnings(world, "load_time_s")
    assert warning.endswith("replica.load_time_s is 10")
