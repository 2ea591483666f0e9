"""The operator commands and the loss of the control store, on a cluster of real processes."""

import asyncio
import json
import os
import signal

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from spotmesh.cli.main import create_app
from spotmesh.config.loader import load_config, write_config
from spotmesh.store.base import Delete
from spotmesh.store.factory import open_store
from tests.support.cluster import start_cluster, wait_until

THREE_REGIONS = {
    "duration_s": 90,
    "service": {"max_replicas": 18},
    "regions": {"gcp-us": {"cloud": "gcp", "geography": "america", "zones": {"a": {"spot_capacity": 6}}}},
}


def run_successfully(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def fetch_status(cluster):
    return json.loads(run_successfully(cluster, "status", "--json"))


def assert_no_request_is_bad(cluster):
    assert cluster.process.poll() is None, "the traffic ended before the operation"
    cluster.process.wait(240)
    report = json.loads((cluster.run_directory / "report.json").read_text())
    assert report["requests"] > 500
    assert report["bad_per_million"] == 0
    assert all(report["promises"].values())


def test_commands_steer_the_service_and_status_outlives_the_controllers(tmp_path):
    with start_cluster(tmp_path) as cluster:
        assert "aws-us" in run_successfully(cluster, "status")
        run_successfully(cluster, "pause")
        wait_until(lambda: fetch_status(cluster)["settings"]["mode"] == "paused", "the paused mode")
        result = cluster.run_command("cordon", "mars")
        assert (result.returncode, "unknown region 'mars'" in result.stderr) == (2, True)
        wrong_token_file, wrong_config_file = tmp_path / "wrong-token", tmp_path / "wrong.json"
        wrong_token_file.write_text("0" * 32)
        config = load_config(cluster.config_file)
        security = replace(config.security, admin_token_file=str(wrong_token_file))
        write_config(replace(config, security=security), wrong_config_file)
        result = CliRunner().invoke(create_app(), ["status", "--config", str(wrong_config_file)])
        assert (result.exit_code, result.stdout) == (1, "")
        assert f"rejected the admin token in {wrong_token_file}" in result.stderr

        for controller in cluster.list_processes("controller"):
            os.kill(controller["pid"], signal.SIGKILL)
        wait_until(lambda: fetch_status(cluster)["source"] == "routers", "a router's status")
        assert fetch_status(cluster)["health"] == "healthy"
        result = cluster.run_command("resume")
        assert (result.returncode, "no controller could store the change" in result.stderr) == (1, True)


@pytest.mark.scenario
def test_status_names_an_outage_of_the_ledger_or_the_routers_with_and_without_a_controller(tmp_path):
    def signal_role(role, signal_number):
        for process in cluster.list_processes(role):
            os.killpg(process["pid"], signal_number)

    def wait_for_status(sources, health, reason=""):
        def matches_status():
            status = fetch_status(cluster)
            has_reason = reason in " ".join(status["reasons"])
            return status["source"] in sources and status["health"] == health and has_reason

        wait_until(matches_status, f"{health} from {sources} with the reason {reason!r}")

    with start_cluster(tmp_path) as cluster:
        controllers = ("leader", "standby")
        signal_role("router", signal.SIGSTOP)
        wait_for_status(controllers, "degraded", "no router can serve")
        signal_role("router", signal.SIGCONT)
        wait_for_status(controllers, "healthy")
        signal_role("ledger", signal.SIGSTOP)
        wait_for_status(controllers, "degraded", "ledger")
        signal_role("controller", signal.SIGSTOP)
        wait_for_status(("routers",), "degraded", "ledger")
        signal_role("ledger", signal.SIGCONT)
        wait_for_status(("routers",), "healthy")


@pytest.mark.scenario
def test_rollout_under_load_makes_no_request_bad(tmp_path):
    with start_cluster(tmp_path, THREE_REGIONS, command="run") as cluster:
        old_ids = {machine["machine_id"] for machine in cluster.list_running_machines()}
        run_successfully(cluster, "rollout", "2", "--wait")
        assert old_ids.isdisjoint(machine["machine_id"] for machine in cluster.list_running_machines())
        assert_no_request_is_bad(cluster)


@pytest.mark.scenario
def test_cordon_under_load_makes_no_request_bad(tmp_path):
    with start_cluster(tmp_path, THREE_REGIONS, command="run") as cluster:
        assert "gcp-eu" in {machine["region"] for machine in cluster.list_running_machines()}
        run_successfully(cluster, "cordon", "gcp-eu", "--wait")
        assert "gcp-eu" not in {machine["region"] for machine in cluster.list_running_machines()}
        assert_no_request_is_bad(cluster)


@pytest.mark.scenario
def test_teardown_leaves_no_machine(tmp_path):
    with start_cluster(tmp_path) as cluster:
        assert "show no machine" in run_successfully(cluster, "teardown", "--yes")
        assert not cluster.list_running_machines()
        run_successfully(cluster, "resume")
        wait_until(lambda: fetch_status(cluster)["health"] == "healthy", "a new fleet")


@pytest.mark.scenario
def test_wiped_control_store_is_rebuilt_under_load(tmp_path):
    async def wipe_store(config):
        store = open_store(config.control_store, config.security)
        await store.commit([], [Delete("a", "z")])
        await store.close()

    def is_rebuilt():
        status = fetch_status(cluster)
        adopted_count = sum(item["count"] for item in status["decisions"] if item["action"] == "adopt")
        return adopted_count == status["replicas"].get("ready") == len(machines)

    with start_cluster(tmp_path, THREE_REGIONS | {"duration_s": 60}, command="run") as cluster:
        machines = cluster.list_running_machines()
        asyncio.run(wipe_store(load_config(cluster.config_file)))
        wait_until(is_rebuilt, "the adoption of every machine")
        assert cluster.list_running_machines() == machines
        assert_no_request_is_bad(cluster)
