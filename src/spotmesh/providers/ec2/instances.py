"""The parameters of RunInstances, and the Machine that an instance's description stands for. No I/O."""

from collections.abc import Mapping
from typing import Any

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import LaunchRefusedError, LaunchRequest, Machine
from spotmesh.providers.ec2.errors import get_error_type
from spotmesh.providers.ec2.options import Ec2Options
from spotmesh.providers.ec2.user_data import create_user_data
from spotmesh.providers.tags import create_offering_tags, create_tags

REGION_TAG = "spotmesh-region"
"""The configured region, which tells apart the instances of regions that share an aws_region."""
GONE_STATES = ("shutting-down", "terminated")
"""`shutting-down` is irreversible and not billed, and lasts minutes on GPU instances."""
STOPPED_STATES = ("stopping", "stopped")
EXPECTED_END_CODES = (
    "Client.UserInitiatedShutdown",
    "Server.SpotInstanceShutdown",
    "Server.SpotInstanceTermination",
)


def create_run_parameters(service_name: str, request: LaunchRequest, options: Ec2Options) -> dict[str, Any]:
    offering = request.offering
    tags = create_tags(service_name, request.slot_id, request.revision) | {REGION_TAG: offering.region}
    tag_list = [
        {"Key": key, "Value": value} for key, value in (tags | create_offering_tags(offering)).items()
    ]
    resource_types = ["instance", "volume", "network-interface"]
    if offering.capacity_type == "spot":
        resource_types.append("spot-instances-request")
    return {
        "ClientToken": request.slot_id,
        "MinCount": 1,
        "MaxCount": 1,
        "ImageId": options.image_id,
        "InstanceType": options.instance_type,
        "Placement": {"AvailabilityZone": offering.zone},
        "SubnetId": options.subnet_ids[offering.zone],
        "SecurityGroupIds": options.security_group_ids,
        "IamInstanceProfile": {"Name": options.instance_profile},
        "UserData": create_user_data(offering.region, options, request.slot_credential),
        "InstanceInitiatedShutdownBehavior": "terminate",
        "MetadataOptions": {
            "HttpEndpoint": "enabled",
            "HttpTokens": "required",
            "InstanceMetadataTags": "enabled",
        },
        "TagSpecifications": [{"ResourceType": item, "Tags": tag_list} for item in resource_types],
        **_create_capacity_parameters(offering, options),
    }


def _create_capacity_parameters(offering: Offering, options: Ec2Options) -> dict[str, Any]:
    if offering.capacity_type == "spot":
        spot_options = {"SpotInstanceType": "one-time", "InstanceInterruptionBehavior": "terminate"}
        return {"InstanceMarketOptions": {"MarketType": "spot", "SpotOptions": spot_options}}
    if not offering.reservation_id:
        # By default the instance would take any matching open reservation of the account.
        return {"CapacityReservationSpecification": {"CapacityReservationPreference": "none"}}
    target = {"CapacityReservationTarget": {"CapacityReservationId": offering.reservation_id}}
    parameters: dict[str, Any] = {"CapacityReservationSpecification": target}
    if offering.reservation_id in options.capacity_block_ids:
        parameters["InstanceMarketOptions"] = {"MarketType": "capacity-block"}
    return parameters


def create_machine(identity: MachineIdentity, instance: Mapping[str, Any]) -> Machine:
    state, reason = instance["State"]["Name"], instance.get("StateReason", {})
    code, failure, refusal = reason.get("Code"), None, None
    if state in GONE_STATES and code and code not in EXPECTED_END_CODES:
        message = reason.get("Message") or code
        # A stockout or a quota can also end an instance that was already `pending`.
        error = get_error_type(code.rpartition(".")[2], 0)(message)
        if isinstance(error, LaunchRefusedError):
            refusal = error
        elif code == "Server.InternalError":
            # EC2 failed during the launch, so the revision never ran.
            refusal = LaunchRefusedError(message)
        else:
            failure = message
    return Machine(
        identity,
        instance["LaunchTime"].timestamp(),
        is_terminated=state in GONE_STATES,
        failure=failure,
        is_stopped=state in STOPPED_STATES,
        refusal=refusal,
    )
