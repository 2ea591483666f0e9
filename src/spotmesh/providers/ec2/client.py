"""The controller's client for one EC2 region."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from datetime import UTC, datetime
from typing import Any

from msgspec.structs import replace

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import CapacityType, Offering
from spotmesh.providers.absence import AbsenceTimer
from spotmesh.providers.base import (
    IncompleteListingError,
    LaunchRefusedError,
    LaunchRequest,
    Machine,
    ProviderError,
    RequestDeniedError,
    UnknownOutcomeError,
)
from spotmesh.providers.checks import CheckResult
from spotmesh.providers.ec2.api import AwsApi, create_filters, get_error_code
from spotmesh.providers.ec2.checks import check_region
from spotmesh.providers.ec2.instances import GONE_STATES, REGION_TAG, create_machine, create_run_parameters
from spotmesh.providers.ec2.options import Ec2Options
from spotmesh.providers.paging import Page, fetch_all_pages
from spotmesh.providers.tags import SERVICE_TAG, create_identity

PAGE_SIZE = 500
CONSISTENCY_TIMEOUT_S = 300.0
"""EC2's reads are eventually consistent. An instance that stays absent for this long does not exist."""
NOT_FOUND_CODE = "InvalidInstanceID.NotFound"


class Ec2Provider:
    max_listing_delay_s = CONSISTENCY_TIMEOUT_S

    def __init__(
        self,
        service_name: str,
        region: str,
        options_by_type: Mapping[str, Ec2Options],
        get_time: Callable[[], float] = time.monotonic,
        sibling_regions: Collection[str] = (),
    ) -> None:
        """sibling_regions are the other configured regions with the same aws_region."""
        self._sibling_regions = sibling_regions
        self._service_name = service_name
        self._region = region
        self._options_by_type = options_by_type
        options = next(iter(options_by_type.values()))
        self._zones = list(options.subnet_ids)
        self._api = AwsApi("ec2", options.aws_region, options.endpoint_url, options.timeout_s)
        self._absences = AbsenceTimer(CONSISTENCY_TIMEOUT_S, get_time)
        self._listed_machines: list[Machine] = []
        """Those of the last complete listing."""

    async def launch_machine(self, request: LaunchRequest) -> Machine:
        try:
            response = await self._api.call("run_instances", **self._create_parameters(request))
        except UnknownOutcomeError as error:
            if get_error_code(error) not in ("IdempotentInstanceTerminated", "IdempotentParameterMismatch"):
                raise
            return await self._find_launched_machine(request.slot_id, error)
        except LaunchRefusedError as error:
            # An invalid parameter is rejected before the token is checked, and may have been valid earlier.
            if request.is_replay and type(error) is LaunchRefusedError:
                raise RequestDeniedError(str(error)) from None
            raise
        [instance] = response["Instances"]
        identity = MachineIdentity(
            request.slot_id, instance["InstanceId"], request.offering, request.revision
        )
        return create_machine(identity, instance)

    async def list_machines(self) -> list[Machine]:
        filters = {f"tag:{SERVICE_TAG}": self._service_name}
        try:
            self._listed_machines = await self._filter_machines(filters)
        except UnknownOutcomeError as error:
            if len(self._zones) == 1:
                raise
            raise await self._list_by_zone(filters, error) from None
        return self._listed_machines

    async def get_machine(self, identity: MachineIdentity) -> Machine:
        if machine := await self._find_machine(identity.machine_id):
            # EC2 shows no tags for an instance that is new, or has been terminated.
            return replace(machine, identity=identity)
        if self._absences.confirm_absence(identity.machine_id):
            return Machine(identity, 0.0, is_terminated=True)
        raise UnknownOutcomeError(f"EC2 does not show the instance {identity.machine_id}")

    async def terminate_machine(self, machine_id: str) -> bool:
        try:
            response = await self._api.call("terminate_instances", InstanceIds=[machine_id])
        except RequestDeniedError as error:
            # An expired instance has no tags, so a policy that requires the service's tag denies the call.
            machine = (
                None if get_error_code(error) == NOT_FOUND_CODE else await self._find_machine(machine_id)
            )
            if machine is None:
                return self._absences.confirm_absence(machine_id)
            if not machine.is_terminated:
                raise
            return True
        self._absences.reset(machine_id)
        return response["TerminatingInstances"][0]["CurrentState"]["Name"] in GONE_STATES

    async def fetch_prices(self, offerings: Sequence[Offering]) -> dict[Offering, float]:
        """Return the current spot prices. On-demand prices stay as configured."""
        instance_types = {
            offering: self._options_by_type[offering.machine_type].instance_type
            for offering in offerings
            if offering.capacity_type == "spot"
        }
        if not instance_types:
            return {}
        history = await self._api.list_items(
            "describe_spot_price_history",
            "SpotPriceHistory",
            InstanceTypes=sorted(set(instance_types.values())),
            ProductDescriptions=["Linux/UNIX"],
            StartTime=datetime.now(UTC),
        )
        prices = {
            (item["AvailabilityZone"], item["InstanceType"]): float(item["SpotPrice"])
            for item in sorted(history, key=lambda item: item["Timestamp"])
        }
        return {
            offering: prices[offering.zone, instance_type]
            for offering, instance_type in instance_types.items()
            if (offering.zone, instance_type) in prices
        }

    async def check_cloud(self, offerings: Sequence[Offering]) -> list[CheckResult]:
        return await check_region(self._api, self._service_name, self._options_by_type, offerings)

    async def read_api_time(self) -> float:
        return await self._api.read_time("describe_instances", DryRun=True)

    async def close(self) -> None:
        self._api.close()

    def _create_parameters(self, request: LaunchRequest) -> dict[str, Any]:
        offering = request.offering
        options = self._options_by_type.get(offering.machine_type)
        if options is None:
            raise LaunchRefusedError(f"{self._region} has no machine type {offering.machine_type!r}")
        if offering.zone not in options.subnet_ids:
            raise LaunchRefusedError(f"subnet_ids has no subnet for zone {offering.zone}")
        return create_run_parameters(self._service_name, request, options)

    async def _list_by_zone(self, filters: Mapping[str, str], region_error: ProviderError) -> ProviderError:
        """One zone's outage can fail a listing of the region. Return the error, with what zones do list.

        AWS documents only that a call with the instance IDs of healthy zones still works.
        """

        async def list_zone(zone: str) -> list[Machine] | None:
            with contextlib.suppress(ProviderError):
                return await self._filter_machines({**filters, "availability-zone": zone})
            if identities := {
                machine.identity.machine_id: machine.identity
                for machine in self._listed_machines
                if machine.identity.offering.zone == zone and not machine.is_terminated
            }:
                with contextlib.suppress(ProviderError):
                    machines = await self._describe_machines(InstanceIds=list(identities))
                    return [replace(item, identity=identities[item.identity.machine_id]) for item in machines]
            return None

        listings = await asyncio.gather(*map(list_zone, self._zones))
        failed_zones = [zone for zone, listing in zip(self._zones, listings, strict=True) if listing is None]
        if failed_zones == self._zones:
            return region_error
        machines = [machine for listing in listings for machine in listing or ()]
        subject = ", ".join(failed_zones) or "the region as a whole"
        return IncompleteListingError(f"cannot list {subject}: {region_error}", machines)

    async def _find_machine(self, machine_id: str) -> Machine | None:
        try:
            machines = await self._describe_machines(InstanceIds=[machine_id])
        except RequestDeniedError as error:
            if get_error_code(error) != NOT_FOUND_CODE:
                raise
            return None
        if machines:
            self._absences.reset(machine_id)
        return next(iter(machines), None)

    async def _find_launched_machine(self, slot_id: str, launch_error: ProviderError) -> Machine:
        """Resolve a token that EC2 will not replay: its instance is gone, or the options have changed."""
        if machines := await self._filter_machines({"client-token": slot_id}):
            self._absences.reset(slot_id)
            return replace(machines[0], identity=replace(machines[0].identity, slot_id=slot_id))
        if self._absences.confirm_absence(slot_id):
            raise LaunchRefusedError(f"no instance has the client token {slot_id}: {launch_error}")
        raise launch_error

    async def _filter_machines(self, filters: Mapping[str, str]) -> list[Machine]:
        return await self._describe_machines(**create_filters(filters), MaxResults=PAGE_SIZE)

    async def _describe_machines(self, **request: Any) -> list[Machine]:
        async def fetch_page(token: str | None) -> Page:
            try:
                response = await self._api.call(
                    "describe_instances", **request, **({"NextToken": token} if token else {})
                )
            except LaunchRefusedError as error:
                raise UnknownOutcomeError(str(error)) from None
            instances = (
                item for reservation in response["Reservations"] for item in reservation["Instances"]
            )
            return list(filter(None, map(self._convert_instance, instances))), response.get("NextToken")

        return await fetch_all_pages(fetch_page)

    def _convert_instance(self, instance: Mapping[str, Any]) -> Machine | None:
        """Return None for an instance that a sibling region lists."""
        capacity_type: CapacityType = "spot" if instance.get("InstanceLifecycle") == "spot" else "on-demand"
        offering = Offering(self._region, instance["Placement"]["AvailabilityZone"], capacity_type)
        tags = {tag["Key"]: tag["Value"] for tag in instance.get("Tags", [])}
        if tags.get(REGION_TAG) in self._sibling_regions:
            return None
        return create_machine(create_identity(instance["InstanceId"], offering, tags), instance)
