import boto3
import pytest
from aiohttp import web
from msgspec.structs import replace

from spotmesh.protocol.slots import Offering
from spotmesh.providers.agent_files import REQUIRED_SECRETS
from spotmesh.providers.base import LaunchRequest
from tests.support.ec2 import ZONE, serve_on_loopback

OFFERINGS = [Offering("east", ZONE, "spot"), Offering("east", ZONE, "on-demand", "large")]
RESERVATIONS = """<Response><capacityReservationSet><item>
<instanceType>g5.xlarge</instanceType><availabilityZone>us-east-1a</availabilityZone><state>{}</state>
<availableInstanceCount>2</availableInstanceCount><reservationType>{}</reservationType>
</item></capacityReservationSet></Response>"""
ROLE_ARN = "arn:aws:iam::123456789012:role/services/controller"
IAM_RESULTS = {
    "GetCallerIdentity": "<Arn>arn:aws:sts::123456789012:assumed-role/controller/i-1</Arn>",
    "GetRole": f"<Role><Arn>{ROLE_ARN}</Arn></Role>",
    "SimulatePrincipalPolicy": (
        "<EvaluationResults><member><EvalDecision>{decision}</EvalDecision></member></EvaluationResults>"
    ),
}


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
        quotas = ec2.default_quotas if "Default" in request.headers["X-Amz-Target"] else ec2.quotas
        if (code := (await request.json())["QuotaCode"]) not in quotas:
            return web.json_response({"__type": "NoSuchResourceException"}, status=400)
        return web.json_response({"Quota": {"Value": quotas[code]}})

    async def call_iam(request):
        form = dict(await request.post())
        ec2.requests.append(form)
        action, body = form["Action"], IAM_RESULTS[form["Action"]].format(decision=ec2.policy_decision)
        return web.Response(
            text=f"<{action}Response><{action}Result>{body}</{action}Result></{action}Response>"
        )

    ec2.default_quotas, ec2.policy_decision = {}, "allowed"
    async with serve_on_loopback(get_quota) as address, serve_on_loopback(call_iam) as iam_address:
        monkeypatch.setenv("AWS_ENDPOINT_URL_SERVICE_QUOTAS", f"http://{address}")
        for service in ("IAM", "STS"):
            monkeypatch.setenv(f"AWS_ENDPOINT_URL_{service}", f"http://{iam_address}")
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


async def test_unknown_reservation_fails_and_needs_no_quota(account):
    account.errors["DescribeCapacityReservations"] = 400, "InvalidCapacityReservationId.NotFound"
    account.quotas["L-DB2E81BA"] = 0
    problems = await list_problems(account, [Offering("east", ZONE, "on-demand", "", "cr-1")])
    assert problems.startswith("failed | reservation cr-1") and "quota" not in problems


@pytest.mark.parametrize(
    ("instance_type", "default_quotas", "code"),
    [
        ("inf2.xlarge", {"L-B5D1601B": 0}, "L-B5D1601B"),
        ("trn1.2xlarge", {"L-6B0D517C": 0}, "L-6B0D517C"),
        ("m5.2xlarge", {"L-34B43A08": 5}, "L-34B43A08"),
        ("p5.48xlarge", {"L-C4BD4855": 0, "L-7212CCBC": 1000}, "L-C4BD4855"),
        ("p5.48xlarge", {"L-7212CCBC": 0}, "L-7212CCBC"),
    ],
)
async def test_each_family_has_its_quota_even_at_the_default(account, instance_type, default_quotas, code):
    account.options = replace(account.options, instance_type=instance_type)
    account.default_quotas = default_quotas
    assert f"Request an increase of the quota {code}" in await list_problems(account, OFFERINGS[:1])


async def test_termination_is_simulated_for_the_role_while_no_instance_runs(account):
    account.policy_decision = "implicitDeny"
    assert "failed | termination | these credentials lack ec2:Terminate" in await list_problems(account)
    [form] = [item for item in account.requests if item["Action"] == "SimulatePrincipalPolicy"]
    assert {ROLE_ARN, "ec2:ResourceTag/spotmesh-service", f"chat-{account.service_suffix}"} <= {
        *form.values()
    }


async def test_termination_is_a_dry_run_on_a_running_instance(account):
    provider, account.policy_decision = account.create_provider(), "implicitDeny"
    await provider.launch_machine(LaunchRequest("slot", OFFERINGS[0], "1"))
    assert await list_problems(account) == ""
    assert [machine.is_terminated for machine in await provider.list_machines()] == [False]
    account.errors["TerminateInstances"] = 403, "UnauthorizedOperation"
    assert "failed | termination" in await list_problems(account)


async def test_interruptible_reservation_fails(account):
    document = RESERVATIONS.format("active", "default")
    account.responses["DescribeCapacityReservations"] = document.replace(
        "<state>", "<interruptible>true</interruptible><state>"
    )
    assert "interruptible" in await list_problems(account, [Offering("east", ZONE, "on-demand", "", "cr-1")])
