"""Changes of leader, and the loss of the control store."""

import pytest

from spotmesh.config.controller import ControllerConfig
from spotmesh.controller.status.operation_progress import TeardownVerifier
from spotmesh.protocol.slots import Offering
from tests.support.control_plane.checker import InvariantError
from tests.support.control_plane.world import build_config


def count_terms(world):
    return sum(controller.candidate.counters.term_count for controller in world.controllers.values())


@pytest.mark.parametrize("peers", [{"r0", "r1", "r2"}, {"agents"}, {"store"}])
def test_isolated_leader_gives_way_to_a_standby(start_world, peers):
    world = start_world(build_config())
    former_leader = world.leader
    former_leader.unreachable_peers |= peers
    world.run_until(lambda: world.leader not in (None, former_leader), 30)
    world.run_for(60)
    assert count_terms(world) == 2
    assert len(world.list_machines()) == 6


@pytest.mark.parametrize("peer", ["r2", "second"])
def test_leader_gives_way_to_a_standby_that_reaches_one_more_market_or_router(start_world, peer):
    world = start_world(build_config())
    world.routers["second"] = {}
    world.run_for(3)
    former_leader = world.leader
    former_leader.unreachable_peers.add(peer)
    world.run_until(lambda: world.leader not in (None, former_leader), 35)
    world.run_for(60)
    assert count_terms(world) == 2


def test_leader_stays_when_each_controller_lacks_another_market(start_world):
    world = start_world(build_config())
    for controller, region in zip(world.controllers.values(), world.markets, strict=False):
        controller.unreachable_peers.add(region)
    world.run_for(120)
    assert count_terms(world) == 1


def test_leader_stays_when_no_controller_reaches_the_markets(start_world):
    world = start_world(build_config(), controller_count=3)
    for controller in world.controllers.values():
        controller.unreachable_peers |= set(world.markets)
    world.run_for(120)
    assert count_terms(world) == 1
    assert world.leader.get_status().warnings == ["the API is unreachable in r0, r1, r2: timeout"]


def test_standby_reports_the_leaders_plan_and_decisions(start_world):
    world = start_world(build_config())
    standby = next(controller for controller in world.controllers.values() if controller is not world.leader)
    status = standby.get_status()
    assert (status.source, status.leader, status.health) == ("standby", world.leader.name, "healthy")
    assert (status.ready_replicas, status.target_replicas, status.is_initial_fleet_ready) == (6, 6, True)
    assert sum(decision.count for decision in status.decisions if decision.action == "launch") == 6


@pytest.mark.parametrize("restarts_controllers", [False, True])
@pytest.mark.parametrize("has_agent_links", [True, False])
def test_wiped_store_is_rebuilt_without_a_termination_or_a_second_fleet(
    start_world, restarts_controllers, has_agent_links
):
    world = start_world(build_config())
    for machine in world.list_machines():
        machine.is_silent = not has_agent_links
    world.run_for(10)
    if restarts_controllers:
        for controller in world.controllers.values():
            controller.crash(restart_after_s=2)
    world.store.restore({})
    world.run_until(world.is_converged, 15)
    world.run_for(60)
    assert len(world.list_machines()) == len(world.list_ready_machines()) == 6


def test_rolled_back_store_regains_newer_machines_and_settings(start_world):
    world = start_world(build_config())
    backup = dict(world.store.values)
    world.change_settings(revision="2")
    world.run_until(lambda: {record.revision for record in world.read_records()} == {"2"}, 200)
    world.run_until(world.is_converged, 30)
    machines, machine_count = world.list_running_machines(), len(world.list_machines())
    world.store.restore(backup)
    world.run_for(30)
    assert world.is_converged()
    assert (world.list_running_machines(), len(world.list_machines())) == (machines, machine_count)
    assert b'"revision":"2"' in world.store.values["controller/settings"]


def test_next_leader_continues_from_the_stored_policy_state(start_world):
    world = start_world(build_config(policy="risk"))
    world.demand_replicas = 9
    world.run_for(120)
    needed_replicas = world.leader.get_status().needed_replicas
    for controller in world.controllers.values():
        controller.crash(restart_after_s=1)
    world.run_for(15)
    assert world.leader.observer.estimator.demand is None
    assert world.leader.get_status().needed_replicas == needed_replicas == 8.5


def test_new_leader_does_not_adopt_a_terminated_machine_from_a_stale_listing(start_world):
    world = start_world(build_config())
    market = world.markets["r0"]
    market.list_delay_s = 20
    world.run_for(20)
    market.machines[0].is_draining = True
    world.run_until(lambda: not market.machines[0].is_running and world.is_consistent(), 10)
    world.run_for(1)
    world.leader.crash()
    world.run_for(60)
    assert "adopt" not in {decision.action for decision in world.leader.get_status().decisions}


@pytest.mark.xfail(reason="known-26", strict=True, raises=InvariantError)
def test_machines_have_records_after_a_store_loss_without_any_controller(start_world):
    world = start_world(build_config())
    for controller in world.controllers.values():
        controller.crash()
    world.store.restore({})
    world.run_for(65)


@pytest.mark.xfail(reason="fleet-21", strict=True, raises=InvariantError)
def test_silent_machine_has_a_record_after_a_store_loss_while_listings_time_out(start_world):
    world = start_world(build_config())
    world.markets["r0"].machines[0].is_silent = True
    world.store.restore({})
    world.timeout_rates["list"] = 1
    world.restart_controllers()
    world.run_for(65)


@pytest.mark.xfail(reason="known-26", strict=True, raises=AssertionError)
def test_machine_of_another_deployment_with_the_same_name_keeps_running(start_world):
    world = start_world(build_config())
    machine = world.markets["r0"].create_machine("other", Offering("r0", "a", "spot"), "1")
    machine.is_silent = machine.is_confirmed = True
    world.run_for(400)
    assert machine.is_running


def test_machine_that_another_cluster_token_launched_is_neither_adopted_nor_terminated(start_world):
    other = start_world(build_config(), seed=1, is_converged=False)
    other.cluster_token = b"another token"
    other.restart_controllers()
    other.run_until(other.list_machines, 30)
    identity = other.list_machines()[0].identity
    world = start_world(build_config())
    world.checker.check_tracking = lambda: None
    machine = world.markets["r0"].create_machine(identity.slot_id, Offering("r0", "a", "spot"), "1")
    machine.is_silent = machine.is_confirmed = True
    world.run_for(400)
    assert machine.is_running
    assert "1 machines in r0 have the name test but another" in " ".join(world.leader.get_status().warnings)
    world.change_settings(mode="teardown")
    verifier = TeardownVerifier()
    world.run_until(lambda: verifier.get_progress(world.leader.get_status()).is_complete, 90)
    assert world.list_running_machines() == [machine]


def test_machines_with_records_are_terminated_after_a_change_of_the_cluster_token(start_world):
    world = start_world(build_config())
    old_machines = world.list_machines()
    for machine in old_machines:
        machine.is_silent = True
    world.cluster_token, world.routers["router"] = b"another token", {"ready_replica_count": 0}
    world.restart_controllers()
    world.run_until(lambda: world.is_converged() and not any(item.is_running for item in old_machines), 600)


@pytest.mark.parametrize(("replica_count", "regions"), [(6, ["r0", "r1", "r2"]), (30, ["r0"])])
def test_leader_that_new_agents_cannot_reach_gives_way_to_a_standby(start_world, replica_count, regions):
    world = start_world(build_config(replica_count))
    former_leader = world.leader
    for region in regions:
        market = world.markets[region]
        market.on_launch = lambda machine: machine.unreachable_controllers.add(former_leader.name)
        market.reclaim_machine(market.machines[0], 0)
    world.run_until(lambda: world.leader not in (None, former_leader), 30)
    world.run_for(60)
    assert world.leader.get_status().ready_replicas == replica_count
    assert len(world.list_machines()) == replica_count + len(regions)
    assert count_terms(world) == 2


def test_leader_stays_while_many_machines_start_and_end(start_world):
    world = start_world(build_config(6, max_replicas=200), controller_count=3)
    for market in world.markets.values():
        market.calls_per_s, market.call_burst = 1, 1
    for world.demand_replicas in (100, 2):
        world.run_for(70)
    assert count_terms(world) == 1


@pytest.mark.parametrize("is_standby_running", [False, True])
def test_leader_that_reaches_neither_markets_nor_peers_offers_its_lease(start_world, is_standby_running):
    controllers = {f"controller-{index}": ControllerConfig("", "") for index in range(2)}
    world = start_world(build_config(controllers=controllers), controller_count=1 + is_standby_running)
    former_leader = world.leader
    former_leader.unreachable_peers |= {"controllers", *world.markets}
    world.run_for(35)
    assert count_terms(world) == 2
    world.run_for(200)
    assert count_terms(world) == 2
    assert (world.leader is not former_leader) == is_standby_running


@pytest.mark.parametrize("has_isolated_link", [False, True])
@pytest.mark.parametrize("seed", range(6))
def test_two_isolated_controllers_leave_the_lease_to_a_third(start_world, seed, has_isolated_link):
    controllers = {f"controller-{index}": ControllerConfig("", "") for index in range(3)}
    world = start_world(build_config(controllers=controllers), seed=seed, controller_count=3)
    *isolated, healthy = sorted(world.controllers.values(), key=lambda item: item is not world.leader)
    for controller in isolated:
        controller.unreachable_peers |= {healthy.name if has_isolated_link else "controllers", *world.markets}
    while world.leader is not healthy and count_terms(world) < 4:
        former_leader = world.leader
        world.run_until(lambda: world.leader is None, 30)
        # The healthy controller polls last.
        healthy.pause(1)
        world.run_until(lambda: world.leader not in (None, former_leader), 5)  # noqa: B023
    world.run_for(100)
    assert world.leader is healthy
    assert count_terms(world) <= 3


@pytest.mark.parametrize(("restart_after_s", "expected_term_count"), [(1, 1), (16, 2)])
def test_isolated_controller_that_has_yielded_keeps_no_later_term(
    start_world, restart_after_s, expected_term_count
):
    controllers = {f"controller-{index}": ControllerConfig("", "") for index in range(2)}
    world = start_world(build_config(controllers=controllers))
    isolated = world.leader
    isolated.unreachable_peers |= {"controllers", *world.markets}
    world.run_for(40)
    world.leader.crash(restart_after_s)
    world.run_for(40)
    assert world.leader not in (None, isolated)
    assert isolated.candidate.counters.term_count == expected_term_count


def test_last_controller_terminates_silent_machines_although_it_offers_its_lease(start_world):
    controllers = {f"controller-{index}": ControllerConfig("", "") for index in range(2)}
    world = start_world(
        build_config(2, 1, controllers=controllers, silent_replica_timeout_s=400), controller_count=1
    )
    machine = world.list_machines()[0]
    world.markets["r0"].capacity["on-demand"] = 0
    machine.is_silent = True
    world.run_until(lambda: not machine.is_running, 800)


def test_leader_with_half_of_the_markets_regains_the_lease_from_one_with_none(start_world):
    controllers = {f"controller-{index}": ControllerConfig("", "") for index in range(2)}
    world = start_world(build_config(4, 2, controllers=controllers))
    leader = world.leader
    for controller in world.controllers.values():
        controller.unreachable_peers |= {"controllers", "r1", *([] if controller is leader else ["r0"])}
    world.run_for(80)
    term_count = count_terms(world)
    world.run_for(100)
    assert (world.leader, count_terms(world)) == (leader, term_count)
