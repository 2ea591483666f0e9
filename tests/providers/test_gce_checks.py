import re

import pytest
import yaml

from spotmesh.policy.topology import list_offerings
from spotmesh.providers.agent_files import REQUIRED_SECRETS
from spotmesh.providers.base import LaunchRequest
from spotmesh.providers.gce import create_cloud_provider
from spotmesh.providers.gce.checks import PROJECT_PERMISSIONS
from tests.support.documents import load_test_config
from tests.support.gce.project import GCE_REGION, OTHER_ZONE, ZONE
from tests.support.gce.server import run_gce_server
from tests.support.guide import REPOSITORY_DIRECTORY
from tests.support.providers import provision_machine, terminate_until_gone

GUIDE = (REPOSITORY_DIRECTORY / "docs/how-to/gce.md").read_text()
RESERVATION_PATH = f"zones/{ZONE}/reservations/owned"


@pytest.fixture
async def gce(tmp_path):
    async with run_gce_server(tmp_path) as server:
        server.store_secrets(dict.fromkeys(REQUIRED_SECRETS, "value"))
        yield server


async def list_problems(gce):
    results = await gce.create_provider().check_cloud(list_offerings(gce.load_config()))
    assert not gce.compute.inserted_instances
    for item in results:
        if denied := re.fullmatch(r"Required '.*(\.\w+)' permission", item.detail):
            assert denied[1] in item.remedy
    assert all(bool(item.remedy) == (item.outcome != "ok") for item in results)
    return [f"{item.outcome} {item.subject}: {item.detail}" for item in results if item.outcome != "ok"]


async def test_complete_project_passes(gce):
    assert await list_problems(gce) == []


@pytest.mark.parametrize(
    ("permission", "problem"),
    [
        ("compute.instances.list", "failed credentials"),
        ("compute.disks.delete", "failed permissions on the project: lacks compute.disks.delete"),
        ("iam.serviceAccounts.actAs", "failed permissions on service_account"),
        ("compute.subnetworks.use", "failed permissions on subnetwork"),
        ("compute.images.useReadOnly", "failed image"),
        ("compute.subnetworks.list", "skipped permissions on subnetwork"),
        ("compute.regions.get", "skipped spot quota"),
    ],
)
async def test_missing_permission_is_named(gce, permission, problem):
    gce.project.is_allowed = lambda name: name != permission
    assert (await list_problems(gce))[0].startswith(problem)


@pytest.mark.parametrize(
    ("path", "changes", "problem"),
    [
        ("global/images/family/replica", None, "image of g2-standard-8: .* does not exist"),
        ("global/images/family/replica", {"diskSizeGb": "300"}, "image of n1-standard-8: it needs 300 GB"),
        (f"regions/{GCE_REGION}/subnetworks/replicas", {"privateIpGoogleAccess": False}, "subnetwork: "),
        (f"zones/{OTHER_ZONE}/machineTypes/g2-standard-8", None, f"zones of .*{OTHER_ZONE} has no g2"),
        (f"zones/{ZONE}/acceleratorTypes/nvidia-tesla-t4", None, f"zones of .*{ZONE} has no nvidia-tesla-t4"),
        (RESERVATION_PATH, None, "reservation owned: .* does not exist"),
        (RESERVATION_PATH, {"specificReservationRequired": False}, "reservation owned: READY, open, with 3"),
    ],
)
async def test_missing_or_unsuitable_resource_is_named(gce, path, changes, problem):
    resource = gce.project.catalog.pop(path)
    if changes:
        gce.project.catalog[path] = resource | changes
    assert re.match(f"failed {problem}", (await list_problems(gce))[0])


async def test_spot_uses_the_standard_quota_unless_it_has_its_own(gce):
    limits = {"NVIDIA_L4_GPUS": 0, "PREEMPTIBLE_NVIDIA_L4_GPUS": 1}
    limits |= {"NVIDIA_T4_GPUS": 2, "PREEMPTIBLE_NVIDIA_T4_GPUS": 0}
    quotas = [{"metric": name, "limit": limit} for name, limit in limits.items()]
    gce.project.catalog[f"regions/{GCE_REGION}"] = {"quotas": quotas}
    assert await list_problems(gce) == [
        "failed on-demand quota of g2-standard-8: NVIDIA_L4_GPUS allows 0 instances"
    ]


async def test_missing_secret_is_named(gce):
    del gce.project.secrets["chat-ca-crt"]
    assert await list_problems(gce) == ["failed secrets: no enabled latest version of chat-ca-crt"]


async def test_guides_permissions_suffice_for_a_controller(gce):
    role = GUIDE.partition("roles create")[2].partition("\ngcloud")[0]
    permissions = {*re.findall(r"compute\.\w+\.\w+", role), "iam.serviceAccounts.actAs"}
    assert permissions >= set(PROJECT_PERMISSIONS)
    gce.project.is_allowed = permissions.__contains__
    assert all(problem.startswith("skipped") for problem in await list_problems(gce))
    provider, offerings = gce.create_provider(), list_offerings(gce.load_config())
    identity = (await provision_machine(provider, LaunchRequest("1a", offerings[0], "1"))).identity
    assert len(await provider.list_machines()) == 1 and await provider.fetch_prices(offerings) == {}
    await terminate_until_gone(provider, identity)


def test_guides_configuration_is_valid(tmp_path):
    [region] = yaml.safe_load(GUIDE.partition("```yaml")[2].partition("```")[0])["regions"].values()
    create_cloud_provider(load_test_config(tmp_path, {"regions.east": region}, has_tls=True), "east")
