"""The controller's client for one EC2 region."""

import asyncio
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.parsers import ResponseParserError

from spotmesh.protocol.slots import CapacityType, Offering
from spotmesh.providers.base import LaunchRefusedError, Machine, ProviderError, UnknownOutcomeError
from spotmesh.providers.ec2.errors import get_error_type
from spotmesh.providers.ec2.options import Ec2Options
from spotmesh.providers.ec2.user_data import create_user_data
from spotmesh.providers.tags import SERVICE_TAG, create_identity, create_tags

THREAD_COUNT = 32
PAGE_SIZE = 500
CONSISTENCY_TIMEOUT_S = 300.0
"""EC2's reads are eventually consistent. An instance that stays absent for this long does not exist."""


def _get_error_code(error: ProviderError) -> str | None:
    cause = error.__cause__
    return cause.response.get("Error", {}).get("Code") if isinstance(cause, ClientError) else None


class Ec2Provider:
    def __init__(
        self,
        service_name: str,
        region: str,
        options: Ec2Options,
        get_time: Callable[[], float] = time.monotonic,
    ) -> None:
        self._service_name = service_name
        self._region = region
        self._options = options
        self._get_time = get_time
        self._executor = ThreadPoolExecutor(THREAD_COUNT, thread_name_prefix=f"ec2-{region}")
        self._client: Any = None
        self._client_lock = threading.Lock()
        self._absent_since: dict[str, float] = {}

    async def launch_machine(self, slot_id: str, offering: Offering, revision: str) -> Machine:
        if offering.zone not in self._options.subnet_ids:
            raise LaunchRefusedError(f"subnet_ids has no subnet for zone {offering.zone}")
        tags = create_tags(self._service_name, slot_id, revision)
        try:
            response = await self._call("run_instances", self._create_launch_request(slot_id, offering, tags))
        except UnknownOutcomeError as error:
            if _get_error_code(error) not in ("IdempotentInstanceTerminated", "IdempotentParameterMismatch"):
                raise
            return await self._find_launched_machine(slot_id, error)
        launched_at = response["Instances"][0]["LaunchTime"].timestamp()
        identity = create_identity(response["Instances"][0]["InstanceId"], offering, tags)
        return Machine(identity, launched_at, response["Instances"][0]["State"]["Name"] == "terminated")

    async def list_machines(self) -> list[Machine]:
        return await self._describe_machines(f"tag:{SERVICE_TAG}", self._service_name)

    async def terminate_machine(self, machine_id: str) -> bool:
        try:
            response = await self._call("terminate_instances", {"InstanceIds": [machine_id]})
        except UnknownOutcomeError as error:
            if _get_error_code(error) != "InvalidInstanceID.NotFound":
                raise
            return self._confirm_absence(machine_id)
        self._absent_since.pop(machine_id, None)
        [change] = response["TerminatingInstances"]
        return "terminated" in (change["PreviousState"]["Name"], change["CurrentState"]["Name"])

    async def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        if self._client is not None:
            self._client.close()

    def _create_launch_request(
        self, slot_id: str, offering: Offering, tags: Mapping[str, str]
    ) -> dict[str, Any]:
        options = self._options
        tag_list = [{"Key": key, "Value": value} for key, value in tags.items()]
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
                {"ResourceType": resource_type, "Tags": tag_list}
                for resource_type in ("instance", "volume", "network-interface")
            ],
        }
        if offering.capacity_type == "spot":
            request["InstanceMarketOptions"] = {
                "MarketType": "spot",
                "SpotOptions": {"SpotInstanceType": "one-time", "InstanceInterruptionBehavior": "terminate"},
            }
        return request

    async def _find_launched_machine(self, slot_id: str, launch_error: ProviderError) -> Machine:
        """Resolve a token that EC2 will not replay: its instance is gone, or the options have changed."""
        if machines := await self._describe_machines("client-token", slot_id):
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

    async def _describe_machines(self, filter_name: str, value: str) -> list[Machine]:
        machines = []
        request = {"Filters": [{"Name": filter_name, "Values": [value]}], "MaxResults": PAGE_SIZE}
        while True:
            try:
                response = await self._call("describe_instances", request)
            except LaunchRefusedError as error:
                raise UnknownOutcomeError(str(error)) from None
            for reservation in response["Reservations"]:
                machines += [self._convert_instance(instance) for instance in reservation["Instances"]]
            if not response.get("NextToken"):
                return machines
            request["NextToken"] = response["NextToken"]

    def _convert_instance(self, instance: Mapping[str, Any]) -> Machine:
        capacity_type: CapacityType = "spot" if instance.get("InstanceLifecycle") == "spot" else "on-demand"
        offering = Offering(self._region, instance["Placement"]["AvailabilityZone"], capacity_type)
        tags = {tag["Key"]: tag["Value"] for tag in instance.get("Tags", [])}
        identity = create_identity(instance["InstanceId"], offering, tags)
        return Machine(
            identity, instance["LaunchTime"].timestamp(), instance["State"]["Name"] == "terminated"
        )

    async def _call(self, operation: str, request: Mapping[str, Any]) -> Any:
        def call_in_thread() -> Any:
            return getattr(self._get_client(), operation)(**request)

        try:
            async with asyncio.timeout(self._options.timeout_s):
                return await asyncio.get_running_loop().run_in_executor(self._executor, call_in_thread)
        except ClientError as error:
            raise get_error_type(error.response.get("Error", {}).get("Code", ""))(str(error)) from error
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
