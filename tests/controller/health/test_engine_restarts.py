"""An engine that exits, fails to load or restarts repeatedly."""

import math

import pytest

from tests.support.control_plane.world import build_config


def test_engine_that_cannot_restart_gets_its_successor_at_once(start_world):
    world = start_world(build_config(3, 1, load_time_s=360, min_ready_replicas=3), is_converged=False)
    world.run_for(400)
    machine = world.list_machines()[0]
    machine.ready_at, machine.engine_error = math.inf, "exit code 1"
    world.run_until(world.holds_floor, 420)


@pytest.mark.xfail(reason="clouds-4: an agent's drain is final", raises=AssertionError, strict=True)
def test_machine_that_reboots_keeps_its_slot(start_world):
    world = start_world(build_config(3, 1, load_time_s=100, min_ready_replicas=3))
    world.run_for(30)
    machine = world.list_machines()[0]
    machine.is_draining = True
    world.run_for(5)
    machine.is_draining, machine.ready_at = False, world.now + 30
    world.run_for(120)
    assert machine.is_running


def test_engine_that_restarts_once_keeps_its_machine(start_world):
    world = start_world(build_config(3, 1, load_time_s=100, min_ready_replicas=3))
    world.run_for(30)
    machines = world.list_machines()
    machines[0].ready_at = world.now + 30
    world.run_for(60)
    assert world.list_running_machines() == machines


@pytest.mark.parametrize("max_replicas", [3, 12])
@pytest.mark.parametrize("uptime_s", [2, 30])
def test_engine_in_a_crash_loop_is_replaced(start_world, max_replicas, uptime_s):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=max_replicas))
    machine = world.list_machines()[0]
    machine.max_uptime_s = uptime_s
    world.run_until(lambda: not machine.is_running and world.holds_floor(), 70 + 3 * uptime_s)


def test_engine_that_cannot_restart_gives_up_its_slot_at_max_replicas(start_world):
    world = start_world(build_config(3, 1, load_time_s=100, min_ready_replicas=3, max_replicas=3))
    world.run_for(30)
    machine = world.list_machines()[0]
    machine.ready_at, machine.engine_error = math.inf, "exit code 1"
    world.run_for(3)
    machine.engine_error = "exit code 1 before the server was ready"
    world.run_until(world.holds_floor, 157)


def test_engine_that_fails_a_restart_keeps_its_slot_during_a_pause(start_world):
    world = start_world(build_config(3, 1, load_time_s=100, max_replicas=3))
    world.change_settings(mode="paused")
    machine = world.list_machines()[0]
    machine.ready_at = world.now + 50
    world.schedule(3, setattr, machine, "engine_error", "exit code 1")
    world.run_for(60)
    assert machine in world.list_ready_machines()


@pytest.mark.parametrize("is_hung", [False, True])
def test_failed_engine_keeps_its_machine_until_a_pause_ends(start_world, is_hung):
    world = start_world(build_config(3, 1))
    world.change_settings(mode="paused")
    machine = world.list_machines()[0]
    vars(machine).update({"speed": 0} if is_hung else {"ready_at": math.inf, "engine_error": "exit code 1"})
    world.run_for(200)
    assert machine.is_running
    world.change_settings(mode="running")
    world.run_until(lambda: not machine.is_running, 5)


@pytest.mark.parametrize("engine_error", [None, "exit code 1"])
def test_failed_first_load_keeps_its_machine_until_a_pause_ends(start_world, engine_error):
    world = start_world(build_config(3, 1), is_converged=False)
    world.run_until(world.list_machines, 10)
    machine = world.list_machines()[0]
    machine.ready_at, machine.engine_error = math.inf, engine_error
    world.change_settings(mode="paused")
    world.run_for(200)
    assert machine.is_running
    world.change_settings(mode="running")
    world.run_until(lambda: not machine.is_running, 5)
