"""The stored settings of the last `spotmesh apply` (journal/decisions/live-configuration.md)."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.live import Document, convert_to_document, list_differences, merge_live_settings
from spotmesh.config.service import ServiceConfig
from spotmesh.store.base import Compare, Put, Store, StoreUnavailableError, get_prefix_end, read_value

CONFIGURATION_KEY = "configuration/applied"
CONFIGURATION_PATH = "/configuration"
"""Here the admin endpoints of controllers and routers serve a ConfigReport."""
RETRY_INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


class AppliedSettings(msgspec.Struct, frozen=True):
    version: int = 0
    """At least the command's Unix time in microseconds, so that it outlasts a lost store. 0 before any."""
    settings: Document = {}


class ConfigReport(msgspec.Struct, frozen=True):
    config: Document
    """What the process runs with."""
    version: int
    """Of the newest settings that the process has adopted or refused."""
    error: str | None
    """Why it has refused them."""


class SupersededSettingsError(Exception):
    """Another command has applied settings since the sender computed its difference."""


def _decode_settings(value: bytes | None) -> AppliedSettings:
    """A damaged value counts as lost, and is restored like one."""
    try:
        return msgspec.json.decode(value or b"{}", type=AppliedSettings)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        logger.error("ignoring %s: %s", CONFIGURATION_KEY, error)
        return AppliedSettings()


class ConfigFollower:
    """Passes each newer version to `adopt`, and writes it back to a store that has lost it."""

    def __init__(
        self, file_config: ServiceConfig, store: Store, adopt: Callable[[ServiceConfig], Awaitable[None]]
    ) -> None:
        """adopt raises ConfigError if it has changed nothing."""
        self.config = file_config
        self.error: str | None = None
        self._is_watching = False
        self._store = store
        self._adopt = adopt
        self._applied = AppliedSettings()
        self._backup = AppliedSettings()
        """The newest copy from outside the store."""
        self._backup_changed = asyncio.Event()

    @property
    def is_current(self) -> bool:
        """Whether the store is being watched, and the newest known settings have been adopted or refused."""
        return self._is_watching and self._applied.version >= self._backup.version

    def merge_backup(self, backup: AppliedSettings) -> AppliedSettings:
        """Return the newest known settings. If that is backup, it is written back to the store."""
        if backup.version > max(self._applied.version, self._backup.version):
            self._backup = backup
            self._backup_changed.set()
        return max(self._applied, self._backup, key=lambda each: each.version)

    def build_report(self) -> ConfigReport:
        return ConfigReport(convert_to_document(self.config), self._applied.version, self.error)

    async def read_newest_settings(
        self, settings: Document, base_version: int
    ) -> tuple[bytes | None, AppliedSettings]:
        """Also return the stored value. Raise if a version after base_version differs from settings."""
        value = await read_value(self._store, CONFIGURATION_KEY)
        newest = max(_decode_settings(value), self._applied, key=lambda each: each.version)
        if newest.version > base_version and newest.settings != settings:
            raise SupersededSettingsError("another command has applied settings meanwhile; run this again")
        return value, newest

    async def store_settings(self, settings: Document, base_version: int) -> int:
        """Return the version. A repetition has no effect, and neither has a copy that was overtaken."""
        while True:
            value, newest = await self.read_newest_settings(settings, base_version)
            if newest.version > base_version:
                return newest.version
            applied = AppliedSettings(max(base_version + 1, time.time_ns() // 1000), settings)
            if await self._replace_value(value, applied):
                return applied.version

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._restore_backups())
            tasks.create_task(self._follow_store())

    async def _restore_backups(self) -> None:
        while True:
            await self._backup_changed.wait()
            self._backup_changed.clear()
            while self._backup.version > self._applied.version:
                with contextlib.suppress(StoreUnavailableError):
                    value = await read_value(self._store, CONFIGURATION_KEY)
                    if _decode_settings(value).version < self._backup.version:
                        await self._replace_value(value, self._backup)
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def _follow_store(self) -> None:
        end_key = get_prefix_end(CONFIGURATION_KEY)
        while True:
            with contextlib.suppress(StoreUnavailableError):
                result = await self._store.read_range(CONFIGURATION_KEY, end_key)
                await self._handle_value(result.entries[0].value if result.entries else None)
                async for changes in self._store.watch_range(CONFIGURATION_KEY, end_key, result.revision):
                    await self._handle_value(changes[-1].value)
            self._is_watching = False
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _handle_value(self, value: bytes | None) -> None:
        stored = _decode_settings(value)
        if stored.version < self._applied.version:
            await self._replace_value(value, self._applied)
        elif stored.version > self._applied.version:
            self._is_watching = False
            await self._adopt_settings(stored.settings)
            self._applied = stored
        self._is_watching = True

    async def _replace_value(self, value: bytes | None, applied: AppliedSettings) -> bool:
        write = Put(CONFIGURATION_KEY, msgspec.json.encode(applied))
        return await self._store.commit([Compare(CONFIGURATION_KEY, value)], [write]) is not None

    async def _adopt_settings(self, settings: Document) -> None:
        try:
            config = merge_live_settings(self.config, settings)
            if differences := list(list_differences(*map(convert_to_document, (self.config, config)))):
                await self._adopt(config)
                paths = ", ".join(".".join(difference.path) for difference in differences)
                logger.warning("the last `spotmesh apply` replaces this process's values of %s", paths)
        except ConfigError as error:
            self.error = f"cannot use the last `spotmesh apply`, and keeps its earlier settings: {error}"
            logger.error("this process %s", self.error)
        else:
            self.config, self.error = config, None
