"""`--wait` ends when clients are served by the changed fleet, whatever the records say."""

from msgspec.structs import replace

from spotmesh.controller.status.operation_progress import get_cordon_progress, get_rollout_progress
from tests.support.control_plane.world import build_config


def test_rollout_is_complete_only_once_the_new_revision_serves_the_demand(start_world):
    world = start_world(build_config(min_ready_replicas=2, load_time_s=30))
    old_machines = world.list_machines()
    world.change_settings(revision="2")
    world.run_for(5)
    for machine in old_machines:
        world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_until(lambda: get_rollout_progress(world.leader.get_status(), "2").is_complete, 120)
    assert len(world.list_ready_machines()) >= 6


def test_rollout_is_not_complete_without_replicas(start_world):
    world = start_world(build_config())
    world.change_settings(mode="teardown", revision="2")
    world.run_until(lambda: not world.read_records(), 60)
    world.run_for(1)
    progress = get_rollout_progress(world.leader.get_status(), "2")
    assert (progress.is_complete, "no replica is ready" in progress.text) == (False, True)


def test_cordon_of_an_unconfigured_region_is_complete_unless_it_has_records(start_world):
    status = replace(start_world(build_config()).leader.get_status(), regions={})
    assert get_cordon_progress(status, "removed").is_complete
    assert get_cordon_progress(status, "r0") == (False, "2 replicas remain in r0.")
