"""The leader's slot records, and the fenced, batched writes that store them.

Changes apply to memory at once and reach the store in order for each key. Before a change has an effect
outside the controller, the caller awaits wait_until_stored().

Every transaction compares the election fence and SEQUENCE_KEY, and replaces the latter with a unique value.
So a transaction that timed out can be repeated, cannot apply after a later one, and fails if the store was
rolled back.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import msgspec

from spotmesh.controller.state.keys import SEQUENCE_KEY
from spotmesh.controller.state.lifecycle import validate_transition
from spotmesh.protocol.slots import SLOT_PREFIX, SlotRecord, decode_slot, encode_slot
from spotmesh.store.base import (
    MAX_TRANSACTION_OPERATIONS,
    Compare,
    Delete,
    Put,
    Store,
    StoreUnavailableError,
    get_prefix_end,
    read_value,
)

RETRY_INTERVAL_S = 0.1

logger = logging.getLogger(__name__)


class FencedOutError(Exception):
    """Another controller leads, or the store lost this leader's writes. The table is no longer valid."""


@dataclass(slots=True)
class _PendingWrite:
    operation: Put | Delete
    stored: asyncio.Event = field(default_factory=asyncio.Event)
    is_awaited: bool = False
    """It goes first, since a wave queues two other writes for each one that holds up a launch."""


class SlotTable:
    def __init__(self, store: Store, fence: Compare, term_id: str, get_time: Callable[[], float]) -> None:
        self.records: dict[str, SlotRecord] = {}
        self._store = store
        self._fence = fence
        self._get_time = get_time
        self._sequence_values = (f"{term_id}/{index}".encode() for index in itertools.count())
        self._sequence_value: bytes | None = None
        self._queued: dict[str, _PendingWrite] = {}
        self._in_flight: dict[str, _PendingWrite] = {}
        self._has_queued_writes = asyncio.Event()

    async def load(self) -> None:
        """Read the records. The fence keeps every former leader from changing them afterwards."""
        self._sequence_value = await read_value(self._store, SEQUENCE_KEY)
        result = await self._store.read_range(SLOT_PREFIX, get_prefix_end(SLOT_PREFIX))
        self.records = {}
        for entry in result.entries:
            try:
                record = decode_slot(entry.value)
            except msgspec.DecodeError as error:
                # The sweep adopts the machine, if there is one, which replaces the value.
                logger.error("ignoring the slot record %s: %s", entry.key, error)
            else:
                self.records[record.slot_id] = record

    def create(self, record: SlotRecord) -> SlotRecord:
        return self._replace(None, msgspec.structs.replace(record, state_changed_at=self._get_time()))

    def update(self, slot_id: str, **changes: Any) -> SlotRecord:
        previous = self.records[slot_id]
        if changes.get("state", previous.state) != previous.state:
            changes["state_changed_at"] = self._get_time()
        return self._replace(previous, msgspec.structs.replace(previous, **changes))

    def close(self, slot_id: str) -> None:
        validate_transition(self.records.pop(slot_id), None)
        self._enqueue(Delete(SLOT_PREFIX + slot_id))

    def put_value(self, key: str, value: bytes) -> None:
        """Store a key that is not a slot record, under the same fence."""
        self._enqueue(Put(key, value))

    async def wait_until_stored(self, slot_id: str) -> None:
        """Return once the store has the record as it is now, or a later version."""
        key = SLOT_PREFIX + slot_id
        write = self._queued.get(key) or self._in_flight.get(key)
        if write is not None:
            write.is_awaited = True
            await write.stored.wait()

    async def run(self) -> None:
        """Store changes until cancelled, or raise FencedOutError."""
        while True:
            await self._has_queued_writes.wait()
            keys = sorted(self._queued, key=lambda key: not self._queued[key].is_awaited)
            self._in_flight = {key: self._queued.pop(key) for key in keys[: MAX_TRANSACTION_OPERATIONS - 1]}
            if not self._queued:
                self._has_queued_writes.clear()
            await self._commit([write.operation for write in self._in_flight.values()])
            for write in self._in_flight.values():
                write.stored.set()

    def _replace(self, previous: SlotRecord | None, record: SlotRecord) -> SlotRecord:
        validate_transition(previous, record)
        self.records[record.slot_id] = record
        self._enqueue(Put(SLOT_PREFIX + record.slot_id, encode_slot(record)))
        return record

    def _enqueue(self, operation: Put | Delete) -> None:
        if operation.key in self._queued:
            self._queued[operation.key].operation = operation
        else:
            self._queued[operation.key] = _PendingWrite(operation)
        self._has_queued_writes.set()

    async def _commit(self, operations: list[Put | Delete]) -> None:
        value = next(self._sequence_values)
        compares = [self._fence, Compare(SEQUENCE_KEY, self._sequence_value)]
        for attempt_index in itertools.count():
            try:
                revision = await self._store.commit(compares, [*operations, Put(SEQUENCE_KEY, value)])
                if revision is None and await read_value(self._store, SEQUENCE_KEY) != value:
                    raise FencedOutError("the leader key or the write sequence changed in the control store")
            except StoreUnavailableError as error:
                if attempt_index == 0:
                    logger.warning("repeating a transaction of %d writes: %s", len(operations), error)
                await asyncio.sleep(RETRY_INTERVAL_S)
            else:
                self._sequence_value = value
                return
