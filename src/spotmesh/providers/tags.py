"""The tags from which any controller can rebuild a machine's slot record."""

from collections.abc import Mapping

from msgspec.structs import replace

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering

SERVICE_TAG = "spotmesh-service"
SLOT_TAG = "spotmesh-slot"
REVISION_TAG = "spotmesh-revision"
OFFERING_TAGS = {"spotmesh-machine-type": "machine_type", "spotmesh-reservation": "reservation_id"}
"""The fields of Offering that a cloud does not know, by tag. An empty field has no tag."""


def create_tags(service_name: str, slot_id: str, revision: str) -> dict[str, str]:
    return {SERVICE_TAG: service_name, SLOT_TAG: slot_id, REVISION_TAG: revision}


def create_offering_tags(offering: Offering) -> dict[str, str]:
    return {tag: value for tag, field in OFFERING_TAGS.items() if (value := getattr(offering, field))}


def create_identity(machine_id: str, offering: Offering, tags: Mapping[str, str]) -> MachineIdentity:
    """A machine with no slot tag gets its own ID as slot ID, so that the sweep still tracks it."""
    offering = replace(offering, **{field: tags[tag] for tag, field in OFFERING_TAGS.items() if tag in tags})
    return MachineIdentity(tags.get(SLOT_TAG) or machine_id, machine_id, offering, tags.get(REVISION_TAG, ""))
