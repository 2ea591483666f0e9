"""The controller's client for one EC2 region."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.parsers import ResponseParserError

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import CapacityType, Offering
from spotmesh.providers.base import (
    IncompleteListingError,
    LaunchRefusedError,
    LaunchRequest,
    Machine,
    ProviderError,
    RequestDeniedError,
    UnknownOutcomeError,
)
from spotmesh.providers.ec2.errors import get_error_type
from spotmesh.providers.ec2.options import Ec2Options
from spotmesh.providers.ec2.user_data import create_user_data
from spotmesh.providers.paging import Page, fetch_all_pages
from spotmesh.providers.tags import SERVICE_TAG, create_identity, create_tags

REGION_TAG = "spotmesh-region"
"""The configured region, which tells apart the instances of regions that share an aws_region."""
THREAD_COUNT = 32
PAGE_SIZE = 500
CONSISTENCY_TIMEOUT_S = 300.0
"""EC2's reads are eventually consistent. An instance that stays absent for this long does not exist."""
GONE_STATES = ("shutting-down", "terminated")
"""`shutting-down` is irreversible and not billed, and lasts minutes on GPU instances."""
EXPECTED_END_CODES = (
    "Client.UserInitiatedShutdown",
    "Server.SpotInstanceShutdown",
    "Server.SpotInstanceTermination",
)


def _get_error_code(error: ProviderError) -> str | None:
    cause = error.__cause__
    return cause.response.get("Error", {}).get("Code") if isinstance(cause, ClientError) else None


def _create_machine(identity: MachineIdentity, instance: Mapping[str, Any]) -> Machine:
    is_gone, reason = instance["State"]["Name"] in GONE_STATES, instance.get("StateReason", {})
    has_failed = is_gone and reason.get("Code") and reason["Code"] not in EXPECTED_END_CODES
    failure = reason.get("Message") or reason["Code"] if has_failed else None
    return Machine(identity, instance["LaunchTime"].timestamp(), is_gone, failure)


class Ec2Provider:
    def __init__(
        self,
        service_name: str,
        region: str,
        options: Ec2Options,
        get_time: Callable[[], float] = time.monotonic,
        sibling_regions: Collection[str] = (),
    ) -> None:
        """sibling_regions are the other configured regions with the same aws_region."""
        self._sibling_regions = sibling_regions
        self._service_name = service_name
        self._region = region
        self._options = options
        self._get_time = get_time
        self._executor = ThreadPoolExecutor(THREAD_COUNT, thread_name_prefix=f"ec2-{region}")
        self._client: Any = None
        self._client_lock = threading.Lock()
        self._absent_since: dict[str, float] = {}

    async def launch_machine(self, request: LaunchRequest) -> Machine:
        slot_id, offering = request.slot_id, request.offering
        if offering.zone not in self._options.subnet_ids:
            raise LaunchRefusedError(f"subnet_ids has no subnet for zone {offering.zone}")
        tags = create_tags(self._service_name, slot_id, request.revision) | {REGION_TAG: self._region}
        try:
            response = await self._call("run_instances", self._create_launch_request(slot_id, offering, tags))
        except UnknownOutcomeError as error:
            if _get_error_code(error) not in ("IdempotentInstanceTerminated", "IdempotentParameterMismatch"):
                raise
            return await self._find_launched_machine(slot_id, error)
        [instance] = response["Instances"]
        return _create_machine(create_identity(instance["InstanceId"], offering, tags), instance)

    async def list_machines(self) -> list[Machine]:
        filters = {f"tag:{SERVICE_TAG}": self._service_name}
        try:
            return await self._describe_machines(filters)
        except UnknownOutcomeError as error:
            if len(self._options.subnet_ids) == 1:
                raise
            raise await self._list_by_zone(filters, error) from None

    async def get_machine(self, identity: MachineIdentity) -> Machine:
        machine_id = identity.machine_id
        if machines := await self._describe_machines({"instance-id": machine_id}):
            self._absent_since.pop(machine_id, None)
            return machines[0]
        if self._confirm_absence(machine_id):
            return Machine(identity, 0.0, is_terminated=True)
        raise UnknownOutcomeError(f"EC2 does not show the instance {machine_id}")

    async def terminate_machine(self, machine_id: str) -> bool:
        try:
            response = await self._call("terminate_instances", {"InstanceIds": [machine_id]})
        except RequestDeniedError as error:
            if _get_error_code(error) == "InvalidInstanceID.NotFound":
                return self._confirm_absence(machine_id)
            # An expired instance has no tags, so a policy that requires the service's tag denies the call.
            machines = await self._describe_machines({"instance-id": machine_id})
            if not machines:
                return self._confirm_absence(machine_id)
            if not machines[0].is_terminated:
                raise
            is_gone = True
        else:
            is_gone = response["TerminatingInstances"][0]["CurrentState"]["Name"] in GONE_STATES
        self._absent_since.pop(machine_id, None)
        return is_gone

    async def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        if self._client is not None:
            self._client.close()

    def _create_launch_request(
        self, slot_id: str, offering: Offering, tags: Mapping[str, str]
    ) -> dict[str, Any]:
        options = self._options
        tag_list = [{"Key": key, "Value": value} for key, value in tags.items()]
        resource_types = ["instance", "volume", "network-interface"]
        if offering.capacity_type == "spot":
            resource_types.append("spot-instances-request")
        request = {
            "ClientToken": slot_id,
            "MinCount": 1,
            "MaxCount": 1,
            "ImageId": options.image_id,
            "InstanceType": options.instance_type,
            "Placement": {"AvailabilityZone": offering.zone},
            "SubnetId": options.subnet_ids[offering.zone],
            "SecurityGroupIds": options.security_group_ids,
            "IamInstanceProfile": {"Name": options.instance_profile},
            "UserData": create_user_data(self._region, options),
            "InstanceInitiatedShutdownBehavior": "terminate",
            "MetadataOptions": {
                "HttpEndpoint": "enabled",
                "HttpTokens": "required",
                "InstanceMetadataTags": "enabled",
            },
            "TagSpecifications": [
                {"ResourceType": resource_type, "Tags": tag_list} for resource_type in resource_types
            ],
        }
        if offering.capacity_type == "spot":
            request["InstanceMarketOptions"] = {
                "MarketType": "spot",
                "SpotOptions": {"SpotInstanceType": "one-time", "InstanceInterruptionBehavior": "terminate"},
            }
        return request

    async def _list_by_zone(self, filters: Mapping[str, str], region_error: ProviderError) -> ProviderError:
        """One zone's outage can fail a listing of the region. Return the error, with what zones do list."""

        async def list_zone(zone: str) -> list[Machine] | None:
            with contextlib.suppress(ProviderError):
                return await self._describe_machines({**filters, "availability-zone": zone})
            return None

        zones = list(self._options.subnet_ids)
        listings = await asyncio.gather(*map(list_zone, zones))
        failed_zones = [zone for zone, listing in zip(zones, listings, strict=True) if listing is None]
        if failed_zones == zones:
            return region_error
        machines = [machine for listing in listings for machine in listing or ()]
        subject = ", ".join(failed_zones) or "the region as a whole"
        return IncompleteListingError(f"cannot list {subject}: {region_error}", machines)

    async def _find_launched_machine(self, slot_id: str, launch_error: ProviderError) -> Machine:
        """Resolve a token that EC2 will not replay: its instance is gone, or the options have changed."""
        if machines := await self._describe_machines({"client-token": slot_id}):
            self._absent_since.pop(slot_id, None)
            return machines[0]
        if self._confirm_absence(slot_id):
            raise LaunchRefusedError(f"no instance has the client token {slot_id}: {launch_error}")
        raise launch_error

    def _confirm_absence(self, key: str) -> bool:
        now = self._get_time()
        is_confirmed = now - self._absent_since.setdefault(key, now) >= CONSISTENCY_TIMEOUT_S
        if is_confirmed:
            del self._absent_since[key]
        return is_confirmed

    async def _describe_machines(self, filters: Mapping[str, str]) -> list[Machine]:
        request = {
            "Filters": [{"Name": name, "Values": [value]} for name, value in filters.items()],
            "MaxResults": PAGE_SIZE,
        }

        async def fetch_page(token: str | None) -> Page:
            try:
                response = await self._call(
                    "describe_instances", request | ({"NextToken": token} if token else {})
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
        identity = create_identity(instance["InstanceId"], offering, tags)
        return _create_machine(identity, instance)

    async def _call(self, operation: str, request: Mapping[str, Any]) -> Any:
        def call_in_thread() -> Any:
            return getattr(self._get_client(), operation)(**request)

        try:
            async with asyncio.timeout(self._options.timeout_s):
                return await asyncio.get_running_loop().run_in_executor(self._executor, call_in_thread)
        except ClientError as error:
            code = error.response.get("Error", {}).get("Code", "")
            http_status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
            raise get_error_type(code, http_status)(str(error)) from error
        except (BotoCoreError, ResponseParserError, TimeoutError) as error:
            raise UnknownOutcomeError(f"{operation} in {self._region}: {str(error) or 'timeout'}") from None

    def _get_client(self) -> Any:
        """Runs in a worker thread, because resolving credentials can block on the network."""
        with self._client_lock:
            if self._client is None:
                options = self._options
                # The SDK would repeat each stockout, and so exhaust the region's launch rate limit.
                config = Config(
                    retries={"mode": "standard", "total_max_attempts": 1},
                    connect_timeout=options.timeout_s,
                    read_timeout=options.timeout_s,
                    max_pool_connections=THREAD_COUNT,
                )
                self._client = boto3.Session().client(
                    "ec2", region_name=options.aws_region, endpoint_url=options.endpoint_url, config=config
                )
            return self._client
