"""Follows the slot records, from which a router learns the agents' addresses."""

import asyncio
import logging
from collections.abc import Callable

import msgspec

from spotmesh.protocol.slots import SLOT_PREFIX, decode_slot
from spotmesh.store.base import Store, StoreUnavailableError, get_prefix_end

RETRY_INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


class ReplicaEntry(msgspec.Struct, frozen=True, array_like=True):
    slot_id: str
    region: str
    address: str


class DirectoryUpdate(msgspec.Struct, tag=True):
    added: list[ReplicaEntry]
    removed_slot_ids: list[str]


class Directory:
    """The ready replicas. While the store is unavailable, the last known ones remain."""

    def __init__(self, store: Store, on_update: Callable[[DirectoryUpdate], None]) -> None:
        self.entries: dict[str, ReplicaEntry] = {}
        self.is_current = False
        self.is_loaded = False
        self._store = store
        self._on_update = on_update

    async def follow_store(self) -> None:
        end_key = get_prefix_end(SLOT_PREFIX)
        while True:
            try:
                result = await self._store.read_range(SLOT_PREFIX, end_key)
                values: dict[str, bytes | None] = {SLOT_PREFIX + slot_id: None for slot_id in self.entries}
                self._apply_values(values | {entry.key: entry.value for entry in result.entries})
                self.is_current = True
                async for changes in self._store.watch_range(SLOT_PREFIX, end_key, result.revision):
                    self._apply_values({change.key: change.value for change in changes})
            except StoreUnavailableError as error:
                if self.is_current:
                    logger.warning("serving from the known replicas; the control store failed: %s", error)
                self.is_current = False
            await asyncio.sleep(RETRY_INTERVAL_S)

    def _apply_values(self, values: dict[str, bytes | None]) -> None:
        update = DirectoryUpdate([], [])
        for key, value in values.items():
            slot_id = key.removeprefix(SLOT_PREFIX)
            try:
                record = None if value is None else decode_slot(value)
            except ValueError as error:
                logger.error("ignoring slot record %s: %s", slot_id, error)
                continue
            if record is not None and record.state == "ready" and record.address:
                entry = ReplicaEntry(slot_id, record.offering.region, record.address)
                if self.entries.get(slot_id) != entry:
                    self.entries[slot_id] = entry
                    update.added.append(entry)
            elif self.entries.pop(slot_id, None):
                update.removed_slot_ids.append(slot_id)
        if update.added or update.removed_slot_ids or not self.is_loaded:
            self.is_loaded = True
            self._on_update(update)
