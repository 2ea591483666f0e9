"""The promises no_untracked and no_double_launch."""

import math
from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

from spotmesh.sim.check.fleet import Machine
from spotmesh.sim.check.intervals import Interval, find_gaps, intersect_intervals, merge_intervals
from spotmesh.sim.check.report import ReportFields, Violations
from spotmesh.sim.check.run import Run
from spotmesh.sim.records.types import SlotSummary
from spotmesh.sim.scenario import resolve_targets
from spotmesh.sim.scenario.events import ApiOutageEvent

MAX_UNTRACKED_S = 60.0
SETTLING_S = 60.0


class _SlotVersion(NamedTuple):
    slot_id: str
    summary: SlotSummary
    interval: Interval


def check_no_double_launch(machines: list[Machine], violations: Violations) -> None:
    by_slot = defaultdict(list)
    for machine in machines:
        by_slot[machine.slot_id].append(
            f"{machine.machine_id} in {machine.region} at {machine.launch_s:.1f} s"
        )
    examples = [f"slot {slot_id}: {', '.join(items)}" for slot_id, items in by_slot.items() if len(items) > 1]
    violations.add("no_double_launch", "a slot ID was on two machines", examples, len(examples))


def check_no_untracked(run: Run, machines: list[Machine], violations: Violations) -> ReportFields:
    by_slot: defaultdict[str, list[_SlotVersion]] = defaultdict(list)
    by_machine: defaultdict[str | None, list[_SlotVersion]] = defaultdict(list)
    for version in _list_slot_versions(run):
        by_slot[version.slot_id].append(version)
        by_machine[version.summary.machine_id].append(version)
    ends_s = [event.end_s for event in run.scenario.events if event.at_s < run.end_s]
    last_fault_s = max([0.0, *ends_s, *(fault.end_time for fault in run.faults)])
    blocking_faults = {region: _list_blocking_faults(run, region) for region in run.scenario.regions}

    def add_long_gaps(clause: str, subject: str, gaps: list[Interval], limit_s: float) -> None:
        examples = [
            f"{subject}, from {start_s:.1f} to {end_s:.1f} s"
            for start_s, end_s in gaps
            if end_s - start_s > limit_s
        ]
        violations.add("no_untracked", clause, examples, len(examples))

    lifetimes: defaultdict[str, list[Interval]] = defaultdict(list)
    for machine in machines:
        subject = f"machine {machine.machine_id} of slot {machine.slot_id}"
        named = by_machine.get(machine.machine_id, [])
        for slot_id in {machine.slot_id, *(version.slot_id for version in named)}:
            lifetimes[slot_id].append((machine.launch_s, machine.end_s))
        start_s, end_s = max(machine.launch_s, 0.0), min(machine.end_s, run.end_s)
        unresolved = [
            item.interval for item in by_slot.get(machine.slot_id, []) if not item.summary.machine_id
        ]
        excused = intersect_intervals(unresolved, blocking_faults[machine.region])
        gaps = find_gaps([*(version.interval for version in named), *excused], start_s, end_s)
        add_long_gaps("a machine ran for over 60 s without a record", subject, gaps, MAX_UNTRACKED_S)
        managed = [version.interval for version in named if version.summary.state != "launching"]
        gaps = find_gaps(managed, max(start_s, last_fault_s), end_s)
        add_long_gaps(
            "60 s after the last fault, a machine was not in the lifecycle", subject, gaps, SETTLING_S
        )

    for slot_id, versions in by_slot.items():
        for start_s, end_s in merge_intervals(version.interval for version in versions):
            gaps = find_gaps(lifetimes[slot_id], max(start_s, last_fault_s), min(end_s, run.end_s))
            add_long_gaps(
                "60 s after the last fault, a record had no machine", f"slot {slot_id}", gaps, SETTLING_S
            )
    return {"is_settling_observed": run.end_s - last_fault_s > SETTLING_S}


def _list_slot_versions(run: Run) -> list[_SlotVersion]:
    """While the store cannot be read, its records count as unchanged."""
    versions = []
    current: dict[str, tuple[SlotSummary, float]] = {}
    for sample in run.store_samples:
        for slot_id, summary in sample.changes.items():
            if slot_id in current:
                previous, start_s = current.pop(slot_id)
                versions.append(_SlotVersion(slot_id, previous, (start_s, sample.time)))
            if summary is not None:
                current[slot_id] = (summary, sample.time)
    return versions + [
        _SlotVersion(slot_id, summary, (start_s, math.inf)) for slot_id, (summary, start_s) in current.items()
    ]


def _list_blocking_faults(run: Run, region: str) -> list[Interval]:
    """Return the faults that can keep a launch in region unresolved. A stockout, for one, cannot."""
    outages = [
        (event.at_s, event.end_s)
        for event in run.scenario.events
        if isinstance(event, ApiOutageEvent)
        and any(name == region for name, _ in resolve_targets(run.scenario, event.targets))
    ]
    for fault in run.faults:
        is_target = any(name == region for name, _ in resolve_targets(run.scenario, fault.targets))
        if is_target or (fault.targets and fault.peer == run.scenario.regions[region].geography):
            outages.append((fault.time, fault.end_time))
    times_s = sorted({time_s for fault in run.faults for time_s in (fault.time, fault.end_time)})
    return outages + [each for each in pairwise(times_s) if _is_control_plane_down(run, each[0])]


def _is_control_plane_down(run: Run, time_s: float) -> bool:
    """Return whether faults affect every controller, or the control store's quorum."""
    faults = [fault for fault in run.faults if fault.time <= time_s < fault.end_time]
    for role, blocking_share in ("controller", 1.0), ("store", 0.5):
        regions = run.metadata.control_regions.get(role, {})
        names = {name for fault in faults if fault.role == role for name in fault.names}
        names |= {name for fault in faults for name, region in regions.items() if region in fault.targets}
        if names and len(names) >= blocking_share * len(regions):
            return True
    return False
