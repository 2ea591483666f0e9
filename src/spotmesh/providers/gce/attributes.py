"""An instance's identity, as both the API and the instance's metadata server show it.

Labels allow neither capitals nor dots, and a guest cannot read them. So the tags are metadata attributes.
"""

from collections.abc import Mapping

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import CapacityType, Offering
from spotmesh.providers.tags import create_identity

REGION_ATTRIBUTE = "spotmesh-region"
CAPACITY_TYPE_ATTRIBUTE = "spotmesh-capacity-type"
NOTICE_ATTRIBUTE = "spotmesh-notice-s"
"""The notice that the instance was launched with, which a later configuration does not change."""


def format_machine_id(zone: str, name: str, instance_id: str) -> str:
    return f"{zone}.{name}.{instance_id}"


def split_machine_id(machine_id: str) -> tuple[str, str, str]:
    """Return the zone, the name and the instance's ID."""
    zone, name, instance_id = machine_id.split(".")
    return zone, name, instance_id


def read_identity(region: str, machine_id: str, attributes: Mapping[str, str]) -> MachineIdentity:
    capacity_type: CapacityType = "spot" if attributes.get(CAPACITY_TYPE_ATTRIBUTE) == "spot" else "on-demand"
    offering = Offering(region, split_machine_id(machine_id)[0], capacity_type)
    return create_identity(machine_id, offering, attributes)
