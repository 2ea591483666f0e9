"""The tags from which any controller can rebuild a machine's slot record."""

from collections.abc import Mapping

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering

SERVICE_TAG = "spotmesh-service"
SLOT_TAG = "spotmesh-slot"
REVISION_TAG = "spotmesh-revision"


def create_tags(service_name: str, slot_id: str, revision: str) -> dict[str, str]:
    return {SERVICE_TAG: service_name, SLOT_TAG: slot_id, REVISION_TAG: revision}


def create_identity(machine_id: str, offering: Offering, tags: Mapping[str, str]) -> MachineIdentity:
    """A machine with no slot tag gets its own ID as slot ID, so that the sweep still tracks it."""
    return MachineIdentity(tags.get(SLOT_TAG) or machine_id, machine_id, offering, tags.get(REVISION_TAG, ""))
