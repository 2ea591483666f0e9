"""`spotmesh apply` on running controllers, in simulated time."""

import contextlib
import datetime
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.live import LIVE_KEYS
from spotmesh.config.machines import MachineTypeConfig, RegionalTypeConfig
from spotmesh.config.policy import PolicyConfig
from spotmesh.config.schedule import ScheduleConfig
from spotmesh.controller.state.settings_backup import SettingsSigner
from spotmesh.controller.status.operation_progress import TeardownVerifier
from spotmesh.protocol.slots import SLOT_PREFIX
from spotmesh.protocol.status import OperatorSettings
from spotmesh.providers.base import Machine
from spotmesh.store.applied_config import AppliedSettings
from tests.support.control_plane.market import FakeMarket
from tests.support.control_plane.world import START_TIME, build_config

DEFAULTS = build_config(4, max_replicas=30)
REGION = replace(DEFAULTS.regions["r0"], machine_types={"small": RegionalTypeConfig(40, 90)})
CONFIG = replace(
    DEFAULTS,
    regions={
        "r0": REGION,
        "r1": replace(REGION, geography="europe", on_demand_price=40),
        "r2": replace(REGION, on_demand_price=35),
    },
    machine_types={"small": MachineTypeConfig(replace(DEFAULTS.replica, rated_streams=50))},
    min_ready_replicas=2,
)
VALUES_BY_KEY = {
    "model_aliases": ("alias",),
    "regions": {**CONFIG.regions, "r3": replace(REGION, cloud="cloud1", geography="asia")},
    "machine_types": {"small": MachineTypeConfig(replace(DEFAULTS.replica, rated_streams=25))},
    "round_trip_ms": {"earth": {"europe": 100}},
    "min_ready_replicas": 4,
    "min_regions": 2,
    "max_replicas": 12,
    "max_hourly_cost": 500.0,
    "initial_replicas": 7,
    "initial_resident_shares": {"europe": 0.75},
    "silent_replica_timeout_s": 100.0,
    "policy": PolicyConfig("on-demand", extra_replicas=3),
    "schedules": {"always": ScheduleConfig(cron="* * * * *", duration_s=3600, replicas=9)},
}


def summarize_fleet(world):
    status = world.leader.get_status()
    counts = Counter()
    for region in status.regions.values():
        counts[region.geography] += region.ready_replicas
    return status.needed_replicas, status.target_replicas, list(status.regions), counts["europe"]


@pytest.mark.parametrize("has_traffic", [False, True])
@pytest.mark.parametrize("key", LIVE_KEYS)
def test_applied_value_gives_the_fleet_of_a_service_that_starts_with_it(start_world, key, has_traffic):
    change, summaries = {key: VALUES_BY_KEY[key]}, []
    for action in ("start", "restart", "apply"):
        world = start_world(replace(CONFIG, **change) if action == "start" else CONFIG, is_converged=False)
        world.demand_replicas, world.routers = 4, world.routers if has_traffic else {}
        world.run_for(90)
        if action == "restart":
            world.markets |= {name: FakeMarket(world, name) for name in {"r3"} - world.markets.keys()}
            world.restart_controllers(**change)
        elif action == "apply":
            world.apply_config(**change)
        world.run_for(90)
        summaries.append(summarize_fleet(world))
    # Once the demand is measured, an initial value has no effect.
    first_index = has_traffic and key.startswith("initial_")
    assert summaries[first_index:] == [summaries[-1]] * (3 - first_index)


def test_status_can_be_built_at_every_step_of_adding_a_region(start_world):
    world = start_world(CONFIG, controller_count=1)
    controller, region_counts = world.leader, set()

    def build_statuses(remaining_count):
        region_counts.add(len(controller.get_status().regions))
        if remaining_count:
            world.loop.call_soon(build_statuses, remaining_count - 1)

    replace_config = controller.observer.replace_config

    async def replace_config_under_polling(*arguments):
        build_statuses(20)
        await replace_config(*arguments)

    controller.observer.replace_config = replace_config_under_polling
    world.apply_config(regions=VALUES_BY_KEY["regions"])
    assert region_counts == {3, 4}


def test_change_of_the_policy_keeps_the_measured_demand(start_world):
    world = start_world(build_config(8))
    for demand_replicas, name in [(4, "even-spread"), (2, "on-demand")]:
        world.demand_replicas = demand_replicas
        world.run_for(200)
        world.apply_config(policy=PolicyConfig(name, extra_replicas=0))
        for _ in range(120):
            world.run_for(0.25)
            assert not world.leader or world.leader.candidate.summary.needed_replicas <= demand_replicas


@pytest.mark.parametrize("is_running", [False, True])
def test_options_that_lose_a_running_machine_are_rejected(start_world, is_running):
    world = start_world(build_config(2, 1))
    market = world.markets["r0"]
    machine, regions = (
        market.machines[0],
        {"r0": replace(DEFAULTS.regions["r0"], provider_options={"hosts": []})},
    )
    machine.is_silent = not is_running
    world.run_for(4)
    market.filter_listing = lambda machines: [item for item in machines if item.identity != machine.identity]
    market.get_machine = lambda identity: Machine(identity, 0.0, is_terminated=is_running)
    with pytest.raises(ConfigError, match="r0-0 runs") if is_running else contextlib.nullcontext():
        world.apply_config(regions=regions)


def test_agent_is_told_that_its_slot_is_terminating(start_world):
    world, directives = start_world(build_config(1, 1), controller_count=1), []
    machine = world.markets["r0"].machines[0]
    connection = machine.connections[world.leader]
    send, connection.send = connection.send, lambda directive: (directives.append(directive), send(directive))
    world.markets["r0"].fails_terminations = True
    world.change_settings(mode="teardown")
    world.run_for(10)
    assert [item.slot_state for item in directives][-2:] == [None, "terminating"]


def test_cordoned_region_can_be_removed_once_its_api_and_its_agents_are_silent(start_world):
    world = start_world(build_config())
    regions, market = {name: world.config.regions[name] for name in ("r0", "r1")}, world.markets["r2"]
    for controller in world.controllers.values():
        controller.unreachable_peers.add("r2")
    world.change_settings(cordon_region="r2")
    world.run_for(60)
    with pytest.raises(ConfigError, match="may have machines"):
        world.apply_config(regions=regions)
    for machine in market.machines:
        market.end_machine(machine, "lost")
    world.run_for(5)
    world.apply_config(regions=regions)
    world.run_until(world.is_converged, 60)


def test_schedule_follows_a_correction_of_the_system_clock(start_world):
    start_time = datetime.datetime.fromtimestamp(START_TIME + 900, datetime.UTC).replace(tzinfo=None)
    schedule = ScheduleConfig(start_time=start_time, duration_s=3600, replicas=4)
    world = start_world(build_config(1, schedules={"launch": schedule}), controller_count=1)
    world.leader.observer.get_wall_time = lambda: world.now + 850
    world.run_until(lambda: len(world.list_ready_machines()) == 4, 30)


def test_agents_return_the_applied_settings_to_a_restarted_controller(start_world):
    world, applied, backups = (
        start_world(build_config(), controller_count=1),
        AppliedSettings(7, {"limits": {}}),
        [],
    )
    world.leader.observer.merge_applied_settings = lambda backup: applied
    world.run_for(2)
    world.leader.crash()
    world.start_controller("restarted")
    world.controllers["restarted"].observer.merge_applied_settings = lambda item: backups.append(item) or item
    world.run_for(2)
    assert backups[0] == applied


def test_agent_of_an_unconfigured_region_without_a_record_holds_up_a_teardown(start_world):
    world = start_world(build_config(min_ready_replicas=2), controller_count=1)
    world.checker.check_tracking = lambda: None
    world.restart_controllers(regions={name: world.config.regions[name] for name in ("r0", "r1")})
    for record in world.read_records():
        if record.offering.region == "r2":
            del world.store.values[SLOT_PREFIX + record.slot_id]
    world.run_until(lambda: world.leader, 30)
    world.change_settings(mode="teardown")
    verifier = TeardownVerifier()

    def is_complete():
        return verifier.get_progress(world.leader.get_status()).is_complete

    for _ in range(90):
        world.run_for(1)
        assert not is_complete()
    assert any("unconfigured region r2" in item for item in world.leader.get_status().warnings)
    for machine in world.markets["r2"].machines:
        world.markets["r2"].end_machine(machine, "terminated by hand")
    world.run_until(is_complete, 90)


def test_launch_from_before_a_change_of_the_admin_token_is_not_replayed(start_world):
    world = start_world(build_config(12, 1), is_converged=False, controller_count=1)
    market = world.markets["r0"]
    market.calls_per_s, market.call_burst = 0.5, 2
    world.run_for(8)
    world.admin_token = "another admin token"
    world.restart_controllers()
    world.run_until(world.is_converged, 120)
    assert len(market.machines) == 12


FORGOTTEN_SLOT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="goals-3: closed slots are not stored"
)


@pytest.mark.parametrize("has_restart", [False, pytest.param(True, marks=FORGOTTEN_SLOT)])
def test_silent_agent_of_a_removed_host_is_told_to_end_when_it_returns(start_world, has_restart):
    world = start_world(build_config(2, 1), controller_count=1)
    market = world.markets["r0"]
    machine, get_machine = market.machines[0], market.get_machine
    world.checker.check_tracking = lambda: None
    world.checker._world = SimpleNamespace(list_existing_machines=list)
    market.filter_listing = lambda machines: [item for item in machines if item.identity != machine.identity]
    market.get_machine = lambda item: (
        Machine(item, 0.0, True) if item == machine.identity else get_machine(item)
    )
    machine.is_silent = True
    world.run_for(120)
    assert machine.identity.slot_id not in {record.slot_id for record in world.read_records()}
    if has_restart:
        world.restart_controllers()
        world.run_for(40)
    machine.is_silent = False
    world.run_for(3)
    assert [item.is_draining for item in market.machines] == [True, False, False]


def test_backup_that_another_line_of_the_admin_token_signed_is_accepted():
    settings = OperatorSettings("paused", version=1), AppliedSettings(2, {"limits": {}})
    backup = SettingsSigner("name", "old", "new").sign_settings(*settings)
    assert SettingsSigner("name", "new", "old").read_backup(backup) == settings
    assert SettingsSigner("name", "new").read_backup(backup) is None
