"""Cordon, pause, rollout and teardown, in simulated time."""

import pytest

from spotmesh.controller.state.settings import InvalidChangeError, apply_change
from spotmesh.controller.status.operation_progress import (
    TeardownVerifier,
    get_cordon_progress,
    get_rollout_progress,
)
from spotmesh.protocol.slots import Offering
from spotmesh.protocol.status import OperatorSettings, SettingsChange
from tests.support.control_plane.world import build_config


def run_until_complete(world, get_progress, min_ready_count, timeout_s):
    """Return the largest number of machines that ran at once."""
    machine_counts = []

    def is_complete():
        assert len(world.list_ready_machines()) >= min_ready_count
        machine_counts.append(len(world.list_running_machines()))
        return get_progress(world.leader.get_status()).is_complete

    world.run_until(is_complete, timeout_s)
    return max(machine_counts)


@pytest.mark.parametrize("policy", ["risk", "spothedge"])
def test_rollout_replaces_a_quarter_at_a_time_and_new_before_old(start_world, policy):
    world = start_world(build_config(12, min_ready_replicas=12, min_regions=2, policy=policy))
    fleet_size = len(world.list_running_machines())
    world.change_settings(revision="2")
    peak_count = run_until_complete(world, lambda status: get_rollout_progress(status, "2"), 12, 300)
    assert {machine.identity.revision for machine in world.list_running_machines()} == {"2"}
    assert peak_count <= 1.6 * fleet_size


def test_revision_that_never_loads_retires_no_replica(start_world):
    world = start_world(build_config(8, min_ready_replicas=4))
    old_machines = world.list_machines()
    world.change_settings(revision="broken")
    for _ in range(300):
        for machine in world.list_machines():
            if machine not in old_machines:
                machine.ready_at = float("inf")
        world.run_for(1)
    assert world.list_ready_machines() == old_machines
    assert len(world.list_running_machines()) <= 14


def test_cordon_empties_the_region_after_its_streams_end(start_world):
    world = start_world(build_config())
    busy_machine = world.markets["r0"].machines[0]
    busy_machine.stream_count = 1
    world.change_settings(cordon_region="r0")
    world.run_for(100)
    assert busy_machine.is_draining and busy_machine.is_running
    busy_machine.stream_count = 0
    run_until_complete(world, lambda status: get_cordon_progress(status, "r0"), 6, 10)
    assert not any(machine.is_running for machine in world.markets["r0"].machines)


def test_drain_waits_for_a_long_answer_but_not_for_a_hung_engine(start_world):
    world = start_world(build_config())
    generating_machine, hung_machine = world.list_machines()[:2]
    generating_machine.stream_count = hung_machine.stream_count = 1
    world.change_settings(revision="2")
    world.run_until(lambda: generating_machine.is_draining and hung_machine.is_draining, 200)
    hung_machine.speed = 0.0
    world.run_for(900)
    assert (generating_machine.is_running, hung_machine.is_running) == (True, False)
    generating_machine.stream_count = 0
    world.run_until(lambda: not generating_machine.is_running, 5)


@pytest.mark.parametrize("policy", ["risk", "spothedge", "on-demand"])
def test_rollout_during_a_pause_retires_no_replica(start_world, policy):
    world = start_world(build_config(12, min_ready_replicas=4, policy=policy))
    world.run_for(120)
    ready_count = len(world.list_ready_machines())
    world.change_settings(mode="paused")
    world.change_settings(revision="2")
    world.run_for(60)
    assert len(world.list_ready_machines()) == ready_count


def test_pause_survives_a_change_of_leader_and_resume_ends_it(start_world):
    world = start_world(build_config())
    world.change_settings(mode="paused")
    world.leader.crash(restart_after_s=1)
    world.markets["r0"].reclaim_machine(world.markets["r0"].machines[0], 5)
    world.run_for(60)
    assert len(world.list_running_machines()) == 5
    world.change_settings(mode="running")
    world.run_until(world.is_converged, 30)


def test_teardown_is_verified_only_by_empty_listings_of_every_region(start_world):
    world = start_world(build_config(min_ready_replicas=6))
    world.change_settings(mode="teardown")
    world.run_until(lambda: not world.read_records(), 60)
    market = world.markets["r0"]
    market.list_delay_s = 20
    market.create_machine("late", Offering("r0", "a", "spot"), "1").is_silent = True
    run_until_complete(world, TeardownVerifier().get_progress, 0, 90)
    assert {machine.termination_cause for machine in world.list_machines()} == {"terminated"}


def test_teardown_is_not_verified_while_a_region_cannot_be_listed(start_world):
    world = start_world(build_config())
    world.change_settings(mode="teardown")
    world.run_until(lambda: not world.read_records(), 60)
    for controller in world.controllers.values():
        controller.unreachable_peers.add("r1")
    verifier = TeardownVerifier()
    verifier.get_progress(world.leader.get_status())
    world.run_for(60)
    assert verifier.get_progress(world.leader.get_status()) == (
        False,
        "Waiting for an empty listing from r1.",
    )


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (SettingsChange(cordon_region="r9"), "unknown region 'r9'; choose from r0, r1, r2"),
        (SettingsChange(cordon_region="r1"), "would leave 1 regions, and min_regions is 2"),
    ],
)
def test_invalid_change_names_its_cause(change, message):
    with pytest.raises(InvalidChangeError, match=message):
        apply_change(build_config(min_regions=2), OperatorSettings(cordoned_regions=("r0",)), change)


def test_repeated_change_keeps_the_values_and_raises_the_version():
    change = SettingsChange(cordon_region="r0")
    settings = apply_change(build_config(), OperatorSettings(), change)
    repeated = apply_change(build_config(), settings, change)
    assert (repeated.mode, repeated.cordoned_regions, repeated.revision) == ("running", ("r0",), None)
    assert repeated.version > settings.version
