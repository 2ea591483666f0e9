"""The fields of Compute Engine's instances and operations that the provider reads. No I/O."""

from datetime import datetime
from typing import Generic, TypeVar

import msgspec

from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.base import LaunchRefusedError, Machine, RequestDeniedError
from spotmesh.providers.gce.errors import convert_operation_error, find_capacity_error

STARTING_STATUSES = ("PENDING", "PROVISIONING", "STAGING")
STOPPED_STATUSES = ("STOPPED", "SUSPENDED", "TERMINATED")
"""TERMINATED means stopped, not deleted. An instance that is still stopping may be draining its streams."""
REMOVAL_OPERATION_TYPES = ("compute.instances.preempted", "delete")

Item = TypeVar("Item")


class Resource(msgspec.Struct, frozen=True, rename="camel"):
    pass


class ResourcePage(Resource, Generic[Item], frozen=True):
    items: list[Item] = []
    next_page_token: str | None = None


class _Attribute(Resource, frozen=True):
    key: str
    value: str = ""


class _Metadata(Resource, frozen=True):
    items: tuple[_Attribute, ...] = ()


class Instance(Resource, frozen=True):
    id: str
    name: str
    status: str
    creation_timestamp: datetime
    metadata: _Metadata = _Metadata()

    def get_attributes(self) -> dict[str, str]:
        return {item.key: item.value for item in self.metadata.items}


class Disk(Resource, frozen=True):
    name: str
    status: str
    users: tuple[str, ...] = ()
    description: str = ""

    def get_attributes(self) -> dict[str, str]:
        """Return those of the instance that it was created for. A disk has no metadata."""
        try:
            return msgspec.json.decode(self.description, type=dict[str, str])
        except msgspec.DecodeError:
            return {}


class _Cause(Resource, frozen=True):
    code: str = ""
    message: str = ""


class _Failure(Resource, frozen=True):
    errors: tuple[_Cause, ...] = ()


class Operation(Resource, frozen=True):
    operation_type: str
    status: str
    insert_time: datetime
    name: str = ""
    target_id: str = ""
    http_error_status_code: int = 0
    error: _Failure = _Failure()

    def get_refusal(self) -> LaunchRefusedError | RequestDeniedError | None:
        if self.operation_type != "insert" or self.status != "DONE" or not self.error.errors:
            return None
        return convert_operation_error(self.error.errors[0].code, self.error.errors[0].message)

    def explains_absence(self) -> bool:
        """Whether an instance that is not found cannot appear later. After an internal error it may."""
        if self.status != "DONE":
            return False
        if self.operation_type in REMOVAL_OPERATION_TYPES:
            return not self.error.errors
        return self.get_refusal() is not None and (
            400 <= self.http_error_status_code < 500
            or any(find_capacity_error(item.code, item.message) for item in self.error.errors)
        )


def convert_instance(identity: MachineIdentity, instance: Instance, insert: Operation | None) -> Machine:
    """A refused instance passes through the stopping states, so only its insert tells it from a reclaim."""
    launched_at = instance.creation_timestamp.timestamp()
    if insert is not None and (refusal := insert.get_refusal()):
        return Machine(identity, launched_at, is_stopped=True, refusal=refusal)
    if instance.status in STARTING_STATUSES or (insert is not None and insert.status != "DONE"):
        return Machine(identity, launched_at, is_provisioning=True)
    return Machine(identity, launched_at, is_stopped=instance.status in STOPPED_STATUSES)
