"""Operator settings: validation of a change, and its compare-and-set in the control store."""

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.controller.keys import SETTINGS_KEY
from spotmesh.protocol.status import OperatorSettings, SettingsChange
from spotmesh.store.base import Compare, Put, Store, read_value


class InvalidChangeError(Exception):
    """The message tells the operator what is wrong with the change."""


def apply_change(
    config: ServiceConfig, settings: OperatorSettings, change: SettingsChange
) -> OperatorSettings:
    """Return the changed settings, or the same ones if the change has no effect."""
    for region in (change.cordon_region, change.uncordon_region):
        if region is not None and region not in config.regions and region not in settings.cordoned_regions:
            raise InvalidChangeError(f"unknown region {region!r}; choose from {', '.join(config.regions)}")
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
    changed = OperatorSettings(
        mode=change.mode or settings.mode,
        cordoned_regions=tuple(sorted(cordoned_regions)),
        revision=change.revision or settings.revision,
        version=settings.version,
    )
    return settings if changed == settings else msgspec.structs.replace(changed, version=settings.version + 1)


async def store_change(
    store: Store, config: ServiceConfig, known_settings: OperatorSettings, change: SettingsChange
) -> OperatorSettings:
    """Apply the change to the stored settings, or to known_settings if the store has an older version."""
    while True:
        value = await read_value(store, SETTINGS_KEY)
        stored = OperatorSettings() if value is None else msgspec.json.decode(value, type=OperatorSettings)
        settings = apply_change(
            config, known_settings if known_settings.version > stored.version else stored, change
        )
        if settings == stored:
            return settings
        write = Put(SETTINGS_KEY, msgspec.json.encode(settings))
        if await store.commit([Compare(SETTINGS_KEY, value)], [write]) is not None:
            return settings
