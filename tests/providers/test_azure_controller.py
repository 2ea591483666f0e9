"""Promise 4 with real controllers and the real provider, in virtual time, under each Behavior."""

import dataclasses
import functools

import pytest
from msgspec.structs import replace

from spotmesh.protocol.slots import SLOT_PREFIX
from tests.support.azure.market import AzureMarket
from tests.support.azure.model import Behavior
from tests.support.control_plane.world import build_config, create_world

SWITCHES = [item.name for item in dataclasses.fields(Behavior) if item.name != "lacks_preview_events"]
BEHAVIORS = {
    "simplest": Behavior(),
    **{name: Behavior(**{name: True}) for name in SWITCHES},
    "all": Behavior(**dict.fromkeys(SWITCHES, True)),
}
STOCKOUT = "ZonalAllocationFailed", "no capacity"
REPLICA_COUNT = 3


@pytest.fixture(params=BEHAVIORS)
def world(request):
    config = build_config(REPLICA_COUNT, 1, load_time_s=40)
    config = replace(config, regions={"r0": replace(config.regions["r0"], zones=["1"])})
    create_market = functools.partial(AzureMarket, behavior=BEHAVIORS[request.param])
    with create_world(config, create_market=create_market) as world:
        world.fake = fake = world.markets["r0"].fake
        yield world
    assert fake.invalid_requests == []
    assert len(set(fake.created_names)) == len(fake.created_names), "a slot was launched twice"


def wait_until_clean(world, timeout_s=600):
    """Wait for a ready fleet, beside which no machine, disk or interface exists."""
    world.run_until(
        lambda: world.is_converged() and len(world.fake.list_resources()) == 3 * len(world.read_records()),
        timeout_s,
    )


def test_evictions_and_teardown_leave_nothing(world):
    wait_until_clean(world)
    evicted_vms = list(world.fake.vms.values())[:2]
    for vm in evicted_vms:
        world.fake.remove_vm(vm)
    world.run_for(60)
    assert not any(vm in evicted_vms for vm in world.fake.resources.values())
    assert not any(
        vm.vm_id in (record.machine_id or "") for record in world.read_records() for vm in evicted_vms
    )
    wait_until_clean(world)
    world.change_settings(mode="teardown")
    world.run_until(lambda: not world.read_records(), 120)
    assert world.fake.list_resources() == []


def test_late_stockouts_leave_nothing_even_if_a_failed_machine_boots(world):
    world.fake.create_error = STOCKOUT
    world.run_until(lambda: world.fake.created_names, 60)
    world.run_for(5.5)
    for vm in world.fake.vms.values():
        world.fake.boot_vm(vm)
    world.run_for(60)
    actions = {decision.action for decision in world.leader.get_status().decisions}
    assert "refused" in actions or world.fake.behavior.removes_failed_machines
    world.fake.create_error = None
    world.run_until(lambda: not any(vm.error for vm in world.fake.vms.values()), 60)
    wait_until_clean(world, 900)


def test_lost_replies_and_late_calls_launch_each_slot_once(world):
    world.timeout_rates = {"launch": 0.7, "terminate": 0.5, "list": 0.1}
    world.late_delivery_share = 0.5
    for _ in range(3):
        world.run_for(60)
        for vm in list(world.fake.vms.values())[:1]:
            world.fake.remove_vm(vm)
    world.timeout_rates = {}
    wait_until_clean(world)


@pytest.mark.parametrize("phase", ["before", "after"])
def test_leader_that_pauses_in_a_launch_and_wakes_after_the_machines_end(world, phase):
    def pause_leader(controller, kind, current_phase):
        if (kind, current_phase) == ("launch", phase):
            controller.pause(150)
            world.on_checkpoint = lambda *_: None

    world.on_checkpoint = pause_leader
    world.run_for(100)
    for vm in list(world.fake.vms.values()):
        world.fake.remove_vm(vm)
    world.run_for(120)
    wait_until_clean(world)


def test_deallocated_machine_is_deleted(world):
    wait_until_clean(world)
    market = world.markets["r0"]
    machine, vm = next(iter(market.vms_by_machine.items()))
    vm.power_state = "deallocated"
    market.end_machine(machine, "stopped")
    world.run_until(lambda: vm.name not in world.fake.vms, 30)
    wait_until_clean(world)


def test_resources_of_machines_that_had_no_record_are_collected(world):
    wait_until_clean(world)
    world.restart_controllers(after_s=30)
    world.run_for(5)
    for vm in list(world.fake.vms.values()):
        world.fake.remove_vm(vm)
    for key in [key for key in world.store.values if key.startswith(SLOT_PREFIX)]:
        del world.store.values[key]
    world.run_for(60)
    wait_until_clean(world)
