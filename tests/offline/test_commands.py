import csv
import json
import subprocess
import sys
from pathlib import Path

SCENARIO_FILE = Path(__file__).parents[2] / "examples" / "reclaim-wave.yaml"


def run_command(*arguments):
    command = [sys.executable, "-m", "spotmesh", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=200)


def test_simulate_writes_the_report_and_the_ready_replicas(tmp_path):
    options = ["--policy", "spothedge", "--extra-replicas", 3, "--fleet-scale", 2, "--seed", 7]
    process = run_command("simulate", SCENARIO_FILE, "--run-dir", tmp_path / "run", *options)
    assert process.returncode == 0, process.stderr
    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert (report["policy"], report["extra_replicas"], report["fleet_scale"], report["seed"]) == (
        "spothedge",
        3,
        2,
        7,
    )
    assert f"{report['relative_cost']:.4f}" in process.stdout
    rows = list(csv.DictReader((tmp_path / "run" / "replicas.csv").read_text().splitlines()))
    unserved = sum(max(float(row["needed"]) - int(row["ready"]), 0) for row in rows)
    assert (
        abs(1e6 * unserved / sum(float(row["needed"]) for row in rows) - report["unserved_per_million"]) < 200
    )


def test_simulate_names_an_availability_target_out_of_range(tmp_path):
    process = run_command("simulate", SCENARIO_FILE, "--run-dir", tmp_path, "--availability-target", 1)
    assert process.returncode == 2
    assert "availability_target" in process.stderr


def test_simulate_refuses_a_headroom_share_that_the_policy_would_ignore(tmp_path):
    options = ["--policy", "spothedge", "--min-headroom-share", 0.35]
    process = run_command("simulate", SCENARIO_FILE, "--run-dir", tmp_path, *options)
    assert process.returncode == 2
    assert "min_headroom_share needs the `risk` policy" in process.stderr


def test_what_if_plots_every_policy_above_the_clairvoyant_bound(tmp_path):
    process = run_command("what-if", SCENARIO_FILE, "--run-dir", tmp_path, "--processes", 1)
    assert process.returncode == 0, process.stderr
    frontier = json.loads((tmp_path / "frontier.json").read_text())
    names = {point["policy"].get("name", "risk") for point in frontier["points"]}
    assert names == {"risk", "spothedge", "even-spread", "on-demand"}
    assert all(point["relative_cost"] > frontier["clairvoyant_cost"] for point in frontier["points"])
    largest = max(frontier["points"], key=lambda point: point["policy"].get("min_headroom_share", 0))
    assert largest["relative_cost"] > largest["served_cost_with_flex"]
    assert "min_headroom_share: 0.35" in process.stdout
    assert (tmp_path / "frontier.png").read_bytes().startswith(b"\x89PNG")
