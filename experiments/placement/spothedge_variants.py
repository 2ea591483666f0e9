"""Compares the risk policy with each SpotHedge variant at equal cost.

For each variant, extra_replicas is searched until two runs bracket the risk policy's mean cost. Unserved
demand at that cost is interpolated between them, on a logarithmic scale.
"""

import argparse
import math
import statistics
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from msgspec.structs import replace
from worlds import add_scenario_arguments, generate_scenarios

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy.spothedge import SpotHedgePolicy, SpotHedgeVariant
from spotmesh.sim.offline.simulator import create_scenario_policy, simulate_scenario
from spotmesh.sim.scenario import derive_fleet_config

EXTRA_REPLICAS_STEP = 8
ALL_VARIANTS = [
    f"{placement}:{cooldown_s}"
    for placement in ("least-loaded", "random")
    for cooldown_s in (0, 180, 1800, 7200, "inf")
]


def simulate_run(scenario, variant, extra_replicas):
    if variant is None:
        return simulate_scenario(scenario, create_scenario_policy(scenario, PolicyConfig())).report
    config = replace(
        derive_fleet_config(scenario), policy=PolicyConfig("spothedge", extra_replicas=extra_replicas)
    )
    return simulate_scenario(scenario, SpotHedgePolicy(config, scenario.seed, variant)).report


def simulate_runs(executor, scenarios, variant=None, extra_replicas=None):
    futures = [executor.submit(simulate_run, scenario, variant, extra_replicas) for scenario in scenarios]
    return [future.result() for future in futures]


def compute_means(reports):
    return (
        statistics.mean(report.relative_cost for report in reports),
        statistics.mean(report.unserved_per_million for report in reports),
    )


def compare_variant(executor, scenarios, name, risk_reports):
    placement, cooldown_s = name.split(":")
    variant = SpotHedgeVariant(placement, float(cooldown_s))
    risk_cost, risk_unserved = compute_means(risk_reports)
    mean_needed = statistics.mean(report.mean_needed_replicas for report in risk_reports)
    extra_replicas, points = round(0.15 * mean_needed), {}
    while extra_replicas not in points:
        points[extra_replicas] = cost, _ = compute_means(
            simulate_runs(executor, scenarios, variant, extra_replicas)
        )
        cheaper = [count for count in points if points[count][0] <= risk_cost]
        costlier = [count for count in points if points[count][0] > risk_cost]
        if cheaper and costlier and min(costlier) - max(cheaper) <= EXTRA_REPLICAS_STEP:
            (low_cost, low_unserved), (high_cost, high_unserved) = points[max(cheaper)], points[min(costlier)]
            weight = (risk_cost - low_cost) / (high_cost - low_cost)
            unserved = low_unserved ** (1 - weight) * high_unserved**weight
            ratio = unserved / risk_unserved
            return f"extra {max(cheaper)}-{min(costlier)}: unserved {unserved:7.0f}, {ratio:5.1f} x"
        # One more replica costs about 0.4 on-demand replicas, with its share of reloads and fallback.
        step_count = math.ceil(abs(risk_cost - cost) * mean_needed / 0.4 / EXTRA_REPLICAS_STEP)
        if cheaper and costlier:
            extra_replicas = max(cheaper) + EXTRA_REPLICAS_STEP
        else:
            extra_replicas = max(
                extra_replicas + step_count * EXTRA_REPLICAS_STEP * (1 if cheaper else -1), 0
            )
    return f"costs {min(points.values())[0]:.4f} or more with no extra replica"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_scenario_arguments(parser)
    parser.add_argument("--variants", nargs="+", default=ALL_VARIANTS, metavar="PLACEMENT:COOLDOWN_S")
    arguments = parser.parse_args()
    scenarios = generate_scenarios(arguments)
    with ProcessPoolExecutor(arguments.processes) as executor:
        risk_reports = simulate_runs(executor, scenarios)
        for scenario, report in zip(scenarios, risk_reports, strict=True):
            cost, unserved = report.relative_cost, report.unserved_per_million
            print(f"risk, seed {scenario.seed}: cost {cost:.4f}, unserved {unserved:.0f}")
        print("risk, mean: cost {:.4f}, unserved {:.1f}".format(*compute_means(risk_reports)), flush=True)
        with ThreadPoolExecutor(len(arguments.variants)) as threads:
            lines = threads.map(
                lambda name: compare_variant(executor, scenarios, name, risk_reports), arguments.variants
            )
            for name, line in zip(arguments.variants, lines, strict=True):
                print(f"spothedge {name:18} {line}", flush=True)


if __name__ == "__main__":
    main()
