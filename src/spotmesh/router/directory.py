"""Follows the slot records, from which a router learns the agents' addresses."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from spotmesh.config.security import SecurityConfig
from spotmesh.protocol.canary import TrafficSplit
from spotmesh.protocol.geography_demand import GEOGRAPHY_DEMAND_KEY, GeographyDemand, decode_geography_demand
from spotmesh.protocol.overflow_share import OVERFLOW_SHARE_KEY, decode_overflow_share
from spotmesh.protocol.replicas import REPLICAS_PATH, create_replica_entry
from spotmesh.protocol.replicas import ReplicaEntry as ReplicaEntry
from spotmesh.protocol.settings import SETTINGS_KEY, SETTINGS_PATH, merge_settings
from spotmesh.protocol.slots import SLOT_PREFIX, decode_slot
from spotmesh.protocol.status import OperatorSettings
from spotmesh.runtime.tasks import restart_on_error
from spotmesh.store.base import Store, StoreUnavailableError, get_prefix_end, read_value

RETRY_INTERVAL_S = 0.5
PEER_POLL_INTERVAL_S = 2.0
MAX_COPY_AGE_S = 2 * PEER_POLL_INTERVAL_S

logger = logging.getLogger(__name__)


class CellPlan(NamedTuple):
    slot_ids: frozenset[str]
    worker_count: int
    """The workers that use a replica of the share."""
    share_slot_ids: frozenset[str]
    """Of slot_ids, the cell's own share. The others take its overflow."""


class DirectoryUpdate(msgspec.Struct, tag=True):
    added: list[ReplicaEntry]
    removed_slot_ids: list[str]
    demand: GeographyDemand | None = None
    """None leaves the known demand unchanged."""
    cell: CellPlan | None = None
    """The supervisor's CellPlanner adds it for the workers. None leaves the known plan unchanged."""
    overflow_share: float | None = None
    """None leaves the known share unchanged."""
    split: TrafficSplit | None = None
    """None leaves the known split unchanged."""


class _PeerCopy(NamedTuple):
    entries: list[ReplicaEntry]
    settings: OperatorSettings
    """Read after entries, so they name every canary among those."""


async def _fetch_copy(admin_address: str, security: SecurityConfig, replicas_path: str) -> _PeerCopy:
    """Return no entries unless the peer answers both calls."""
    # Workers import this module, and aiohttp would add 13 MB to each.
    from spotmesh.runtime.admin import AdminError, call_admin

    entries: list[ReplicaEntry] = []
    try:
        body = await call_admin(admin_address, security, replicas_path)
        entries = msgspec.json.decode(body, type=list[ReplicaEntry])
        body = await call_admin(admin_address, security, f"{SETTINGS_PATH}?local")
        return _PeerCopy(entries, msgspec.json.decode(body, type=OperatorSettings))
    except AdminError as error:
        # A peer of 0.4.0 replies with an error status, unless it is a controller that reaches the store.
        return _PeerCopy([] if error.status is None else entries, OperatorSettings())
    except msgspec.DecodeError:
        return _PeerCopy([], OperatorSettings())


class Directory:
    """The ready replicas. While the store is unavailable, the last known ones remain."""

    def __init__(self, store: Store, on_update: Callable[[DirectoryUpdate], None]) -> None:
        self.entries: dict[str, ReplicaEntry] = {}
        self.is_current = False
        self.is_loaded = False
        self.settings = OperatorSettings()
        """The newest value seen of each field. They are read with the entries, whose traffic they split."""
        self._demand: GeographyDemand | None = None
        self._overflow_share: float | None = None
        self._has_read_store = False
        self._copied_at = -math.inf
        self._store = store
        self._on_update = on_update

    @property
    def has_recent_entries(self) -> bool:
        return self.is_current or time.monotonic() - self._copied_at < MAX_COPY_AGE_S

    def build_snapshot(self) -> DirectoryUpdate:
        """Return what a new worker needs."""
        return msgspec.structs.replace(self._create_update(), added=list(self.entries.values()))

    async def follow_store(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(restart_on_error(self._retry_slots))
            tasks.create_task(restart_on_error(self._follow_value, GEOGRAPHY_DEMAND_KEY, self._set_demand))
            tasks.create_task(
                restart_on_error(self._follow_value, OVERFLOW_SHARE_KEY, self._set_overflow_share)
            )
            tasks.create_task(restart_on_error(self._follow_value, SETTINGS_KEY, self._merge_settings))

    async def follow_peers(self, admin_addresses: Sequence[str], security: SecurityConfig) -> None:
        """Until the store's first answer, copy the entries of all peers, since any one may be stale."""
        await asyncio.sleep(PEER_POLL_INTERVAL_S)
        while not self._has_read_store:
            calls = [_fetch_copy(address, security, REPLICAS_PATH) for address in admin_addresses]
            copies = await asyncio.gather(*calls)
            if any(copy.entries for copy in copies) and not self._has_read_store:
                if not self.is_loaded:
                    logger.warning("serving from a peer's replicas; the control store has not answered")
                self._apply_copies(copies)
            await asyncio.sleep(PEER_POLL_INTERVAL_S)

    async def follow_controller(self, admin_address: str, security: SecurityConfig) -> None:
        """While this router cannot read the store, copy the controller's entries if the controller can."""
        while True:
            await asyncio.sleep(PEER_POLL_INTERVAL_S)
            if not self.is_current:
                copy = await _fetch_copy(admin_address, security, f"{REPLICAS_PATH}?current")
                if copy.entries and not self.is_current:
                    self._copied_at, self._has_read_store = time.monotonic(), True
                    self._apply_copies([copy])

    def _apply_copies(self, copies: Sequence[_PeerCopy]) -> None:
        previous_settings = self.settings
        for copy in copies:
            self.settings = merge_settings(copy.settings, self.settings)
        entries = {entry.slot_id: entry for copy in copies for entry in copy.entries}
        self._apply_entries(dict.fromkeys(self.entries) | entries)
        if self.settings != previous_settings:
            self._on_update(self._create_update())

    async def _retry_slots(self) -> None:
        while True:
            try:
                await self._follow_slots()
            except StoreUnavailableError as error:
                if self.is_current:
                    logger.warning("serving from the known replicas; the control store failed: %s", error)
            finally:
                self.is_current = False
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _follow_slots(self) -> None:
        end_key = get_prefix_end(SLOT_PREFIX)
        result = await self._store.read_range(SLOT_PREFIX, end_key)
        self._apply_value(SETTINGS_KEY, await read_value(self._store, SETTINGS_KEY), self._merge_settings)
        values: dict[str, bytes | None] = {SLOT_PREFIX + slot_id: None for slot_id in self.entries}
        self._apply_values(values | {entry.key: entry.value for entry in result.entries})
        self.is_current = self._has_read_store = True
        async for changes in self._store.watch_range(SLOT_PREFIX, end_key, result.revision):
            self._apply_values({change.key: change.value for change in changes})

    async def _follow_value(self, key: str, set_value: Callable[[bytes], None]) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                result = await self._store.read_range(key, get_prefix_end(key))
                for entry in result.entries:
                    self._apply_value(key, entry.value, set_value)
                async for changes in self._store.watch_range(key, get_prefix_end(key), result.revision):
                    self._apply_value(key, changes[-1].value, set_value)
            await asyncio.sleep(RETRY_INTERVAL_S)

    def _apply_value(self, key: str, value: bytes | None, set_value: Callable[[bytes], None]) -> None:
        if value is None:
            return
        try:
            set_value(value)
        except ValueError as error:
            logger.error("ignoring %s: %s", key, error)
        if self.is_loaded:
            self._on_update(self._create_update())

    def _set_demand(self, value: bytes) -> None:
        self._demand = decode_geography_demand(value)

    def _set_overflow_share(self, value: bytes) -> None:
        self._overflow_share = decode_overflow_share(value)

    def _merge_settings(self, value: bytes) -> None:
        self.settings = merge_settings(msgspec.json.decode(value, type=OperatorSettings), self.settings)

    def _create_update(self) -> DirectoryUpdate:
        split = TrafficSplit(self.settings.canary, self.settings.withdrawn_revisions)
        return DirectoryUpdate([], [], self._demand, None, self._overflow_share, split)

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
        update = self._create_update()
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
