"""Expands an event's targets into zones."""

from collections.abc import Iterable

from spotmesh.config.base import ConfigError
from spotmesh.sim.scenario.events import PEER_ROLES, Event, PartitionEvent, RegionOutageEvent
from spotmesh.sim.scenario.schema import Scenario


def resolve_targets(scenario: Scenario, targets: Iterable[str]) -> set[tuple[str, str]]:
    """Return the (region, zone) pairs that targets names. A cloud or region hides a geography of its name."""
    zones: set[tuple[str, str]] = set()
    for target in targets:
        matches = {
            (name, zone)
            for name, region in scenario.regions.items()
            for zone in region.zones
            if target in ("all", region.cloud, name, f"{name}/{zone}")
        }
        matches = matches or {
            (name, zone) for name in list_regions(scenario, target) for zone in scenario.regions[name].zones
        }
        if not matches:
            raise ConfigError(
                f"target {target!r} matches no zone; "
                "expected `all`, a cloud, a geography, a region or REGION/ZONE"
            )
        zones |= matches
    return zones


def resolve_whole_regions(scenario: Scenario, targets: Iterable[str]) -> frozenset[str]:
    """Return the regions of which targets names every zone."""
    zones = resolve_targets(scenario, targets)
    return frozenset(
        name
        for name, region in scenario.regions.items()
        if all((name, zone) in zones for zone in region.zones)
    )


def list_regions(scenario: Scenario, geography: str | None) -> list[str]:
    return [name for name, region in scenario.regions.items() if region.geography == geography]


def validate_targets(scenario: Scenario, event: Event) -> None:
    """Raise ConfigError if the event names something that the scenario lacks."""
    targets = getattr(event, "targets", None) or []
    regions = {region for region, _ in resolve_targets(scenario, targets)}
    if isinstance(event, RegionOutageEvent):
        for region in sorted(regions - resolve_whole_regions(scenario, targets)):
            raise ConfigError(f"targets has only some zones of {region}; a region_outage takes whole regions")
    if isinstance(event, PartitionEvent) and event.from_geography not in (None, *scenario.geographies):
        raise ConfigError(f"`from` is {event.peer!r}; expected one of {[*PEER_ROLES, *scenario.geographies]}")
