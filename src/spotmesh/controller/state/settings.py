"""Operator settings: validation of a change, and its compare-and-set in the control store."""

import time
from collections.abc import Callable, Collection

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.controller.state.keys import SETTINGS_KEY, decode_value
from spotmesh.controller.state.rollout_change import apply_rollout, find_canary_error
from spotmesh.protocol.settings import get_cordon_field, get_field_version, merge_settings, set_field_versions
from spotmesh.protocol.status import OperatorSettings, SettingsChange
from spotmesh.store.base import Compare, Put, Store, read_value


class InvalidChangeError(Exception):
    """The message tells the operator what is wrong with the change."""


class SupersededChangeError(Exception):
    """The change could undo a later command, and had no effect."""


def apply_change(
    config: ServiceConfig,
    settings: OperatorSettings,
    change: SettingsChange,
    base_version: int | None = None,
    recorded_regions: Collection[str] = (),
    recorded_revisions: Collection[str] = (),
) -> OperatorSettings:
    """Return the changed settings. A field that was set after base_version is not set again.

    A change that repeats the current values gets a new version too, which supersedes delayed commands.
    recorded_regions have slot records, and can be cordoned even if the configuration lacks them.
    """
    regions = list(filter(None, (change.cordon_region, change.uncordon_region)))
    known_regions = {*config.regions, *recorded_regions, *settings.cordoned_regions}
    for region in regions:
        if region not in known_regions and get_cordon_field(region) not in settings.field_versions:
            raise InvalidChangeError(f"unknown region {region!r}; choose from {', '.join(config.regions)}")
    if change.traffic_share is not None:
        if change.revision is None:
            raise InvalidChangeError("traffic_share requires revision")
        stable_revision = settings.revision or config.revision
        if error := find_canary_error(settings, stable_revision, change.revision, recorded_revisions):
            raise InvalidChangeError(error)
    fields = [
        *(name for name in ("mode", "revision") if getattr(change, name)),
        *map(get_cordon_field, regions),
    ]
    if not fields:
        return settings
    changed = _set_values(config, settings, change)
    if base_version is None or all(get_field_version(settings, field) <= base_version for field in fields):
        return set_field_versions(changed, fields, max(settings.version + 1, time.time_ns() // 1000))
    if changed != settings:
        raise SupersededChangeError(f"another command set {', '.join(fields)} after version {base_version}")
    return settings


def _set_values(
    config: ServiceConfig, settings: OperatorSettings, change: SettingsChange
) -> OperatorSettings:
    cordoned_regions = set(settings.cordoned_regions)
    if change.uncordon_region is not None:
        cordoned_regions.discard(change.uncordon_region)
    if change.cordon_region is not None:
        cordoned_regions.add(change.cordon_region)
        remaining_count = len(config.regions.keys() - cordoned_regions)
        if remaining_count < config.min_regions:
            raise InvalidChangeError(
                f"cordoning {change.cordon_region} would leave {remaining_count} regions, "
                f"and min_regions is {config.min_regions}"
            )
    if change.revision is not None:
        stable_revision = settings.revision or config.revision
        settings = apply_rollout(settings, stable_revision, change.revision, change.traffic_share)
    return msgspec.structs.replace(
        settings,
        mode=change.mode or settings.mode,
        cordoned_regions=tuple(sorted(cordoned_regions)),
    )


async def store_change(
    store: Store,
    config: ServiceConfig,
    known_settings: OperatorSettings,
    change: SettingsChange,
    *,
    base_version: int | None = None,
    recorded_regions: Collection[str] = (),
    recorded_revisions: Collection[str] = (),
    is_cancelled: Callable[[], bool] = lambda: False,
) -> OperatorSettings:
    """is_cancelled() tells whether the sender has stopped waiting, and so may have sent later commands."""

    def update(settings: OperatorSettings) -> OperatorSettings:
        if is_cancelled():
            raise SupersededChangeError("the sender of the change has closed its connection")
        return apply_change(config, settings, change, base_version, recorded_regions, recorded_revisions)

    return await _update_settings(store, known_settings, update)


async def restore_settings(store: Store, known_settings: OperatorSettings) -> OperatorSettings:
    """Return the stored settings, after writing the fields of known_settings that the store has lost."""
    return await _update_settings(store, known_settings, lambda settings: settings)


async def _update_settings(
    store: Store, known_settings: OperatorSettings, update: Callable[[OperatorSettings], OperatorSettings]
) -> OperatorSettings:
    while True:
        value = await read_value(store, SETTINGS_KEY)
        stored = decode_value(value, OperatorSettings())
        settings = update(merge_settings(stored, known_settings))
        if settings == stored:
            return settings
        write = Put(SETTINGS_KEY, msgspec.json.encode(settings))
        if await store.commit([Compare(SETTINGS_KEY, value)], [write]) is not None:
            return settings
