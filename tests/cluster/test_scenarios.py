"""Whole runs, scored by the checker."""

import json
import os
import subprocess
import time
import warnings
from pathlib import Path

import pytest

from tests.support.cluster import build_command, read_json_lines, wait_until, write_scenario_file

SHORT_SCENARIOS = Path(__file__).parents[2] / "examples" / "short"

STARVED_STEAL_SHARE = 0.1
LATE_GENERATOR_REASONS = ("the generators' p99 lag", "was overloaded: its loop stalled")

pytestmark = [pytest.mark.scenario, pytest.mark.timeout(600)]


def was_starved(report):
    """Whether the run is invalid only because a hypervisor made its generators late."""
    reasons = report["invalid_reasons"]
    return (
        bool(reasons)
        and all(any(part in reason for part in LATE_GENERATOR_REASONS) for reason in reasons)
        and any(host["steal_share"] >= STARVED_STEAL_SHARE for host in report["hosts"].values())
    )


def run_and_read_report(run_directory, *arguments):
    result = subprocess.run(build_command(*arguments), capture_output=True, text=True)
    output, report_file = result.stdout + result.stderr, run_directory / "report.json"
    assert report_file.exists(), output
    report = json.loads(report_file.read_text())
    if was_starved(report):
        # Every other assertion still applies, those on timing too.
        assert result.returncode == 1, output
        assert "The run is not valid. No promise was violated." in result.stdout, output
        assert "Traceback" not in result.stderr, output
        warnings.warn(f"the run's timing is inconclusive: {report['invalid_reasons']}", stacklevel=2)
    else:
        assert result.returncode == 0, output
        assert report["valid"]
    assert report["requests"] > 0
    assert all(report["promises"].values())
    return report, result.stdout


def run_short_scenario(name, run_directory, store="etcd"):
    arguments = "run", SHORT_SCENARIOS / f"{name}.yaml", "--run-dir", run_directory, "--store", store
    return run_and_read_report(run_directory, *arguments)[0]


def test_overload_is_refused_without_extra_work(tmp_path):
    report = run_short_scenario("overload", tmp_path)
    assert report["bad_per_million"] > 10_000
    assert report["work_amplification"] <= 1.03


def test_mixed_machine_types_serve_through_a_wave_and_a_scheduled_step(tmp_path):
    run_short_scenario("machine-types", tmp_path, "sqlite")
    events = [
        json.loads(line)
        for path in tmp_path.glob("markets/*.jsonl")
        for line in path.read_text().splitlines()
    ]
    launches = [event for event in events if event["event"] == "launch"]
    assert {event["machine_type"] for event in launches} == {"", "large", "slow"}
    assert sum(bool(event["reservation_id"]) for event in launches) == 2


def test_overflow_serves_what_the_fleet_lacks_after_a_cloud_is_lost(tmp_path):
    report = run_short_scenario("overflow", tmp_path, "sqlite")
    assert report["capacity_shortfall_per_million"] > 0
    assert 0 < report["overflow_bill"] < report["bill"]


def test_controller_faults_leak_no_machine(tmp_path):
    run_short_scenario("controller-faults", tmp_path)
    assert len(read_json_lines(tmp_path / "faults.jsonl")) == 6


def test_stream_faults_complete_each_request_at_most_once(tmp_path):
    report = run_short_scenario("stream-faults", tmp_path)
    assert report["work_amplification"] <= 1.05


def test_lost_region_is_silent_and_returns_without_its_machines(tmp_path):
    report = run_short_scenario("region-loss", tmp_path)
    assert report["resume_delay_s"]["killed"]["count"] > 0
    samples = read_json_lines(tmp_path / "processes.jsonl")
    pids = [sample["pid"] for sample in samples if sample["name"] == "router-gcp-us-east-1"]
    assert pids[-1] not in pids[:3] and pids[0] not in pids[-3:]
    assert report["attempts_by_outcome"]["timeout"] > 0


def test_resuming_clients_finish_their_streams_through_router_faults(tmp_path):
    report = run_short_scenario("router-faults", tmp_path, "sqlite")
    assert report["reconnect_gap_s"]["count"] > 20
    assert report["failed_streams"].keys() <= {"duplicate_completed", "committed_before_double_loss"}
    assert report["work_amplification"] <= 1.05


def test_missed_floor_is_reported_and_restored(tmp_path):
    run_short_scenario("floor", tmp_path)
    healths = [sample["health"] for sample in read_json_lines(tmp_path / "status.jsonl")]
    assert "degraded" in healths
    assert healths[-1] == "healthy"


def test_floor_moves_away_from_engines_that_hang_or_never_boot(tmp_path):
    run_short_scenario("floor-health", tmp_path, "sqlite")


def test_every_kind_of_answer_continues_through_replica_faults(tmp_path):
    report = run_short_scenario("assistant", tmp_path, "sqlite")
    assert len(report["kinds"]) == 4
    assert not report["bad_by_cause"].keys() & {"wrong", "interrupted"}
    assert report["resume_delay_s"]["killed"]["count"] > 0 < report["resume_delay_s"]["hung"]["count"]
    assert report["cached_token_share"] > 0.25


def test_demo_shows_the_wave_and_the_verdicts_without_a_terminal(tmp_path):
    report, output = run_and_read_report(tmp_path, "demo", "--run-dir", tmp_path)
    assert len(report["kinds"]) == 4
    assert report["reconnect_gap_s"]["count"] > 0
    assert "Dashboard: http://127.0.0.1:" in output
    assert "!]" in output or "!." in output
    assert "one_completion" in output
    assert "\x1b" not in output


def test_hosts_share_a_run_and_one_rejoins_after_losing_all_its_processes(tmp_path):
    # Addresses that depend on the pid keep concurrent test runs apart.
    network = f"127.{1 + os.getpid() // 250 % 250}.{os.getpid() % 250}"
    quorum_roles = ("controllers", "ledgers", "store_members", "ledger_store_members")
    hosts = {region: {"markets": [region], "routers": [region]} for region in ("aws-us", "gcp-eu")}
    hosts |= {f"control-{index}": dict.fromkeys(quorum_roles, ("aws-us",)) for index in range(3)}
    hosts["gcp-eu"]["replicas"] = ["aws-us"]
    for index, host in enumerate(hosts.values()):
        host["address"] = f"{network}.{index + 1}"
    (tmp_path / "hosts.yaml").write_text(json.dumps({"hosts": hosts}))
    subprocess.run(build_command("create-secrets", tmp_path / "secrets"), check=True)
    events = [
        {"at_s": 5, "type": "kill", "role": "controller", "count": 1, "for_s": 3},
        {"at_s": 9, "type": "throttle", "role": "router", "count": 1, "cpu_share": 0.5, "for_s": 3},
        {"at_s": 12, "type": "pause", "role": "replica", "count": 1, "for_s": 3},
    ]
    traffic = {
        "conversations": str(SHORT_SCENARIOS.parent / "traces" / "conversations.csv"),
        "flex_requests_per_s": [[0, 2]],
        "kinds": {"tools": 1, "stop": 1, "reasoning": 1, "text": 1},
    }
    changes = {"duration_s": 45, "events": events, "traffic": traffic, "replica": {"cache_tokens": 100_000}}
    scenario_file = write_scenario_file(tmp_path, changes)
    start_time = round(time.time() + 50)

    def start_host(name):
        return subprocess.Popen(
            build_command(
                *("run", scenario_file, "--store", "etcd", "--run-dir", tmp_path / name, "--host", name),
                *("--hosts", tmp_path / "hosts.yaml", "--secrets", tmp_path / "secrets"),
                *("--start-time", start_time, "--data-dir", tmp_path / "disks"),
            )
        )

    processes = {name: start_host(name) for name in hosts}
    try:
        wait_until(lambda: time.time() > start_time + 15, "15 s of traffic", timeout_s=120)
        processes["control-0"].kill()
        processes["control-0"].wait()
        time.sleep(3)
        processes["control-0"] = start_host("control-0")
        assert [process.wait(200) for process in processes.values()] == [0] * len(hosts)
    finally:
        for process in processes.values():
            process.kill()

    directories = [tmp_path / name for name in hosts]
    report, _ = run_and_read_report(directories[0], "check", *directories)
    assert report["flex"]["requests"] > 0 < report["cached_token_share"]
    targets = {fault["names"][0] for path in directories for fault in read_json_lines(path / "faults.jsonl")}
    assert len(targets) == len(events)
    assert all(list((tmp_path / name / "engines").glob("aws-us-*")) for name in ("aws-us", "gcp-eu"))
    store_log = (tmp_path / "control-0" / "logs" / "store-1.log").read_text()
    assert store_log.count("voting as member") >= 2
