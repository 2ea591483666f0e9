"""Builds the body of instances.insert for a slot. No I/O."""

import json
import re
from typing import Any

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.slots import Offering
from spotmesh.providers.agent_unit import create_install_script
from spotmesh.providers.base import LaunchRequest
from spotmesh.providers.gce.api import SCOPE
from spotmesh.providers.gce.attributes import CAPACITY_TYPE_ATTRIBUTE, NOTICE_ATTRIBUTE, REGION_ATTRIBUTE
from spotmesh.providers.gce.options import EXTENDED_NOTICE_S, GceOptions
from spotmesh.providers.gce.secrets import get_path_prefix, list_secret_names
from spotmesh.providers.tags import SERVICE_TAG, create_offering_tags, create_tags

MAX_LABEL_LENGTH = 63


def get_instance_name(slot_id: str) -> str:
    """The boot disk has the same name."""
    return f"replica-{slot_id}"


def get_service_label(service_name: str) -> str:
    """Several services may have one label. The attributes have the exact name."""
    return re.sub(r"[^a-z0-9_-]", "-", service_name.lower())[:MAX_LABEL_LENGTH]


def create_accelerators(options: GceOptions, type_prefix: str = "") -> list[dict[str, Any]]:
    return [
        {"acceleratorType": f"{type_prefix}{name}", "acceleratorCount": count}
        for name, count in options.accelerators.items()
    ]


def create_insert_body(config: ServiceConfig, request: LaunchRequest, options: GceOptions) -> dict[str, Any]:
    offering, name = request.offering, get_instance_name(request.slot_id)
    zone_path, notice_s = f"zones/{offering.zone}", config.regions[offering.region].notice_s
    labels = {SERVICE_TAG: get_service_label(config.name)}
    attributes = {
        **create_tags(config.name, request.slot_id, request.revision),
        **create_offering_tags(offering),
        REGION_ATTRIBUTE: offering.region,
        CAPACITY_TYPE_ATTRIBUTE: offering.capacity_type,
    }
    disk: dict[str, Any] = {
        "diskName": name,
        "sourceImage": options.image,
        "labels": labels,
        "description": json.dumps(attributes),
    }
    attributes |= {
        NOTICE_ATTRIBUTE: str(notice_s),
        "startup-script": _create_startup_script(config, request, options),
    }
    if options.disk_size_gb:
        disk["diskSizeGb"] = str(options.disk_size_gb)
    if options.disk_type:
        disk["diskType"] = f"{zone_path}/diskTypes/{options.disk_type}"
    body = {
        "name": name,
        "machineType": f"{zone_path}/machineTypes/{options.machine_type}",
        "guestAccelerators": create_accelerators(options, f"{zone_path}/acceleratorTypes/"),
        "labels": labels,
        "metadata": {"items": [{"key": key, "value": value} for key, value in attributes.items()]},
        "disks": [{"boot": True, "autoDelete": True, "initializeParams": disk}],
        "networkInterfaces": [{"subnetwork": options.subnetwork}],
        "serviceAccounts": [{"email": options.service_account, "scopes": [SCOPE]}],
        "reservationAffinity": _create_reservation_affinity(offering),
        "scheduling": _create_scheduling(offering, options, notice_s),
    }
    return body | ({"tags": {"items": list(options.network_tags)}} if options.network_tags else {})


def _create_startup_script(config: ServiceConfig, request: LaunchRequest, options: GceOptions) -> str:
    arguments = {
        "region": request.offering.region,
        "metadata-address": options.metadata_address,
        "secret-url-prefix": f"{options.get_api_url('secretmanager')}/v1/{get_path_prefix(options)}",
        "secrets": ",".join(list_secret_names(config)),
    }
    module = "spotmesh.providers.gce.bootstrap"
    return create_install_script(options, module, arguments, request.slot_credential)


def _create_reservation_affinity(offering: Offering) -> dict[str, Any]:
    """By default an instance would take any open reservation of the project."""
    if not offering.reservation_id:
        return {"consumeReservationType": "NO_RESERVATION"}
    return {
        "consumeReservationType": "SPECIFIC_RESERVATION",
        "key": "compute.googleapis.com/reservation-name",
        "values": [offering.reservation_id],
    }


def _create_scheduling(offering: Offering, options: GceOptions, notice_s: float) -> dict[str, Any]:
    """A stopped instance never restarts, because its slot is closed by then."""
    scheduling: dict[str, Any] = {"automaticRestart": False, "onHostMaintenance": "TERMINATE"}
    if offering.capacity_type == "spot":
        scheduling |= {"provisioningModel": "SPOT", "instanceTerminationAction": "DELETE"}
        if notice_s == EXTENDED_NOTICE_S:
            scheduling["preemptionNoticeDuration"] = {"seconds": str(EXTENDED_NOTICE_S)}
    elif offering.reservation_id in options.bound_reservation_ids:
        scheduling |= {"provisioningModel": "RESERVATION_BOUND", "instanceTerminationAction": "DELETE"}
    return scheduling
