"""timeline.png: the fleet, the requests and the time to first token, over the run's events."""

import math

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from spotmesh.sim.check.fleet import Machine, count_by_second, count_ready
from spotmesh.sim.check.report import Report
from spotmesh.sim.check.run import Run
from spotmesh.sim.scenario.demand import compute_offered_load

MAX_LABELED_EVENTS = 30


def draw_timeline(run: Run, machines: list[Machine], report: Report) -> None:
    figure = Figure(figsize=(12, 8), layout="constrained")
    fleet_axes, request_axes, ttft_axes = figure.subplots(3, sharex=True, height_ratios=[2, 1, 1])
    title = f"{report.scenario} (fleet scale {report.fleet_scale:g}, stream scale {report.stream_scale:g})"
    figure.suptitle(title, parse_math=False)
    _draw_fleet(fleet_axes, run, machines)

    edges_s = [0.0, *(window.end_s for window in report.windows)]
    durations_s = np.diff(edges_s)
    request_axes.stairs([window.requests for window in report.windows] / durations_s, edges_s, label="scored")
    bad_rates = [window.bad_requests for window in report.windows] / durations_s
    request_axes.stairs(bad_rates, edges_s, fill=True, color="tab:red", label="bad")
    request_axes.set_yscale("symlog", linthresh=1)
    request_axes.set(ylabel="requests/s", ylim=(0, 3 * max(1.0, report.requests / edges_s[-1])))

    ttfts_s = [math.nan if window.ttft_p99_s is None else window.ttft_p99_s for window in report.windows]
    ttft_axes.plot(edges_s[1:] - durations_s / 2, ttfts_s, marker=".", label="p99")
    ttft_axes.axhline(run.scenario.service.ttft_target_s, color="black", linestyle=":", label="target")
    ttft_axes.set(ylabel="time to first token (s)", xlabel="time (s)", ylim=(0, None))
    ttft_axes.set_xlim(0, max(run.end_s, 1.0))

    events = [event for event in run.scenario.events if event.at_s <= run.end_s]
    for axes in fleet_axes, request_axes, ttft_axes:
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
        for event in events:
            axes.axvline(event.at_s, color="gray", linewidth=0.6)
    for event in events if len(events) <= MAX_LABELED_EVENTS else []:
        subject = getattr(event, "role", None) or ", ".join(getattr(event, "targets", []))
        label = f" {event.type} {subject}"[:40]
        fleet_axes.text(event.at_s, 0, label, rotation=90, fontsize=7, ha="left", va="bottom")
    figure.savefig(run.directories[0].timeline_file, dpi=110)


def _draw_fleet(axes: Axes, run: Run, machines: list[Machine]) -> None:
    layers: dict[str, list[Machine]] = {f"{cloud} spot": [] for cloud in run.scenario.clouds}
    for machine in machines:
        cloud = run.scenario.regions[machine.region].cloud
        name = f"{cloud} spot" if machine.capacity_type == "spot" else "on-demand"
        layers.setdefault(name, []).append(machine)
    running_counts = count_by_second([(machine.launch_s, machine.end_s) for machine in machines], run.end_s)
    seconds = np.arange(len(running_counts))
    ready_counts = [count_ready(layer, run.end_s) for layer in layers.values()]
    axes.stackplot(seconds, ready_counts, labels=[f"ready, {name}" for name in layers], alpha=0.45)
    axes.plot(seconds, running_counts, color="dimgray", linestyle="--", label="running")
    axes.plot(compute_offered_load(run.scenario).needed_replicas, color="black", linewidth=1, label="needed")
    axes.axhline(run.scenario.service.min_ready_replicas, color="tab:red", linestyle=":", label="floor")
    axes.set(ylabel="replicas", ylim=(0, None))
