"""Follows the slot records, from which a router learns the agents' addresses."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence

import msgspec

from spotmesh.config.security import SecurityConfig
from spotmesh.protocol.geography_demand import GEOGRAPHY_DEMAND_KEY, GeographyDemand, decode_geography_demand
from spotmesh.protocol.replicas import REPLICAS_PATH, create_replica_entry
from spotmesh.protocol.replicas import ReplicaEntry as ReplicaEntry
from spotmesh.protocol.slots import SLOT_PREFIX, decode_slot
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.store.base import Store, StoreUnavailableError, get_prefix_end

RETRY_INTERVAL_S = 0.5
PEER_POLL_INTERVAL_S = 2.0

logger = logging.getLogger(__name__)


class DirectoryUpdate(msgspec.Struct, tag=True):
    added: list[ReplicaEntry]
    removed_slot_ids: list[str]
    demand: GeographyDemand | None = None
    """None leaves the known demand unchanged."""


class Directory:
    """The ready replicas. While the store is unavailable, the last known ones remain."""

    def __init__(self, store: Store, on_update: Callable[[DirectoryUpdate], None]) -> None:
        self.entries: dict[str, ReplicaEntry] = {}
        self.is_current = False
        self.is_loaded = False
        self._demand: GeographyDemand | None = None
        self._has_read_store = False
        self._store = store
        self._on_update = on_update

    def build_snapshot(self) -> DirectoryUpdate:
        """Return what a new worker needs."""
        return DirectoryUpdate(list(self.entries.values()), [], self._demand)

    async def follow_store(self) -> None:
        # No error may reach the TaskGroup: one that coincides with a cancellation would replace it.
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._retry_slots())
            tasks.create_task(self._retry_demand())

    async def follow_peers(self, admin_addresses: Sequence[str], security: SecurityConfig) -> None:
        """Until the store's first answer, copy the entries of the first peer that knows any."""

        async def fetch_entries(address: str) -> list[ReplicaEntry]:
            try:
                reply = await call_admin(address, security, REPLICAS_PATH)
                return msgspec.json.decode(reply, type=list[ReplicaEntry])
            except (AdminError, msgspec.DecodeError):
                return []

        await asyncio.sleep(PEER_POLL_INTERVAL_S)
        while not self._has_read_store:
            entries = next(filter(None, await asyncio.gather(*map(fetch_entries, admin_addresses))), None)
            if entries and not self._has_read_store:
                if not self.is_loaded:
                    logger.warning("serving from a peer's replicas; the control store has not answered")
                self._apply_entries(dict.fromkeys(self.entries) | {each.slot_id: each for each in entries})
            await asyncio.sleep(PEER_POLL_INTERVAL_S)

    async def _retry_slots(self) -> None:
        while True:
            try:
                await self._follow_slots()
            except StoreUnavailableError as error:
                if self.is_current:
                    logger.warning("serving from the known replicas; the control store failed: %s", error)
                self.is_current = False
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _retry_demand(self) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await self._follow_demand()
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _follow_slots(self) -> None:
        end_key = get_prefix_end(SLOT_PREFIX)
        result = await self._store.read_range(SLOT_PREFIX, end_key)
        values: dict[str, bytes | None] = {SLOT_PREFIX + slot_id: None for slot_id in self.entries}
        self._apply_values(values | {entry.key: entry.value for entry in result.entries})
        self.is_current = self._has_read_store = True
        async for changes in self._store.watch_range(SLOT_PREFIX, end_key, result.revision):
            self._apply_values({change.key: change.value for change in changes})

    async def _follow_demand(self) -> None:
        end_key = get_prefix_end(GEOGRAPHY_DEMAND_KEY)
        result = await self._store.read_range(GEOGRAPHY_DEMAND_KEY, end_key)
        for entry in result.entries:
            self._apply_demand(entry.value)
        async for changes in self._store.watch_range(GEOGRAPHY_DEMAND_KEY, end_key, result.revision):
            self._apply_demand(changes[-1].value)

    def _apply_demand(self, value: bytes | None) -> None:
        if value is None:
            return
        try:
            self._demand = decode_geography_demand(value)
        except ValueError as error:
            logger.error("ignoring %s: %s", GEOGRAPHY_DEMAND_KEY, error)
        if self.is_loaded:
            self._on_update(DirectoryUpdate([], [], self._demand))

    def _apply_values(self, values: dict[str, bytes | None]) -> None:
        entries: dict[str, ReplicaEntry | None] = {}
        for key, value in values.items():
            slot_id = key.removeprefix(SLOT_PREFIX)
            try:
                record = None if value is None else decode_slot(value)
            except ValueError as error:
                logger.error("ignoring slot record %s: %s", slot_id, error)
                continue
            entries[slot_id] = None if record is None else create_replica_entry(record)
        self._apply_entries(entries)

    def _apply_entries(self, entries: dict[str, ReplicaEntry | None]) -> None:
        update = DirectoryUpdate([], [], self._demand)
        for slot_id, entry in entries.items():
            if entry is not None:
                if self.entries.get(slot_id) != entry:
                    self.entries[slot_id] = entry
                    update.added.append(entry)
            elif self.entries.pop(slot_id, None):
                update.removed_slot_ids.append(slot_id)
        if update.added or update.removed_slot_ids or not self.is_loaded:
            self.is_loaded = True
            self._on_update(update)
