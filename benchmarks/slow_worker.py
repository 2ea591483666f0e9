"""Plays peak load on one router while some of its workers get only a share of their CPU time.

Needs 3 cores and one per worker. docs/reference/performance.md has the results.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

BASE_SCENARIO_FILE = Path(__file__).with_name("scenarios") / "one-worker.yaml"
THROTTLE_START_S = 25
THROTTLE_DURATION_S = 35
REPLICAS_PER_WORKER = 36
"""A worker's links at full scale."""
REPORT_FIELDS = ("valid", "requests", "bad_per_million", "bad_by_cause", "ttft_p99_s", "long_gap_share")


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.slow_worker", description=__doc__)
    parser.add_argument("run_directory", type=Path, help="must not exist")
    parser.add_argument("--cpu-share", type=float, default=0.3)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--slow-workers", type=int, default=1)
    parser.add_argument("--requests-per-s", type=float, default=390, help="per worker")
    parser.add_argument("--client-tls", action="store_true")
    return parser.parse_args()


def build_scenario(arguments):
    rate = arguments.workers * arguments.requests_per_s
    throttle = {"type": "throttle", "role": "router", "count": 1, "cpu_share": arguments.cpu_share}
    throttle |= {"workers": arguments.slow_workers, "at_s": THROTTLE_START_S, "for_s": THROTTLE_DURATION_S}
    return {
        "extends": str(BASE_SCENARIO_FILE),
        "name": "slow-worker",
        "duration_s": THROTTLE_START_S + THROTTLE_DURATION_S + 10,
        "service": {"max_replicas": REPLICAS_PER_WORKER * arguments.workers, "min_regions": 1},
        "regions": {"gcp-virginia": None, "azure-virginia": None},
        "traffic": {"requests_per_s": [[0, rate]]},
        "events": [throttle],
    }


def main():
    arguments = parse_arguments()
    arguments.run_directory.mkdir(parents=True)
    scenario_file, output_directory = (
        arguments.run_directory / "scenario.yaml",
        arguments.run_directory / "run",
    )
    scenario_file.write_text(json.dumps(build_scenario(arguments)))
    command = [
        *(sys.executable, "-m", "spotmesh", "run", scenario_file, "--run-dir", output_directory),
        *("--policy", "on-demand", "--set", "policy.extra_replicas=10000", "--set", "harness.pin_cpus=true"),
        *("--set", "harness.tls=true", "--set", f"harness.client_tls={arguments.client_tls}"),
        *("--set", f"routers.*.worker_count={arguments.workers}"),
    ]
    subprocess.run(command, stdout=sys.stderr, check=False)
    report = json.loads((output_directory / "report.json").read_text())
    print(json.dumps({field: report[field] for field in (*REPORT_FIELDS, "refusal_s", "promises")}))


if __name__ == "__main__":
    main()
