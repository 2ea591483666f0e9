"""Plays a scenario on any checkout, and prints its scores and each role's CPU time as one line of JSON.

    python benchmarks/main_job.py CHECKOUT main-job --stream-scale 0.05
    python benchmarks/main_job.py CHECKOUT one-worker --flush-interval-s 0.17

CHECKOUT needs its own .venv. The scenarios come from this checkout, so that every commit gets the same input.
Other options go to `spotmesh run`. journal/measurements/main-job-timing.md has the results.
"""

import argparse
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import psutil

BENCHMARKS_DIRECTORY = Path(__file__).resolve().parent
SAMPLE_INTERVAL_S = 3
WARMUP_S = 12
"""Streams accumulate until then, so CPU time counts from then to the end of the arrivals."""

SCENARIOS = {
    "main-job": {
        "extends": str(BENCHMARKS_DIRECTORY.parent / "examples" / "global.yaml"),
        "seed": 11,
        "duration_s": 60,
        "events": [
            {"type": "reclaim", "for_s": 300, **wave}
            for wave in (
                {"at_s": 5, "targets": ["gcp-virginia"], "fraction": 0.4, "over_s": 20},
                {"at_s": 30, "targets": ["azure-amsterdam"], "fraction": 0.25, "over_s": 2, "notice_s": 0},
            )
        ],
    },
    "one-worker": {
        "extends": str(BENCHMARKS_DIRECTORY / "scenarios" / "one-worker.yaml"),
        "duration_s": 35,
        "service": {"min_regions": 1},
        "regions": {"gcp-virginia": None, "azure-virginia": None},
    },
}
INTERVAL_METHODS = {
    "batching.py": "BatchingController.update_interval_s",
    "capacity.py": "CapacityModel._choose_flush_interval_s",
    "admission/worker_capacity.py": "CapacityModel._choose_flush_interval_s",
}
"""The method that chooses the flush interval, by router module: in 8852ef3, and in later commits."""


class Snapshot(NamedTuple):
    time: float
    processes: dict[int, dict]


def copy_source_with_fixed_interval(checkout, output_directory, interval_s):
    shutil.copytree(checkout / "src", output_directory)
    router_directory = output_directory / "spotmesh" / "router"
    paths = [router_directory / name for name in INTERVAL_METHODS if (router_directory / name).exists()]
    if not paths:
        sys.exit(f"--flush-interval-s requires one of {list(INTERVAL_METHODS)} in the router of {checkout}")
    method = INTERVAL_METHODS[str(paths[0].relative_to(router_directory))]
    with paths[0].open("a") as module_file:
        module_file.write(f"assert {method}\n{method} = lambda *_: {interval_s}\n")


def sample_until_exit(process):
    snapshots = []
    while process.poll() is None:
        processes = {each.pid: each.info for each in psutil.process_iter(["ppid", "cpu_times"])}
        snapshots.append(Snapshot(time.time(), processes))
        time.sleep(SAMPLE_INTERVAL_S)
    return snapshots


def find_role(pid, processes, roles):
    """The run records only some replicas. The others are the remaining descendants of a market."""
    ancestor_pid = pid
    while ancestor_pid not in roles and ancestor_pid in processes:
        ancestor_pid = processes[ancestor_pid]["ppid"]
    role = roles.get(ancestor_pid)
    return "replica" if role == "market" and ancestor_pid != pid else role


def compute_cores_by_role(snapshots, roles):
    cpu_s = Counter()
    for earlier, later in itertools.pairwise(snapshots):
        for pid in earlier.processes.keys() & later.processes.keys():
            if role := find_role(pid, later.processes, roles):
                before, after = earlier.processes[pid]["cpu_times"], later.processes[pid]["cpu_times"]
                cpu_s[role] += after.user + after.system - before.user - before.system
    duration_s = snapshots[-1].time - snapshots[0].time
    return {role: round(value / duration_s, 3) for role, value in sorted(cpu_s.items())}


def summarize_run(run_directory, snapshots):
    report = json.loads((run_directory / "report.json").read_text())
    start_time = json.loads((run_directory / "run.json").read_text())["start_time"]
    samples = map(json.loads, (run_directory / "processes.jsonl").read_text().splitlines())
    cores = compute_cores_by_role(
        [each for each in snapshots if WARMUP_S <= each.time - start_time <= report["duration_s"]],
        {sample["pid"]: sample["role"] for sample in samples},
    )
    request_count = report["requests"] + report["unscored_requests"]
    return {
        **{key: report[key] for key in ("scenario", "valid", "invalid_reasons", "requests", "bad_by_cause")},
        "violations": {f"{each['promise']}/{each['clause']}": each["count"] for each in report["violations"]},
        "bad_per_million": round(report["bad_per_million"], 1),
        "long_gap_share": report.get("long_gap_share"),
        "gap_p99_s": report["token_gap_s"]["p99"],
        "ttft_p50_p99_s": [report["ttft_s"]["p50"], report["ttft_s"]["p99"]],
        "resume_gap_p99_s": {cause: gaps["p99"] for cause, gaps in report["resume_gap_s"].items()},
        "relative_cost": round(report["relative_cost"], 3),
        "router_us_per_request": round(report["router_cpu_s"] / request_count * 1e6),
        "cores": {**cores, "total": round(sum(cores.values()), 2)},
    }


def run_benchmark(options, run_options, directory):
    scenario = {**SCENARIOS[options.scenario], "name": options.scenario}
    if options.lengths_file:
        scenario["traffic"] = {"lengths": str(options.lengths_file.resolve(strict=True))}
    if options.conversations_file:
        path = str(options.conversations_file.resolve(strict=True))
        scenario["traffic"] = {"lengths": None, "conversations": path, "prompt_scale": 1 / 128}
    scenario_file, run_directory = directory / "scenario.yaml", directory / "run"
    scenario_file.write_text(json.dumps(scenario))
    environment = dict(os.environ)
    if options.flush_interval_s is not None:
        copy_source_with_fixed_interval(options.checkout, directory / "src", options.flush_interval_s)
        environment["PYTHONPATH"] = str(directory / "src")
    program = options.checkout.resolve() / ".venv" / "bin" / "spotmesh"
    command = [program, "run", scenario_file, "--run-dir", run_directory, *run_options]
    with subprocess.Popen(command, env=environment, stdout=sys.stderr) as process:
        snapshots = sample_until_exit(process)
    if not (run_directory / "report.json").exists():
        sys.exit(f"spotmesh run exited with code {process.returncode} and wrote no report")
    return summarize_run(run_directory, snapshots)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("checkout", type=Path)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--flush-interval-s", type=float, help="replaces the workers' adaptive interval")
    parser.add_argument("--lengths-file", type=Path, help="CSV with ContextTokens and GeneratedTokens")
    parser.add_argument("--conversations-file", type=Path, help="replaces the lengths")
    with tempfile.TemporaryDirectory() as directory:
        summary = run_benchmark(*parser.parse_known_args(), Path(directory))
    print(json.dumps(summary, separators=(",", ":")))


if __name__ == "__main__":
    main()
