"""Missing information never shrinks the fleet or ends a drain."""

import math

import pytest
from msgspec.structs import replace

from spotmesh.config.policy import PolicyConfig
from spotmesh.protocol.slots import SLOT_PREFIX, decode_slot, encode_slot
from spotmesh.providers.base import ThrottledError
from tests.support.control_plane.world import build_config
from tests.support.policy import POLICY_NAMES


def start_busy_world(start_world, policy="on-demand", **options):
    """Return a world whose demand of 12 replicas is far above its floor and its initial_replicas."""
    world = start_world(build_config(1, policy=policy, min_ready_replicas=2, max_replicas=40), **options)
    world.backup = {key: value for key, value in world.store.values.items() if "policy" in key}
    world.demand_replicas = 12
    world.run_for(200)
    assert len(world.list_serving_machines()) >= 12
    return world


def get_min_serving_count(world, duration_s):
    counts = []
    for _ in range(4 * duration_s):
        world.run_for(0.25)
        counts.append(len(world.list_serving_machines()))
    return min(counts)


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize("has_backup", [False, True])
def test_loss_of_the_store_keeps_a_busy_fleet(start_world, policy, has_backup):
    world = start_busy_world(start_world, policy)
    world.store.restore(world.backup if has_backup else {})
    assert get_min_serving_count(world, 60) >= 12


@pytest.mark.parametrize("revision", ["1", "2"])
def test_change_of_policy_keeps_a_busy_fleet(start_world, revision):
    world = start_busy_world(start_world, "spothedge")
    world.restart_controllers(policy=PolicyConfig("risk"), revision=revision)
    assert get_min_serving_count(world, 240) >= 12
    assert {machine.identity.revision for machine in world.list_running_machines()} == {revision}


def test_fleet_without_its_forecast_follows_a_fall_at_the_bounded_rate(start_world):
    world = start_world(build_config(1, load_time_s=200, max_replicas=40), is_converged=False)
    world.demand_replicas = 12
    world.run_for(600)
    world.demand_replicas = 2
    world.run_for(15)
    world.store.restore({})
    assert get_min_serving_count(world, 100) >= 10
    world.run_until(lambda: len(world.list_running_machines()) == 2, 400)


def test_silent_replicas_do_not_displace_their_successors_after_a_restart(start_world):
    world = start_busy_world(start_world, controller_count=1)
    for machine in world.list_running_machines():
        machine.is_silent = True
    world.routers["router"] = {"ready_replica_count": 0}
    world.run_for(60)
    world.restart_controllers(after_s=5)
    assert get_min_serving_count(world, 120) >= 12


def test_machines_that_loaded_while_no_controller_ran_are_kept(start_world):
    world = start_world(build_config(load_time_s=20), is_converged=False)
    world.run_for(10)
    machines = world.list_machines()
    world.restart_controllers(after_s=200)
    for machine in machines:
        machine.is_silent = True
        world.schedule(202, setattr, machine, "is_silent", False)
    world.run_for(260)
    assert world.list_ready_machines() == world.list_machines() == machines


def start_drain(start_world):
    """Return the world, and the only machine of r0, which drains an answer."""
    world = start_world(build_config(3))
    machine = world.markets["r0"].machines[0]
    machine.stream_count = 1
    world.change_settings(cordon_region="r0")
    world.run_until(lambda: machine.is_draining, 90)
    world.run_for(5)
    return world, machine


@pytest.mark.parametrize("silence_s", [1, 30, 600])
def test_drain_outlasts_a_closed_link(start_world, silence_s):
    world, machine = start_drain(start_world)
    world.markets["r0"].reset_links(machine, silence_s)
    world.run_for(silence_s + 5)
    assert machine.is_running
    machine.stream_count = 0
    world.run_until(lambda: not machine.is_running, 5)


def test_drain_of_a_dead_agent_ends_when_routers_have_no_streams(start_world):
    world, machine = start_drain(start_world)
    world.demand_replicas = 0.5
    world.markets["r0"].reset_links(machine, 1e6)
    world.run_until(lambda: not machine.is_running, 310)


@pytest.mark.parametrize("is_restart", [False, True])
def test_teardown_drains_replicas_whose_agents_are_redialing(start_world, is_restart):
    world = start_world(build_config(), controller_count=1)
    machines = world.list_machines()
    for machine in machines:
        machine.stream_count = 1
    world.run_for(2)
    if is_restart:
        world.restart_controllers(after_s=5)
        world.run_for(5)
    for machine in machines:
        world.markets[machine.identity.offering.region].reset_links(machine, 2.5)
    world.run_until(lambda: world.leader, 2)
    world.change_settings(mode="teardown")
    world.run_for(30)
    assert all(machine.is_running and machine.is_draining for machine in machines)


@pytest.mark.parametrize("mode", ["running", "paused"])
@pytest.mark.parametrize("floor", [0, 4])
def test_rollout_keeps_the_loading_successors_of_a_wave(start_world, mode, floor):
    world = start_world(build_config(4, 1, load_time_s=30, min_ready_replicas=floor))
    world.run_for(30)
    for machine in world.list_machines():
        world.markets["r0"].reclaim_machine(machine, 45)
    world.run_for(22)
    world.change_settings(mode=mode)
    world.change_settings(revision="2")
    assert get_min_serving_count(world, 60) >= 4


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_dip_in_demand_during_a_pause_retires_no_replica(start_world, policy):
    world = start_busy_world(start_world, policy)
    world.change_settings(mode="paused")
    ready_count, world.demand_replicas = len(world.list_serving_machines()), 1
    assert get_min_serving_count(world, 120) == ready_count
    world.change_settings(mode="running")
    world.run_until(lambda: len(world.list_running_machines()) <= 6, 120)


@pytest.mark.parametrize("is_watching", [False, True])
def test_leader_whose_clock_is_ahead_keeps_loading_machines(start_world, is_watching):
    world = start_world(build_config(load_time_s=40), controller_count=1, is_converged=False)
    world.run_until(lambda: world.leader, 2)
    world.schedule(0 if is_watching else 8, world.start_controller, "ahead", 600)
    world.run_for(8)
    machines = world.list_machines()
    world.leader.crash()
    world.run_until(lambda: world.list_ready_machines() == machines, 40)
    assert world.list_machines() == machines


def test_leader_whose_clock_is_behind_ends_inherited_drains(start_world):
    world, machine = start_drain(start_world)
    for controller in world.controllers.values():
        controller.crash()
    world.start_controller("behind", -600)
    machine.stream_count = 0
    world.run_until(lambda: not machine.is_running, 15)


def test_death_of_a_replica_in_an_unconfigured_region_ends_no_controller_and_frees_its_slot(start_world):
    world = start_world(build_config(4, 2, max_replicas=4))
    world.restart_controllers(regions={"r0": world.config.regions["r0"]})
    world.run_for(20)
    for machine in world.markets["r1"].machines:
        world.markets["r1"].reclaim_machine(machine, 0)
    world.run_for(20)
    assert len(world.list_serving_machines()) == 4
    assert "unconfigured regions: r1" in " ".join(world.leader.get_status().warnings)


def test_undecodable_record_is_rebuilt(start_world):
    world = start_world(build_config())
    key = f"slots/{world.list_machines()[0].identity.slot_id}"
    world.restart_controllers()
    world.store.values[key] = b""
    world.loop.run_for(20)
    assert world.is_converged()


def test_restart_of_the_controllers_does_not_extend_the_load_timeout(start_world):
    world = start_world(build_config(), is_converged=False)
    world.run_for(6)
    machine = world.list_machines()[0]
    machine.ready_at = math.inf
    world.restart_controllers(after_s=50)
    world.run_until(lambda: not machine.is_running, 80)


def test_rollout_waits_for_a_router_that_cannot_read_the_store(start_world):
    world = start_world(build_config())
    old_machines = world.list_machines()
    world.routers["stale"] = {"is_directory_current": False}
    world.change_settings(revision="2")
    world.run_for(200)
    assert set(old_machines) <= set(world.list_serving_machines())
    assert "router stale cannot read the control store" in " ".join(world.leader.get_status().warnings)
    world.routers["stale"] = {}
    world.run_until(lambda: not any(machine.is_running for machine in old_machines), 200)


@pytest.mark.parametrize("has_clients", [False, True])
def test_rollout_waits_for_a_silent_router_only_while_it_has_clients(start_world, has_clients):
    world = start_world(build_config(), is_converged=False)
    world.routers["silent"] = {"open_stream_count": 0, "attempt_count": 0, "admitted_count": 0}
    world.run_for(60)
    old_machines = world.list_machines()
    for machine in old_machines:
        machine.stream_count = 100 if has_clients else 90
    del world.routers["silent"]
    world.change_settings(revision="2")
    world.run_for(200)
    assert {machine.is_draining for machine in old_machines} == {not has_clients}


def test_successors_that_no_router_reaches_displace_no_replica_and_can_be_rolled_back(start_world):
    world = start_world(build_config())
    old_machines = world.list_machines()
    for market in world.markets.values():
        market.on_launch = lambda machine: setattr(machine, "router_link_count", 0)
    world.change_settings(revision="2")
    world.run_for(30)
    assert "no router reaches 2 ready replicas" in " ".join(world.leader.get_status().warnings)
    world.run_for(170)
    assert set(old_machines) <= set(world.list_serving_machines())
    assert "failed: no router can connect to it" in " ".join(world.leader.get_status().warnings)
    world.change_settings(revision="1")
    world.run_until(lambda: world.list_running_machines() == old_machines, 30)


def test_status_omits_replicas_that_became_ready_without_a_store(start_world):
    world = start_world(build_config(4, 1, min_ready_replicas=4))
    market = world.markets["r0"]
    for machine in market.machines[:2]:
        market.reclaim_machine(machine, 5)
    world.run_for(5)
    for controller in world.controllers.values():
        controller.unreachable_peers.add("store")
    world.run_for(30)
    assert len(world.list_ready_machines()) == 4
    for controller in world.controllers.values():
        assert (controller.get_status().health, controller.get_status().ready_replicas) == ("degraded", 2)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_loss_of_the_store_just_after_launches_buys_no_second_fleet(start_world, is_restarted):
    def delay_agent(machine):
        machine.is_silent = True
        world.schedule(30, setattr, machine, "is_silent", False)

    world = start_world(build_config(4, max_replicas=5, load_time_s=60), is_converged=False)
    for market in world.markets.values():
        market.list_delay_s, market.on_launch = 18, delay_agent
    world.run_for(6)
    world.store.restore({})
    if is_restarted:
        world.restart_controllers()
    world.run_for(10)
    assert len(world.list_running_machines()) <= 5
    world.run_until(world.is_converged, 80)
    assert len(world.list_machines()) == 4


@pytest.mark.parametrize(("max_replicas", "expected_delay_s"), [(7, 20), (8, 3)])
def test_new_service_waits_for_listings_only_near_max_replicas(start_world, max_replicas, expected_delay_s):
    world = start_world(build_config(4, max_replicas=max_replicas), is_converged=False)
    world.store.restore({})
    assert world.run_until(world.list_machines, 30) == pytest.approx(expected_delay_s, abs=1.5)


def test_successor_of_a_leader_that_found_the_store_empty_waits_for_listings_too(start_world):
    world = start_world(build_config(4, max_replicas=5), is_converged=False)
    world.store.restore({})
    world.run_for(7)
    world.leader.crash()
    world.run_for(12)
    assert not world.list_machines()
    assert "the control store was empty" in " ".join(world.leader.get_status().warnings)
    world.run_until(world.is_converged, 20)
    assert not world.leader.get_status().warnings


@pytest.mark.parametrize("loss", ["restore", "delete", "restart"])
def test_loss_of_the_store_adopts_reporting_machines_that_no_listing_shows_yet(start_world, loss):
    world = start_world(build_config(4, load_time_s=3), is_converged=False)
    for market in world.markets.values():
        market.list_delay_s = 18
    world.run_for(1)
    world.change_settings(mode="paused")
    world.run_for(60)
    assert not world.list_machines()
    world.change_settings(mode="running")
    world.run_until(world.is_converged, 10)
    machines = world.list_machines()
    if loss == "delete":
        world.store.delete_all()
    else:
        world.store.restore({})
    if loss == "restart":
        world.restart_controllers()
    world.run_for(40)
    assert world.list_machines() == machines and world.is_converged()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_rollout_does_not_wait_for_a_measurement_of_the_demand(start_world, is_restarted):
    world = start_world(build_config(2, 1, load_time_s=5), is_converged=False)
    world.routers["router"] = {"attempt_count": 1, "admitted_count": 1}
    world.run_until(world.is_converged, 15)
    if is_restarted:
        world.restart_controllers()
        world.run_for(10)
    old_machines = world.list_machines()
    world.change_settings(revision="2")
    world.run_until(lambda: all(machine.is_draining for machine in old_machines), 30)
    assert world.leader.observer.estimator.demand is None


def test_cordon_closes_the_silent_records_of_an_unconfigured_region(start_world):
    world = start_world(build_config(4, 2))
    world.change_settings(mode="paused")
    world.change_settings(cordon_region="r1")
    world.restart_controllers(regions={"r0": world.config.regions["r0"]})
    world.markets["r1"].reclaim_machine(world.markets["r1"].machines[0], 0)
    world.run_for(60)
    assert len(world.read_records()) == 3
    assert world.is_consistent()


def test_links_that_just_closed_justify_no_retirement(start_world):
    world = start_world(build_config())
    old_machines = world.list_machines()
    world.change_settings(revision="2")
    world.run_until(lambda: len(world.list_ready_machines()) > 6, 20)
    world.routers.clear()
    for machine in world.list_machines():
        machine.router_link_count = 0
    world.run_for(5)
    assert set(old_machines) <= set(world.list_serving_machines())


def test_silent_replica_does_not_hide_a_silent_routers_clients(start_world):
    world = start_world(build_config(), is_converged=False)
    world.routers["silent"] = {"open_stream_count": 0, "attempt_count": 0, "admitted_count": 0}
    world.run_for(60)
    old_machines = world.list_machines()
    for machine in old_machines:
        machine.stream_count = 140
    old_machines[0].is_silent = True
    world.run_for(5)
    del world.routers["silent"]
    world.change_settings(revision="2")
    world.run_for(200)
    assert not any(machine.is_draining for machine in old_machines)
    assert "a router that does not report is serving clients" in " ".join(world.leader.get_status().warnings)


def test_one_sample_of_unreported_requests_is_no_warning(start_world):
    world = start_world(build_config(), is_converged=False)
    world.routers["stopped"] = {"open_stream_count": 0, "attempt_count": 0, "admitted_count": 0}
    world.run_for(60)
    machine = world.list_machines()[0]
    machine.stream_count = 650
    del world.routers["stopped"]
    world.schedule(5, setattr, machine, "stream_count", 550)
    for _ in range(60):
        world.run_for(1)
        assert "serving clients" not in " ".join(world.leader.get_status().warnings)


def test_flex_traffic_does_not_delay_a_rollout_at_max_replicas_after_a_restart(start_world):
    world = start_world(build_config(4, 1, max_replicas=4))
    world.routers["router"] = dict.fromkeys(["open_stream_count", "attempt_count", "admitted_count"], 0)
    world.routers["router"]["flex_open_stream_count"] = 40
    old_machines = world.list_machines()
    for machine in old_machines:
        machine.stream_count = 10
    world.restart_controllers()
    world.run_for(10)
    world.change_settings(revision="2")
    world.run_until(lambda: any(machine.is_draining for machine in old_machines), 45)


def test_death_of_the_only_router_retires_no_replica_before_its_successor_is_ready(start_world):
    world = start_busy_world(start_world)
    world.change_settings(revision="2")
    world.run_for(9)
    world.routers.clear()
    for machine in world.list_machines():
        machine.router_link_count = 0
    assert get_min_serving_count(world, 60) >= 12


@pytest.mark.parametrize("max_replicas", [7, 40])
def test_restart_on_a_lost_store_keeps_max_replicas_beside_unlisted_launches(start_world, max_replicas):
    world = start_world(build_config(6, max_replicas=max_replicas, load_time_s=60))
    for market in world.markets.values():
        market.list_delay_s = 18
        market.on_launch = lambda machine: setattr(machine, "is_silent", True)
    for machine in world.list_machines()[:3]:
        world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_until(lambda: len(world.list_running_machines()) == 3, 1)
    world.run_until(lambda: len(world.list_running_machines()) == 6, 30)
    world.store.restore({})
    world.restart_controllers()
    world.run_for(15)
    assert len(world.list_running_machines()) == {7: 6, 40: 9}[max_replicas]


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_restart_on_an_old_backup_keeps_a_busy_fleet(start_world, policy):
    world = start_world(build_config(1, policy=policy, min_ready_replicas=2, max_replicas=40))
    world.run_for(45)
    backup = {key: value for key, value in world.store.values.items() if key != "controller/leader"}
    world.demand_replicas = 12
    world.run_for(200)
    world.restart_controllers()
    world.store.restore(backup)
    assert get_min_serving_count(world, 90) >= 12


@pytest.mark.parametrize("restarts_controllers", [False, True])
def test_dead_records_of_an_old_backup_end_no_loading_successor(start_world, restarts_controllers):
    def reclaim_machines(count):
        for machine in world.list_running_machines()[:count]:
            world.markets["r0"].reclaim_machine(machine, 0)

    world = start_world(build_config(4, 1, min_ready_replicas=4, max_replicas=6, load_time_s=60))
    backup = {key: value for key, value in world.store.values.items() if key != "controller/leader"}
    reclaim_machines(4)
    world.run_for(620)
    reclaim_machines(2)
    world.run_for(40)
    machines = world.list_running_machines()
    if restarts_controllers:
        world.restart_controllers()
    world.store.restore(backup)
    world.run_until(world.holds_floor, 30)
    world.run_until(world.is_converged, 60)
    assert world.list_running_machines() == machines


@pytest.mark.parametrize("restarts_controllers", [False, True])
def test_launching_records_of_an_old_backup_do_not_exceed_max_replicas(start_world, restarts_controllers):
    config = build_config(4, 2, min_ready_replicas=4, max_replicas=4, load_time_s=60)
    world = start_world(config, is_converged=False)
    world.markets["r0"].launch_error = ThrottledError("rate limit exceeded")
    world.run_for(8)
    assert [record.state for record in world.read_records()].count("launching") == 2
    backup = {key: value for key, value in world.store.values.items() if key != "controller/leader"}
    world.run_until(world.is_converged, 300)
    world.markets["r0"].launch_error = None
    machines = world.list_running_machines()
    if restarts_controllers:
        world.restart_controllers()
    world.store.restore(backup)
    world.run_for(45)
    assert world.list_machines() == world.list_ready_machines() == machines
    assert world.is_converged()


def test_old_backup_does_not_repeat_a_launch_whose_token_has_expired(start_world):
    world = start_world(build_config(1, 1), is_converged=False)
    market, backup = world.markets["r0"], {}
    market.on_launch = lambda _: backup or backup.update(world.store.values)
    world.run_until(world.is_converged, 60)
    del backup["controller/leader"]
    market.reclaim_machine(market.machines[0], 0)
    world.run_for(100)
    market.filter_listing = lambda machines: [item for item in machines if not item.is_terminated]
    (key,) = [key for key in backup if key.startswith(SLOT_PREFIX)]
    launched_at = world.now - 86_400
    record = replace(decode_slot(backup[key]), created_at=launched_at, state_changed_at=launched_at)
    backup[key] = encode_slot(record)
    market._machines_by_token.clear()
    world.restart_controllers()
    world.store.restore(backup)
    assert [record.state for record in world.read_records()] == ["launching"]
    world.run_for(45)
    world.checker.check_no_double_launch()
    assert world.is_converged()
