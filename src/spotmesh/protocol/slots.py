"""The slot record: the durable claim for one machine. Controllers write it and routers watch it."""

from typing import Literal

import msgspec

SLOT_PREFIX = "slots/"
SLOT_FORMAT_VERSION = 1

CapacityType = Literal["spot", "on-demand"]
CAPACITY_TYPES: tuple[CapacityType, ...] = ("spot", "on-demand")
SlotState = Literal["launching", "loading", "ready", "draining", "terminating"]


class Offering(msgspec.Struct, frozen=True, order=True, cache_hash=True):
    region: str
    zone: str
    capacity_type: CapacityType


class SlotRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Stored as JSON under SLOT_PREFIX + slot_id. A record is open while its key exists."""

    format_version: int = SLOT_FORMAT_VERSION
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


def encode_slot(record: SlotRecord) -> bytes:
    return msgspec.json.encode(record)


def decode_slot(value: bytes) -> SlotRecord:
    record = msgspec.json.decode(value, type=SlotRecord)
    if record.format_version > SLOT_FORMAT_VERSION:
        raise ValueError(
            f"slot {record.slot_id} has format_version {record.format_version}; "
            f"this release reads up to {SLOT_FORMAT_VERSION}"
        )
    return record
