"""`spotmesh validate --cloud` for one EC2 region. Every call is a read or a dry run."""

import contextlib
from collections.abc import Awaitable, Mapping, Sequence

from spotmesh.protocol.slots import Offering
from spotmesh.providers.agent_files import REQUIRED_SECRETS
from spotmesh.providers.base import LaunchRequest, ProviderError
from spotmesh.providers.checks import CheckResult, create_result, run_check
from spotmesh.providers.ec2.api import AwsApi, create_filters, get_error_code
from spotmesh.providers.ec2.instances import create_run_parameters
from spotmesh.providers.ec2.options import Ec2Options
from spotmesh.providers.ec2.quotas import check_quota
from spotmesh.providers.ec2.termination_check import check_termination


async def check_region(
    api: AwsApi, service_name: str, options_by_type: Mapping[str, Ec2Options], offerings: Sequence[Offering]
) -> list[CheckResult]:
    try:
        await api.call("describe_instances", MaxResults=5)
    except ProviderError as error:
        remedy = "Provide credentials that boto3 finds, and allow them ec2:DescribeInstances."
        return [CheckResult("failed", "credentials", str(error), remedy)]
    results = [CheckResult("ok", "credentials")]

    async def add_result(subject: str, action: str, check: Awaitable[CheckResult]) -> None:
        results.append(await run_check(subject, action, check))

    region_options = next(iter(options_by_type.values()))
    await add_result("SSM parameters", "ssm:DescribeParameters", _check_parameters(region_options))
    termination_check = check_termination(api, service_name, region_options)
    await add_result("termination", "iam:SimulatePrincipalPolicy and iam:GetRole", termination_check)
    for machine_type, options in options_by_type.items():
        name = options.instance_type
        own_offerings = [item for item in offerings if item.machine_type == machine_type]
        await add_result(f"image {options.image_id}", "ec2:DescribeImages", _check_image(api, options))
        zone_check = _check_zones(api, name, {item.zone for item in own_offerings})
        await add_result(f"zones of {name}", "ec2:DescribeInstanceTypeOfferings", zone_check)
        for capacity_type in sorted(
            {item.capacity_type for item in own_offerings if not item.reservation_id}
        ):
            actions = "servicequotas:GetServiceQuota, GetAWSDefaultServiceQuota and ec2:DescribeInstanceTypes"
            await add_result(
                f"{capacity_type} quota of {name}", actions, check_quota(api, options, capacity_type)
            )
        for offering in own_offerings:
            if offering.reservation_id:
                subject, action = f"reservation {offering.reservation_id}", "ec2:DescribeCapacityReservations"
                await add_result(subject, action, _check_reservation(api, options, offering))
            results.append(await _check_launch(api, service_name, options, offering))
    return results


async def _check_launch(
    api: AwsApi, service_name: str, options: Ec2Options, offering: Offering
) -> CheckResult:
    capacity = offering.reservation_id or offering.capacity_type
    subject = f"launch of {options.instance_type} in {offering.zone}, {capacity}"
    parameters = create_run_parameters(service_name, LaunchRequest("dry-run", offering, "1"), options)
    del parameters["ClientToken"]
    try:
        await api.call("run_instances", **parameters, DryRun=True)
    except ProviderError as error:
        if get_error_code(error) == "UnauthorizedOperation":
            remedy = (
                "Allow ec2:RunInstances, ec2:CreateTags and iam:PassRole, as docs/how-to/ec2.md lists them."
            )
            return CheckResult("failed", subject, str(error), remedy)
        if get_error_code(error) != "DryRunOperation":
            return CheckResult("failed", subject, str(error), "Correct what it names in provider_options.")
    return CheckResult("ok", subject)


async def _check_parameters(options: Ec2Options) -> CheckResult:
    path_filter = {"Key": "Path", "Values": [options.parameter_path]}
    with contextlib.closing(
        AwsApi("ssm", options.aws_region, options.ssm_endpoint_url, options.timeout_s)
    ) as api:
        parameters = await api.list_items("describe_parameters", "Parameters", ParameterFilters=[path_filter])
    names = sorted(set(REQUIRED_SECRETS) - {item["Name"].rpartition("/")[2] for item in parameters})
    detail = f"{options.parameter_path} lacks {', '.join(names)}" if names else ""
    return create_result(not names, detail, "Store them as docs/how-to/ec2.md shows under Secrets.")


async def _check_image(api: AwsApi, options: Ec2Options) -> CheckResult:
    images = (await api.call("describe_images", **create_filters({"image-id": options.image_id})))["Images"]
    if not images or images[0]["State"] != "available":
        detail = f"it is not available in {options.aws_region}"
        return create_result(False, detail, "Copy the image to this region, or share it with this account.")
    kept_devices = [
        item["DeviceName"]
        for item in images[0]["BlockDeviceMappings"]
        if item.get("Ebs", {}).get("DeleteOnTermination") is False
    ]
    detail = f"each instance would leave {', '.join(kept_devices)} behind" if kept_devices else ""
    return create_result(not kept_devices, detail, "Register the image with DeleteOnTermination set.")


async def _check_zones(api: AwsApi, instance_type: str, zones: set[str]) -> CheckResult:
    items = await api.list_items(
        "describe_instance_type_offerings",
        "InstanceTypeOfferings",
        LocationType="availability-zone",
        **create_filters({"instance-type": instance_type}),
    )
    missing_zones = sorted(zones - {item["Location"] for item in items})
    detail = f"it is not offered in {', '.join(missing_zones)}" if missing_zones else ""
    return create_result(not missing_zones, detail, "Remove those zones from the region or the machine type.")


async def _check_reservation(api: AwsApi, options: Ec2Options, offering: Offering) -> CheckResult:
    try:
        response = await api.call(
            "describe_capacity_reservations", CapacityReservationIds=[offering.reservation_id]
        )
    except ProviderError as error:
        if not (get_error_code(error) or "").startswith("InvalidCapacityReservationId"):
            raise
        return create_result(False, str(error), "Correct reservation_id.")
    [item] = response["CapacityReservations"]
    if item.get("Interruptible"):
        detail = "it is interruptible, and the policy assumes that reserved capacity is never reclaimed"
        return create_result(False, detail, "Name another reservation.")
    is_block = item.get("ReservationType") == "capacity-block"
    if is_block != (offering.reservation_id in options.capacity_block_ids):
        detail = f"it is {'a' if is_block else 'no'} Capacity Block"
        return create_result(False, detail, "List exactly the Capacity Blocks in capacity_block_ids.")
    is_matching = (item["InstanceType"], item["AvailabilityZone"]) == (options.instance_type, offering.zone)
    return create_result(
        is_matching and item["State"] in ("active", "scheduled"),
        f"{item['State']}, with {item['AvailableInstanceCount']} free {item['InstanceType']} "
        f"in {item['AvailabilityZone']}",
        "Name an active reservation of this type and zone.",
    )
