import json
import re
import subprocess
import sys
import urllib.error
from pathlib import Path

import pytest

from tests.support.cluster import wait_until
from tests.support.model_server import ANSWER

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
ROLES = ["router", "controller", "ledger", "store", "agent"]
CHAT_BODY = {"model": "coder", "messages": [{"role": "user", "content": "Write."}]}

pytestmark = pytest.mark.external


@pytest.mark.parametrize("role", ROLES)
def test_promtool_accepts_live_metrics(deployment, role):
    metrics = deployment.fetch_metrics(role)
    assert f"\nspotmesh_{role}_" in metrics
    result = subprocess.run(["promtool", "check", "metrics"], input=metrics, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize(
    "file_name", ["deploy/prometheus/alerts.yml", "docs/how-to/monitoring.md", "docs/how-to/runbook.md"]
)
def test_rules_and_documents_name_only_series_that_exist(deployment, file_name):
    def is_demand_measured():
        deployment.fetch_text(deployment.port, "/v1/chat/completions", deployment.api_key, CHAT_BODY)
        return "offered_streams" in deployment.fetch_metrics("controller")

    wait_until(is_demand_measured, "a measurement of demand", 180)
    metrics = "".join(deployment.fetch_metrics(role) for role in ROLES)
    live_names = set(re.findall(r"^(?:# TYPE )?(spotmesh_\w+)", metrics, re.MULTILINE))
    text = (REPOSITORY_DIRECTORY / file_name).read_text()
    selectors = re.findall(r'(spotmesh_\w+)(?:\{(\w+="[^"]+")\})?', text)
    assert selectors
    for name, label in selectors:
        assert name in live_names
        assert not label or re.search(rf"^{name}\{{.*{re.escape(label)}", metrics, re.MULTILINE), (
            name,
            label,
        )


def test_rotated_key_takes_effect_in_a_running_router(deployment):
    def get_status(key):
        try:
            deployment.fetch_text(deployment.port, "/v1/models", key)
        except urllib.error.HTTPError as error:
            return error.code
        return 200

    key = deployment.run_command("keys", "add", "--config", "spotmesh.yaml").strip()
    wait_until(lambda: get_status(key) == 200, "the new key")
    reply = json.loads(deployment.fetch_text(deployment.port, "/v1/chat/completions", key, CHAT_BODY))
    assert reply["choices"][0]["message"]["content"] == ANSWER
    deployment.run_command("keys", "remove", key[-6:], "--config", "spotmesh.yaml")
    wait_until(lambda: get_status(key) == 401, "the removal")
    assert get_status(deployment.api_key) == 200


@pytest.mark.parametrize("role", ["router", "controller", "ledger", "store", "host", "overflow"])
def test_systemd_accepts_the_unit(role, tmp_path):
    unit = (REPOSITORY_DIRECTORY / f"deploy/systemd/spotmesh-{role}@.service").read_text()
    path = tmp_path / f"spotmesh-{role}@.service"
    path.write_text(unit.replace("/opt/spotmesh/bin", str(Path(sys.executable).parent)))
    result = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")


def test_controllers_unit_reads_the_optional_environment_file_that_the_guide_names():
    path = "/etc/spotmesh/controller.env"
    unit = (REPOSITORY_DIRECTORY / "deploy/systemd/spotmesh-controller@.service").read_text()
    assert f"EnvironmentFile=-{path}" in unit.splitlines()
    assert path in (REPOSITORY_DIRECTORY / "docs/how-to/deployment.md").read_text()
