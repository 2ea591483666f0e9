"""Measures each idea of the risk policy: removed from the whole, or added alone to a plain policy.

Runs are compared by their cost at 100 unserved per million. That figure is estimated by shifting each
run's ready replicas until the runs together reach it, and charging for the shift.
"""

import argparse
import multiprocessing
import statistics

import numpy as np
from error_budget import ErrorBudgetPolicy
from msgspec.structs import replace
from worlds import add_scenario_arguments, generate_scenarios

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy import forecast, hazard, locality, risk, sizing
from spotmesh.sim.offline.simulator import simulate_scenario
from spotmesh.sim.scenario import derive_fleet_config

SHIFTS = np.arange(-40, 41, 2)
COST_PER_SHIFTED_REPLICA = 0.45
"""In on-demand replicas: a spot replica, its reloads, and the headroom that it needs itself."""
FIXED_HEADROOM_SHARE = 0.24

# Each idea, with the (object, attribute, value) assignments that switch it off.
IDEAS = {
    "headroom-from-risk": [],
    "placement-by-risk": [
        (risk.RiskPolicy, "_get_cost", lambda self, draft, zone, extra: draft.held.by_pool[zone] + extra),
        (risk, "MIN_MOVE_SAVING", 1e99),
    ],
    "early-replacement": [
        (hazard.HazardModel, "get_drop_duration_s", lambda self: 0.0),
    ],
    "demand-trend": [(forecast, "MAX_GROWTH", 0.0)],
    "age": [
        (hazard, "AGE_BIN_EDGES_S", ()),
        (hazard, "YOUNG_AGE_S", 0.0),
        (hazard, "PRIOR_DROPS_PER_HOUR", (0.23,)),
    ],
    "zone-factor": [(hazard, "POOL_WEIGHT", 1e12)],
    "sibling-context": [(hazard.HazardModel, "_get_context", lambda self, index, now: "no siblings")],
    "fleet-factor": [(hazard, "FLEET_WEIGHT", 1e12)],
    "correlation": [
        (hazard.HazardModel, "get_correlation", lambda self, region: 0.0),
        (sizing, "MODEL_PESSIMISM", 0.15),
    ],
    "constant-probability": [(sizing, "SHORTFALL_MEMORY_S", 60.0)],
    "moves": [(risk, "MIN_MOVE_SAVING", 1e99)],
    "canaries": [(risk, "CANARY_MIN_DEMAND_PER_POOL", 1e12)],
    "locality": [(locality, "PREFERENCE_WEIGHT", 0.0)],
}
MAIN_IDEAS = list(IDEAS)[:4]
"""The others act only through these, so they cannot be added alone."""
CASES = {
    "whole": [],
    **{f"without-{idea}": [idea] for idea in IDEAS},
    "plain": MAIN_IDEAS,
    **{f"plain-with-{idea}": [other for other in MAIN_IDEAS if other != idea] for idea in MAIN_IDEAS},
    "with-error-budget": [],
}


def simulate_case(scenario, case):
    for idea in CASES[case]:
        for assignment in IDEAS[idea]:
            setattr(*assignment)
    config = derive_fleet_config(scenario)
    if "headroom-from-risk" in CASES[case]:
        rates = [rate for _, rate in scenario.traffic.requests_per_s]
        mean_needed = config.initial_replicas * statistics.mean(rates) / rates[0]
        config = replace(
            config, policy=PolicyConfig(extra_replicas=round(FIXED_HEADROOM_SHARE * mean_needed))
        )
    policy_class = ErrorBudgetPolicy if case == "with-error-budget" else risk.RiskPolicy
    result = simulate_scenario(scenario, policy_class(config))
    needed = result.needed_replicas
    gaps, weights = needed - result.ready_replicas, needed / needed.mean()
    return result.report, [
        1e6 * np.maximum(gaps - shift * weights, 0).sum() / needed.sum() for shift in SHIFTS
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_scenario_arguments(parser)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="CASE")
    arguments = parser.parse_args()
    scenarios = generate_scenarios(arguments)
    with multiprocessing.Pool(arguments.processes, maxtasksperchild=1) as pool:
        jobs = {
            case: pool.starmap_async(simulate_case, [(item, case) for item in scenarios], 1)
            for case in arguments.cases
        }
        for case, job in jobs.items():
            reports, curves = zip(*job.get(), strict=True)
            cost = statistics.mean(report.relative_cost for report in reports)
            unserved = statistics.mean(report.unserved_per_million for report in reports)
            mean_needed = statistics.mean(report.mean_needed_replicas for report in reports)
            shift = np.interp(-np.log(100), -np.log(np.mean(curves, axis=0) + 1e-9), SHIFTS)
            cost_at_100 = cost + COST_PER_SHIFTED_REPLICA * shift / mean_needed
            print(
                f"{case:32} cost {cost:.4f}, unserved {unserved:4.0f}, at 100: {cost_at_100:.4f}", flush=True
            )


if __name__ == "__main__":
    main()
