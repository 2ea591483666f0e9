import boto3
import pytest
from aiohttp import web
from msgspec.structs import replace

from spotmesh.protocol.slots import Offering
from spotmesh.providers.agent_files import REQUIRED_SECRETS
from tests.support.ec2 import ZONE, serve_on_loopback

OFFERINGS = [Offering("east", ZONE, "spot"), Offering("east", ZONE, "on-demand", "large")]
RESERVATIONS = """<Response><capacityReservationSet><item>
<instanceType>g5.xlarge</instanceType><availabilityZone>us-east-1a</availabilityZone><state>{}</state>
<availableInstanceCount>2</availableInstanceCount><reservationType>{}</reservationType>
</item></capacityReservationSet></Response>"""


@pytest.fixture
async def account(ec2, moto_url, monkeypatch):
    """An account in which every check passes. `quotas` has vCPUs by quota code."""
    session, path = boto3.Session(region_name="us-east-1"), f"/spotmesh/{ec2.service_suffix}"
    for name in REQUIRED_SECRETS:
        session.client("ssm", endpoint_url=moto_url).put_parameter(
            Name=f"{path}/{name}", Value="value", Type="String"
        )
    image = session.client("ec2", endpoint_url=moto_url).register_image(Name=ec2.service_suffix)
    ec2.options = replace(
        ec2.options, image_id=image["ImageId"], parameter_path=path, ssm_endpoint_url=moto_url
    )
    ec2.body_replacements = {b"<deleteOnTermination>false": b"<deleteOnTermination>true"}
    ec2.quotas = {"L-3819A6DF": 64, "L-DB2E81BA": 64, "L-417A185B": 96}

    async def get_quota(request):
        return web.json_response({"Quota": {"Value": ec2.quotas[(await request.json())["QuotaCode"]]}})

    async with serve_on_loopback(get_quota) as address:
        monkeypatch.setenv("AWS_ENDPOINT_URL_SERVICE_QUOTAS", f"http://{address}")
        yield ec2


async def list_problems(account, offerings=OFFERINGS):
    results = await account.create_provider().check_cloud(offerings)
    assert all(bool(result.remedy) == (result.outcome != "ok") for result in results)
    return "\n".join(" | ".join(result) for result in results if result.outcome != "ok")


async def test_complete_account_passes_and_nothing_is_launched(account):
    assert await list_problems(account) == ""
    assert [item["DryRun"] for item in account.requests if item["Action"] == "RunInstances"] == ["true"] * 2
    assert await account.create_provider().list_machines() == []


@pytest.mark.parametrize(
    ("action", "code", "expected"),
    [
        ("DescribeInstances", "AuthFailure", "failed | credentials"),
        ("RunInstances", "UnauthorizedOperation", "iam:PassRole"),
        ("RunInstances", "InvalidSubnetID.NotFound", "failed | launch of g5.xlarge in us-east-1a, spot"),
        ("DescribeImages", "UnauthorizedOperation", "Allow ec2:DescribeImages to check this"),
    ],
)
async def test_error_is_reported_with_its_remedy(account, action, code, expected):
    account.errors[action] = 403, code
    assert expected in await list_problems(account)


async def test_every_defect_of_the_account_is_named(account):
    subnet_ids = account.options.subnet_ids | {"us-east-1z": "subnet-2"}
    account.options = replace(
        account.options, image_id="ami-0", parameter_path="/none", subnet_ids=subnet_ids
    )
    account.quotas["L-417A185B"] = 64
    problems = await list_problems(account, [*OFFERINGS, Offering("east", "us-east-1z", "spot")])
    for expected in (
        "/none lacks ca.crt",
        "not available in",
        "not offered in us-east-1z",
        "allow 0 instances",
    ):
        assert expected in problems


async def test_image_that_leaves_a_volume_behind_fails(account):
    account.body_replacements = {b"<deleteOnTermination>true": b"<deleteOnTermination>false"}
    assert "DeleteOnTermination" in await list_problems(account)


@pytest.mark.parametrize(
    ("state", "kind", "expected"),
    [("active", "default", None), ("expired", "default", "expired"), ("active", "capacity-block", "Block")],
)
async def test_reservation_must_be_active_and_of_the_configured_kind(account, state, kind, expected):
    account.responses["DescribeCapacityReservations"] = RESERVATIONS.format(state, kind)
    problems = await list_problems(account, [Offering("east", ZONE, "on-demand", "", "cr-1")])
    assert expected in problems if expected else not problems
