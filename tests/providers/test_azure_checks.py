import json
import re
from pathlib import Path

import pytest

from spotmesh.protocol.slots import Offering
from tests.support.azure import account
from tests.support.azure.fake import load_azure_config
from tests.support.documents import set_value

GUIDE = (Path(__file__).parents[2] / "docs/how-to/azure.md").read_text()
OFFERINGS = [
    Offering("east", "1", "spot"),
    Offering("east", "2", "on-demand", "large"),
    Offering("east", "1", "on-demand", "", account.RESERVATION_ID),
]
DELETE_ACTION = "Microsoft.Compute/virtualMachines/delete"


async def list_problems(azure):
    results = await azure.create_provider().check_cloud(OFFERINGS)
    assert all(bool(result.remedy) == (result.outcome != "ok") for result in results)
    return "\n".join(" | ".join(result) for result in results if result.outcome != "ok")


async def test_account_with_the_guides_roles_passes_and_is_only_read(azure):
    roles = [
        json.loads(text)
        for text in re.findall(
            r"--role-definition '(\{.*?\})'", GUIDE.replace("'$SUBSCRIPTION'", ""), re.DOTALL
        )
    ]
    controller_actions, replica_actions = (role["Actions"] for role in roles)
    azure.permissions = [{"actions": controller_actions}]
    azure.documents[account.ROLE_ID]["properties"]["permissions"] = [{"actions": replica_actions}]
    assert await list_problems(azure) == ""
    assert {call.split()[0] for call in azure.requests} == {"GET"}


@pytest.mark.parametrize(
    ("path", "key", "value", "expected"),
    [
        (account.IMAGE_ID, "properties.publishingProfile.targetRegions", [], "not replicated to eastus"),
        (account.IMAGE_ID, "properties.storageProfile.dataDiskImages", [{}], "it has data disks"),
        (account.IMAGE_ID, "properties.provisioningState", "Failed", "its state is Failed"),
        (account.IMAGE_ID, "properties", {}, "Append /versions/"),
        (account.NETWORK_ID, "location", "westus", "subnet | it does not exist in eastus"),
        (account.ROLE_ID, "properties.permissions.0.notActions", ["*/delete"], "would stay billed"),
        (f"{account.VAULT_ID}/secrets", "2.name", "other", "chat lacks ca-crt"),
        (f"{account.RESERVATION_ID}/capacityReservations", "0.zones", ["2"], "it reserves 0"),
        (account.SKUS_PATH, "1.name", "other", "not offered in eastus"),
        (account.SKUS_PATH, "1.locationInfo.0.zones", ["1"], "in the zones 2"),
        (account.SKUS_PATH, "0.restrictions", [{"type": "Location"}], "in the zones 1"),
        (
            account.SKUS_PATH,
            "0.restrictions",
            [{"type": "Zone", "restrictionInfo": {"zones": ["1"]}}],
            "zones 1",
        ),
        (account.SKUS_PATH, "0.capabilities.1.value", "False", "not sold as spot"),
        (
            account.SKUS_PATH,
            "1.capabilities.1",
            {"name": "TrustedLaunchDisabled", "value": "True"},
            "not support TrustedLaunch",
        ),
        (account.USAGES_PATH, "1.limit", 10, "quota 'lowPriorityCores vCPUs'"),
        (account.USAGES_PATH, "2.limit", 24, f"quota '{account.FAMILY} vCPUs'"),
    ],
)
async def test_defect_of_the_account_is_named(azure, path, key, value, expected):
    set_value(azure.documents[path], key, value)
    problems = await list_problems(azure)
    assert problems.startswith("failed") and expected in problems


@pytest.mark.parametrize(
    "path",
    [account.IMAGE_ID, account.NETWORK_ID, account.IDENTITY_ID, account.VAULT_ID, account.RESERVATION_ID],
)
async def test_missing_resource_fails(azure, path):
    del azure.documents[path]
    assert re.fullmatch(r"(failed .* does not exist.*\n?)+", await list_problems(azure))


async def test_missing_permission_is_named(azure):
    azure.permissions = [{"actions": ["microsoft.*"], "notActions": [DELETE_ACTION]}]
    assert f"these credentials lack {DELETE_ACTION} | Assign the controller role" in await list_problems(
        azure
    )


@pytest.mark.parametrize(
    ("path", "expected"), [("/subscriptions", "failed | credentials"), ("/skus", "skipped | zones of")]
)
async def test_denial_fails_only_if_controllers_need_the_call(azure, path, expected):
    azure.errors = {path: (403, "AuthorizationFailed")}
    assert (await list_problems(azure)).startswith(expected)


@pytest.mark.parametrize("security_type", ["TrustedLaunch", "Standard"])
async def test_managed_image_needs_the_standard_security_type(azure, tmp_path, security_type):
    image_id = f"{account.COMPUTE_PATH}/images/replica"
    properties = {"provisioningState": "Succeeded", "storageProfile": {}}
    azure.documents[image_id] = {"location": account.LOCATION, "properties": properties}
    options = {"image_id": image_id, "security_type": security_type}
    azure.config = load_azure_config(tmp_path / "managed", azure.address, **options)
    assert ("does not support TrustedLaunch" in await list_problems(azure)) == (security_type != "Standard")
