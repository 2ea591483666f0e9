"""Replays the reclaims and stockouts of a finished `spotmesh run` offline, and plots the ready replicas."""

import argparse
import math
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from msgspec.structs import replace

from spotmesh.config.policy import PolicyConfig
from spotmesh.sim.check.fleet import build_machines, count_ready, read_engine_logs
from spotmesh.sim.check.fleet_scores import score_cost
from spotmesh.sim.check.run import load_run
from spotmesh.sim.offline.simulator import create_scenario_policy, simulate_scenario
from spotmesh.sim.scenario.demand import compute_offered_load
from spotmesh.sim.scenario.events import ReclaimEvent, StockoutEvent

MAX_COST_DIFFERENCE = 0.02


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directories", type=Path, nargs="+", help="of one live run: one per host")
    parser.add_argument("--plot", type=Path, default=Path("simulator-agreement.png"))
    parser.add_argument("--min-headroom-share", type=float, default=0.0, help="as in the live run")
    arguments = parser.parse_args()

    run = load_run(arguments.run_directories)
    if math.ceil(run.end_s) < run.scenario.duration_s:
        raise SystemExit(f"the live run ended at {run.end_s:.0f} s of {run.scenario.duration_s:g} s")
    machines = build_machines(run)
    for _ in read_engine_logs(run, machines):
        pass
    load = compute_offered_load(run.scenario)
    live_cost = score_cost(run, machines, load, served_stream_s=0.0)["relative_cost"]
    events = [event for event in run.scenario.events if isinstance(event, ReclaimEvent | StockoutEvent)]
    scenario = replace(run.scenario, events=events)
    policy = PolicyConfig(run.metadata.policy, min_headroom_share=arguments.min_headroom_share)
    result = simulate_scenario(scenario, create_scenario_policy(scenario, policy))
    offline_cost = result.report.relative_cost
    live_ready = count_ready(machines, run.end_s)[: len(result.ready_replicas)]

    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes = figure.subplots()
    axes.plot(result.needed_replicas, color="lightgray", linewidth=0.8, label="needed")
    axes.plot(live_ready, label=f"ready, live (cost {live_cost:.4f})")
    axes.plot(result.ready_replicas, linestyle="--", label=f"ready, offline (cost {offline_cost:.4f})")
    axes.set(xlabel="time (s)", ylabel="replicas", title=run.scenario.name)
    figure.legend(loc="outside lower center", ncols=3)
    figure.savefig(arguments.plot, dpi=100)

    difference = offline_cost / live_cost - 1
    ready_difference = np.abs(live_ready - result.ready_replicas[: len(live_ready)]).mean()
    print(f"relative cost: live {live_cost:.4f}, offline {offline_cost:.4f}, difference {difference:+.2%}")
    print(
        f"ready replicas: mean {live_ready.mean():.1f} live, mean absolute difference {ready_difference:.1f}"
    )
    raise SystemExit(abs(difference) > MAX_COST_DIFFERENCE)


if __name__ == "__main__":
    main()
