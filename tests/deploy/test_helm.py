"""Installs the chart as docs/how-to/kubernetes.md does, on a real control plane. Pods run as processes."""

import asyncio
import contextlib
import json
import signal
import ssl
import subprocess
import sys

import aiohttp
import pytest
import yaml

from spotmesh.config.loader import load_config
from spotmesh.sim.cluster.ports import PortReservation
from tests.support import model_server
from tests.support.cluster import wait_until
from tests.support.guide import REPOSITORY_DIRECTORY, read_commands, run_script
from tests.support.kubernetes.control_plane import run_control_plane
from tests.support.kubernetes.kubelet import ZONE_LABEL, run_kubelet
from tests.support.traffic import send_traffic

CHART_DIRECTORY = REPOSITORY_DIRECTORY / "deploy/helm/spotmesh"
EXAMPLE_FILE = REPOSITORY_DIRECTORY / "deploy/helm/example-values.yaml"
CAPACITY_LABEL = "karpenter.sh/capacity-type"
TIMEOUT_S = 240

pytestmark = pytest.mark.external


def render_chart(*arguments):
    command = ["helm", "template", "chat", CHART_DIRECTORY, "--values", EXAMPLE_FILE, *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def test_example_values_give_a_valid_configuration(tmp_path):
    subprocess.run(["helm", "lint", "--strict", CHART_DIRECTORY, "--values", EXAMPLE_FILE], check=True)
    (tmp_path / "values.yaml").write_text(
        "config: {limits: {max_body_bytes: 8000000}, ledger: {retention_s: 60}}\n"
        "router: {allowPlaintext: true}"
    )
    documents = yaml.safe_load_all(render_chart("--values", tmp_path / "values.yaml").stdout)
    [data] = [item["data"] for item in documents if item["kind"] == "ConfigMap"]
    (tmp_path / "spotmesh.json").write_text(data["spotmesh.json"])
    config = load_config(tmp_path / "spotmesh.json")
    assert list(config.controllers) == [f"chat-controller-{index}" for index in range(3)]
    assert (config.limits.max_body_bytes, config.ledger.retention_s) == (8_000_000, 60)
    assert config.routers["chat-router-1"].allow_plaintext


@pytest.mark.parametrize(
    ("value", "message"), [("image=", "image is required"), ("config.routers.a=1", "remove config.routers")]
)
def test_invalid_values_are_named(value, message):
    assert message in render_chart("--set", value).stderr


def test_pod_labels_reach_only_the_controllers_pods_and_no_selector():
    label = "azure.workload.identity/use"
    result = render_chart("--set", r"controller.podLabels.azure\.workload\.identity/use=true")
    sets = [item for item in yaml.safe_load_all(result.stdout) if item["kind"] == "StatefulSet"]
    values = {x["metadata"]["name"]: x["spec"]["template"]["metadata"]["labels"].get(label) for x in sets}
    assert values.pop("chat-controller") == "true" and set(values.values()) == {None}
    assert not any(label in item["spec"]["selector"]["matchLabels"] for item in sets)


def test_routers_stay_in_the_service_while_no_replica_is_ready():
    documents = yaml.safe_load_all(render_chart().stdout)
    [routers] = [x for x in documents if (x["kind"], x["metadata"]["name"]) == ("StatefulSet", "chat-router")]
    [container] = routers["spec"]["template"]["spec"]["containers"]
    assert container["readinessProbe"]["httpGet"]["path"] == "/readyz?service"


class Installation:
    def __init__(self, directory, control_plane, kubelet, port):
        self.directory = directory
        self.control_plane = control_plane
        self.kubelet = kubelet
        self.port = port

    def run_guide_step(self, heading):
        """No kubelet serves `kubectl exec`, so run_command() replaces those lines."""
        lines = read_commands("how-to/kubernetes.md", heading).replace("8400", str(self.port)).splitlines()
        script = "\n".join(line for line in lines if " exec " not in line)
        variables = f"export KUBECONFIG={self.control_plane.kubeconfig_file} HOME={self.directory}\n"
        return run_script(variables + script, self.directory)

    def list_pods(self, selector):
        pods = self.control_plane.list_pods("spotmesh", labelSelector=selector)
        return [pod for pod in pods if pod["metadata"]["uid"] in self.kubelet.containers]

    def list_replicas(self):
        return self.control_plane.list_pods("spotmesh", labelSelector="spotmesh-service")

    def run_command(self, *arguments):
        container = self.kubelet.get_container(self.list_pods("app.kubernetes.io/component=controller")[0])
        return container.run_command("spotmesh", *arguments)

    def fetch_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def wait_for_status(self, condition, description):
        def fetch_matching_status():
            status = self.fetch_status()
            return status if status.get("leader") and condition(status) else None

        return wait_until(fetch_matching_status, f"{description}; see {self.directory}", TIMEOUT_S)

    def are_roles_ready(self):
        sets = self.control_plane.call_api("GET", "/apis/apps/v1/namespaces/spotmesh/statefulsets")["items"]
        return all(item["status"].get("readyReplicas") == item["spec"]["replicas"] for item in sets)


def write_values(directory, port):
    values = yaml.safe_load(EXAMPLE_FILE.read_text())
    # All routers of the test would share one port.
    values |= {"router": {"replicas": 1, "port": port}, "controller": {"replicas": 2}}
    values |= {"ledger": {"replicas": 1}, "ledgerStore": {"replicas": 1}}
    config = values["config"]
    config["policy"] = {"name": "spothedge", "extra_replicas": 0}
    config["replica"]["load_time_s"] = 30
    config["engine"] = {
        "url": "http://127.0.0.1:{port}",
        "command": [sys.executable, model_server.__file__, "{port}"],
    }
    config["regions"]["cluster"]["notice_s"] = 10
    config["regions"]["cluster"]["provider_options"]["scheduling_timeout_s"] = 2
    (directory / "values.yaml").write_text(yaml.safe_dump(values))


@pytest.fixture
def installation(tmp_path):
    for name in ("control-plane", "nodes"):
        (tmp_path / name).mkdir()
    (tmp_path / "deploy").symlink_to(REPOSITORY_DIRECTORY / "deploy")
    with (
        contextlib.closing(PortReservation()) as ports,
        run_control_plane(tmp_path / "control-plane") as control_plane,
        run_kubelet(control_plane, tmp_path / "nodes") as kubelet,
    ):
        for zone in ("us-east-1a", "us-east-1b"):
            for capacity_type in ("spot", "on-demand"):
                kubelet.add_node(
                    f"{capacity_type}-{zone}", {ZONE_LABEL: zone, CAPACITY_LABEL: capacity_type}, 4
                )
        for index in range(4):
            spec = {
                "capacity": {"storage": "20Gi"},
                "accessModes": ["ReadWriteOnce"],
                "hostPath": {"path": "/unused"},
            }
            volume = {"metadata": {"name": f"volume-{index}"}, "spec": spec}
            control_plane.call_api("POST", "/api/v1/persistentvolumes", volume)
        installation = Installation(tmp_path, control_plane, kubelet, ports.allocate_ports(1))
        write_values(tmp_path, installation.port)
        installation.run_guide_step("2. Secrets")
        installation.run_guide_step("3. Installation")
        wait_until(installation.are_roles_ready, f"the roles; see {tmp_path}", TIMEOUT_S)
        yield installation


def cordon_spot_nodes(control_plane):
    for zone in ("us-east-1a", "us-east-1b"):
        control_plane.call_api("PATCH", f"/api/v1/nodes/spot-{zone}", {"spec": {"unschedulable": True}})


def evict_spot_replica(installation):
    pods = installation.list_replicas()
    pod = next(item for item in pods if item["spec"].get("nodeName", "").startswith("spot"))
    installation.control_plane.evict_pod(pod)
    return pod["metadata"]["name"]


def run_faults(installation):
    def list_actions(status):
        return {decision["action"] for decision in status["decisions"]}

    evicted_name = evict_spot_replica(installation)
    status = installation.wait_for_status(lambda x: {"preempted", "refused"} <= list_actions(x), "a stockout")
    assert "failed" not in list_actions(status)
    assert any(decision["reason"] == "preemption notice" for decision in status["decisions"])
    [leader] = installation.list_pods(f"statefulset.kubernetes.io/pod-name={status['leader']}")
    installation.kubelet.get_container(leader).send_signal(signal.SIGKILL)

    def is_replaced(status):
        pods = installation.list_replicas()
        return (
            sum(decision["action"] == "lead" for decision in status["decisions"]) >= 2
            and evicted_name not in [pod["metadata"]["name"] for pod in pods]
            and any(pod["spec"].get("nodeName", "").startswith("on-demand") for pod in pods)
            and status["ready_replicas"] == sum(status["replicas"].values()) == len(pods) >= 2
        )

    installation.wait_for_status(is_replaced, "an on-demand successor and a new leader")


@pytest.mark.timeout(900)
async def test_service_answers_through_an_eviction_a_stockout_and_a_crash_and_leaves_nothing(installation):
    installation.wait_for_status(lambda status: status["ready_replicas"] >= 2, "two replicas")
    result = installation.run_command("validate", "--cloud")
    assert result.returncode == 0 and "ok      Pod in us-east-1b, spot" in result.stdout, result.stderr
    # Before any traffic, whose demand could add a spot replica that replaces the evicted one.
    cordon_spot_nodes(installation.control_plane)
    assert "data: [DONE]" in installation.run_guide_step("4. A first answer")

    directory = installation.directory / "service"
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=directory / "ca/ca.crt"))
    headers = {"Authorization": f"Bearer {(directory / 'secrets/api-keys').read_text().strip()}"}
    async with (
        aiohttp.ClientSession(
            f"https://localhost:{installation.port}", connector=connector, headers=headers
        ) as session,
        send_traffic(session, "coder") as outcomes,
    ):
        await asyncio.to_thread(run_faults, installation)
    assert outcomes["complete"] and outcomes.keys() <= {"complete", "refused"}, outcomes
    print(outcomes)

    assert installation.run_command("teardown", "--yes").returncode == 0
    assert not installation.list_replicas()
    installation.run_guide_step("5. Removal")
    wait_until(lambda: not installation.control_plane.list_pods("spotmesh"), "the Pods to end", TIMEOUT_S)
    for log_file in (installation.directory / "nodes").glob("*.log"):
        assert "Traceback" not in log_file.read_text(), log_file
