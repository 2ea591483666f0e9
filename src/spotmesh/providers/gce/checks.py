"""`spotmesh validate --cloud` for one Compute Engine region. Inserts have no dry run, so it only reads."""

from collections.abc import Mapping, Sequence
from typing import Any

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import ProviderError
from spotmesh.providers.checks import CheckResult, create_result, run_check
from spotmesh.providers.gce.api import GoogleApi
from spotmesh.providers.gce.options import GceOptions, get_reservation_path
from spotmesh.providers.gce.secrets import get_path_prefix, get_version_path, list_secret_names

PROJECT_PERMISSIONS = (
    "compute.advice.capacityHistory",
    "compute.disks.create",
    "compute.disks.delete",
    "compute.disks.get",
    "compute.disks.list",
    "compute.disks.setLabels",
    "compute.instances.create",
    "compute.instances.delete",
    "compute.instances.get",
    "compute.instances.list",
    "compute.instances.setLabels",
    "compute.instances.setMetadata",
    "compute.instances.setServiceAccount",
    "compute.instances.setTags",
    "compute.zoneOperations.get",
    "compute.zoneOperations.list",
)
QUOTA_METRICS = {
    "nvidia-a100-80gb": "NVIDIA_A100_80GB_GPUS",
    "nvidia-h100-80gb": "NVIDIA_H100_GPUS",
    "nvidia-l4": "NVIDIA_L4_GPUS",
    "nvidia-tesla-a100": "NVIDIA_A100_GPUS",
    "nvidia-tesla-t4": "NVIDIA_T4_GPUS",
    "nvidia-tesla-v100": "NVIDIA_V100_GPUS",
}
"""By accelerator type. The API shows no quota of newer GPUs."""
QUOTA_REMEDY = "Request an increase under IAM & Admin, Quotas. GPUS_ALL_REGIONS applies too."


async def check_region(
    api: GoogleApi,
    config: ServiceConfig,
    region: str,
    options_by_type: Mapping[str, GceOptions],
    offerings: Sequence[Offering],
) -> list[CheckResult]:
    shared = next(iter(options_by_type.values()))
    project_path = f"projects/{shared.project}"
    try:
        path = f"{project_path}/zones/{config.regions[region].zones[0]}/instances"
        await api.call("GET", path, dict, query={"maxResults": 1})
    except ProviderError as error:
        remedy = (
            "Provide Application Default Credentials with compute.instances.list, "
            "and enable compute.googleapis.com in the project."
        )
        return [CheckResult("failed", "credentials", str(error), remedy)]
    results = [CheckResult("ok", "credentials")]
    account_path = f"projects/-/serviceAccounts/{shared.service_account}"
    for subject, api_name, path, permissions in (
        ("the project", "cloudresourcemanager", project_path, PROJECT_PERMISSIONS),
        ("service_account", "iam", account_path, ["iam.serviceAccounts.actAs"]),
        ("subnetwork", "compute", shared.subnetwork, ["compute.subnetworks.use"]),
    ):
        requirement = "compute.subnetworks.list" if api_name == "compute" else f"the API {api_name}"
        check = _check_permissions(api, api_name, path, permissions)
        results.append(await run_check(f"permissions on {subject}", requirement, check))
    results.append(await run_check("subnetwork", "compute.subnetworks.get", _check_subnetwork(api, shared)))
    secrets_check = _check_secrets(api, shared, list_secret_names(config))
    results.append(await run_check("secrets", "secretmanager.versions.get", secrets_check))
    for machine_type, options in options_by_type.items():
        if own_offerings := [item for item in offerings if item.machine_type == machine_type]:
            results += await _check_machine_type(api, options, own_offerings)
    return results


async def _check_machine_type(
    api: GoogleApi, options: GceOptions, offerings: Sequence[Offering]
) -> list[CheckResult]:
    name, zones = options.machine_type, sorted({item.zone for item in offerings})
    type_permissions = "compute.machineTypes.get and compute.acceleratorTypes.get"
    results = [
        await run_check(f"image of {name}", "compute.images.get and .list", _check_image(api, options)),
        await run_check(f"zones of {name}", type_permissions, _check_zones(api, options, zones)),
    ]
    for offering in {item.capacity_type: item for item in offerings if not item.reservation_id}.values():
        subject = f"{offering.capacity_type} quota of {name}"
        permissions = "compute.regions.get and compute.machineTypes.get"
        results.append(await run_check(subject, permissions, _check_quota(api, options, offering)))
    for offering in offerings:
        if offering.reservation_id:
            subject, check = (
                f"reservation {offering.reservation_id}",
                _check_reservation(api, options, offering),
            )
            results.append(await run_check(subject, "compute.reservations.get", check))
    return results


async def _check_permissions(
    api: GoogleApi, api_name: str, path: str, permissions: Sequence[str]
) -> CheckResult:
    path += f"{'/' if api_name == 'compute' else ':'}testIamPermissions"
    reply = await api.call("POST", path, dict, api_name=api_name, body={"permissions": permissions})
    missing = [name for name in permissions if name not in reply.get("permissions", ())]
    detail = f"lacks {', '.join(missing)}" if missing else ""
    return create_result(not missing, detail, "Grant them as docs/how-to/gce.md shows.")


async def _check_subnetwork(api: GoogleApi, options: GceOptions) -> CheckResult:
    subnetwork = await api.find_resource(options.subnetwork, dict)
    if subnetwork is None:
        return create_result(False, f"{options.subnetwork} does not exist", "Create it, or correct the path.")
    has_access = subnetwork.get("privateIpGoogleAccess", False)
    detail = "" if has_access else "its instances have no route to Secret Manager"
    return create_result(has_access, detail, "Enable Private Google Access on it.")


async def _check_secrets(api: GoogleApi, options: GceOptions, names: Sequence[str]) -> CheckResult:
    missing_paths = []
    for name in names:
        path = get_version_path(get_path_prefix(options), name)
        version = await api.find_resource(path, dict, "secretmanager")
        if version is None or version["state"] != "ENABLED":
            missing_paths.append(path.split("/")[3])
    detail = f"no enabled latest version of {', '.join(missing_paths)}" if missing_paths else ""
    return create_result(not missing_paths, detail, "Store them as docs/how-to/gce.md shows under Secrets.")


async def _check_image(api: GoogleApi, options: GceOptions) -> CheckResult:
    image = await api.find_resource(options.image, dict)
    if image is None or image["status"] != "READY":
        detail = f"{options.image} {'does not exist' if image is None else 'is ' + image['status']}"
        return create_result(False, detail, "Create the image, or correct its path.")
    size_gb = int(image.get("diskSizeGb", 0))
    if (options.disk_size_gb or size_gb) < size_gb:
        return create_result(False, f"it needs {size_gb} GB", "Raise disk_size_gb, or remove it.")
    path = f"{options.image.partition('/images/')[0]}/images/{image['name']}"
    return await _check_permissions(api, "compute", path, ("compute.images.useReadOnly",))


async def _check_zones(api: GoogleApi, options: GceOptions, zones: Sequence[str]) -> CheckResult:
    paths = [f"machineTypes/{options.machine_type}", *(f"acceleratorTypes/{x}" for x in options.accelerators)]
    missing = [
        f"{zone} has no {path.partition('/')[2]}"
        for zone in zones
        for path in paths
        if await api.find_resource(f"projects/{options.project}/zones/{zone}/{path}", dict) is None
    ]
    remedy = "Remove those zones from the region or the machine type."
    return create_result(not missing, ", ".join(missing), remedy)


async def _count_gpus(api: GoogleApi, options: GceOptions, zone: str) -> dict[str, int]:
    path = f"projects/{options.project}/zones/{zone}/machineTypes/{options.machine_type}"
    machine_type: dict[str, Any] = await api.find_resource(path, dict) or {}
    included_gpus = machine_type.get("accelerators", ())
    return {
        x["guestAcceleratorType"]: x["guestAcceleratorCount"] for x in included_gpus
    } | options.accelerators


async def _check_quota(api: GoogleApi, options: GceOptions, offering: Offering) -> CheckResult:
    gpu_counts = await _count_gpus(api, options, offering.zone)
    region = await api.call("GET", f"projects/{options.project}/regions/{options.gce_region}", dict)
    limits = {item["metric"]: item["limit"] for item in region.get("quotas", ())}
    for gpu_type, gpu_count in gpu_counts.items():
        metric = QUOTA_METRICS.get(gpu_type, "")
        # Spot instances use the standard quota in a project that has no preemptible one.
        spot_metric = f"PREEMPTIBLE_{metric}"
        if offering.capacity_type == "spot" and spot_metric in limits:
            metric = spot_metric if limits[spot_metric] or not limits.get(metric) else metric
        if metric in limits:
            instance_count = int(limits[metric] // gpu_count)
            return create_result(
                instance_count > 0, f"{metric} allows {instance_count} instances", QUOTA_REMEDY
            )
    return CheckResult(
        "skipped", "", "the API shows no quota of this type's GPUs", "See IAM & Admin, Quotas."
    )


async def _check_reservation(api: GoogleApi, options: GceOptions, offering: Offering) -> CheckResult:
    remedy = "Name a ready reservation of this type and zone, created with --require-specific-reservation."
    path = get_reservation_path(options.project, offering.zone, offering.reservation_id)
    reservation = await api.find_resource(path, dict)
    if reservation is None:
        return create_result(False, f"{path} does not exist", remedy)
    details = reservation.get("specificReservation", {})
    machine_type = details.get("instanceProperties", {}).get("machineType")
    free_count = int(details.get("count", 0)) - int(details.get("inUseCount", 0))
    is_specific = reservation.get("specificReservationRequired", False)
    affinity = "specific" if is_specific else "open"
    return create_result(
        is_specific and (reservation["status"], machine_type) == ("READY", options.machine_type),
        f"{reservation['status']}, {affinity}, with {free_count} free {machine_type}",
        remedy,
    )
