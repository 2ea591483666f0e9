"""Cost and unserved demand with machine types, current prices, reservations and overflow.

Each CASE is a comma-separated list of options: `overflow`, `reserved`, `one-type`, `stale-prices`,
`fixed-correlation`, `all-canaries`, `target=AVAILABILITY`, `spothedge=EXTRA_REPLICAS`, or `default`.
"""

import argparse
import multiprocessing
import statistics

from msgspec.structs import replace
from worlds import add_scenario_arguments, generate_scenarios

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy import hazard, prices, risk
from spotmesh.sim.offline.bound import compute_clairvoyant_cost
from spotmesh.sim.offline.simulator import create_scenario_policy, simulate_scenario
from spotmesh.sim.scenario.schema import OverflowSpec

RESERVED_COUNT = 80


def remove_machine_types(region):
    zones = {name: replace(zone, machine_types={}) for name, zone in region.zones.items()}
    return replace(region, machine_types={}, zones=zones)


def simulate_case(scenario, case):
    """Patches modules, so a process can run only one case."""
    options = dict(item.partition("=")[::2] for item in case.split(","))
    regions, policy = dict(scenario.regions), PolicyConfig()
    if "overflow" in options:
        scenario = replace(scenario, overflow=OverflowSpec(max_streams=20_000, price_ratio=2))
    if "reserved" in options:
        name = next(iter(regions))
        regions[name] = replace(regions[name], reserved_capacity=RESERVED_COUNT)
    if "one-type" in options:
        regions = {name: remove_machine_types(region) for name, region in regions.items()}
    if "stale-prices" in options:
        prices.PriceTracker.apply_prices = lambda self, current_prices: None
    if "fixed-correlation" in options:
        get_correlations = hazard.HazardModel.get_type_correlations
        hazard.HazardModel.get_type_correlations = lambda self, pool: dict.fromkeys(
            get_correlations(self, pool), hazard.PRIOR_CORRELATION
        )
    if "all-canaries" in options:
        risk.MAX_CANARY_PRICE_FACTOR = 1e9
    if "target" in options:
        policy = PolicyConfig(availability_target=float(options["target"]))
    if "spothedge" in options:
        policy = PolicyConfig("spothedge", extra_replicas=int(options["spothedge"]))
    scenario = replace(scenario, regions=regions)
    report = simulate_scenario(scenario, create_scenario_policy(scenario, policy)).report
    return report, compute_clairvoyant_cost(scenario)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_scenario_arguments(parser)
    parser.add_argument("--cases", nargs="+", default=["default", "overflow"], metavar="CASE")
    arguments = parser.parse_args()
    scenarios = generate_scenarios(arguments)
    with multiprocessing.Pool(arguments.processes, maxtasksperchild=1) as pool:
        jobs = {
            case: pool.starmap_async(simulate_case, [(item, case) for item in scenarios], 1)
            for case in arguments.cases
        }
        for case, job in jobs.items():
            reports, bounds = zip(*job.get(), strict=True)
            runs = ", ".join(f"{item.relative_cost:.4f}/{item.unserved_per_million:.0f}" for item in reports)
            print(
                f"{scenarios[0].name} {arguments.split} {case}: {runs}; bound {statistics.mean(bounds):.4f}, "
                f"overflow {statistics.mean(item.overflow_per_million for item in reports):.0f} per million, "
                f"{sum(item.below_floor_s for item in reports)} s below the floor",
                flush=True,
            )


if __name__ == "__main__":
    main()
