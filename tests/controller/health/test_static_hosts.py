"""Rollouts on four static hosts, of which one is stopped or broken."""

import math

import pytest

from spotmesh.config.machines import RegionConfig, ReservationConfig
from spotmesh.controller.status.operation_progress import find_suspension, get_rollout_progress
from spotmesh.providers.base import UnknownOutcomeError
from tests.support.control_plane.world import build_config

HOST_COUNT = 4


@pytest.fixture
def start_hosts(start_world):
    """Return a function that takes can_boot(host_index, revision), and returns a world that has settled."""

    def start(can_boot=lambda index, revision: True, max_replicas=HOST_COUNT):
        reservations = [ReservationConfig("rack", "a", HOST_COUNT, 1)]
        region = RegionConfig("own", "earth", ["a"], None, None, 0, "fake", reservations=reservations)
        config = build_config(
            HOST_COUNT, regions={"r0": region}, min_ready_replicas=1, max_replicas=max_replicas
        )
        world, machines = start_world(config, is_converged=False, controller_count=1), {}

        def assign_host(machine):
            """As the static provider does, use the free host whose last agent started first."""
            free = [
                index
                for index in range(HOST_COUNT)
                if index not in machines or not machines[index].is_running
            ]
            index = min(free, key=lambda index: machines[index].launched_at if index in machines else 0)
            if world.preferred_hosts.get(machine.identity.revision) in free:
                index = world.preferred_hosts[machine.identity.revision]
            machines[index] = machine
            if not can_boot(index, machine.identity.revision):
                machine.ready_at, machine.engine_error = math.inf, "exited with 1"

        world.preferred_hosts = {}
        world.markets["r0"].on_launch = assign_host
        world.run_for(100)
        return world

    return start


def list_serving_revisions(world):
    return sorted(machine.identity.revision for machine in world.list_ready_machines())


@pytest.mark.parametrize(("keeps_record", "stream_count"), [(False, 0), (True, 0), (True, 1)])
def test_rollout_completes_beside_a_stopped_host(start_hosts, keeps_record, stream_count):
    world = start_hosts()
    market = world.markets["r0"]
    machine, terminate_machine = market.machines[0], market.terminate_machine

    def terminate_on_running_host(machine_id):
        if machine_id == machine.identity.machine_id:
            raise UnknownOutcomeError("the host does not answer")
        return terminate_machine(machine_id)

    if keeps_record:
        market.terminate_machine, machine.is_draining = terminate_on_running_host, True
        machine.stream_count = stream_count
        world.schedule(2, setattr, machine, "is_silent", True)
    else:
        market.capacity["on-demand"] = HOST_COUNT - 1
        market.end_machine(machine, "stopped")
    world.run_for(3)
    world.change_settings(revision="2")
    world.run_until(
        lambda: get_rollout_progress(world.leader.get_status(), "2").is_complete, 200 if keeps_record else 400
    )
    world.run_until(lambda: list_serving_revisions(world) == ["2"] * 3, 90)


def test_rollout_completes_beside_a_host_that_boots_no_revision(start_hosts):
    world = start_hosts(lambda index, revision: index != 3)
    world.change_settings(revision="2")

    def is_complete():
        assert not find_suspension(world.leader.get_status(), "2")
        return list_serving_revisions(world) == ["2"] * 3

    world.run_until(is_complete, 300)


@pytest.mark.parametrize("max_replicas", [HOST_COUNT, 20])
@pytest.mark.parametrize("working_count", [HOST_COUNT, HOST_COUNT - 1])
def test_revision_that_boots_nowhere_takes_one_host_and_is_suspended(
    start_hosts, working_count, max_replicas
):
    world = start_hosts(lambda index, revision: index < working_count and revision == "1", max_replicas)
    world.change_settings(revision="2")
    for _ in range(600):
        world.run_for(1)
        assert len(world.list_ready_machines()) >= working_count - 1
    assert find_suspension(world.leader.get_status(), "2")


def test_host_that_a_bad_revision_took_returns_beside_a_broken_one(start_hosts):
    world = start_hosts(lambda index, revision: index != 3 and revision == "1")
    world.run_for(600)
    # The provider cannot tell a host on which the bad revision failed from the broken one.
    world.preferred_hosts["1"] = 3
    world.change_settings(revision="2")
    world.run_until(lambda: find_suspension(world.leader.get_status(), "2"), 200)
    world.run_until(lambda: list_serving_revisions(world) == ["1"] * 3, 60)


@pytest.mark.xfail(
    reason="goals-6: the revision is tried on a working host", raises=AssertionError, strict=True
)
def test_bad_revision_takes_no_working_host_beside_a_broken_one(start_hosts):
    world = start_hosts(lambda index, revision: index != 3 and revision == "1")
    world.change_settings(revision="2")
    for _ in range(300):
        world.run_for(1)
        assert list_serving_revisions(world) == ["1"] * 3
