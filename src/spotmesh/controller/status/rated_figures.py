"""Compares what the replicas achieve with the configured figures. No I/O."""

import statistics
from collections import defaultdict

from spotmesh.controller.observation.agents import MIN_FULL_SPEED
from spotmesh.controller.observation.observer import Observer

MAX_LOAD_TIME_FACTOR = 1.15
LOAD_TIME_MARGIN_S = 20.0
"""Beyond both, the health monitor starts successors for replicas that are merely loading."""
MIN_SAMPLE_COUNT = 2
"""One replica that differs is a fault of that replica."""


def list_figure_warnings(observer: Observer) -> list[str]:
    """A speed above the rated one is no finding, since every engine is faster below its rated load."""
    speeds, load_times_s = defaultdict(list), defaultdict(list)
    now, warnings = observer.get_time(), []
    for record in observer.mirror.records.values():
        agent = observer.registry.get_agent(record)
        if record.state == "ready" and agent and agent.is_ready(now):
            machine_type = record.offering.machine_type
            if agent.report.stream_count:
                speeds[machine_type].append(agent.smoothed_speed)
            # An adopted machine's record begins after its load, so only a long time is evidence.
            if not agent.failure_count:
                load_times_s[machine_type].append(record.state_changed_at - record.created_at)
    for machine_type, samples_s in sorted(load_times_s.items()):
        rated = observer.config.get_replica_config(machine_type)
        section = f"machine_types.{machine_type}.replica" if machine_type else "replica"
        load_time_s = statistics.median_low(samples_s)
        max_load_time_s = MAX_LOAD_TIME_FACTOR * rated.load_time_s + LOAD_TIME_MARGIN_S
        if len(samples_s) >= MIN_SAMPLE_COUNT and load_time_s > max_load_time_s:
            warnings.append(
                f"most replicas took {load_time_s:.0f} s or more to load; "
                f"{section}.load_time_s is {rated.load_time_s:g}"
            )
        samples = speeds[machine_type]
        if len(samples) >= MIN_SAMPLE_COUNT and (speed := statistics.median_high(samples)) < MIN_FULL_SPEED:
            warnings.append(
                f"most replicas reach {speed:.0%} or less of the speed in `{section}`; "
                "measure it again with `spotmesh profile`"
            )
    return warnings
