"""Disks and network interfaces that outlive their machine.

Azure does not document that deleteOption applies after an eviction or a failed create.
"""

import asyncio
import re

import msgspec

from spotmesh.providers.azure.api import AzureApi, raise_for_status, read_error
from spotmesh.providers.azure.identity import format_disk_name

RESERVED_INTERFACE_CODE = "NicReservedForAnotherVm"
"""A failed create reserves its interface for 180 s."""


class _Properties(msgspec.Struct, rename="camel"):
    provisioning_state: str = ""
    virtual_machine: dict[str, str] | None = None


class Resource(msgspec.Struct, rename="camel"):
    id: str
    name: str
    managed_by: str | None = None
    properties: _Properties = msgspec.field(default_factory=_Properties)

    @property
    def is_attached(self) -> bool:
        return bool(self.managed_by or self.properties.virtual_machine)


class OrphanCollector:
    def __init__(self, api: AzureApi, group_id: str, name_prefix: str) -> None:
        self._api = api
        self._disks_path = f"{group_id}/providers/Microsoft.Compute/disks"
        self._interfaces_path = f"{group_id}/providers/Microsoft.Network/networkInterfaces"
        self._vm_name_pattern = re.compile(f"{name_prefix}[0-9a-f]+")
        self._interfaces: list[Resource] = []
        self._interfaces_lock = asyncio.Lock()

    async def list_vm_names(self) -> set[str]:
        """Return the name of each of this service's machines that has an unattached resource."""
        resources = await self._api.list_items(self._disks_path, Resource) + await self._list_interfaces()
        return {name for item in resources if not item.is_attached and (name := self._get_vm_name(item))}

    async def find_resources(self, vm_name: str, *, include_data_disks: bool = False) -> list[Resource]:
        """Listings of disks have a low rate limit, and only an image with data disks makes one necessary."""
        if include_data_disks:
            disks = await self._api.list_items(self._disks_path, Resource)
        else:
            disk = await self._api.get_item(f"{self._disks_path}/{format_disk_name(vm_name)}", Resource)
            disks = [disk] if disk else []
        return [item for item in disks + await self._list_interfaces() if self._get_vm_name(item) == vm_name]

    async def delete_resources(self, resources: list[Resource]) -> None:
        for resource in resources:
            if not resource.is_attached and resource.properties.provisioning_state != "Deleting":
                response = await self._api.send_request("DELETE", resource.id)
                if read_error(response)[0] != RESERVED_INTERFACE_CODE:
                    raise_for_status(response)

    def _get_vm_name(self, resource: Resource) -> str | None:
        match = self._vm_name_pattern.search(resource.name)
        return match[0] if match else None

    async def _list_interfaces(self) -> list[Resource]:
        """Azure chooses an interface's full name. Concurrent callers, as in a wave, share one listing."""
        previous_interfaces = self._interfaces
        async with self._interfaces_lock:
            if self._interfaces is previous_interfaces:
                self._interfaces = await self._api.list_items(self._interfaces_path, Resource)
            return self._interfaces
