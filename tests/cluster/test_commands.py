"""`spotmesh up` and `spotmesh run` with real processes."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import urllib.request

import psutil
import pytest

from spotmesh.config.loader import load_config
from spotmesh.runtime.admin import call_admin
from tests.support.cluster import (
    STOP_TIMEOUT_S,
    build_command,
    read_json_lines,
    start_cluster,
    wait_until,
    write_scenario_file,
)


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def request_completion(cluster):
    body = json.dumps({"model": cluster.model, "prompt": "hello", "max_tokens": 3}).encode()
    headers = {"Authorization": f"Bearer {cluster.api_key}", "Content-Type": "application/json"}
    request = urllib.request.Request(cluster.router_urls[0] + "/v1/completions", body, headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
        return json.load(response)["choices"][0]["text"]


def test_up_serves_outlives_a_killed_router_and_stops_everything_on_sigterm(tmp_path):
    with start_cluster(tmp_path) as cluster:
        processes = psutil.Process(cluster.process.pid).children(recursive=True)
        for pid in cluster.manifest["routers"][1]["pids"]:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: "exited unexpectedly" in (tmp_path / "harness.log").read_text(), "the log line")
        assert len(request_completion(cluster).split()) == 3
        replicas = [psutil.Process(machine["pid"]) for machine in cluster.list_running_machines()]
        assert len(replicas) >= 2
        assert all(replica in processes and replica.memory_info().rss < 50e6 for replica in replicas)
        cluster.process.terminate()
        assert cluster.process.wait(STOP_TIMEOUT_S) == 0
        assert not any(map(is_running, processes))


def test_sigkill_of_the_harness_leaves_no_process_not_even_a_paused_one(tmp_path):
    events = [
        {"at_s": 0, "type": "pause", "role": role, "count": "all", "for_s": 600}
        for role in ("router", "replica")
    ]
    with start_cluster(tmp_path, {"events": events}) as cluster:
        processes = psutil.Process(cluster.process.pid).children(recursive=True)
        target_pids = [*cluster.manifest["routers"][0]["pids"], cluster.list_running_machines()[0]["pid"]]
        targets = [psutil.Process(pid) for pid in target_pids]
        wait_until(lambda: all(target.status() == psutil.STATUS_STOPPED for target in targets), "the pauses")
        cluster.process.kill()
        wait_until(lambda: not any(map(is_running, processes)), "the end of all processes")


def test_process_that_dies_outside_the_scenario_fails_the_run(tmp_path):
    with start_cluster(tmp_path, {"duration_s": 600}, command="run") as cluster:
        os.kill(cluster.list_processes("controller")[1]["pid"], signal.SIGKILL)
        assert cluster.process.wait(STOP_TIMEOUT_S) == 1
    assert "error: controller-2 exited unexpectedly with code -9" in (tmp_path / "harness.log").read_text()


def test_bad_scenario_is_a_one_line_error(tmp_path):
    scenario_file = write_scenario_file(tmp_path, {"duraton_s": 5})
    command = build_command("run", scenario_file, "--run-dir", tmp_path / "run")
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert "duraton_s" in result.stderr
    assert len(result.stderr.splitlines()) == 1


@pytest.mark.scenario
def test_overlapping_kills_hit_the_leader_first_and_end_with_the_longer_one(tmp_path):
    events = [
        {"at_s": 12, "type": "kill", "role": "controller", "count": 1, "for_s": 600},
        {"at_s": 12, "type": "kill", "role": "controller", "count": "all", "for_s": 1},
    ]
    with start_cluster(tmp_path, {"events": events}) as cluster:

        def get_leader():
            return json.loads(cluster.run_command("status", "--json").stdout)["leader"]

        def list_controllers():
            state = json.loads((cluster.run_directory / "harness" / "state.json").read_text())
            return {name: pid for name, pid in state["pids"].items() if name.startswith("controller")}

        leader, first_pids = get_leader(), set(list_controllers().values())
        wait_until(lambda: len(set(list_controllers().values()) - first_pids) == 2, "two restarts")
        faults = read_json_lines(cluster.run_directory / "faults.jsonl")
        assert [leader] in [fault["names"] for fault in faults]
        wait_until(lambda: get_leader() not in (None, leader), "a new leader")
        assert leader not in list_controllers()


@pytest.mark.scenario
def test_partition_of_the_stores_leader_reaches_etcds_own_connections(tmp_path):
    event = {"at_s": 10, "type": "partition", "role": "store", "count": 1, "for_s": 600, "one_way": True}
    with start_cluster(tmp_path, {"events": [event]}, "--store", "etcd") as cluster:
        config = load_config(cluster.config_file)

        def list_leaders():
            bodies = {
                name: asyncio.run(call_admin(member.admin_address, config.security, "/status", timeout_s=30))
                for name, member in config.control_store.members.items()
            }
            return [name for name, body in bodies.items() if json.loads(body)["is_leader"]]

        first_leaders = wait_until(list_leaders, "a leader")
        (fault,) = wait_until(
            lambda: read_json_lines(cluster.run_directory / "faults.jsonl"), "the partition"
        )
        assert fault["names"] == first_leaders
        wait_until(lambda: set(list_leaders()) - set(first_leaders), "another leader")
        assert len(request_completion(cluster).split()) == 3
