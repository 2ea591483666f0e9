"""The resources of a subscription that is set up as docs/how-to/azure.md describes."""

from spotmesh.providers.agent_files import REQUIRED_SECRETS
from spotmesh.providers.azure.bootstrap import format_secret_name

LOCATION = "eastus"
SUBSCRIPTION_ID = "/subscriptions/00000000-0000-0000-0000-000000000000"
GROUP_ID = f"{SUBSCRIPTION_ID}/resourceGroups/replicas"
COMPUTE_PATH = f"{GROUP_ID}/providers/Microsoft.Compute"
IMAGE_ID = f"{COMPUTE_PATH}/galleries/images/images/replica/versions/1.0.0"
RESERVATION_ID = f"{COMPUTE_PATH}/capacityReservationGroups/reserved"
NETWORK_ID = f"{GROUP_ID}/providers/Microsoft.Network/virtualNetworks/mesh"
SUBNET_ID = f"{NETWORK_ID}/subnets/replicas"
IDENTITY_ID = f"{GROUP_ID}/providers/Microsoft.ManagedIdentity/userAssignedIdentities/replica"
VAULT_ID = f"{GROUP_ID}/providers/Microsoft.KeyVault/vaults/chat"
ROLE_ID = f"{SUBSCRIPTION_ID}/providers/Microsoft.Authorization/roleDefinitions/replica"
SKUS_PATH = f"{SUBSCRIPTION_ID}/providers/Microsoft.Compute/skus"
USAGES_PATH = f"{SUBSCRIPTION_ID}/providers/Microsoft.Compute/locations/{LOCATION}/usages"
DEFAULT_SIZE, LARGE_SIZE = "Standard_NC24ads_A100_v4", "Standard_NC48ads_A100_v4"
FAMILY = "StandardNCADSA100v4Family"


def create_sku(size, vcpu_count):
    capabilities = {"vCPUs": str(vcpu_count), "LowPriorityCapable": "True"}
    return {
        "resourceType": "virtualMachines",
        "name": size,
        "family": FAMILY,
        "locationInfo": [{"location": LOCATION, "zones": ["1", "2"]}],
        "capabilities": [{"name": name, "value": value} for name, value in capabilities.items()],
        "restrictions": [],
    }


def create_documents():
    """Return the replies to GET by path. A list is served in pages."""
    replica_actions = ["Microsoft.Compute/virtualMachines/delete"]
    return {
        IMAGE_ID: {
            "location": "westus",
            "properties": {
                "provisioningState": "Succeeded",
                "publishingProfile": {"targetRegions": [{"name": "West US"}, {"name": "East US"}]},
                "storageProfile": {"osDiskImage": {}},
            },
        },
        NETWORK_ID: {"location": LOCATION, "properties": {"subnets": [{"id": SUBNET_ID}]}},
        IDENTITY_ID: {"properties": {"principalId": "replica"}},
        f"{GROUP_ID}/providers/Microsoft.Authorization/roleAssignments": [
            {"properties": {"roleDefinitionId": ROLE_ID}}
        ],
        ROLE_ID: {"properties": {"permissions": [{"actions": replica_actions, "notActions": []}]}},
        VAULT_ID: {"location": LOCATION},
        f"{VAULT_ID}/secrets": [{"name": format_secret_name(name)} for name in REQUIRED_SECRETS],
        RESERVATION_ID: {"location": LOCATION},
        f"{RESERVATION_ID}/capacityReservations": [
            {"sku": {"name": DEFAULT_SIZE, "capacity": 2}, "zones": ["1"]}
        ],
        SKUS_PATH: [create_sku(DEFAULT_SIZE, 24), create_sku(LARGE_SIZE, 48)],
        USAGES_PATH: [
            {"name": {"value": name, "localizedValue": f"{name} vCPUs"}, "currentValue": 0, "limit": 96}
            for name in ("cores", "lowPriorityCores", FAMILY)
        ],
    }
