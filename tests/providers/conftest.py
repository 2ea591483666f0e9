import os

import pytest

from tests.support.azure.fake import run_azure_fake
from tests.support.clouds.kubernetes import add_node_pools
from tests.support.ec2 import CLOSED_ADDRESS, ZONE, run_ec2_proxy
from tests.support.kubernetes.control_plane import run_control_plane
from tests.support.kubernetes.kubelet import run_kubelet


@pytest.fixture(scope="module", autouse=True)
def isolate_from_aws():
    """Use fake credentials, and direct anything without an explicit endpoint to a closed loopback port."""
    with pytest.MonkeyPatch.context() as patch:
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                patch.delenv(name)
        for name, value in {
            "AWS_ACCESS_KEY_ID": "testing",
            "AWS_SECRET_ACCESS_KEY": "testing",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_EC2_METADATA_SERVICE_ENDPOINT": f"http://{CLOSED_ADDRESS}",
            "AWS_ENDPOINT_URL": f"http://{CLOSED_ADDRESS}",
            "MOTO_EC2_LOAD_DEFAULT_AMIS": "false",
        }.items():
            patch.setenv(name, value)
        yield


@pytest.fixture(scope="module")
def moto_url(isolate_from_aws):
    from moto.server import ThreadedMotoServer

    server = ThreadedMotoServer(ip_address="127.0.0.1", port=0, verbose=False)
    server.start()
    yield f"http://127.0.0.1:{server.get_host_and_port()[1]}"
    server.stop()


@pytest.fixture(scope="module")
def network_options(moto_url):
    import boto3

    session = boto3.Session(region_name="us-east-1")
    ec2 = session.client("ec2", endpoint_url=moto_url)
    vpc_id = ec2.create_vpc(CidrBlock="10.0.0.0/16")["Vpc"]["VpcId"]
    subnet = ec2.create_subnet(VpcId=vpc_id, CidrBlock="10.0.0.0/20", AvailabilityZone=ZONE)["Subnet"]
    group = ec2.create_security_group(GroupName="replicas", Description="replicas", VpcId=vpc_id)
    session.client("iam", endpoint_url=moto_url).create_instance_profile(InstanceProfileName=vpc_id)
    return {
        "subnet_ids": {ZONE: subnet["SubnetId"]},
        "security_group_ids": [group["GroupId"]],
        "instance_profile": vpc_id,
    }


@pytest.fixture
async def ec2(tmp_path, moto_url, network_options):
    async with run_ec2_proxy(tmp_path, moto_url, network_options) as proxy:
        yield proxy


@pytest.fixture
async def azure(tmp_path, monkeypatch):
    async with run_azure_fake(tmp_path / "azure", monkeypatch) as fake:
        yield fake


@pytest.fixture(scope="session")
def kubernetes_control_plane(tmp_path_factory):
    with (
        run_control_plane(tmp_path_factory.mktemp("control-plane")) as control_plane,
        run_kubelet(control_plane, tmp_path_factory.mktemp("nodes")) as kubelet,
    ):
        add_node_pools(kubelet)
        yield control_plane
