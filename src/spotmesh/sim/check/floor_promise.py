"""The promise replica_floor."""

import math
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.exposure import Mask
from spotmesh.sim.check.fleet import Machine, count_by_second, count_ready
from spotmesh.sim.check.report import ReportFields, Violations
from spotmesh.sim.check.run import Run

RECOVERY_SLACK_S = 60.0
DEGRADED_DEADLINE_S = 5.0


def check_replica_floor(run: Run, machines: list[Machine], violations: Violations) -> ReportFields:
    service = run.scenario.service
    by_region = [[item for item in machines if item.region == name] for name in run.scenario.regions]
    ready = np.array([count_ready(region_machines, run.end_s) for region_machines in by_region])
    ready_counts, region_counts = ready.sum(axis=0), np.count_nonzero(ready, axis=0)
    min_regions = min(service.min_regions, service.min_ready_replicas)
    is_missed = (ready_counts < service.min_ready_replicas) | (region_counts < min_regions)

    is_exempt = _find_sold_out_seconds(run, by_region, min_regions) | _find_mass_losses(run, machines, ready)
    seconds = np.arange(len(is_missed))
    last_excuse_s = np.maximum.accumulate(np.where(is_exempt, seconds, -np.inf))
    is_excused = seconds - last_excuse_s <= run.scenario.replica.load_time_s + RECOVERY_SLACK_S
    for first, last in _find_runs(is_missed & ~is_excused):
        example = (
            f"from {first} to {last} s, as few as {ready_counts[first : last + 1].min()} replicas and "
            f"{region_counts[first : last + 1].min()} regions were ready; the floor is "
            f"{service.min_ready_replicas} in {min_regions}"
        )
        violations.add("replica_floor", "the floor was missed without an excuse", [example])

    loss_times_s = [end_s for machine in machines for _, end_s in machine.ready_intervals]
    for first, last in _find_runs(is_missed):
        start_s = max((time_s for time_s in loss_times_s if first - 1 < time_s <= first), default=first)
        examples = [
            f"at {sample.time:.1f} s status was {sample.health}; the floor was missed from {start_s:.1f} s"
            for sample in run.status_samples
            if start_s + DEGRADED_DEADLINE_S <= sample.time
            and sample.end_time <= last
            and sample.health != "degraded"
        ]
        violations.add("replica_floor", "status did not say degraded within 5 s", examples, len(examples))
    return {"min_ready_replicas": int(ready_counts.min()), "floor_missed_s": int(np.count_nonzero(is_missed))}


def _find_sold_out_seconds(run: Run, by_region: list[list[Machine]], min_regions: int) -> Mask:
    """Return when the markets would not sell what the floor lacks, or would sell nothing at all.

    Loading machines need not be bought again, and those that hang or are under notice do.
    """
    held = np.array([_count_held(machines, run.end_s) for machines in by_region])
    supply = np.array([_compute_supply(run, region) for region in run.scenario.regions])
    missing_counts = np.maximum(run.scenario.service.min_ready_replicas - held.sum(axis=0), 1)
    lacks_regions = np.count_nonzero(held + supply, axis=0) < min_regions
    return np.asarray((supply.sum(axis=0) < missing_counts) | lacks_regions)


def _count_held(machines: list[Machine], end_s: float) -> NDArray[np.int64]:
    intervals = [
        interval
        for machine in machines
        for interval in machine.exclude_hangs(machine.launch_s, min(machine.notice_s, machine.end_s))
    ]
    return count_by_second(intervals, end_s)


def _compute_supply(run: Run, region: str) -> NDArray[np.int64]:
    events = [event for event in run.audit_logs[region] if event.event == "supply"]
    # Without a record, the market counts as selling: a missing log must not become an excuse.
    counts = np.array([run.scenario.service.max_replicas, *(event.sellable_count or 0 for event in events)])
    seconds = np.arange(math.floor(run.end_s) + 1)
    return np.take(counts, np.searchsorted([event.time for event in events], seconds, side="right"))


def _find_mass_losses(run: Run, machines: list[Machine], ready: NDArray[np.int64]) -> Mask:
    """Return when faults had taken, within one load time, more replicas than the largest cloud held."""
    clouds = np.array([region.cloud for region in run.scenario.regions.values()])
    largest_counts = np.max([ready[clouds == cloud].sum(axis=0) for cloud in set(clouds)], axis=0)
    # Each loss lasts until the machine is ready again, so one that has ended no longer counts.
    losses = sorted(
        (end_s, next_start_s)
        for machine in machines
        for (_, end_s), (next_start_s, _) in pairwise([*machine.ready_intervals, (math.inf, math.inf)])
        if 0 <= end_s <= len(largest_counts) - 1 and machine.is_faulted_at(end_s)
    )
    starts_s, ends_s = np.array(losses).reshape(-1, 2).T
    is_mass_loss = np.zeros(len(largest_counts), bool)
    for time_s in starts_s:
        is_recent = (time_s - run.scenario.replica.load_time_s <= starts_s) & (starts_s <= time_s)
        current_starts_s = starts_s[is_recent & (time_s < ends_s)]
        if len(current_starts_s) > largest_counts[max(0, math.ceil(current_starts_s[0]) - 1)]:
            is_mass_loss[math.ceil(time_s)] = True
    return is_mass_loss


def _find_runs(mask: Mask) -> list[tuple[int, int]]:
    """Return the first and last index of each run of true values."""
    edges = np.flatnonzero(np.diff(mask, prepend=False, append=False)).tolist()
    return [(first, end - 1) for first, end in zip(edges[::2], edges[1::2], strict=True)]
