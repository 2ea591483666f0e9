"""Expands an event's targets into zones."""

from collections.abc import Iterable

from spotmesh.config.base import ConfigError
from spotmesh.sim.scenario.schema import Scenario


def resolve_targets(scenario: Scenario, targets: Iterable[str]) -> set[tuple[str, str]]:
    """Return the (region, zone) pairs that targets names."""
    zones: set[tuple[str, str]] = set()
    for target in targets:
        matches = {
            (name, zone)
            for name, region in scenario.regions.items()
            for zone in region.zones
            if target in ("all", region.cloud, name, f"{name}/{zone}")
        }
        if not matches:
            raise ConfigError(
                f"target {target!r} matches no zone; expected `all`, a cloud, a region or REGION/ZONE"
            )
        zones |= matches
    return zones
