"""The end of a partition that cut off a router together with the replicas that it uses."""

import pytest

from spotmesh.config.router import RouterConfig
from tests.support.control_plane.world import build_config

ROUTERS = {name: RouterConfig(region="r0", address="", admin_address="") for name in ("router", "far")}
STREAMS_PER_ROUTER = 300
REPORT = {"open_stream_count": STREAMS_PER_ROUTER, "attempt_count": 30, "admitted_count": 30}


def serve_streams(world, machines):
    for machine in machines:
        machine.stream_count = STREAMS_PER_ROUTER // len(machines)


def partition_fleet(start_world, duration_s):
    """Return the world and the replicas that are cut off with router `far`. Their successors are ready."""
    config = build_config(
        8, 2, routers=ROUTERS, policy="even-spread", min_ready_replicas=8, silent_replica_timeout_s=3600
    )
    world = start_world(config, controller_count=1)
    world.routers = {"router": REPORT, "far": REPORT}
    far_machines = list(world.markets["r1"].machines)
    serve_streams(world, world.markets["r0"].machines)
    serve_streams(world, far_machines)
    world.run_for(90)
    del world.routers["far"]
    for machine in far_machines:
        machine.is_silent = True
    world.run_for(duration_s)
    assert len(world.list_ready_machines()) > 8 and not list_retired_machines(world)
    return world, far_machines


def list_retired_machines(world):
    return [machine for machine in world.list_machines() if machine.is_draining or not machine.is_running]


@pytest.mark.parametrize("router_delay_s", [0, 6, 100])
@pytest.mark.parametrize("duration_s", [100, 330])
def test_no_replica_is_retired_until_the_serving_router_reports(start_world, duration_s, router_delay_s):
    world, far_machines = partition_fleet(start_world, duration_s)
    for machine in far_machines:
        machine.is_silent = False
    world.run_for(router_delay_s)
    assert not list_retired_machines(world)
    world.routers["far"] = REPORT
    world.run_for(10)
    assert not list_retired_machines(world)
    world.run_until(world.is_converged, 600)


def test_fleet_shrinks_if_the_silent_router_serves_no_client(start_world):
    world, far_machines = partition_fleet(start_world, 330)
    for machine in far_machines:
        machine.is_silent, machine.stream_count = False, 0
    world.run_until(world.is_converged, 600)
