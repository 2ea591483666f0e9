"""Whether the controller and the replicas' identity have their permissions, by Azure's role definitions."""

from collections.abc import Iterable
from fnmatch import fnmatchcase
from typing import Any

import msgspec

from spotmesh.providers.azure.api import AzureApi
from spotmesh.providers.azure.options import AzureOptions
from spotmesh.providers.checks import CheckResult, create_result

AUTHORIZATION_PATH = "providers/Microsoft.Authorization"
DELETE_ACTION = "Microsoft.Compute/virtualMachines/delete"
GROUP_ACTIONS = (
    *(
        f"Microsoft.Compute/virtualMachines/{verb}"
        for verb in ("read", "write", "delete", "instanceView/read")
    ),
    *(f"Microsoft.Compute/disks/{verb}" for verb in ("read", "write", "delete")),
    *(f"Microsoft.Network/networkInterfaces/{verb}" for verb in ("read", "write", "delete", "join/action")),
)
SUBNET_ACTION = "Microsoft.Network/virtualNetworks/subnets/join/action"
IDENTITY_ACTION = "Microsoft.ManagedIdentity/userAssignedIdentities/assign/action"
RESERVATION_ACTION = "Microsoft.Compute/capacityReservationGroups/deploy/action"


class Permission(msgspec.Struct, rename="camel"):
    actions: list[str] = []
    not_actions: list[str] = []

    def allows_action(self, action: str) -> bool:
        def has_match(patterns: list[str]) -> bool:
            return any(fnmatchcase(action.lower(), pattern.lower()) for pattern in patterns)

        return has_match(self.actions) and not has_match(self.not_actions)


async def check_own_permissions(api: AzureApi, scope: str, actions: Iterable[str]) -> CheckResult:
    permissions = await api.list_items(f"{scope}/{AUTHORIZATION_PATH}/permissions", Permission)
    missing = [action for action in actions if not any(item.allows_action(action) for item in permissions)]
    detail = f"these credentials lack {', '.join(missing)}" if missing else ""
    return create_result(
        not missing, detail, f"Assign the controller role of docs/how-to/azure.md on {scope}."
    )


async def check_replica_identity(api: AzureApi, options: AzureOptions) -> CheckResult:
    identity = await api.get_item(options.identity_id, dict[str, Any])
    if identity is None:
        return create_result(False, "it does not exist", "Create it, or correct identity_id.")
    query = {"$filter": f"atScope() and assignedTo('{identity['properties']['principalId']}')"}
    path = f"{options.group_id}/{AUTHORIZATION_PATH}/roleAssignments"
    for assignment in await api.list_items(path, dict[str, Any], query):
        role = await api.get_item(assignment["properties"]["roleDefinitionId"], dict[str, Any])
        permissions = msgspec.convert(role["properties"]["permissions"] if role else [], list[Permission])
        if any(item.allows_action(DELETE_ACTION) for item in permissions):
            return create_result(True, "", "")
    detail = f"it lacks {DELETE_ACTION}, so a machine without a controller would stay billed"
    return create_result(
        False, detail, f"Assign it the replica role of docs/how-to/azure.md on {options.group_id}."
    )
