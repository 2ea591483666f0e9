"""Status says when an engine's streams cannot survive their replica."""

from tests.controller.status.test_rated_figures import find_warnings
from tests.support.control_plane.world import build_config


def test_engine_that_can_neither_continue_nor_replay_is_a_warning(start_world):
    world = start_world(build_config())
    assert find_warnings(world, "chat template") == []
    for machine in world.list_ready_machines()[:2]:
        machine.unresumable_endpoints = ("responses", "chat", "unknown")
    world.run_for(2)
    (warning,) = find_warnings(world, "chat template")
    assert warning.startswith("2 replicas") and "of /v1/chat/completions, /v1/responses fail" in warning
