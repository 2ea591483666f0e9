"""What the contract test leaves out. The tests with `cloud` use the real control plane."""

import asyncio
import json
import os
import secrets
import signal
import subprocess
import sys

import msgspec
import pytest

from spotmesh.config.base import ConfigError
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import LaunchRequest, QuotaExceededError, RequestDeniedError
from spotmesh.providers.kubernetes import create_cloud_provider, discover_local_machine
from spotmesh.providers.kubernetes.machine import IDENTITY_VARIABLE, IP_VARIABLE, UID_VARIABLE
from spotmesh.providers.kubernetes.manifest import create_pod
from spotmesh.providers.kubernetes.options import read_type_options
from spotmesh.providers.kubernetes.pods import Pod, convert_pod
from tests.support.clouds.kubernetes import RBAC_PATH, create_options, load_kubernetes_config, run_cloud
from tests.support.cluster import wait_until
from tests.support.providers import provision_machine, wait_for_machine

SPOT = Offering("east", "a", "spot")
UNSCHEDULABLE = {"type": "PodScheduled", "status": "False", "reason": "Unschedulable", "message": "no GPU"}
DISRUPTION = {"type": "DisruptionTarget", "status": "True"}


@pytest.fixture(params=[pytest.param("kubernetes", marks=pytest.mark.external)])
async def cloud(request, tmp_path, monkeypatch):
    async with run_cloud(request, tmp_path, monkeypatch, 100) as cloud:
        yield cloud


def create_request(offering=SPOT):
    return LaunchRequest(secrets.token_hex(26), offering, "r2", slot_credential="c0ffee")


def create_status(phase, **state):
    return {"phase": phase, "containerStatuses": [{"name": "agent", "state": state}]}


@pytest.mark.parametrize(
    ("node_name", "status", "age_s", "expected"),
    [
        ("", {}, 100, "provisioning"),
        ("", {"conditions": [UNSCHEDULABLE]}, 59, "provisioning"),
        ("", {"conditions": [UNSCHEDULABLE]}, 60, "refused: Unschedulable: no GPU"),
        ("node", {"conditions": [UNSCHEDULABLE]}, 60, "running"),
        ("node", {"phase": "Failed", "reason": "OutOfnvidia.com/gpu"}, 1, "refused: OutOfnvidia.com/gpu"),
        ("node", {"phase": "Failed", "reason": "NodeShutdown"}, 1, "refused: NodeShutdown"),
        ("node", {"phase": "Failed", "reason": "NodeAffinity"}, 1, "refused: NodeAffinity"),
        (
            "node",
            {"phase": "Failed", "reason": "Evicted", "message": "Pod was rejected: DiskPressure"},
            1,
            "refused: Evicted: Pod was rejected: DiskPressure",
        ),
        ("node", {"phase": "Failed", "reason": "Evicted", "message": "full"}, 1, "stopped: Evicted: full"),
        ("node", create_status("Pending", waiting={"reason": "ContainerCreating"}), 600, "running"),
        ("node", create_status("Pending", waiting={"reason": "ErrImagePull"}), 1, "running"),
        (
            "node",
            create_status("Pending", waiting={"reason": "ImagePullBackOff"}),
            1,
            "stopped: container agent: ImagePullBackOff",
        ),
        ("node", create_status("Succeeded", terminated={"exitCode": 0}), 1, "stopped: None"),
        (
            "node",
            create_status("Running", terminated={"exitCode": 137, "reason": "OOMKilled"}),
            1,
            "stopped: container agent exited with 137: OOMKilled",
        ),
        ("node", create_status("Running", running={}) | {"conditions": [DISRUPTION]}, 1, "running"),
        (
            "node",
            create_status("Failed", terminated={"exitCode": 137}) | {"conditions": [DISRUPTION]},
            1,
            "stopped: None",
        ),
    ],
)
def test_pod_status_becomes_a_machine_state(node_name, status, age_s, expected):
    metadata = {"name": "replica", "uid": "1", "creationTimestamp": "1970-01-01T00:00:00Z"}
    pod = msgspec.convert({"metadata": metadata, "spec": {"nodeName": node_name}, "status": status}, Pod)
    machine = convert_pod(pod, "east", 60, age_s)
    assert not machine.is_terminated
    if machine.is_stopped:
        assert expected == (
            f"refused: {machine.refusal}" if machine.refusal else f"stopped: {machine.failure}"
        )
    else:
        assert expected == ("provisioning" if machine.is_provisioning else "running")


def test_pod_keeps_the_template_and_has_the_credential_only_in_its_environment(tmp_path):
    options = create_options(["spotmesh", "agent", "--region={region}"])
    options["pod_template"]["metadata"] = {"labels": {"team": "a"}}
    options["pod_template"]["spec"] |= {"nodeSelector": {"gpu": "l4"}, "restartPolicy": "Always"}
    large_options = read_type_options(load_kubernetes_config(tmp_path, options), "east")["large"]
    pod = create_pod("chat", create_request(Offering("east", "a", "spot", "large")), large_options, 30)
    spec, [container] = pod["spec"], pod["spec"]["containers"]
    assert pod["metadata"]["labels"] == {"team": "a", "spotmesh-service": "chat"}
    assert spec["nodeSelector"] == {"gpu": "l4", "pool": "spot", "topology.kubernetes.io/zone": "a"}
    assert (spec["restartPolicy"], spec["terminationGracePeriodSeconds"]) == ("Never", 30)
    assert spec["automountServiceAccountToken"] is spec["enableServiceLinks"] is False
    assert (container["image"], container["command"][-1]) == ("replica:r2", "--region=east")
    assert container["resources"] == {"limits": {"nvidia.com/gpu": 2}}
    assert {"name": "SPOTMESH_SLOT_CREDENTIAL", "value": "c0ffee"} in container["env"]
    assert json.dumps(pod).count("c0ffee") == 1


@pytest.mark.parametrize(
    ("capacity_type", "template_value", "expected"),
    [("spot", None, None), ("on-demand", None, "true"), ("on-demand", "false", "false")],
)
def test_karpenter_may_not_consolidate_on_demand_replicas(tmp_path, capacity_type, template_value, expected):
    name, options = "karpenter.sh/do-not-disrupt", create_options()
    options["pod_template"]["metadata"] = {"annotations": {name: template_value} if template_value else {}}
    options = read_type_options(load_kubernetes_config(tmp_path, options), "east")[""]
    pod = create_pod("chat", create_request(Offering("east", "a", capacity_type)), options, 30)
    assert pod["metadata"]["annotations"].get(name) == expected


@pytest.mark.parametrize(
    ("options", "changes", "message"),
    [
        ({"pod_template": {"spec": {"containers": [{"name": "a"}, {"name": "b"}]}}}, {}, "one container"),
        ({"pod_template": {"containers": []}}, {}, "pod_template.*unknown field `containers`"),
        ({"zone_label": None}, {}, "must have one zone"),
        ({"kubeconfig_file": "relative"}, {}, "kubeconfig_file"),
        ({"kubeconfig_file": None, "context": "other"}, {}, "context requires kubeconfig_file"),
        (
            {},
            {
                "regions.east.reservations": [
                    {"reservation_id": "x", "zone": "a", "replica_count": 1, "price": 1}
                ]
            },
            "no nodes for x",
        ),
        ({}, {"security.tls": None}, "requires security.tls"),
    ],
)
def test_invalid_options_are_named(tmp_path, options, changes, message):
    with pytest.raises(ConfigError, match=message):
        create_cloud_provider(load_kubernetes_config(tmp_path, create_options(**options), changes), "east")


async def test_agent_reads_its_identity_and_takes_sigterm_for_a_notice(tmp_path, monkeypatch):
    config = load_kubernetes_config(tmp_path, create_options())
    with pytest.raises(ConfigError, match=f"{IDENTITY_VARIABLE} is not set"):
        await discover_local_machine(config, "east")
    monkeypatch.setenv(
        IDENTITY_VARIABLE, msgspec.json.encode(MachineIdentity("s", "pod", SPOT, "1")).decode()
    )
    monkeypatch.setenv(UID_VARIABLE, "uid")
    monkeypatch.setenv(IP_VARIABLE, "::1")
    machine = await discover_local_machine(config, "east")
    assert (machine.identity, machine.address) == (MachineIdentity("s", "pod.uid", SPOT, "1"), "[::1]:7100")
    notice = asyncio.create_task(machine.wait_for_notice())
    await asyncio.sleep(0)
    os.kill(os.getpid(), signal.SIGTERM)
    assert await notice == config.regions["east"].notice_s
    asyncio.get_running_loop().remove_signal_handler(signal.SIGTERM)


def test_replicas_import_no_sdk():
    code = "import sys, spotmesh.providers.kubernetes; print('aiohttp' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "False\n"


@pytest.mark.parametrize("kubeconfig_file", [None, "/nonexistent"])
async def test_missing_credentials_are_a_denial_that_names_their_source(
    tmp_path, monkeypatch, kubeconfig_file
):
    monkeypatch.delenv("KUBERNETES_SERVICE_HOST", raising=False)
    config = load_kubernetes_config(tmp_path, create_options(kubeconfig_file=kubeconfig_file))
    with pytest.raises(RequestDeniedError, match=kubeconfig_file or "kubeconfig_file is not set"):
        await create_cloud_provider(config, "east").list_machines()


async def test_failed_agent_is_a_stopped_machine_with_its_last_log_line(cloud):
    provider = cloud.create_provider(command=["sh", "-c", "echo first; echo error: no such file; exit 2"])
    identity = (await provider.launch_machine(create_request())).identity
    machine = await wait_for_machine(provider, identity, lambda item: item.is_stopped)
    assert machine.failure == "container agent exited with 2: error: no such file"


async def test_evicted_pod_runs_through_its_grace_period(cloud):
    provider = cloud.create_provider()
    identity = (await provision_machine(provider, create_request())).identity
    [pod] = wait_until(
        lambda: cloud.control_plane.list_pods(cloud.namespace, fieldSelector="status.phase=Running"),
        "the Pod",
    )
    cloud.control_plane.evict_pod(pod)
    [machine] = await provider.list_machines()
    assert (machine.identity, machine.is_stopped, machine.is_terminated) == (identity, False, False)


async def test_other_pod_with_the_same_name_is_neither_deleted_nor_taken_for_the_machine(cloud):
    provider = cloud.create_provider()
    identity = (await provision_machine(provider, create_request())).identity
    earlier = msgspec.structs.replace(identity, machine_id=f"replica-{identity.slot_id}.earlier-uid")
    assert await provider.terminate_machine(earlier.machine_id)
    assert (await provider.get_machine(earlier)).is_terminated
    assert "deletionTimestamp" not in (await cloud.list_resources())[0]["metadata"]


def exhaust_quota(cloud):
    path = f"/api/v1/namespaces/{cloud.namespace}/resourcequotas"
    cloud.control_plane.call_api(
        "POST", path, {"metadata": {"name": "limit"}, "spec": {"hard": {"pods": "0"}}}
    )
    wait_until(lambda: cloud.control_plane.call_api("GET", f"{path}/limit")["status"], "the quota's status")


async def wait_for_problem(provider, expected):
    """The API server's caches of quotas and roles follow a write with a delay."""
    async with asyncio.timeout(120):
        while expected not in str(
            [item for item in await provider.check_cloud([SPOT]) if item.outcome == "failed"]
        ):
            await asyncio.sleep(0.1)


async def test_exhausted_quota_is_typed_and_the_check_names_it(cloud):
    exhaust_quota(cloud)
    await wait_for_problem(cloud.create_provider(), "Raise the ResourceQuota")
    with pytest.raises(QuotaExceededError):
        await cloud.create_provider().launch_machine(create_request())


async def test_misspelled_field_of_the_template_is_denied_and_the_check_names_it(cloud):
    template = create_options()["pod_template"]
    template["spec"]["nodeSelecter"] = {}
    provider = cloud.create_provider(pod_template=template)
    await wait_for_problem(provider, "nodeSelecter")
    with pytest.raises(RequestDeniedError, match="nodeSelecter"):
        await provider.launch_machine(create_request())


async def test_check_names_a_missing_permission(cloud):
    rule = {"apiGroups": [""], "resources": ["pods"], "verbs": ["create", "get", "list"]}
    path = f"{RBAC_PATH}/namespaces/{cloud.namespace}/roles/controller"
    cloud.control_plane.call_api("PATCH", path, {"rules": [rule]})
    await wait_for_problem(cloud.create_provider(), "may not delete Pods")


async def test_check_creates_nothing_and_names_a_zone_without_nodes(cloud):
    provider = cloud.create_provider(kubeconfig_file=str(cloud.control_plane.kubeconfig_file))
    results = await provider.check_cloud([SPOT, Offering("east", "b", "spot")])
    assert [(item.outcome, item.subject) for item in results if item.outcome != "ok"] == [
        ("skipped", "nodes in b, spot")
    ]
    assert not await cloud.list_resources()


async def test_expired_token_of_a_credential_plugin_is_renewed(cloud, tmp_path):
    def write_credential(token):
        credential = {"apiVersion": api_version, "kind": "ExecCredential", "status": {"token": token}}
        (tmp_path / "credential").write_text(json.dumps(credential))

    api_version = "client.authentication.k8s.io/v1beta1"
    plugin = {"apiVersion": api_version, "command": "cat", "args": [str(tmp_path / "credential")]}
    cloud.control_plane.write_kubeconfig(cloud.kubeconfig_file, {"exec": plugin})
    provider = cloud.create_provider()
    write_credential("expired")
    with pytest.raises(RequestDeniedError, match="Unauthorized"):
        await provider.list_machines()
    write_credential(cloud.token)
    assert await provider.list_machines() == []
