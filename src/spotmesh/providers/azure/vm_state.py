"""The Machine that Azure's description of a virtual machine stands for. No I/O."""

from datetime import datetime

import msgspec

from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.azure.errors import get_error_type
from spotmesh.providers.azure.identity import create_vm_identity
from spotmesh.providers.base import LaunchRefusedError, Machine, RequestDeniedError

STOPPED_CODES = {f"PowerState/{state}" for state in ("stopping", "stopped", "deallocating", "deallocated")}
FAILURE_PREFIX = "ProvisioningState/failed"
GUEST_FAILURE_PREFIXES = ("OSProvisioning", "VMExtension", "VMStartTimedOut")
"""Only these errors occur after the image has run, and so count against the revision."""


class Status(msgspec.Struct):
    code: str = ""
    message: str = ""


class InstanceView(msgspec.Struct):
    statuses: list[Status] = []


class VmProperties(msgspec.Struct, rename="camel"):
    vm_id: str = ""
    provisioning_state: str = ""
    priority: str = ""
    time_created: datetime | None = None
    instance_view: InstanceView | None = None
    """Only a request for one machine returns it."""


class Vm(msgspec.Struct):
    name: str
    location: str
    properties: VmProperties
    zones: list[str] = []
    tags: dict[str, str] | None = None

    @property
    def has_failed(self) -> bool:
        """Its last operation failed, which need not be its creation."""
        return self.properties.provisioning_state in ("Failed", "Canceled")

    def get_identity(self, region: str) -> MachineIdentity:
        properties, zone = self.properties, next(iter(self.zones), "")
        return create_vm_identity(
            region, self.name, properties.vm_id, zone, properties.priority, self.tags or {}
        )


def create_machine(region: str, vm: Vm) -> Machine:
    """A machine that has failed counts as provisioning until its instance view tells the cause."""
    properties = vm.properties
    statuses = properties.instance_view.statuses if properties.instance_view else []
    codes = {status.code for status in statuses}
    refusal: LaunchRefusedError | RequestDeniedError | None = None
    failure = None
    for status in statuses:
        if status.code.startswith(FAILURE_PREFIX):
            code = status.code.removeprefix(FAILURE_PREFIX).lstrip("/")
            error = get_error_type(code, status.message)(f"{code or 'Failed'}: {status.message}")
            if isinstance(error, LaunchRefusedError | RequestDeniedError):
                refusal = error
            elif "PowerState/running" in codes:
                continue  # It may serve, as after the failure of an extension that a policy added.
            elif code.startswith(GUEST_FAILURE_PREFIXES):
                failure = str(error)
            else:
                refusal = LaunchRefusedError(str(error))
    is_creating = properties.provisioning_state == "Creating"
    # A new machine is `stopped` between its allocation and its first start.
    has_stopped = bool(codes & STOPPED_CODES) and not is_creating
    is_stopped = bool(refusal or failure or has_stopped or properties.provisioning_state == "Deleting")
    is_undecided = is_creating or (vm.has_failed and not statuses)
    return Machine(
        vm.get_identity(region),
        properties.time_created.timestamp() if properties.time_created else 0.0,
        failure=failure,
        is_provisioning=is_undecided and not is_stopped,
        is_stopped=is_stopped,
        refusal=refusal,
        may_be_stopped=not (statuses or is_undecided or is_stopped),
    )
