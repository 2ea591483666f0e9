"""Every controller's read-only copy of the control store, which keeps standbys warm."""

import asyncio
import logging
from collections.abc import Callable

import msgspec

from spotmesh.controller.keys import LEADER_KEY, SETTINGS_KEY, SUMMARY_KEY, WATCHED_PREFIX, LeaderSummary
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
        """The highest version seen. It survives the loss or a rollback of the store."""
        self._store = store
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

    def apply_settings(self, settings: OperatorSettings) -> None:
        if settings.version >= self.settings.version and settings != self.settings:
            self.settings = settings
            self._on_settings_change()

    async def _follow_prefix(self, prefix: str) -> None:
        end_key = get_prefix_end(prefix)
        while True:
            try:
                result = await self._store.read_range(prefix, end_key)
                if prefix == SLOT_PREFIX:
                    self.records.clear()
                else:
                    self.leader_name = None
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
        elif value is None:
            closed_record = self.records.pop(key.removeprefix(SLOT_PREFIX), None)
            if closed_record is not None:
                self._on_slot_close(closed_record)
        elif key == SETTINGS_KEY:
            self.apply_settings(msgspec.json.decode(value, type=OperatorSettings))
        elif key == SUMMARY_KEY:
            self.summary = msgspec.json.decode(value, type=LeaderSummary)
        elif key.startswith(SLOT_PREFIX):
            record = decode_slot(value)
            self.records[record.slot_id] = record
            self._on_slot_change(record)
