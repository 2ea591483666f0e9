"""The body of the request that creates a virtual machine. No I/O."""

import base64
from typing import Any

from spotmesh.providers.agent_unit import create_install_script, format_command
from spotmesh.providers.azure.identity import derive_host_name, format_disk_name
from spotmesh.providers.azure.options import REGIONAL_ZONE, AzureOptions
from spotmesh.providers.base import LaunchRequest
from spotmesh.providers.tags import create_offering_tags, create_tags

ADMIN_USER = "azureuser"


def create_custom_data(request: LaunchRequest, options: AzureOptions) -> str:
    """Return the script for cloud-init. Azure shows it to neither API clients nor other machines."""
    identity = {"metadata-address": options.metadata_address, "identity-id": options.identity_id}
    stop_arguments = identity | {"endpoint-url": options.endpoint_url}
    return create_install_script(
        options,
        "spotmesh.providers.azure.bootstrap",
        identity | {"region": request.offering.region, "vault-url": options.get_vault_url()},
        request.slot_credential,
        stop_command=format_command(options, "spotmesh.providers.azure.self_deletion", stop_arguments),
    )


def create_vm_body(
    service_name: str, name: str, request: LaunchRequest, options: AzureOptions
) -> dict[str, Any]:
    offering = request.offering
    tags = create_tags(service_name, request.slot_id, request.revision) | create_offering_tags(offering)
    properties: dict[str, Any] = {
        "hardwareProfile": {"vmSize": options.vm_size},
        "storageProfile": _create_storage_profile(name, options),
        "osProfile": _create_os_profile(name, request, options),
        "networkProfile": _create_network_profile(name, options),
        "securityProfile": {"securityType": options.security_type},
    }
    if options.security_type == "TrustedLaunch":
        uefi_settings = {"secureBootEnabled": options.secure_boot, "vTpmEnabled": True}
        properties["securityProfile"]["uefiSettings"] = uefi_settings
    if offering.capacity_type == "spot":
        # A maxPrice of -1 is the on-demand price, so Azure evicts only for capacity.
        properties |= {"priority": "Spot", "evictionPolicy": "Delete", "billingProfile": {"maxPrice": -1}}
    elif offering.reservation_id:
        properties["capacityReservation"] = {"capacityReservationGroup": {"id": offering.reservation_id}}
    else:
        properties["capacityReservation"] = {"disableCapacityReservationAssignment": True}
    return {
        "location": options.location,
        **({} if offering.zone == REGIONAL_ZONE else {"zones": [offering.zone]}),
        "tags": tags,
        "identity": {"type": "UserAssigned", "userAssignedIdentities": {options.identity_id: {}}},
        "properties": properties,
    }


def _create_storage_profile(name: str, options: AzureOptions) -> dict[str, Any]:
    disk: dict[str, Any] = {
        "name": format_disk_name(name),
        "createOption": "FromImage",
        "deleteOption": "Delete",
        "managedDisk": {"storageAccountType": options.os_disk_type},
    }
    if options.os_disk_size_gb:
        disk["diskSizeGB"] = options.os_disk_size_gb
    return {"imageReference": {"id": options.image_id}, "osDisk": disk}


def _create_os_profile(name: str, request: LaunchRequest, options: AzureOptions) -> dict[str, Any]:
    key_path = f"/home/{ADMIN_USER}/.ssh/authorized_keys"
    return {
        "computerName": derive_host_name(name),
        "adminUsername": ADMIN_USER,
        "customData": base64.b64encode(create_custom_data(request, options).encode()).decode(),
        "linuxConfiguration": {
            "disablePasswordAuthentication": True,
            "ssh": {"publicKeys": [{"path": key_path, "keyData": options.ssh_public_key}]},
        },
    }


def _create_network_profile(name: str, options: AzureOptions) -> dict[str, Any]:
    """The machine's one create call also creates its interface, whose name contains `name`."""
    properties: dict[str, Any] = {
        "primary": True,
        "deleteOption": "Delete",
        "ipConfigurations": [{"name": "primary", "properties": {"subnet": {"id": options.subnet_id}}}],
    }
    return {
        "networkApiVersion": "2022-11-01",
        "networkInterfaceConfigurations": [{"name": name, "properties": properties}],
    }
