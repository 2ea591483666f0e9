"""The slot record: the durable claim for one machine. Controllers write it and routers watch it."""

from typing import Literal

import msgspec

SLOT_PREFIX = "slots/"
MAX_SLOT_FORMAT_VERSION = 2

CapacityType = Literal["spot", "on-demand"]
CAPACITY_TYPES: tuple[CapacityType, ...] = ("spot", "on-demand")
SlotState = Literal["launching", "loading", "ready", "draining", "terminating"]


class Offering(msgspec.Struct, frozen=True, order=True, cache_hash=True, omit_defaults=True):
    region: str
    zone: str
    capacity_type: CapacityType
    machine_type: str = ""
    """A key of the configuration's machine_types. The default type has the empty name."""
    reservation_id: str = ""
    """The capacity reservation that the machine occupies, if any. capacity_type is then `on-demand`."""


def describe_pool(offering: Offering) -> str:
    return f"{offering.region}/{offering.zone}/{offering.machine_type}".rstrip("/")


def get_capacity_source(offering: Offering) -> str:
    """Return `spot`, `on-demand` or `reserved`."""
    return "reserved" if offering.reservation_id else offering.capacity_type


class SlotRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Stored as JSON under SLOT_PREFIX + slot_id. A record is open while its key exists."""

    format_version: int = 1
    """Derived from offering. A reader of version 1 would drop machine_type and reservation_id on a write."""
    slot_id: str
    offering: Offering
    revision: str
    state: SlotState
    created_at: float
    machine_id: str | None = None
    address: str | None = None
    """Where the agent accepts links from routers."""
    state_changed_at: float = 0.0
    notice_deadline: float | None = None
    """When the cloud will reclaim the machine."""

    def __post_init__(self) -> None:
        has_extended_offering = self.offering.machine_type or self.offering.reservation_id
        msgspec.structs.force_setattr(self, "format_version", 2 if has_extended_offering else 1)


class _SlotHeader(msgspec.Struct):
    slot_id: str
    format_version: int = 1


def encode_slot(record: SlotRecord) -> bytes:
    return msgspec.json.encode(record)


def decode_slot(value: bytes) -> SlotRecord:
    """Read the version first, so that a record of a later release is not taken for a damaged one."""
    header = msgspec.json.decode(value, type=_SlotHeader)
    if header.format_version > MAX_SLOT_FORMAT_VERSION:
        raise ValueError(
            f"slot {header.slot_id} has format_version {header.format_version}; "
            f"this release reads up to {MAX_SLOT_FORMAT_VERSION}"
        )
    return msgspec.json.decode(value, type=SlotRecord)
