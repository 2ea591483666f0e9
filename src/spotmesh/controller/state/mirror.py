"""Every controller's copy of the control store, which keeps standbys warm and restores lost settings."""

import asyncio
import logging
from collections.abc import Callable

import msgspec

from spotmesh.controller.state.keys import (
    LEADER_KEY,
    SETTINGS_KEY,
    SUMMARY_KEY,
    WATCHED_PREFIX,
    LeaderSummary,
    decode_value,
)
from spotmesh.controller.state.settings import restore_settings
from spotmesh.protocol.settings import merge_settings
from spotmesh.protocol.slots import SLOT_PREFIX, SlotRecord, decode_slot
from spotmesh.protocol.status import OperatorSettings
from spotmesh.store.base import Store, StoreUnavailableError, get_prefix_end
from spotmesh.store.election import parse_leader_name

RETRY_INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


class StoreMirror:
    def __init__(
        self,
        store: Store,
        on_slot_change: Callable[[SlotRecord], None],
        on_slot_close: Callable[[SlotRecord], None],
        on_settings_change: Callable[[], None],
    ) -> None:
        self.records: dict[str, SlotRecord] = {}
        self.leader_name: str | None = None
        self.summary = LeaderSummary()
        self.settings = OperatorSettings()
        """The newest value seen of each field. It survives the loss or a rollback of the store."""
        self.damaged_slot_ids: set[str] = set()
        """Slots whose stored record cannot be decoded."""
        self._store = store
        self._settings_unverified = asyncio.Event()
        """Set when the store may lack a field of self.settings."""
        self._on_slot_change = on_slot_change
        self._on_slot_close = on_slot_close
        self._on_settings_change = on_settings_change
        self._is_watching = {SLOT_PREFIX: False, WATCHED_PREFIX: False}

    @property
    def is_current(self) -> bool:
        return all(self._is_watching.values())

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for prefix in self._is_watching:
                tasks.create_task(self._follow_prefix(prefix))
            tasks.create_task(self._keep_settings_stored())

    def apply_settings(self, settings: OperatorSettings) -> None:
        """Merge a copy from any source, however old."""
        merged = merge_settings(settings, self.settings)
        if merged != self.settings:
            self.settings = merged
            self._settings_unverified.set()
            self._on_settings_change()

    async def _keep_settings_stored(self) -> None:
        while True:
            await self._settings_unverified.wait()
            self._settings_unverified.clear()
            try:
                self.apply_settings(await restore_settings(self._store, self.settings))
            except StoreUnavailableError:
                self._settings_unverified.set()
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def _follow_prefix(self, prefix: str) -> None:
        end_key = get_prefix_end(prefix)
        while True:
            try:
                result = await self._store.read_range(prefix, end_key)
                if prefix == SLOT_PREFIX:
                    self.records.clear()
                    self.damaged_slot_ids.clear()
                else:
                    self.leader_name = None
                    if self.settings.version:
                        self._settings_unverified.set()
                for entry in result.entries:
                    self._apply_change(entry.key, entry.value)
                self._is_watching[prefix] = True
                async for changes in self._store.watch_range(prefix, end_key, result.revision):
                    for change in changes:
                        self._apply_change(change.key, change.value)
            except StoreUnavailableError as error:
                if self._is_watching[prefix]:
                    logger.warning("the watch of %s ended: %s", prefix, error)
            self._is_watching[prefix] = False
            await asyncio.sleep(RETRY_INTERVAL_S)

    def _apply_change(self, key: str, value: bytes | None) -> None:
        if key == LEADER_KEY:
            self.leader_name = None if value is None else parse_leader_name(value)
        elif key == SETTINGS_KEY:
            stored = decode_value(value, OperatorSettings())
            self.apply_settings(stored)
            if stored != self.settings:
                self._settings_unverified.set()
        elif key == SUMMARY_KEY:
            self.summary = decode_value(value, self.summary)
        elif key.startswith(SLOT_PREFIX):
            self._apply_slot_change(key.removeprefix(SLOT_PREFIX), value)

    def _apply_slot_change(self, slot_id: str, value: bytes | None) -> None:
        self.damaged_slot_ids.discard(slot_id)
        if value is None:
            if closed_record := self.records.pop(slot_id, None):
                self._on_slot_close(closed_record)
            return
        try:
            record = decode_slot(value)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            logger.error("ignoring the record of slot %s: %s", slot_id, error)
            self.damaged_slot_ids.add(slot_id)
        else:
            self.records[record.slot_id] = record
            self._on_slot_change(record)
