"""One service on the EC2, Compute Engine and Azure fakes and on Kubernetes, with real processes and TLS."""

import asyncio
import contextlib
import copy
import sys
import urllib.error
from functools import partial

import aiohttp
import msgspec
import pytest
import yaml

from spotmesh.providers.azure.client import CONSISTENCY_TIMEOUT_S
from tests.support import model_server
from tests.support.azure.fake import create_provider_options
from tests.support.clouds.kubernetes import KubernetesCloud, create_options
from tests.support.ec2 import ZONE
from tests.support.etcd import reserve_address
from tests.support.gce import project as gce_project
from tests.support.gce.compute import STOCKOUT
from tests.support.gce.server import run_gce_server
from tests.support.service import API_KEY, MODEL, Release, Service
from tests.support.traffic import send_traffic
from tests.support.virtual_machines import (
    NOTICE_S,
    AgentRunner,
    AzureMachines,
    Ec2Machines,
    GceMachines,
    VirtualMachine,
)

RELEASE = Release("current")
REPLICA_SECURITY = {
    "cluster_token_file": "secrets/cluster-token",
    "tls": {
        "certificate_file": "replica/node.crt",
        "key_file": "replica/node.key",
        "ca_file": "replica/ca.crt",
    },
}

pytestmark = pytest.mark.external


def create_region(provider, zone, options):
    prices = {"spot_price": 1, "on_demand_price": 3}
    return prices | {
        "cloud": provider,
        "geography": "america",
        "zones": [zone],
        "notice_s": NOTICE_S,
        "provider": provider,
        "provider_options": options,
    }


class MultiCloudService(Service):
    """Each region is named after its provider, and has one replica."""

    def __init__(self, directory, regions):
        super().__init__(directory, RELEASE, 0, 0)
        directories = ("--ca-directory", "ca", "--output-directory", "replica")
        self.run_command(RELEASE, "certificate", "replica", *directories)
        self.config |= {
            "min_ready_replicas": 0,
            "min_regions": 1,
            "initial_replicas": 1,
            "policy": {"name": "even-spread", "extra_replicas": len(regions) - 1},
            "regions": regions,
            "engine": {
                "url": "http://127.0.0.1:{port}",
                "command": [sys.executable, model_server.__file__, "{port}"],
            },
        }
        self.config["replica"] |= {"load_time_s": 60, "rated_streams": 100}
        for router in self.config["routers"].values():
            router["region"] = "ec2"

    async def _serve_market(self, region):
        """There is no market."""

    def start_agent(self, region, key, metadata_address, variables):
        regions, port = copy.deepcopy(self.config["regions"]), int(reserve_address().rpartition(":")[2])
        regions[region]["provider_options"] |= {"metadata_address": metadata_address, "agent_port": port}
        overrides = {"regions": regions, "security": self.config["security"] | REPLICA_SECURITY}
        release = Release(key, overrides=overrides)
        arguments = ["spotmesh", "agent", "--config", self.write_config(release), "--region", region]
        return self._spawn(release, region, arguments, variables)

    def create_pod_secret(self):
        names = ("secrets/cluster-token", *REPLICA_SECURITY["tls"].values())
        config = self.config | {"security": self.config["security"] | REPLICA_SECURITY}
        files = {name.partition("/")[2]: (self.directory / name).read_text() for name in names}
        text = yaml.safe_dump(config).replace("replica/", "").replace("secrets/", "")
        return {"metadata": {"name": "replica"}, "stringData": files | {"spotmesh.yaml": text}}

    async def wait_for_decision(self, action, region, reason=""):
        def has_decision(status):
            return any(
                (item["action"], (item["offering"] or {}).get("region")) == (action, region)
                and reason in item["reason"]
                for item in status["decisions"]
            )

        await self.wait_for_status(has_decision)

    async def wait_for_replicas(self):
        """Wait until every region has a ready replica that is not under notice."""

        def is_serving(region):
            return region["ready_replicas"] > region["ready_replicas_under_notice"]

        return await self.wait_for_status(lambda status: all(map(is_serving, status["regions"].values())))

    async def reclaim_region(self, region, machines):
        """The machines end only after the leader has seen their notice, however slow the host is."""
        for machine in machines:
            machine.send_notice()
        await self.wait_for_decision("preempted", region, "preemption notice")
        for machine in machines:
            machine.reclaim()


def create_pod_options(cloud):
    options = create_options(
        ["spotmesh", "agent", "--config", "/etc/spotmesh/spotmesh.yaml", "--region", "{region}"],
        namespace=cloud.namespace,
        kubeconfig_file=str(cloud.kubeconfig_file),
        reservations={},
        scheduling_timeout_s=60,
    )
    spec = options["pod_template"]["spec"]
    spec["volumes"] = [{"name": "config", "projected": {"sources": [{"secret": {"name": "replica"}}]}}]
    spec["containers"][0]["volumeMounts"] = [{"name": "config", "mountPath": "/etc/spotmesh"}]
    return options


def list_pods(cloud):
    def end_pod(pod):
        path = f"/api/v1/namespaces/{cloud.namespace}/pods/{pod['metadata']['name']}"
        with contextlib.suppress(urllib.error.HTTPError):  # The leader may have deleted it.
            cloud.control_plane.call_api("DELETE", path, {"gracePeriodSeconds": 1})

    return [
        VirtualMachine("", None, partial(cloud.control_plane.evict_pod, pod), partial(end_pod, pod))
        for pod in cloud.control_plane.list_pods(cloud.namespace)
    ]


@pytest.fixture
async def gce(tmp_path):
    async with run_gce_server(tmp_path) as server:
        yield server


@pytest.fixture
def kubernetes(tmp_path, kubernetes_control_plane):
    cloud = KubernetesCloud(kubernetes_control_plane, tmp_path)
    kubernetes_control_plane.write_kubeconfig(cloud.kubeconfig_file, {"token": cloud.token})
    yield cloud
    path = f"/api/v1/namespaces/{cloud.namespace}/pods"
    kubernetes_control_plane.call_api("DELETE", path, gracePeriodSeconds=1)


@pytest.fixture
def service(tmp_path, ec2, gce, azure, kubernetes):
    regions = [
        create_region("ec2", ZONE, msgspec.json.decode(msgspec.json.encode(ec2.options))),
        create_region("gce", gce_project.ZONE, gce_project.OPTIONS | {"endpoint_url": gce.endpoint_url}),
        create_region("azure", "1", create_provider_options(azure.address)),
        # The test ends an evicted Pod, and not its grace period.
        create_region("kubernetes", "a", create_pod_options(kubernetes)) | {"notice_s": 600},
    ]
    service = MultiCloudService(tmp_path / "service", {region["provider"]: region for region in regions})
    secrets_path = f"/api/v1/namespaces/{kubernetes.namespace}/secrets"
    kubernetes.control_plane.call_api("POST", secrets_path, service.create_pod_secret())
    return service


async def run_faults(service, runners, gce, kubernetes):
    for region in ("azure", "ec2"):
        await service.reclaim_region(region, list(runners[region].machines.values()))
    status = await service.wait_for_replicas()

    gce.compute.get_insert_error = lambda _: STOCKOUT
    await service.reclaim_region("gce", list(runners["gce"].machines.values()))
    await service.wait_for_decision("refused", "gce", "ZONE_RESOURCE_POOL_EXHAUSTED")
    await service.reclaim_region("kubernetes", list_pods(kubernetes))

    # The successor inherits a stockout and the replacement of a Pod.
    leader = service.processes.pop(status["leader"])
    leader.kill()
    leader.wait()
    gce.compute.get_insert_error = lambda _: None
    assert (await service.wait_for_replicas())["leader"] != status["leader"]


@pytest.mark.timeout(900)
async def test_service_survives_a_reclaim_on_each_cloud_a_stockout_and_a_crash_and_leaves_nothing(
    service, ec2, gce, azure, kubernetes
):
    clouds = {"ec2": Ec2Machines(ec2), "gce": GceMachines(gce), "azure": AzureMachines(azure)}
    runners = {name: AgentRunner(cloud, partial(service.start_agent, name)) for name, cloud in clouds.items()}
    async with service, asyncio.TaskGroup() as tasks:
        runner_tasks = [tasks.create_task(runner.run()) for runner in runners.values()]
        await service.start_all_processes(RELEASE)
        await service.wait_for_replicas()
        headers = {"Authorization": f"Bearer {API_KEY}"}
        async with (
            aiohttp.ClientSession(service.list_router_urls()[0], headers=headers) as session,
            send_traffic(session, MODEL) as outcomes,
        ):
            await run_faults(service, runners, gce, kubernetes)
        assert outcomes["complete"] and outcomes.keys() <= {"complete", "refused"}, outcomes
        print(outcomes)

        for cloud in (*clouds.values(), kubernetes):
            assert await cloud.list_resources()
        # Controllers trust Azure's 404 only this long after a creation, by the API's clock.
        azure.clock_offset_s += CONSISTENCY_TIMEOUT_S
        arguments = ("teardown", "--yes", "--config", service.write_config(RELEASE))
        await asyncio.to_thread(service.run_command, RELEASE, *arguments)
        for cloud in (*clouds.values(), kubernetes):
            assert not await cloud.list_resources()
        for task in runner_tasks:
            task.cancel()
    slot_ids = [instance.attributes["spotmesh-slot"] for instance in gce.compute.inserted_instances]
    assert len(slot_ids) == len(set(slot_ids)) and len(azure.created_names) == len(set(azure.created_names))
    for log_file in (service.directory / "logs").iterdir():
        assert "Traceback" not in log_file.read_text(), log_file
