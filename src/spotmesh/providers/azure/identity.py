"""The names of a slot's resources, and its machine's identity, on which controllers and agents agree."""

import hashlib
from collections.abc import Mapping

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.azure.options import REGIONAL_ZONE
from spotmesh.providers.tags import create_identity


def create_name_prefix(service_name: str, location: str) -> str:
    """A slot ID completes the name, of at most 64 characters. Disks and interfaces may have no tags."""
    return f"sm-{hashlib.sha256(f'{service_name}/{location}'.encode()).hexdigest()[:8]}-"


def derive_host_name(vm_name: str) -> str:
    """The network's DNS shows every host name to all machines, so it must not reveal vm_name.

    The replicas' shared identity may delete any machine whose name it knows, but may list none.
    """
    return f"sm-{hashlib.sha256(vm_name.encode()).hexdigest()[:24]}"


def format_disk_name(vm_name: str) -> str:
    return f"{vm_name}-os"


def split_machine_id(machine_id: str) -> tuple[str, str]:
    """Return the name and the vmId, which is empty for resources that have outlived their machine."""
    name, _, vm_id = machine_id.partition("/")
    return name, vm_id


def create_vm_identity(
    region: str, name: str, vm_id: str, zone: str, priority: str, tags: Mapping[str, str]
) -> MachineIdentity:
    offering = Offering(region, zone or REGIONAL_ZONE, "spot" if priority == "Spot" else "on-demand")
    return create_identity(f"{name}/{vm_id.lower()}", offering, tags)
