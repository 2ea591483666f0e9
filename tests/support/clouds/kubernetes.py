"""A namespace of the real control plane, behind a proxy that injects faults, with the least rights."""

import contextlib
import uuid

import aiohttp
from aiohttp import web

from spotmesh.protocol.slots import Offering
from spotmesh.providers.kubernetes import create_cloud_provider
from spotmesh.providers.kubernetes.checks import REQUIRED_VERBS
from tests.support.cluster import wait_until
from tests.support.documents import create_config_document, load_test_config
from tests.support.ec2 import serve_on_loopback
from tests.support.kubernetes.kubelet import ZONE_LABEL

SPOT_TAINT = {"key": "spot", "value": "true", "effect": "NoSchedule"}
RBAC_PATH = "/apis/rbac.authorization.k8s.io/v1"


def create_options(command=("sleep", "600"), **options):
    container = {"name": "agent", "image": "replica:{revision}", "command": list(command)}
    return {
        "namespace": "default",
        "kubeconfig_file": "/dev/null",
        "pod_template": {"spec": {"containers": [container]}},
        "spot": {"node_selector": {"pool": "spot"}, "tolerations": [SPOT_TAINT]},
        "on_demand": {"node_selector": {"pool": "on-demand"}},
        "reservations": {"owned": {"node_selector": {"pool": "reserved"}}},
        "scheduling_timeout_s": 0,
        "timeout_s": 60,
    } | options


def load_kubernetes_config(directory, options, changes=None):
    directory = directory / uuid.uuid4().hex
    directory.mkdir()
    type_options = {"resources": {"limits": {"nvidia.com/gpu": 2}}}
    region_changes = {
        "machine_types": {"large": {"replica": create_config_document()["replica"]}},
        "regions.east.provider": "kubernetes",
        "regions.east.provider_options": options,
        "regions.east.machine_types": {
            "large": {"spot_price": 1, "on_demand_price": 2, "provider_options": type_options}
        },
    }
    return load_test_config(directory, region_changes | (changes or {}), has_tls=True)


def add_node_pools(kubelet):
    for pool in ("spot", "on-demand", "reserved"):
        taints = [SPOT_TAINT] if pool == "spot" else None
        kubelet.add_node(pool, {"pool": pool, ZONE_LABEL: "a"}, gpu_count=64, taints=taints)


class KubernetesCloud:
    zone = "a"
    lists_terminated_machines = False
    extended_offerings = (
        Offering("east", "a", "spot", "large"),
        Offering("east", "a", "on-demand", "", "owned"),
    )

    def __init__(self, control_plane, directory):
        self.control_plane = control_plane
        self.namespace = f"test-{uuid.uuid4().hex}"
        self.kubeconfig_file = directory / "kubeconfig"
        self.fault = None
        self.providers = []
        self._directory = directory
        control_plane.create_namespace(self.namespace)
        metadata, path = {"name": "controller"}, f"{RBAC_PATH}/namespaces/{self.namespace}"
        rule = {"apiGroups": [""], "resources": ["pods"], "verbs": REQUIRED_VERBS}
        control_plane.call_api("POST", f"{path}/roles", {"metadata": metadata, "rules": [rule]})
        binding = {
            "metadata": metadata,
            "roleRef": {"kind": "Role", "name": "controller"},
            "subjects": [{"kind": "ServiceAccount", "name": "default", "namespace": self.namespace}],
        }
        control_plane.call_api("POST", f"{path}/rolebindings", binding)
        wait_until(self._is_role_effective, f"the role in {self.namespace}")
        self.token = control_plane.create_token(self.namespace, "default")

    def _is_role_effective(self):
        """The API server authorizes from a cache, which follows a write with a delay."""
        spec = {
            "user": f"system:serviceaccount:{self.namespace}:default",
            "resourceAttributes": {"namespace": self.namespace, "resource": "pods", "verb": "create"},
        }
        path = "/apis/authorization.k8s.io/v1/subjectaccessreviews"
        return self.control_plane.call_api("POST", path, {"spec": spec})["status"]["allowed"]

    def create_provider(self, service_name="chat", **options):
        defaults = {"namespace": self.namespace, "kubeconfig_file": str(self.kubeconfig_file)}
        config = load_kubernetes_config(
            self._directory, create_options(**defaults | options), {"name": service_name}
        )
        self.providers.append(create_cloud_provider(config, "east"))
        return self.providers[-1]

    def inject_fault(self, patch, fault):
        patch.setattr(self, "fault", fault)

    async def list_resources(self):
        return self.control_plane.list_pods(self.namespace)

    async def handle_request(self, request):
        if self.fault in ("throttling", "error"):
            return web.json_response(
                {"message": "injected"}, status=429 if self.fault == "throttling" else 503
            )
        body = await request.read()
        if self.fault == "stockout":
            body = body.replace(b'"pool": "spot"', b'"pool": "empty"')
        async with (
            aiohttp.ClientSession() as session,
            session.request(
                request.method,
                f"https://{self.control_plane.address}{request.raw_path}",
                data=body,
                headers={name: request.headers[name] for name in ("Authorization", "Content-Type")},
                ssl=self.control_plane.tls_context,
            ) as response,
        ):
            content = await response.read()
        if self.fault == "lost_reply":
            request.transport.abort()
        return web.Response(status=response.status, body=content)


@contextlib.asynccontextmanager
async def run_cloud(request, directory, monkeypatch, page_size):
    monkeypatch.setattr("spotmesh.providers.kubernetes.client.PAGE_SIZE", page_size)
    cloud = KubernetesCloud(request.getfixturevalue("kubernetes_control_plane"), directory)
    async with serve_on_loopback(cloud.handle_request) as address:
        cloud.control_plane.write_kubeconfig(
            cloud.kubeconfig_file, {"token": cloud.token}, f"http://{address}"
        )
        try:
            yield cloud
        finally:
            for provider in cloud.providers:
                await provider.close()
            cloud.control_plane.call_api(
                "DELETE", f"/api/v1/namespaces/{cloud.namespace}/pods", gracePeriodSeconds=1
            )
