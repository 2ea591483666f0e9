"""Plays scenarios/slow-worker.yaml while one of the router's three workers loses most of its CPU time.

Needs 7 cores, or 12 with --client-tls. docs/performance.md has the results.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

import psutil

from benchmarks.steal import steal_cpu_time

SCENARIO_DIRECTORY = Path(__file__).with_name("scenarios")
STEAL_START_S = 60
"""By then a worker has learned its usual load."""
STEAL_DURATION_S = 50
MEAN_STOP_S = 0.005


def main():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.slow_worker", description=__doc__)
    parser.add_argument("run_directory", type=Path, help="must not exist")
    parser.add_argument("--steal-share", type=float, default=0.68)
    parser.add_argument("--all-workers", action="store_true", help="slow down all three workers")
    parser.add_argument("--client-tls", action="store_true")
    arguments = parser.parse_args()
    arguments.run_directory.mkdir(parents=True)
    scenario_file = SCENARIO_DIRECTORY / f"slow-worker{'-tls' if arguments.client_tls else ''}.yaml"
    command = [
        *(sys.executable, "-m", "spotmesh", "run", scenario_file, "--run-dir", arguments.run_directory),
        *("--policy", "on-demand", "--set", "policy.extra_replicas=10000", "--set", "harness.pin_cpus=true"),
        *("--set", f"harness.client_tls={arguments.client_tls}", "--set", "routers.*.worker_count=3"),
    ]
    manifest_file = arguments.run_directory / "cluster.json"
    with subprocess.Popen(command, stdout=sys.stderr) as run:
        while not manifest_file.exists():
            if run.poll() is not None:
                sys.exit(f"spotmesh run exited with status {run.returncode} before time 0")
            time.sleep(0.1)
        time.sleep(STEAL_START_S)
        (router,) = json.loads(manifest_file.read_text())["routers"]
        # The router's other processes are not pinned.
        workers = [each for each in map(psutil.Process, router["pids"]) if len(each.cpu_affinity()) == 1]
        slow_workers = workers if arguments.all_workers else workers[:1]
        steal_cpu_time(slow_workers, arguments.steal_share, MEAN_STOP_S, STEAL_DURATION_S)
    report = json.loads((arguments.run_directory / "report.json").read_text())
    fields = ("valid", "requests", "bad_per_million", "long_gap_share", "refusal_s", "routers", "promises")
    print(json.dumps({field: report[field] for field in fields}))


if __name__ == "__main__":
    main()
