"""Starts `spotmesh up` on a tiny scenario, for end-to-end tests.

with start_cluster(tmp_path, {"replica": {"rated_streams": 2}}, "--store", "etcd") as cluster:
    client = openai.OpenAI(base_url=cluster.router_urls[0] + "/v1", api_key=cluster.api_key)
"""

import contextlib
import json
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

START_TIMEOUT_S = 180
STOP_TIMEOUT_S = 60

TINY_SCENARIO = {
    "name": "tiny",
    "seed": 1,
    "duration_s": 10,
    "service": {"ttft_target_s": 1.5, "min_ready_replicas": 2, "min_regions": 2, "max_replicas": 12},
    "replica": {
        "load_time_s": 3,
        "rated_streams": 20,
        "tokens_per_s": 30,
        "first_token_s": 0.05,
        "prefill_tokens_per_s": 1_000_000,
    },
    "clouds": {
        cloud: {
            "notice_s": 5,
            "reclaim_spread_s": 1,
            "spot_price": 10,
            "on_demand_price": 30,
            "on_demand_capacity": 4,
            "api_calls_per_s": 10,
            "api_burst": 50,
        }
        for cloud in ("aws", "gcp")
    },
    "regions": {
        "aws-us": {"cloud": "aws", "geography": "america", "zones": {"a": {"spot_capacity": 6}}},
        "gcp-eu": {"cloud": "gcp", "geography": "europe", "zones": {"a": {"spot_capacity": 6}}},
    },
    "round_trip_ms": {"america": {"europe": 20}},
    "traffic": {
        "requests_per_s": [[0, 10]],
        "origins": {"america": 1, "europe": 1},
        "mean_output_tokens": 20,
        "max_retries": 2,
    },
}


def write_scenario_file(directory, overrides=None):
    """Return a scenario file that extends TINY_SCENARIO with overrides."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "tiny.yaml").write_text(json.dumps(TINY_SCENARIO))
    path = directory / "scenario.yaml"
    path.write_text(json.dumps({"extends": "tiny.yaml", **(overrides or {})}))
    return path


def build_command(*arguments):
    return [sys.executable, "-m", "spotmesh", *map(str, arguments)]


def wait_until(condition, description, timeout_s=60):
    """Return the first true value of condition()."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timeout of {timeout_s} s while waiting for {description}"
        time.sleep(0.1)
    return value


def read_json_lines(path):
    """Return the complete lines of a file that may still be growing."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


@dataclass
class Cluster:
    process: subprocess.Popen
    run_directory: Path
    manifest: dict
    """cluster.json."""

    @property
    def api_key(self):
        return self.manifest["api_key"]

    @property
    def model(self):
        return self.manifest["model"]

    @property
    def router_urls(self):
        return [router["url"] for router in self.manifest["routers"]]

    @property
    def config_file(self):
        return Path(self.manifest["config_file"])

    def list_processes(self, role):
        return [process for process in self.manifest["processes"] if process["role"] == role]

    def read_audit_events(self):
        paths = (self.run_directory / "markets").glob("*.jsonl")
        return [{"region": path.stem, **event} for path in paths for event in read_json_lines(path)]

    def list_running_machines(self):
        """Return the `launch` events, each with `pid` and `region`, of machines that are not terminated."""
        events = self.read_audit_events()
        terminated_ids = {event["machine_id"] for event in events if event["event"] == "terminate"}
        return [
            event
            for event in events
            if event["event"] == "launch" and event["machine_id"] not in terminated_ids
        ]

    def run_command(self, *arguments):
        """Run an operator's command, such as `status --json`, against this cluster."""
        command = build_command(*arguments, "--config", self.config_file)
        return subprocess.run(command, capture_output=True, text=True, timeout=START_TIMEOUT_S)


@contextlib.contextmanager
def start_cluster(directory, overrides=None, *arguments, command="up"):
    """Yield a Cluster at time 0. arguments are further options of the command."""
    scenario_file = write_scenario_file(directory, overrides)
    run_directory, log_file = directory / "run", directory / "harness.log"
    manifest_file = run_directory / "cluster.json"
    with log_file.open("w") as log:
        process = subprocess.Popen(
            build_command(command, scenario_file, "--run-dir", run_directory, *arguments),
            stdout=log,
            stderr=subprocess.STDOUT,
        )
    try:
        wait_until(lambda: manifest_file.exists() or process.poll() is not None, "time 0", START_TIMEOUT_S)
        assert process.poll() is None, log_file.read_text()
        yield Cluster(process, run_directory, json.loads(manifest_file.read_text()))
    finally:
        process.terminate()
        try:
            process.wait(STOP_TIMEOUT_S)
        finally:
            process.kill()
