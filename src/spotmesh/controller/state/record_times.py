"""When this process saw each stored slot record enter its state. No I/O.

The times within a record are from the clock of the leader that wrote it, which may differ from this one.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import msgspec

from spotmesh.protocol.slots import SlotRecord

MAX_WATCH_DELAY_S = 2.0
"""A smaller offset is the delay of the write and the watch, and not a difference between clocks."""
RETENTION_S = 60.0
"""Applies to the records that the store no longer has."""


class Observation(NamedTuple):
    record: SlotRecord
    time: float
    is_watched: bool
    """The watch delivered the change. Otherwise it happened at an unknown earlier time."""


class RecordTimes:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self.observations: dict[str, Observation] = {}
        self._get_time = get_time

    def add_record(self, record: SlotRecord, *, is_watched: bool) -> None:
        if self.get_observation(record) is None:
            self.observations[record.slot_id] = Observation(record, self._get_time(), is_watched)

    def get_observation(self, record: SlotRecord) -> Observation | None:
        """Return None unless the store has shown the slot with the state and address of `record`."""
        item = self.observations.get(record.slot_id)
        is_current = item and (item.record.state, item.record.address) == (record.state, record.address)
        return item if is_current else None

    def convert_times(self, record: SlotRecord) -> SlotRecord:
        """Return a former leader's record with its times on this process's clock, as far as that is known."""
        observation = self.get_observation(record) or Observation(record, self._get_time(), False)
        offset_s = observation.time - record.state_changed_at
        if offset_s >= 0 and (offset_s < MAX_WATCH_DELAY_S or not observation.is_watched):
            return record
        return msgspec.structs.replace(
            record,
            created_at=record.created_at + offset_s,
            state_changed_at=observation.time,
            notice_deadline=None if record.notice_deadline is None else record.notice_deadline + offset_s,
        )

    def remove_record(self, record: SlotRecord) -> None:
        self.observations.pop(record.slot_id, None)

    def remove_expired(self, stored_records: Mapping[str, SlotRecord]) -> None:
        oldest_time = self._get_time() - RETENTION_S
        self.observations = {
            slot_id: observation
            for slot_id, observation in self.observations.items()
            if slot_id in stored_records or observation.time > oldest_time
        }
