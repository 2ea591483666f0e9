"""What a router needs to know of a ready replica."""

import msgspec

from spotmesh.config.machines import DEFAULT_MACHINE_TYPE
from spotmesh.protocol.slots import SlotRecord

REPLICAS_PATH = "/replicas"
"""Here the admin endpoints of controllers and routers list the entries that they know."""
OVERFLOW_SLOT_PREFIX = "overflow/"
"""With an overflow agent's name, its slot ID. No slot of a machine has a slash."""
OVERFLOW_REVISION = "/overflow"
"""Of an overflow agent. Replicas of any revision may continue its answers."""


class ReplicaEntry(msgspec.Struct, frozen=True, array_like=True):
    slot_id: str
    region: str
    address: str
    has_notice: bool = False
    machine_type: str = DEFAULT_MACHINE_TYPE
    revision: str = ""


def create_replica_entry(record: SlotRecord) -> ReplicaEntry | None:
    """Return None unless the replica is ready."""
    if record.state != "ready" or not record.address:
        return None
    offering, has_notice = record.offering, record.notice_deadline is not None
    return ReplicaEntry(
        record.slot_id, offering.region, record.address, has_notice, offering.machine_type, record.revision
    )
