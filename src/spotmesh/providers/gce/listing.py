"""Lists a service's machines in one zone: its instances, and the disks that have outlived theirs."""

import functools
import math
from collections.abc import Callable, Collection, Mapping

from spotmesh.providers.base import IncompleteListingError, Machine, ProviderError
from spotmesh.providers.gce.api import GoogleApi
from spotmesh.providers.gce.attributes import REGION_ATTRIBUTE, format_machine_id, read_identity
from spotmesh.providers.gce.insert_body import get_service_label
from spotmesh.providers.gce.instances import InstanceClient
from spotmesh.providers.gce.resources import STARTING_STATUSES, Disk, Instance, ResourcePage, convert_instance
from spotmesh.providers.paging import Page, fetch_all_pages
from spotmesh.providers.tags import SERVICE_TAG

PAGE_SIZE = 500
INSTANCE_FIELDS = "items(id,name,status,creationTimestamp,metadata),nextPageToken"
DISK_FIELDS = "items(name,status,users,description),nextPageToken"
DISK_LISTING_INTERVAL_S = 10.0
"""Instances are listed every 2 s while one provisions, and both calls count against one rate limit."""
UNKNOWN_INSTANCE_ID = "0"
"""For a disk whose instance's operations have expired."""


class ZoneLister:
    def __init__(
        self,
        api: GoogleApi,
        instances: InstanceClient,
        service_name: str,
        region: str,
        zone: str,
        sibling_regions: Collection[str],
        get_time: Callable[[], float],
    ) -> None:
        """sibling_regions are the other configured regions in the same region of Compute Engine."""
        self._api = api
        self._instances = instances
        self._service_name = service_name
        self._region = region
        self._zone = zone
        self._sibling_regions = sibling_regions
        self._get_time = get_time
        self._disks_listed_at = -math.inf
        self._filter = f'labels.{SERVICE_TAG} = "{get_service_label(service_name)}"'
        self._provisioned_ids: set[str] = set()
        """The listed machines whose insert succeeded. A mass reclaim of them needs no further calls."""

    async def list_machines(self) -> list[Machine]:
        """An error about one instance or about the disks makes the listing incomplete, and hides no other."""
        errors: list[ProviderError] = []
        machines = await fetch_all_pages(functools.partial(self._fetch_page, errors))
        self._provisioned_ids &= {machine.identity.machine_id for machine in machines}
        slot_ids = {machine.identity.slot_id for machine in machines}
        try:
            machines += [item for item in await self._list_disks() if item.identity.slot_id not in slot_ids]
        except ProviderError as error:
            errors.append(error)
        if errors:
            raise IncompleteListingError(str(errors[0]), machines)
        return machines

    async def _list_disks(self) -> list[Machine]:
        now, machines = self._get_time(), []
        if now - self._disks_listed_at < DISK_LISTING_INTERVAL_S:
            return []
        path, query = self._instances.get_path(self._zone, "disks"), {"filter": self._filter}
        for disk in await self._api.list_resources(path, Disk, query | {"fields": DISK_FIELDS}):
            if not disk.users and disk.status in ("READY", "FAILED") and self._is_own(disk.get_attributes()):
                machines.append(await self._look_up_disk(disk))
        self._disks_listed_at = now
        return [machine for machine in machines if machine and machine.is_stopped]

    async def _fetch_page(self, errors: list[ProviderError], token: str | None) -> Page:
        query = {"filter": self._filter, "fields": INSTANCE_FIELDS, "maxResults": str(PAGE_SIZE)}
        page = await self._api.call(
            "GET",
            self._instances.get_path(self._zone, "instances"),
            ResourcePage[Instance],
            query=query | ({"pageToken": token} if token else {}),
        )
        machines = []
        for instance in page.items:
            try:
                if self._is_own(instance.get_attributes()):
                    machines.append(await self._read_machine(instance))
            except ProviderError as error:
                errors.append(error)
        return machines, page.next_page_token

    async def _read_machine(self, instance: Instance) -> Machine:
        machine_id, insert = format_machine_id(self._zone, instance.name, instance.id), None
        if instance.status not in (*STARTING_STATUSES, "RUNNING") and machine_id not in self._provisioned_ids:
            insert = await self._instances.find_insert(self._zone, instance.name)
        identity = read_identity(self._region, machine_id, instance.get_attributes())
        machine = convert_instance(identity, instance, insert)
        if not machine.is_provisioning and machine.refusal is None:
            self._provisioned_ids.add(machine_id)
        return machine

    async def _look_up_disk(self, disk: Disk) -> Machine | None:
        """A disk is also detached for a moment while its instance is created."""
        insert = await self._instances.find_insert(self._zone, disk.name)
        instance_id = insert.target_id if insert and insert.target_id else UNKNOWN_INSTANCE_ID
        machine_id = format_machine_id(self._zone, disk.name, instance_id)
        return await self._instances.find_machine(
            read_identity(self._region, machine_id, disk.get_attributes())
        )

    def _is_own(self, attributes: Mapping[str, str]) -> bool:
        is_sibling = attributes.get(REGION_ATTRIBUTE) in self._sibling_regions
        return attributes.get(SERVICE_TAG) == self._service_name and not is_sibling
