"""The virtual machines, disks and network interfaces of one resource group."""

import base64
import time
import uuid
from dataclasses import dataclass, field
from datetime import UTC, datetime
from email.utils import formatdate

from tests.support.azure.account import COMPUTE_PATH, GROUP_ID, LOCATION

VMS_PATH = f"{COMPUTE_PATH}/virtualMachines"
DISKS_PATH = f"{COMPUTE_PATH}/disks"
INTERFACES_PATH = f"{GROUP_ID}/providers/Microsoft.Network/networkInterfaces"
INTERFACE_RESERVATION_S = 180
STALE_READ_S = 20


@dataclass
class Behavior:
    """The facts that Azure does not document. Each default is the simpler case."""

    has_stale_reads: bool = False
    """Reads omit a new machine for STALE_READ_S, and DELETE answers as if it did not exist."""
    leaves_resources: bool = False
    """A deleted machine's disk and interface remain, despite deleteOption."""
    suffixes_interface_names: bool = False
    refuses_in_reply: bool = False
    """The reply to PUT has the refusal, and the failed machine exists nevertheless."""
    removes_failed_machines: bool = False
    rejects_deletion_while_creating: bool = False
    lacks_preview_events: bool = False


@dataclass
class Vm:
    name: str
    body: dict
    created_at: float
    error: tuple[str, str] | None
    vm_id: str = field(default_factory=lambda: str(uuid.uuid4()))
    state: str = "Creating"
    power_state: str | None = None
    private_address: str = "127.0.0.1"
    events: list = field(default_factory=list)

    @property
    def id(self):
        return f"{VMS_PATH}/{self.name}"

    @property
    def custom_data(self):
        return base64.b64decode(self.body["properties"]["osProfile"]["customData"]).decode()

    def build_resource(self, has_instance_view=False):
        properties = {key: value for key, value in self.body["properties"].items() if key != "osProfile"}
        created_at = datetime.fromtimestamp(self.created_at, UTC).strftime("%Y-%m-%dT%H:%M:%S.%f0+00:00")
        properties |= {"vmId": self.vm_id, "provisioningState": self.state, "timeCreated": created_at}
        if has_instance_view:
            statuses = [{"code": f"ProvisioningState/{self.state.lower()}"}]
            if self.state == "Failed":
                statuses = [{"code": f"ProvisioningState/failed/{self.error[0]}", "message": self.error[1]}]
            statuses += [{"code": f"PowerState/{self.power_state}"}] if self.power_state else []
            properties["instanceView"] = {"statuses": statuses}
        return self.body | {"name": self.name, "id": self.id, "properties": properties}

    def add_event(self, event_type, notice_s, resource_name=None):
        not_before = formatdate(time.time() + notice_s, usegmt=True) if notice_s else ""
        resources = [resource_name or self.name]
        self.events.append({"EventType": event_type, "Resources": resources, "NotBefore": not_before})


class ResourceGroup:
    def __init__(self, behavior):
        self.behavior = behavior
        self.vms = {}
        self.resources = {}
        """The disks and interfaces by ID, each with its Vm."""
        self.create_error = None
        """The (code, message) with which new machines fail."""
        self.created_names = []
        self.on_boot = self.on_delete = lambda vm: None
        self.clock_offset_s = 0.0

    def get_time(self):
        return time.time() + self.clock_offset_s

    def is_visible(self, vm):
        return not self.behavior.has_stale_reads or self.get_time() - vm.created_at >= STALE_READ_S

    def create_vm(self, name, body):
        vm = self.vms[name] = Vm(name, body, self.get_time(), self.create_error)
        self.created_names.append(name)
        [interface] = body["properties"]["networkProfile"]["networkInterfaceConfigurations"]
        suffix = f"-{uuid.uuid4().hex[:8]}" if self.behavior.suffixes_interface_names else ""
        self.resources[f"{INTERFACES_PATH}/{interface['name']}{suffix}"] = vm
        self.resources[f"{DISKS_PATH}/{body['properties']['storageProfile']['osDisk']['name']}"] = vm
        return vm

    def complete_operations(self):
        for vm in list(self.vms.values()):
            self.complete_operation(vm)

    def complete_operation(self, vm):
        if self.vms.get(vm.name) is vm:
            if vm.state == "Deleting" or (vm.error and self.behavior.removes_failed_machines):
                self.remove_vm(vm)
            elif vm.state == "Creating" and vm.error:
                vm.state = "Failed"
            elif vm.state == "Creating":
                vm.state = "Succeeded"
                self.boot_vm(vm)

    def boot_vm(self, vm):
        """A machine whose creation has failed can also boot."""
        vm.power_state = "running"
        self.on_boot(vm)

    def remove_vm(self, vm):
        """End a deletion or an eviction."""
        del self.vms[vm.name]
        properties = vm.body["properties"]
        [interface] = properties["networkProfile"]["networkInterfaceConfigurations"]
        owners = {
            DISKS_PATH: properties["storageProfile"]["osDisk"],
            INTERFACES_PATH: interface["properties"],
        }
        for resource_id in [key for key, owner in self.resources.items() if owner is vm]:
            is_deleted = owners[resource_id.rpartition("/")[0]].get("deleteOption") == "Delete"
            if is_deleted and not self.behavior.leaves_resources:
                del self.resources[resource_id]
        self.on_delete(vm)

    def is_attached(self, resource_id):
        vm = self.resources[resource_id]
        return self.vms.get(vm.name) is vm

    def is_reserved(self, resource_id):
        vm = self.resources[resource_id]
        is_recent = self.get_time() - vm.created_at < INTERFACE_RESERVATION_S
        return resource_id.startswith(INTERFACES_PATH) and vm.error is not None and is_recent

    def describe_resource(self, resource_id):
        document = {"id": resource_id, "name": resource_id.rpartition("/")[2], "location": LOCATION}
        document["properties"], vm = {"provisioningState": "Succeeded"}, self.resources[resource_id]
        if self.is_attached(resource_id) and resource_id.startswith(DISKS_PATH):
            document["managedBy"] = vm.id
        elif self.is_attached(resource_id):
            document["properties"]["virtualMachine"] = {"id": vm.id}
        return document

    def list_resources(self):
        return [*(vm.id for vm in self.vms.values()), *self.resources]
