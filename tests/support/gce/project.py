"""One project's APIs: validates each call, checks its permission, and executes it."""

import base64
import json
import re

from tests.support.gce.compute import ASSUMPTIONS, ComputeFake, FakeApiError, format_time
from tests.support.gce.schema import SchemaError, validate_call, validate_value

PROJECT = "test-project"
GCE_REGION = "us-central1"
ZONE, OTHER_ZONE = f"{GCE_REGION}-a", f"{GCE_REGION}-b"
OPTIONS = {
    "project": PROJECT,
    "machine_type": "g2-standard-8",
    "image": f"projects/{PROJECT}/global/images/family/replica",
    "subnetwork": f"projects/{PROJECT}/regions/{GCE_REGION}/subnetworks/replicas",
    "service_account": f"replica@{PROJECT}.iam.gserviceaccount.com",
    "secret_prefix": "chat",
    "endpoint_url": "http://127.0.0.1:1/{api}",
    "metadata_address": "127.0.0.1:1",
    "timeout_s": 60,
}
"""Every address is a closed loopback port, so that no test can reach Google."""
PERMISSION_NAMES = {
    "compute.instances.insert": "compute.instances.create",
    "compute.images.testIamPermissions": "compute.images.list",
    "compute.subnetworks.testIamPermissions": "compute.subnetworks.list",
    "compute.images.getFromFamily": "compute.images.get",
    "secretmanager.projects.secrets.versions.get": "secretmanager.versions.get",
}
"""By method, where the names differ."""


def _create_catalog():
    def create_type(gpu_type, count):
        return {"accelerators": [{"guestAcceleratorType": gpu_type, "guestAcceleratorCount": count}]}

    limits = {"NVIDIA_L4_GPUS": 8, "PREEMPTIBLE_NVIDIA_L4_GPUS": 16, "NVIDIA_T4_GPUS": 4}
    reserved = {"count": "4", "inUseCount": "1", "instanceProperties": {"machineType": "g2-standard-8"}}
    catalog = {
        "global/images/family/replica": {"name": "replica-1", "status": "READY", "diskSizeGb": "100"},
        f"regions/{GCE_REGION}": {"quotas": [{"metric": name, "limit": x} for name, x in limits.items()]},
        f"regions/{GCE_REGION}/subnetworks/replicas": {"privateIpGoogleAccess": True},
        f"zones/{ZONE}/reservations/owned": {
            "status": "READY",
            "specificReservationRequired": True,
            "specificReservation": reserved,
        },
    }
    for zone in (ZONE, OTHER_ZONE):
        catalog[f"zones/{zone}/machineTypes/g2-standard-8"] = create_type("nvidia-l4", 1)
        catalog[f"zones/{zone}/machineTypes/n1-standard-8"] = {}
        catalog[f"zones/{zone}/acceleratorTypes/nvidia-tesla-t4"] = {}
    return catalog


class ProjectFake:
    def __init__(self, get_time, schedule, assumptions=ASSUMPTIONS["default"]):
        self.compute = ComputeFake(get_time, schedule, assumptions)
        self.catalog = _create_catalog()
        """The resources that are only read, by their path in the project."""
        self.secrets = {}
        self.price_records = {}
        """By machine type, pairs of a start time and a Money."""
        self.is_allowed = lambda permission: True
        self.get_error = lambda method_id, parameters: None
        """Returns the (status, reason) with which a call fails before it has an effect."""
        self.method_ids = []
        self.schema_errors = []

    def handle_call(self, api_name, http_method, path, query, body):
        """Return the status and the encoded reply."""
        try:
            method, parameters = validate_call(api_name, http_method, path, query, body)
            self.method_ids.append(method_id := method["id"])
            if error := self.get_error(method_id, parameters):
                raise FakeApiError(*error)
            permission = PERMISSION_NAMES.get(method_id, method_id)
            if not (permission.endswith("testIamPermissions") or self.is_allowed(permission)):
                raise FakeApiError(403, "forbidden", f"Required '{permission}' permission")
            reply = self._execute_method(method_id, path, parameters | query, body)
            validate_value(api_name, reply, method["response"], "reply")
        except SchemaError as error:
            self.schema_errors.append(error)
            raise
        except FakeApiError as error:
            return error.status, json.dumps(error.document).encode()
        return 200, json.dumps(reply).encode()

    def _execute_method(self, method_id, path, parameters, body):
        compute, zone = self.compute, parameters.get("zone")
        match method_id.split(".")[-2:]:
            case "instances", "insert":
                return compute.insert_instance(zone, body, parameters["requestId"])
            case "instances", "delete":
                return compute.delete_instance(zone, parameters["instance"])
            case "instances", "get":
                return compute.get_instance(zone, parameters["instance"]).build_resource()
            case "instances", "list":
                return self._create_page(compute.list_instances(zone, parameters.get("filter")), parameters)
            case "zoneOperations", "list":
                return self._create_page(compute.list_operations(zone, parameters["filter"]), parameters)
            case "zoneOperations", "get":
                return compute.get_operation(zone, parameters["operation"])
            case "disks", "list":
                return self._create_page(compute.list_disks(zone, parameters["filter"]), parameters)
            case "disks", "get":
                return compute.get_disk(zone, parameters["disk"])
            case "disks", "delete":
                return compute.delete_disk(zone, parameters["disk"])
            case _, "testIamPermissions":
                names = list(filter(self.is_allowed, body["permissions"]))
                return {"permissions": names} if names else {}
            case "advice", "capacityHistory":
                if (records := self.price_records.get(body["instanceProperties"]["machineType"])) is None:
                    raise FakeApiError(400, "invalid", "the machine type is not supported")
                history = [{"interval": {"startTime": format_time(at)}, "listPrice": x} for at, x in records]
                return {"priceHistory": history}
            case "versions", verb if parameters["secretsId"] in self.secrets:
                data = base64.b64encode(self.secrets[parameters["secretsId"]].encode()).decode()
                return {"payload": {"data": data}} if verb == "access" else {"state": "ENABLED"}
        if (resource := self.catalog.get(path.removeprefix(f"compute/v1/projects/{PROJECT}/"))) is None:
            raise FakeApiError(404, "notFound", path)
        return resource

    def _create_page(self, items, parameters):
        if self.compute.assumptions.has_empty_pages and "pageToken" not in parameters:
            return {"nextPageToken": "0"}
        start = int(parameters.get("pageToken", 0))
        end = start + int(parameters.get("maxResults", 500))
        page_items = items[start:end]
        if fields := parameters.get("fields"):
            names = re.fullmatch(r"items\((.*)\),nextPageToken", fields)[1].split(",")
            page_items = [{name: item[name] for name in names} for item in page_items]
        page = {"items": page_items} if page_items else {}
        return page | ({"nextPageToken": str(end)} if end < len(items) else {})
