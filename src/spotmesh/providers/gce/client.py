"""The controller's client for one Compute Engine region."""

import asyncio
import time
import uuid
from collections.abc import Callable, Collection, Mapping, Sequence

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import (
    IncompleteListingError,
    LaunchNotFoundError,
    LaunchRefusedError,
    LaunchRequest,
    Machine,
    ProviderError,
    UnknownOutcomeError,
)
from spotmesh.providers.checks import CheckResult
from spotmesh.providers.gce.api import GoogleApi
from spotmesh.providers.gce.attributes import (
    format_machine_id,
    read_identity,
)
from spotmesh.providers.gce.checks import check_region
from spotmesh.providers.gce.insert_body import create_insert_body, get_instance_name
from spotmesh.providers.gce.instances import InstanceClient
from spotmesh.providers.gce.listing import ZoneLister
from spotmesh.providers.gce.options import GceOptions
from spotmesh.providers.gce.prices import fetch_spot_prices
from spotmesh.providers.gce.resources import (
    Operation,
    convert_instance,
)


class GceProvider:
    def __init__(
        self,
        config: ServiceConfig,
        region: str,
        options_by_type: Mapping[str, GceOptions],
        api: GoogleApi,
        sibling_regions: Collection[str] = (),
        get_time: Callable[[], float] = time.monotonic,
    ) -> None:
        self._config = config
        self._region = region
        self._options_by_type = options_by_type
        self._api = api
        self._instances = InstanceClient(api, next(iter(options_by_type.values())).project, get_time)
        self._listers = {
            zone: ZoneLister(api, self._instances, config.name, region, zone, sibling_regions, get_time)
            for zone in config.regions[region].zones
        }

    async def launch_machine(self, request: LaunchRequest) -> Machine:
        if request.is_replay:
            return await self._find_launched_machine(request)
        offering = request.offering
        options = self._options_by_type.get(offering.machine_type)
        if options is None or offering.zone not in self._listers:
            raise LaunchRefusedError(
                f"{self._region} has no zone {offering.zone} or no machine type {offering.machine_type!r}"
            )
        insert = await self._api.call(
            "POST",
            self._instances.get_path(offering.zone, "instances"),
            Operation,
            query={"requestId": str(uuid.uuid5(uuid.NAMESPACE_OID, request.slot_id))},
            body=create_insert_body(self._config, request, options),
        )
        if not insert.target_id:
            raise UnknownOutcomeError(f"the insert of slot {request.slot_id} names no instance ID")
        self._instances.started_operations.add_operation(
            offering.zone, get_instance_name(request.slot_id), insert
        )
        return _create_accepted_machine(request, insert)

    async def list_machines(self) -> list[Machine]:
        calls = (lister.list_machines() for lister in self._listers.values())
        listings = await asyncio.gather(*calls, return_exceptions=True)
        machines, errors = [], {}
        for zone, listing in zip(self._listers, listings, strict=True):
            if isinstance(listing, list):
                machines += listing
            elif isinstance(listing, ProviderError):
                errors[zone] = listing
                machines += listing.machines if isinstance(listing, IncompleteListingError) else []
            else:
                raise listing
        if not errors:
            return machines
        first_error = next(iter(errors.values()))
        if len(errors) == len(self._listers) and not machines:
            raise first_error
        raise IncompleteListingError(f"cannot list {', '.join(errors)}: {first_error}", machines)

    async def get_machine(self, identity: MachineIdentity) -> Machine:
        if machine := await self._instances.find_machine(identity):
            return machine
        raise UnknownOutcomeError(f"Compute Engine does not show the instance {identity.machine_id}")

    async def terminate_machine(self, machine_id: str) -> bool:
        return await self._instances.terminate_machine(machine_id)

    async def fetch_prices(self, offerings: Sequence[Offering]) -> dict[Offering, float]:
        """Return the current spot prices. On-demand prices stay as configured."""
        return await fetch_spot_prices(self._api, self._options_by_type, offerings)

    async def check_cloud(self, offerings: Sequence[Offering]) -> list[CheckResult]:
        return await check_region(self._api, self._config, self._region, self._options_by_type, offerings)

    async def read_api_time(self) -> float:
        return await self._api.read_time()

    async def close(self) -> None:
        await self._api.close()

    async def _find_launched_machine(self, request: LaunchRequest) -> Machine:
        zone, name = request.offering.zone, get_instance_name(request.slot_id)
        insert = await self._instances.find_insert(zone, name)
        if instance := await self._instances.find_instance(zone, name):
            machine_id = format_machine_id(zone, name, instance.id)
            identity = read_identity(self._region, machine_id, instance.get_attributes())
            return convert_instance(identity, instance, insert)
        if insert and insert.target_id:
            return _create_accepted_machine(request, insert)
        raise LaunchNotFoundError(f"slot {request.slot_id} has no instance")


def _create_accepted_machine(request: LaunchRequest, insert: Operation) -> Machine:
    """Even a finished insert counts as provisioning, until a listing or a look-up shows what it left."""
    offering = request.offering
    machine_id = format_machine_id(offering.zone, get_instance_name(request.slot_id), insert.target_id)
    identity = MachineIdentity(request.slot_id, machine_id, offering, request.revision)
    return Machine(identity, insert.insert_time.timestamp(), is_provisioning=True)
