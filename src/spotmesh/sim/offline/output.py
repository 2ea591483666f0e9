"""The files that `spotmesh simulate` writes."""

import math
from pathlib import Path

import msgspec
import numpy as np

from spotmesh.config.policy import PolicyConfig
from spotmesh.sim.offline.scoring import Result
from spotmesh.sim.records import RunDirectory, write_json
from spotmesh.sim.scenario import Scenario

REPLICAS_FILE_NAME = "replicas.csv"
MAX_ROW_COUNT = 20_000


def describe_scenario(scenario: Scenario) -> dict[str, object]:
    return {
        "scenario": scenario.name,
        "seed": scenario.seed,
        "duration_s": scenario.duration_s,
        "fleet_scale": scenario.fleet_scale,
        "stream_scale": scenario.stream_scale,
    }


def write_result(scenario: Scenario, policy: PolicyConfig, result: Result, run_directory: Path) -> None:
    """Write report.json, and the replicas over time: each second, or evenly sampled in a long run."""
    settings = {
        "policy": policy.name,
        "availability_target": policy.availability_target,
        "extra_replicas": policy.extra_replicas,
        "min_headroom_share": policy.min_headroom_share,
    }
    report = describe_scenario(scenario) | settings | msgspec.structs.asdict(result.report)
    write_json(RunDirectory(run_directory).report_file, report)
    times_s = np.arange(len(result.needed_replicas))
    columns = (times_s, result.needed_replicas, result.ready_replicas, result.ready_on_demand_replicas)
    np.savetxt(
        run_directory / REPLICAS_FILE_NAME,
        np.column_stack(columns)[:: math.ceil(len(times_s) / MAX_ROW_COUNT)],
        fmt=("%d", "%.2f", "%g", "%g"),
        delimiter=",",
        header="time_s,needed,ready,ready_on_demand",
        comments="",
    )
