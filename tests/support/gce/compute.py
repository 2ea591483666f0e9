"""Instances, disks and operations. The schema is Google's, and the behavior is assumed."""

import itertools
import math
import re
import uuid
from dataclasses import dataclass, field
from datetime import UTC, datetime

LABEL_PATTERN = "[a-z0-9_-]{0,63}"
STOCKOUT = (503, "ZONE_RESOURCE_POOL_EXHAUSTED_WITH_DETAILS")


@dataclass(frozen=True)
class Assumptions:
    """What Google does not document. The defaults are the convenient answers."""

    read_delay_s: float = 0.0
    """Reads omit a new instance, disk or operation for this long."""
    hides_provisioning_instances: bool = False
    omits_early_target_id: bool = False
    """An insert names its instance's ID only when it is done."""
    forgets_request_ids: bool = False
    stops_failing_instances: bool = False
    """An instance is TERMINATED while its insert is failing."""
    keeps_failed_instances: bool = False
    keeps_disks: bool = False
    """A failed insert or a deletion leaves the boot disk."""
    refuses_early_deletion: bool = False
    """An instance cannot be deleted until its insert is done."""
    omits_preemption_operations: bool = False
    deletes_on_power_off: bool = False
    has_empty_pages: bool = False
    """The first page of a filtered listing is empty."""


SWITCHED_ASSUMPTIONS = {
    name: Assumptions(**{name: 10.0 if name == "read_delay_s" else True}) for name in vars(Assumptions())
}
ALL_SWITCHED = Assumptions(**{name: vars(item)[name] for name, item in SWITCHED_ASSUMPTIONS.items()})
ASSUMPTIONS = {"default": Assumptions(), **SWITCHED_ASSUMPTIONS, "all": ALL_SWITCHED}


class FakeApiError(Exception):
    def __init__(self, status, reason, message="injected"):
        self.status = status
        self.document = {"error": {"code": status, "message": message, "errors": [{"reason": reason}]}}


@dataclass(eq=False)
class Instance:
    zone: str
    id: str
    body: dict
    created_at: float
    status: str = "PROVISIONING"
    visible_at: float = math.inf
    is_inserting: bool = True
    metadata_items: dict = field(default_factory=lambda: {"preempted": "FALSE", "maintenance-event": "NONE"})

    @property
    def key(self):
        return self.zone, self.body["name"]

    @property
    def attributes(self):
        return {item["key"]: item["value"] for item in self.body["metadata"]["items"]}

    def build_resource(self):
        return self.body | {
            "id": self.id,
            "status": self.status,
            "creationTimestamp": format_time(self.created_at),
        }


def format_time(unix_time):
    return datetime.fromtimestamp(unix_time, UTC).isoformat()


def _filter_by_label(resources, filter_text):
    if not filter_text:
        return resources
    key, value = re.fullmatch(r'labels\.([a-z-]+) = "(.*)"', filter_text).groups()
    return [item for item in resources if item["labels"].get(key) == value]


class ComputeFake:
    def __init__(self, get_time, schedule, assumptions):
        self.assumptions = assumptions
        self.instances = {}
        """By zone and name, as are disks."""
        self.disks = {}
        self.operations = []
        self.inserted_instances = []
        self.provisioning_s = self.deletion_s = self.refusal_delay_s = 0.05
        self.get_insert_error = lambda instance: None
        """Returns the (status, code) with which the instance's insert will fail."""
        self.late_boot_s = None
        """An instance appears and boots this long after its insert failed with INTERNAL_ERROR."""
        self.on_insert = self.on_boot = self.on_power_off = lambda instance: None
        self._get_time = get_time
        self._schedule = schedule
        self._identifiers = map(str, itertools.count(10**18))

    def list_resources(self):
        return [("instance", *key) for key in self.instances] + [("disk", *key) for key in self.disks]

    def preempt_instance(self, instance, notice_s):
        instance.metadata_items["preempted"] = "TRUE"
        instance.status = "STOPPING"
        if not self.assumptions.omits_preemption_operations:
            self._create_operation("compute.instances.preempted", instance)["status"] = "DONE"
        is_deleted = instance.body["scheduling"].get("instanceTerminationAction") == "DELETE"
        self._schedule(notice_s, self._remove_instance if is_deleted else self.power_off, instance)

    def power_off(self, instance):
        instance.status = "TERMINATED"
        self.on_power_off(instance)
        if self.assumptions.deletes_on_power_off:
            self._remove_instance(instance)

    def insert_instance(self, zone, body, request_id):
        assert uuid.UUID(request_id).int
        for operation in self.operations:
            if operation.get("clientOperationId") == request_id and not self.assumptions.forgets_request_ids:
                return operation
        if not all(re.fullmatch(LABEL_PATTERN, text) for item in body["labels"].items() for text in item):
            raise FakeApiError(400, "invalid", f"labels {body['labels']}")
        instance = Instance(zone, next(self._identifiers), body, self._get_time())
        if instance.key in self.instances:
            raise FakeApiError(409, "alreadyExists")
        instance.visible_at = instance.created_at + self.assumptions.read_delay_s
        self.instances[instance.key] = instance
        [disk] = body["disks"]
        self.disks[zone, disk["initializeParams"]["diskName"]] = instance
        self.inserted_instances.append(instance)
        self.on_insert(instance)
        operation = self._create_operation("insert", instance) | {"clientOperationId": request_id}
        self.operations[-1] = operation
        if self.assumptions.omits_early_target_id:
            del operation["targetId"]
        error = self.get_insert_error(instance)
        if error and self.assumptions.stops_failing_instances:
            instance.status = "TERMINATED"
        delay_s = self.refusal_delay_s if error else self.provisioning_s
        self._schedule(delay_s, self._finish_insert, instance, operation, error)
        return operation

    def delete_instance(self, zone, name):
        instance = self.get_instance(zone, name)
        if instance.is_inserting and self.assumptions.refuses_early_deletion:
            raise FakeApiError(400, "resourceNotReady")
        instance.status = "STOPPING"
        operation = self._create_operation("delete", instance)
        self._schedule(self.deletion_s, self._remove_instance, instance)
        self._schedule(2 * self.deletion_s, operation.update, {"status": "DONE"})
        return operation

    def get_instance(self, zone, name):
        if not self._is_visible(instance := self.instances.get((zone, name))):
            raise FakeApiError(404, "notFound", f"instance {name}")
        return instance

    def list_instances(self, zone, filter_text):
        instances = [item for item in self.instances.values() if item.zone == zone and self._is_visible(item)]
        return _filter_by_label([item.build_resource() for item in instances], filter_text)

    def list_disks(self, zone, filter_text):
        now = self._get_time()
        keys = [key for key, owner in self.disks.items() if key[0] == zone and owner.visible_at <= now]
        return _filter_by_label([self.get_disk(*key) for key in keys], filter_text)

    def get_disk(self, zone, name):
        if (zone, name) not in self.disks or self.disks[zone, name].visible_at > self._get_time():
            raise FakeApiError(404, "notFound", f"disk {name}")
        owner = self.disks[zone, name]
        parameters = owner.body["disks"][0]["initializeParams"]
        is_attached = owner.key in self.instances and not owner.is_inserting
        return {
            "name": name,
            "status": "READY",
            "users": [f"instances/{name}"] if is_attached else [],
            "labels": parameters["labels"],
            "description": parameters["description"],
        }

    def delete_disk(self, zone, name):
        self.get_disk(zone, name)
        if (zone, name) in self.instances:
            raise FakeApiError(400, "resourceInUseByAnotherResource")
        self._schedule(self.deletion_s, self.disks.pop, (zone, name), None)
        return {"operationType": "delete", "status": "RUNNING"}

    def get_operation(self, zone, name):
        for item in self.list_operations(zone, 'targetLink eq ".*"'):
            if item["name"] == name:
                return item
        raise FakeApiError(404, "notFound", f"operation {name}")

    def list_operations(self, zone, filter_text):
        pattern = re.fullmatch(r'targetLink eq "(.*)"', filter_text)[1]
        latest_time = format_time(self._get_time() - self.assumptions.read_delay_s)
        return [
            item
            for item in self.operations
            if item["zone"] == zone
            and re.fullmatch(pattern, item["targetLink"])
            and item["insertTime"] <= latest_time
        ]

    def _is_visible(self, instance):
        if instance is None or (instance.is_inserting and self.assumptions.hides_provisioning_instances):
            return False
        return instance.visible_at <= self._get_time()

    def _create_operation(self, operation_type, instance):
        zone, name = instance.key
        self.operations.append(
            {
                "name": f"operation-{len(self.operations)}",
                "operationType": operation_type,
                "status": "RUNNING",
                "zone": zone,
                "targetId": instance.id,
                "targetLink": f"https://www.googleapis.com/compute/v1/projects/p/zones/{zone}/instances/{name}",
                "insertTime": format_time(self._get_time()),
            }
        )
        return self.operations[-1]

    def _finish_insert(self, instance, operation, error):
        operation |= {"status": "DONE", "targetId": instance.id}
        instance.is_inserting = False
        if error is None:
            self._boot_instance(instance)
            return
        status, code = error
        operation |= {"httpErrorStatusCode": status, "error": {"errors": [{"code": code, "message": "late"}]}}
        if code == "INTERNAL_ERROR" and self.late_boot_s is not None:
            instance.status, instance.visible_at = "PROVISIONING", self._get_time() + self.late_boot_s
            self._schedule(self.late_boot_s, self._boot_instance, instance)
        elif self.assumptions.keeps_failed_instances:
            instance.status = "TERMINATED"
        else:
            self._remove_instance(instance)

    def _boot_instance(self, instance):
        if instance.status == "PROVISIONING":
            instance.status = "RUNNING"
            self.on_boot(instance)

    def _remove_instance(self, instance):
        if self.instances.get(instance.key) is instance:
            del self.instances[instance.key]
            instance.status = "TERMINATED"
            self.on_power_off(instance)
            if instance.body["disks"][0].get("autoDelete") and not self.assumptions.keeps_disks:
                del self.disks[instance.key]
