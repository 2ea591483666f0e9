"""Each clause of the promises about machines. The floor is 4 in 2 regions, and excuses last 30 + 60 s."""

import pytest

from spotmesh.sim.records.engine_log import EngineEvent
from tests.support.recorded_run import REGIONS, assert_violated, create_scenario


def lose_three_replicas_slowly(run, recovery_s):
    """Miss the floor from 100 s to recovery_s, with no load time holding more losses than a cloud."""
    for machine_id, time_s in ("east-0", 10), ("west-0", 50), ("north-0", 100):
        run.terminate_machine(machine_id, time_s)
    run.add_machine("east-2", recovery_s - 30, recovery_s)
    run.degraded_intervals.append((102, recovery_s))


def set_total_supply(run, start_s, end_s, sellable_count):
    for region in REGIONS:
        run.set_supply(region, start_s, sellable_count if region == "east" else 0)
        run.set_supply(region, end_s, 10)


def test_losing_a_whole_cloud_above_the_floor_passes(run):
    run.terminate_machine("east-0", 100)
    run.terminate_machine("east-1", 100)
    report = run.check()
    assert report.passed
    assert (report.min_ready_replicas, report.floor_missed_s) == (4, 0)


def test_missed_floor_while_markets_sell_breaks_replica_floor(run):
    lose_three_replicas_slowly(run, recovery_s=131)
    report = run.check()
    assert_violated(report, "replica_floor", "without an excuse")
    assert report.floor_missed_s == 31


def test_too_few_regions_break_replica_floor(run):
    for index in 2, 3:
        run.add_machine(f"east-{index}", -10, -5)
    for index, machine_id in enumerate(["west-0", "west-1", "north-0", "north-1"]):
        run.terminate_machine(machine_id, 100 + index, cause="api")
    run.degraded_intervals.append((100, 400))
    assert_violated(run.check(), "replica_floor", "without an excuse")


def test_crashed_engine_is_not_ready_until_it_reloads(run):
    run.terminate_machine("east-0", 10)
    run.terminate_machine("east-1", 10)
    run.add_engine_event("west-0", 100, EngineEvent.CRASH)
    run.add_engine_event("west-0", 130, EngineEvent.READY)
    run.degraded_intervals.append((100, 130))
    report = run.check()
    assert_violated(report, "replica_floor", "without an excuse")
    assert (report.floor_missed_s, report.engine_crashes) == (30, 1)


def test_killed_replica_is_not_ready_though_its_machine_runs(run):
    run.add_fault("kill", 100, 110, role="replica", names=["east-0", "west-0"])
    assert run.check().min_ready_replicas == 4


@pytest.mark.parametrize(
    ("fault", "is_held"),
    [
        ({"fault_type": "slow_replicas", "speed": 0.0}, False),
        ({"fault_type": "pause"}, False),
        ({"fault_type": "slow_replicas", "speed": 0.2}, True),
    ],
)
def test_hung_or_paused_replica_is_not_ready(run, fault, is_held):
    run.add_fault(start_s=20, end_s=200, role="replica", names=["east-0", "east-1"], **fault)
    run.terminate_machine("west-0", 100)
    run.degraded_intervals.append((100, 200))
    report = run.check()
    assert (report.promises["replica_floor"], report.floor_missed_s) == (is_held, 0 if is_held else 100)


def test_healthy_status_while_every_engine_hangs_breaks_replica_floor(run):
    run.add_fault("slow_replicas", 100, 150, role="replica", names=list(run.engine_logs), speed=0.0)
    report = run.check()
    assert_violated(report, "replica_floor", "degraded")
    assert report.min_ready_replicas == 0


def test_pauses_that_have_ended_do_not_add_up_to_an_excuse(run):
    run.terminate_machine("east-0", 10)
    run.terminate_machine("east-1", 10)
    run.add_machine("east-2", 20, 50)
    run.add_fault("pause", 90, 92, role="replica", names=["north-0"])
    run.add_fault("pause", 100, 120, role="replica", names=["west-0", "west-1"])
    run.degraded_intervals.append((100, 120))
    assert_violated(run.check(), "replica_floor", "without an excuse")


def test_machines_that_never_boot_do_not_hold_the_floor_while_other_markets_sell(run):
    run.scenario = create_scenario(
        events=[{"type": "boot_failure", "targets": ["east"], "at_s": 0, "for_s": 400}]
    )
    for machine_id, time_s in ("east-0", 10), ("west-0", 50), ("north-0", 100):
        run.terminate_machine(machine_id, time_s)
        run.add_machine(f"east-{time_s}", time_s)
    run.degraded_intervals.append((100, 400))
    report = run.check()
    assert_violated(report, "replica_floor", "without an excuse")
    assert report.failed_boots == 3


@pytest.mark.parametrize(("recovery_s", "is_excused"), [(239, True), (242, False)])
def test_sold_out_markets_excuse_the_floor_for_a_load_time_and_60_s(run, recovery_s, is_excused):
    set_total_supply(run, 95, 150, 0)
    lose_three_replicas_slowly(run, recovery_s)
    assert run.check().promises["replica_floor"] == is_excused


def test_one_market_that_sells_what_is_missing_removes_the_excuse(run):
    set_total_supply(run, 95, 150, 1)
    lose_three_replicas_slowly(run, 170)
    assert_violated(run.check(), "replica_floor", "without an excuse")


@pytest.mark.parametrize(
    ("cause", "recovery_s", "is_excused"),
    [("reclaim", 195, True), ("reclaim", 205, False), ("api", 150, False)],
)
def test_loss_beyond_the_largest_cloud_excuses_the_floor_only_if_faults_caused_it(
    run, cause, recovery_s, is_excused
):
    for machine_id, time_s in ("east-0", 90), ("east-1", 100), ("west-0", 110):
        run.terminate_machine(machine_id, time_s, cause=cause)
    run.add_machine("east-2", recovery_s - 30, recovery_s)
    run.degraded_intervals.append((110, recovery_s))
    assert run.check().promises["replica_floor"] == is_excused


@pytest.mark.parametrize(
    ("degraded_interval", "is_held"), [((105, 170), True), ((106, 170), False), ((101, 150), False)]
)
def test_status_must_say_degraded_within_5_s_even_if_the_miss_is_excused(run, degraded_interval, is_held):
    set_total_supply(run, 95, 150, 0)
    lose_three_replicas_slowly(run, 170)
    run.degraded_intervals = [degraded_interval]
    if is_held:
        assert run.check().passed
    else:
        assert_violated(run.check(), "replica_floor", "degraded")


def add_late_fault(run):
    """Leave no time after the last fault, so that only no_untracked's first clause applies."""
    run.add_fault("kill", 390, 395, role="ledger", names=["ledger-0"])


@pytest.mark.parametrize(("end_s", "is_held"), [(159, True), (161, False)])
def test_machine_without_a_record_must_end_within_60_s(run, end_s, is_held):
    add_late_fault(run)
    run.add_machine("east-2", 100, is_tracked=False)
    run.terminate_machine("east-2", end_s, cause="api")
    if is_held:
        assert run.check().passed
    else:
        assert_violated(run.check(), "no_untracked", "without a record")


def test_record_closed_under_a_running_machine_breaks_no_untracked_with_no_controller_alive(run):
    run.add_fault("kill", 90, 395, role="controller", names=["controller-0"])
    run.set_slot("slot-east-0", 100, None)
    assert_violated(run.check(), "no_untracked", "without a record")


def test_adoption_within_60_s_passes(run):
    run.set_slot("slot-east-0", 100, None)
    run.set_slot("slot-east-0", 150, "ready", "east-0")
    assert run.check().passed


def add_unresolved_launch(run):
    add_late_fault(run)
    run.set_slot("slot-east-2", 99, "launching")
    run.add_machine("east-2", 100, is_tracked=False)
    run.set_slot("slot-east-2", 210, "loading", "east-2")


@pytest.mark.parametrize(("role", "is_excused"), [("controller", True), ("store", True), ("router", False)])
def test_unresolved_launch_is_excused_by_a_fault_of_the_control_plane(run, role, is_excused):
    add_unresolved_launch(run)
    run.add_fault("pause", 100, 200, role=role, names=["target"])
    assert run.check().promises["no_untracked"] == is_excused


@pytest.mark.parametrize(
    ("fault", "is_excused"),
    [
        ({"role": "controller", "names": ["first", "second"]}, False),
        ({"role": "controller", "names": ["first", "second", "third"]}, True),
        ({"role": "store", "names": ["first"]}, False),
        ({"role": "store", "names": ["first", "third"]}, True),
        ({"role": "router", "names": ["router-east"], "peer": "controller"}, False),
        ({"targets": ["north"]}, False),
        ({"targets": ["west"]}, True),
        ({"targets": ["east"]}, True),
    ],
)
def test_unresolved_launch_is_not_excused_while_a_standby_could_resolve_it(run, fault, is_excused):
    regions = {"first": "west", "second": "west", "third": "north"}
    run.metadata.control_regions.update(controller=regions, store=regions)
    add_unresolved_launch(run)
    run.add_fault("partition", 100, 200, **fault)
    assert run.check().promises["no_untracked"] == is_excused


@pytest.mark.parametrize(
    ("event", "is_excused"),
    [
        ({"type": "api_outage", "targets": ["east"], "mode": "lost_reply"}, True),
        ({"type": "api_outage", "targets": ["west"], "mode": "lost_reply"}, False),
        ({"type": "stockout", "targets": ["east"]}, False),
    ],
)
def test_unresolved_launch_is_excused_by_an_outage_of_its_own_market(run, event, is_excused):
    run.scenario = create_scenario(events=[event | {"at_s": 95, "for_s": 105}])
    add_unresolved_launch(run)
    assert run.check().promises["no_untracked"] == is_excused


def test_machine_stuck_in_launching_after_the_last_fault_breaks_no_untracked(run):
    run.set_slot("slot-east-0", 100, "launching", "east-0")
    assert_violated(run.check(), "no_untracked", "not in the lifecycle")


@pytest.mark.parametrize(("closed_s", "is_held"), [(259, True), (261, False)])
def test_record_of_a_dead_machine_must_close_within_60_s_of_the_last_fault(run, closed_s, is_held):
    run.add_fault("kill", 90, 200, role="controller", names=["controller-0"])
    run.terminate_machine("east-0", 100, closes_record=False)
    run.set_slot("slot-east-0", closed_s, None)
    report = run.check()
    assert report.is_settling_observed
    if is_held:
        assert report.passed
    else:
        assert_violated(report, "no_untracked", "had no machine")


def test_record_that_never_gets_a_machine_breaks_no_untracked(run):
    run.set_slot("slot-east-9", 100, "launching")
    assert_violated(run.check(), "no_untracked", "had no machine")


def test_slot_reused_in_another_region_after_its_machine_ended_breaks_no_double_launch(run):
    run.terminate_machine("east-0", 100)
    run.add_machine("west-2", 300, slot_id="slot-east-0")
    assert_violated(run.check(), "no_double_launch", "two machines")


def test_launch_logged_twice_for_one_machine_is_not_a_double_launch(run):
    run.add_machine("east-0", -10, -5)
    assert run.check().passed
