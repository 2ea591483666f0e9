"""When the controller replaces a replica, and when it must not."""

import pytest

from spotmesh.policy.base import Launch, Plan, Retire
from spotmesh.policy.planner import Planner
from spotmesh.protocol.slots import Offering
from tests.support.control_plane.world import build_config


def test_notice_starts_a_replacement_within_one_second(start_world):
    world = start_world(build_config())
    market = world.markets["r0"]
    market.reclaim_machine(market.machines[0], 30)
    world.run_for(1)
    assert len(world.list_machines()) > 6
    world.run_until(world.is_converged, 60)
    assert market.machines[0].termination_cause == "reclaimed"


def test_loss_without_notice_degrades_status_and_is_replaced_before_the_listing_shows_it(start_world):
    world = start_world(build_config(min_ready_replicas=4))
    for market in world.markets.values():
        market.list_delay_s = 20
    world.run_for(30)
    machine_count = len(world.list_machines())
    for market in world.markets.values():
        market.reclaim_machine(market.machines[0], 0)
    world.run_for(0.5)
    assert {controller.get_status().health for controller in world.controllers.values()} == {"degraded"}
    world.run_until(lambda: len(world.list_machines()) > machine_count, 5)
    world.run_until(world.is_converged, 40)
    assert world.leader.get_status().health == "healthy"


def test_machine_that_never_loads_is_replaced_then_terminated(start_world):
    world = start_world(build_config(load_time_s=100), is_converged=False)
    world.run_for(5)
    machine = world.list_machines()[0]
    machine.ready_at = float("inf")
    world.run_until(lambda: len(world.list_ready_machines()) >= 6, 250)
    world.run_until(world.is_converged, 60)
    assert machine.termination_cause == "terminated"


def set_fault(machines, fault, is_faulty=True):
    for machine in machines:
        if fault == "hang":
            machine.speed = 0.0 if is_faulty else 1.0
        else:
            machine.is_silent = is_faulty


@pytest.mark.parametrize("fault", ["hang", "silence"])
def test_replicas_that_cannot_serve_get_successors_at_once_and_outlive_a_short_fault(start_world, fault):
    world = start_world(build_config(12))
    faulty_machines = world.markets["r0"].machines + world.markets["r1"].machines
    set_fault(faulty_machines, fault)
    world.run_until(lambda: len(world.list_machines()) >= 20, 8)
    world.run_for(60)
    assert all(machine.is_running and not machine.is_draining for machine in faulty_machines)
    set_fault(faulty_machines, fault, is_faulty=False)
    world.run_until(world.is_converged, 120)


@pytest.mark.parametrize("fault", ["hang", "silence"])
def test_fault_of_three_seconds_buys_nothing(start_world, fault):
    world = start_world(build_config(12))
    set_fault(world.markets["r0"].machines, fault)
    world.run_for(3)
    set_fault(world.markets["r0"].machines, fault, is_faulty=False)
    world.run_for(20)
    assert len(world.list_machines()) == 12


@pytest.mark.parametrize("fault", ["hang", "silence"])
def test_intermittent_fault_buys_successors_only_once(start_world, fault):
    world = start_world(build_config(12, load_time_s=60))
    world.run_for(15)
    faulty_machines = world.markets["r0"].machines[:2]
    for second in range(600):
        set_fault(faulty_machines, fault, is_faulty=second % 20 < 10)
        world.run_for(1)
    assert len(world.list_machines()) == 14
    assert [machine.is_running for machine in faulty_machines] == [fault == "silence"] * 2


def test_slow_replicas_with_late_reports_cause_no_churn(start_world):
    world = start_world(build_config(9))
    slow_machines, machine_counts = world.list_machines()[:6], []
    for second in range(400):
        for machine in slow_machines:
            machine.stream_count, machine.speed, machine.is_silent = 100, 0.8, second % 10 < 6
        world.run_for(1)
        machine_counts.append(len(world.list_machines()))
    assert machine_counts[-1] == machine_counts[200]


def test_hung_replicas_are_terminated_at_a_limited_rate(start_world):
    world = start_world(build_config(12))
    world.run_for(15)
    hung_machines = world.list_machines()[:8]
    set_fault(hung_machines, "hang")
    world.run_for(100)
    assert sum(not machine.is_running for machine in hung_machines) == 2
    world.run_until(lambda: not any(machine.is_running for machine in hung_machines), 200)


def test_hung_replica_gives_up_its_slot_early_at_max_replicas(start_world):
    world = start_world(build_config(6, max_replicas=6, load_time_s=100))
    world.run_for(15)
    set_fault(world.list_machines()[:1], "hang")
    world.run_until(lambda: len(world.list_machines()) == 7, 25)


def test_controllers_that_are_cut_off_from_a_serving_fleet_buy_nothing(start_world):
    world = start_world(build_config())
    for controller in world.controllers.values():
        controller.unreachable_peers.add("agents")
    world.run_for(200)
    assert len(world.list_machines()) == 6


def test_fleet_that_is_silent_for_routers_too_is_bought_again(start_world):
    world = start_world(build_config())
    world.routers["router"] = {"ready_replica_count": 0}
    set_fault(world.list_machines(), "silence")
    world.run_until(lambda: len(world.list_machines()) >= 12, 25)


def test_machines_that_died_while_no_controller_ran_are_replaced_and_their_records_closed(start_world):
    world = start_world(build_config(12))
    for controller in world.controllers.values():
        controller.crash(restart_after_s=640)
    for region in ("r0", "r1"):
        for machine in world.markets[region].machines:
            world.markets[region].reclaim_machine(machine, 0)
    world.run_for(640)
    world.run_until(lambda: len(world.list_running_machines()) >= 12, 10)
    world.run_until(world.is_consistent, 30)


def test_death_without_notice_reaches_the_policy_once_and_before_the_listing(start_world):
    world = start_world(build_config())
    market = world.markets["r0"]
    market.list_delay_s = 20
    world.run_for(20)
    market.reclaim_machine(market.machines[0], 0)
    counts = world.leader.candidate.counters.decisions
    world.run_until(lambda: counts["preempted"], 3)
    world.run_until(world.is_converged, 40)
    assert counts["preempted"] == 1


def test_policy_sees_the_capacity_of_slow_replicas(start_world, monkeypatch):
    world = start_world(build_config())
    snapshots, plan = [], Planner.plan
    monkeypatch.setattr(Planner, "plan", lambda policy, item: snapshots.append(item) or plan(policy, item))
    slow_machine, healthy_machine = world.list_machines()[:2]
    slow_machine.speed, healthy_machine.speed = 0.6, 0.9
    world.run_for(15)
    capacities = {replica.slot_id: replica.capacity for replica in snapshots[-1].replicas}
    assert capacities[slow_machine.identity.slot_id] == pytest.approx(0.6, abs=0.02)
    assert capacities[healthy_machine.identity.slot_id] == 1
    assert world.leader.get_status().regions[slow_machine.identity.offering.region].slow_replicas == 1


def test_slow_replicas_are_replaced_at_a_limited_rate_and_new_before_old(start_world):
    world = start_world(build_config(12))
    slow_machines = world.list_machines()[:6]
    for machine in slow_machines:
        machine.speed = 0.2
    world.run_for(115)
    assert sum(not machine.is_running for machine in slow_machines) <= 2
    while any(machine.is_running for machine in slow_machines):
        assert len(world.list_ready_machines()) >= 12
        assert world.now - slow_machines[0].launched_at < 600
        world.run_for(1)


def test_rated_speed_that_no_replica_reaches_replaces_none(start_world):
    world = start_world(build_config())
    for market in world.markets.values():
        market.on_launch = lambda machine: setattr(machine, "speed", 0.45)
        for machine in market.machines:
            machine.speed = 0.45
    first_machines = world.list_machines()
    world.run_for(300)
    assert all(machine.is_running for machine in first_machines)


def test_replica_that_its_cloud_expects_to_reclaim_moves_to_another_offering(start_world):
    world = start_world(build_config(policy="spothedge"))
    machine, machine_count = world.markets["r0"].machines[0], len(world.markets["r0"].machines)
    machine.is_reclaim_likely = True
    while not machine.is_draining:
        assert len(world.list_ready_machines()) >= 6
        assert len(world.markets["r0"].machines) == machine_count
        assert world.now - machine.launched_at < 60
        world.run_for(0.25)


def test_long_partition_terminates_no_replica_that_was_cut_off(start_world):
    world = start_world(build_config(9))
    cut_off_machines = list(world.markets["r0"].machines)
    for controller in world.controllers.values():
        controller.unreachable_peers.add("r0")
    for machine in cut_off_machines:
        machine.is_silent = True
    world.run_for(900)
    assert len(world.list_running_machines()) == 12
    for controller in world.controllers.values():
        controller.unreachable_peers.clear()
    cut_off_machines[0].is_silent = False
    world.run_for(20)
    assert all(machine.is_running for machine in cut_off_machines[1:])


@pytest.mark.parametrize("timeout_s", [300, 900])
def test_machine_with_a_dead_agent_is_terminated(start_world, timeout_s):
    world = start_world(build_config(silent_replica_timeout_s=timeout_s))
    machine = world.list_machines()[0]
    machine.is_silent = True
    world.run_for(timeout_s - 10)
    assert machine.is_running
    world.run_until(lambda: not machine.is_running and world.is_converged(), 30)


def test_clouds_that_reopen_later_do_not_delay_the_floor(start_world):
    """r0 keeps a whole floor of loading machines, although half of them become surplus within seconds."""
    world = start_world(
        build_config(2, load_time_s=100, policy="risk", min_ready_replicas=12, max_replicas=60)
    )
    for region, market in world.markets.items():
        market.capacity = {"spot": 0, "on-demand": 0}
        if region != "r0":
            market.calls_per_s, market.call_burst = 0.5, 1
        for machine in market.machines:
            market.reclaim_machine(machine, 0)
    world.run_for(15)
    for market in world.markets.values():
        market.capacity["on-demand"] = 100
    world.run_until(lambda: len(world.list_running_machines()) >= 12, 20)
    world.run_for(100)
    assert len(world.list_ready_machines()) >= 12


def test_max_replicas_counts_machines_under_notice(start_world):
    world = start_world(build_config(6, max_replicas=7))
    for market in world.markets.values():
        for machine in market.machines:
            market.reclaim_machine(machine, 30)
    for _ in range(240):
        world.run_for(0.25)
        assert len(world.list_running_machines()) <= 7
    assert len(world.list_ready_machines()) >= 6


def test_second_machine_with_one_slot_id_is_terminated(start_world):
    world = start_world(build_config())
    original = world.markets["r0"].machines[0]
    clone = world.markets["r1"].create_machine(original.identity.slot_id, Offering("r1", "a", "spot"), "1")
    world.run_for(10)
    assert (original.is_running, clone.termination_cause) == (True, "terminated")
    assert world.is_converged()


def test_launches_in_a_region_with_an_unreachable_api_move_elsewhere(start_world):
    world = start_world(build_config())
    for controller in world.controllers.values():
        controller.unreachable_peers.add("r0")
    world.markets["r0"].machines[0].is_draining = True
    world.run_until(lambda: len(world.list_running_machines()) > 6, 25)
    for controller in world.controllers.values():
        controller.unreachable_peers.clear()
    world.run_until(world.is_converged, 90)


def test_agents_that_return_one_by_one_after_a_stall_are_not_replaced(start_world):
    world = start_world(build_config(12), controller_count=1)
    world.leader.pause(10)
    world.run_for(5)
    for index, machine in enumerate(world.list_machines()):
        machine.is_silent = True
        world.schedule(5 + index, setattr, machine, "is_silent", False)
    world.run_for(60)
    assert len(world.list_machines()) == 12


class ChurningPolicy:
    """Asks for unlimited launches, and for the retirement of every replica."""

    uses_spot = True

    def plan(self, snapshot):
        launches = [Launch(Offering("r0", "a", "spot"), 100, "more")]
        return Plan(launches, [Retire(replica.slot_id, "fewer") for replica in snapshot.replicas], 0, 0)

    def export_state(self):
        return b""


def test_floor_and_cap_hold_against_a_faulty_policy(start_world, monkeypatch):
    monkeypatch.setattr("spotmesh.controller.leader.leadership.create_policy", lambda *_: ChurningPolicy())
    world = start_world(build_config(min_ready_replicas=4, max_replicas=8), is_converged=False)
    world.run_until(lambda: len(world.list_ready_machines()) >= 4, 16)
    for _ in range(100):
        world.run_for(0.25)
        assert len(world.list_ready_machines()) >= 4
        assert len(world.list_running_machines()) <= 8


@pytest.mark.parametrize(
    ("hang_s", "period_s", "expected_count"), [(4, 5, 14), (2, 5, 14), (3, 30, 12), (1, 8, 12)]
)
def test_engine_that_keeps_hanging_briefly_gets_a_successor(start_world, hang_s, period_s, expected_count):
    world = start_world(build_config(12, load_time_s=60))
    world.run_for(15)
    faulty_machines = world.markets["r0"].machines[:2]
    for second in range(300):
        set_fault(faulty_machines, "hang", is_faulty=second % period_s < hang_s)
        world.run_for(1)
        assert second < 30 or len(world.list_machines()) == expected_count


@pytest.mark.parametrize("max_replicas", [4, 16])
def test_brief_hangs_that_successors_share_end_no_serving_replica(start_world, max_replicas):
    world = start_world(build_config(4, min_ready_replicas=4, max_replicas=max_replicas, load_time_s=60))
    world.run_for(15)
    machine_count = len(world.list_machines())
    for second in range(300):
        set_fault(world.list_ready_machines(), "hang", is_faulty=second % 6 < 3)
        world.run_for(1)
        assert len(world.list_ready_machines()) >= 4
    assert len(world.list_machines()) == machine_count


def test_full_fleet_replaces_the_one_engine_that_keeps_hanging_briefly(start_world):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=3))
    world.run_for(15)
    machine = world.list_machines()[0]
    for second in range(70):
        set_fault([machine], "hang", is_faulty=second % 6 < 4)
        world.run_for(1)
    assert not machine.is_running and world.holds_floor()


@pytest.mark.parametrize("max_replicas", [4, 16])
def test_engine_that_never_recovers_fully_from_a_hang_blocks_no_rollout(start_world, max_replicas):
    world = start_world(build_config(4, 1, min_ready_replicas=3, max_replicas=max_replicas))
    world.run_for(15)
    machine = world.list_machines()[0]
    for second in range(300):
        set_fault([machine], "hang", is_faulty=second < 8 or second % 13 < 2)
        world.run_for(1)
        if second == 20:
            world.change_settings(revision="2")
    assert not machine.is_running


def test_new_replica_is_no_measure_of_the_brief_hangs_that_all_engines_share(start_world):
    world = start_world(build_config(4, 1, min_ready_replicas=4))
    world.run_for(45)
    for second in range(200):
        set_fault(world.list_ready_machines(), "hang", is_faulty=second % 6 < 3)
        world.run_for(1)
        if second == 60:
            world.markets["r0"].reclaim_machine(world.list_machines()[0], 0)
    assert len(world.list_machines()) == 5


def collect_machines_during_hangs(world, get_machines, is_hanging):
    machines = set()
    for second in range(400):
        set_fault(get_machines(), "hang", is_faulty=is_hanging(second))
        world.run_for(1)
        machines.update(item.identity.machine_id for item in world.list_machines())
    return machines


def test_successor_in_the_last_slot_is_not_bought_again_and_again(start_world):
    world = start_world(build_config(4, 1, min_ready_replicas=3, max_replicas=5))
    world.run_for(15)
    first = world.list_machines()[:1]
    assert len(collect_machines_during_hangs(world, lambda: first, lambda s: s < 8 or s % 13 < 2)) == 5


def test_long_hangs_that_all_engines_share_replace_each_at_most_once(start_world):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=6))
    world.run_for(45)
    assert len(collect_machines_during_hangs(world, world.list_ready_machines, lambda s: s % 18 < 8)) <= 6


def test_long_hangs_that_all_engines_have_at_different_times_end_no_replica(start_world):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=6))
    world.run_for(45)
    for second in range(200):
        for index, machine in enumerate(world.list_ready_machines()):
            set_fault([machine], "hang", is_faulty=(second + 5 * index) % 18 < 8)
        world.run_for(1)
    assert len(world.list_machines()) == len(world.list_running_machines()) == 6


@pytest.mark.parametrize("max_replicas", [3, 6])
def test_rollout_replaces_a_full_fleet_whose_engines_all_keep_hanging(start_world, max_replicas):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=max_replicas))
    world.run_for(45)
    for second in range(220):
        outdated_machines = [item for item in world.list_ready_machines() if item.identity.revision == "1"]
        set_fault(outdated_machines, "hang", is_faulty=second % 18 < 8)
        world.run_for(1)
        if second == 60:
            world.change_settings(revision="2")
    assert [machine.identity.revision for machine in world.list_running_machines()] == ["2"] * 3
    assert len(world.list_machines()) == max_replicas + 3


def test_engine_that_stops_for_good_during_shared_hangs_is_terminated(start_world):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=3))
    world.run_for(45)
    machine, *other_machines = world.list_machines()
    for second in range(80):
        set_fault(other_machines, "hang", is_faulty=second % 18 < 8)
        set_fault([machine], "hang", is_faulty=second % 18 < 8 or second >= 54)
        world.run_for(1)
    assert [item.is_running for item in (machine, *other_machines)] == [False, True, True]


@pytest.mark.parametrize("policy", ["risk", "on-demand"])
@pytest.mark.parametrize(("hang_s", "period_s"), [(13, 60), (7, 25), (7, 22)])
def test_engine_with_recurring_long_hangs_is_replaced_instead_of_a_healthy_one(
    start_world, policy, hang_s, period_s
):
    config = build_config(3, 1, policy=policy, min_ready_replicas=3, load_time_s=60)
    world = start_world(config, is_converged=False)
    world.run_for(400)
    machine_count = len(world.list_machines())
    machine, *healthy_machines = world.list_ready_machines()
    for second in range(300):
        set_fault([machine], "hang", is_faulty=second % period_s < hang_s)
        world.run_for(1)
        assert second < period_s + 70 or world.holds_floor()
    assert not machine.is_running
    assert all(item.is_running for item in healthy_machines)
    assert len(world.list_machines()) <= machine_count + 2


@pytest.mark.parametrize(("faulty_count", "period_s"), [(4, 60), (1, 320)])
def test_long_hangs_that_are_shared_or_far_apart_replace_no_engine(start_world, faulty_count, period_s):
    world = start_world(build_config(4, 1, min_ready_replicas=4, load_time_s=60))
    world.run_for(45)
    machines = world.list_ready_machines()
    for second in range(450):
        set_fault(machines[:faulty_count], "hang", is_faulty=second % period_s < 8)
        world.run_for(1)
    assert all(machine.is_running for machine in machines)


@pytest.mark.parametrize("restarts_controllers", [False, True])
def test_hanging_majority_of_a_full_fleet_is_replaced_once_a_successor_works(
    start_world, restarts_controllers
):
    world = start_world(build_config(4, 1, min_ready_replicas=4, max_replicas=5))
    world.run_for(45)
    machines = world.list_machines()
    for second in range(240):
        set_fault(machines, "hang", is_faulty=second % 18 < 8)
        world.run_for(1)
        if second == 30 and restarts_controllers:
            world.restart_controllers()
    assert not any(machine.is_running for machine in machines)
    assert world.holds_floor() and len(world.list_machines()) == 8


def test_one_long_hang_of_most_of_a_full_fleet_ends_no_replica(start_world):
    world = start_world(build_config(5, 1, min_ready_replicas=5, max_replicas=5))
    world.run_for(45)
    records = sorted(world.read_records(), key=lambda record: (record.created_at, record.slot_id))
    machines = [item for item in world.list_machines() if item.identity.slot_id != records[-1].slot_id]
    assert len(collect_machines_during_hangs(world, lambda: machines, lambda s: s < 8)) == 5


def test_full_fleet_keeps_an_engine_that_recovered_from_two_hangs(start_world):
    world = start_world(build_config(4, 1, min_ready_replicas=2, max_replicas=4, load_time_s=60))
    world.run_for(45)
    machines = world.list_machines()
    collect_machines_during_hangs(world, lambda: machines[:1], lambda s: s < 7 or 70 <= s < 77)
    assert world.list_machines() == world.list_ready_machines() == machines


def test_shared_long_hangs_that_are_over_15_s_apart_buy_successors_only_once(start_world):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=6))
    world.run_for(45)
    assert len(collect_machines_during_hangs(world, world.list_ready_machines, lambda s: s % 40 < 8)) <= 6


def test_full_fleet_is_replaced_if_only_its_present_engines_keep_hanging(start_world):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=3))
    world.run_for(45)
    machines = world.list_machines()
    collect_machines_during_hangs(world, lambda: machines, lambda s: s % 18 < 8)
    assert not any(machine.is_running for machine in machines)
