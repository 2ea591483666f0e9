"""Versions and merges of operator settings. No I/O.

After a loss of the control store, two copies can each hold confirmed commands that the other lacks. So the
mode, the revision and each region's cordon have a version of their own, and a merge takes the highest.
"""

import msgspec

from spotmesh.protocol.status import OperatorSettings

SETTINGS_KEY = "controller/settings"
SETTINGS_PATH = "/settings"
"""With `?local`, the admin endpoints of controllers and routers serve their own copy here."""
OTHER_FIELDS = "*"
"""The key in field_versions for every field without a key of its own."""


def get_cordon_field(region: str) -> str:
    return f"cordon/{region}"


def get_field_version(settings: OperatorSettings, field: str) -> int:
    """In settings that were stored without field_versions, every field has the version of the whole."""
    versions = settings.field_versions
    return versions.get(field, versions.get(OTHER_FIELDS, settings.version))


def set_field_versions(settings: OperatorSettings, fields: list[str], version: int) -> OperatorSettings:
    versions = {OTHER_FIELDS: settings.version} | settings.field_versions | dict.fromkeys(fields, version)
    return msgspec.structs.replace(settings, version=version, field_versions=versions)


def merge_settings(first: OperatorSettings, second: OperatorSettings) -> OperatorSettings:
    """Return the newer value of each field. At equal versions, that of `first` applies."""

    def get_newer(field: str) -> OperatorSettings:
        return max(first, second, key=lambda settings: get_field_version(settings, field))

    fields = sorted({OTHER_FIELDS, *first.field_versions, *second.field_versions})
    if all(get_newer(field) is first for field in fields):
        return first
    regions = sorted({*first.cordoned_regions, *second.cordoned_regions})
    return OperatorSettings(
        mode=get_newer("mode").mode,
        cordoned_regions=tuple(
            region for region in regions if region in get_newer(get_cordon_field(region)).cordoned_regions
        ),
        revision=get_newer("revision").revision,
        canary=get_newer("revision").canary,
        withdrawn_revisions=get_newer("revision").withdrawn_revisions,
        version=max(first.version, second.version),
        field_versions={field: get_field_version(get_newer(field), field) for field in fields},
    )
