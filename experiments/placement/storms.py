"""Compares policies on storms at equal mean cost, and measures each idea that concerns storms.

Each policy runs at two settings. Its unserved demand at --cost is interpolated on a logarithmic scale.
The case `bound` is a free and perfect reaction: it pays for no surge, and leaves nothing unserved once
a launch at the first wave could be ready.
"""

import argparse
import multiprocessing
from pathlib import Path

import numpy as np
from storm_shapes import SHAPES, generate_storm

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy import hazard, sizing, storm, storm_reserve
from spotmesh.sim.offline.simulator import create_scenario_policy, simulate_scenario
from spotmesh.sim.scenario import load_scenario

# Each idea, with the (object, attribute, value) assignment that switches it off.
IDEAS = {
    "reserve": (storm_reserve.StormReserve, "find_share", lambda self, unserved_share: 0.0),
    "surge": (sizing, "SURGE_SHARE", 0.0),
    "placement": (sizing, "STORM_WEIGHT_EXPONENT", 0.0),
    "attribution": (hazard, "STORM_DROP_PROBABILITY", 2.0),
    "clouds": (storm_reserve, "CLOUD_CORRELATION", 0.0),
    "confidence": (storm.StormDetector, "get_confidence", lambda self: 1.0),
    # With 12 regions, this factor is a probability of 0.005.
    "early-suspicion": (storm, "SUSPECTED_BAYES_FACTOR", 11.5),
}
TARGETS = [PolicyConfig(availability_target=target) for target in (0.99998, 0.99999)]
STRICT_TARGETS = [PolicyConfig(availability_target=target) for target in (0.99999, 0.999995)]
# Each case, with its settings and the ideas that it switches off.
CASES = {
    "default": ([PolicyConfig()], []),
    "risk": (TARGETS, []),
    "fixed": ([PolicyConfig(extra_replicas=count) for count in (80, 100)], []),
    "spothedge": ([PolicyConfig("spothedge", extra_replicas=count) for count in (35, 55)], []),
    "headroom-35": ([PolicyConfig(min_headroom_share=0.35)], []),
    **{f"without-{idea}": (TARGETS, [idea]) for idea in list(IDEAS)[1:]},
    "bound": (TARGETS, ["surge"]),
    "no-idea": (STRICT_TARGETS, list(IDEAS)),
    "only-attribution": (STRICT_TARGETS, ["reserve"]),
    **{
        f"reserve-and-{idea}": (TARGETS, [other for other in list(IDEAS)[1:] if other != idea])
        for idea in ("nothing", "surge", "placement", "attribution")
    },
}


def simulate_setting(scenario, policy, case):
    ideas = CASES[case][1]
    originals = [(*IDEAS[idea][:2], getattr(*IDEAS[idea][:2])) for idea in ideas]
    for idea in ideas:
        setattr(*IDEAS[idea])
    result = simulate_scenario(scenario, create_scenario_policy(scenario, policy))
    for original in originals:
        setattr(*original)
    unserved = np.maximum(result.needed_replicas - result.ready_replicas, 0)
    if case == "bound":
        first_wave_s = min(event.at_s for event in scenario.events if event.type == "reclaim")
        unserved = unserved[: round(first_wave_s + scenario.replica.load_time_s)]
    return result.report.relative_cost, 1e6 * unserved.sum() / result.needed_replicas.sum()


def interpolate_unserved(points, cost):
    """Return the unserved demand at `cost`, on the line through `points`."""
    costs, unserved = np.array(points).T
    return np.exp(np.polyval(np.polyfit(costs, np.log(unserved + 1e-9), 1), cost))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path, help="storms, or with --shape one base scenario")
    parser.add_argument("--shape", choices=SHAPES, help="generate storms of this shape")
    parser.add_argument("--seeds", type=int, default=32, help="with --shape")
    parser.add_argument("--cost", type=float, default=0.41)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES)[:4], metavar="CASE")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    if arguments.shape:
        base_file = arguments.scenarios[0]
        scenarios = [generate_storm(base_file, arguments.shape, seed) for seed in range(arguments.seeds)]
    else:
        scenarios = [load_scenario(path) for path in arguments.scenarios]
    with multiprocessing.Pool(arguments.processes) as pool:
        for case in arguments.cases:
            points = [
                np.mean(pool.starmap(simulate_setting, [(item, policy, case) for item in scenarios], 1), 0)
                for policy in CASES[case][0]
            ]
            summary = "; ".join(f"{cost:.4f}, {unserved:.0f}" for cost, unserved in points)
            if len(points) > 1:
                summary += f"; at {arguments.cost}: {interpolate_unserved(points, arguments.cost):.0f}"
            print(f"{case:24} {summary}", flush=True)


if __name__ == "__main__":
    main()
