"""Cost, and how the fleet was bought and used."""

import bisect
import math
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.fleet import Machine, sum_ready_units
from spotmesh.sim.check.report import ReportFields, compute_ratio, summarize_values
from spotmesh.sim.check.run import Run
from spotmesh.sim.scenario.demand import OfferedLoad, compute_reference_bill
from spotmesh.sim.scenario.machine_types import compute_charge, compute_reservation_charge, get_price_steps

MINUTE_S = 60.0
MAX_REPLACEMENT_DELAY_S = 60.0
"""A later launch is not counted as the replacement: the controller chose to do without one."""
MAX_NOTICE_GAP_S = 30.0
"""Notices at most this far apart belong to one wave."""


def score_cost(
    run: Run, machines: list[Machine], load: OfferedLoad, served_stream_s: float, overflow_stream_s: float
) -> ReportFields:
    scenario, start_s = run.scenario, run.scenario.score_from_s
    reserved_bill = sum(
        compute_reservation_charge(item, start_s, run.end_s) for item in scenario.regions.values()
    )
    bills = {"spot": 0.0, "on-demand": 0.0, "reserved": reserved_bill, "overflow": 0.0}
    if scenario.overflow:
        replica_hours = overflow_stream_s / scenario.replica.rated_streams / 3600
        bills["overflow"] = replica_hours * scenario.overflow.price_ratio * scenario.mean_on_demand_price
    for machine in machines:
        if not machine.is_reserved:
            steps = get_price_steps(scenario, machine.region, machine.machine_type, machine.capacity_type)
            bills[machine.capacity_type] += compute_charge(
                steps, max(machine.launch_s, start_s), min(machine.end_s, run.end_s)
            )
    reference_bill = compute_reference_bill(
        run.scenario, load.needed_replicas[: math.ceil(run.end_s)], run.scenario.score_from_s
    )
    served_replica_hours = served_stream_s / run.scenario.replica.rated_streams / 3600
    return {
        "bill": sum(bills.values()),
        "on_demand_bill": bills["on-demand"],
        "overflow_bill": bills["overflow"],
        "relative_cost": compute_ratio(sum(bills.values()), reference_bill),
        "served_cost": compute_ratio(
            sum(bills.values()), served_replica_hours * run.scenario.mean_on_demand_price
        ),
    }


def score_shortage(
    run: Run,
    machines: list[Machine],
    load: OfferedLoad,
    good_streams: NDArray[np.float64],
    hang_up_streams: NDArray[np.float64],
) -> ReportFields:
    ready_units = sum_ready_units(machines, run.end_s)
    capacities = (ready_units[:-1] + ready_units[1:]) / 2 * run.scenario.replica.rated_streams
    seconds = np.flatnonzero(load.stream_counts[: len(capacities)] > capacities)
    capacity, good = capacities[seconds].sum(), good_streams[seconds].sum()
    return {
        "shortage_s": len(seconds),
        "shortage_good_utilization": compute_ratio(good, capacity),
        "shortage_utilization_with_hang_ups": compute_ratio(good + hang_up_streams[seconds].sum(), capacity),
    }


def score_launches(run: Run, machines: list[Machine]) -> ReportFields:
    launch_times_s = sorted(machine.launch_s for machine in machines if 0 <= machine.launch_s <= run.end_s)
    delays_s = []
    next_index = 0
    wave_start_s = previous_notice_s = -math.inf
    for notice_s in sorted(machine.notice_s for machine in machines if machine.notice_s <= run.end_s):
        if notice_s - previous_notice_s > MAX_NOTICE_GAP_S:
            wave_start_s = notice_s
        previous_notice_s = notice_s
        # A policy may buy for a whole wave at its first notices.
        index = max(next_index, bisect.bisect_left(launch_times_s, wave_start_s))
        if index < len(launch_times_s) and launch_times_s[index] - notice_s <= MAX_REPLACEMENT_DELAY_S:
            delays_s.append(max(0.0, launch_times_s[index] - notice_s))
            next_index = index + 1
    max_load_time_s = run.scenario.replica.load_time_s * (1 + run.scenario.replica.load_time_jitter)
    return {
        "launches": len(launch_times_s),
        "failed_boots": sum(
            not item.ready_intervals and min(item.end_s, run.end_s) - item.launch_s > max_load_time_s + 1
            for item in machines
        ),
        "reclaims": sum(
            item.is_reclaimed and min(item.notice_s, item.end_s) <= run.end_s for item in machines
        ),
        "survivor_terminations": sum(
            0 <= item.end_s < run.end_s and bool(item.ready_intervals) and not item.faults
            for item in machines
        ),
        "replacement_launch_s": summarize_values(delays_s),
        "launch_to_ready_s": summarize_values(
            [
                item.ready_intervals[0][0] - item.launch_s
                for item in machines
                if item.launch_s >= 0 and item.ready_intervals
            ]
        ),
        "stockout_launch_calls_per_minute": _count_stockout_calls(run),
    }


def _count_stockout_calls(run: Run) -> int:
    peak_count = 0
    for events in run.audit_logs.values():
        streaks: defaultdict[object, list[float]] = defaultdict(list)
        for event in events:
            if event.event != "call" or event.operation != "launch":
                continue
            times_s = streaks[event.zone, event.capacity_type, event.machine_type, event.reservation_id]
            if event.result == "ok":
                times_s.clear()
            elif times_s or event.result == "stockout":
                times_s.append(event.time)
                window_start_s = max(times_s[0] + MINUTE_S, event.time - MINUTE_S)
                peak_count = max(peak_count, len(times_s) - bisect.bisect_right(times_s, window_start_s))
    return peak_count
