"""Generates tuning and validation scenarios from a base scenario that replays traces.

Each trace is cut in two. Tuning scenarios replay the first part and validation scenarios the second, with
new offsets. All validation scenarios and half of the others also have other capacities, prices and traffic.
"""

import json
import random
from pathlib import Path

from msgspec.structs import replace

from spotmesh.sim.scenario import load_scenario

TUNING_SHARE = 0.6


def write_trace_part(trace_file, split, work_directory):
    source = Path(trace_file)
    destination = Path(work_directory, split, source.parent.name, source.name)
    if not destination.exists():
        trace = json.loads(source.read_text())
        cut = int(TUNING_SHARE * len(trace["data"]))
        trace["data"] = trace["data"][:cut] if split == "tuning" else trace["data"][cut:]
        destination.parent.mkdir(parents=True, exist_ok=True)
        destination.write_text(json.dumps(trace))
    return str(destination)


def generate_scenario(base_file, split, seed, work_directory):
    """`split` is `tuning`, `validation`, or `base` for the file itself with another seed."""
    scenario = load_scenario(base_file, seed=seed)
    if split == "base":
        return scenario
    generator = random.Random(f"{scenario.name}/{split}/{seed}")
    variation = 0.0 if split == "tuning" and seed % 2 else 0.2
    regions = {}
    for name, region in scenario.regions.items():
        shift_s = generator.uniform(0, 1e8)

        def vary_pool(pool, base_offset_s, shift_s=shift_s):
            """Types keep their offset from the default type, and so their correlation with it."""
            return replace(
                pool,
                spot_capacity=round(pool.spot_capacity * (1 + variation * generator.uniform(-1, 1))),
                trace=write_trace_part(pool.trace, split, work_directory),
                trace_offset_s=shift_s + abs(pool.trace_offset_s - base_offset_s),
            )

        zones = {
            zone_name: replace(
                vary_pool(zone, zone.trace_offset_s),
                machine_types={
                    key: vary_pool(pool, zone.trace_offset_s) for key, pool in zone.machine_types.items()
                },
            )
            for zone_name, zone in region.zones.items()
        }
        price_factor = 1 + variation * generator.uniform(-1, 1)
        regions[name] = replace(
            region,
            zones=zones,
            spot_price=region.spot_price * price_factor,
            on_demand_price=region.on_demand_price * (1 + variation * generator.uniform(-0.5, 0.5)),
        )
    traffic_factor = 1 + variation * generator.uniform(-1, 1)
    rates = [(time_s, rate * traffic_factor) for time_s, rate in scenario.traffic.requests_per_s]
    return replace(scenario, regions=regions, traffic=replace(scenario.traffic, requests_per_s=rates))


def add_scenario_arguments(parser):
    parser.add_argument("scenario", type=Path, help="a scenario whose zones all replay traces")
    parser.add_argument("--split", choices=["base", "tuning", "validation"], default="base")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--work-directory", type=Path, required=True, help="for the parts of the traces")


def generate_scenarios(arguments):
    return [
        generate_scenario(arguments.scenario, arguments.split, seed, arguments.work_directory)
        for seed in range(arguments.seeds)
    ]
