"""Cost against unserved demand for each policy, over a range of its setting."""

import math
import multiprocessing
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path

import msgspec
import numpy as np
from matplotlib.figure import Figure

from spotmesh.config.policy import PolicyConfig
from spotmesh.sim.offline.scoring import Supply
from spotmesh.sim.offline.simulator import create_scenario_policy, simulate_scenario
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.demand import compute_offered_load

AVAILABILITY_TARGETS = (0.99, 0.997, 0.999, 0.9997, 0.9999, 0.99997, 0.99999)
MIN_HEADROOM_SHARES = (0.2, 0.275, 0.35, 0.45)
SPOTHEDGE_EXTRA_SHARES = (0.04, 0.08, 0.12, 0.16, 0.2, 0.26, 0.33, 0.42)
EVEN_SPREAD_EXTRA_SHARES = (0.5, 1.0, 1.5, 2.2)
"""Extra replicas, as shares of the mean need."""
MIN_PLOTTED_UNSERVED = 1.0
"""The axis is logarithmic, so smaller values are drawn here."""


class FrontierPoint(msgspec.Struct, frozen=True):
    policy: PolicyConfig
    relative_cost: float
    unserved_per_million: float
    served_cost_with_flex: float | None
    supplies: list[Supply]


def list_policy_settings(scenario: Scenario) -> list[PolicyConfig]:
    mean_needed = float(compute_offered_load(scenario).needed_replicas.mean())

    def list_extra_counts(shares: Sequence[float]) -> list[int]:
        return sorted({math.ceil(share * mean_needed) for share in shares})

    return [
        *(PolicyConfig("risk", availability_target=target) for target in AVAILABILITY_TARGETS),
        *(PolicyConfig("risk", min_headroom_share=share) for share in MIN_HEADROOM_SHARES),
        *(PolicyConfig("spothedge", extra_replicas=n) for n in list_extra_counts(SPOTHEDGE_EXTRA_SHARES)),
        *(PolicyConfig("even-spread", extra_replicas=n) for n in list_extra_counts(EVEN_SPREAD_EXTRA_SHARES)),
        PolicyConfig("on-demand"),
    ]


def describe_setting(policy: PolicyConfig) -> str:
    if policy.min_headroom_share:
        return f"min_headroom_share: {policy.min_headroom_share}"
    if policy.extra_replicas is not None:
        return f"extra_replicas: {policy.extra_replicas}"
    return f"availability_target: {policy.availability_target}" if policy.name == "risk" else ""


def simulate_point(scenario: Scenario, policy: PolicyConfig) -> FrontierPoint:
    report = simulate_scenario(scenario, create_scenario_policy(scenario, policy)).report
    return FrontierPoint(
        policy,
        report.relative_cost,
        report.unserved_per_million,
        report.served_cost_with_flex,
        report.supplies,
    )


def iterate_frontier(
    scenario: Scenario, policies: Sequence[PolicyConfig], process_count: int | None
) -> Iterator[FrontierPoint]:
    with ProcessPoolExecutor(process_count, mp_context=multiprocessing.get_context("spawn")) as executor:
        yield from executor.map(simulate_point, repeat(scenario), policies)


def plot_frontier(title: str, points: Sequence[FrontierPoint], clairvoyant_cost: float, path: Path) -> None:
    figure = Figure(figsize=(7, 4.2), layout="constrained")
    axes = figure.subplots()
    series_by_label: dict[str, list[FrontierPoint]] = {}
    for point in points:
        label: str = "risk, min_headroom_share" if point.policy.min_headroom_share else point.policy.name
        series_by_label.setdefault(label, []).append(point)
    for label, series in series_by_label.items():
        unserved = np.maximum([point.unserved_per_million for point in series], MIN_PLOTTED_UNSERVED)
        (line,) = axes.plot(
            [point.relative_cost for point in series], unserved, "o-", markersize=4, label=label
        )
        if series[0].policy.min_headroom_share:
            costs = [point.served_cost_with_flex or math.nan for point in series]
            flex_label = "the same, with flex in the headroom"
            axes.plot(costs, unserved, "o:", color=line.get_color(), fillstyle="none", label=flex_label)
    axes.axvline(clairvoyant_cost, color="gray", linestyle="--", label="clairvoyant lower bound")
    axes.set_xscale("log")
    ticks = [0.2, 0.25, 0.3, 0.35, 0.4, 0.45, 0.5, 0.6, 0.7, 0.8, 1.0, 1.2, 1.5]
    limits = axes.get_xlim()
    axes.set_xticks(ticks, [f"{tick:g}" for tick in ticks])
    axes.set_xticks([], minor=True)
    axes.set(xlim=limits, xlabel="cost relative to on-demand", yscale="log")
    axes.set_ylabel(f"unserved demand per million (at least {MIN_PLOTTED_UNSERVED:g} is drawn)")
    axes.set_title(title, parse_math=False)
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path, dpi=100)
